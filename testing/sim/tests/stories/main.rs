//! Scripted runs of the whole cluster in simulated time, arranged by subject.

mod absent_coordinators;
mod accepted_losses;
mod buckets;
mod byte_quotas;
mod cloned_disks;
mod coding;
mod coding_beside_appends;
mod coding_repair;
mod consumers;
mod crowded_seals;
mod dead_disks;
mod ended_tokens;
mod exhausted_servers;
mod failover_limits;
mod failover_time;
mod failure_detection;
mod failures;
mod hidden_losses;
mod hung_disks;
mod kafka_groups;
mod kafka_produce;
mod kafka_topics;
mod known_faults;
mod late_changes;
mod leaps;
mod limits;
mod network_faults;
mod numbered_batches;
mod numbered_reads;
mod operators;
mod packs;
mod permanent_faults_and_attacks;
mod readers;
mod repair_beside_appends;
mod replaced_machines;
mod restarts;
mod restored_leases;
mod retry_storms;
mod rolled_back_coordinators;
mod rotten_logs;
mod shared_addresses;
mod slow_sources;
mod snapshots;
mod space;
mod stale_leader_hints;
mod starved_coordinators;
mod times;
mod tokens;
mod traps;
mod true_reports;
mod unreadable_frames;
mod upgrades;
mod witnesses;

/// The system's allocator takes a tenth of a simulated run's time.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;
