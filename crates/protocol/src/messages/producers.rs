//! Client to coordinator: the epochs that tell one run of a producer from the next (S23).

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::level::{Added, Hint};
use crate::{Fingerprint, Nonce, Rights};

requests! {
    225: RegisterProducer => ProducerEpoch, |_| Somewhere(Rights::APPEND), once nonce;
    226: GetUptime => Duration, |_| Somewhere(Rights::APPEND), reads 0;
}

/// Asks for the cluster's uptime, by which a [`RegisterProducer`] is dated.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GetUptime(pub Added<2>);

/// Begins a new run of a producer, and fences its earlier ones. Each token has producers of its own.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RegisterProducer {
    pub added: Added<1>,
    pub nonce: Nonce,
    /// A hash of the producer's name.
    pub name: Fingerprint,
    /// The cluster's uptime when the producer asked. It is refused if the producer has been registered since (S22).
    pub asked: Hint<2, Option<Duration>>,
}

/// One run of a producer. A later run has a higher epoch, though not the next number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ProducerEpoch(pub u64);

/// Why a new batch isn't taken under an epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum BadEpoch {
    #[error(
        "this producer's name has a newer epoch, so another run of it has started; stop this one, and give each \
         shipper a name of its own"
    )]
    Fenced,
    #[error(
        "the cluster doesn't know this epoch for this producer and token; get a new epoch, and send the batch again"
    )]
    Unknown,
}
