//! The leader's memory of Kafka's producers: the ids that it has yet to give out (K1), and whom each writer counts against (K4).

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use protocol::level::Added;
use protocol::messages::kafka_batches::NewProducerId;
use protocol::{FileId, Refusal, TokenId, WriterId};

use super::Leader;
use crate::catalog::{Answer, Command, Fold};

/// This many take about 40 MB.
const WRITERS_MAX: usize = 500_000;
/// It is more than a cluster has at once.
const TOKENS_MAX: usize = 20_000;

#[derive(Default)]
pub struct KafkaProducers {
    /// What is left of each token's newest block. It is locked while the next is proposed.
    unused_ids: BTreeMap<TokenId, Arc<tokio::sync::Mutex<Range<u64>>>>,
    /// The token of each stored writer id that has begun a session, and whether a gateway drew that id.
    writers: BTreeMap<(FileId, WriterId), (Option<TokenId>, bool)>,
    /// The keys of `writers`, the oldest first.
    order: VecDeque<(FileId, WriterId)>,
}

impl KafkaProducers {
    pub fn handle_session(&mut self, file: FileId, writer: WriterId, token: Option<TokenId>, is_drawn: bool) {
        if self.writers.insert((file, writer), (token, is_drawn)).is_none() {
            self.order.push_back((file, writer));
        }
        if self.order.len() > WRITERS_MAX
            && let Some(oldest) = self.order.pop_front()
        {
            self.writers.remove(&oldest);
        }
    }

    /// Adds what is remembered of a fold's writers.
    pub fn describe(&self, fold: &mut Fold) {
        for (id, _) in &fold.list.writers {
            let (token, is_drawn) = self.writers.get(&(fold.file, *id)).copied().unwrap_or_default();
            fold.owners.extend(token.map(|token| (*id, token)));
            fold.drawn.extend(is_drawn.then_some(*id));
        }
    }

    fn unused_ids_of(&mut self, token: TokenId) -> Arc<tokio::sync::Mutex<Range<u64>>> {
        if self.unused_ids.len() >= TOKENS_MAX {
            self.unused_ids.clear();
        }
        self.unused_ids.entry(token).or_default().clone()
    }
}

impl Leader {
    /// A leader gives out ids only from blocks that it has added itself, so no id is given twice.
    pub async fn new_producer_id(
        self: Arc<Self>,
        _: NewProducerId,
        token: Option<TokenId>,
    ) -> Result<u64, Refusal> {
        let token = token.ok_or_else(|| Refusal::Invalid("only a token has producer ids".to_owned()))?;
        let unused = self.kafka_producers.lock().unused_ids_of(token);
        let mut unused = unused.lock().await;
        if unused.is_empty() {
            let added = self.propose_change(Command::AddProducerIdBlock(Added, token)).await?;
            let Answer::ProducerIds(_, block) = added else { unreachable!("a block's answer is its ids") };
            // A history that lost this entry could give its index to another block (S19).
            self.await_witnesses().await?;
            // A producer that outlives its cluster is then unlikely to meet its own id in the next one.
            *unused = block.start + runtime::random() % ((block.end - block.start) / 2)..block.end;
        }
        Ok(unused.next().expect("the block has just been checked"))
    }
}
