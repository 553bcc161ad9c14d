//! What a new writer that has a token needs from the leader.

use std::time::Duration;

use protocol::level::Added;
use protocol::messages::namespace::Opened;
use protocol::messages::tokens::{GetWriterId, OpenWriter};
use protocol::{FileId, FilePath, Refusal, WriterId};
use rpc::CallError;

use crate::{FileTokenCache, Purpose};

#[derive(Clone, Copy, Debug)]
pub struct WriterIds {
    /// The id that the writer puts in its frames.
    pub sent: WriterId,
    /// The id that primaries store, which is bound to the writer's token (S8).
    pub stored: WriterId,
}

impl WriterIds {
    /// For a new writer, as they are without a token.
    pub fn unbound() -> Self {
        let id = WriterId(runtime::random());
        Self { sent: id, stored: id }
    }
}

impl FileTokenCache {
    pub async fn stored_writer(
        &self,
        file: FileId,
        writer: WriterId,
        timeout: Duration,
    ) -> Result<WriterId, CallError> {
        self.coordinators.call(&GetWriterId { file, writer }, timeout).await
    }

    /// Looks a file up, and gets its file token and a new writer's ids, in one call. Gives `None` if the
    /// file is missing or forbidden, or the cluster's upgrade isn't finalized. The separate calls then say what is to be done.
    pub async fn open_writer(
        &self,
        path: FilePath,
        timeout: Duration,
    ) -> Result<Option<(Opened, WriterIds)>, CallError> {
        let (writer, asked_at) = (WriterId(runtime::random()), runtime::now());
        let request = OpenWriter { added: Added, token: self.token, path, writer };
        let reply = match self.coordinators.call_as(Purpose::Shortcut, &request, timeout).await {
            Err(CallError::Refused(Refusal::NotFound(_) | Refusal::Forbidden(_) | Refusal::Invalid(_))) => {
                return Ok(None);
            }
            reply => reply?,
        };
        reply.servers.iter().for_each(|server| self.coordinators.learn_server(server));
        self.insert(reply.opened.file, reply.file_token, asked_at);
        Ok(Some((reply.opened, WriterIds { sent: writer, stored: reply.stored_writer })))
    }
}
