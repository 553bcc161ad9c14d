//! A change applies only over the setting that its caller saw (S22).

use protocol::messages::changes::Revision;
use protocol::messages::housekeeping::{Limits, Mode, Retention, SetRetention};
use protocol::messages::quotas::{Resource, SetQuota};
use protocol::messages::width::{SetWidth, WidthLimits};
use tallyfs_coordinator::catalog::Housekeeping;

use super::snapshots::Snapshot;
use super::*;

impl Log {
    fn change_over(&mut self, seen: Revision, command: Command) -> Result<Answer, Refusal> {
        self.apply(Command::Once { nonce: Nonce(self.entries), seen, command: Ok(Box::new(command)) })
    }
}

fn set_mode(mode: Mode) -> Command {
    Command::Housekeeping(Housekeeping::SetMode { addr: "server0:1".into(), mode })
}

fn set_limits(cluster: u64) -> Command {
    Command::Housekeeping(Housekeeping::SetLimits(Limits { cluster: Some(cluster), ..Limits::NONE }))
}

#[test]
fn a_catalog_from_a_snapshot_refuses_an_overtaken_change_and_no_other() {
    let mut log = Log::new(4, 1);
    let node = log.create("/file");
    let changes = |n: u64| {
        let retention = (n > 1).then_some(Retention::new(None, Some(n)));
        let quota = |resource| Command::SetQuota(SetQuota { resource, cluster: Some(n), per_token: None });
        [
            Command::Housekeeping(Housekeeping::SetRetention(SetRetention {
                path: path("/file"),
                node,
                retention,
            })),
            Command::SetWidth(SetWidth {
                path: path("/file"),
                limits: Some(WidthLimits { min: 1, max: n as u32 }),
            }),
            quota(Resource::Names),
            quota(Resource::Leases),
            quota(Resource::Chunks),
            set_limits(n),
            set_mode(if n > 1 { Mode::Draining } else { Mode::InService }),
        ]
    };
    let (seen, mut snapshot) = (log.revision(Some(&path("/file"))), Snapshot::default());
    for (first, overtaken) in changes(1).into_iter().zip(changes(2)) {
        log.change_over(seen, first).unwrap();
        snapshot.update(&log);
        assert!(snapshot.restore() == log.catalog);
        log.catalog = snapshot.restore();
        assert!(matches!(log.change_over(seen, overtaken), Err(Refusal::Invalid(_))));
    }
}

#[test]
fn a_change_that_looked_before_a_loss_of_history_is_refused() {
    let mut log = Log::new(3, 1);
    let seen = log.revision(None);
    log.apply(Command::AcceptLoss(LogIndex(0))).unwrap();
    assert!(log.change_over(seen, set_limits(0)).is_err());
    assert!(log.change_over(log.revision(None), set_limits(0)).is_ok());
}

#[test]
fn the_end_of_a_maintenance_calls_off_no_drain_that_has_replaced_it() {
    let (mut log, until) = (Log::new(4, 1), SystemTime::UNIX_EPOCH);
    for (mode, after) in [(Mode::Maintenance { until }, Mode::InService), (Mode::Draining, Mode::Draining)] {
        log.apply(set_mode(mode)).unwrap();
        let _ = log.apply_housekeeping(Housekeeping::EndMaintenance { addr: "server0:1".into(), until });
        assert_eq!(log.servers().next().unwrap().1.mode, after);
    }
}

#[test]
fn a_late_removal_rename_or_undelete_does_not_repeat_one_that_has_been_taken_back() {
    let mut log = Log::new(3, 1);
    let (node, replaced) = (log.create("/dir/file"), Err(Refusal::Replaced(path("/dir/file"))));
    let seen = log.log_position().index;
    log.remove("/dir", true).unwrap();
    let seen_in_trash = log.log_position().index;
    log.undelete("/dir").unwrap();
    let remove = Remove {
        nonce: Nonce(1000),
        seen,
        path: path("/dir/file"),
        node: Some(node),
        recursive: false,
        ends_topics: false.into(),
    };
    assert_eq!(log.apply(Command::Remove(remove)), replaced);

    let seen = log.log_position().index;
    log.rename("/dir/file", "/other", false).unwrap();
    log.rename("/other", "/dir/file", false).unwrap();
    let rename = Rename {
        nonce: Nonce(1001),
        seen,
        from: path("/dir/file"),
        node,
        to: path("/other"),
        replace: None,
        ends_topics: false.into(),
    };
    assert_eq!(log.apply(Command::Rename(rename)), replaced);

    log.remove("/dir/file", false).unwrap();
    let undelete =
        Housekeeping::Undelete { nonce: Nonce(1002), seen: seen_in_trash, node, to: path("/dir/file") };
    assert_eq!(log.apply_housekeeping(undelete), replaced);
}

#[test]
fn a_move_is_refused_if_a_rule_has_come_to_its_destination_since_its_preview() {
    let mut log = Log::new(3, 1);
    let [node, removed, _] = ["/file", "/removed", "/short/other"].map(|name| log.create(name));
    log.remove("/removed", false).unwrap();
    let seen = log.revision(Some(&path("/short")));
    let retention = Some(Retention::new(None, Some(1)));
    let rule = SetRetention { path: path("/short"), node: seen.node.unwrap(), retention };
    log.change_over(seen, Command::Housekeeping(Housekeeping::SetRetention(rule))).unwrap();

    for (seen, is_allowed) in [(seen.position.index, false), (log.log_position().index, true)] {
        let (nonce, to) = (Nonce(log.entries), path("/short/file"));
        let rename =
            Rename { nonce, seen, from: path("/file"), node, to, replace: None, ends_topics: false.into() };
        assert_eq!(log.apply(Command::Rename(rename)).is_ok(), is_allowed);
        let undelete = Housekeeping::Undelete {
            nonce: Nonce(log.entries),
            seen,
            node: removed,
            to: path("/short/new/file"),
        };
        assert_eq!(log.apply_housekeeping(undelete).is_ok(), is_allowed);
    }
}

impl Log {
    fn set_rule(
        &mut self,
        seen: Revision,
        at: &str,
        retention: Option<Retention>,
    ) -> Result<Answer, Refusal> {
        let rule = SetRetention { path: path(at), node: seen.node.unwrap(), retention };
        self.change_over(seen, Command::Housekeeping(Housekeeping::SetRetention(rule)))
    }

    fn set_rule_now(&mut self, at: &str, retention: Option<Retention>) {
        self.set_rule(self.revision(Some(&path(at))), at, retention).unwrap();
    }
}

const ONE_BYTE: Option<Retention> = Some(Retention::new(None, Some(1)));
const FOREVER: Option<Retention> = Some(Retention::new(None, None));

/// Neither preview has anything to drop: the first finds no rule above the file, and the second finds the file's own.
#[test]
fn a_rule_is_not_cleared_if_a_directory_above_has_been_given_one_since_the_preview() {
    let mut log = Log::new(3, 1);
    log.create("/dir/file");
    log.set_rule_now("/dir/file", FOREVER);
    let seen = log.revision(Some(&path("/dir/file")));
    log.set_rule_now("/dir", ONE_BYTE);
    assert!(matches!(log.set_rule(seen, "/dir/file", None), Err(Refusal::Invalid(_))));
    log.set_rule_now("/dir/file", None);
}

/// The move's preview has nothing to drop, since it finds a rule that goes along, or the same rule at both ends.
#[test]
fn a_move_under_a_rule_is_refused_if_the_rules_at_its_source_have_changed_since_its_preview() {
    for (at, before, after) in [("/dir/file", FOREVER, None), ("/dir", ONE_BYTE, FOREVER)] {
        let mut log = Log::new(3, 1);
        let [node, _] = ["/dir/file", "/short/other"].map(|name| log.create(name));
        log.set_rule_now("/short", ONE_BYTE);
        log.set_rule_now(at, before);
        let seen = log.log_position().index;
        log.set_rule_now(at, after);
        for (seen, is_allowed) in [(seen, false), (log.log_position().index, true)] {
            let (nonce, from, to) = (Nonce(log.entries), path("/dir/file"), path("/short/file"));
            let rename = Rename { nonce, seen, from, node, to, replace: None, ends_topics: false.into() };
            assert_eq!(log.apply(Command::Rename(rename)).is_ok(), is_allowed, "{at}");
        }
    }
}

/// The directory's preview passes over the file, and the file's finds no rule above it.
#[test]
fn a_directory_comes_under_no_rule_if_one_beneath_it_has_been_cleared_since_its_preview() {
    let mut log = Log::new(3, 1);
    let _ = ["/dir/sub/file", "/short/other"].map(|name| log.create(name));
    log.set_rule_now("/short", ONE_BYTE);
    log.set_rule_now("/dir/sub/file", FOREVER);
    let seen = log.revision(Some(&path("/dir")));
    log.set_rule_now("/dir/sub/file", None);
    let mut snapshot = Snapshot::default();
    snapshot.update(&log);
    log.catalog = snapshot.restore();

    let (node, from, to) = (seen.node.unwrap(), path("/dir"), path("/short/dir"));
    let rename = Rename {
        nonce: Nonce(1000),
        seen: seen.position.index,
        from,
        node,
        to,
        replace: None,
        ends_topics: false.into(),
    };
    assert!(matches!(log.apply(Command::Rename(rename)), Err(Refusal::Invalid(_))));
    assert!(matches!(log.set_rule(seen, "/dir", ONE_BYTE), Err(Refusal::Invalid(_))));
    log.set_rule(seen, "/dir", FOREVER).unwrap();
}

#[test]
fn a_late_creation_is_refused_after_a_snapshot_and_after_its_name_has_been_forgotten() {
    let mut log = Log::new(4, 1);
    let seen = log.revision(None).position.index;
    let create = |log: &mut Log, seen| {
        log.apply(Command::Create(Creation { nonce: Nonce(log.entries), seen }, path("/0")))
    };
    for nth in 0..=1 << 16 {
        let name = format!("/{nth}");
        log.create(&name);
        log.remove(&name, false).unwrap();
        if nth == 0 {
            assert_eq!(create(&mut log, seen), Err(Refusal::Replaced(path("/0"))));
        }
    }
    let mut snapshot = Snapshot::default();
    snapshot.update(&log);
    log.catalog = snapshot.restore();
    assert_eq!(create(&mut log, seen), Err(Refusal::Replaced(path("/0"))));
    let seen = log.revision(None).position.index;
    create(&mut log, seen).unwrap();
}
