//! An open replica's life: its file is created, it takes appends, and it closes or is aborted.

use std::collections::BTreeSet;

use protocol::Handle;

use super::{Append, Appended, State};
use crate::StoreError;
use crate::layout::ReplicaName;

impl<W> State<W> {
    pub fn handle_append(&mut self, handle: Handle, append: Append) {
        let (position, end) = (append.position, append.digest.length);
        let result = self.check_writable().and_then(|()| {
            if position == 0 && self.replicas.get(handle).is_none() && !self.locked.contains(&handle) {
                self.begin_replica(handle);
            }
            self.appends
                .push(handle, append)
                .then_some(())
                .ok_or(StoreError::NotAppendable { handle, position })
        });
        match result {
            Ok(()) if (position..end).contains(&self.busy_replica_bytes) && handle.index.0 < u32::MAX => {
                self.create_file_ahead(handle.lease.handle(handle.index + 1));
            }
            Ok(()) => {}
            Err(error) => {
                if self.write_error.is_some() {
                    self.abort(handle, &error);
                }
                self.appended.push(Appended { handle, end, result: Err(error) });
            }
        }
    }

    /// Queues the frames that complete a closed and locked replica. It closes again once they are confirmed or have failed.
    pub fn handle_extension(&mut self, handle: Handle, append: Append) -> Result<(), StoreError> {
        self.check_writable()?;
        // A write that was given up on would be taken for this one when it returns.
        let is_being_written =
            self.groups.iter().flat_map(|it| &it.extents).any(|(other, _)| *other == handle);
        if is_being_written || append.position != self.locked_replica(handle).0.length {
            return Err(StoreError::BadCopy(handle));
        }
        self.appends.reopen_for(handle, append);
        Ok(())
    }

    /// A new file for a replica that has been removed would make its extents count again, so only a new chunk gets one.
    /// Where syncs are slow, the files that appends are waiting for would queue behind it.
    fn create_file_ahead(&mut self, handle: Handle) {
        let is_new = self.replicas.get(handle).is_none() && !self.log.may_have_removed(handle);
        if is_new && !self.queue.has_slow_syncs() {
            runtime::cover("a replica's file is created ahead");
            self.files_to_create.insert(handle);
            self.has_news = true;
        }
    }

    fn begin_replica(&mut self, handle: Handle) {
        self.replicas.insert(ReplicaName::first(handle), 0, &mut self.log);
        self.appends.open(handle);
        if self.unused_files.remove(&handle) {
            self.appends.note_file(handle);
        } else {
            self.files_to_create.insert(handle);
            self.has_news = true;
        }
    }

    /// The empty file of a replica is now durable, or couldn't be made so. Returns whether the file is to be kept.
    pub fn handle_created(&mut self, handle: Handle, result: &Result<(), StoreError>) -> bool {
        self.files_to_create.remove(&handle);
        match (result, self.appends.lacks_file(handle)) {
            (Ok(()), true) => self.appends.note_file(handle),
            (Ok(()), false) if self.replicas.get(handle).is_none() => _ = self.unused_files.insert(handle),
            (Err(error), true) => self.abort(handle, error),
            _ => {}
        }
        self.unused_files.contains(&handle)
            || self.replicas.get(handle).is_some_and(|replica| replica.name == ReplicaName::first(handle))
    }

    pub fn files_to_create(&self) -> BTreeSet<Handle> {
        self.files_to_create.clone()
    }

    /// A file that was created for a lease's next chunk, though the lease has ended before it. They are searched
    /// only once for each [revision](super::Log::revision) of the log.
    pub fn take_unwanted_file(&mut self) -> Option<Handle> {
        if self.unused_files_revision == self.log.revision {
            return None;
        }
        // A lease may have thousands of replicas here, and the open one is its last.
        let is_unwanted = |handle: &&Handle| {
            !self.replicas.of_lease(handle.lease).rev().any(|it| self.is_open(it.name.handle))
        };
        let Some(&handle) = self.unused_files.iter().find(is_unwanted) else {
            self.unused_files_revision = self.log.revision;
            return None;
        };
        self.unused_files.take(&handle)
    }

    /// No more appends will come. Those that are queued still complete.
    pub fn close(&mut self, handle: Handle) {
        self.appends.begin_closing(handle);
        self.has_news |= self.appends.finish_closing(handle);
    }

    /// Closes a replica at once, and fails its unconfirmed appends. A write that is in flight no longer counts for it (S6).
    pub(super) fn abort(&mut self, handle: Handle, error: &StoreError) {
        if self.appends.lacks_file(handle) {
            self.replicas.remove(handle, &mut self.log);
        }
        let failed = self.appends.abort(handle).into_iter().filter(|it| !it.is_extension);
        self.appended.extend(failed.map(|it| Appended {
            handle,
            end: it.digest.length,
            result: Err(error.clone()),
        }));
        self.has_news = true;
    }

    /// Aborts each of the chosen replicas that has an append unconfirmed.
    pub fn abort_pending(&mut self, error: &StoreError, chooses: impl Fn(Handle) -> bool) {
        for handle in self.appends.pending_handles().into_iter().filter(|handle| chooses(*handle)) {
            self.abort(handle, error);
        }
    }

    /// No new segment can be opened, so appends fail unless they have one to go to.
    pub fn abort_unless_there_is_a_head(&mut self, error: &StoreError) {
        if !self.log.has_head() {
            self.abort_pending(error, |_| true);
        }
    }
}
