use std::collections::BTreeMap;

use consensus::{PartId, StateMachine};
use proptest::prelude::*;
use protocol::messages::housekeeping::{Keep, Retention, SetRetention};
use protocol::messages::quotas::{Resource, SetQuota};
use protocol::messages::tokens::CreateToken;
use protocol::{Rights, Secret, TokenId, Version};
use tallyfs_coordinator::catalog::Housekeeping;

use super::leases::seal;
use super::width::plenty_of_terms;
use super::*;

/// The kind of part that holds rows of the chunk table.
const PAGE: u8 = 8;

#[derive(Default)]
pub struct Snapshot {
    parts: BTreeMap<PartId, Vec<u8>>,
    of: Option<Catalog>,
}

impl Snapshot {
    /// Gives the bytes that it had to write.
    pub fn update(&mut self, catalog: &Catalog) -> usize {
        let changed: Vec<_> = catalog.parts(self.of.as_ref()).collect();
        assert!(changed.is_sorted_by(|a, b| a.0 < b.0));
        self.of = Some(catalog.clone());
        let write = |(id, bytes): (PartId, Option<Vec<u8>>)| {
            self.parts.remove(&id);
            bytes.map_or(0, |bytes| self.parts.entry(id).or_insert(bytes).len())
        };
        changed.into_iter().map(write).sum()
    }

    pub fn restore(&self) -> Catalog {
        let mut catalog = Catalog::default();
        self.parts.iter().for_each(|(id, bytes)| catalog.restore_part(*id, bytes).unwrap());
        catalog.restored();
        catalog
    }
}

/// Most of these are refused at any one time, and that is part of the test.
pub fn apply_random_command(log: &mut Log, (action, a, b): (u8, u64, u64)) {
    let name = |n: u64| format!("/{}/{}", n % 3, n % 100);
    let file = log.resolve(&path(&name(a))).unwrap_or(FileId(a));
    let grant = log.leases().nth(a as usize % 4).map(|grant| (grant.lease.id, grant.lease.unrecorded.0));
    let (lease, from) = grant.unwrap_or((LeaseId { file, version: Default::default() }, 0));
    let end = u64::from(from) * CHUNK + b * 300;
    let _ = match action {
        0..4 => log.try_create(&name(a)),
        4 => log.rename(&name(a), &name(b), true),
        5 if b < 20 => log.remove(&format!("/{}", a % 3), true),
        5 => log.remove(&name(a), false),
        6..9 => log.apply(Command::Grant { file, past: Version(0), terms: vec![terms([0, 1, 2])] }),
        9..12 => log.apply(Command::Progress {
            reports: vec![progress(lease, from, end)],
            chunk_allowance: CHUNK_ALLOWANCE,
        }),
        12 => log.apply(Command::Release {
            progress: progress(lease, from, end / CHUNK * CHUNK),
            next: Vec::new(),
        }),
        13 => log.end(lease),
        14 => log.apply(Command::Skip(lease)),
        15 => log.apply(seal(lease, from, end / 2, end, Some(terms([2, 0, 1])))),
        16 => {
            log.apply_housekeeping(Housekeeping::Trim { file, keep: Keep::From(Offset(end)), chunks_max: 50 })
        }
        17 => log
            .apply_housekeeping(Housekeeping::Purge { trash: log.trash().take(1).collect(), chunks_max: 50 }),
        18 => log.apply_housekeeping(Housekeeping::SetRetention(SetRetention {
            path: path(&name(a)),
            node: log.resolve(&path(&name(a))).unwrap_or(file),
            retention: Some(Retention::default()),
        })),
        19 => {
            let handles = log.table().rows(file, ChunkIndex(0)).map(|row| row.handle(file)).collect();
            log.apply_housekeeping(Housekeeping::InvalidateReplicas {
                disk: log.disks().last().unwrap().0,
                handles,
            })
        }
        21 => {
            let (id, secret, scope) = (TokenId(a % 8), Secret::draw(|| b).fingerprint(), path(&name(a)));
            let (name, rights, lifetime) = (name(b), Rights::READ, None);
            log.apply(Command::CreateToken(CreateToken { id, secret, name, rights, scope, lifetime }))
        }
        22 => log.apply(Command::RevokeToken(TokenId(a % 8))),
        23 => log.apply(Command::SetSigningKey(Secret::draw(|| a))),
        24 => log.apply(
            Command::Create(Creation::regardless(Nonce(log.entries)), path(&name(a)))
                .by(Some(TokenId(b % 3))),
        ),
        25 => log.apply(
            Command::Grant { file, past: Version(0), terms: vec![terms([0, 1, 2])] }.by(Some(TokenId(b % 3))),
        ),
        26 => log.undelete(&name(a)),
        27 => log.apply(Command::SetWriterKey(Secret::draw(|| a))),
        28 => {
            let quota = SetQuota { resource: Resource::Names, cluster: None, per_token: Some(b) };
            log.apply(Command::SetQuota(quota))
        }
        29 => log.set_width(&format!("/{}", a % 3), 1 + b as u32 % 3, 1 + b as u32 % 5),
        30 => log.grant_after(LeaseId { file, version: Version(b as u32 % 4) }),
        31 => log.apply(Command::HandOver { file: lease.file, leases: vec![lease.version], successors: 2 }),
        32 => log.apply(Command::Release {
            progress: progress(lease, from, end / CHUNK * CHUNK),
            next: plenty_of_terms(),
        }),
        _ => log.apply(Command::Register(registration(3 + a % 3, 100 + log.entries, &[3 + b % 5]))),
    };
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(32))]

    #[test]
    fn snapshots_taken_one_on_top_of_another_restore_the_catalog(
        spells in prop::collection::vec(prop::collection::vec((0..33_u8, 0..200_u64, 0..1000_u64), 0..300), 1..8),
    ) {
        let (mut log, mut snapshot) = (Log::new(3, 3), Snapshot::default());
        for spell in spells {
            spell.into_iter().for_each(|step| apply_random_command(&mut log, step));
            snapshot.update(&log);
            let restored = snapshot.restore();
            prop_assert!(restored == log.catalog);
            prop_assert!(log.disks().all(|(disk, _)| restored.table().usage_of(disk) == log.table().usage_of(disk)));
        }
    }
}

#[test]
fn a_page_that_is_cut_short_anywhere_is_refused() {
    let mut log = Log::new(3, 3);
    let file = log.create("/file");
    let lease = log.grant(file);
    log.report(progress(lease, 0, 5 * CHUNK));
    let (id, page) =
        log.parts(None).find(|(id, _)| id.0 == PAGE).and_then(|(id, bytes)| Some((id, bytes?))).unwrap();
    let restore = |bytes| {
        let mut catalog = Log::new(3, 3).catalog;
        catalog.restore_part(id, bytes).ok().map(|()| catalog.table().total().chunks)
    };
    assert_eq!(restore(&page), Some(5));
    assert!((0..page.len()).all(|length| restore(&page[..length]).is_none()));
}

/// The table keeps an array with a slot for each disk number, so a wild number would take 64 GiB.
#[test]
fn a_snapshot_that_names_a_disk_that_never_registered_is_refused() {
    let mut log = Log::new(3, 3);
    let file = log.create("/file");
    let lease = log.grant(file);
    log.report(progress(lease, 0, CHUNK));
    let (page, rows) = log.parts(None).find(|(id, _)| id.0 == PAGE).unwrap();
    assert!(Log::new(2, 2).catalog.restore_part(page, &rows.unwrap()).is_err());

    let (PartId(kind, ..), disk) = log.parts(None).find(|(id, _)| id.0 == 3).unwrap();
    assert!(Catalog::default().restore_part(PartId(kind, u32::MAX.into(), 0), &disk.unwrap()).is_err());
}

#[test]
fn a_snapshot_rewrites_only_what_changed() {
    let (mut log, mut snapshot) = (Log::new(3, 3), Snapshot::default());
    for nth in 0..500 {
        let file = log.create(&format!("/{nth}"));
        let lease = log.grant(file);
        log.report(progress(lease, 0, 400 * CHUNK));
    }
    let everything = snapshot.update(&log);
    let lease = log.leases().nth(250).unwrap().lease.id;
    log.report(progress(lease, 400, 401 * CHUNK));
    assert!(snapshot.update(&log) < everything / 1000);
    assert_eq!(snapshot.restore().table().total().chunks, 200_001);
}
