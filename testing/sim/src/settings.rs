//! A run's settings, drawn from its seed. Limits shrink at random, so that a few kilobytes reach the code that
//! terabytes would.

use std::time::Duration;

use protocol::ChunkSize;
use protocol::messages::width::WidthLimits;
use sim_runtime::{Conditions, DiskLatency, Random};

/// Longer than any run.
pub(crate) const NEVER: Duration = Duration::from_secs(24 * 60 * 60);

/// About one seed in 64 has chunks with room for the largest record.
const LARGE_CHUNK_BYTES: usize = 4 << 20;

/// In a third of the seeds, a Kafka port has memory for only this many chunks.
const SCARCE_KAFKA_CHUNKS: usize = 16;

#[derive(Clone, Debug)]
pub struct Settings {
    pub coordinators: usize,
    pub disks_by_server: Vec<usize>,
    /// Each server has a further disk, for the logs of the others.
    pub has_log_devices: bool,
    /// Each start of such a server draws its `--log-dir` from these directories of that disk.
    pub log_dirs: &'static [&'static str],
    pub racks: usize,
    pub clients: usize,
    pub files: usize,

    pub cluster: coordinator::Settings,
    pub coordinator: coordinator::Config,
    pub chunkserver: chunkserver::Config,
    pub client: client::Config,
    pub network: Conditions,
    pub disk: DiskLatency,
    /// Zero for flash.
    pub seek_time: Duration,

    pub writers_per_client: usize,
    pub readers_per_client: usize,
    pub consumers_per_client: usize,
    /// Each client's machine also runs a gateway's Kafka port, and as many Kafka producers as writers.
    pub has_kafka: bool,
    /// Kafka's groups consume, an administrator adds partitions and deletes records, and more faults hit the gateways.
    pub has_kafka_groups: bool,
    pub kafka_memory_bytes: usize,
    /// The most bytes in a record, and the most records in a burst.
    pub record_bytes: usize,
    pub burst_records: usize,
    /// The mean time between a writer's bursts.
    pub burst_interval: Duration,

    pub safety_phase_duration: Duration,
    pub nemesis_tasks: usize,
    /// The files' first limits on width. In the safety phase an operator keeps changing them, and never above this
    /// maximum. `None` leaves the defaults.
    pub width_limits: Option<WidthLimits>,
    /// Nodes have roles, and the workload has a token.
    pub secured: bool,
    /// In the safety phase an operator turns erasure coding on, and then keeps changing the rules.
    pub codes_chunks: bool,
    /// Disks are swapped and open late, and no server loses data.
    pub moves_disks: bool,
    /// The run is about a restore. It has its own workload and checks, since the others assume one history.
    pub restores_backup: bool,
    /// The nodes start on the disks of this [`StoredCluster`](crate::StoredCluster). The wiretap hasn't seen those being written, so
    /// it judges only new appends.
    pub stored: Option<&'static str>,
}

impl Settings {
    /// Six servers and three coordinators as they are shipped, with one file and no workload, for a script.
    /// Each record has a frame of its own and is sent at once, so that the script knows where and when it lands.
    pub fn plain(chunk_bytes: u32) -> Self {
        let chunk_size = ChunkSize::try_from(chunk_bytes).expect("it is a chunk size");
        let mut chunkserver = chunkserver::Config::default();
        // The liveness phase waits for every idle lease to end, and ten idle minutes are costly to simulate.
        chunkserver.replication.quiet_idle_timeout = chunkserver.replication.idle_timeout * 9 / 8;
        Self {
            coordinators: 3,
            disks_by_server: vec![1; 6],
            has_log_devices: false,
            log_dirs: &["a", "a", "a", "b"],
            racks: 3,
            clients: 0,
            files: 1,
            cluster: coordinator::Settings { chunk_size, ..coordinator::Settings::default() },
            coordinator: coordinator::Config::default(),
            chunkserver,
            client: client::Config { pack_bytes: 0, ..client::Config::default() },
            network: Conditions::default(),
            disk: DiskLatency::default(),
            seek_time: Duration::ZERO,
            writers_per_client: 0,
            readers_per_client: 0,
            consumers_per_client: 0,
            has_kafka: false,
            has_kafka_groups: false,
            kafka_memory_bytes: kafka::Config::default().memory_bytes,
            record_bytes: 1,
            burst_records: 1,
            burst_interval: Duration::ZERO,
            safety_phase_duration: Duration::ZERO,
            nemesis_tasks: 0,
            width_limits: None,
            secured: false,
            codes_chunks: false,
            moves_disks: false,
            restores_backup: false,
            stored: None,
        }
    }

    pub fn draw(random: &Random) -> Self {
        let randomizer = ConfigRandomizer(random);
        let chunk_bytes = match random.spread(256..=32 << 10) {
            bytes if bytes.is_multiple_of(64) => LARGE_CHUNK_BYTES,
            bytes => bytes,
        };
        let mut settings = Self {
            coordinators: *random.pick(&[3, 3, 5]),
            disks_by_server: (0..random.between(3..=8)).map(|_| *random.pick(&[1, 1, 1, 2])).collect(),
            racks: random.between(1..=4),
            clients: random.between(1..=3),
            files: *random.pick(&[1, 1, 2, 3]),
            kafka_memory_bytes: chunk_bytes
                * if chunk_bytes.is_multiple_of(3) { SCARCE_KAFKA_CHUNKS } else { 4096 },
            network: Conditions {
                latency: Duration::from_micros(20)..=randomizer.time_us(100, 10_000),
                window_bytes: random.spread(2 << 10..=1 << 20),
                partial_one_in: random.spread(4..=1000),
            },
            disk: DiskLatency {
                call: Duration::from_micros(2)..=randomizer.time_us(10, 1000),
                sync: Duration::from_micros(50)..=randomizer.time_us(500, 30_000),
            },
            seek_time: Duration::from_micros(*random.pick(&[0, 2500])),
            writers_per_client: random.between(1..=3),
            readers_per_client: random.between(1..=2),
            consumers_per_client: 0,
            burst_records: random.spread(1..=12),
            burst_interval: randomizer.time_ms(150, 1500),
            safety_phase_duration: randomizer.time_ms(4000, 16_000),
            nemesis_tasks: random.between(1..=3),
            width_limits: (!random.one_in(4)).then(|| randomizer.width_limits()),
            ..Self::plain(chunk_bytes as u32)
        };
        let most_record_bytes = settings.cluster.chunk_size.max_record_bytes();
        settings.record_bytes = (most_record_bytes / *random.pick(&[1, 4, 16, 64])).max(1);
        if chunk_bytes == LARGE_CHUNK_BYTES {
            // Only a few of its records are large, and the network must carry one within the timeouts.
            settings.record_bytes /= 64;
            settings.network.window_bytes = 1 << 20;
        }
        settings.cluster.lease_duration = randomizer.time_ms(1500, 5000);
        settings.cluster.repair_delay = randomizer.time_ms(200, 10_000);
        settings.cluster.trash_retention = randomizer.time_ms(200, 10_000);
        randomizer.vary_coordinator(&mut settings.coordinator, settings.cluster.lease_duration, chunk_bytes);
        randomizer.vary_balance(&mut settings.coordinator.balance);
        randomizer.vary_repair(&mut settings.coordinator.repair);
        randomizer.vary_consensus(&mut settings.coordinator.consensus);
        randomizer.vary_chunkserver(&mut settings.chunkserver, chunk_bytes);
        randomizer.vary_store(&mut settings.chunkserver.store, chunk_bytes);
        randomizer.vary_client(&mut settings.client, chunk_bytes);
        settings
    }

    /// Leaves the twelve servers that coding needs even if two are destroyed, and time for chunks to be coded under faults.
    pub fn add_servers_for_coding(&mut self, random: &Random) {
        self.codes_chunks = true;
        self.disks_by_server.resize(14, 1);
        self.racks = random.between(4..=7);
        self.safety_phase_duration += Duration::from_secs(8);
    }

    /// Leaves a group another gateway to move to, and time for sessions to expire.
    pub fn add_kafka_groups(&mut self) {
        self.has_kafka = true;
        self.has_kafka_groups = true;
        self.clients = self.clients.max(2);
        self.safety_phase_duration += Duration::from_secs(16);
    }

    pub(crate) fn is_kafka_short_of_memory(&self) -> bool {
        self.kafka_memory_bytes <= SCARCE_KAFKA_CHUNKS * self.cluster.chunk_size.bytes() as usize
    }

    pub fn secure(&mut self, random: &Random) {
        self.secured = true;
        self.coordinator.file_token_lifetime = ConfigRandomizer(random).time_ms(1000, 20_000);
    }
}

struct ConfigRandomizer<'a>(&'a Random);

impl ConfigRandomizer<'_> {
    fn width_limits(&self) -> WidthLimits {
        let max = *self.0.pick(&[2, 2, 3, 3, 4, 8, 16]);
        WidthLimits { min: self.0.between(1..=max) as u32, max: max as u32 }
    }

    fn vary_coordinator(
        &self,
        config: &mut coordinator::Config,
        lease_duration: Duration,
        chunk_bytes: usize,
    ) {
        config.heartbeat_interval = lease_duration / self.0.between(4..=8) as u32;
        config.heartbeat_timeout = config.heartbeat_interval * self.0.between(3..=6) as u32;
        config.backoff_max = self.time_ms(2000, 10_000);
        self.vary_ms(&mut config.progress_interval, 10, 1000);
        self.vary(&mut config.chunk_allowance_bytes, chunk_bytes, 64 * chunk_bytes);
        self.vary_ms(&mut config.lease_age_max, 300, 10_000);
        self.vary_ms(&mut config.notify_timeout, 100, 1000);
        self.vary_ms(&mut config.hand_over_timeout, 100, 5000);
        self.vary_ms(&mut config.early_close_delay_max, 1, 1000);
        self.vary_ms(&mut config.seal_delay_max, 1, 500);
        if self.0.one_in(4) {
            config.third_disk_timeout = Some(self.time_ms(100, 3000));
        }
        self.vary_ms(&mut config.backoff_min, 100, 1000);
        self.vary(&mut config.reserve_bytes, 1, 4096);
        self.vary(&mut config.entries_per_page, 1, 4);
        self.vary(&mut config.chunks_per_layout, 1, 16);
    }

    /// A run's files take a few kilobytes a second at most, which as shipped would never count as busy.
    fn vary_balance(&self, config: &mut coordinator::balance::Config) {
        if self.0.one_in(2) {
            config.split_rate_min = self.0.spread(1..=10_000) as u64;
            config.delay_floor = self.time_ms(1, 10);
            config.split_interval = self.time_ms(1, 2000);
            config.narrow_delay = self.time_ms(300, 10_000);
        }
    }

    fn vary_repair(&self, config: &mut coordinator::RepairConfig) {
        config.audit_interval = self.time_ms(2000, 30_000);
        // Small replicas count as 64 KiB each, and scrubbing them at the usual pace would be most of a run.
        config.scrub_bytes_per_second = self.0.spread(4 << 20..=64 << 20) as u64;
        self.vary_ms(&mut config.tick_interval, 100, 1000);
        self.vary_ms(&mut config.request_timeout, 1000, 20_000);
        self.vary_ms(&mut config.finalize_delay, 1, 300);
        self.vary_ms(&mut config.adopt_timeout, 1, 1000);
        self.vary_ms(&mut config.retry_interval, 1000, 4000);
        self.vary_ms(&mut config.rediscovery_timeout, 500, 15_000);
        self.vary(&mut config.copies_per_disk_max, 1, 4);
        self.vary(&mut config.concurrent_copies_max, 1, 8);
        self.vary(&mut config.queued_chunks_max, 8, 64);
        self.vary(&mut config.concurrent_audits_max, 1, 8);
        self.vary(&mut config.chunks_per_entry, 1, 8);
    }

    fn vary_consensus(&self, config: &mut consensus::Config) {
        self.vary(&mut config.old_images_tolerated, 1, 1);
        self.vary_ms(&mut config.reply_lifetime, 1000, 4000);
        config.demotion_timeout = if self.0.one_in(2) { self.time_ms(2000, 10_000) } else { NEVER };
        self.vary(&mut config.snapshot_after_bytes, 500, 20_000);
        if self.0.one_in(4) {
            config.log_bytes_max = 12 * config.snapshot_after_bytes.max(2000);
        }
        self.vary_ms(&mut config.scrub_interval, 1000, 10_000);
        self.vary(&mut config.snapshot_layers, 1, 4);
        self.vary(&mut config.segment_bytes, 200, 10_000);
        self.vary(&mut config.piece_bytes, 200, 4000);
    }

    fn vary_chunkserver(&self, config: &mut chunkserver::Config, chunk_bytes: usize) {
        let replication = &mut config.replication;
        replication.idle_timeout = self.time_ms(300, 5000);
        replication.quiet_idle_timeout = 4 * replication.idle_timeout;
        self.vary_ms(
            &mut replication.successor_idle_timeout,
            10,
            replication.idle_timeout.as_millis() as u64,
        );
        self.vary(&mut replication.batch_bytes, 1, chunk_bytes);
        self.vary(&mut replication.batches_in_flight, 1, 8);
        self.vary(&mut replication.eager_bytes, 1, chunk_bytes / 8);
        self.vary(&mut replication.backlog_bytes, 12, chunk_bytes / 2);
        self.vary(&mut replication.writer_table_entries, 8, 200);
        self.vary(&mut replication.marked_frames, 1, 200);
        self.vary(&mut replication.marked_frames_per_token, 1, 200);
        self.vary_ms(&mut replication.window_closing_delay, 1, 3000);
        if self.0.one_in(2) {
            config.turns =
                chunkserver::TurnLimits { frames_per_second_min: 4, turns_per_frame_min: 1, ..config.turns };
        }
        self.vary(&mut config.primary_queue_bytes, 100, 4 * chunk_bytes);
        self.vary(&mut config.secondary_queue_bytes, 100, 4 * chunk_bytes);
        self.vary_ms(&mut config.keepalive_interval, 100, 500);
        self.vary_ms(&mut config.silence_timeout, 100, 2000);
        self.vary_ms(&mut config.connection_timeout, 1000, 10_000);
        self.vary(&mut config.copies_at_once, 1, 4);
        self.vary(&mut config.copy_piece_bytes, chunk_bytes / 8, chunk_bytes);
        self.vary(&mut config.adopts_remembered, 1, 16);
        self.vary(&mut config.listing_items, 1, 16);
    }

    fn vary_store(&self, config: &mut store::Config, chunk_bytes: usize) {
        config.reserve_bytes = self.0.spread(1..=2048) as u64;
        config.segment_bytes = self.0.spread(4096..=2 << 20) as u64;
        self.vary(&mut config.log_bytes, 4096, 1 << 20);
        self.vary(&mut config.log_extents, 1, 100);
        self.vary_ms(&mut config.drain_delay, 50, 5000);
        self.vary_ms(&mut config.idle_timeout, 100, 2000);
        self.vary(&mut config.cache_bytes, 1, 4 * chunk_bytes);
        self.vary(&mut config.transfer_bytes, (chunk_bytes / 32).max(32), chunk_bytes);
        self.vary(&mut config.quarantine_bytes, 1, 4 * chunk_bytes);
        self.vary_ms(&mut config.quarantine_max_age, 100, 10_000);
        self.vary_ms(&mut config.check_interval, 200, 2000);
    }

    fn vary_client(&self, config: &mut client::Config, chunk_bytes: usize) {
        self.vary_ms(&mut config.timeout, 500, 20_000);
        self.vary_ms(&mut config.stall_timeout, 50, 2000);
        self.vary_ms(&mut config.ping_delay, 150, 1500);
        self.vary_ms(&mut config.ping_interval, 300, 3000);
        self.vary_ms(&mut config.silence_timeout, 1000, 8000);
        if !self.0.one_in(8) {
            config.pack_bytes = client::Config::default().pack_bytes;
            self.vary(&mut config.pack_bytes, 1, chunk_bytes);
        }
        self.vary(&mut config.wire_bytes, 1, 4 * chunk_bytes);
        self.vary(&mut config.batch_bytes, 1, chunk_bytes);
        self.vary(&mut config.eager_requests, 1, 4);
        self.vary(&mut config.flood_bytes, 1, chunk_bytes);
        self.vary_ms(&mut config.commit_mark_max_age, 100, 10_000);
        self.vary(&mut config.read_bytes, chunk_bytes / 8, chunk_bytes);
        self.vary(&mut config.reads_ahead, 1, 8);
        self.vary_ms(&mut config.read_timeout, 500, 10_000);
        self.vary_ms(&mut config.hedge_delay, 1, 500);
        self.vary_ms(&mut config.deprioritize_duration, 100, 10_000);
        self.vary(&mut config.locate_chunks, 1, 16);
        self.vary_ms(&mut config.finalize_timeout, 100, 3000);
        // Far too short for the writers, so that a trim to a cursor does drop chunks, and some that look-backs want.
        config.resend_window = Duration::from_secs(1);
    }

    /// Draws a limit from `least..=most`, or half the time leaves it as it is shipped.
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
