//! A chunkserver's disk, opened after a crash and any damage: its identity, its replicas and its journal.

use std::path::Path;
use std::sync::LazyLock;

use bytes::Bytes;
use protocol::frame::{self, Header, crc};
use protocol::{
    ChunkDigest, ChunkIndex, ClusterId, DiskId, FileId, Handle, LeaderEpoch, LeaseId, LogIndex, LogPosition,
    Sequence, Version, WriterId,
};
use store::{Config, Store};

use super::frames;
use crate::cluster::{DATA, simulate};
use crate::damage::{self, FileDamage, Files, u32_at};
use crate::draw::Input;

const LEASE: LeaseId = LeaseId { file: FileId(7), version: Version(2) };
const CLUSTER: ClusterId = ClusterId(9);
const RECORDS: usize = 3;
const PAGE_BYTES: usize = 4096;
const IDENTITY_RECORD_BYTES: usize = 52;

/// A disk with a sealed replica, a finished one, and two that are open and in the journal.
static WRITTEN: LazyLock<(DiskId, Files)> = LazyLock::new(|| {
    simulate(&[], async |world, _| {
        let machine = world.machine("server");
        let disk = machine.run(async {
            let store = Store::open(DATA.as_ref(), config()).await.unwrap();
            store.join(CLUSTER).await.unwrap();
            store.save_log_position(LogPosition { index: LogIndex(5), epoch: LeaderEpoch(1) }).await.unwrap();
            for handle in (0..4).map(|index| LEASE.handle(ChunkIndex(index))) {
                let bytes = Bytes::from(contents(handle));
                for frame in bytes.chunks(bytes.len() / RECORDS) {
                    let position = store.replica(handle).map_or(0, |replica| replica.length);
                    store.append_and_wait(handle, position, vec![bytes.slice_ref(frame)]).await.unwrap();
                }
                match handle.index.0 {
                    0 => assert!(store.adopt(handle, Version(3), digest_of(&bytes, handle)).await.unwrap()),
                    1 => store.checkpoint().await.unwrap(),
                    _ => {}
                }
            }
            store
        });
        let store = disk.await;
        let mut files = Files::on(&machine);
        // A segment is allocated ahead, and the zeros would take most of the damage.
        for (_, bytes) in files.0.iter_mut().filter(|(path, _)| is_segment(path)) {
            let used = bytes.iter().rposition(|byte| *byte != 0).unwrap_or_default();
            bytes.truncate(used.next_multiple_of(PAGE_BYTES));
        }
        assert!(
            files.0.iter().any(|(path, bytes)| is_segment(path) && store::journal_entries(bytes).count() > 1)
        );
        assert!(fix_checksums(files.clone()).0 == files.0, "a format has changed under `fix_checksums`");
        (store.disk(), files)
    })
});

fn config() -> Config {
    Config { reserve_bytes: 64, scan_piece_bytes: 100, journal_segment_bytes: 64 << 10, ..Config::default() }
}

fn contents(handle: Handle) -> Vec<u8> {
    const PAYLOAD: &[u8] = &[7; 40];
    let record = |nth| (Header::record(WriterId(1), Sequence(nth as u64), PAYLOAD), PAYLOAD);
    frames::chunk(handle, (0..RECORDS).map(record))
}

fn digest_of(bytes: &[u8], handle: Handle) -> ChunkDigest {
    let mut digest = ChunkDigest::default();
    frame::verify_all(bytes, handle, &mut digest).unwrap();
    digest
}

fn is_segment(path: &Path) -> bool {
    store::segment_paths(DATA.as_ref()).iter().any(|segment| segment == path)
}

/// Has damage to the identity and the journal pass for what was written, so that it reaches the code behind.
fn fix_checksums(mut files: Files) -> Files {
    for (path, bytes) in &mut files.0 {
        if is_segment(path) {
            for start in (0..bytes.len()).step_by(PAGE_BYTES) {
                let length = u32_at(bytes, start + 4).unwrap_or_default() as usize;
                bytes.get_mut(start..start + length).map(damage::fix_leading_checksum);
            }
        } else if damage::name_of(path).starts_with("identity") {
            for record in
                bytes.chunks_mut(PAGE_BYTES).filter_map(|page| page.get_mut(..IDENTITY_RECORD_BYTES))
            {
                let (covered, checksum) = record.split_last_chunk_mut().unwrap();
                *checksum = crc(covered).to_le_bytes();
            }
        }
    }
    files
}

pub fn run(input: &[u8]) {
    let (disk, mut files) = WRITTEN.clone();
    let (is_forged, damage): (bool, Vec<FileDamage>) = Input::new(input).any();
    damage.iter().for_each(|damage| files.damage(damage));
    let files = if is_forged { fix_checksums(files) } else { files };
    simulate(&[], async move |world, _| {
        // A simulated file can't be sparse.
        world.machine("driver").disk().set_capacity(Some(1 << 20));
        files.write().await;
        _ = store::inspect(DATA.as_ref()).await;
        let store = match Store::open(DATA.as_ref(), config()).await {
            Ok(store) => store,
            Err(error) => return assert!(!damage.is_empty(), "{error}"),
        };
        assert!(
            is_forged || store.cluster() == Some(CLUSTER) || store.disk() != disk,
            "it forgot its cluster"
        );
        for replica in store.replicas() {
            let (handle, written) = (replica.handle, contents(replica.handle));
            let Ok(good) = store.examine(handle, u32::MAX).await else { continue };
            let written = &written[..good.length as usize];
            assert_eq!(good, digest_of(written, handle), "damage was taken for a frame");
            assert!(!damage.is_empty() || good.records as usize == RECORDS);
            _ = store.verify(handle).await;
            let sealed = Version(replica.version.0.saturating_add(1));
            if store.adopt(handle, sealed, good).await.is_ok_and(|adopted| adopted) {
                assert_eq!(store.read(handle, sealed, 0, u32::MAX).await.unwrap(), written);
            }
        }
    });
}
