//! No command leaves a file keeping less, unless its preview had it ask first.

use std::collections::BTreeMap;

use proptest::prelude::*;
use protocol::level::{Added, Level};
use protocol::messages::housekeeping::{DropPreview, PreviewDrop, Retention, RetentionLimit, SetRetention};
use protocol::messages::kafka_configs::{CLEANUP_POLICY, COMPACT, KafkaConfigs, SetKafkaConfigs};
use protocol::messages::topics::AddPartitions;
use tallyfs_coordinator::catalog::Housekeeping;

use super::*;

const PATHS: [&str; 9] = ["/q", "/q/t", "/q/t/0", "/q/t/1", "/q/t/d", "/q/t/d/0", "/q/f", "/r", "/r/0"];

#[derive(Clone, Debug)]
enum Step {
    Create(&'static str),
    Remove(&'static str),
    Compact(&'static str),
    Grow(&'static str),
    Retain(&'static str, Option<Retention>),
    Rename(&'static str, &'static str),
    Undelete(&'static str, &'static str),
}

fn any_step() -> impl Strategy<Value = Step> {
    let name = || prop::sample::select(&PATHS[..]);
    let limit = || prop::option::of(1000..1003u64);
    let inherits =
        prop::sample::select(&[None, None, Some(RetentionLimit::Age), Some(RetentionLimit::Bytes)][..]);
    let rule = (limit(), limit(), inherits).prop_map(|(age, bytes, inherits)| Retention {
        age: age.map(Duration::from_secs),
        bytes: bytes.map(|it| it * CHUNK),
        inherits: inherits.into(),
    });
    prop_oneof![
        1 => name().prop_map(Step::Create),
        3 => name().prop_map(Step::Remove),
        1 => name().prop_map(Step::Compact),
        1 => name().prop_map(Step::Grow),
        3 => (name(), prop::option::weighted(0.8, rule)).prop_map(|(name, rule)| Step::Retain(name, rule)),
        2 => (name(), name()).prop_map(|(from, to)| Step::Rename(from, to)),
        2 => (name(), name()).prop_map(|(from, to)| Step::Undelete(from, to)),
        3 => name().prop_map(|name| Step::Undelete(name, name)),
    ]
}

impl Log {
    fn preview(&self, change: &PreviewDrop) -> Result<DropPreview, Refusal> {
        Ok(self.catalog.clone().count_drops(self.drop_target(change)?, self.uptime(), &[].into()))
    }

    fn create_with_record(&mut self, name: &str) -> Result<Answer, Refusal> {
        self.try_create(name)?;
        let file = self.resolve_file(&path(name))?;
        let lease = self.grant(file);
        let first = self.lease(lease).unwrap().lease.first.0;
        let progress = progress(lease, first, u64::from(first + 1) * CHUNK);
        self.apply(Command::Release { progress, next: Vec::new() })
    }

    fn compact(&mut self, name: &str) -> Result<Answer, Refusal> {
        let node = self.resolve(&path(name))?;
        let values = [(CLEANUP_POLICY.to_owned(), COMPACT.to_owned())].into();
        let configs = KafkaConfigs { values, ..self.kafka_configs(node) };
        self.apply(Command::SetKafkaConfigs(SetKafkaConfigs {
            added: Added,
            path: path(name),
            node,
            configs,
        }))
    }

    /// Does as the command line would, and returns whether that asked first.
    fn take_step(&mut self, step: &Step) -> Result<bool, Refusal> {
        let nonce = Nonce(self.entries);
        match *step {
            Step::Create(name) => self.create_with_record(name).map(|_| false),
            Step::Remove(name) => self.remove(name, true).map(|_| false),
            Step::Compact(name) => self.compact(name).map(|_| false),
            Step::Grow(name) => {
                let node = self.resolve(&path(name))?;
                let request = AddPartitions { added: Added, nonce, path: path(name), node, partitions: 2 };
                self.apply(Command::AddPartitions(request)).map(|_| false)
            }
            Step::Retain(name, retention) => {
                let preview = self.preview(&PreviewDrop::SetRetention { path: path(name), retention })?;
                let change = SetRetention { path: path(name), node: preview.node, retention };
                self.apply_housekeeping(Housekeeping::SetRetention(change))
                    .map(|_| preview.retention.is_some())
            }
            Step::Rename(from, to) => {
                let preview = self.preview(&PreviewDrop::Rename { from: path(from), to: path(to) })?;
                self.rename(from, to, false).map(|_| preview.needs_consent())
            }
            Step::Undelete(from, to) => {
                let preview = self.preview(&PreviewDrop::Undelete { from: path(from), to: path(to) })?;
                let undelete =
                    Housekeeping::Undelete { nonce, seen: UP_TO_DATE, node: preview.node, to: path(to) };
                self.apply_housekeeping(undelete).map(|_| preview.needs_consent())
            }
        }
    }

    /// What retention goes by in each file that has records and isn't in the trash, and whether it is compacted.
    fn limits_in_force(&self) -> BTreeMap<FileId, (Retention, bool)> {
        let files =
            (0..200).map(FileId).filter(|id| self.live_file(*id).is_ok_and(|it| it.totals.records > 0));
        let limits = |id| self.retention_of(id).map(|(_, rule)| rule).unwrap_or_default();
        files.map(|id| (id, (limits(id), self.is_compacted(id)))).collect()
    }
}

/// A compacted topic of two partitions, in a directory with a rule.
fn compacted_topic(level: Level) -> Log {
    let mut log = Log::with(Settings { level: level.into(), ..Settings::default() }, 3, 3);
    for name in ["/q/t/0", "/q/t/1", "/q/t/d/0", "/q/f"] {
        log.create_with_record(name).unwrap();
    }
    log.retain("/q", Retention::new(Some(Duration::from_secs(1001)), None));
    log.compact("/q/t").unwrap();
    log
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 600, rng_seed: proptest::test_runner::RngSeed::Fixed(1), failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn no_command_leaves_a_file_keeping_less_unless_it_asked(level in 3..=4u8, steps in prop::collection::vec(any_step(), 1..14)) {
        let mut log = compacted_topic(Level(level));
        let mut last = log.limits_in_force();
        for step in &steps {
            let has_asked = log.take_step(step).unwrap_or(false);
            for (file, (limits, is_compacted)) in log.limits_in_force() {
                let Some((had, was_compacted)) = last.insert(file, (limits, is_compacted)) else { continue };
                // A move under a limit on size asks only if that drops a record.
                let is_size_excused = matches!(step, Step::Rename(..)) && !was_compacted;
                let limits = Retention { bytes: limits.bytes.filter(|_| !is_size_excused), ..limits };
                prop_assert!(has_asked || limits.keeps_as_much_as(had), "{step:?} took {file:?} from {had:?} to {limits:?}");
            }
        }
    }
}

#[test]
fn a_partition_that_comes_back_without_its_compacted_topic_still_keeps_everything() {
    for level in [Level(3), Level::NEWEST] {
        let mut log = compacted_topic(level);
        log.remove("/q/t", true).unwrap();
        assert_eq!(log.take_step(&Step::Undelete("/q/t/1", "/q/rescued")), Ok(true));
        log.create("/q/t/new");
        assert_eq!(log.take_step(&Step::Undelete("/q/t/0", "/q/t/0")), Ok(level == Level(3)));
        let (_, rule) = log.retention_of(log.resolve(&path("/q/t/0")).unwrap()).unwrap();
        assert_eq!(rule.has_limit(), level == Level(3));
    }
}
