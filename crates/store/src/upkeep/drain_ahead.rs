//! Draining a log that is on another device, a replica at a time.
//!
//! That device is flash, so gathering one replica's extents from many segments costs it no seeks. The disk then gets writes of
//! many megabytes, however many files are being appended to, and no memory is needed to hold them until they are that long.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::{StreamExt, stream};
use protocol::Handle;
use runtime::Task;

use super::drain::{class_of, drain_share};
use crate::StoreError;
use crate::disk::Disk;
use crate::read::{Share, Source, read};
use crate::state::{Class, DrainOrder};

/// One replica is written while the others are read.
const CONCURRENT_REPLICAS: usize = 3;

/// Drains a long stretch of each sound replica that has bytes in a segment. Returns those that failed, each with its error.
pub async fn drain_replicas_of(disk: &Arc<Disk>, segment: u32, is_forced: bool) -> Vec<(Handle, StoreError)> {
    let order = DrainOrder { segments: vec![segment], is_forced, credit_factor: 1 };
    let class = class_of(disk, &order);
    let handles: BTreeSet<_> =
        disk.state().log.get(segment).iter().flat_map(|it| &it.runs).map(|(handle, _)| *handle).collect();
    let begin_reading = |handle| {
        let disk = disk.clone();
        Task::spawn(async move { (handle, read_stretch(&disk, handle, segment, class).await) })
    };
    let mut reads = stream::iter(handles).map(begin_reading).buffered(CONCURRENT_REPLICAS);
    let mut failures = Vec::new();
    while let Some((handle, read)) = reads.next().await {
        let drained = match read {
            Ok(Some(share)) => drain_share(disk, &order, handle, share).await,
            other => other.map(drop),
        };
        let is_full = drained == Err(StoreError::Full);
        failures.extend(drained.err().map(|error| (handle, error)));
        if is_full {
            break;
        }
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
