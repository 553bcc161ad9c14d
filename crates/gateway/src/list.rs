//! `GET /v1/files/DIRECTORY/`. Like a read, the reply gets its closing chunk only if it is complete.

use std::io;
use std::sync::Arc;

use axum::body::Body;
use axum::extract::State;
use axum::http::{Version, header};
use axum::response::{IntoResponse, Response};
use futures::{StreamExt, stream};
use protocol::messages::namespace::{Entry, List};
use serde_json::json;

use crate::failure::Failure;
use crate::quota::Claim;
use crate::request::{NoParameters, Parameters, Target};
use crate::session::{Admitted, Session};
use crate::{Shared, read};

pub async fn handle(
    State(shared): State<Arc<Shared>>,
    Target(path): Target,
    Admitted { session, deadline, request_claim }: Admitted,
    _: Parameters<NoParameters>,
    version: Version,
) -> Result<Response, Failure> {
    read::check_can_show_failure(version)?;
    let claims = [shared.reads.claim(session.owner, 1)?, request_claim];
    let mut pages = Pages { session, request: Some(List { path, after: None }), _claims: claims };
    let first = deadline.run("asking the coordinators for the directory", pages.next()).await?;
    let rest = stream::try_unfold(pages, async |mut pages| {
        pages.next().await.map(|page| page.map(|page| (page, pages))).map_err(io::Error::other)
    });
    let headers = [(header::CONTENT_TYPE, "application/x-ndjson"), (header::CACHE_CONTROL, "no-store")];
    Ok((headers, Body::from_stream(stream::iter(first.map(Ok)).chain(rest))).into_response())
}

struct Pages {
    session: Arc<Session>,
    /// `None` after the last page.
    request: Option<List>,
    _claims: [Claim; 2],
}

impl Pages {
    async fn next(&mut self) -> Result<Option<String>, client::Error> {
        let Some(request) = self.request.take() else { return Ok(None) };
        let page = self.session.client.call(&request).await?;
        let last = page.entries.last().filter(|_| page.more);
        self.request = last.map(|entry| List { after: Some(entry.name.clone()), ..request });
        Ok(Some(page.entries.iter().map(line).collect()))
    }
}

fn line(Entry { name, file, .. }: &Entry) -> String {
    let entry = match file {
        Some(file) => {
            json!({ "name": name, "type": "file", "records": file.records, "bytes": file.payload_bytes })
        }
        None => json!({ "name": name, "type": "directory" }),
    };
    format!("{entry}\n")
}
