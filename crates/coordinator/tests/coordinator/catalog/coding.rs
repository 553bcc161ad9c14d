//! Coded rows: which chunks are to be coded, and when a replica or a piece may go (S24).

use protocol::Handle;
use protocol::coding::{PieceId, PieceNumber, piece_bytes};
use protocol::level::{Added, Level};
use protocol::messages::chunkserver_control::DiscardMode;
use protocol::messages::coding::{CodingRule, SetCoding};
use protocol::messages::housekeeping::{Keep, Mode};
use tallyfs_coordinator::catalog::{Form, Housekeeping, PieceChange};

use super::disk_seals::seal_from_disks;
use super::snapshots::Snapshot;
use super::*;

const NINE: [u64; 9] = [2, 3, 4, 5, 6, 7, 8, 9, 10];

/// A file with five full chunks on disks 0 to 2, and the handle of its first.
fn with_chunks() -> (Log, Handle) {
    let mut log = Log::new(12, 4);
    let file = log.create("/dir/f");
    let lease = log.grant(file);
    log.report(progress(lease, 0, 5 * CHUNK + 100));
    (log, lease.handle(ChunkIndex(0)))
}

impl Log {
    fn to_code(&self, handle: Handle, disks: [u64; 9]) -> PieceChange {
        let chunk = self.row_of(handle).unwrap().coded_chunk(handle.lease.file);
        PieceChange::Code { chunk, receipts: Box::new(disks.map(|disk| self.adopt_receipt(disk))) }
    }

    fn to_put(&self, handle: Handle, disk: u64) -> PieceChange {
        let piece = PieceId { handle, number: PieceNumber::FIRST };
        PieceChange::Put { piece, version: handle.lease.version, receipt: self.adopt_receipt(disk) }
    }

    fn change_pieces(&mut self, change: PieceChange) -> Result<Answer, Refusal> {
        self.apply_housekeeping(Housekeeping::ChangePieces(Added, vec![change]))
    }

    fn code(&mut self, handle: Handle) {
        self.change_pieces(self.to_code(handle, NINE)).unwrap();
    }

    /// What a disk is told to do with piece 0 of a full chunk.
    fn invalidate_piece(&mut self, handle: Handle, version: Version, disk: u64) -> Option<DiscardMode> {
        let piece = Some(PieceNumber::FIRST).into();
        let items = vec![protocol::inventory::Item { handle, version, length: CHUNK as u32, piece }];
        let command = Housekeeping::InvalidatePieces { added: Added, disk: self.number(disk), items };
        let Ok(Answer::Discard(mut requests)) = self.apply_housekeeping(command) else {
            panic!("no discards")
        };
        requests.pop().map(|(_, request)| request.pieces[0].1)
    }

    fn set_coding(&mut self, name: &str, rule: Option<CodingRule>) -> Result<Answer, Refusal> {
        self.apply_housekeeping(Housekeeping::SetCoding(SetCoding { added: Added, path: path(name), rule }))
    }

    fn form_after(&self, handle: Handle, seconds: u64) -> Form {
        let (file, row) = (handle.lease.file, self.row_of(handle).unwrap());
        self.wanted_form(self.coding_goal(file), file, &row, row.finished() + Duration::from_secs(seconds))
    }
}

#[test]
fn the_nearest_rule_decides_a_chunks_form_and_the_trash_changes_none() {
    let (mut log, handle) = with_chunks();
    assert_eq!(log.form_after(handle, 1000), Form::Replicas);
    log.set_coding("/", Some(CodingRule::After(Duration::from_secs(100)))).unwrap();
    assert_eq!([100, 101].map(|age| log.form_after(handle, age)), [Form::Either, Form::Pieces]);
    log.code(handle);
    let later = log.uptime() + Duration::from_secs(200);
    let info = log.coding_info(&path("/dir"), later).unwrap();
    assert_eq!((info.set_on, info.coded_bytes, info.bytes_to_code), (Some(path("/")), CHUNK, 4 * CHUNK));

    log.set_coding("/dir/f", Some(CodingRule::Off)).unwrap();
    let info = log.coding_info(&path("/"), later).unwrap();
    assert_eq!((info.bytes_to_replicate, info.bytes_to_code), (CHUNK, 0));
    log.remove("/dir", true).unwrap();
    assert_eq!(log.form_after(handle, 1000), Form::Either);

    let mut old = Log::with(Settings { level: Level::OLDEST.into(), ..Settings::default() }, 3, 3);
    assert!(old.set_coding("/", None).unwrap_err().to_string().contains("upgrade finalize"));
}

#[test]
fn a_chunk_that_a_seal_could_still_change_is_not_coded() {
    let mut log = Log::at_level_2(12, 4);
    let file = log.create("/f");
    log.set_coding("/", Some(CodingRule::After(Duration::ZERO))).unwrap();
    let reopen = seal_from_disks(&mut log, file);
    let (lease, [full, last]) = (reopen.lease, [0, 1].map(|index| reopen.lease.handle(ChunkIndex(index))));
    log.apply(Command::Reopen(Added, reopen)).unwrap();
    assert_eq!(log.form_after(full, 10), Form::Either);
    log.change_pieces(log.to_code(full, NINE)).unwrap_err();

    for (handle, disk) in [(full, 0), (full, 1), (last, 0), (last, 1)] {
        log.add_holder(handle, log.adopt_receipt(disk), disk).unwrap();
    }
    log.apply_housekeeping(Housekeeping::FinalizeSeal { lease, rows: log.provisional_rows(lease) }).unwrap();
    assert_eq!([full, last].map(|handle| log.form_after(handle, 10)), [Form::Pieces, Form::Either]);
    log.change_pieces(log.to_code(last, NINE)).unwrap_err();
    log.code(full);
}

#[test]
fn coding_takes_nine_fresh_receipts_from_nine_servers() {
    let (mut log, handle) = with_chunks();
    log.change_pieces(log.to_code(handle, [2, 2, 4, 5, 6, 7, 8, 9, 10])).unwrap_err();

    let overtaken = log.to_code(handle, NINE);
    assert_eq!(log.invalidate_piece(handle, handle.lease.version, 2), Some(DiscardMode::Delete));
    log.change_pieces(overtaken).unwrap_err();

    let before_restart = log.to_code(handle, NINE);
    log.apply(Command::Register(registration(9, 99, &[9]))).unwrap();
    log.change_pieces(before_restart).unwrap_err();
    assert_eq!((log.row_of(handle).unwrap().holders.count(), log.pieces_of(handle)), (3, None));

    // Coding discards replicas all the time, and that mustn't hold up the coding of other chunks.
    let next = log.to_code(handle.lease.handle(ChunkIndex(1)), NINE);
    log.code(handle);
    assert!(log.invalidate_replicas(handle, 2).is_some());
    log.change_pieces(next).unwrap();
}

#[test]
fn nothing_of_a_chunk_is_discarded_until_it_has_nine_pieces_or_three_replicas() {
    let (mut log, handle) = with_chunks();
    let (version, piece) = (handle.lease.version, PieceId { handle, number: PieceNumber::FIRST });
    log.code(handle);
    assert!(log.table().short_of_holders().is_empty());
    assert_eq!(log.invalidate_piece(handle, version, 2), None);
    log.change_pieces(PieceChange::Remove { piece, version, disk: log.number(2) }).unwrap();
    assert_eq!(log.table().short_of_holders().len(), 1);
    assert_eq!((log.invalidate_replicas(handle, 0), log.invalidate_piece(handle, version, 2)), (None, None));

    log.change_pieces(log.to_put(handle, 3)).unwrap_err();
    log.change_pieces(log.to_put(handle, 11)).unwrap();
    assert_eq!(log.invalidate_piece(handle, version, 2), Some(DiscardMode::Delete));
    assert_eq!(log.invalidate_piece(handle, version + 1, 2), Some(DiscardMode::Preserve));
    assert_eq!(log.table().usage_of(log.number(11)).bytes, u64::from(piece_bytes(CHUNK as u32)));

    for disk in 0..3 {
        log.change_pieces(PieceChange::Uncode { handle, version }).unwrap_err();
        log.add_holder(handle, log.adopt_receipt(disk), disk).unwrap();
        assert_eq!(log.invalidate_piece(handle, version, 11), None);
    }
    log.change_pieces(PieceChange::Uncode { handle, version }).unwrap();
    assert_eq!(log.invalidate_piece(handle, version, 11), Some(DiscardMode::Delete));
    assert_eq!((log.table().coded(), log.table().usage_of(log.number(11))), Default::default());
}

#[test]
fn coded_rows_are_in_layouts_and_snapshots_and_a_trim_discards_their_pieces() {
    let (mut log, handle) = with_chunks();
    let (file, mut snapshot) = (handle.lease.file, Snapshot::default());
    snapshot.update(&log);
    log.set_coding("/dir", Some(CodingRule::After(Duration::ZERO))).unwrap();
    [3, 0, 1].into_iter().for_each(|index| log.code(handle.lease.handle(ChunkIndex(index))));
    log.invalidate_piece(handle, handle.lease.version, 11).unwrap();
    snapshot.update(&log);
    assert_eq!(snapshot.restore(), log.catalog);
    assert_eq!(snapshot.restore().table().usage_of(log.number(2)), log.table().usage_of(log.number(2)));
    assert_eq!(Vec::from_iter(log.locate(file, 0).chunks.iter().map(|it| it.holders.len())), [9, 9, 3, 9, 3]);
    let locate = Locate { file, from: ChunkIndex(0), limit: 4 };
    assert_eq!(log.layout(protocol::ClusterId(1), &locate, |_| ()).unwrap().next_page(), Some(ChunkIndex(2)));

    let trim = Housekeeping::Trim { file, keep: Keep::From(Offset(CHUNK)), chunks_max: 10 };
    let Ok(Answer::Discard(requests)) = log.apply_housekeeping(trim) else { panic!("no discards") };
    let discarded = requests.iter().map(|(_, it)| (it.disk.0, it.pieces[0].0.number, it.replicas.len()));
    assert!(discarded.eq(NINE.into_iter().zip(PieceNumber::all()).map(|(disk, number)| (disk, number, 0))));
    snapshot.update(&log);
    assert_eq!((snapshot.restore(), log.table().coded().chunks), (log.catalog.clone(), 2));
}

#[test]
fn a_job_that_ends_after_its_target_was_drained_is_refused() {
    let (mut log, handle) = with_chunks();
    let coded = handle.lease.handle(ChunkIndex(1));
    log.code(coded);
    let jobs = [log.to_code(handle, [3, 4, 5, 6, 7, 8, 9, 10, 11]), log.to_put(coded, 11)];
    let receipt = log.adopt_receipt(11);
    for (mode, is_taken) in [(Mode::Draining, false), (Mode::InService, true)] {
        log.apply_housekeeping(Housekeeping::SetMode { addr: "server11:1".to_owned().into(), mode }).unwrap();
        assert_eq!(log.add_holder(handle, receipt, 0).is_ok(), is_taken);
        assert_eq!(jobs.clone().map(|job| log.change_pieces(job).is_ok()), [is_taken; 2]);
    }
}

#[test]
fn a_chunk_that_is_short_but_readable_gains_nothing_on_a_drained_disk() {
    let (mut log, handle) = with_chunks();
    let coded = handle.lease.handle(ChunkIndex(1));
    log.code(coded);
    log.apply_housekeeping(Housekeeping::Forget(vec![DiskId(2)])).unwrap();
    let drain = Housekeeping::SetMode { addr: "server11:1".to_owned().into(), mode: Mode::Draining };
    log.apply_housekeeping(drain).unwrap();
    let jobs = [log.to_code(handle, [3, 4, 5, 6, 7, 8, 9, 10, 11]), log.to_put(coded, 11)];
    assert_eq!(jobs.clone().map(|job| log.change_pieces(job).is_ok()), [false; 2]);
    assert_eq!([handle, coded].map(|it| log.add_holder(it, log.adopt_receipt(11), 0).is_ok()), [false; 2]);

    log.remove_holder(handle, 0);
    log.remove_holder(handle, 1);
    log.change_pieces(jobs[0].clone()).expect("the pieces are all that is left");
}

#[test]
fn a_chunk_whose_holders_are_all_silent_takes_one_replica_on_a_draining_disk() {
    let (mut log, handle) = with_chunks();
    for addr in ["server10:1", "server11:1"] {
        log.apply_housekeeping(Housekeeping::SetMode { addr: addr.into(), mode: Mode::Draining }).unwrap();
    }
    let silent = [0, 1, 2].map(|disk| (log.disk(log.number(disk)).server, Some(log.uptime())));
    log.apply(Command::SetDownSince(silent.to_vec())).unwrap();
    let taken =
        [(10, 0), (11, 1)].map(|(disk, old)| log.add_holder(handle, log.adopt_receipt(disk), old).is_ok());
    assert_eq!(taken, [true, false]);
}
