//! What a request costs, counted in visits to nodes and leases, mustn't depend on how many others the catalog has.

use std::cell::Cell;

use protocol::messages::heartbeat::{Progress, Register};
use protocol::messages::housekeeping::{Keep, PreviewDrop, Retention, SetRetention};
use protocol::messages::layout::Locate;
use protocol::messages::namespace::{Creation, List, Remove, Rename};
use protocol::messages::width::SetWidth;
use protocol::{ChunkIndex, FilePath, LogIndex, Nonce, Offset, ReplicaSlot, Version};

use super::*;

thread_local!(static VISITS: Cell<u64> = const { Cell::new(0) });

pub(super) fn count_visit() {
    VISITS.set(VISITS.get() + 1);
}

fn path(text: &str) -> FilePath {
    text.parse().unwrap()
}

fn replica(n: u64) -> ReplicaSlot {
    ReplicaSlot { addr: format!("s{n}:1").into(), disk: DiskId(n), incarnation: Incarnation(n) }
}

impl Catalog {
    /// Three servers, the leased file `/t/f`, and `others` leased files in `/big`. As many are in the trash.
    pub(super) fn with_other_files(others: u32) -> Self {
        let mut catalog = Self::default();
        catalog.commit(Command::Init(Settings::default()));
        catalog.commit(Command::BeginEpoch(LeaderEpoch(1)));
        for ReplicaSlot { addr, disk, incarnation } in [0, 1, 2].map(replica) {
            let (rack, disks) = (String::new(), vec![disk]);
            catalog.commit(Command::Register(Register {
                addr,
                rack,
                incarnation,
                disks,
                failed: Vec::new(),
                details: Default::default(),
                listener: None.into(),
                log_position: None,
            }));
        }
        catalog.create_leased("/t/f");
        for nth in 0..others {
            catalog.create_leased(&format!("/big/{nth}/f"));
            catalog.commit(Command::Create(Creation::regardless(catalog.nonce()), path("/big/old")));
            catalog.commit_removal("/big/old");
        }
        catalog
    }

    pub(super) fn terms() -> LeaseTerms {
        LeaseTerms { replicas: [0, 1, 2].map(replica), chunk_allowance: 1 }
    }

    fn commit(&mut self, command: Command) {
        let proposal = Proposal::new(SystemTime::UNIX_EPOCH, Uptime::default(), command);
        self.apply(self.head.applied + 1, proposal).answer.unwrap();
    }

    fn nonce(&self) -> Nonce {
        Nonce(self.head.applied.0)
    }

    fn id(&self, name: &str) -> FileId {
        self.resolve(&path(name)).unwrap()
    }

    fn create_leased(&mut self, name: &str) {
        self.commit(Command::Create(Creation::regardless(self.nonce()), path(name)));
        self.commit(Command::Grant { file: self.id(name), past: Version(0), terms: vec![Self::terms()] });
    }

    fn commit_removal(&mut self, name: &str) {
        let node = self.resolve(&path(name)).ok();
        self.commit(Command::Remove(Remove {
            nonce: self.nonce(),
            seen: LogIndex(u64::MAX),
            path: path(name),
            node,
            recursive: true,
            ends_topics: false.into(),
        }));
    }

    fn commit_rename(&mut self, from: &str, to: &str) {
        let (node, replace) = (self.resolve(&path(from)).unwrap(), self.resolve(&path(to)).ok());
        let rename = Rename {
            nonce: self.nonce(),
            seen: LogIndex(u64::MAX),
            from: path(from),
            node,
            to: path(to),
            replace,
            ends_topics: false.into(),
        };
        self.commit(Command::Rename(rename));
    }

    fn commit_release(&mut self, file: FileId) {
        let lease = self.current_leases(file).next().unwrap().lease.id;
        let progress = Progress {
            lease,
            commit: Offset(0),
            first: ChunkIndex(0),
            chunks: Vec::new(),
            marks: None.into(),
        };
        self.commit(Command::Release { progress, next: Vec::new() });
    }
}

#[test]
fn no_request_visits_more_for_the_files_and_leases_of_others() {
    type Request = fn(&mut Catalog);
    let requests: &[(&str, Request)] = &[
        ("create and grant", |it| it.create_leased("/t/d/new")),
        ("release", |it| it.commit_release(it.id("/t/f"))),
        ("remove an empty directory", |it| {
            it.commit(Command::MakeDirectory(Creation::regardless(it.nonce()), path("/t/empty")));
            it.commit_removal("/t/empty");
        }),
        ("remove a big directory, and seal a lease", |it| {
            let file = it.id("/big/0/f");
            it.commit_removal("/big");
            it.commit_release(file);
        }),
        ("wait for a removal", |it| {
            it.commit_removal("/big");
            assert_eq!(it.leased_file_removed_from(&path("/t")), None);
            assert!(it.leased_file_removed_from(&path("/big")).is_some());
        }),
        ("rename a big directory", |it| it.commit_rename("/big", "/t/big")),
        ("replace", |it| it.commit_rename("/big/0/f", "/t/f")),
        ("set a width", |it| {
            it.commit(Command::SetWidth(SetWidth { path: path("/"), limits: Some(WidthLimits::default()) }));
            assert_eq!(it.leased_files_under(it.id("/t")).count(), 1);
        }),
        ("search the trash, and undelete", |it| {
            it.commit_removal("/t");
            assert_eq!(it.recoverable_within(&path("/t"), None).count(), 1);
            assert_eq!(it.find_in_trash(&path("/t/missing")), None);
            let node = it.find_in_trash(&path("/t/f")).unwrap();
            it.commit(Command::Housekeeping(Housekeeping::Undelete {
                nonce: it.nonce(),
                seen: LogIndex(u64::MAX),
                node,
                to: path("/f"),
            }));
        }),
        ("purge", |it| {
            it.commit_removal("/big");
            let trash = it.trash().filter(|(_, id)| it.file(*id).is_none()).collect();
            VISITS.set(0);
            it.commit(Command::Housekeeping(Housekeeping::Purge { trash, chunks_max: 50 }));
        }),
        ("retention and trim", |it| {
            let retention = Some(Retention::new(None, Some(1)));
            it.commit(Command::Housekeeping(Housekeeping::SetRetention(SetRetention {
                path: path("/"),
                node: super::ROOT,
                retention,
            })));
            let change = PreviewDrop::SetRetention { path: path("/t"), retention };
            let target = it.drop_target(&change).unwrap();
            it.leases_to_count(target);
            assert_eq!(
                it.clone().count_drops(target, Uptime::ZERO, &Default::default()).retention,
                retention
            );
            let (file, keep) = (it.id("/t/f"), Keep::From(Offset(0)));
            it.commit(Command::Housekeeping(Housekeeping::Trim { file, keep, chunks_max: 50 }));
        }),
        ("list, stat and locate", |it| {
            it.list(&List { path: path("/big"), after: None }, 50).unwrap();
            it.stat(&path("/t/f")).unwrap();
            it.layout(
                protocol::ClusterId(1),
                &Locate { file: it.id("/t/f"), from: ChunkIndex(0), limit: 50 },
                |_| true,
            )
            .unwrap();
        }),
        ("status", |it| {
            assert!(it.lease_counts().open > 100 && it.quota_report().leases.used > 100);
            assert_eq!(it.wide_files().count() + it.unsealed_leases().count(), 0);
        }),
    ];
    let catalogs = [200, 2000].map(Catalog::with_other_files);
    for (name, request) in requests {
        let [few, many] = catalogs.clone().map(|mut catalog| {
            VISITS.set(0);
            request(&mut catalog);
            VISITS.get()
        });
        assert_eq!(few, many, "{name}");
    }
}

#[test]
fn a_command_costs_no_more_for_the_others_in_its_group() {
    let visits_for_each = |count: u32| {
        let mut catalog = Catalog::with_other_files(count);
        let commands =
            Vec::from_iter(catalog.leases().map(|grant| (None, Command::hand_over(grant.lease.id))));
        VISITS.set(0);
        catalog.commit(Command::Group(Default::default(), commands));
        VISITS.get() / u64::from(count + 1)
    };
    let [few, many] = [10, 500].map(visits_for_each);
    assert!(many <= few, "{few} visits for each of 11 commands, and {many} for each of 501");
}

#[test]
fn whole_pages_of_rows_leave_the_catalog_as_single_rows_do() {
    let mut singly = Catalog::with_other_files(1);
    let lease = singly.leases_of(singly.id("/t/f")).next().unwrap().clone();
    let (id, holders) = (lease.lease.id, lease.disks.into_iter().collect());
    let row = |index: u32| {
        let digest =
            protocol::ChunkDigest { length: 1000 + index, records: 1 + index % 3, ..Default::default() };
        Row::new(id.handle(ChunkIndex(index)), id.version, digest, holders, Uptime::ZERO)
    };
    singly.set_row(id.file, ChunkIndex(300), Some(row(300)));
    let (mut together, rows) = (singly.clone(), Vec::from_iter((5..700).map(row)));
    rows.iter().for_each(|row| singly.set_row(id.file, row.index, Some(*row)));
    together.set_rows(id.file, &rows);
    assert_eq!(together, singly);
    assert_eq!(together.table.usage_of(lease.disks[0]), singly.table.usage_of(lease.disks[0]));
}
