//! A reader that keeps using old leases' locations, from a machine that no partition affects.

use std::rc::Rc;
use std::time::Duration;

use protocol::messages::data::Tail;
use protocol::{Offset, Role};
use rpc::{Identity, Pool};

use crate::Cluster;

/// Keeps asking deposed primaries where their file ends. The wiretap judges their answers.
pub(super) async fn run(cluster: Rc<Cluster>) {
    let pool = Pool::new(Identity::client().with(cluster.credentials(Role::Operator)));
    while !cluster.is_liveness_phase.get() {
        cluster.sleep_between_ms(30, 200).await;
        let (file, back) = (cluster.any_file().id, cluster.random().spread(1..=3));
        let Some(lease) = cluster.wire_state.borrow().leases_of(file).nth_back(back).cloned() else {
            continue;
        };
        let request = Tail { lease: lease.id, from: Offset(0), max_bytes: 0, wait: false };
        let connection = pool.get(&lease.primary().addr);
        runtime::spawn(async move { drop(connection.call(&request, Duration::from_secs(1)).await) });
    }
}
