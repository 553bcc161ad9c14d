//! Until an upgrade is finalized, nothing is sent or stored that the previous release can't read, and no node tries to.

use protocol::frame::crc;
use protocol::level::{self, Level};

use crate::Cluster;
use crate::wiretap::Exchange;

/// Whether no coordinator has applied a finalization yet.
fn is_pending(cluster: &Cluster) -> bool {
    let first = *cluster.settings.cluster.level;
    first < Level::NEWEST && cluster.catalogs.highest_level() <= first
}

pub(crate) fn on_exchange(cluster: &Cluster, exchange: &Exchange) {
    let Exchange { caller, callee, method, request, reply, .. } = exchange;
    require!(
        request.level == reply.level,
        "{callee} answered method {method} at another level than it was asked"
    );
    require!(
        request.level >= Level::OLDEST_RUNNING,
        "{caller} sent method {method} at level {}",
        request.level
    );
    if request.level > *cluster.settings.cluster.level {
        require!(!is_pending(cluster), "{caller} sent method {method} at level {} too early", request.level);
    } else if exchange.any_refusal().is_some_and(|refusal| refusal == level::too_old()) {
        require!(
            !is_pending(cluster),
            "{callee}'s reply to method {method} lacks a gate: it needs a newer level"
        );
    }
}

/// Checks every node's directories, and that no node has failed to encode something.
pub(crate) fn check_nodes(cluster: &Cluster) {
    let coverage = cluster.world.coverage();
    for mark in ["a node's request needs a newer level", "a command needs a newer level"] {
        require!(
            !coverage.contains_key(mark),
            "a gate is missing: {mark}; the last error in the log says more"
        );
    }
    if !is_pending(cluster) {
        return;
    }
    let level = *cluster.settings.cluster.level;
    for node in cluster.coordinators.iter().chain(&cluster.servers) {
        for (dir, volume) in &node.disks {
            let is_too_new =
                volume.read(dir.join("member")).is_some_and(|file| is_new_member_file(&file, level))
                    || volume
                        .read(store::identity_path(dir))
                        .is_some_and(|file| is_new_identity_file(&file, level));
            require!(!is_too_new, "the previous release couldn't open {} of {}", dir.display(), node.name());
        }
    }
}

/// Whether a coordinator's `member` file is sound, and in another format than that of `level` or an earlier one.
fn is_new_member_file(file: &[u8], level: Level) -> bool {
    let is_sound = |body: &&[u8]| file[4..8] == crc(body).to_le_bytes();
    file.get(12..)
        .filter(is_sound)
        .is_some_and(|body| !(body.starts_with(b"TLFSRAFT") && (7..=7 + level.0).contains(&body[8])))
}

/// Whether a disk's identity file is sound, and has no copy that the release of `level` reads.
fn is_new_identity_file(file: &[u8], level: Level) -> bool {
    let is_old = |record: &[u8]| {
        record.starts_with(b"TLFSDISK")
            && (5..=5 + level.0).any(|format| record[8..12] == [format, 0, 0, 0])
            && record[48..] == crc(&record[..48]).to_le_bytes()
    };
    store::disk_named_in(file).is_some()
        && ![0, 4096].iter().any(|at| file.get(*at..at + 52).is_some_and(is_old))
}
