//! What running any kind of node involves.

use std::net::ToSocketAddrs;
use std::num::NonZero;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use protocol::{Addr, Role};
use serde::de::{DeserializeOwned, Error};
use serde::{Deserialize, Deserializer};

use tls::Certificate;

use crate::exit::Exit;
use crate::{secrets, units};

/// A node that can't hand its work over in this time just stops, which the others take as a crash.
const LEAVE_TIME: Duration = Duration::from_secs(3);

/// A node's TOML file, whose keys are the names of its flags.
pub fn read_config<T: DeserializeOwned + Default>(path: Option<&Path>) -> Result<T> {
    let Some(path) = path else { return Ok(T::default()) };
    let read = || anyhow::Ok(toml::from_str(&std::fs::read_to_string(path)?)?);
    read().map_err(|error| Exit::Usage.because(format!("can't use {}: {error}", path.display())))
}

pub fn one_or_many<'de, D: Deserializer<'de>, T: Deserialize<'de>>(value: D) -> Result<Vec<T>, D::Error> {
    #[derive(Deserialize)]
    #[serde(untagged, expecting = "expected a string, or a list of them")]
    enum Either<T> {
        One(T),
        Many(Vec<T>),
    }
    Ok(match Either::deserialize(value)? {
        Either::One(one) => vec![one],
        Either::Many(many) => many,
    })
}

/// A list, or one string with commas as on the command line.
pub fn addrs<'de, D: Deserializer<'de>>(value: D) -> Result<Vec<Addr>, D::Error> {
    let texts: Vec<String> = one_or_many(value)?;
    units::addrs(&texts.join(",")).map(Vec::from).map_err(D::Error::custom)
}

/// A number of bytes, or a string with a unit as on the command line.
pub fn size<'de, D: Deserializer<'de>>(value: D) -> Result<Option<u64>, D::Error> {
    let text = match toml::Value::deserialize(value)? {
        toml::Value::String(text) => text,
        other => other.to_string(),
    };
    units::bytes(&text).map(Some).map_err(D::Error::custom)
}

/// Others could make nothing of a wildcard address, so a node that listens on one has to be given a name.
pub fn check_reachable(listen: &Addr, advertise: Option<&Addr>) -> Result<()> {
    let named = advertise.unwrap_or(listen);
    if named.parse().is_ok_and(|addr: std::net::SocketAddr| addr.ip().is_unspecified()) {
        return Err(Exit::Usage.because(format!("others can't reach {named}; add --advertise HOST:PORT")));
    }
    Ok(())
}

/// A node's certificate. Without one it does as anybody says, so it keeps to this machine unless told otherwise.
pub fn certificate(
    role: Role,
    file: Option<&Path>,
    listen: &Addr,
    insecure: bool,
) -> Result<Option<Certificate>> {
    let Some(file) = file else {
        if listen.to_socket_addrs().into_iter().flatten().any(|addr| !addr.ip().is_loopback()) && !insecure {
            return Err(Exit::Usage.because(format!(
                "anyone who can reach {listen} could read, change or destroy the data; add --credentials FILE \
                 (see `tallyfs init --help`), or --insecure"
            )));
        }
        return Ok(None);
    };
    match secrets::read(file, Certificate::from_pem)? {
        certificate if certificate.role == role => Ok(Some(certificate)),
        Certificate { role: theirs, .. } => Err(Exit::Usage
            .because(format!("{} holds the {theirs}'s credentials, not a {role}'s", file.display()))),
    }
}

pub fn connection_limits(clients: Option<NonZero<usize>>) -> rpc::Limits {
    let usual = rpc::Limits::default();
    rpc::Limits { clients: clients.map_or(usual.clients, NonZero::get), ..usual }
}

/// Runs `work` to its end, without waiting for any task or thread that it leaves behind.
pub fn block_on(threads: Option<NonZero<usize>>, work: impl Future<Output = Result<()>>) -> Result<()> {
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    if let Some(threads) = threads {
        builder.worker_threads(threads.get());
    }
    let tokio = builder.enable_all().build().context("can't start threads")?;
    let result = tokio.block_on(work);
    // Tasks that saw their runtime being torn down would take it for a fault, so it lasts until the exit.
    std::mem::forget(tokio);
    result
}

pub async fn leave_in_time(leaving: impl Future<Output = ()>) {
    tracing::info!("stopping");
    if runtime::timeout(LEAVE_TIME, leaving).await.is_err() {
        tracing::warn!("stopped without having handed everything over");
    }
}
