//! Scenarios drawn from a seed: any faults at all, overlapping freely, within what Tallyfs promises to survive.
//! With an even seed the files are wide, and with a multiple of three the cluster is secured.

use std::fmt::Write as _;

use rand::RngExt;
use rand::seq::IndexedRandom;

use crate::clients::RngStream;

const ONE_SERVER: &[&str] = &["primary:queue:1", "primary:queue:2", "secondary:queue:1", "servers:1"];
const SERVERS: &[&str] =
    &["replicas:queue:1:2", "replicas:queue:1:3", "servers:2", "rack:0", "rack:1", "all_servers"];
const MEMBERS: &[&str] = &["leader", "leader", "follower", "coordinators"];
const PEERS: &[&str] = &["rest", "rest", "coordinators", "clients", "all_servers"];
const RESUMERS: &str =
    "    { name = 'resumers', kind = 'resume', count = 2, files = 'queue', every_s = 0.7 },\n";

struct ScenarioGenerator {
    rng: load::Rng,
    text: String,
    duration_s: f64,
    /// How many more servers, and members, may lose what is on their disks.
    losses_left: [u32; 2],
    labels: u32,
}

pub fn scenario(seed: u64, duration_s: f64) -> String {
    let mut generator = ScenarioGenerator {
        rng: RngStream::Mix.rng(seed, 0, 0),
        text: String::new(),
        duration_s,
        losses_left: [2, 1],
        labels: 0,
    };
    generator.load(seed);
    // The last seconds are left clear, so that a fault that has to wait for its target still finds one.
    let mut at_s = 1.0;
    while at_s < duration_s - 4.0 {
        let for_s = generator.rng.random_range(0.2..(duration_s - 3.5 - at_s).min(4.0));
        generator.fault(at_s, for_s);
        at_s += generator.rng.random_range(0.1..2.5);
    }
    generator.add_disk_and_endless_faults(seed);
    generator.text
}

/// Limits that make the files split and merge. This has a stream of its own, so that a seed keeps its faults.
fn width_steps(seed: u64, duration_s: f64) -> String {
    let mut rng = RngStream::Mix.rng(seed, 2, 0);
    let mut steps = Vec::new();
    let mut at_s = 0.0;
    while at_s < duration_s - 4.0 {
        let min = rng.random_range(1..=5);
        steps.push(format!("[{at_s:.2}, {min}, {}]", min + rng.random_range(0..2)));
        at_s += rng.random_range(0.3..4.0);
    }
    format!(", width_steps = [{}]", steps.join(", "))
}

impl ScenarioGenerator {
    fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        *choices.choose(&mut self.rng).expect("there are choices")
    }

    fn load(&mut self, seed: u64) {
        let (servers, coordinators, chunk_mib) =
            (self.pick(&[6, 6, 9]), self.pick(&[3, 5, 5]), self.pick(&[1, 4, 4]));
        let (repair_delay_s, duration_s) = (self.pick(&[1, 3, 60]), self.duration_s);
        let quiet_s = duration_s - 2.0;
        let files = self.pick(&[
            "",
            "",
            ", reshuffle_at_s = [5]",
            ", rotate_every_s = 4, keep_generations = 2, keep_trash = true",
        ]);
        let (in_flight, pick) = (self.pick(&[1, 4, 32]), self.pick(&["fixed", "per_record"]));
        let arrival = self.pick(&[
            "\"poisson\"",
            "\"onoff\"\non_ms = 100\noff_ms = 400",
            "\"tick\"\ntick_ms = 250\njitter_ms = 20",
        ]);
        let (is_wide, is_secured) = (seed.is_multiple_of(2), seed.is_multiple_of(3));
        let widths = if is_wide { width_steps(seed, duration_s) } else { String::new() };
        let resumers = if is_wide { RESUMERS } else { "" };
        self.text = format!(
            r#"name = "mix-{seed}"
about = "Faults drawn from a seed."
seed = {seed}
duration_s = {duration_s}
settle_s = 12
cluster = {{ servers = {servers}, racks = 3, coordinators = {coordinators}, chunk_mib = {chunk_mib}, repair_delay_s = {repair_delay_s}, secure = {is_secured} }}
files = [{{ name = "queue", count = 4, zipf_s = 1{files}{widths} }}]
readers = [
    {{ name = "tails", kind = "tail", count = 4, files = "queue" }},
    {{ name = "late-tails", kind = "tail", count = 2, files = "queue", start_s = 3 }},
    {{ name = "scans", kind = "batch", count = 2, files = "queue", loop = true, mb_s = 100 }},
    {{ name = "spots", kind = "spot", count = 2, files = "queue", per_s = 200 }},
{resumers}]
expect = [
    {{ metric = "max_stall_ms", score = true }},
    # Overlapping faults may stop appends for as long as they last. Once they are over, none waits as long as a lease.
    {{ metric = "max_stall_ms", window = [{quiet_s}, {duration_s}], max = 9000 }},
]

[[producers]]
name = "crowd"
count = 100
files = "queue"
pick = "{pick}"
mode = "open"
mb_s = 10
arrival = {arrival}
in_flight = {in_flight}
sizes = [{{ w = 0.9, dist = "lognormal", median_kib = 4, sigma = 1 }}, {{ w = 0.1, dist = "uniform", min_kib = 64, max_kib = 256 }}]
"#
        );
    }

    /// Hung disks, starvation, bad sectors and faults that never end. They have a stream of their own, so that a seed
    /// keeps the faults that it draws from the first.
    fn add_disk_and_endless_faults(&mut self, seed: u64) {
        self.rng = RngStream::Mix.rng(seed, 1, 0);
        for _ in 0..(self.duration_s / 5.0) as usize {
            let (node, at_s) = (self.any_node(), self.rng.random_range(1.0..self.duration_s - 4.0));
            let lasts =
                format!("for_s = {:.2}", self.rng.random_range(0.2..(self.duration_s - 3.5 - at_s).min(4.0)));
            match self.rng.random_range(0..3) {
                0 => self.add(at_s, "hang_disk", node, &lasts),
                1 => {
                    let cpu_pct = self.pick(&[2, 10, 50]);
                    self.add(at_s, "starve", node, &format!("{lasts}\ncpu_pct = {cpu_pct}"));
                }
                _ => {
                    if let Some((target, _)) = self.spend_loss() {
                        self.add(at_s, "bad_sector", target, "chunks = 2\nforever = true");
                    }
                }
            }
        }
        // Last of all, since a fault waits for a node that is free. Only a server, as a member may have lost its disk.
        if self.losses_left[0] > 0 && self.rng.random_bool(0.5) {
            let kind = self.pick(&["kill", "pause", "partition", "power_loss", "hang_disk", "disk_full"]);
            let server = self.pick(ONE_SERVER);
            self.add(self.duration_s - 2.0, kind, server, "forever = true");
        }
    }

    fn any_node(&mut self) -> &'static str {
        let kind = self.pick(&[ONE_SERVER, ONE_SERVER, SERVERS, MEMBERS]);
        self.pick(kind)
    }

    fn add(&mut self, at_s: f64, kind: &str, target: &str, rest: &str) {
        _ = write!(
            self.text,
            "\n[[faults]]\nat_s = {at_s:.2}\ndo = \"{kind}\"\ntarget = \"{target}\"\n{rest}\n"
        );
    }

    fn fault(&mut self, at_s: f64, for_s: f64) {
        let (node, server, lasts) = (self.any_node(), self.pick(ONE_SERVER), format!("for_s = {for_s:.2}"));
        let (kind, target, settings) = match self.rng.random_range(0..16) {
            0..=2 => ("kill", node, String::new()),
            3..=4 => ("pause", node, String::new()),
            5..=7 => {
                let (peer, direction) = (self.pick(PEERS), self.pick(&["both", "both", "in", "out"]));
                let peer = if peer == node { "rest" } else { peer };
                ("partition", node, format!("\npeer = \"{peer}\"\ndirection = \"{direction}\""))
            }
            8 => ("power_loss", node, String::new()),
            9 => ("slow_disk", node, format!("\nsync_ms = {}", self.pick(&[20, 200, 1500]))),
            10 => (
                "lossy",
                node,
                format!("\nloss_pct = {}\ndelay_ms = {}", self.pick(&[1, 5, 20]), self.pick(&[0, 5, 50])),
            ),
            11 => ("disk_full", server, String::new()),
            12 => ("clock_step", node, format!("\nby_s = {}", self.pick(&[-86400, -30, 30, 86400]))),
            13 => (self.pick(&["kill", "pause"]), "producers:crowd:10", String::new()),
            _ => return self.loss(at_s, for_s),
        };
        self.add(at_s, kind, target, &(lasts + &settings));
    }

    /// Takes one disk out of the budget of losses: two servers' disks, since a chunk may lose two replicas, and one
    /// coordinator's. Gives a target that may still lose its disk, and whether it is a member.
    fn spend_loss(&mut self) -> Option<(&'static str, bool)> {
        let of_member = self.rng.random_bool(0.3);
        let target = if of_member { self.pick(&["leader", "follower"]) } else { self.pick(ONE_SERVER) };
        let left = &mut self.losses_left[usize::from(of_member)];
        *left = left.checked_sub(1)?;
        Some((target, of_member))
    }

    fn loss(&mut self, at_s: f64, for_s: f64) {
        let Some((target, of_member)) = self.spend_loss() else {
            return self.add(at_s, "drop_cache", "all_servers", "");
        };
        let (lasts, half) = (format!("for_s = {for_s:.2}"), format!("for_s = {:.2}", for_s / 2.0));
        match self.rng.random_range(0..3) {
            0 if !of_member => self.add(at_s, "corrupt", target, "chunks = 2"),
            0 | 1 => self.add(at_s, "wipe", target, &lasts),
            _ => {
                self.labels += 1;
                self.add(at_s, "snapshot", target, &format!("label = \"image{}\"", self.labels));
                self.add(at_s + for_s / 2.0, "restore", &format!("@image{}", self.labels), &half);
            }
        }
    }
}
