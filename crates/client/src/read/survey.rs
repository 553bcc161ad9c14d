//! Finding out what comes next in a file: from the coordinator's table, and then from the primary (S15).

use std::time::Duration;

use bytes::Bytes;
use protocol::messages::data::{CommitMark, Tail};
use protocol::messages::layout::{Layout, LayoutTail, TailViaLeader, Watch};
use protocol::{Lease, LeaseId, Offset, Version};
use rpc::CallError;
use runtime::{Instant, Task};

use super::scope::{Purpose, Scope, Stop};
use super::source::Source;
use super::stretch::{MAX_FRAME_BYTES, Stretch};
use crate::{Client, Error};

pub struct Survey {
    pub source: Source,
    pub purpose: Purpose,
    seed: u32,
    /// The file's version when the read began.
    first_version: Option<Version>,
    version: Version,
    /// The lease that the reader has reached. While it stands, the coordinator isn't needed.
    open: Option<Lease>,
    /// Ends when the file is past `version`.
    watch: Option<Task<Version>>,
    /// A lease whose primary didn't answer, and when. Its commit mark is asked for through the leader for a while.
    unreached: Option<(LeaseId, Instant)>,
    /// Since when there has been no progress, and how many failures.
    trouble: Option<(Instant, u32)>,
    /// A look-back that allows repeats has waited long enough for provisional chunks, and now goes round them.
    skips_provisional: bool,
    /// Since when a follower has been waiting for a seal to settle.
    held_since: Option<Instant>,
}

impl Survey {
    pub fn new(source: Source, purpose: Purpose) -> Self {
        Self {
            source,
            purpose,
            seed: runtime::random() as u32,
            first_version: None,
            version: Version(0),
            open: None,
            watch: None,
            unreached: None,
            trouble: None,
            skips_provisional: false,
            held_since: None,
        }
    }

    /// One try at what lies from `at` on. A follower that is at the end waits here for a while.
    pub async fn next(&mut self, at: Offset, until: Offset) -> Result<Stretch, Error> {
        let chunk_size = self.source.chunk_size;
        let mut stretch = Stretch::new(chunk_size, at, self.seed);
        if self.open.is_none() {
            let (from, last) = (chunk_size.index_of(at), chunk_size.index_of(until));
            let layout = self.source.locate(from, (last.0 - from.0).saturating_add(1)).await?;
            self.read_layout(layout, &mut stretch, until)?;
        }
        if let Some(lease) = self.open.take() {
            let waits = self.purpose == Purpose::Follow && stretch.end == at;
            match self.tail(&lease, &mut stretch, waits).await {
                Ok(()) => self.open = Some(lease),
                Err(error) if stretch.end == at => return Err(error),
                Err(_) => {}
            }
        } else if self.purpose == Purpose::Follow && stretch.end == at {
            self.changed().await;
        }
        Ok(stretch)
    }

    fn read_layout(&mut self, layout: Layout, stretch: &mut Stretch, until: Offset) -> Result<(), Error> {
        let at = stretch.end;
        if at < layout.trimmed_to {
            return Err(Error::Trimmed { start: layout.start });
        }
        if layout.version > self.version {
            (self.version, self.watch) = (layout.version, None);
        }
        let scope = Scope {
            purpose: self.purpose,
            at,
            until,
            first_version: *self.first_version.get_or_insert(layout.version),
            skips_provisional: self.skips_provisional,
            holds_back: self.holds_back(&layout),
        };
        match scope.cover(layout, stretch) {
            Stop::Unsettled if stretch.end <= at => return Err(Error::Unsealed { offset: stretch.end }),
            Stop::Unsettled | Stop::Done => {}
            Stop::Open(lease) => {
                self.held_since = None;
                self.open = Some(lease).filter(|_| stretch.end < until);
            }
        }
        Ok(())
    }

    fn holds_back(&mut self, layout: &Layout) -> bool {
        let is_unsettled = layout.chunks.iter().any(|chunk| chunk.provisional)
            || matches!(layout.tail, LayoutTail::Unsealed { .. });
        let waits = is_unsettled && self.purpose == Purpose::Follow;
        self.held_since = waits.then(|| self.held_since.unwrap_or_else(runtime::now));
        self.held_since.is_some_and(|since| since.elapsed() < self.source.hold_back_for)
    }

    pub async fn commit_mark(&mut self, lease: &Lease) -> Result<Offset, Error> {
        self.version = self.version.max(lease.id.version);
        let chunk_size = self.source.chunk_size;
        let mut stretch = Stretch::new(chunk_size, chunk_size.start_of(lease.unrecorded), self.seed);
        self.tail(lease, &mut stretch, false).await.map(|()| stretch.end)
    }

    /// Asks the primary for its commit mark. A paused one never answers, so the coordinator is watched too.
    async fn tail(&mut self, lease: &Lease, stretch: &mut Stretch, wait: bool) -> Result<(), Error> {
        let client = self.source.client.clone();
        let (config, primary) = (client.config(), lease.primary());
        let request = Tail {
            lease: lease.id,
            from: stretch.end,
            max_bytes: if wait { MAX_FRAME_BYTES.min(config.read_bytes) } else { 0 },
            wait,
        };
        let is_unreached = self
            .unreached
            .is_some_and(|(id, at)| id == lease.id && at.elapsed() < config.deprioritize_duration);
        let asking = async {
            if is_unreached {
                Box::pin(tail_via_leader(&client, &request)).await
            } else {
                client.shared.probes.get(&primary.addr).transfer(&request, &[], config.ping_interval).await
            }
        };
        let replaced = async {
            runtime::sleep(config.stall_timeout).await;
            self.changed().await;
        };
        let reply = tokio::select! {
            biased;
            reply = asking => reply,
            () = replaced => {
                runtime::cover("a reader leaves a primary that hasn't answered");
                return Err(Error::Unavailable(format!("the primary, {}, was replaced", primary.addr)));
            }
        };
        let (CommitMark(commit), pushed): (_, Bytes) =
            reply.map_err(|error| self.tail_failed(lease, is_unreached, error))?;
        stretch.add_open(lease, commit);
        stretch.pushed = Some((pushed, primary.holder())).filter(|(bytes, _)| wait && !bytes.is_empty());
        stretch.is_last = true;
        Ok(())
    }

    /// The next try goes the other way: through the leader if the primary was silent, and otherwise straight to it.
    fn tail_failed(&mut self, lease: &Lease, was_via_leader: bool, error: CallError) -> Error {
        let is_silent = !was_via_leader && !matches!(error, CallError::Refused(_));
        self.unreached = is_silent.then(|| (lease.id, runtime::now()));
        Error::Unavailable(format!("the file's primary can't say where it ends: {error}"))
    }

    /// Waits for the file's version to rise. The long poll outlives the wait, so that waiting often is cheap.
    async fn changed(&mut self) {
        let (source, past) = (&self.source, self.version);
        self.version = self.watch.get_or_insert_with(|| Task::spawn(watch(source.clone(), past))).await;
        (self.watch, self.open) = (None, None);
    }

    pub fn handle_progress(&mut self) {
        self.trouble = None;
    }

    /// Waits until it is worth trying again, with a fresh layout, or gives the error back.
    pub async fn handle_failure(&mut self, error: Error) -> Result<(), Error> {
        self.open = None;
        let (since, failures) = self.trouble.take().unwrap_or((runtime::now(), 0));
        let config = self.source.client.config();
        let may_skip = self.source.allows_repeats
            && matches!(
                (self.purpose, &error),
                (Purpose::LookBack | Purpose::Retrace, Error::Unsealed { .. })
            );
        let timeout = match (self.purpose, &error) {
            _ if !error.is_transient() => return Err(error),
            (Purpose::Follow, _) => Duration::MAX,
            _ if may_skip => config.finalize_timeout,
            // Only a repair that is already under way could help.
            (_, Error::Damaged { .. }) => config.finalize_timeout.min(self.source.give_up_after),
            _ => self.source.give_up_after,
        };
        if since.elapsed() < timeout {
            tracing::debug!(file = %self.source.file, %error, "a reader waits");
            self.trouble = Some((since, failures.saturating_add(1)));
            let _ = runtime::timeout(runtime::jitter(config.backoff(failures)), self.changed()).await;
        } else if may_skip {
            runtime::cover("a look-back stops waiting for a provisional chunk");
            self.skips_provisional = true;
        } else {
            return Err(error);
        }
        Ok(())
    }
}

async fn tail_via_leader(
    client: &Client,
    &Tail { lease, from, wait, .. }: &Tail,
) -> Result<(CommitMark, Bytes), CallError> {
    runtime::cover("a reader asks the leader for a commit mark");
    let request = TailViaLeader { lease, from, wait };
    Ok((client.shared.coordinators.call(&request, client.config().ping_interval).await?, Bytes::new()))
}

/// Ends early, with `past`, on news that the next look at the layout will explain, such as a removal.
async fn watch(source: Source, past: Version) -> Version {
    loop {
        let pause = runtime::sleep(source.client.config().stall_timeout);
        match source.client.call(&Watch { file: source.file, past }).await {
            Ok(version) if version > past => return version,
            Err(error) if !error.is_transient() => return past,
            _ => pause.await,
        }
    }
}
