//! Draining a log that is on another device, a replica at a time.
//!
//! That device is flash, so gathering one replica's extents from many segments costs it no seeks. The disk then gets writes of
//! many megabytes, however many files are being appended to, and no memory is needed to hold them until they are that long.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::{StreamExt, stream};
use protocol::Handle;

use super::drain::{class_of, drain_share};
use crate::StoreError;
use crate::disk::Disk;
use crate::read::{Share, Source, read};
use crate::state::{Class, DrainOrder};

/// Some are read while the others are written, and short writes share their syncs.
const CONCURRENT_REPLICAS: usize = 4;

/// Drains a long stretch of each sound replica that has bytes in a segment. Returns those that failed, each with its error.
pub async fn drain_replicas_of(disk: &Arc<Disk>, segment: u32, is_forced: bool) -> Vec<(Handle, StoreError)> {
    let order = DrainOrder { segments: vec![segment], is_forced, credit_factor: 1 };
    let class = class_of(disk, &order);
    let handles: BTreeSet<_> =
        disk.state().log.get(segment).iter().flat_map(|it| &it.runs).map(|(handle, _)| *handle).collect();
    let drain = async |handle| match read_stretch(disk, handle, segment, class).await {
        Ok(Some(share)) => (handle, drain_share(disk, &order, handle, share).await),
        other => (handle, other.map(drop)),
    };
    let mut draining = stream::iter(handles).map(drain).buffer_unordered(CONCURRENT_REPLICAS);
    let mut failures = Vec::new();
    while let Some((handle, drained)) = draining.next().await {
        failures.extend(drained.err().map(|error| (handle, error)));
    }
    failures
}

async fn read_stretch(
    disk: &Arc<Disk>,
    handle: Handle,
    segment: u32,
    class: Class,
) -> Result<Option<Share>, StoreError> {
    let stretch = disk.state().stretch_to_drain(handle, segment, &disk.config);
    let Some((generation, positions)) = stretch else { return Ok(None) };
    let mut end = positions.start;
    let read = read(disk, handle, positions, class, Source::Drive).await;
    match read.error {
        Some(StoreError::NoReplica) => return Ok(None),
        Some(error) => return Err(error),
        None => {}
    }
    let pieces = read.pieces.into_iter().map(|piece| {
        let position = end;
        end += piece.len() as u32;
        (position, piece)
    });
    Ok(Some(Share { generation, pieces: pieces.collect() }))
}
