//! Keeping other people's web pages away from a node that has no credentials.
//!
//! Such a node trusts whoever can reach it, and a browser on its machine or its network reaches it on behalf of any
//! page. A page can POST across sites, which `Origin` gives away. It can also point its own DNS name at the node
//! (DNS rebinding) and then read from it, which only `Host` gives away.

use std::net::IpAddr;

use axum::http::uri::Authority;
use axum::http::{HeaderMap, header};

/// The DNS names that a node answers to, beyond those that no outsider can own.
#[derive(Clone, Debug)]
pub struct AllowedHosts(Vec<String>);

impl AllowedHosts {
    /// Each is a name, with or without a port, or `*` for any.
    pub fn new(hosts: impl IntoIterator<Item = String>) -> Self {
        Self(hosts.into_iter().map(|host| name_of(&host).unwrap_or(host)).collect())
    }

    /// The error says why the request is refused. Browsers always send `Host`, so a request without it is let in.
    pub fn check(&self, headers: &HeaderMap) -> Result<(), String> {
        let text = |name| headers.get(name).map(|value| String::from_utf8_lossy(value.as_bytes()));
        let host = text(header::HOST);
        if let Some(host) = &host
            && !name_of(host).is_some_and(|name| self.allows(&name))
        {
            return Err(format!(
                "this node has no credentials, and doesn't know itself as {host:?}; use its IP address, or start it \
                 with --allow-host"
            ));
        }
        match text(header::ORIGIN) {
            Some(origin)
                if origin.split_once("://").is_none_or(|(_, site)| Some(site) != host.as_deref()) =>
            {
                Err(format!(
                    "this node has no credentials, and so takes no requests from a page at {origin:?}"
                ))
            }
            _ => Ok(()),
        }
    }

    /// Nobody can register an IP address or a name without a dot, such as `localhost`.
    fn allows(&self, name: &str) -> bool {
        let is_address = name.trim_matches(['[', ']']).parse::<IpAddr>().is_ok();
        is_address || !name.contains('.') || self.0.iter().any(|allowed| allowed == name || allowed == "*")
    }
}

fn name_of(host: &str) -> Option<String> {
    Some(host.parse::<Authority>().ok()?.host().to_ascii_lowercase())
}
