//! Finding how much of a chunk its replicas hold between them, when each is rotten somewhere (S10, S13).

use std::time::Duration;

use futures::future::join_all;
use protocol::messages::orders::ExamineRest;
use protocol::{Handle, Summary};

use super::Leader;
use crate::catalog::DiskNumber;

const EXAMINE_TIME: Duration = Duration::from_secs(10);

impl Leader {
    /// Carries a verified prefix on through whichever of `disks` has the next frame, until none has, or it is
    /// `at_most` long. `None` if one of them doesn't answer, since silence isn't loss.
    pub async fn piece_together(
        &self,
        handle: Handle,
        disks: &[DiskNumber],
        mut prefix: Summary,
        at_most: u32,
    ) -> Option<Summary> {
        // The prefix is as far as any one replica goes by itself.
        while disks.len() > 1 && !prefix.padded {
            let ask = async |disk: &DiskNumber| {
                let holder = self.read(|catalog| catalog.holder(*disk))?;
                let order = ExamineRest { disk: holder.disk, handle, after: prefix, at_most };
                self.fences.call(&holder.addr, &order, EXAMINE_TIME).await.ok()
            };
            let answers: Option<Vec<_>> = join_all(disks.iter().map(ask)).await.into_iter().collect();
            match answers?.into_iter().max_by_key(|summary| summary.length) {
                Some(longer) if longer.length > prefix.length => prefix = longer,
                _ => break,
            }
            runtime::probe("a chunk is pieced together from rotten replicas");
        }
        Some(prefix)
    }
}
