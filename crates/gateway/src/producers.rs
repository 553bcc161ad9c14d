//! `POST /v1/producers/NAME`.

use std::sync::Arc;

use axum::Json;
use axum::extract::rejection::PathRejection;
use axum::extract::{Path, State};
use serde_json::{Value, json};

use crate::Shared;
use crate::failure::Failure;
use crate::fence::Date;
use crate::request::{NoParameters, OwnSite, Parameters};
use crate::session::Admitted;

pub async fn handle(
    _: OwnSite,
    State(shared): State<Arc<Shared>>,
    date: Date,
    name: Result<Path<String>, PathRejection>,
    Admitted { session, deadline, request_claim: _claim }: Admitted,
    _: Parameters<NoParameters>,
) -> Result<Json<Value>, Failure> {
    let Path(name) = name.map_err(Failure::bad)?;
    let request = date.request(&shared, None, deadline);
    let registering = request.0.carry_out(session.client.register_producer(name.as_bytes()));
    Ok(Json(json!({ "epoch": deadline.run("asking the coordinators for an epoch", registering).await? })))
}
