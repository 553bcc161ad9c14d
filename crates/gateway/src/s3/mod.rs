//! The read-only S3 port, which serves files as objects of lines. `docs/guide/s3.md` is the contract.

mod continuation;
mod get;
mod key;
mod list;
mod names;

use std::collections::BTreeMap;
use std::sync::Arc;

use axum::Router;
use axum::extract::{FromRequestParts, Path, Query, Request};
use axum::http::request::Parts;
use axum::http::{HeaderValue, StatusCode, header};
use axum::middleware::{from_fn_with_state, map_request, map_response};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use serde::Serialize;

use crate::failure::Failure;
use crate::request::OwnSite;
use crate::session::Admitted;
use crate::{Shared, metrics};

const NAMESPACE: &str = "http://s3.amazonaws.com/doc/2006-03-01/";
const BUCKETS: [&str; 2] = ["finished", "now"];
const NO_BUCKET: &str =
    "the buckets are \"now\" and \"finished\", and go in the path, not in the host's name";

pub fn routes(shared: Arc<Shared>) -> Router {
    let refuse = async || unsupported("this port only lists and reads; append with the gateway's HTTP port");
    Router::new()
        .route("/", get(list_buckets))
        .route("/{bucket}", get(list::handle).head(head_bucket))
        .route("/{bucket}/", get(list::handle).head(head_bucket))
        .route("/{bucket}/{*key}", get(get::handle))
        .route_layer(from_fn_with_state(shared.clone(), metrics::count))
        .method_not_allowed_fallback(refuse)
        .fallback(refuse)
        .with_state(shared)
        .layer(map_request(take_session_token))
        .layer(map_response(fail_in_xml))
}

/// The catalog keeps only a hash of a token's secret, so nobody could verify a signature that was made with it. The token
/// therefore travels whole, as the session token, and the signature is ignored.
async fn take_session_token(mut request: Request) -> Request {
    let headers = request.headers_mut();
    let bearer = headers.get("x-amz-security-token").map(|token| [b"Bearer ", token.as_bytes()].concat());
    if let Some(Ok(bearer)) = bearer.map(HeaderValue::try_from) {
        headers.insert(header::AUTHORIZATION, bearer);
    }
    request
}

/// What a request names.
pub struct Target {
    bucket: String,
    key: String,
    parameters: BTreeMap<String, String>,
}

impl Target {
    fn is_finished_only(&self) -> bool {
        self.bucket == "finished"
    }

    /// A parameter that was ignored could give a wrong answer with a 200. The SDKs add `x-id`, which repeats the operation's name.
    fn allow_only(&self, known: &[&str]) -> Result<(), Failure> {
        let unknown = self.parameters.keys().find(|name| *name != "x-id" && !known.contains(&name.as_str()));
        unknown.map_or(Ok(()), |name| Err(unsupported(&format!("the parameter {name:?} is unsupported"))))
    }
}

impl FromRequestParts<Arc<Shared>> for Target {
    type Rejection = Failure;

    async fn from_request_parts(parts: &mut Parts, shared: &Arc<Shared>) -> Result<Self, Failure> {
        OwnSite::from_request_parts(parts, shared).await?;
        let Query(parameters): Query<BTreeMap<String, String>> =
            Query::try_from_uri(&parts.uri).map_err(Failure::bad)?;
        if parameters.contains_key("X-Amz-Signature") || parameters.contains_key("Signature") {
            return Err(unsupported("presigned URLs are unsupported, since they would show the token"));
        }
        let Path(mut names) = Path::<BTreeMap<String, String>>::from_request_parts(parts, shared)
            .await
            .map_err(Failure::bad)?;
        let bucket = names.remove("bucket").filter(|name| BUCKETS.contains(&name.as_str()));
        let bucket = bucket.ok_or_else(|| Failure::new(StatusCode::NOT_FOUND, NO_BUCKET))?;
        Ok(Self { bucket, key: names.remove("key").unwrap_or_default(), parameters })
    }
}

fn unsupported(message: &str) -> Failure {
    Failure::new(StatusCode::NOT_IMPLEMENTED, message)
}

async fn head_bucket(_: Target, _: Admitted) {}

async fn list_buckets(_: OwnSite, _: Admitted) -> Response {
    let bucket = |name| {
        format!("<Bucket><Name>{name}</Name><CreationDate>1970-01-01T00:00:00Z</CreationDate></Bucket>")
    };
    let buckets = BUCKETS.map(bucket).concat();
    xml(&format!(
        "<ListAllMyBucketsResult xmlns=\"{NAMESPACE}\"><Buckets>{buckets}</Buckets></ListAllMyBucketsResult>"
    ))
}

fn xml(document: &str) -> Response {
    let headers = [(header::CONTENT_TYPE, "application/xml"), (header::CACHE_CONTROL, "no-store")];
    (headers, format!("<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n{document}")).into_response()
}

fn to_xml(value: &impl Serialize) -> Response {
    xml(&quick_xml::se::to_string(value).expect("it has only named fields"))
}

/// What can't be read is 400, since clients explain 403 and 409 wrongly, and may take 404 for an empty answer.
async fn fail_in_xml(mut response: Response) -> Response {
    #[derive(Serialize)]
    #[serde(rename_all = "PascalCase")]
    struct Error<'a> {
        code: &'a str,
        message: &'a str,
    }
    let Some(Failure { status, mut message }) = response.extensions_mut().remove() else { return response };
    if status == StatusCode::UNAUTHORIZED {
        message += "; an S3 client gives it as its session token";
    }
    let (status, code) = match status.as_u16() {
        401 | 403 => (StatusCode::FORBIDDEN, "AccessDenied"),
        404 if message == NO_BUCKET => (status, "NoSuchBucket"),
        404 => (status, "NoSuchKey"),
        412 => (status, "PreconditionFailed"),
        416 => (status, "InvalidRange"),
        429 => (StatusCode::SERVICE_UNAVAILABLE, "SlowDown"),
        501 => (status, "NotImplemented"),
        503 => (status, "ServiceUnavailable"),
        _ => (StatusCode::BAD_REQUEST, "InvalidRequest"),
    };
    (status, to_xml(&Error { code, message: &message })).into_response()
}
