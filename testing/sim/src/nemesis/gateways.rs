//! Faults that are aimed at Kafka's gateways, and last long enough for their groups to move.

use std::time::Duration;

use super::{Fault, Nemesis};

const FAULTS: [Fault; 10] = {
    use Fault::*;
    [
        Crash,
        Terminate,
        Pause,
        Pause,
        Isolate,
        PartialPartition,
        CutOutgoing,
        CutIncoming,
        Delay,
        ResetConnections,
    ]
};

impl Nemesis {
    pub(super) async fn fail_gateways(&self) {
        let (cluster, random) = (&self.cluster, self.random());
        while cluster.settings.has_kafka_groups && !self.is_over() {
            cluster.sleep_between_ms(1000, 8000).await;
            let time = random.time(Duration::from_secs(1)..=Duration::from_secs(10));
            let gateway = random.pick(&cluster.clients);
            if random.one_in(4) {
                self.cut(std::slice::from_ref(gateway), &cluster.coordinators, time).await;
            } else {
                self.inject(*random.pick(&FAULTS), gateway, time).await;
            }
        }
    }
}
