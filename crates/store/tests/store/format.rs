//! The log's bytes, against the crate's `README.md`.

use std::path::Path;

use futures::future::join_all;
use protocol::Handle;
use protocol::frame::crc;

use crate::sample::{Sample, until};
use crate::simulated::*;

/// A chunk, and then a position, a length and an offset.
type Extent = (Handle, [u32; 3]);

/// A table as the page describes it. `offsets` are those of its group, of the next and of the one before. Unless it is an
/// index, it says that the group before it had been confirmed.
pub fn table(salt: u64, offsets: [u32; 3], extents: &[Extent], previous: &[Extent]) -> Vec<u8> {
    let mut covered = offsets.map(u32::to_le_bytes).concat();
    covered.extend([extents, previous].map(|it| (it.len() as u32).to_le_bytes()).concat());
    covered.extend([u32::from(offsets[1] > 0), 0].map(u32::to_le_bytes).concat());
    for (handle, numbers) in extents.iter().chain(previous) {
        covered.extend(handle.lease.file.0.to_le_bytes());
        covered.extend([handle.lease.version.0, handle.index.0].map(u32::to_le_bytes).concat());
        covered.extend(numbers.map(u32::to_le_bytes).concat());
    }
    [&salt.to_le_bytes()[..], &crc(&covered).to_le_bytes(), &covered].concat()
}

#[test]
fn a_segment_and_its_index_are_as_documented() {
    with_a_machine(async |machine| {
        on(&machine, async |_| {
            let (store, [a, b]) = (open().await, [0, 1].map(Sample::small));
            a.append(&store, 0).await.unwrap();
            b.append(&store, 0).await.unwrap();
            join_all([b.queue(&store, 1..2), a.queue(&store, 1..4)]).await;
        })
        .await;
        machine.crash();
        on(&machine, async |disk| {
            let (id, [a, b]) = (segments(&disk)[0], [0, 1].map(Sample::small));
            let first = [(a.handle, [0, 1048, 68])];
            let second = [(b.handle, [0, 1048, 8192 + 96])];
            let third =
                [(a.handle, [1048, 3144, 16_384 + 124]), (b.handle, [1048, 1048, 16_384 + 124 + 3144])];
            let mut expected = Vec::new();
            for (table, frames) in [
                (table(id.salt, [0, 8192, 0], &first, &[]), a.bytes(1)),
                (table(id.salt, [8192, 16_384, 0], &second, &first), b.bytes(1)),
                (
                    table(id.salt, [16_384, 28_672, 8192], &third, &second),
                    [&a.frames[1..4], &b.frames[1..2]].concat().concat(),
                ),
            ] {
                expected.extend([&table[..], &frames].concat());
                for at in frames.len()..frames.len() + 4096 {
                    expected.push(frames.iter().skip(at % 4096).step_by(4096).fold(0xff, |sum, it| sum ^ it));
                }
                expected.resize((expected.len() + 512).next_multiple_of(4096) - 512, 0);
                expected.extend(table);
                expected.resize(expected.len().next_multiple_of(4096), 0);
            }
            let name = format!("/disk/log/00000001-{:016x}", id.salt);
            assert!(disk.read(&name).unwrap().starts_with(&expected));
            assert_eq!(partial_path(&a), Path::new("/disk/chunks/7-2-0.v2.partial"));

            let _store = open().await;
            let index = table(id.salt, [0; 3], &[&first[..], &second, &third].concat(), &[]);
            until("it is indexed", || disk.read(format!("{name}.index")).as_ref() == Some(&index)).await;
        })
        .await;
    });
}
