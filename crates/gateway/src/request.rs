//! What every route takes from a request: its deadline, its parameters and its file.

use std::fmt::Display;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::{FromRequestParts, Path, Query};
use axum::http::request::Parts;
use protocol::FilePath;
use runtime::Instant;
use serde::Deserialize;
use serde::de::DeserializeOwned;

use crate::Shared;
use crate::failure::Failure;

/// When a request must be answered. It counts from the arrival of the headers, and covers every wait after that.
#[derive(Clone, Copy)]
pub struct Deadline {
    pub at: Instant,
    began: Instant,
    timeout: Duration,
}

impl Deadline {
    pub fn after(timeout: Duration) -> Self {
        let began = runtime::now();
        Self { at: began + timeout, began, timeout }
    }

    /// When a tenth of the timeout is left.
    pub fn nearly_due(self) -> Instant {
        self.began + self.timeout.mul_f64(0.9)
    }

    /// `doing` completes "while", for the refusal.
    pub async fn run<T, E: Into<Failure>>(
        self,
        doing: &str,
        work: impl Future<Output = Result<T, E>>,
    ) -> Result<T, Failure> {
        runtime::timeout_at(self.at, work).await.map_err(|_| self.missed(doing))?.map_err(Into::into)
    }

    pub fn missed(self, doing: impl Display) -> Failure {
        Failure::unavailable(format!("the gateway's --timeout of {:?} ran out while {doing}", self.timeout))
    }
}

/// A query string. `T` denies unknown fields: a parameter that was ignored would give a wrong answer with a 200.
pub struct Parameters<T>(pub T);

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NoParameters {}

impl<T: DeserializeOwned, S: Send + Sync> FromRequestParts<S> for Parameters<T> {
    type Rejection = Failure;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Failure> {
        // The parser would replace such bytes, and so make different keys or names one.
        if percent_encoding::percent_decode_str(parts.uri.query().unwrap_or_default()).decode_utf8().is_err()
        {
            return Err(Failure::bad("the query isn't UTF-8 once its escapes are decoded; send it in UTF-8"));
        }
        let Query(parameters) = Query::try_from_uri(&parts.uri).map_err(|rejection| {
            let reason = rejection.body_text().replace("Failed to deserialize", "bad");
            Failure::bad(reason.replace(" field", " parameter").replace(" variant", " value"))
        })?;
        Ok(Self(parameters))
    }
}

/// A gateway without credentials does nothing for another site's web page.
pub struct OwnSite;

impl FromRequestParts<Arc<Shared>> for OwnSite {
    type Rejection = Failure;

    async fn from_request_parts(parts: &mut Parts, shared: &Arc<Shared>) -> Result<Self, Failure> {
        if shared.certificate.is_none() {
            shared.allowed_hosts.check(&parts.headers).map_err(Failure::forbidden)?;
        }
        Ok(Self)
    }
}

/// The file that a request names. It is checked after percent-decoding, so `..` has no other spelling.
pub struct Target(pub FilePath);

impl FromRequestParts<Arc<Shared>> for Target {
    type Rejection = Failure;

    async fn from_request_parts(parts: &mut Parts, shared: &Arc<Shared>) -> Result<Self, Failure> {
        OwnSite::from_request_parts(parts, shared).await?;
        let path = Option::<Path<String>>::from_request_parts(parts, shared).await.map_err(Failure::bad)?;
        let path = path.map(|Path(path)| path).unwrap_or_default();
        format!("/{path}").parse().map(Self).map_err(Failure::bad)
    }
}
