//! The catalog as a snapshot: every kind of part, and the table that each belongs to.

use bytes::Bytes;
use consensus::{BadPart, PartId, PreparedPart, StateMachine};
use protocol::level::{Feature, Level};
use protocol::{FileId, LogIndex};

use super::chunk_table::{CountedPage, PageId};
use super::parts::{Diff, PartBytes, Parts, Table, differences, encode, restore_entry};
use super::stored_page::StoredPage;
use super::{Catalog, Outcome, Proposal};

pub const HEAD: u8 = 0;
pub const EPOCH: u8 = 1;
pub const SERVER: u8 = 2;
pub const DISK: u8 = 3;
pub const NODE: u8 = 4;
pub const ANSWER: u8 = 5;
pub const LEASE: u8 = 6;
pub const PROVISIONAL: u8 = 7;
pub const PAGE: u8 = 8;
pub const LAST_DISCARD: u8 = 9;
pub const RETENTION: u8 = 10;
pub const TOKEN: u8 = 11;
pub const PLANNED_MOVES: u8 = 12;
pub const WRITER_KEY: u8 = 13;
pub const QUOTAS: u8 = 14;
pub const NAME_OWNER: u8 = 15;
pub const LEASE_OWNER: u8 = 16;
pub const ANSWER_OWNER: u8 = 17;
pub const DOWN_SINCE: u8 = 18;
pub const CONCURRENT_LEASE: u8 = 19;
pub const WIDTH_RULE: u8 = 20;
pub const REVISION: u8 = 21;
pub const MOVE: u8 = 27;
pub const REMOVED_NODE: u8 = 150;
pub const DIRECTORY_PLACE: u8 = 151;
pub const SET_CONSUMER: u8 = 190;
pub const TRASH_ORIGIN: u8 = 25;
pub const PRODUCER: u8 = 29;
pub const BATCH: u8 = 30;
pub const WINDOW: u8 = 31;
pub const STAMP: u8 = 40;
pub const OLD_IMAGES: u8 = 41;
pub const MOUNT_POINT: u8 = 42;
pub const RESTARTS: u8 = 43;
pub const TALLY: u8 = 50;
pub const RUN_PAGE: u8 = 51;
pub const UNVISITED_FILES: u8 = 52;
pub const USER_SNAPSHOT: u8 = 53;
pub const PIN: u8 = 54;
pub const PIN_SOURCE: u8 = 55;
pub const PIN_RELEASE: u8 = 56;
pub const CONSUMER: u8 = 60;
pub const KAFKA_FILE: u8 = 80;
pub const KAFKA_WRITER: u8 = 81;
pub const UNFOLDED_CHUNK: u8 = 82;
pub const OFFSET_RANGE: u8 = 83;
pub const OFFSETS_USED: u8 = 84;
pub const OFFSET_FLOOR: u8 = 85;
pub const FORMER_OFFSETS: u8 = 86;
pub const KAFKA_ROSTER: u8 = 87;
pub const KAFKA_BEGINNING: u8 = 88;
pub const KAFKA_DEPARTURES: u8 = 89;
pub const PRODUCER_ID_BLOCK: u8 = 130;
pub const RETIREMENT: u8 = 131;
pub const KAFKA_CLAIM: u8 = 78;
pub const KAFKA_END: u8 = 76;
pub const KAFKA_ROOT: u8 = 77;
pub const TIME_LEADS: u8 = 132;
pub const KAFKA_CONFIGS: u8 = 133;
pub const TIME_SET_BACK: u8 = 139;
pub const BYTE_SETTINGS: u8 = 90;
pub const BYTE_RULE: u8 = 91;
pub const VERDICT: u8 = 57;
pub const CODING_RULE: u8 = 70;
pub const LAST_PIECE_DISCARD: u8 = 71;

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
        let (catalog, mut parts) = (Diff { now: self, earlier }, Parts::default());
        parts.add(HEAD, std::iter::once(((0, 0), Some(encode(&self.head)))));
        Table::save(catalog.of(|it| &it.servers), &mut parts);
        Table::save(catalog.of(|it| &it.mount_points), &mut parts);
        Table::save(catalog.of(|it| &it.namespace), &mut parts);
        Table::save(catalog.of(|it| &it.answers), &mut parts);
        Table::save(catalog.of(|it| &it.pins), &mut parts);
        Table::save(catalog.of(|it| &it.verdicts), &mut parts);
        Table::save(catalog.of(|it| &it.tallies), &mut parts);
        Table::save(catalog.of(|it| &it.consumers), &mut parts);
        Table::save(catalog.of(|it| &it.time_leads), &mut parts);
        Table::save(catalog.of(|it| &it.kafka_configs), &mut parts);
        Table::save(catalog.of(|it| &it.tokens), &mut parts);
        parts.add_value(BYTE_SETTINGS, catalog.of(|it| &it.byte_settings));
        Table::save(catalog.of(|it| &it.byte_rules), &mut parts);
        Table::save(catalog.of(|it| &it.ledgers), &mut parts);
        Table::save(catalog.of(|it| &it.retentions), &mut parts);
        Table::save(catalog.of(|it| &it.width_rules), &mut parts);
        Table::save(catalog.of(|it| &it.trash_origins), &mut parts);
        Table::save(catalog.of(|it| &it.revisions), &mut parts);
        Table::save(catalog.of(|it| &it.moves), &mut parts);
        Table::save(catalog.of(|it| &it.set_consumers), &mut parts);
        Table::save(catalog.of(|it| &it.directory_places), &mut parts);
        Table::save(catalog.of(|it| &it.producers), &mut parts);
        Table::save(catalog.of(|it| &it.kafka_writers), &mut parts);
        Table::save(catalog.of(|it| &it.kafka_producer_ids), &mut parts);
        Table::save(catalog.of(|it| &it.kafka_offsets), &mut parts);
        Table::save(catalog.of(|it| &it.kafka_departures), &mut parts);
        Table::save(catalog.of(|it| &it.kafka_claims), &mut parts);
        Table::save(catalog.of(|it| &it.kafka_ends), &mut parts);
        Table::save(catalog.of(|it| &it.kafka_rosters), &mut parts);
        Table::save(catalog.of(|it| &it.kafka_beginnings), &mut parts);
        parts.add_map(EPOCH, catalog.of(|it| &it.epochs));
        Table::save(catalog.of(|it| &it.leases), &mut parts);
        Table::save(catalog.of(|it| &it.provisional), &mut parts);
        Table::save(catalog.of(|it| &it.windows), &mut parts);
        parts.add_map(LAST_DISCARD, catalog.of(|it| &it.last_discards));
        parts.add_map(LAST_PIECE_DISCARD, catalog.of(|it| &it.last_piece_discards));
        Table::save(catalog.of(|it| &it.coding_rules), &mut parts);
        parts.add_value(PLANNED_MOVES, catalog.of(|it| &it.planned_move_count));
        Table::save(catalog.of(|it| &it.concurrent), &mut parts);
        parts.add_map(BATCH, catalog.of(|it| &it.batches.by_claim));
        parts.add_map(STAMP, catalog.of(|it| &it.old_images.stamps));
        parts.add_map(OLD_IMAGES, catalog.of(|it| &it.old_images.by_lease));
        parts.add_map(RESTARTS, catalog.of(|it| &it.old_images.restarts));
        let pages = differences(catalog.of(|it| &it.table.pages))
            .map(|((file, nth), page)| ((file.0, (*nth).into()), page.map(StoredPage::encode)));
        parts.add(PAGE, pages);
        parts.in_order()
    }

    fn restore_part(&mut self, id: PartId, bytes: &[u8]) -> Result<(), BadPart> {
        self.restore_from(id, bytes)
    }

    fn prepare_part(id: PartId, bytes: Bytes) -> PreparedPart<Self> {
        let PartId(PAGE, file, page) = id else {
            return Box::new(move |catalog| catalog.restore_part(id, &bytes));
        };
        let rows = CountedPage::decode(bytes);
        Box::new(move |catalog| catalog.restore_page((FileId(file), page as u32), rows?))
    }

    fn restored(&mut self) {
        self.rebuild_indices();
    }
}

impl Catalog {
    pub fn restore_from(&mut self, id: PartId, bytes: impl PartBytes) -> Result<(), BadPart> {
        let PartId(kind, major, minor) = id;
        match kind {
            HEAD => self.head = bytes.decode()?,
            SERVER | DISK | DOWN_SINCE => self.servers.restore(id, bytes)?,
            MOUNT_POINT => self.mount_points.restore(id, bytes)?,
            NODE => self.namespace.restore(id, bytes)?,
            ANSWER | ANSWER_OWNER => self.answers.restore(id, bytes)?,
            USER_SNAPSHOT | PIN | PIN_SOURCE | PIN_RELEASE => self.pins.restore(id, bytes)?,
            TALLY | RUN_PAGE | UNVISITED_FILES => self.tallies.restore(id, bytes)?,
            VERDICT => self.verdicts.restore(id, bytes)?,
            CONSUMER => self.consumers.restore(id, bytes)?,
            TIME_LEADS | TIME_SET_BACK => self.time_leads.restore(id, bytes)?,
            KAFKA_CONFIGS => self.kafka_configs.restore(id, bytes)?,
            TOKEN | WRITER_KEY | RETIREMENT => self.tokens.restore(id, bytes)?,
            BYTE_SETTINGS => self.byte_settings = bytes.decode()?,
            BYTE_RULE => self.byte_rules.restore(id, bytes)?,
            QUOTAS | NAME_OWNER | LEASE_OWNER => self.ledgers.restore(id, bytes)?,
            RETENTION => self.retentions.restore(id, bytes)?,
            WIDTH_RULE => self.width_rules.restore(id, bytes)?,
            REVISION => self.revisions.restore(id, bytes)?,
            MOVE | REMOVED_NODE => self.moves.restore(id, bytes)?,
            SET_CONSUMER => self.set_consumers.restore(id, bytes)?,
            DIRECTORY_PLACE => self.directory_places.restore(id, bytes)?,
            TRASH_ORIGIN => self.trash_origins.restore(id, bytes)?,
            PRODUCER => self.producers.restore(id, bytes)?,
            KAFKA_FILE | KAFKA_WRITER | UNFOLDED_CHUNK => self.kafka_writers.restore(id, bytes)?,
            OFFSET_RANGE | OFFSETS_USED | OFFSET_FLOOR | FORMER_OFFSETS | KAFKA_ROOT => {
                self.kafka_offsets.restore(id, bytes)?
            }
            KAFKA_BEGINNING => self.kafka_beginnings.restore(id, bytes)?,
            KAFKA_DEPARTURES => self.kafka_departures.restore(id, bytes)?,
            PRODUCER_ID_BLOCK => self.kafka_producer_ids.restore(id, bytes)?,
            KAFKA_CLAIM => self.kafka_claims.restore(id, bytes)?,
            KAFKA_END => self.kafka_ends.restore(id, bytes)?,
            KAFKA_ROSTER => self.kafka_rosters.restore(id, bytes)?,
            EPOCH => restore_entry(&mut self.epochs, id, bytes)?,
            LEASE => self.leases.restore(id, bytes)?,
            PROVISIONAL => self.provisional.restore(id, bytes)?,
            WINDOW => self.windows.restore(id, bytes)?,
            LAST_DISCARD => restore_entry(&mut self.last_discards, id, bytes)?,
            LAST_PIECE_DISCARD => restore_entry(&mut self.last_piece_discards, id, bytes)?,
            CODING_RULE => self.coding_rules.restore(id, bytes)?,
            PLANNED_MOVES => self.planned_move_count = bytes.decode()?,
            CONCURRENT_LEASE => self.concurrent.restore(id, bytes)?,
            BATCH => restore_entry(&mut self.batches.by_claim, id, bytes)?,
            STAMP => restore_entry(&mut self.old_images.stamps, id, bytes)?,
            OLD_IMAGES => restore_entry(&mut self.old_images.by_lease, id, bytes)?,
            RESTARTS => restore_entry(&mut self.old_images.restarts, id, bytes)?,
            PAGE => self.restore_page(
                (FileId(major), minor as u32),
                CountedPage::decode(bytes.raw().to_vec().into())?,
            )?,
            _ => return Err(BadPart(format!("parts of kind {kind} are from a newer version of Tallyfs"))),
        }
        Ok(())
    }

    fn rebuild_indices(&mut self) {
        let nodes = self.namespace.top_down();
        self.namespace.count_paths(&nodes);
        nodes.into_iter().for_each(|node| self.count_size_of(node));
        self.answers.reindex();
        self.consumers
            .charges()
            .chain(self.set_consumers.charges())
            .chain(self.kafka_configs.charges())
            .for_each(|(owner, units)| self.ledgers.names.resize(owner, 0, units));
        for (id, node) in self.namespace.nodes() {
            self.ledgers.names.recharge(&id, node.location.quota_units());
            let chunks = self.chunk_quota_units(id);
            self.ledgers.chunks.resize(self.ledgers.names.owner(&id), 0, chunks);
        }
        let leases = Vec::from_iter(self.leases().map(|grant| grant.lease.id));
        leases.iter().for_each(|lease| self.ledgers.leases.recharge(lease, 1));
        self.recharge_for_snapshots();
        self.batches.reindex();
        leases.iter().for_each(|lease| self.index_leases_of(lease.file));
    }

    /// The table sizes an array by the disk numbers in its rows, so those are checked before it sees them.
    fn restore_page(&mut self, id: PageId, page: CountedPage) -> Result<(), BadPart> {
        if page.last_disk > Some(self.servers.last_disk()) {
            return Err(BadPart("a chunk is on a disk that never registered".to_owned()));
        }
        self.table.restore_page(id, page);
        Ok(())
    }
}
