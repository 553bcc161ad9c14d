//! The configs of brokers, which are the whole cluster's. Only the expiry of producers can be set (K4).

use kafka_protocol::ResponseError;
use protocol::FilePath;
use protocol::messages::kafka_configs::{PRODUCER_EXPIRIES_MS, PRODUCER_EXPIRY_DEFAULT, PRODUCER_EXPIRY_MS};

use super::Failure;
use super::stored_configs::{StoredChanges, stored_at};
use crate::session::Session;

const FIXED: &[(&str, &str)] = &[
    ("auto.create.topics.enable", "true"),
    ("default.replication.factor", "3"),
    ("delete.topic.enable", "true"),
    ("num.partitions", "1"),
];

/// Each config's name and value, and whether it has been set. The expiry is shown only to a token that may read everything.
pub(super) async fn describe(session: &Session) -> Result<Vec<(&'static str, String, bool)>, Failure> {
    let mut configs = Vec::from_iter(FIXED.iter().map(|&(name, value)| (name, value.to_owned(), false)));
    let set = match stored_at(session, &FilePath::root()).await {
        Err(client::Error::Forbidden(_)) => return Ok(configs),
        stored => stored?.values.remove(PRODUCER_EXPIRY_MS),
    };
    let is_set = set.is_some();
    configs.push((
        PRODUCER_EXPIRY_MS,
        set.unwrap_or_else(|| PRODUCER_EXPIRY_DEFAULT.as_millis().to_string()),
        is_set,
    ));
    Ok(configs)
}

pub(super) async fn change(
    session: &Session,
    configs: &[(&str, Option<&str>)],
    validate_only: bool,
) -> Result<(), Failure> {
    let mut changes = StoredChanges::default();
    for &(name, value) in configs {
        let is_good = |ms: &str| ms.parse().is_ok_and(|ms| PRODUCER_EXPIRIES_MS.contains(&ms));
        if name != PRODUCER_EXPIRY_MS || !value.is_none_or(is_good) {
            let (least, most) = PRODUCER_EXPIRIES_MS.into_inner();
            let reason =
                format!("in Tallyfs, a broker takes only {PRODUCER_EXPIRY_MS}, from {least} to {most}");
            return Err(Failure::new(ResponseError::InvalidConfig, reason));
        }
        changes.0.insert(PRODUCER_EXPIRY_MS, value.map(str::to_owned));
    }
    changes.check(session).await?;
    let root = session.client.stat("/").await?.id;
    if validate_only { Ok(()) } else { changes.apply(session, &FilePath::root(), root).await }
}
