//! `POST /v1/producers/NAME`.

use axum::Json;
use axum::extract::Path;
use axum::extract::rejection::PathRejection;
use serde_json::{Value, json};

use crate::failure::Failure;
use crate::request::{NoParameters, OwnSite, Parameters};
use crate::session::Admitted;

pub async fn handle(
    _: OwnSite,
    name: Result<Path<String>, PathRejection>,
    Admitted { session, deadline, request_claim: _claim }: Admitted,
    _: Parameters<NoParameters>,
) -> Result<Json<Value>, Failure> {
    let Path(name) = name.map_err(Failure::bad)?;
    let registering = session.client.register_producer(name.as_bytes());
    Ok(Json(json!({ "epoch": deadline.run("asking the coordinators for an epoch", registering).await? })))
}
