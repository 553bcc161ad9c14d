//! What a lease's servers may share between the clients that they guide.

use std::time::Duration;

use protocol::Version;
use protocol::messages::admin::FailOver;
use protocol::messages::layout::{AwaitLease, ListLeases};
use protocol::messages::width::{SetWidth, WidthLimits};
use runtime::sleep;
use tallyfs_sim::{Settings, Story};

const SECOND: Duration = Duration::from_secs(1);

/// With three servers, each guides the writers of both leases (W2).
#[test]
fn a_guide_gives_one_leases_successors_to_no_writer_of_a_lease_that_overlaps_them() {
    let settings = Settings { disks_by_server: vec![2; 3], ..Settings::plain(1 << 20) };
    Story::on(settings).after(3 * SECOND).run(async |cluster| {
        let (client, queue) = (cluster.operator_client(), cluster.files().remove(0));
        let (file, limits) = (queue.id, Some(WidthLimits { min: 2, max: 2 }));
        client.change(&SetWidth { path: queue.path.parse().unwrap(), limits }).await.unwrap();
        client.call(&AwaitLease { file, past: Version(0) }).await.unwrap();
        sleep(SECOND).await;
        let leases = client.call(&ListLeases { file }).await.unwrap().leases;
        let [ended, open] = [0, 1].map(|nth| &leases[nth].lease);
        client.call(&FailOver { lease: ended.id }).await.unwrap();
        sleep(SECOND).await;
        let ask = async |past| {
            client.call_server(&open.primary().addr, &AwaitLease { file, past }, SECOND).await.unwrap()
        };
        assert_ne!(ask(ended.id.version).await, []);
        assert_eq!(ask(open.id.version).await, []);
    });
}
