//! The clients of the previous release that have called lately, which finalizing an upgrade would shut out.

use std::collections::BTreeMap;
use std::net::IpAddr;

use parking_lot::Mutex;
use protocol::messages::members::GetMembers;
use protocol::messages::relay::can_be_relayed;
use protocol::messages::upgrade::OldClient;
use protocol::{Request, TokenId};
use runtime::Instant;

#[derive(Default)]
pub(crate) struct OldClients(Mutex<BTreeMap<IpAddr, (Option<TokenId>, Instant)>>);

/// Whether only a client sends this. Even an idle one of the previous release keeps asking for the members.
pub(crate) fn is_from_client<R: Request>(request: &R) -> bool {
    R::METHOD == GetMembers::METHOD || can_be_relayed(request)
}

impl OldClients {
    pub fn note(&self, ip: IpAddr, token: Option<TokenId>) {
        let (mut seen, now) = (self.0.lock(), runtime::now());
        let earlier = seen.remove(&ip).and_then(|(token, _)| token);
        if seen.len() >= OldClient::COUNT_MAX {
            seen.retain(|_, (_, at)| now - *at < OldClient::MAX_AGE);
        }
        if seen.len() < OldClient::COUNT_MAX {
            seen.insert(ip, (token.or(earlier), now));
        }
    }

    pub fn list(&self) -> Vec<OldClient> {
        let seen = self.0.lock();
        let all = seen.iter().map(|(&ip, &(token, at))| OldClient { ip, token, silent_for: at.elapsed() });
        all.filter(|client| client.silent_for < OldClient::MAX_AGE).collect()
    }
}
