//! The sizes of directories, and the quotas on bytes.

use proptest::prelude::*;
use protocol::level::Added;
use protocol::messages::quotas::{ByteLimit, SetByteQuota, Usage};
use protocol::{TokenId, Version};
use tallyfs_coordinator::catalog::{NodeLocation, ROOT};

use super::numbers::narrow_file;
use super::snapshots::apply_random_command;
use super::*;

impl Log {
    fn limit_bytes(&mut self, of: Option<&str>, limit: Option<ByteLimit>) {
        self.apply(Command::SetByteQuota(SetByteQuota { added: Added, path: of.map(path), limit })).unwrap();
    }

    fn usage(&self, of: &str) -> Usage {
        self.stat(&path(of)).unwrap().usage.unwrap()
    }

    /// How many files are at or beneath a node, and what their chunks hold before their pads.
    fn walked_size(&self, top: FileId) -> (u64, u64) {
        let files = Vec::from_iter(self.walk(top).into_iter().filter(|id| self.file(*id).is_some()));
        let chunks = files.iter().flat_map(|file| {
            let finished = self.table().rows(*file, ChunkIndex(0)).map(|row| row.digest());
            finished.chain(self.leases_of(*file).map(|grant| grant.open_chunk))
        });
        (files.len() as u64, chunks.map(|it| it.payload_bytes() + 48 * u64::from(it.records)).sum())
    }
}

#[test]
fn a_file_that_reaches_a_quota_above_it_gets_no_further_lease_until_it_is_trimmed() {
    let (mut log, file, lease) = narrow_file();
    log.limit_bytes(Some("/"), Some(ByteLimit::Bytes(1200)));
    log.limit_bytes(Some("/file"), Some(ByteLimit::Bytes(1 << 40)));
    log.report_to(lease, 1100);
    log.check_byte_quotas(file).unwrap();
    log.report_to(lease, 1300);
    assert!(log.check_byte_quotas(file).is_err(), "the open chunk counts");

    log.release_at(lease, 2000);
    assert_eq!(log.width(file), 0);
    let refusal =
        log.apply(Command::Grant { file, past: Version(0), terms: vec![terms([0, 1, 2])] }).unwrap_err();
    assert!(refusal.to_string().starts_with("/ has reached its quota of 1200 bytes"), "{refusal}");
    log.trim_to(file, 1000);
    log.grant(file);
}

#[test]
fn neither_a_snapshot_nor_the_trash_hides_bytes_from_a_quota() {
    let (mut log, file, lease) = narrow_file();
    log.create("/team/other");
    log.rename("/file", "/team/file", false).unwrap();
    log.release_at(lease, 3000);
    let stored = log.usage("/team").charged_bytes();
    assert!(stored > 2800);

    let snapshot = log.snapshot("/team", "kept").unwrap();
    log.trim_to(file, 2000);
    assert_eq!(log.usage("/team").size.held_bytes, 2000);
    log.remove("/team/file", false).unwrap();
    log.purge_all();
    let usage = log.usage("/team");
    assert!(usage.size.stored_bytes + usage.trash_bytes == 0 && usage.size.held_bytes >= stored, "{usage:?}");

    log.remove_snapshot("/team", snapshot);
    log.purge_all();
    assert_eq!(log.usage("/").charged_bytes(), 0);
}

#[test]
fn a_token_of_a_new_cluster_may_fill_half_of_it_wherever_its_files_go() {
    let mut log = Log::new(3, 3);
    let [hogs, others] = [1, 2].map(|token| {
        log.create_by(TokenId(token), &format!("/{token}")).unwrap();
        log.resolve(&path(&format!("/{token}"))).unwrap()
    });
    let lease = log.grant(hogs);
    log.release_at(lease, 3000);
    log.rename("/1", "/moved", false).unwrap();
    log.check_byte_quotas(hogs).expect("the capacity isn't known");
    log.apply(Command::SetCapacity(Added, 5000)).unwrap();
    assert!(matches!(log.check_byte_quotas(hogs), Err(Refusal::OverQuota(..))));
    log.check_byte_quotas(others).unwrap();
    log.apply(Command::SetCapacity(Added, 7000)).unwrap();
    log.check_byte_quotas(hogs).unwrap();
    log.limit_bytes(None, Some(ByteLimit::Bytes(0)));
    assert!(log.check_byte_quotas(others).is_err());
    log.limit_bytes(None, None);
    log.check_byte_quotas(hogs).unwrap();
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn every_size_is_what_a_walk_would_find(commands in prop::collection::vec((0..33_u8, 0..200_u64, 0..1000_u64), 0..600)) {
        let mut log = Log::new(3, 3);
        commands.into_iter().for_each(|command| apply_random_command(&mut log, command));
        for node in log.walk(ROOT) {
            let name = log.path_of(node);
            let was_beneath = |id: &FileId| {
                matches!(&log.node(*id).unwrap().location, NodeLocation::Trash { path: from, .. } if from.is_within(&path(&name)))
            };
            let trash = log.trash().map(|(_, id)| id).filter(was_beneath).map(|id| log.walked_size(id).1);
            let Usage { size, trash_bytes, .. } = log.usage(&name);
            prop_assert_eq!(((size.files, size.stored_bytes), trash_bytes), (log.walked_size(node), trash.sum::<u64>()));
        }
    }
}
