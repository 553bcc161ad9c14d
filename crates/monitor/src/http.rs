//! Answering the connections to a node's port that turn out to be HTTP.

use std::time::Duration;

use axum::extract::{Request, State};
use axum::http::{HeaderMap, HeaderValue, StatusCode, header};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Extension, Router};
use base64::prelude::{BASE64_STANDARD, Engine};
use hyper::server::conn::http1;
use hyper_util::rt::TokioIo;
use hyper_util::service::TowerToHyperService;
use protocol::{Access, Refusal};
use rpc::{HttpConnection, Peer};

use crate::{AllowedHosts, Scrape};

/// The most that a connection buffers, and so the limit on a request's headers.
const BUFFER_BYTES: usize = 16 << 10;
/// After this a connection is closed between requests, and after twice this in any case.
const CONNECTION_MAX_AGE: Duration = Duration::from_secs(10);
/// The page's Content-Security-Policy. Even if markup were somehow slipped into the page, it could run nothing and send nothing away.
const POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; \
                      connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

/// Serves `/health` to anyone, and `guarded` to whoever may observe the cluster.
pub fn host(
    node: &mut rpc::Router,
    health: impl Fn() -> Result<(), &'static str> + Clone + Send + Sync + 'static,
    guarded: Router,
) {
    let health = move || match health() {
        Ok(()) => (StatusCode::OK, "ok\n".to_owned()),
        Err(trouble) => (StatusCode::SERVICE_UNAVAILABLE, format!("{trouble}\n")),
    };
    let routes = guarded
        .route_layer(middleware::from_fn(guard))
        .route("/health", get(move || std::future::ready(health())))
        .fallback((StatusCode::NOT_FOUND, "there is nothing here; try /health or /metrics\n"))
        .layer(middleware::map_response(async |response| harden(response)));
    node.http(move |connection| serve(connection, routes.clone()));
}

pub fn metrics(scrape: Scrape) -> Response {
    ([(header::CONTENT_TYPE, Scrape::CONTENT_TYPE)], scrape.finish()).into_response()
}

async fn serve(HttpConnection { stream, peer }: HttpConnection, routes: Router) {
    let socket = TokioIo::new(tokio::io::join(stream.reader, stream.writer));
    let service = TowerToHyperService::new(routes.layer(Extension(peer)));
    let mut http = http1::Builder::new();
    http.header_read_timeout(None).max_buf_size(BUFFER_BYTES).half_close(true);
    let mut connection = Box::pin(http.serve_connection(socket, service));
    if runtime::timeout(CONNECTION_MAX_AGE, &mut connection).await.is_err() {
        connection.as_mut().graceful_shutdown();
        _ = runtime::timeout(CONNECTION_MAX_AGE, connection).await;
    }
}

pub async fn check_site(State(hosts): State<Option<AllowedHosts>>, request: Request, next: Next) -> Response {
    match hosts.map_or(Ok(()), |hosts| hosts.check(request.headers())) {
        Ok(()) => next.run(request).await,
        Err(reason) => (StatusCode::FORBIDDEN, reason + "\n").into_response(),
    }
}

async fn guard(Extension(peer): Extension<Peer>, request: Request, next: Next) -> Response {
    match denial(&peer, request.headers(), Access::Observer) {
        Some(denial) => denial,
        None => next.run(request).await,
    }
}

/// The response that turns a request down, unless its certificate or its token gives `access`.
pub fn denial(peer: &Peer, headers: &HeaderMap, access: Access) -> Option<Response> {
    peer.check(token(headers).as_deref(), access).err().map(|refusal| deny(peer, refusal))
}

pub fn deny(peer: &Peer, refusal: Refusal) -> Response {
    let reason = match refusal {
        refusal @ Refusal::Forbidden(_) => {
            return (StatusCode::FORBIDDEN, format!("{refusal}\n")).into_response();
        }
        // A follower leaves the last word on a token to the leader.
        Refusal::NotLeader { .. } => "this coordinator doesn't take that token".to_owned(),
        refusal => refusal.to_string(),
    };
    // A browser that is prompted sends the token over whatever connection it has.
    let prompt = [(header::WWW_AUTHENTICATE, "Basic realm=\"Tallyfs: the password is a token\"")];
    let prompt = peer.is_encrypted().then_some(prompt);
    (StatusCode::UNAUTHORIZED, prompt, reason + "\n").into_response()
}

/// A browser can be asked only for a name and a password, so the token may come as the password.
pub fn token(headers: &HeaderMap) -> Option<String> {
    let (scheme, value) = headers.get(header::AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    if scheme.eq_ignore_ascii_case("bearer") {
        return Some(value.trim().to_owned());
    }
    let pair = String::from_utf8(BASE64_STANDARD.decode(value.trim()).ok()?).ok()?;
    Some(pair.split_once(':')?.1.to_owned())
}

fn harden(mut response: Response) -> Response {
    response.headers_mut().extend([
        (header::CONTENT_SECURITY_POLICY, HeaderValue::from_static(POLICY)),
        (header::X_CONTENT_TYPE_OPTIONS, HeaderValue::from_static("nosniff")),
        (header::CACHE_CONTROL, HeaderValue::from_static("no-store")),
    ]);
    response
}
