//! The shape of a run. Limits shrink at random, so that a few kilobytes reach what terabytes would.

use std::time::Duration;

use protocol::ChunkSize;
use world::{Conditions, Pace, Random};

/// Longer than any run.
pub(crate) const NEVER: Duration = Duration::from_secs(24 * 60 * 60);

#[derive(Clone, Debug)]
pub struct Settings {
    pub coordinators: usize,
    pub disks_by_server: Vec<usize>,
    pub racks: usize,
    pub clients: usize,
    pub files: usize,

    pub cluster: coordinator::Settings,
    pub coordinator: coordinator::Tuning,
    pub chunkserver: chunkserver::Tuning,
    pub client: client::Tuning,
    pub network: Conditions,
    pub disk: Pace,

    pub writers_per_client: usize,
    pub readers_per_client: usize,
    /// The most in a record, and in a burst.
    pub record_bytes: usize,
    pub burst_records: usize,
    /// Between a writer's bursts, on average.
    pub rest_time: Duration,

    pub storm_time: Duration,
    pub troublemakers: usize,
    /// Nodes have roles, and the workload has a token.
    pub secured: bool,
}

impl Settings {
    /// Six servers and three coordinators as they are shipped, with one file and no workload, for a script.
    pub fn plain(chunk_bytes: u32) -> Self {
        let chunk_size = ChunkSize::try_from(chunk_bytes).expect("it is a chunk size");
        Self {
            coordinators: 3,
            disks_by_server: vec![1; 6],
            racks: 3,
            clients: 0,
            files: 1,
            cluster: coordinator::Settings { chunk_size, ..coordinator::Settings::default() },
            coordinator: coordinator::Tuning::default(),
            chunkserver: chunkserver::Tuning::default(),
            client: client::Tuning::default(),
            network: Conditions::default(),
            disk: Pace::default(),
            writers_per_client: 0,
            readers_per_client: 0,
            record_bytes: 1,
            burst_records: 1,
            rest_time: Duration::ZERO,
            storm_time: Duration::ZERO,
            troublemakers: 0,
            secured: false,
        }
    }

    pub fn draw(random: &Random) -> Self {
        let dice = Dice(random);
        let chunk_bytes = random.spread(256..=32 << 10);
        let mut settings = Self {
            coordinators: *random.pick(&[3, 3, 5]),
            disks_by_server: (0..random.between(3..=8)).map(|_| *random.pick(&[1, 1, 1, 2])).collect(),
            racks: random.between(1..=4),
            clients: random.between(1..=3),
            files: *random.pick(&[1, 1, 2, 3]),
            network: Conditions {
                latency: Duration::from_micros(20)..=dice.time_us(100, 10_000),
                window_bytes: random.spread(2 << 10..=1 << 20),
                partial_one_in: random.spread(4..=1000),
            },
            disk: Pace {
                call: Duration::from_micros(2)..=dice.time_us(10, 1000),
                sync: Duration::from_micros(50)..=dice.time_us(500, 30_000),
            },
            writers_per_client: random.between(1..=3),
            readers_per_client: random.between(1..=2),
            burst_records: random.spread(1..=12),
            rest_time: dice.time_ms(150, 1500),
            storm_time: dice.time_ms(4000, 16_000),
            troublemakers: random.between(1..=3),
            ..Self::plain(chunk_bytes as u32)
        };
        let most_record_bytes = settings.cluster.chunk_size.max_record_bytes();
        settings.record_bytes = (most_record_bytes / *random.pick(&[1, 4, 16, 64])).max(1);
        settings.cluster.lease_time = dice.time_ms(1500, 5000);
        settings.cluster.repair_delay = dice.time_ms(200, 10_000);
        settings.cluster.trash_time = dice.time_ms(200, 10_000);
        dice.tune_coordinator(&mut settings.coordinator, settings.cluster.lease_time, chunk_bytes);
        dice.tune_repair(&mut settings.coordinator.repair);
        dice.tune_consensus(&mut settings.coordinator.consensus);
        dice.tune_chunkserver(&mut settings.chunkserver, chunk_bytes);
        dice.tune_store(&mut settings.chunkserver.store, chunk_bytes);
        dice.tune_client(&mut settings.client, chunk_bytes);
        settings
    }

    pub fn secure(&mut self, random: &Random) {
        self.secured = true;
        self.coordinator.file_token_lifetime = Dice(random).time_ms(1000, 20_000);
    }
}

struct Dice<'a>(&'a Random);

impl Dice<'_> {
    fn tune_coordinator(&self, tuning: &mut coordinator::Tuning, lease_time: Duration, chunk_bytes: usize) {
        tuning.heartbeat_interval = lease_time / self.0.between(4..=8) as u32;
        tuning.missing_time = tuning.heartbeat_interval * self.0.between(3..=6) as u32;
        tuning.longest_backoff = self.time_ms(2000, 10_000);
        self.vary_ms(&mut tuning.progress_interval, 10, 1000);
        self.vary(&mut tuning.reach_bytes, chunk_bytes, 64 * chunk_bytes);
        self.vary_ms(&mut tuning.tenure, 300, 10_000);
        self.vary_ms(&mut tuning.notify_timeout, 100, 1000);
        self.vary_ms(&mut tuning.hand_over_time, 100, 5000);
        self.vary(&mut tuning.swamped_bytes, 1, 1000);
        self.vary_ms(&mut tuning.witness_time, 1, 500);
        self.vary_ms(&mut tuning.first_backoff, 100, 1000);
        self.vary(&mut tuning.reserve_bytes, 1, 4096);
        self.vary(&mut tuning.entries_per_page, 1, 4);
        self.vary(&mut tuning.chunks_per_layout, 1, 16);
        self.vary(&mut tuning.look_ups_at_once, 2, 16);
    }

    fn tune_repair(&self, tuning: &mut coordinator::RepairTuning) {
        tuning.audit_interval = self.time_ms(2000, 30_000);
        // Small replicas count as 64 KiB each, and scrubbing them at the usual pace would be most of a run.
        tuning.scrub_bytes_per_second = self.0.spread(4 << 20..=64 << 20) as u64;
        self.vary_ms(&mut tuning.tick, 100, 1000);
        self.vary_ms(&mut tuning.order_time, 1000, 20_000);
        self.vary_ms(&mut tuning.head_start, 1, 300);
        self.vary_ms(&mut tuning.adopt_patience, 1, 1000);
        self.vary_ms(&mut tuning.retry_time, 1000, 4000);
        self.vary_ms(&mut tuning.roll_call_time, 500, 15_000);
        self.vary(&mut tuning.copies_per_disk, 1, 4);
        self.vary(&mut tuning.copies_at_once, 1, 8);
        self.vary(&mut tuning.queued_chunks, 8, 64);
        self.vary(&mut tuning.audits_at_once, 1, 8);
        self.vary(&mut tuning.chunks_per_entry, 1, 8);
    }

    fn tune_consensus(&self, tuning: &mut consensus::Tuning) {
        self.vary(&mut tuning.old_images_tolerated, 1, 1);
        self.vary_ms(&mut tuning.answer_life, 1000, 4000);
        tuning.demote_after = if self.0.one_in(2) { self.time_ms(2000, 10_000) } else { NEVER };
        self.vary(&mut tuning.snapshot_after_bytes, 500, 20_000);
        self.vary_ms(&mut tuning.scrub_interval, 1000, 10_000);
        self.vary(&mut tuning.snapshot_layers, 1, 4);
        self.vary(&mut tuning.segment_bytes, 200, 10_000);
        self.vary(&mut tuning.piece_bytes, 200, 4000);
    }

    fn tune_chunkserver(&self, tuning: &mut chunkserver::Tuning, chunk_bytes: usize) {
        tuning.idle_time = self.time_ms(300, 5000);
        self.vary_ms(&mut tuning.lull_time, 10, tuning.idle_time.as_millis() as u64);
        self.vary(&mut tuning.batch_bytes, 1, chunk_bytes);
        self.vary(&mut tuning.batches_in_flight, 1, 8);
        self.vary(&mut tuning.eager_bytes, 1, chunk_bytes / 8);
        self.vary(&mut tuning.lease_queue_bytes, 100, 4 * chunk_bytes);
        self.vary(&mut tuning.primary_queue_bytes, 100, 4 * chunk_bytes);
        self.vary(&mut tuning.own_queue_bytes, 1, chunk_bytes);
        self.vary(&mut tuning.secondary_queue_bytes, 100, 4 * chunk_bytes);
        self.vary(&mut tuning.writer_table_entries, 8, 200);
        self.vary_ms(&mut tuning.keepalive_interval, 100, 500);
        self.vary_ms(&mut tuning.silence_time, 100, 2000);
        self.vary_ms(&mut tuning.slow_time, 100, 2000);
        self.vary_ms(&mut tuning.stuck_time, 1000, 10_000);
        self.vary(&mut tuning.copies_at_once, 1, 4);
        self.vary(&mut tuning.copy_piece_bytes, chunk_bytes / 8, chunk_bytes);
        self.vary(&mut tuning.claims_remembered, 1, 16);
        self.vary(&mut tuning.listing_items, 1, 16);
    }

    fn tune_store(&self, tuning: &mut store::Tuning, chunk_bytes: usize) {
        tuning.reserve_bytes = self.0.spread(1..=2048) as u64;
        tuning.bad_sector_timeout = Duration::from_secs(20);
        self.vary(&mut tuning.concurrent_syncs, 1, 4);
        self.vary(&mut tuning.least_window_syncs, 1, 2);
        self.vary_ms(&mut tuning.window_time, 1, 200);
        self.vary(&mut tuning.least_window_bytes, 100, 4 * chunk_bytes);
        self.vary(&mut tuning.journal_below_bytes, 1, chunk_bytes);
        tuning.journal_segment_bytes = self.0.spread(4096..=65_536) as u64;
        self.vary_ms(&mut tuning.journal_segment_time, 50, 5000);
        self.vary_ms(&mut tuning.journal_idle_time, 10, 2000);
        self.vary(&mut tuning.concurrent_reads, 1, 4);
        self.vary(&mut tuning.concurrent_scans, 1, 4);
        self.vary(&mut tuning.open_files, 1, 8);
        self.vary_ms(&mut tuning.idle_file_time, 100, 5000);
        self.vary(&mut tuning.scan_piece_bytes, chunk_bytes / 8, chunk_bytes);
        self.vary(&mut tuning.copy_sync_bytes, chunk_bytes / 8, chunk_bytes);
        self.vary(&mut tuning.quarantine_bytes, 1, 4 * chunk_bytes);
        self.vary_ms(&mut tuning.quarantine_time, 100, 10_000);
        self.vary_ms(&mut tuning.check_interval, 200, 2000);
    }

    fn tune_client(&self, tuning: &mut client::Tuning, chunk_bytes: usize) {
        self.vary_ms(&mut tuning.patience, 500, 20_000);
        self.vary_ms(&mut tuning.stall_time, 50, 2000);
        self.vary_ms(&mut tuning.doubt_time, 150, 1500);
        self.vary_ms(&mut tuning.ping_time, 300, 3000);
        self.vary_ms(&mut tuning.silence_time, 1000, 8000);
        self.vary(&mut tuning.wire_bytes, 1, 4 * chunk_bytes);
        self.vary(&mut tuning.batch_bytes, 1, chunk_bytes);
        self.vary(&mut tuning.eager_requests, 1, 4);
        self.vary(&mut tuning.flood_bytes, 1, chunk_bytes);
        self.vary_ms(&mut tuning.mark_time, 100, 10_000);
        self.vary(&mut tuning.read_bytes, chunk_bytes / 8, chunk_bytes);
        self.vary(&mut tuning.reads_ahead, 1, 8);
        self.vary_ms(&mut tuning.read_time, 500, 10_000);
        self.vary_ms(&mut tuning.hedge_time, 1, 500);
        self.vary_ms(&mut tuning.shun_time, 100, 10_000);
        self.vary(&mut tuning.locate_chunks, 1, 16);
        self.vary_ms(&mut tuning.settle_time, 100, 3000);
        self.vary(&mut tuning.remembered_writers, 1, 16);
    }

    /// Half the time, a limit stays as it is shipped.
    fn vary<T: TryFrom<usize, Error: std::fmt::Debug>>(&self, limit: &mut T, least: usize, most: usize) {
        if self.0.one_in(2) {
            *limit = self.0.spread(least..=most).try_into().expect("it is small");
        }
    }

    fn vary_ms(&self, time: &mut Duration, shortest: u64, longest: u64) {
        if self.0.one_in(2) {
            *time = self.time_ms(shortest, longest);
        }
    }

    fn time_ms(&self, shortest: u64, longest: u64) -> Duration {
        self.time_us(shortest * 1000, longest * 1000)
    }

    fn time_us(&self, shortest: u64, longest: u64) -> Duration {
        self.0.time(Duration::from_micros(shortest)..=Duration::from_micros(longest))
    }
}
