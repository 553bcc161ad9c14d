//! The tables behind Kafka's producers and configs, through snapshots, restores and purges (K1, K4, K8).

use std::ops::Range;
use std::time::Duration;

use protocol::level::Added;
use protocol::messages::kafka_batches::BatchList;
use protocol::messages::kafka_configs::{KafkaConfigs, PRODUCER_EXPIRY_MS, SetKafkaConfigs};
use protocol::messages::tokens::{CreateToken, RenewToken, RetireSecrets};
use protocol::{FileId, Fingerprint, LogIndex, Refusal, Rights, TokenId, WriterId};
use tallyfs_coordinator::catalog::{Answer, Command, Fold, Housekeeping};

use super::snapshots::Snapshot;
use super::{Log, path};

const TOKEN: TokenId = TokenId(1);

impl Log {
    fn add_block(&mut self) -> Range<u64> {
        let Ok(Answer::ProducerIds(_, ids)) = self.apply(Command::AddProducerIdBlock(Added, TOKEN)) else {
            panic!("a block is refused")
        };
        ids
    }

    fn configure(
        &mut self,
        of: &str,
        revision: LogIndex,
        name: &str,
        value: &str,
    ) -> Result<Answer, Refusal> {
        let configs = KafkaConfigs { values: [(name.to_owned(), value.to_owned())].into(), revision };
        let request =
            SetKafkaConfigs { added: Added, path: path(of), node: self.resolve(&path(of)).unwrap(), configs };
        self.apply(Command::SetKafkaConfigs(request).by(Some(TOKEN)))
    }

    fn fold_writer(&mut self, file: FileId, id: u64) {
        let list = BatchList { writers: vec![(WriterId(id), Vec::new())], is_partial: false };
        self.apply(Command::FoldKafkaBatches(Added, Fold { file, list, ..Fold::default() })).unwrap();
    }
}

#[test]
fn a_restored_catalog_gives_no_id_that_the_lost_history_gave() {
    let mut log = Log::new(0, 1);
    let kept = log.add_block();
    let mut backup = Snapshot::default();
    backup.update(&log.catalog);
    let lost = (0..100).map(|_| log.add_block()).max_by_key(|ids| ids.end).unwrap();
    let newest = log.info().index;

    (log.catalog, log.entries) = (backup.restore(), 0);
    log.catalog.mark_restored();
    log.apply(Command::AcceptLoss(newest)).unwrap();
    assert!(log.add_block().start >= lost.end);
    assert_eq!(
        [kept.start, kept.end - 1, lost.start].map(|id| log.owner_of_producer_id(id)),
        [Some(TOKEN), Some(TOKEN), None]
    );
}

#[test]
fn blocks_secrets_leads_and_configs_are_in_a_snapshot_and_a_files_go_with_it() {
    let mut log = Log::new(0, 1);
    let (id, secret, rights) = (TOKEN, Fingerprint::of(b"first"), Rights::ADMIN);
    log.apply(Command::CreateToken(CreateToken {
        id,
        secret,
        name: String::new(),
        rights,
        scope: path("/"),
        lifetime: None,
    }))
    .unwrap();
    let secret = Fingerprint::of(b"second");
    log.apply(Command::RenewToken(RenewToken { added: Added, id, number: 1, secret, lifetime: None }))
        .unwrap();
    log.apply(Command::RetireSecrets(RetireSecrets { added: Added, id, below: 1 })).unwrap();
    log.add_block();
    let names = log.quota_report().names;
    let file = log.create("/topic");
    log.apply(Command::NoteTimeLead(Added, file, Duration::from_secs(16), protocol::Version(1))).unwrap();
    log.configure("/topic", LogIndex(0), "flush.ms", "1").unwrap();
    assert_eq!(log.quota_report().names.top_tokens, [(TOKEN, 1)]);
    let mut snapshot = Snapshot::default();
    snapshot.update(&log.catalog);
    assert!(snapshot.restore() == log.catalog);

    log.remove("/topic", false).unwrap();
    log.apply_housekeeping(Housekeeping::Purge { trash: log.trash().collect(), chunks_max: 10 }).unwrap();
    assert_eq!(log.quota_report().names, names);
    assert!(log.time_leads(file).is_empty() && log.kafka_configs(file).values.is_empty());
}

#[test]
fn a_late_copy_of_a_change_of_configs_undoes_no_later_one() {
    let mut log = Log::new(0, 1);
    let file = log.create("/topic");
    for _ in 0..2 {
        log.configure("/topic", LogIndex(0), "flush.ms", "1").unwrap();
    }
    log.configure("/topic", log.kafka_configs(file).revision, "flush.ms", "2").unwrap();
    let present = log.kafka_configs(file).revision;
    for (revision, value, words) in
        [(LogIndex(0), "1".to_owned(), "another request"), (present, "1".repeat(2048), "at most 2048")]
    {
        assert!(
            log.configure("/topic", revision, "flush.ms", &value).unwrap_err().to_string().contains(words)
        );
    }
}

#[test]
fn the_roots_config_sets_how_long_a_producer_is_remembered() {
    let mut log = Log::new(0, 1);
    let file = log.create("/topic");
    log.fold_writer(file, 1);
    // Each entry takes a second.
    for _ in 0..1000 {
        log.fold_writer(file, 2);
    }
    assert!(!log.has_forgotten_kafka_writers(file));
    log.configure("/", LogIndex(0), PRODUCER_EXPIRY_MS, "900000").unwrap();
    log.fold_writer(file, 2);
    assert!(log.has_forgotten_kafka_writers(file));
}
