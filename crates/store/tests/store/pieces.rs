//! The pieces of coded chunks.

use std::path::Path;
use std::time::Duration;

use bytes::Bytes;
use protocol::coding::{CodedChunk, Encoder, Footer, PieceName, PieceNumber};
use protocol::level::Level;
use protocol::messages::coding::Purpose;
use tallyfs_store::{INCOMING, Inspection, QUARANTINE, Store, StoreError, inspect, join_pieces, piece_path};

use crate::sample::{SEALED, Sample};
use crate::simulated::*;

fn sample() -> Sample {
    Sample::new(0, [9000; 7])
}

fn name(number: PieceNumber) -> PieceName {
    PieceName { handle: sample().handle, version: SEALED, chunk_length: sample().whole().length, number }
}

fn cells_of(number: PieceNumber) -> (Vec<Bytes>, Footer) {
    let (sample, mut cells) = (sample(), Vec::new());
    let chunk = CodedChunk { handle: sample.handle, version: SEALED, digest: sample.whole() };
    let (mut bytes, mut encoder) = (Bytes::from(sample.bytes(7)), Encoder::new(chunk));
    for stripe in chunk.layout().stripes() {
        let data = stripe.cut(bytes.split_to(stripe.in_chunk.len()));
        cells.push(encoder.encode(&stripe, data).unwrap().remove(number.index()));
    }
    (cells, Footer { chunk, number, checksums: encoder.finish().unwrap() })
}

async fn put(store: &Store, (cells, footer): (Vec<Bytes>, Footer)) -> Result<(), StoreError> {
    store.raise_level(Level::NEWEST).await?;
    let mut incoming = store.pieces().receive(name(footer.number), Purpose::Repair).await?;
    for cell in cells {
        incoming = incoming.write(cell).await?;
    }
    incoming.finish(footer).await
}

const NUMBER: PieceNumber = PieceNumber::Parity6;

#[test]
fn a_piece_is_whole_or_absent_after_a_power_cut_at_any_step_and_present_once_confirmed() {
    sim_runtime::run(0, async |world| {
        let (piece, name) = (cells_of(NUMBER), name(NUMBER));
        for steps in 1.. {
            let (machine, piece) = (world.machine(&format!("machine{steps}")), piece.clone());
            on(&machine, async |_| drop(open().await)).await;
            machine.crash();
            let is_confirmed =
                run_for(&machine, steps, async { put(&*open().await, piece).await.unwrap() }).await;
            machine.cut_power();
            on(&machine, async move |disk| {
                let store = open().await;
                if is_confirmed || store.pieces().has(name) {
                    store.pieces().adopt(name, Purpose::Repair).await.unwrap();
                }
                assert!(!disk.files().iter().any(|(path, _)| path.to_string_lossy().contains(INCOMING)));
            })
            .await;
            machine.crash();
            if is_confirmed {
                return;
            }
        }
    });
}

#[test]
fn a_piece_that_its_footer_does_not_describe_replaces_nothing_and_an_old_disk_takes_none() {
    in_a_process(async |_| {
        let store = open().await;
        assert!(store.pieces().receive(name(NUMBER), Purpose::Repair).await.is_err());
        put(&store, cells_of(NUMBER)).await.unwrap();
        let misnumbered = (cells_of(PieceNumber::Parity7).0, cells_of(NUMBER).1);
        assert_eq!(put(&store, misnumbered).await, Err(StoreError::BadCopy(sample().handle)));
        store.pieces().scrub(name(NUMBER)).await.unwrap();
    });
}

/// Each read takes 20 ms, so its pause is four times that.
#[test]
fn coding_waits_after_each_turn_beside_appends_and_not_on_an_idle_disk() {
    const TURN: Duration = Duration::from_millis(20);
    in_a_process(async |disk| {
        let store = open().await;
        put(&store, cells_of(NUMBER)).await.unwrap();
        let time_read = async |purpose| {
            disk.evict();
            let began = runtime::now();
            store.pieces().read(name(NUMBER), 0..1000, purpose).await.unwrap();
            began.elapsed()
        };
        disk.set_latency(sim_runtime::DiskLatency { call: TURN..=TURN, sync: TURN..=TURN });
        let alone = time_read(Purpose::Conversion).await;
        assert!(alone <= time_read(Purpose::Repair).await, "it paused on an idle disk");

        Sample::new(1, [100]).write(&store, 1).await;
        let (repair, coding) = (time_read(Purpose::Repair).await, time_read(Purpose::Conversion).await);
        assert!(repair < alone + 2 * TURN && coding >= alone + 4 * TURN, "{alone:?}, {repair:?}, {coding:?}");
    });
}

#[test]
fn rot_is_never_served_and_is_reported_across_a_power_cut_until_the_piece_is_replaced() {
    let read = async |store: &Store, range| store.pieces().read(name(NUMBER), range, Purpose::Client).await;
    let before = async move |disk: sim_runtime::Volume| {
        let (store, whole) = (open().await, cells_of(NUMBER).0.concat());
        put(&store, cells_of(NUMBER)).await.unwrap();
        assert_eq!(read(&store, 0..u32::MAX).await.unwrap(), whole);
        assert_eq!(read(&store, u32::MAX..u32::MAX).await.unwrap(), "");
        assert!(disk.rot(piece_path(Path::new(DIR), name(NUMBER)), 5));
        disk.evict();
        assert_eq!(read(&store, 1001..1777).await.unwrap(), whole[1001..1777]);
        read(&store, 100..101).await.unwrap_err();
        runtime::sleep(Duration::from_secs(1)).await;
    };
    across_a_power_cut(before, async |disk| {
        let store = open().await;
        assert_eq!(*store.report().damaged_pieces, [name(NUMBER).id()]);
        store.pieces().adopt(name(NUMBER), Purpose::Repair).await.unwrap_err();
        put(&store, cells_of(NUMBER)).await.unwrap();
        assert_eq!(*store.report().damaged_pieces, []);
        store.pieces().delete(name(NUMBER)).await.unwrap();
        runtime::sleep(Duration::from_secs(1)).await;
        assert_eq!(files_in(&disk, tallyfs_store::PIECES), []);
    });
}

#[test]
fn preserved_pieces_are_joined_into_a_replica_as_long_as_six_have_each_block() {
    in_a_process(async |disk| {
        let store = open().await;
        for number in PieceNumber::all().skip(2) {
            put(&store, cells_of(number)).await.unwrap();
            store.pieces().preserve(name(number)).await.unwrap();
        }
        let paths = Vec::from_iter(files_in(&disk, QUARANTINE).into_iter().map(|(path, _)| path));
        paths.iter().enumerate().for_each(|(nth, path)| assert!(disk.rot(path, nth * 1000)));
        disk.evict();
        assert!(matches!(inspect(&paths[0]).await, Ok(Inspection::Piece(it)) if it.fault.is_some()));
        let error = join_pieces(&paths[1..], Path::new(DIR)).await.unwrap_err();
        assert!(error.to_string().contains("fewer than six"), "{error}");
        let joined = join_pieces(&paths, Path::new(DIR)).await.unwrap();
        assert_eq!(disk.read(joined), Some(sample().bytes(7)));
    });
}
