//! The `Adopt` requests that are out for one chunk of a provisional seal.
//!
//! A disk reads a replica to adopt it, which a busy one may do a minute after it was asked. So a request stays out while
//! the chunk's recovery goes on without it, its reply counts whenever it comes, and the disk isn't asked again meanwhile.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::task::Poll;

use rpc::CallError;
use runtime::Task;

use super::chunkserver_calls::AdoptRequest;
use crate::catalog::DiskNumber;
use crate::service::Leader;

/// A request, and whether its disk has the chunk.
pub type AdoptReply = (AdoptRequest, Result<bool, CallError>);

#[derive(Default)]
pub struct Adoptions(BTreeMap<DiskNumber, Task<AdoptReply>>);

impl Adoptions {
    /// Sends the request, unless one is out to the same disk.
    pub fn send(&mut self, leader: &Arc<Leader>, request: AdoptRequest) {
        self.0.entry(request.receipt.disk).or_insert_with(|| {
            let leader = leader.clone();
            Task::spawn(async move {
                let reply = request.try_send(&leader).await;
                (request, reply)
            })
        });
    }

    pub fn is_waiting_for(&self, disk: DiskNumber) -> bool {
        self.0.contains_key(&disk)
    }

    /// Ignores the reply of a disk whose replica is about to change.
    pub fn cancel(&mut self, disk: DiskNumber) {
        self.0.remove(&disk);
    }

    /// The next reply, or `None` if no request is out.
    pub async fn next(&mut self) -> Option<AdoptReply> {
        let reply = poll_fn(|context| {
            for task in self.0.values_mut() {
                if let Poll::Ready(reply) = Pin::new(task).poll(context) {
                    return Poll::Ready(Some(reply));
                }
            }
            if self.0.is_empty() { Poll::Ready(None) } else { Poll::Pending }
        });
        reply.await.inspect(|(request, _)| self.cancel(request.receipt.disk))
    }
}
