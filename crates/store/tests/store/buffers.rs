//! The store lets go of the buffers that appends arrive in, unless it counts nearly all of their bytes.

use std::time::Duration;

use bytes::Bytes;

use crate::sample::Sample;
use crate::simulated::*;

/// A chunk of one frame, and the longer buffer that the frame is a slice of.
fn as_received(record_bytes: usize) -> (Sample, Bytes) {
    let mut sample = Sample::new(0, [record_bytes]);
    let buffer = Bytes::from([sample.bytes(1), vec![0; 16 << 10]].concat());
    sample.frames[0] = buffer.slice(..sample.frames[0].len());
    (sample, buffer)
}

#[test]
fn a_record_that_may_share_a_connections_buffer_does_not_keep_it() {
    for record_bytes in [1 << 10, 15 << 10] {
        in_a_process(async move |_| {
            let store = open().await;
            let (sample, buffer) = as_received(record_bytes);
            sample.append_each(&store).await;
            drop(sample);
            assert!(buffer.is_unique());
        });
    }
}

#[test]
fn a_disk_that_has_failed_gives_up_the_bytes_that_it_kept_for_its_drain() {
    in_a_process(async |disk| {
        let store = open_with(never_draining()).await;
        let (sample, buffer) = as_received(200_000);
        sample.append_each(&store).await;
        drop(sample);
        assert!(!buffer.is_unique());
        disk.fail_writes(u64::MAX);
        disk.fail_reads(u64::MAX);
        Sample::small(1).append(&store, 0).await.unwrap_err();
        runtime::sleep(Duration::from_secs(15)).await;
        assert!(buffer.is_unique());
    });
}

#[test]
fn any_number_of_disks_hold_no_more_than_one_does() {
    let alone = tallyfs_store::Config::default();
    for count in 1..=256 {
        let total_bytes = alone.clone().shared_by(count).held_bytes_max() * count as u64;
        assert!(total_bytes <= alone.held_bytes_max(), "{count} disks hold {total_bytes} bytes");
    }
}
