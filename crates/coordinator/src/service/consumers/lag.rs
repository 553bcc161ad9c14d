//! Telling operators and monitors how far behind consumers are.
//!
//! The catalog knows only when each chunk was finished, and a quiet file's chunk stays open for minutes. So the leader asks a
//! holder for the stamp of each consumer's next record (T10).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use parking_lot::Mutex;
use protocol::level::Added;
use protocol::messages::consumers::{ConsumerInfo, ConsumerPage, GetLagReport, LagReport, ListConsumers};
use protocol::messages::numbers::ChunkOrdinal;
use protocol::messages::places::{FindFrame, Target};
use protocol::{Addr, FileId, Handle, Principal, RecordNumber, Refusal, TimeOfDay};

use crate::catalog::Catalog;
use crate::service::Leader;

/// A consumer whose stamp hasn't come by then keeps the catalog's figure, which is a lower bound.
const STAMPS_TIMEOUT: Duration = Duration::from_millis(500);
const CALLS_AT_ONCE: usize = 4;
const CACHED_STAMPS_MAX: usize = 1 << 16;

type Place = (FileId, RecordNumber);

/// A consumer that has stopped then costs its holder one search, and not one for each scrape.
pub type StampCache = Mutex<BTreeMap<Place, Option<TimeOfDay>>>;

impl Leader {
    pub async fn list_consumers(
        self: Arc<Self>,
        request: ListConsumers,
        caller: Principal,
    ) -> Result<ConsumerPage, Refusal> {
        let now = self.clock.uptime();
        let mut page = self.query(move |catalog| catalog.list_consumers(&request, now)).await??;
        self.refine_lags(&mut page.consumers, caller).await;
        Ok(page)
    }

    pub async fn get_lag_report(
        self: Arc<Self>,
        _: GetLagReport,
        caller: Principal,
    ) -> Result<LagReport, Refusal> {
        let now = self.clock.uptime();
        let mut report = self.query(move |catalog| catalog.lag_report(now)).await?;
        self.refine_lags(&mut report.worst, caller).await;
        Ok(report)
    }

    async fn refine_lags(&self, consumers: &mut [ConsumerInfo], caller: Principal) {
        let cache = &self.consumers.stamps;
        if cache.lock().len() >= CACHED_STAMPS_MAX {
            cache.lock().clear();
        }
        let places = consumers.iter().filter(|it| it.lag_records > 0).map(|it| (it.file, it.place));
        let unknown = BTreeSet::from_iter(places.filter(|place| !cache.lock().contains_key(place)));
        let fetching =
            stream::iter(unknown).for_each_concurrent(CALLS_AT_ONCE, |place| self.fetch_stamp(place, caller));
        let _ = runtime::timeout(STAMPS_TIMEOUT, fetching).await;

        let (cache, now) = (cache.lock(), TimeOfDay::from(self.clock.time_of_day()));
        for consumer in consumers.iter_mut().filter(|it| it.lag_records > 0) {
            if let Some(Some(stamp)) = cache.get(&(consumer.file, consumer.place)) {
                consumer.lag = now.since(*stamp);
            }
        }
    }

    async fn fetch_stamp(&self, place @ (file, number): Place, caller: Principal) {
        let search = self.read(|catalog| {
            catalog.records_from(file, number).find_map(|it| self.search_for(catalog, file, it))
        });
        if let Some((addr, request)) = search
            && let Ok(found) =
                self.tail_relay.call(&addr, request, caller, self.config.heartbeat_timeout).await
        {
            self.consumers.stamps.lock().insert(place, found.stamp);
        }
    }

    /// Whom to ask about a record, if the catalog knows that there is one.
    fn search_for(&self, catalog: &Catalog, file: FileId, record: ChunkOrdinal) -> Option<(Addr, FindFrame)> {
        let (handle, version, digest, disks) = match catalog.table().row(file, record.chunk) {
            Some(row) => (row.handle(file), row.version, row.digest(), row.holders),
            None => {
                let grant = catalog.leases_of(file).find(|grant| grant.lease.unrecorded == record.chunk)?;
                let lease = grant.lease.id;
                (
                    Handle { lease, index: record.chunk },
                    lease.version,
                    grant.open_chunk,
                    grant.disks.into_iter().collect(),
                )
            }
        };
        let registry = self.registry.read();
        let disks = disks.iter().chain(catalog.pieces_of(handle).unwrap_or_default().disks());
        let holder = catalog.holder(disks.min_by_key(|disk| registry.read_order(*disk))?)?;
        let target = Target::Ordinal(record.ordinal);
        let request =
            FindFrame { added: Added, disk: holder.disk, handle, version, length: digest.length, target };
        (record.ordinal < digest.records).then_some((holder.addr, request))
    }
}
