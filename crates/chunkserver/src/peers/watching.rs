//! Answering peers' keepalives, and reporting the peers that fail.

use std::sync::Arc;

use bytes::BytesMut;
use protocol::messages::data::Ping;
use protocol::messages::heartbeat::Cause;
use protocol::messages::reach::Echo;
use rpc::{InOrder, Responder};

use super::{KeepaliveMode, Peer};
use crate::replica::Replica;
use crate::server::Server;

/// A ping is answered on its connection's task. A task of its own would have to wait for a thread a second time.
impl InOrder<Ping> for Server {
    type Admission = ();

    async fn admit(&self, _: &Ping, _: usize) {}

    fn take(&self, _: Ping, _: BytesMut, (): (), responder: Responder<Ping>) {
        responder.reply(Ok(self.incarnation));
    }
}

impl InOrder<Echo> for Server {
    type Admission = ();

    async fn admit(&self, _: &Echo, _: usize) {}

    fn take(&self, Echo(padding): Echo, _: BytesMut, (): (), responder: Responder<Echo>) {
        responder.reply(Ok(padding));
    }
}

pub(crate) async fn watch(server: Arc<Server>, replica: Arc<Replica>, peer: Arc<Peer>, mode: KeepaliveMode) {
    tokio::select! {
        biased;
        () = report_failures(&server, &replica, &peer) => {}
        _ = peer.link.schedule.track_lease(&replica, mode) => {}
    }
}

/// Reports the peer's failures to the coordinator, until a report gets through. Appends carry on meanwhile, in case it
/// is a false alarm and the coordinator is unreachable.
async fn report_failures(server: &Arc<Server>, replica: &Replica, peer: &Peer) {
    let mut failure = peer.link.failure.subscribe();
    while failure.changed().await.is_ok() && !replica.is_fenced() {
        let Some(cause) = *failure.borrow_and_update() else { continue };
        match server.report_failure(replica.lease, peer.link.peer.incarnation, cause).await {
            _ if cause == Cause::Late => {}
            true => return,
            false => runtime::sleep(peer.link.schedule.interval).await,
        }
    }
}
