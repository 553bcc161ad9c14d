//! The requests about quotas on bytes, and the record of the capacity that a percentage is taken of.

use std::sync::Arc;

use protocol::level::Added;
use protocol::messages::changes::Once;
use protocol::messages::quotas::{ByteReport, GetByteReport, SetByteQuota, percent_of};
use protocol::{Refusal, TokenId};

use super::Leader;
use super::alarms::first_few;
use crate::catalog::{Catalog, Command, DiskState};

/// `status` names those that have used this much of their quotas.
const NOTICE_PERCENT: u64 = 80;

impl Leader {
    pub async fn get_byte_report(self: Arc<Self>, _: GetByteReport) -> Result<ByteReport, Refusal> {
        self.query(|catalog| catalog.byte_report()).await
    }

    pub async fn set_byte_quota(
        self: Arc<Self>,
        request: Once<SetByteQuota>,
        token: Option<TokenId>,
    ) -> Result<(), Refusal> {
        self.set_once(request, token, Command::SetByteQuota).await.map(drop)
    }

    pub(super) async fn record_capacity(self: Arc<Self>) {
        loop {
            runtime::sleep(self.config.heartbeat_interval).await;
            let catalog = self.read(|catalog| catalog.needs_capacity().then(|| catalog.clone()));
            if let Some(bytes) = catalog.and_then(|catalog| self.new_capacity(&catalog)) {
                let _ = self.propose(Command::SetCapacity(Added, bytes)).await;
            }
        }
    }

    fn new_capacity(&self, catalog: &Catalog) -> Option<u64> {
        let registry = self.registry.read();
        let disks = catalog.disks().filter(|(number, disk)| {
            disk.state == DiskState::Present && registry.stands_in_for(catalog, *number).is_none()
        });
        let sizes = disks.map(|(disk, _)| registry.disk_report(disk).map(|report| report.total_bytes));
        next_capacity(catalog.capacity_bytes(), sizes)
    }
}

/// The capacity to record for disks of these sizes, if it has changed by over a hundredth. While any disk has yet to say its
/// size, as after an election, the capacity can only rise, so that no fault lowers a quota.
fn next_capacity(recorded: Option<u64>, disk_bytes: impl Iterator<Item = Option<u64>>) -> Option<u64> {
    let mut is_complete = true;
    let known = disk_bytes.inspect(|bytes| is_complete &= bytes.is_some_and(|bytes| bytes > 0)).flatten();
    let capacity = known.fold(0, u64::saturating_add) / 3;
    let recorded = recorded.unwrap_or(0);
    let has_changed = capacity > 0 && capacity.abs_diff(recorded) > recorded / 100;
    (has_changed && (is_complete || capacity > recorded)).then_some(capacity)
}

/// Reaching a quota harms nobody else, so these don't make the cluster unhealthy.
pub(super) fn notices(catalog: &Catalog) -> Vec<String> {
    let ByteReport { per_token_bytes, top_tokens, paths, .. } = catalog.byte_report();
    let tokens = top_tokens.iter().map(|(token, used)| (format!("token {token}"), *used, per_token_bytes));
    let paths =
        paths.iter().map(|(path, usage)| (path.to_string(), usage.charged_bytes(), usage.quota_bytes));
    let sentences = tokens.chain(paths).filter_map(|(who, used, quota)| {
        let percent = percent_of(used, quota?);
        let outcome = if percent >= 100 { ", so its appends are refused" } else { "" };
        (percent >= NOTICE_PERCENT)
            .then(|| format!("{who} has used {percent}% of its quota on bytes{outcome}"))
    });
    first_few(sentences, "that are near their quotas on bytes").into_iter().collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_capacity_falls_only_when_every_disk_has_said_its_size() {
        let next = |recorded, disks: &[Option<u64>]| next_capacity(recorded, disks.iter().copied());
        assert_eq!(next(None, &[None, None]), None);
        assert_eq!(next(None, &[Some(3000), Some(3000)]), Some(2000));
        assert_eq!(next(Some(2000), &[Some(3000), None]), None);
        assert_eq!(next(Some(2000), &[Some(3000), Some(0)]), None);
        assert_eq!(next(Some(2000), &[Some(9000), None]), Some(3000));
        assert_eq!(next(Some(2000), &[Some(3000)]), Some(1000));
        assert_eq!(next(Some(2000), &[Some(3000), Some(3030)]), None);
    }
}
