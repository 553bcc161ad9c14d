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
        let retention = (n > 1).then_some(Retention { age: None, bytes: Some(n) });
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
    let (seen, mut snapshot) = (log.revision(Some(&path("/file"))).unwrap(), Snapshot::default());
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
    let seen = log.revision(None).unwrap();
    log.apply(Command::AcceptLoss(LogIndex(0))).unwrap();
    assert!(log.change_over(seen, set_limits(0)).is_err());
    assert!(log.change_over(log.revision(None).unwrap(), set_limits(0)).is_ok());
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
