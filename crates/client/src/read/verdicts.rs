//! Getting the verdict on a marked frame: from the leader, or below level 3 from the reader's own [search](super::search).

use std::collections::VecDeque;

use protocol::level::{Added, Feature};
use protocol::messages::verdicts::AwaitVerdict;
use protocol::messages::width::MAX_WIDTH;
use protocol::verdict::{Order, Outcome, Verdict};
use protocol::{Offset, Version};

use super::frame::Frame;
use super::source_file::SourceFile;
use crate::Error;

pub struct Verdicts {
    source: SourceFile,
    order: Order,
    follows: bool,
    /// The latest verdicts, newest first. There is room for one in each lease that is read side by side.
    cache: VecDeque<Verdict>,
}

impl Verdicts {
    pub fn new(source: &SourceFile, order: Order, follows: bool) -> Self {
        let source = SourceFile { awaits_seals: source.awaits_seals || follows, ..source.clone() };
        Self { source, order, follows, cache: VecDeque::new() }
    }

    pub fn follows(&self) -> bool {
        self.follows
    }

    /// The outcome of the marked frame that starts at `offset`, if that has been fetched.
    #[inline]
    pub fn known(&self, offset: Offset) -> Option<Outcome> {
        self.cache.iter().find_map(|verdict| verdict.outcome_at(offset, self.order))
    }

    /// The outcome of the first of a lease's frames, which is marked. The reader has had what it passed from `delivered_from` on.
    pub async fn of_first(
        &mut self,
        frames: &VecDeque<Frame>,
        lease: Version,
        delivered_from: Offset,
    ) -> Result<Outcome, Error> {
        let (offset, _) = frames[0].stored();
        if let Some(outcome) = self.known(offset) {
            return Ok(outcome);
        }
        let verdict = match self.ask_leader(offset).await? {
            Some(verdict) => verdict,
            None => self.source.search_for_copies(frames, lease, self.order, delivered_from).await?,
        };
        let outcome = verdict.outcome_at(offset, self.order);
        // A lease is read in order, so nothing needs its earlier verdicts in this chunk.
        self.cache.retain(|it| self.source.chunk_start(it.offsets.start) != self.source.chunk_start(offset));
        self.cache.truncate(MAX_WIDTH as usize - 1);
        self.cache.push_front(verdict);
        outcome.ok_or_else(|| Error::Unavailable(format!("the leader's verdict leaves out offset {offset}")))
    }

    /// `None` if the reader has to search for itself: the leader is too old to, or repeats are allowed and it has taken too long.
    async fn ask_leader(&self, offset: Offset) -> Result<Option<Verdict>, Error> {
        let source = &self.source;
        if !source.client.known_level().has(Feature::Verdicts) {
            return Ok(None);
        }
        let (began, request) = (runtime::now(), AwaitVerdict { added: Added, file: source.file, offset });
        let _wait = source.seal_waits.begin(Error::Unfinalized { offset });
        loop {
            match source.call(&request).await {
                Ok(None) => {}
                Err(Error::Invalid(_)) if source.is_sealed_below(offset + 1).await? => {
                    return Err(source.start_again().await);
                }
                judged => return judged,
            }
            if source.allows_repeats && began.elapsed() >= source.repeats_timeout() {
                runtime::cover("a reader that allows repeats stops waiting for a verdict");
                return Ok(None);
            }
            if !source.awaits_seals && began.elapsed() >= source.give_up_after {
                return Err(Error::Unfinalized { offset });
            }
        }
    }
}
