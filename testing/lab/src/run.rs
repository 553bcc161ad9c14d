//! One scenario on one machine, from starting the cluster to judging what it did.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::Result;
use load::Payloads;
use protocol::{ChunkIndex, FileId};
use tokio::runtime::Runtime;

use crate::check::{self, Breach, ReplicaScan, Violations};
use crate::clients::{self, Clock, FileNames, Share, WorkerPool};
use crate::faults::{FaultInjector, FaultScheduler, FaultSpan, disks};
use crate::history::{HistoryFile, Recorder, Time};
use crate::metrics::{LeaseEnds, Repairs, Samples};
use crate::observe::{
    Inspector, Placements, RepairTraffic, ReplicationCheck, ResourceMonitor, evidence, widths,
};
use crate::report::{Report, RunContext};
use crate::retention::RetentionTask;
use crate::rig::shim::Knob;
use crate::rig::workspace::{Dirs, free_bytes};
use crate::rig::{self, Requirements, Rig, SkippedSyncs};
use crate::scenario::{FaultKind, MB, Metric, Scenario};
use crate::set_rules;
use crate::synthetic::SyntheticChunks;

pub const ROOT: &str = "/lab";
/// The exit code of a run that gave no verdict.
const EXIT_ABORTED: i32 = 3;
const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);
/// How long after the end a leader is waited for, to give its counts.
const ELECTION_TIMEOUT_S: f64 = 5.0;
const STRANDED_LEAD_S: f64 = 1.0;
/// A lease that is open this long before the end of `settle_s` isn't late if it is unsealed at the end.
const HAND_OVER_LEAD_S: f64 = 1.0;
const OPERATOR_INTERVAL: Duration = Duration::from_secs(1);
const EDGE_LEAD_S: f64 = 0.05;
const REPLICATION_CHECK_INTERVAL: Duration = Duration::from_millis(200);

pub struct Options {
    pub binary: PathBuf,
    pub dirs: Dirs,
    pub skip_syncs: Option<SkippedSyncs>,
    /// How long after `settle_s` a repair may still end.
    pub await_repair_s: f64,
    pub logs_to: Option<PathBuf>,
}

/// Runs a scenario and judges it. It must be called before the process has any other thread.
pub fn run(scenario: &Scenario, options: &Options) -> Result<Report> {
    let space = &options.dirs;
    let free_gb = free_bytes(&space.data)? as f64 / 1e9;
    if let Some(raw_gb) =
        scenario.raw_gb.filter(|raw_gb| raw_gb * scenario.source.scale.unwrap_or(1.0) > free_gb)
    {
        eprintln!(
            "this scenario may need {raw_gb} GB, and there are {free_gb:.0}; it will stop if they run out"
        );
    }
    let requirements = Requirements::of(scenario, options.skip_syncs.clone());
    if requirements.namespaces {
        rig::network::isolate()?;
    }
    let tokio = Runtime::new()?;
    let worker_pool = WorkerPool::new(scenario, Share::WHOLE, ROOT, &space.scratch)?;
    let began = runtime::now();
    let rig = Rig::start(scenario, requirements, &options.binary, space, worker_pool)?;
    eprintln!("{}: {} nodes ready in {:.1?}", scenario.name, rig.servers.end, began.elapsed());
    let run = Run {
        scenario,
        space,
        await_repair_s: options.await_repair_s,
        tokio: &tokio,
        payloads: Payloads::of(scenario.payload, scenario.seed),
        over: AtomicBool::new(false),
        replication: ReplicationCheck {
            rig: &rig,
            injector: &FaultInjector::new(scenario, &rig),
            inspector: &Inspector::new(rig.access()?),
            sets: &FileNames::of_every_set(scenario, ROOT),
        },
    };
    let report = run.execute();
    if let Some(dir) = &options.logs_to {
        std::fs::create_dir_all(dir)?;
        _ = std::fs::remove_dir_all(dir.join("logs"));
        rig::tool::run("cp", &[&"-r", &rig.logs(), dir])?;
    }
    report
}

struct Run<'a> {
    scenario: &'a Scenario,
    space: &'a Dirs,
    await_repair_s: f64,
    tokio: &'a Runtime,
    replication: ReplicationCheck<'a>,
    payloads: Payloads,
    over: AtomicBool,
}

/// What was seen between the start of load and the end of `settle_s`.
struct Observations {
    faults: Vec<FaultSpan>,
    skipped: Vec<String>,
    repairs: Repairs,
    samples: Samples,
    resources: ResourceMonitor,
    lacking_in_time: BTreeSet<(FileId, ChunkIndex)>,
}

/// What was sampled at regular times.
struct NodeSamples {
    resources: ResourceMonitor,
    copies: Vec<(Time, u64)>,
    memory: Vec<(Time, u64)>,
}

impl Run<'_> {
    fn execute(&self) -> Result<Report> {
        let (scenario, ReplicationCheck { rig, inspector, sets, .. }) = (self.scenario, &self.replication);
        let own_history = self.space.scratch.join("lab.history");
        let recorder = Recorder::create(&own_history)?;
        std::thread::scope(|scope| {
            let _over = SetOnDrop(&self.over);
            scope.spawn(|| self.stop_if_disk_fills());
            scope.spawn(|| {
                while scenario.has(FaultKind::Starve) && !self.over.load(Ordering::SeqCst) {
                    self.replication.injector.throttle.run_period();
                }
            });
            let mut synthetic = SyntheticChunks::load(
                &scenario.cluster,
                rig,
                &inspector.client,
                &self.space.scratch,
                self.tokio,
            )?;
            self.tokio.block_on(clients::preload(
                scenario,
                sets,
                Share::WHOLE,
                &inspector.client,
                &recorder,
            ))?;
            rig.worker_pool.start_workers(rig.access()?)?;
            let clock = rig.worker_pool.start_clock(Duration::ZERO);
            let observed = self.run_load_and_faults(clock, &recorder)?;
            self.judge(clock, observed, synthetic.exits(), HistoryFile::read(&own_history, clock.origin)?)
        })
    }

    /// Exits if the machine's disk is about to fill. Everything that this process started ends with it.
    fn stop_if_disk_fills(&self) {
        let Ok(resources) = ResourceMonitor::new(&self.space.data) else { return };
        while !self.over.load(Ordering::SeqCst) {
            if let Err(error) = resources.check_room(&self.space.data) {
                eprintln!("tallyfs-lab: {error:#}");
                std::process::exit(EXIT_ABORTED);
            }
            std::thread::sleep(SAMPLE_INTERVAL);
        }
    }

    fn run_load_and_faults(&self, clock: Clock, recorder: &Recorder) -> Result<Observations> {
        let (scenario, replication) = (self.scenario, &self.replication);
        let scheduler = FaultScheduler::new(scenario, replication, clock, self.tokio.handle().clone());
        let retention = RetentionTask {
            client: &replication.inspector.client,
            recorder,
            payloads: &self.payloads,
            clock,
            share: Share::WHOLE,
        };
        std::thread::scope(|scope| {
            let faults = scope.spawn(|| {
                let outcome = scheduler.run();
                // Stranded clients are killed as late as can be, but before they end by themselves and pass for
                // survivors.
                clock.block_until(scenario.duration_s.max(scenario.end_s() - STRANDED_LEAD_S));
                replication.injector.kill_stranded_clients();
                outcome
            });
            scope.spawn(|| self.tokio.block_on(retention.run(replication.sets, scenario.end_s())));
            let rule_steps = scope.spawn(|| {
                let client = &replication.inspector.client;
                self.tokio.block_on(set_rules::take_steps(replication.sets, client, clock, scenario.end_s()))
            });
            scope.spawn(|| {
                while scenario.cluster.operator && clock.now() < scenario.end_s() {
                    self.tokio.block_on(
                        replication.injector.forget_as_the_alarms_say(&replication.inspector.client),
                    );
                    std::thread::sleep(OPERATOR_INTERVAL);
                }
            });
            let lacking = scope.spawn(|| self.follow_repair(clock));
            let lease_ends = scope.spawn(|| self.tokio.block_on(self.count_lease_ends(clock)));
            let widths = scenario.expects.iter().any(|it| it.metric.is_of_widths()).then(|| {
                let sampling =
                    widths::sample(replication.inspector, replication.sets, clock, scenario.end_s());
                scope.spawn(|| self.tokio.block_on(sampling))
            });
            let earlier = scope.spawn(|| self.placements_before(clock, scenario.end_s()));
            let sampled = self.sample_nodes(clock);
            let servers = &replication.rig.nodes[replication.rig.servers.clone()];
            let stored_bytes = self
                .expects(Metric::StoredPct)
                .then(|| servers.iter().map(|server| disks::allocated_bytes(&server.dir)).sum());
            let lacking_in_time = self.lacking_in_time(clock, earlier.join().expect("no panic"));
            let (faults, mut skipped) = faults.join().expect("no panic");
            skipped.extend(rule_steps.join().expect("no panic"));
            let mut lacking = lacking.join().expect("no panic");
            // A server that is being waited for satisfies the safety rule, but its chunks still lack a replica.
            let is_anyone_away =
                replication.rig.servers.clone().any(|server| replication.injector.is_away(server));
            if !is_anyone_away {
                lacking.push((scenario.end_s(), lacking_in_time.len()));
            }
            let NodeSamples { resources, copies, memory } = sampled?;
            let samples = Samples {
                lease_ends: lease_ends.join().expect("no panic"),
                memory,
                stored_bytes,
                widths: widths.map(|thread| thread.join().expect("no panic")).unwrap_or_default(),
                spared: faults
                    .iter()
                    .map(|fault| (fault.from, fault.spared_offsets(scenario.cluster.chunk_size())))
                    .collect(),
            };
            Ok(Observations {
                faults,
                skipped,
                repairs: Repairs { copies, lacking },
                samples,
                resources,
                lacking_in_time,
            })
        })
    }

    /// The placements shortly before a count at `count_s`.
    fn placements_before(&self, clock: Clock, count_s: Time) -> Placements {
        clock.block_until(self.scenario.duration_s.max(count_s - HAND_OVER_LEAD_S));
        let placements = self.replication.inspector.placements(self.replication.sets, Duration::from_secs(1));
        let limit = Duration::from_secs_f64(HAND_OVER_LEAD_S);
        self.tokio
            .block_on(async { runtime::timeout(limit, placements).await.ok()?.ok() })
            .unwrap_or_default()
    }

    /// The chunks that lack a replica at the end of `settle_s`, or after that at the end of `await_repair_s`.
    fn lacking_in_time(&self, clock: Clock, mut earlier: Placements) -> BTreeSet<(FileId, ChunkIndex)> {
        loop {
            let lacking = self.tokio.block_on(self.replication.lacking_at_end(earlier));
            let next_s = clock.now() + HAND_OVER_LEAD_S;
            if lacking.as_ref().is_ok_and(BTreeSet::is_empty)
                || next_s > self.scenario.end_s() + self.await_repair_s
            {
                return lacking.unwrap_or_default();
            }
            eprintln!("{:7.2} s  waiting for repair", clock.now());
            earlier = self.placements_before(clock, next_s);
            clock.block_until(next_s);
        }
    }

    fn expects(&self, metric: Metric) -> bool {
        self.scenario.expects.iter().any(|expect| expect.metric == metric)
    }

    /// Reads the counts of ended leases, only at the edges of the windows, since each `Status` has the leader count
    /// replicas.
    async fn count_lease_ends(&self, clock: Clock) -> Vec<(Time, LeaseEnds)> {
        let expects = self.scenario.expects.iter().filter(|expect| expect.metric.counts_lease_ends());
        let windows = expects.map(|expect| expect.window_s(self.scenario));
        let mut edges: Vec<_> = windows.flat_map(|window_s| [window_s.start, window_s.end]).collect();
        edges.sort_by(f64::total_cmp);
        edges.dedup();
        let (end_s, mut counts) = (self.scenario.end_s(), Vec::new());
        for edge in edges {
            // A little early, so that a fault due at the very edge falls in the window that begins there.
            clock.sleep_until((edge.min(end_s) - EDGE_LEAD_S).max(0.0)).await;
            let ends = self.replication.inspector.lease_ends(clock.instant(end_s + ELECTION_TIMEOUT_S)).await;
            counts.extend(ends.map(|ends| (edge, ends)));
        }
        counts
    }

    /// Samples the nodes' memory and repair's traffic, until the end of `settle_s`.
    fn sample_nodes(&self, clock: Clock) -> Result<NodeSamples> {
        let mut memory = Vec::new();
        let (mut resources, mut copied, rig) =
            (ResourceMonitor::new(&self.space.data)?, Vec::new(), self.replication.rig);
        let mut copies = self.expects(Metric::RepairMb).then(RepairTraffic::new).transpose()?;
        for turn in (0..).take_while(|_| clock.now() < self.scenario.end_s()) {
            if turn % 5 == 0 {
                memory.push((clock.now(), resources.sample(rig)));
            }
            if let Some(copies) = &mut copies {
                copied.push((clock.now(), copies.collect(rig)?));
            }
            clock.block_until(self.scenario.end_s().min(clock.now() + SAMPLE_INTERVAL.as_secs_f64()));
        }
        Ok(NodeSamples { resources, copies: copied, memory })
    }

    /// Counts under-replicated chunks over time, only if a metric needs that, and never so often as to be a load of its
    /// own.
    fn follow_repair(&self, clock: Clock) -> Vec<(f64, usize)> {
        let mut lacking = Vec::new();
        while self.expects(Metric::RepairS) && clock.now() < self.scenario.end_s() {
            let began = runtime::now();
            if let Ok(chunks) = self.tokio.block_on(self.replication.lacking()) {
                lacking.push((clock.now(), chunks.len()));
            }
            std::thread::sleep(
                (began.elapsed() * 3).clamp(REPLICATION_CHECK_INTERVAL, Duration::from_secs(1)),
            );
        }
        lacking
    }

    fn judge(
        &self,
        clock: Clock,
        observed: Observations,
        exits: Vec<String>,
        own_history: HistoryFile,
    ) -> Result<Report> {
        let (scenario, &ReplicationCheck { rig, injector, inspector, sets }) =
            (self.scenario, &self.replication);
        let (mut history_files, mut failures) = rig.worker_pool.finish(clock, scenario.end_s())?;
        let began = runtime::now();
        // The final check is no part of the load, and could take minutes on disks that seek.
        rig.nodes.iter().flat_map(|node| &node.knobs).for_each(|knobs| knobs.set(Knob::FreeReads, 1));
        let read_back =
            evidence::read_back(inspector, sets, &self.payloads, &self.space.scratch, clock.origin);
        history_files.extend(self.tokio.block_on(read_back)?.into_iter().chain([own_history]));
        failures.extend(exits.into_iter().chain(rig.exits()).chain(panics_in(&rig.logs())));
        let scan = ReplicaScan {
            trimmed_before: Default::default(),
            chunk_size: scenario.cluster.chunk_size(),
            racks: injector.racks_required(),
            replicas: self.tokio.block_on(evidence::from_disks(
                rig,
                injector,
                inspector,
                sets,
                &self.payloads,
            )),
            lacking_in_time: observed.lacking_in_time,
            unfetched: BTreeSet::new(),
        };
        let mut violations = Violations::default();
        failures.iter().for_each(|failure| violations.add(Breach::Exit, failure));
        observed.skipped.iter().for_each(|why| violations.add(Breach::FaultSkipped, why));
        let mut findings = check::check(&history_files, &scan, scenario.payload, 0.0);
        findings.violations.merge(violations);
        let context = RunContext {
            machines: Vec::new(),
            faults: observed.faults,
            repairs: observed.repairs,
            samples: observed.samples,
            effects: disk_effects(rig),
            usage: Some([&rig.servers, &rig.coordinators].map(|nodes| observed.resources.usage(nodes))),
            replicas: scan.replicas.values().map(Vec::len).sum(),
            checked_in: began.elapsed(),
        };
        Ok(Report::new(scenario, &history_files, &findings, context))
    }
}

struct SetOnDrop<'a>(&'a AtomicBool);

impl Drop for SetOnDrop<'_> {
    fn drop(&mut self) {
        self.0.store(true, Ordering::SeqCst);
    }
}

/// What the shim did to the nodes' calls, which shows that those faults took effect.
fn disk_effects(rig: &Rig) -> Vec<String> {
    let kinds =
        [(Knob::CallsHung, "calls hang on its disk"), (Knob::ReadsFailed, "reads fail on a bad sector")];
    let mut effects = Vec::new();
    for node in &rig.nodes {
        let counts =
            kinds.iter().map(|&(knob, what)| (node.count(knob), what)).filter(|(count, _)| *count > 0);
        effects.extend(counts.map(|(count, what)| format!("{} had {count} {what}.", node.name)));
    }
    effects.extend(slow_disk_totals(rig));
    effects
}

/// What the servers' modelled disks did, from the start of the cluster.
fn slow_disk_totals(rig: &Rig) -> Option<String> {
    let total = |knob| rig.nodes[rig.servers.clone()].iter().map(|node| node.count(knob)).sum::<i64>() as f64;
    let busy_s = total(Knob::BusyNs) / 1e9;
    let [written_mb, read_mb] = [Knob::BytesWritten, Knob::BytesFetched].map(|knob| total(knob) / MB);
    let seeks = total(Knob::Seeks);
    (busy_s > 0.0).then(|| {
        format!(
            "The servers' disks were busy for {busy_s:.1} s in all. They wrote {written_mb:.0} MB and read \
             {read_mb:.0} MB, with {seeks} seeks."
        )
    })
}

/// The panics in the nodes' logs. A process that panicked may have been killed by a fault before anyone saw it end.
fn panics_in(logs: &Path) -> Vec<String> {
    let logs = std::fs::read_dir(logs).into_iter().flatten().flatten().map(|entry| entry.path());
    let panicked =
        logs.filter(|log| std::fs::read_to_string(log).is_ok_and(|text| text.contains("panicked at")));
    let name = |log: &Path| log.file_stem().unwrap_or_default().display().to_string();
    panicked.map(|log| format!("{}: {}", name(&log), rig::exit_reason(&log))).collect()
}
