//! A disk that is mounted only after its lease has been sealed without it, and so has frames beyond the seal (S11).

use super::Nemesis;
use crate::node::Stop;

impl Nemesis {
    /// The primary starts on empty disks, and later on its real ones. That counts as one lost server, since whatever the empty
    /// disks took meanwhile is gone.
    pub(super) async fn mount_a_disk_late(&self) {
        let Some((_, replicas)) = self.stop_with_frames_in_flight().await else { return };
        let (late, real) = (&replicas[0], replicas[0].images());
        let is_tolerated =
            !self.is_cloned(late) && self.cluster.loss_budget.borrow_mut().try_lose_server(&late.addr);
        late.volumes().filter(|_| is_tolerated).for_each(|disk| disk.wipe());
        replicas.iter().for_each(|node| node.restart());
        self.cluster.sleep_between_ms(500, 8000).await;
        if is_tolerated && !self.cluster.loss_budget.borrow().destroyed.contains(&late.addr) {
            late.stop(Stop::PowerCut);
            late.restore(&real);
            late.restart();
        }
    }
}
