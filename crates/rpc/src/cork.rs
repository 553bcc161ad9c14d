//! Holding writes back while a thread makes many messages, so that each connection gets one write for them all.

use std::cell::RefCell;
use std::sync::Arc;

use crate::outbox::Outbox;

thread_local! {
    /// While this thread is corked, the outboxes that it is to flush.
    static HELD: RefCell<Option<Vec<Arc<Outbox>>>> = const { RefCell::new(None) };
}

/// Runs `work`, and only then writes the requests and replies that it has sent, on whichever connections.
pub fn corked<T>(work: impl FnOnce() -> T) -> T {
    let outer = HELD.replace(Some(Vec::new()));
    let _flushing = scopeguard::guard(outer, |outer| {
        HELD.replace(outer).into_iter().flatten().for_each(|outbox| outbox.uncork());
    });
    work()
}

/// Whether this thread is corked, in which case the outbox will be flushed.
pub(crate) fn holds(outbox: &Arc<Outbox>) -> bool {
    HELD.with_borrow_mut(|held| held.as_mut().map(|held| held.extend(outbox.cork().then(|| outbox.clone()))))
        .is_some()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::socket_writer::tests::OnePieceAtATime;

    #[test]
    fn messages_that_are_sent_while_corked_share_one_write_at_the_end() {
        sim_runtime::run(0, |world| async move {
            let sending = async {
                let (outbox, writer) = (Arc::<Outbox>::default(), OnePieceAtATime::default());
                let writes = writer.lengths.clone();
                let mut draining = Box::pin(outbox.drain_into(Box::new(writer), |_| false));
                assert!(futures::poll!(&mut draining).is_pending());
                let send = |count| {
                    for _ in 0..count {
                        outbox.push_without_call(0, &());
                        outbox.send(true);
                    }
                };
                corked(|| send(3));
                send(1);
                corked(|| send(2));
                assert_eq!(*writes.lock(), [3, 1, 2].map(|count| count * protocol::wire::Envelope::BYTES));
            };
            world.machine("server").run(sending).await;
        });
    }
}
