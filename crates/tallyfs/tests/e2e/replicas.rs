//! Replicas' bytes, which are in their own files or in their disks' logs.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;

use store::ReplicaLayout;

/// The replicas on a stopped server's disk.
pub fn on(disk: &Path) -> Vec<ReplicaLayout> {
    let list = || tokio::runtime::Runtime::new().unwrap().block_on(store::inspect_layout(disk)).unwrap();
    std::thread::scope(|scope| scope.spawn(list).join().unwrap())
}

pub fn read(replica: &ReplicaLayout) -> Vec<u8> {
    let mut bytes = std::fs::read(&replica.path).unwrap();
    bytes.resize(replica.length as usize, 0);
    for (extent, segment) in &replica.extents {
        let part = &mut bytes[extent.position as usize..extent.end() as usize];
        File::open(&**segment).unwrap().read_exact_at(part, extent.offset.into()).unwrap();
    }
    bytes
}

/// Flips a bit at this position of a replica, wherever that is.
pub fn flip(replica: &ReplicaLayout, position: u32) {
    match replica.extents.iter().find(|(extent, _)| (extent.position..extent.end()).contains(&position)) {
        Some((extent, segment)) => flip_in(segment, (extent.offset + position - extent.position).into()),
        None => flip_in(&replica.path, position.into()),
    }
}

pub fn flip_in(path: &Path, offset: u64) {
    let file = File::options().read(true).write(true).open(path).unwrap();
    let mut byte = [0];
    file.read_exact_at(&mut byte, offset).unwrap();
    file.write_all_at(&[byte[0] ^ 1], offset).unwrap();
}
