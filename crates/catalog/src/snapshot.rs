//! The catalog as the parts of a snapshot: one for each entry of each map, so only what changed is written.

use consensus::{BadPart, PartId, StateMachine};
use imbl::OrdMap;
use imbl::ordmap::DiffItem;
use protocol::level::{Feature, Level};
use protocol::messages::producers::ProducerEpoch;
use protocol::wire::decode_message;
use protocol::{ChunkIndex, FileId, LeaseId, LogIndex, TokenId, Version};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::chunk_table::PageId;
use super::request_dedup::answer_quota_units;
use super::revisions::Setting;
use super::{Catalog, Disk, DiskNumber, Indices, Outcome, Proposal, Row, ServerNumber, page_format};

const HEAD: u8 = 0;
const EPOCH: u8 = 1;
const SERVER: u8 = 2;
const DISK: u8 = 3;
const NODE: u8 = 4;
const ANSWER: u8 = 5;
const LEASE: u8 = 6;
const PROVISIONAL: u8 = 7;
const PAGE: u8 = 8;
const LAST_DISCARD: u8 = 9;
const RETENTION: u8 = 10;
const TOKEN: u8 = 11;
const PLANNED_MOVES: u8 = 12;
const WRITER_KEY: u8 = 13;
const QUOTAS: u8 = 14;
const NAME_OWNER: u8 = 15;
const LEASE_OWNER: u8 = 16;
const ANSWER_OWNER: u8 = 17;
const DOWN_SINCE: u8 = 18;
const CONCURRENT_LEASE: u8 = 19;
const WIDTH_RULE: u8 = 20;
const REVISION: u8 = 21;
const PRODUCER: u8 = 29;
const BATCH: u8 = 30;
const STAMP: u8 = 40;
const OLD_IMAGES: u8 = 41;
const MOUNT_POINT: u8 = 42;
const RESTARTS: u8 = 43;

impl StateMachine for Catalog {
    type Command = Proposal;
    type Outcome = Outcome;

    fn apply(&mut self, index: LogIndex, proposal: Proposal) -> Outcome {
        Catalog::apply(self, index, proposal)
    }

    fn level(&self) -> Level {
        Catalog::level(self)
    }

    fn level_after(first: &Proposal) -> Level {
        first.first_level()
    }

    fn witness_offset(&self) -> Option<u64> {
        self.has(Feature::Witnesses).then_some(self.head.lost_history.skipped)
    }

    fn parts<'a>(
        &'a self,
        earlier: Option<&'a Self>,
    ) -> impl Iterator<Item = (PartId, Option<Vec<u8>>)> + Send + 'a {
        let of_disk = |kind| move |disk: &DiskNumber| PartId(kind, disk.index() as u64, 0);
        let of_lease = |kind| move |id: &LeaseId| PartId(kind, id.file.0, id.version.0.into());
        std::iter::once((PartId(HEAD, 0, 0), Some(encode(&self.head))))
            .chain(changed(self, earlier, |it| &it.epochs, |index| PartId(EPOCH, index.0, 0)))
            .chain(changed(self, earlier, |it| &it.servers, |number| PartId(SERVER, number.0.into(), 0)))
            .chain(changed(self, earlier, |it| &it.disks, |number| PartId(DISK, number.index() as u64, 0)))
            .chain(changed(self, earlier, |it| &it.nodes, |id| PartId(NODE, id.0, 0)))
            .chain(changed(self, earlier, |it| &it.answers, |index| PartId(ANSWER, index.0, 0)))
            .chain(changed(self, earlier, |it| &it.leases, of_lease(LEASE)))
            .chain(changed(self, earlier, |it| &it.provisional, of_lease(PROVISIONAL)))
            .chain(differences(self, earlier, |it| &it.table.pages).map(|((file, nth), rows)| {
                (PartId(PAGE, file.0, (*nth).into()), rows.map(|rows| page_format::encode(rows)))
            }))
            .chain(changed(
                self,
                earlier,
                |it| &it.last_discards,
                |disk| PartId(LAST_DISCARD, disk.index() as u64, 0),
            ))
            .chain(changed(self, earlier, |it| &it.retentions, |id| PartId(RETENTION, id.0, 0)))
            .chain(changed(self, earlier, |it| &it.tokens, |id| PartId(TOKEN, id.0, 0)))
            .chain(changed_value(self, earlier, |it| it.planned_move_count, PLANNED_MOVES))
            .chain(changed_value(self, earlier, |it| it.writer_key, WRITER_KEY))
            .chain(changed_value(self, earlier, |it| it.quotas, QUOTAS))
            .chain(changed(self, earlier, |it| &it.ledgers.names.owners, |id| PartId(NAME_OWNER, id.0, 0)))
            .chain(changed(self, earlier, |it| &it.ledgers.leases.owners, of_lease(LEASE_OWNER)))
            .chain(changed(
                self,
                earlier,
                |it| &it.ledgers.answers.owners,
                |it| PartId(ANSWER_OWNER, it.0, 0),
            ))
            .chain(changed(self, earlier, |it| &it.down_since, |it| PartId(DOWN_SINCE, it.0.into(), 0)))
            .chain(changed(
                self,
                earlier,
                |it| &it.concurrent,
                |(file, end)| PartId(CONCURRENT_LEASE, file.0, end.0.into()),
            ))
            .chain(changed(self, earlier, |it| &it.width_rules, |id| PartId(WIDTH_RULE, id.0, 0)))
            .chain(changed(
                self,
                earlier,
                |it| &it.revisions,
                |it| PartId(REVISION, it.to_key().0, it.to_key().1),
            ))
            .chain(changed(self, earlier, |it| &it.producers.by_epoch, |epoch| PartId(PRODUCER, epoch.0, 0)))
            .chain(changed(self, earlier, |it| &it.batches.by_claim, |index| PartId(BATCH, index.0, 0)))
            .chain(changed(self, earlier, |it| &it.old_images.stamps, of_disk(STAMP)))
            .chain(changed(self, earlier, |it| &it.old_images.by_lease, of_lease(OLD_IMAGES)))
            .chain(changed(self, earlier, |it| &it.mount_points, of_disk(MOUNT_POINT)))
            .chain(changed(self, earlier, |it| &it.old_images.restarts, of_disk(RESTARTS)))
    }

    fn restore_part(&mut self, id: PartId, bytes: &[u8]) -> Result<(), BadPart> {
        self.restore_from(id, bytes)
    }

    fn restored(&mut self) {
        self.rebuild_indices();
    }
}

impl Catalog {
    pub fn restore_from(&mut self, id: PartId, bytes: impl PartBytes) -> Result<(), BadPart> {
        let PartId(kind, major, minor) = id;
        let lease = LeaseId { file: FileId(major), version: Version(minor as u32) };
        let disk = || {
            (major as u32).try_into().map(DiskNumber).map_err(|_| BadPart("a disk is numbered 0".to_owned()))
        };
        match kind {
            HEAD => self.head = decode(bytes)?,
            EPOCH => _ = self.epochs.insert(LogIndex(major), decode(bytes)?),
            SERVER => _ = self.servers.insert(ServerNumber(major as u32), decode(bytes)?),
            DISK => self.restore_disk(disk()?, decode(bytes)?)?,
            STAMP => _ = self.old_images.stamps.insert(disk()?, decode(bytes)?),
            OLD_IMAGES => _ = self.old_images.by_lease.insert(lease, decode(bytes)?),
            RESTARTS => _ = self.old_images.restarts.insert(disk()?, decode(bytes)?),
            MOUNT_POINT => _ = self.mount_points.insert(disk()?, decode(bytes)?),
            NODE => _ = self.nodes.insert(FileId(major), decode(bytes)?),
            ANSWER => _ = self.answers.insert(LogIndex(major), decode(bytes)?),
            PRODUCER => self.producers.insert(ProducerEpoch(major), decode(bytes)?),
            BATCH => _ = self.batches.by_claim.insert(LogIndex(major), decode(bytes)?),
            LEASE => _ = self.leases.insert(lease, decode(bytes)?),
            PROVISIONAL => _ = self.provisional.insert(lease, decode(bytes)?),
            PAGE => self.restore_page((FileId(major), minor as u32), page_format::decode(bytes.raw())?)?,
            LAST_DISCARD => _ = self.last_discards.insert(disk()?, decode(bytes)?),
            RETENTION => _ = self.retentions.insert(FileId(major), decode(bytes)?),
            TOKEN => _ = self.tokens.insert(TokenId(major), decode(bytes)?),
            PLANNED_MOVES => self.planned_move_count = decode(bytes)?,
            WRITER_KEY => self.writer_key = decode(bytes)?,
            QUOTAS => self.quotas = decode(bytes)?,
            NAME_OWNER => _ = self.ledgers.names.owners.insert(FileId(major), decode(bytes)?),
            LEASE_OWNER => _ = self.ledgers.leases.owners.insert(lease, decode(bytes)?),
            ANSWER_OWNER => _ = self.ledgers.answers.owners.insert(LogIndex(major), decode(bytes)?),
            DOWN_SINCE => _ = self.down_since.insert(ServerNumber(major as u32), decode(bytes)?),
            CONCURRENT_LEASE => {
                _ = self.concurrent.insert((FileId(major), ChunkIndex(minor as u32)), decode(bytes)?)
            }
            WIDTH_RULE => _ = self.width_rules.insert(FileId(major), decode(bytes)?),
            REVISION => {
                let setting = Setting::from_key((major, minor));
                let setting =
                    setting.ok_or_else(|| BadPart("a revision is of no known setting".to_owned()))?;
                self.revisions.insert(setting, decode(bytes)?);
            }
            _ => return Err(BadPart(format!("parts of kind {kind} are from a newer version of Tallyfs"))),
        }
        Ok(())
    }

    fn rebuild_indices(&mut self) {
        let mut indices = Indices::default();
        self.servers.iter().for_each(|(number, server)| indices.insert_server(*number, server));
        self.nodes.iter().for_each(|(id, node)| indices.insert_node(*id, &node.location));
        self.leases().for_each(|grant| indices.insert_lease(grant));
        indices.disk_ids.extend(self.disks().map(|(number, disk)| (disk.id, number)));
        let vacated = self.revisions.iter().filter(|(setting, _)| matches!(setting, Setting::Vacated(..)));
        indices.vacated.extend(vacated.map(|(setting, index)| (*index, *setting)));
        indices.nonces.extend(self.answers.iter().map(|(index, (nonce, _))| (*nonce, *index)));
        for (index, (_, answer)) in &self.answers {
            self.ledgers.answers.recharge(index, answer_quota_units(answer));
            indices.answers_by_owner.insert((self.ledgers.answers.owner(index), *index));
        }
        for (id, node) in &self.nodes {
            self.ledgers.names.recharge(id, node.location.quota_units());
            let chunks = node.file.as_ref().map_or(0, |file| file.totals.chunks);
            self.ledgers.chunks.resize(self.ledgers.names.owner(id), 0, chunks);
        }
        self.leases.keys().for_each(|lease| self.ledgers.leases.recharge(lease, 1));
        self.indices = indices;
        self.batches.reindex();
        self.count_paths();
        self.leases.clone().keys().for_each(|lease| self.index_leases_of(lease.file));
    }
}

/// The table sizes an array by the disk numbers in its rows, so those are checked before it sees them.
impl Catalog {
    fn restore_disk(&mut self, number: DiskNumber, disk: Disk) -> Result<(), BadPart> {
        if number.index() != self.last_restored_disk().index() + 1 {
            return Err(BadPart(format!("disk number {} is out of sequence", number.0)));
        }
        self.disks.insert(number, disk);
        Ok(())
    }

    fn restore_page(&mut self, id: PageId, rows: Vec<Row>) -> Result<(), BadPart> {
        let last = self.last_restored_disk();
        if rows.iter().any(|row| row.holders.iter().any(|disk| disk > last)) {
            return Err(BadPart("a chunk is on a disk that never registered".to_owned()));
        }
        self.table.restore_page(id, rows);
        Ok(())
    }

    fn last_restored_disk(&self) -> DiskNumber {
        self.disks.get_max().map(|(number, _)| *number).unwrap_or_default()
    }
}

/// A value that has a part of its own, once it has differed from its default.
fn changed_value<V: Default + PartialEq + Serialize>(
    now: &Catalog,
    earlier: Option<&Catalog>,
    value: fn(&Catalog) -> V,
    kind: u8,
) -> Option<(PartId, Option<Vec<u8>>)> {
    let has_changed = value(now) != earlier.map(value).unwrap_or_default();
    has_changed.then(|| (PartId(kind, 0, 0), Some(encode(&value(now)))))
}

fn changed<'a, K, V>(
    now: &'a Catalog,
    earlier: Option<&'a Catalog>,
    map: fn(&Catalog) -> &OrdMap<K, V>,
    id: impl Fn(&K) -> PartId + Send + 'a,
) -> impl Iterator<Item = (PartId, Option<Vec<u8>>)> + Send + 'a
where
    K: Ord + Send + Sync + 'a,
    V: PartialEq + Serialize + Send + Sync + 'a,
{
    differences(now, earlier, map).map(move |(key, value)| (id(key), value.map(encode)))
}

/// The entries of one map that differ between two catalogs. What the two still share isn't visited.
fn differences<'a, K: Ord + Send + Sync + 'a, V: PartialEq + Send + Sync + 'a>(
    now: &'a Catalog,
    earlier: Option<&'a Catalog>,
    map: fn(&Catalog) -> &OrdMap<K, V>,
) -> impl Iterator<Item = (&'a K, Option<&'a V>)> + Send + 'a {
    let everything = earlier.is_none().then(|| map(now).iter().map(|(key, value)| (key, Some(value))));
    let differences =
        earlier.into_iter().flat_map(move |earlier| map(earlier).diff(map(now))).map(|item| match item {
            DiffItem::Add(key, value) | DiffItem::Update { new: (key, value), .. } => (key, Some(value)),
            DiffItem::Remove(key, _) => (key, None),
        });
    everything.into_iter().flatten().chain(differences)
}

fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("the catalog holds nothing above its own level")
}

fn decode<T: Serialize + DeserializeOwned>(bytes: impl PartBytes) -> Result<T, BadPart> {
    bytes.decode()
}

/// The bytes of one part. The golden test stands in for them to learn each part's type, so it needs no list of its own.
pub trait PartBytes {
    fn raw(&self) -> &[u8];
    fn decode<T: Serialize + DeserializeOwned>(self) -> Result<T, BadPart>;
}

impl PartBytes for &[u8] {
    fn raw(&self) -> &[u8] {
        self
    }

    fn decode<T: DeserializeOwned>(self) -> Result<T, BadPart> {
        decode_message(self).map_err(|error| BadPart(error.to_string()))
    }
}
