use std::collections::BTreeMap;
use std::num::NonZeroU32;

use super::*;

const LEASE: LeaseId = LeaseId { file: FileId(1), version: Version(1) };
const ROWS: u32 = 2000;

fn row(index: u32, first_disk: u32) -> Row {
    let holders = (first_disk..first_disk + 3).filter_map(NonZeroU32::new).map(DiskNumber).collect();
    let digest = ChunkDigest { length: index, checksum: !index, ..ChunkDigest::default() };
    Row::new(LEASE.handle(ChunkIndex(index)), LEASE.version, digest, holders, Uptime::ZERO)
}

fn full_table() -> ChunkTable {
    let mut table = ChunkTable::default();
    (0..ROWS).for_each(|index| _ = table.put(LEASE.file, row(index, 1)));
    table
}

fn bytes_a_row(table: &ChunkTable) -> usize {
    /// A page's counts of references, and its entry in a map whose nodes are half empty.
    const PAGE_OVERHEAD_BYTES: usize = 24 + 2 * size_of::<(PageId, StoredPage)>();
    let bytes_of = |page: &StoredPage| match page {
        StoredPage::Open(page) => {
            let lists =
                page.rows.capacity() * size_of::<Row>() + page.coded.capacity() * size_of::<CodedRow>();
            lists + size_of::<Page>()
        }
        StoredPage::Packed(bytes) => bytes.len(),
    };
    table.pages.values().map(|page| bytes_of(page) + PAGE_OVERHEAD_BYTES).sum::<usize>() / ROWS as usize
}

#[test]
fn a_chunk_takes_under_20_bytes_even_after_a_repair_and_a_coded_one_under_50() {
    let mut table = full_table();
    assert!(bytes_a_row(&table) < 20);
    (0..ROWS).for_each(|index| _ = table.put(LEASE.file, row(index, 2)));
    assert!(bytes_a_row(&table) < 20);
    (0..ROWS).for_each(|index| table.set_pieces(LEASE.file, ChunkIndex(index), Some(Pieces::default())));
    assert!(bytes_a_row(&table) < 50);
}

#[test]
fn packed_pages_take_every_change_and_leave_their_clones_alone() {
    let mut table = full_table();
    let mut expected = BTreeMap::from_iter((0..ROWS).map(|index| (index, (row(index, 1), None))));
    for step in 0..3000 {
        let (index, earlier) = (step * 7919 % (ROWS + 300), table.clone());
        let (chunk, before) = (ChunkIndex(index), expected.get(&index).copied());
        match (step % 3, before) {
            (0, _) => assert_eq!(table.remove(LEASE.file, chunk), expected.remove(&index).map(|it| it.0)),
            (1, Some((row, _))) => {
                table.set_pieces(LEASE.file, chunk, Some(Pieces::default()));
                expected.insert(index, (row, Some(Pieces::default())));
            }
            _ => {
                table.put(LEASE.file, row(index, step % 5));
                expected.insert(index, (row(index, step % 5), before.and_then(|it| it.1)));
            }
        }
        let entry = |it: &ChunkTable| Some((it.row(LEASE.file, chunk)?, it.pieces(LEASE.file, chunk)));
        assert_eq!((entry(&earlier), entry(&table)), (before, expected.get(&index).copied()));
    }
    assert!(table.rows_with_pieces(LEASE.file).eq(expected.values().copied()));
    let within = table.rows_within(LEASE.file, ChunkIndex(100)..ChunkIndex(700));
    assert!(within.rev().eq(expected.range(100..700).rev().map(|(_, it)| it.0)));
    let mut restored = ChunkTable::default();
    for (id, page) in &table.pages {
        restored.restore_page(*id, CountedPage::decode(page.encode().into()).unwrap());
    }
    assert_eq!(restored, table);
}
