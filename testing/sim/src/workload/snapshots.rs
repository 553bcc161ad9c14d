//! An operator who takes snapshots under faults, and reads each again after whatever becomes of its files (T13).

use std::collections::BTreeMap;
use std::rc::Rc;

use client::{Client, Error, ReadOptions, RecordKind};
use protocol::{FileId, Offset};

use crate::history::RecordId;
use crate::liveness::eventually;
use crate::{Cluster, QueueFile};

const DIRECTORY: &str = "/queues";

type Records = BTreeMap<Offset, RecordId>;

struct Snapshot {
    name: String,
    /// What each file had acknowledged before the snapshot was asked for.
    acknowledged: BTreeMap<FileId, Records>,
    first_reads: BTreeMap<FileId, Records>,
}

pub(super) async fn run(cluster: Rc<Cluster>) {
    let (client, mut snapshots) = (cluster.client(), Vec::new());
    while !cluster.is_liveness_phase.get() {
        cluster.sleep_between_ms(200, 8000).await;
        match (cluster.random().below(4), cluster.random().below(snapshots.len().max(1))) {
            (0 | 1, _) if snapshots.len() < 3 => snapshots.extend(Snapshot::take(&cluster, &client).await),
            _ if snapshots.is_empty() => {}
            (0, nth) => drop(client.remove_snapshot(DIRECTORY, &snapshots.remove(nth).name).await),
            // The first file is always left whole.
            (1 | 2, _)
                if cluster.files().len() > 1
                    && !cluster.is_liveness_phase.get()
                    && cluster.random().one_in(3) =>
            {
                crate::nemesis::operator::trim(
                    &cluster,
                    &client,
                    &cluster.files().pop().expect("there is one"),
                )
                .await;
            }
            (_, nth) => drop(snapshots[nth].check(&cluster, &client).await),
        }
    }
    for mut snapshot in snapshots {
        eventually("a read of a snapshot", async || snapshot.check(&cluster, &client).await).await;
    }
    // The liveness phase goes on to check that the disks are rid of all that only snapshots had.
    let remove_all = async || {
        for snapshot in client.list_snapshots(DIRECTORY).await? {
            client.remove_snapshot_exactly(&snapshot).await?;
        }
        Ok::<_, Error>(())
    };
    eventually("the removal of the snapshots", remove_all).await;
}

impl Snapshot {
    async fn take(cluster: &Cluster, client: &Client) -> Option<Self> {
        let so_far =
            |file: QueueFile| (file.id, cluster.wire_state.borrow_mut().file(file.id).acknowledged.clone());
        let acknowledged = cluster.files().into_iter().map(so_far).collect();
        let name = client.create_snapshot(DIRECTORY, &runtime::random().to_string()).await.ok()?.name;
        Some(Self { name, acknowledged, first_reads: BTreeMap::new() })
    }

    async fn check(&mut self, cluster: &Cluster, client: &Client) -> Result<(), Error> {
        let listed = client.list_snapshot_files(DIRECTORY, &self.name).await?;
        for file in cluster.files() {
            let Some((_, entry)) = listed.iter().find(|(path, _)| path.as_str() == file.path) else {
                assert!(
                    !self.first_reads.contains_key(&file.id),
                    "snapshots: {} has left a snapshot",
                    file.path
                );
                continue;
            };
            let (info, stored) =
                (entry.file.as_ref().expect("it is a file"), self.read(client, &file).await?);
            if !cluster.wire_state.borrow_mut().file(file.id).given_up.is_empty() {
                continue;
            }
            let mut owed = self.acknowledged[&file.id].range(info.start..);
            let missing = owed.find(|(offset, record)| stored.get(offset) != Some(record));
            assert!(missing.is_none(), "snapshots: a snapshot of {} lacks {missing:?}", file.path);
            assert_eq!(stored.len() as u64, info.records, "snapshots: the count of {} is wrong", file.path);
            let first = self.first_reads.entry(file.id).or_insert_with(|| stored.clone());
            assert!(*first == stored, "snapshots: a snapshot of {} has changed", file.path);
            let start = cluster.leaders_catalog().file(file.id).map(|it| it.start);
            if stored.keys().next().is_some_and(|first| Some(*first) < start) {
                runtime::cover("a snapshot is read after its records were trimmed");
            }
        }
        Ok(())
    }

    /// Every stored copy of each record.
    async fn read(&self, client: &Client, file: &QueueFile) -> Result<Records, Error> {
        let client = client.at_snapshot(self.name.as_str());
        let options = ReadOptions { frames: true, allow_gaps: true, ..ReadOptions::default() };
        let (mut reader, mut stored) = (client.reader(&file.path, options).await?, Records::new());
        while let Some(record) = reader.next().await? {
            if record.kind != RecordKind::Pad {
                stored.insert(record.offset, RecordId { writer: record.writer, sequence: record.sequence });
            }
        }
        Ok(stored)
    }
}
