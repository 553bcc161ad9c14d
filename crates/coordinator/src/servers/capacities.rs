//! What the leader makes of the capacities that disks report. They are in bytes a second.

use rustc_hash::FxHashMap;

/// What a disk is taken to do while none in the cluster has been measured: a cheap spinning disk's rate.
const CAPACITY_DEFAULT: u64 = 100 << 20;
const CAPACITY_MIN: u64 = 1 << 20;
const CAPACITY_MAX: u64 = 1 << 36;
/// A disk is believed up to this many times the median, so that a false claim can't draw every lease to it.
const CLAIM_FACTOR_MAX: u64 = 8;
/// A disk within this factor of the median is taken to be at it, or the noise in equal disks' estimates would unbalance
/// them.
const NOISE_FACTOR: f64 = 1.3;

/// A machine, and one of its devices. Servers on one machine may share a device, as those of `tallyfs dev` do.
/// The device is `None` until the disk has reported to this leader.
pub type Device = (Machine, Option<u64>);

/// A hash of the host in a server's address.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Machine(pub u64);

/// A summary of the disks that can be given leases.
pub struct Capacities {
    /// `None` while no disk has been measured.
    median: Option<u64>,
    /// A device counts once, however many servers share it.
    pub total: u64,
    pub device_count: u32,
}

impl Capacities {
    /// Takes each disk's device, and the capacity that it reports.
    ///
    /// An unknown device is taken to be another on its machine. A new leader would otherwise see room that may not be
    /// there, and widen files for nothing.
    pub fn new(disks: &[(Device, Option<u64>)]) -> Self {
        let mut reported: Vec<_> = disks.iter().filter_map(|(_, reported)| *reported).collect();
        let middle = reported.len().checked_sub(1).map(|last| *reported.select_nth_unstable(last / 2).1);
        let median = middle.map(|median| median.clamp(CAPACITY_MIN, CAPACITY_MAX));
        let mut capacities = Self { median, total: 0, device_count: 0 };
        let known: FxHashMap<Machine, u64> =
            disks.iter().filter_map(|&((machine, device), _)| Some((machine, device?))).collect();
        let mut by_device = FxHashMap::<Device, u64>::default();
        for &((machine, device), reported) in disks {
            let device = device.or(known.get(&machine).copied());
            let capacity = by_device.entry((machine, device)).or_default();
            *capacity = capacities.believe(reported).max(*capacity);
        }
        capacities.total = by_device.values().sum();
        capacities.device_count = by_device.len() as u32;
        capacities
    }

    /// The capacity to go by for a disk that reports this. One that hasn't been measured is taken to be like its peers.
    pub fn believe(&self, reported: Option<u64>) -> u64 {
        let Some(median) = self.median else { return CAPACITY_DEFAULT };
        let reported = reported.unwrap_or(median).clamp(CAPACITY_MIN, CLAIM_FACTOR_MAX * median);
        let is_typical = (1.0 / NOISE_FACTOR..NOISE_FACTOR).contains(&(reported as f64 / median as f64));
        if is_typical { median } else { reported }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MB: u64 = 1 << 20;

    fn on_own_machines(reported: &[Option<u64>]) -> Capacities {
        Capacities::new(
            &(0..).map(|nth| (Machine(nth), Some(0))).zip(reported.iter().copied()).collect::<Vec<_>>(),
        )
    }

    #[test]
    fn a_disk_that_is_unmeasured_is_taken_to_be_like_its_peers() {
        assert_eq!(on_own_machines(&[None, None]).believe(None), CAPACITY_DEFAULT);
        let capacities = on_own_machines(&[None, Some(30 * MB), Some(40 * MB), Some(90 * MB)]);
        assert_eq!(capacities.believe(None), 40 * MB);
        assert_eq!(capacities.total, 200 * MB);
    }

    #[test]
    fn disks_that_differ_only_by_noise_count_as_equal() {
        let capacities = on_own_machines(&[Some(40 * MB)]);
        assert_eq!([35, 50, 20].map(|it| capacities.believe(Some(it * MB)) / MB), [40, 40, 20]);
    }

    #[test]
    fn the_first_disk_to_be_measured_is_not_compared_with_the_default() {
        let capacities = on_own_machines(&[None, None]);
        assert_eq!(capacities.believe(Some(40 * MB)), capacities.believe(None));
    }

    #[test]
    fn an_absurd_claim_is_cut_down() {
        let capacities = on_own_machines(&[Some(u64::MAX), Some(40 * MB)]);
        assert_eq!(capacities.believe(Some(u64::MAX)), 320 * MB);
        assert_eq!(capacities.believe(Some(0)), CAPACITY_MIN);
        assert!(on_own_machines(&[Some(u64::MAX); 3]).total < u64::MAX / 1_000_000);
    }

    #[test]
    fn a_device_that_servers_share_counts_once() {
        let devices = [(1, 7), (1, 7), (1, 7), (1, 8), (2, 7)];
        let capacities =
            Capacities::new(&devices.map(|(host, device)| ((Machine(host), Some(device)), Some(40 * MB))));
        assert_eq!((capacities.device_count, capacities.total), (3, 120 * MB));
    }

    #[test]
    fn a_disk_that_has_yet_to_report_adds_no_device_to_its_machine() {
        let devices = [(1, None), (1, Some(7)), (1, None), (2, None), (2, None)];
        let capacities = Capacities::new(&devices.map(|(host, device)| ((Machine(host), device), None)));
        assert_eq!(capacities.device_count, 2);
    }
}
