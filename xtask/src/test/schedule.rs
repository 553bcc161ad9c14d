//! When each of the suite's jobs runs, and on which cores.
//!
//! The tests that run in real time take longest, however many cores they have. So what they need is built first, and
//! they start as soon as it is ready. The seeds take the most computing, and fill whatever else leaves idle.

use std::sync::OnceLock;
use std::thread;

use super::cores::{Cores, divide};

/// The cores are divided in these proportions while all three lanes run.
const COMPUTING_SHARE: usize = 3;
const E2E_SHARE: usize = 3;
const INTEROP_SHARE: usize = 2;

/// Jobs that run one after another.
pub type Sequence<'a> = Vec<Box<dyn FnOnce() + Send + 'a>>;

#[derive(Default)]
pub struct Schedule<'a> {
    /// Every lane waits for these.
    pub first_builds: Vec<Sequence<'a>>,
    /// Only `interop` waits for this.
    pub wheel_build: Sequence<'a>,
    /// Only `dist` waits for this.
    pub dist_build: Sequence<'a>,
    /// Only `computing` waits for these.
    pub other_builds: Vec<Sequence<'a>>,
    /// Only `seeds` waits for this.
    pub seeds_build: Sequence<'a>,
    pub e2e: Sequence<'a>,
    pub interop: Sequence<'a>,
    /// It follows `interop`, on the same cores.
    pub dist: Sequence<'a>,
    pub computing: Sequence<'a>,
    pub seeds: Sequence<'a>,
    pub last: Sequence<'a>,
}

/// The cores that each lane can count on.
pub struct Lanes<'a> {
    pub computing: &'a [usize],
    pub e2e: &'a [usize],
    pub interop: &'a [usize],
}

impl<'a> Lanes<'a> {
    pub fn divide(cores: &'a [usize], has_computing: bool, has_e2e: bool, has_interop: bool) -> Self {
        let shares = [(has_computing, COMPUTING_SHARE), (has_e2e, E2E_SHARE), (has_interop, INTEROP_SHARE)];
        let [computing, e2e, interop] =
            divide(cores, shares.map(|(has_work, share)| if has_work { share } else { 0 }));
        Self { computing, e2e, interop }
    }
}

impl Schedule<'_> {
    /// For a small machine: builds everything, and then runs one job at a time.
    pub fn run_in_turn(self) {
        let builds = self.first_builds.into_iter().chain(self.other_builds);
        let builds = builds.chain([self.wheel_build, self.dist_build, self.seeds_build]);
        thread::scope(|scope| builds.for_each(|jobs| drop(scope.spawn(|| run(jobs)))));
        [self.computing, self.seeds, self.e2e, self.interop, self.dist, self.last].into_iter().for_each(run);
    }

    pub fn run_side_by_side(self, cores: &Cores, lanes: &Lanes) {
        let share = |niceness, jobs| {
            rustix::process::nice(niceness).expect("a thread may lower its own priority");
            cores.share(|| run(jobs));
        };
        let build = |niceness, builds: Vec<_>, done: &OnceLock<()>| {
            thread::scope(|scope| {
                builds.into_iter().for_each(|jobs| drop(scope.spawn(move || share(niceness, jobs))))
            });
            done.get_or_init(|| ());
        };
        let reserve = |lane, jobs: Sequence| {
            if !jobs.is_empty() {
                cores.reserve(lane, || run(jobs));
            }
        };
        let [first_built, wheel_built, dist_built, others_built] = [const { OnceLock::new() }; 4];
        thread::scope(|scope| {
            scope.spawn(|| build(0, self.first_builds, &first_built));
            scope.spawn(|| build(4, vec![self.wheel_build], &wheel_built));
            scope.spawn(|| build(7, vec![self.dist_build], &dist_built));
            scope.spawn(|| build(10, self.other_builds, &others_built));
            scope.spawn(|| {
                first_built.wait();
                reserve(lanes.e2e, self.e2e);
            });
            scope.spawn(|| {
                first_built.wait();
                wheel_built.wait();
                reserve(lanes.interop, self.interop);
                dist_built.wait();
                reserve(lanes.interop, self.dist);
            });
            scope.spawn(|| {
                first_built.wait();
                others_built.wait();
                share(0, self.computing);
            });
            scope.spawn(|| {
                share(10, self.seeds_build);
                first_built.wait();
                share(19, self.seeds);
            });
        });
        run(self.last);
    }
}

fn run(jobs: Sequence) {
    jobs.into_iter().for_each(|job| job());
}

#[cfg(test)]
mod tests {
    use std::sync::{Condvar, Mutex};

    use super::*;

    #[derive(Default)]
    struct Ended(Mutex<Vec<&'static str>>, Condvar);

    impl Ended {
        /// A job that can't end until `after` has, so the test hangs if `after` is made to wait for it.
        fn job(&self, name: &'static str, after: Option<&'static str>) -> Sequence<'_> {
            vec![Box::new(move || {
                let is_early = |ended: &mut Vec<_>| after.is_some_and(|after| !ended.contains(&after));
                self.1.wait_while(self.0.lock().unwrap(), is_early).unwrap().push(name);
                self.1.notify_all();
            })]
        }
    }

    #[test]
    fn each_lane_waits_for_its_own_builds_and_no_others() {
        let (cores, ended) = (Cores::available().unwrap(), Ended::default());
        let schedule = Schedule {
            first_builds: vec![ended.job("build", None)],
            e2e: ended.job("e2e", None),
            wheel_build: ended.job("wheel", Some("e2e")),
            interop: ended.job("interop", None),
            other_builds: vec![ended.job("lints", Some("interop"))],
            computing: ended.job("quick", None),
            dist_build: ended.job("packages", Some("quick")),
            dist: ended.job("dist", None),
            seeds_build: ended.job("simulator", Some("dist")),
            seeds: ended.job("seeds", None),
            last: ended.job("marks", None),
        };
        let lane = &cores.all[..1];
        schedule.run_side_by_side(&cores, &Lanes { computing: lane, e2e: lane, interop: lane });
        assert_eq!(
            ended.0.lock().unwrap().join(" "),
            "build e2e wheel interop lints quick packages dist simulator seeds marks"
        );
    }

    #[test]
    fn every_core_is_in_one_lane_and_every_lane_has_two() {
        for count in crate::test::LARGE_MACHINE_CORES..200 {
            let cores = Vec::from_iter(0..count);
            let Lanes { computing, e2e, interop } = Lanes::divide(&cores, true, true, true);
            assert_eq!([computing, e2e, interop].concat(), cores);
            assert!([computing, e2e, interop].iter().all(|lane| lane.len() >= 2));
            assert_eq!(Lanes::divide(&cores, false, true, false).e2e, cores);
        }
    }
}
