//! Implements openraft's log storage traits on our [`Log`](crate::storage::Log).

use std::fmt::Debug;
use std::io;
use std::ops::RangeBounds;
use std::sync::Arc;

use openraft::storage::{IOFlushed, RaftLogStorage};
use openraft::type_config::alias::{EntryOf, LogIdOf, VoteOf};
use openraft::{LogState, RaftLogReader};

use super::Types;
use crate::peers::Peers;

#[derive(Clone)]
pub struct LogStore(pub Arc<Peers>);

impl LogStore {
    fn entries(&self, indices: impl RangeBounds<u64>, enough_bytes: u64) -> Vec<EntryOf<Types>> {
        self.0.log.entries(indices, enough_bytes).into_iter().map(Into::into).collect()
    }
}

impl RaftLogReader<Types> for LogStore {
    async fn try_get_log_entries<R: RangeBounds<u64> + Clone + Debug + Send>(
        &mut self,
        indices: R,
    ) -> io::Result<Vec<EntryOf<Types>>> {
        Ok(self.entries(indices, u64::MAX))
    }

    async fn limited_get_log_entries(&mut self, start: u64, end: u64) -> io::Result<Vec<EntryOf<Types>>> {
        Ok(self.entries(start..end, self.0.config.piece_bytes as u64))
    }

    async fn read_vote(&mut self) -> io::Result<Option<VoteOf<Types>>> {
        Ok(self.0.log.vote().map(Into::into))
    }
}

impl RaftLogStorage<Types> for LogStore {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        let log = &self.0.log;
        Ok(LogState {
            last_purged_log_id: log.purged().map(Into::into),
            last_log_id: log.last_entry().map(Into::into),
        })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &VoteOf<Types>) -> io::Result<()> {
        self.0.save_vote((*vote).into()).await
    }

    /// Raft is never given this back. A restarted member learns the commit index again from the leader.
    async fn save_committed(&mut self, committed: Option<LogIdOf<Types>>) -> io::Result<()> {
        self.0.log.note_committed(committed.map(Into::into));
        self.0.quorum_replies.lock().committed = committed.map(|id| id.index);
        Ok(())
    }

    async fn append<I>(&mut self, entries: I, flushed: IOFlushed<Types>) -> io::Result<()>
    where
        I: IntoIterator<Item = EntryOf<Types>, IntoIter: Send> + Send,
    {
        let entries = entries.into_iter().map(Into::into).collect();
        self.0.log.append(entries, |outcome| flushed.io_completed(outcome)).await;
        Ok(())
    }

    async fn truncate_after(&mut self, last: Option<LogIdOf<Types>>) -> io::Result<()> {
        self.0.log.truncate(last.map_or(0, |id| id.index + 1)).await;
        Ok(())
    }

    async fn purge(&mut self, up_to: LogIdOf<Types>) -> io::Result<()> {
        self.0.log.purge(up_to.into()).await;
        Ok(())
    }
}
