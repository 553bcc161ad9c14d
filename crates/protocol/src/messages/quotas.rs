//! Operator to coordinator: how much of the coordinators' memory clients may use.

use serde::{Deserialize, Serialize};

use super::changes::Once;
use crate::TokenId;

requests! {
    780: GetQuotas => QuotaReport, |_| Admin, repeatable "it changes nothing";
    781: Once<SetQuota> => (), |_| Admin, once nonce;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Resource {
    /// Files and directories, with those in the trash.
    Names,
    /// Leases that aren't sealed: one for each file that is being appended to.
    Leases,
    /// Chunks that are finished or sealed, however short, with those in the trash.
    Chunks,
}

/// Lowering a quota takes nothing away. It only refuses more.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Quota {
    pub cluster: u64,
    pub per_token: u64,
}

/// `None` leaves a limit as it is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SetQuota {
    pub resource: Resource,
    pub cluster: Option<u64>,
    pub per_token: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GetQuotas;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct QuotaReport {
    pub names: QuotaUsage,
    pub leases: QuotaUsage,
    pub chunks: QuotaUsage,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct QuotaUsage {
    pub quota: Quota,
    pub used: u64,
    /// The few tokens that use most, largest first.
    pub top_tokens: Vec<(TokenId, u64)>,
}
