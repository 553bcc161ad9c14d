//! The lease manager, an event at a time. Each test is a transcript of what it asks its driver to do.

mod failover;
mod heartbeats;
mod lifecycle;
mod offers;
mod width_limits;

use protocol::frame::FrameKey;
use protocol::messages::heartbeat::{DiskHealth, DiskReport, Heartbeat, HeartbeatReply};
use protocol::messages::width::{SetWidth, WidthLimits};
use runtime::Instant;
use tallyfs_coordinator::Config;
use tallyfs_coordinator::catalog::{Change, Stage};
use tallyfs_coordinator::lease::hand_over::HandOverCause;
use tallyfs_coordinator::lease::{Action, Call, Context, Event, LeaseAction, LeaseManager, Waiter};
use tallyfs_coordinator::servers::ServerRegistry;

use super::*;

pub const NOTHING: [&str; 0] = [];

/// A leader without its driver, over six servers in three racks, and the file `/f`.
struct Leader {
    log: Log,
    servers: ServerRegistry,
    config: Config,
    now: Instant,
    manager: LeaseManager,
    file: FileId,
    /// The actions that [`transcript`](Self::transcript) last showed.
    actions: Vec<Action>,
    causes: Vec<Option<HandOverCause>>,
}

impl Leader {
    fn new() -> Self {
        let mut log = Log::new(6, 3);
        log.create("/f");
        Self::elect(log)
    }

    fn elect(mut log: Log) -> Self {
        log.apply(Command::BeginEpoch(LeaderEpoch(log.entries))).unwrap();
        let (config, now) = (Config::default(), Instant::BOOT);
        let servers = ServerRegistry::new(&log, config.clone(), now);
        let manager = LeaseManager::new(context(&log, &servers, &config, now));
        let file = log.resolve(&path("/f")).unwrap();
        Self { log, servers, config, now, manager, file, actions: Vec::new(), causes: Vec::new() }
    }

    /// With `/f` as wide as that, and its leases announced.
    fn with_leases<const WIDTH: usize>() -> (Self, [LeaseId; WIDTH]) {
        let mut leader = Self::new();
        leader.set_width(WIDTH as u32, 64);
        let leases = leader.grant(Version(0), WIDTH);
        leader.set_width(1, 64);
        leases.iter().for_each(|lease| leader.announce(*lease));
        leader.transcript();
        (leader, leases.try_into().unwrap())
    }

    fn step<T>(&mut self, input: impl FnOnce(&mut LeaseManager, Context) -> T) -> T {
        input(&mut self.manager, context(&self.log, &self.servers, &self.config, self.now))
    }

    /// Returns the leases that the command grants.
    fn commit(&mut self, command: Command) -> Vec<LeaseId> {
        let before = self.log.file(self.file).unwrap().version;
        let Outcome { answer, changes } = self.log.commit(command);
        answer.unwrap();
        for change in changes {
            match change {
                Change::File(file) => self.step(|manager, cx| manager.handle_file_change(file, cx)),
                Change::LeaseEnded(grant) => {
                    let cause = self.step(|manager, cx| manager.handle_lease_ended(&grant, cx));
                    self.causes.push(cause);
                }
                Change::Server(number) => self.servers.refresh_server(&self.log, number, self.now),
                Change::Sealed(_) | Change::Numbered(_) => {}
            }
        }
        self.log.leases_of(self.file).map(|grant| grant.lease.id).filter(|it| it.version > before).collect()
    }

    fn set_width(&mut self, min: u32, max: u32) {
        self.commit(Command::SetWidth(SetWidth { path: path("/f"), limits: Some(WidthLimits { min, max }) }));
    }

    fn grant(&mut self, past: Version, count: usize) -> Vec<LeaseId> {
        self.commit(Command::Grant { file: self.file, past, terms: vec![terms([0, 1, 2]); count] })
    }

    fn hand_over(&mut self, leases: &[LeaseId], successors: u32) {
        let leases = leases.iter().map(|lease| lease.version).collect();
        self.commit(Command::HandOver { file: self.file, leases, successors });
    }

    /// Closes a lease with one chunk taken, and places up to `successors`.
    fn close(&mut self, lease: LeaseId, successors: usize) -> Vec<LeaseId> {
        let until = self.log.lease(lease).unwrap().lease.first + 1;
        self.commit(Command::Close { lease, until, next: vec![terms([3, 4, 5]); successors] })
    }

    /// Releases a lease with one chunk written, and places up to `successors`.
    fn release(&mut self, lease: LeaseId, successors: usize) -> Vec<LeaseId> {
        let first = self.log.lease(lease).unwrap().lease.first.0;
        let progress = progress(lease, first, u64::from(first + 1) * CHUNK);
        self.commit(Command::Release { progress, next: vec![terms([3, 4, 5]); successors] })
    }

    fn end(&mut self, lease: LeaseId, reason: Reason, suspect: Option<u64>) {
        self.commit(Command::End { lease, reason, suspect: suspect.map(Incarnation) });
    }

    fn event(&mut self, lease: LeaseId, event: Event) {
        self.step(|manager, cx| manager.handle_event(lease, event, cx));
    }

    fn announce(&mut self, lease: LeaseId) {
        (0..3).for_each(|slot| self.event(lease, Event::Notified { slot, is_acknowledged: true }));
    }

    /// Lets time pass, and stops at each timeout on the way.
    fn advance(&mut self, milliseconds: u64) {
        let until = self.now + Duration::from_millis(milliseconds);
        while self.manager.poll_timeout() <= until {
            self.now = self.now.max(self.manager.poll_timeout());
            self.step(|manager, cx| manager.handle_timeout(cx));
        }
        self.now = until;
    }

    fn heartbeat(&mut self, heartbeat: &Heartbeat) -> HeartbeatReply {
        let server = self.log.server_of_incarnation(heartbeat.incarnation).unwrap();
        assert!(self.servers.handle_heartbeat(server, heartbeat, self.now));
        let (since, changes) = self.step(|manager, cx| manager.handle_heartbeat(server, heartbeat, cx));
        HeartbeatReply {
            log_position: self.log.log_position(),
            since,
            assignments: changes.new_or_changed,
            sealed: changes.sealed,
            lease_duration: Duration::ZERO,
            interval: Duration::ZERO,
            file_tokens: None,
            frame_key: FrameKey::derive(&protocol::Secret::draw(|| 0)),
            members: Vec::new(),
            last_grant: None,
            time_of_day: Default::default(),
        }
    }

    /// The actions since the last call.
    fn transcript(&mut self) -> Vec<String> {
        self.actions = std::iter::from_fn(|| self.manager.poll_action()).collect();
        self.actions.iter().filter_map(describe).collect()
    }
}

fn context<'a>(log: &'a Log, servers: &'a ServerRegistry, config: &'a Config, now: Instant) -> Context<'a> {
    Context {
        catalog: log,
        servers,
        config,
        now,
        uptime: log.uptime(),
        inherited_renewal: Instant::BOOT,
        has_no_stay_past: &|_| true,
        waiter: &|_| Waiter::Nobody,
    }
}

pub fn heartbeat(server: u64) -> Heartbeat {
    let disk = DiskReport {
        disk: DiskId(server),
        health: DiskHealth::Healthy,
        total_bytes: 1 << 40,
        free_bytes: 1 << 40,
        append_bytes_per_second: 0,
        append_latency: Duration::ZERO,
        damaged: Vec::new(),
        stalled: false,
        late_replicas: Vec::new(),
        stamp: Default::default(),
        device: server,
        damaged_pieces: Vec::new().into(),
    };
    Heartbeat {
        incarnation: Incarnation(server),
        log_position: None,
        leases_as_of: None,
        disks: vec![disk],
        progress: Vec::new(),
        leases: Vec::new(),
        leaving: false,
        appends: None,
        wall_time: None.into(),
        failed_disks: Vec::new(),
    }
}

fn describe(action: &Action) -> Option<String> {
    let action = match action {
        Action::Propose(command) => return Some(describe_command(command)),
        Action::RecordProgress(_) => return Some("record progress".to_owned()),
        Action::Lease(_, action) => action,
    };
    Some(match action {
        LeaseAction::CancelCalls => return None,
        LeaseAction::Call(Call::Notify { slot, .. }) => format!("notify {slot}"),
        LeaseAction::Call(Call::ConfirmQuorum) => "confirm quorum".to_owned(),
        LeaseAction::Call(Call::Fence { slot, .. }) => format!("fence {slot}"),
        LeaseAction::Call(Call::Merge { .. }) => "merge".to_owned(),
        LeaseAction::Propose(command) => describe_command(command),
        LeaseAction::Seal(decision) => format!("seal at {}", decision.end.0),
        LeaseAction::Penalize { .. } => "penalize".to_owned(),
        LeaseAction::Audit(_) => "audit".to_owned(),
        LeaseAction::Skip | LeaseAction::Announced | LeaseAction::Forgotten => {
            format!("{action:?}").to_lowercase()
        }
    })
}

fn describe_command(command: &Command) -> String {
    match command {
        Command::HandOver { leases, successors, .. } => format!("hand {} over to {successors}", leases.len()),
        Command::End { reason, suspect: Some(suspect), .. } => format!("end: {reason:?} by {}", suspect.0),
        Command::End { reason, .. } => format!("end: {reason:?}"),
        other => format!("{other:?}"),
    }
}
