//! Scenario files, how their clients are dealt out, and the metrics that they ask for.

use std::ops::Range;

use load::Label;
use protocol::{ChunkIndex, ChunkSize, ConcurrentLease, FileId, Offset, Version, WriterId};
use tallyfs_lab::check::{self, ReplicaScan};
use tallyfs_lab::clients::{Assignment, FileNames, Share};
use tallyfs_lab::history::{Event, HistoryFile};
use tallyfs_lab::metrics::{Measures, Repairs, Samples};
use tallyfs_lab::observe::widths::Widths;
use tallyfs_lab::random_scenario;
use tallyfs_lab::report::{Report, RunContext};
use tallyfs_lab::scenario::{Metric, Place, Scenario};

const BASE: &str = r#"
name = "test"
duration_s = 10
files = [{ name = "q", count = 8, reshuffle_at_s = [3], rotate_every_s = 4 }]
producers = [{ name = "p", count = 3000, files = "q", mode = "open", mb_s = 10, steps = [[4, 2], [8, 3]], sizes = [{ w = 1, dist = "fixed", kib = 1 }] }]
"#;

fn with(more: &str) -> Scenario {
    Scenario::parse(&format!("{BASE}{more}")).unwrap()
}

fn no_replicas() -> ReplicaScan {
    let (replicas, lacking_in_time, trimmed_before, unfetched) = Default::default();
    ReplicaScan {
        chunk_size: ChunkSize::DEFAULT,
        racks: 2,
        replicas,
        lacking_in_time,
        trimmed_before,
        unfetched,
    }
}

#[test]
fn refuses_whatever_it_cannot_honour() {
    for (more, message) in [
        ("colour = 1", "unknown field `colour`"),
        ("cluster = { servers = 7, racks = 3 }", "don't divide equally"),
        ("faults = [{ at_s = 1, do = 'flood', target = 'leader' }]", "unknown variant `flood`"),
        ("faults = [{ at_s = 1, do = 'kill', target = 'king' }]", "is no target"),
        ("faults = [{ at_s = 1, do = 'kill', target = 'primary:q:9' }]", "only 8 files"),
        (
            "faults = [{ at_s = 1, do = 'kill', target = 'leader', sync_ms = 5 }]",
            "only goes with `slow_disk`",
        ),
        ("faults = [{ at_s = 1, do = 'kill', target = '@me', label = 'me' }]", "comes later"),
        (
            "faults = [{ at_s = 9, do = 'kill', target = 'leader', times = 3, every_s = 1 }]",
            "must fire between",
        ),
        ("faults = [{ at_s = 1, do = 'wipe', target = 'clients' }]", "clients have no disk"),
        ("faults = [{ at_s = 1, do = 'restore', target = 'leader' }]", "no `snapshot`"),
        ("readers = [{ name = 'r', kind = 'tail', files = 'q', loop = true }]", "`loop` only goes with"),
        (
            "faults = [{ at_s = 1, do = 'kill', target = 'leader', for_s = 1, forever = true }]",
            "isn't `forever`",
        ),
        ("faults = [{ at_s = 1, do = 'starve', target = 'leader' }]", "needs `cpu_pct`"),
        ("faults = [{ at_s = 1, do = 'starve', target = 'leader', cpu_pct = 101 }]", "from 0 to 100"),
        ("faults = [{ at_s = 1, do = 'hang_disk', target = 'clients' }]", "clients have no disk"),
        ("cluster = { seek_s = 8 }", "unknown field `seek_s`"),
        ("cluster = { seek_ms = -1 }", "`seek_ms` must be 0 or more"),
        ("readers = [{ name = 'r', kind = 'resume', files = 'q' }]", "needs `every_s`"),
        ("readers = [{ name = 'r', kind = 'tail', files = 'q', every_s = 1 }]", "`every_s` only goes with"),
        ("readers = [{ name = 'r', kind = 'windows', files = 'q' }]", "unknown variant `windows`"),
        ("cluster = { disk_speeds = [1, 2] }", "`disk_speeds` only goes with"),
        ("cluster = { disk_mib_s = 9, disk_speeds = [1, 2, 3] }", "more speeds than a rack"),
        ("expect = [{ metric = 'bystander_stall_ms' }]", "needs a fault whose target names a file"),
        ("expect = [{ metric = 'stored_mb' }]", "unknown variant `stored_mb`"),
        ("expect = [{ metric = 'stored_pct', window = [1, 2] }]", "`window` only goes with"),
        ("expect = [{ metric = 'failovers', of = ['p'] }]", "`of` only goes with"),
        ("expect = [{ metric = 'p99_ms', of = ['nobody'] }]", "isn't a group"),
    ] {
        let error = format!("{:#}", Scenario::parse(&format!("{BASE}{more}")).unwrap_err());
        assert!(error.contains(message), "{more}: {error}");
    }
}

fn shipped() -> Vec<Scenario> {
    let dirs = ["", "/disk", "/large", "/placement", "/speed", "/wide"]
        .map(|dir| format!("{}/scenarios{dir}", env!("CARGO_MANIFEST_DIR")));
    let paths = dirs.iter().flat_map(|dir| std::fs::read_dir(dir).unwrap()).map(|file| file.unwrap().path());
    paths.filter(|path| path.is_file()).map(|path| Scenario::read(&path).unwrap()).collect()
}

/// The windows in which a scenario sets an upper limit on a metric.
fn limited_windows(scenario: &Scenario, metric: Metric) -> Vec<Range<f64>> {
    let limits =
        scenario.expects.iter().filter(|it| it.metric == metric && it.max.is_some_and(f64::is_finite));
    limits.map(|limit| limit.window_s(scenario)).collect()
}

#[test]
fn every_fault_and_attack_begins_under_a_limit_on_the_stall() {
    for scenario in shipped() {
        let windows = limited_windows(&scenario, Metric::MaxStallMs);
        let attacks = scenario.attackers.iter().map(|group| group.start_s);
        for at_s in scenario.firings().iter().map(|firing| firing.at_s).chain(attacks) {
            let is_limited = windows.iter().any(|window_s| window_s.contains(&at_s));
            assert!(is_limited, "{} has no limit on `max_stall_ms` at {at_s} s", scenario.name);
        }
    }
}

#[test]
fn every_scenario_without_faults_limits_its_failovers() {
    // Those for separate machines are broken by hand.
    for scenario in shipped().iter().filter(|it| it.faults.is_empty() && it.place == Place::Machine) {
        assert!(!limited_windows(scenario, Metric::Failovers).is_empty(), "{}", scenario.name);
    }
}

#[test]
fn the_mixes_draw_every_kind_of_fault() {
    let texts: String = (0..100).map(|seed| random_scenario::scenario(seed, 20.0)).collect();
    for drawn in ["hang_disk", "bad_sector", "starve", "forever", "width_steps"] {
        assert!(texts.contains(drawn), "{drawn}");
    }
}

#[test]
fn every_mix_is_valid() {
    (0..300).for_each(|seed| {
        _ = Scenario::parse(&random_scenario::scenario(seed, 6.0 + seed as f64 / 5.0)).unwrap()
    });
}

#[test]
fn a_reshuffle_moves_every_rank_and_a_rotation_renames_every_file() {
    let names = &FileNames::of_every_set(&with(""), "/lab")[0];
    assert!((0..8).all(|rank| names.file_at(rank, 2.9) != names.file_at(rank, 3.0)));
    assert_eq!([0.0, 3.9, 4.0, 9.0, 99.0].map(|at| names.generation_at(at)), [0, 0, 1, 2, 2]);
    assert_eq!(names.parse(&names.path(5, 2)), Some((5, 2)));
}

#[test]
fn every_rank_gets_a_reader_and_every_reader_a_rank() {
    let dealt = |count: usize| {
        let scenario = with(&format!(
            "readers = [{{ name = 'r', kind = 'tail', files = 'q', count = {count}, ranks = [2, 4] }}]"
        ));
        (0..count).map(|reader| scenario.readers[0].ranks_of(reader, &scenario)).collect::<Vec<_>>()
    };
    assert_eq!(dealt(2), [vec![1, 3], vec![2]]);
    assert_eq!(dealt(4), [[1], [2], [3], [1]]);
}

#[test]
fn shares_play_each_producer_once_and_victims_have_processes_of_their_own() {
    let scenario =
        with("faults = [{ at_s = 1, do = 'kill', target = 'producers:p:50', times = 2, every_s = 1 }]");
    let (mut played, mut struck) = (Vec::new(), [0, 0]);
    for part in (0..3).flat_map(|index| Assignment::new(&scenario, Share { index, count: 3 }, 2, 4096).parts)
    {
        assert!(part.teams.len() < 200, "too many clients for the file limit");
        played.extend(part.teams.iter().flat_map(|team| team.members.clone()));
        part.targeted_by.iter().for_each(|&(firing, _)| struck[firing] += part.teams.len());
    }
    played.sort_unstable();
    assert_eq!((played, struck), (Vec::from_iter(0..3000), [50, 50]));
}

/// A megabyte is due every 10 ms, and each takes as long as `latency_ms` says of its time.
fn measure(
    expect: &str,
    repairs: &Repairs,
    disturbed_at: Option<f64>,
    latency_ms: fn(f64) -> Option<f64>,
) -> f64 {
    let (scenario, mut events) = (with(&format!("expect = [{{ {expect} }}]")), Vec::new());
    for sequence in 0..1000 {
        let (due, label) = (f64::from(sequence) / 100.0 + 0.001, Label { producer: 0, sequence });
        events.push((due + 0.001, Event::Due { group: 0, label, bytes: 1_000_000, late_us: 1000 }));
        events.push((due + 0.001, Event::Sent { label, writer: WriterId(1), file: FileId(1) }));
        let acked = Event::Acked { label, offset: Offset(u64::from(sequence) << 21) };
        events.extend(latency_ms(due).map(|ms| (due + ms / 1e3, acked)));
    }
    let mut history_file = HistoryFile::of(&events);
    history_file.disturbed_at = disturbed_at;
    let findings = check::check(&[history_file], &no_replicas(), load::Content::Random, 0.0);
    Measures { scenario: &scenario, findings: &findings, repairs, samples: &Samples::default() }
        .value(&scenario.expects[0])
        .round()
}

#[test]
fn latency_counts_from_the_intended_time_within_the_window() {
    let of =
        |expect| measure(expect, &Repairs::default(), None, |due| Some(if due < 3.0 { 70.0 } else { 5.0 }));
    assert_eq!(of("metric = 'p99_ms'"), 5.0);
    assert_eq!(of("metric = 'p99_ms', window = [0, 3], baseline = [3, 10]"), 14.0);
    assert_eq!(of("metric = 'worst_file_p99_ms', window = [0, 10]"), 70.0);
    assert_eq!(of("metric = 'acked_mb_s', window = [4, 9]"), 100.0);
    assert!(of("metric = 'worst_file_p99_ms', window = [0, 1]").is_nan());
}

#[test]
fn an_append_never_acknowledged_is_infinite_unless_its_producer_was_struck() {
    let stall = |disturbed_at| {
        measure("metric = 'max_stall_ms'", &Repairs::default(), disturbed_at, |due| {
            (due < 9.0).then_some(5.0)
        })
    };
    assert_eq!([stall(None), stall(Some(9.5))], [f64::INFINITY, 5.0]);
}

#[test]
fn the_best_step_is_the_last_before_any_misses() {
    let best = |latency_ms| measure("metric = 'best_step_mb_s'", &Repairs::default(), None, latency_ms);
    assert_eq!(best(|due| Some(if due < 8.0 { 5.0 } else { 51.0 })), 20.0);
    assert_eq!(best(|due| Some(if (4.0..8.0).contains(&due) { 51.0 } else { 5.0 })), 10.0);
}

#[test]
fn repair_lasts_until_the_last_shortage_ends() {
    let seconds = |lacking: &[(f64, usize)]| {
        let repairs = Repairs { lacking: lacking.to_vec(), copies: Vec::new() };
        measure("metric = 'repair_s', window = [2, 10]", &repairs, None, |_| Some(1.0))
    };
    assert_eq!(seconds(&[(2.0, 0), (3.0, 9), (4.0, 0), (5.0, 1), (12.0, 0)]), 10.0);
    assert_eq!(seconds(&[(1.0, 4), (3.0, 0)]), 0.0);
    assert_eq!(seconds(&[(3.0, 9), (20.0, 1)]), f64::INFINITY);
}

/// Writer `n` of three appends once, at `n + 4` seconds, in a lease of its own. That takes `10 * (n + 1)` ms.
fn measure_wide(expect: &str, samples: &Samples) -> f64 {
    let fault = "faults = [{ at_s = 1, do = 'kill', target = 'primary:q:1' }]";
    let (scenario, mut events) = (with(&format!("{fault}\nexpect = [{{ {expect} }}]")), Vec::new());
    for index in 0..3 {
        let (due, label) = (f64::from(index + 4), Label { producer: index, sequence: 0 });
        let (file, chunks) = (FileId(1), ChunkIndex(index)..ChunkIndex(index + 1));
        let offset = ChunkSize::DEFAULT.start_of(chunks.start);
        let lease =
            ConcurrentLease { version: Version(index), chunks, overlaps: (0..index).map(Version).collect() };
        events.push((due, Event::Listed { file, lease }));
        events.push((due, Event::Due { group: 0, label, bytes: 100, late_us: 0 }));
        events.push((due, Event::Sent { label, writer: WriterId(index.into()), file }));
        events.push((due + f64::from(index + 1) / 100.0, Event::Acked { label, offset }));
    }
    let findings = check::check(&[HistoryFile::of(&events)], &no_replicas(), load::Content::Random, 0.0);
    Measures { scenario: &scenario, findings: &findings, repairs: &Repairs::default(), samples }
        .value(&scenario.expects[0])
        .round()
}

#[test]
fn the_report_tells_a_change_of_lease_from_a_slow_server() {
    let (scenario, file) = (with("expect = [{ metric = 'p99_ms', max = 50 }]"), FileId(1));
    let mut events = Vec::new();
    // Chunks 0 and 1 are of one lease.
    for (sequence, (index, lease, took_s)) in
        (0..).zip([(0, 1, 0.01), (1, 1, 0.2), (2, 2, 0.3), (2, 2, 0.02)])
    {
        let (due, label) = (f64::from(sequence + 4), Label { producer: 0, sequence });
        let offset = ChunkSize::DEFAULT.start_of(ChunkIndex(index)) + u64::from(sequence) * 1000;
        let server = format!("server-{lease}");
        events.push((due, Event::Held { file, index: ChunkIndex(index), lease: Version(lease), server }));
        events.push((due, Event::Due { group: 0, label, bytes: 100, late_us: 0 }));
        events.push((due, Event::Sent { label, writer: WriterId(1), file }));
        events.push((due + took_s, Event::Acked { label, offset }));
    }
    let history = [HistoryFile::of(&events)];
    let findings = check::check(&history, &no_replicas(), load::Content::Random, 0.0);
    let text = Report::new(&scenario, &history, &findings, RunContext::default()).time_spent;
    let row = |name| {
        let line = text.lines().find(|line| line.contains(name)).unwrap();
        Vec::from_iter(line.split('|').skip(2).take(3).map(str::trim))
    };
    assert_eq!(row("in a new lease"), ["25.0", "50.0", "300"]);
    assert_eq!(row("1: server-1"), ["50.0", "100", "200"]);
}

#[test]
fn the_greatest_width_has_the_peaks_between_samples() {
    let widths = Widths {
        files: [FileId(1)].into(),
        samples: vec![(3.0, 1), (5.5, 2), (7.0, 1), (9.0, 1)],
        widened_at: [(FileId(1), 5.5)].into(),
    };
    let samples = Samples { widths: vec![widths], ..Samples::default() };
    assert_eq!(measure_wide("metric = 'max_width', of = 'p'", &samples), 3.0);
    assert_eq!(measure_wide("metric = 'max_width', of = 'q', window = [6.5, 10]", &samples), 1.0);
    assert_eq!(measure_wide("metric = 'width_changes'", &samples), 2.0);
    assert_eq!(measure_wide("metric = 'widened_files', window = [5, 7]", &samples), 1.0);
    assert_eq!(measure_wide("metric = 'widened_files', window = [7, 10]", &samples), 0.0);
    assert_eq!(measure_wide("metric = 'width_changes', window = [8, 10]", &samples), 0.0);
}

#[test]
fn bystanders_are_the_writers_of_the_leases_that_a_fault_spared() {
    let stall = |spared: Range<u32>| {
        let [start, end] =
            [spared.start, spared.end].map(|index| ChunkSize::DEFAULT.start_of(ChunkIndex(index)));
        let samples = Samples { spared: vec![(4.0, vec![(FileId(1), start..end)])], ..Samples::default() };
        measure_wide("metric = 'bystander_stall_ms'", &samples)
    };
    assert_eq!([stall(0..2), stall(0..3)], [20.0, 30.0]);
    assert!(stall(0..0).is_nan());
}

#[test]
fn stored_bytes_are_a_share_of_three_times_the_payload() {
    let samples = Samples { stored_bytes: Some(1125), ..Samples::default() };
    assert_eq!(measure_wide("metric = 'stored_pct'", &samples), 125.0);
}

#[test]
fn each_rack_has_a_disk_of_each_speed() {
    let cluster = with("cluster = { disk_mib_s = 40, disk_speeds = [0.5, 2] }").cluster;
    let speeds: Vec<_> = (0..6).filter_map(|server| cluster.disk_mib_s_of(server)).collect();
    assert_eq!(speeds, [20.0, 20.0, 20.0, 80.0, 80.0, 80.0]);
}
