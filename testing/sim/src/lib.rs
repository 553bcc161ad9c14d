//! The whole cluster in one thread, under faults drawn from a seed. `docs/internals/testing.md` is the guide.
//!
//! A run starts the real coordinators, chunkservers and clients on the machines of `sim_runtime`. In the *safety
//! phase*, a [`workload`] appends and reads while a [`nemesis`] injects faults. In the [`liveness`] phase that follows,
//! every operation must finish and every chunk be repaired. Some runs then go through a second liveness phase, under a
//! permanent fault, or after a site's power cut or a [`hostile`] client's attacks. The [`promises`] are judged throughout, from what clients
//! were told, from what a [`wiretap`] decodes from the network, and from the disks.

mod catalogs;
mod cluster;
mod damage;
mod durable_state;
mod forgetting;
mod history;
mod hostile;
mod kafka_client;
mod liveness;
mod loss_budget;
pub mod marks;
mod nemesis;
mod node;
mod promises;
mod restore;
mod security;
mod settings;
mod stored;
mod story;
pub mod sweep;
mod wire_state;
mod wiretap;
mod workload;

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use protocol::level::Level;

pub use crate::cluster::{Cluster, QueueFile};
pub use crate::damage::{Place, StoredPiece, StoredReplica};
pub use crate::forgetting::{all_printed_forgets, printed_forgets};
pub use crate::hostile::Attack;
pub use crate::kafka_client::{KafkaClaim, KafkaConnection, Produced};
pub use crate::nemesis::{FIRST_CODED_SEED, Fault, Victim};
pub use crate::node::{Node, Stop};
pub use crate::security::FIRST_SECURED_SEED;
pub use crate::settings::Settings;
pub use crate::stored::StoredCluster;
pub use crate::story::Story;
pub use crate::wiretap::{RequestTap, Sent};
pub use crate::workload::ScriptedReader;

/// The billion seeds from this one on have Kafka's groups and administrators, and some of them are secured.
pub const FIRST_KAFKA_SEED: u64 = 3_000_000_000;
/// The billion seeds from this one on have disks that are swapped, or open late.
pub const FIRST_MOVED_DISK_SEED: u64 = 4_000_000_000;
/// The seeds from this one on restore a backup beside trims, snapshots and coding.
pub const FIRST_RESTORE_SEED: u64 = 5_000_000_000;

/// What a run that kept every promise did.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Report {
    /// A hash of the run, which differs if any task ran at another time, or sent or wrote another byte.
    pub trace: u64,
    pub time: Duration,
    pub steps: u64,
    pub acknowledged: u64,
    pub coverage: BTreeMap<&'static str, u64>,
}

/// Runs one seed, and panics if a promise or an invariant is broken. `logs` is a filter such as `debug`.
pub fn run(seed: u64, logs: Option<&str>) -> Report {
    let logs = logs.map(str::to_owned);
    sim_runtime::run(seed, move |world| async move {
        if let Some(filter) = logs {
            world.show_logs(&filter);
        }
        let mut settings = Settings::draw(world.random());
        if (FIRST_CODED_SEED..FIRST_KAFKA_SEED).contains(&seed) {
            settings.add_servers_for_coding(world.random());
        }
        if (FIRST_SECURED_SEED..FIRST_CODED_SEED).contains(&seed) || seed % 16 == 15 {
            settings.secure(world.random());
        }
        settings.consumers_per_client = (seed / 3 % 3) as usize;
        if seed % 3 == 2 || seed % 6 == 4 {
            let old_levels = u64::from(Level::NEWEST.0 - Level::OLDEST_RUNNING.0);
            settings.cluster.level = Level(Level::OLDEST_RUNNING.0 + (seed / 18 % old_levels) as u8).into();
        }
        settings.has_log_devices = seed % 6 == 1;
        settings.has_kafka = seed % 5 == 3 && !settings.secured;
        if (FIRST_KAFKA_SEED..FIRST_MOVED_DISK_SEED).contains(&seed) {
            settings.add_kafka_groups();
            if seed % 4 == 1 {
                settings.secure(world.random());
            }
        }
        settings.moves_disks = (FIRST_MOVED_DISK_SEED..FIRST_RESTORE_SEED).contains(&seed);
        settings.restores_backup = seed >= FIRST_RESTORE_SEED;
        if settings.restores_backup && seed % 5 < 2 {
            settings.add_servers_for_coding(world.random());
        }
        let cluster = Cluster::start(&world, settings).await;
        if cluster.settings.restores_backup {
            cluster.run_through_a_restore().await;
        } else {
            run_through_faults(&cluster).await;
        }
        let acknowledged = cluster.history.borrow().acknowledged_count;
        Report {
            trace: world.trace(),
            time: world.now(),
            steps: world.steps(),
            acknowledged,
            coverage: world.coverage(),
        }
    })
}

async fn run_through_faults(cluster: &Rc<Cluster>) {
    cluster.keep_checking_levels();
    cluster.keep_checking_numbers();
    workload::start(cluster);
    nemesis::run_safety_phase(cluster).await;
    cluster.run_liveness_phase().await;
    let random = cluster.random();
    if random.one_in(if cluster.settings.secured { 2 } else { 8 }) {
        let mut attacks = Attack::ALL.to_vec();
        random.shuffle(&mut attacks);
        attacks.truncate(random.spread(1..=4));
        cluster.run_under_attack(attacks).await;
    } else if random.one_in(4) {
        cluster.run_with_permanent_faults(nemesis::permanent::draw(cluster)).await;
    } else if random.one_in(5) {
        cluster.run_without_some_coordinators().await;
    } else if random.one_in(4) {
        cluster.run_through_a_site_power_cut().await;
    }
    cluster.expect_no_alarm();
    let may_lose_history = cluster.permanent_faults.borrow().is_empty();
    if may_lose_history && random.one_in(3) {
        cluster.run_on_old_images().await;
    } else if may_lose_history && cluster.settings.codes_chunks && random.one_in(2) {
        cluster.run_from_a_backup_of_other_forms().await;
    }
}
