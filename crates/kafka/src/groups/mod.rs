//! Consumer groups. A group's [`membership`] lives in the memory of the gateway that [`claims`] it,
//! and which [`store`]s it for the next. Its [`offsets`] are consumers in the catalog (T11).

mod admin;
mod claims;
mod joining;
mod membership;
mod offset_requests;
mod offsets;
mod places;
mod seeks;
mod slots;
mod store;
mod table;
mod watch;

use std::collections::BTreeSet;
use std::sync::{Arc, Weak};
use std::time::Duration;

use kafka_protocol::ResponseError;
use kafka_protocol::messages::find_coordinator_response::Coordinator;
use kafka_protocol::messages::{BrokerId, FindCoordinatorRequest, FindCoordinatorResponse};
use kafka_protocol::protocol::StrBytes;
use parking_lot::Mutex;

pub use self::admin::{delete, describe, list};
pub use self::claims::Claims;
pub use self::joining::{heartbeat, join, leave, sync};
use self::membership::Membership;
pub use self::offset_requests::{commit_offsets, delete_offsets, fetch_offsets};
use self::store::Store;
use self::table::{Group, GroupKey, Table};
use crate::api::Hangup;
use crate::produce::no_transactions;
use crate::registry::Gateway;
use crate::{Broker, Context};

const TIMER_INTERVAL: Duration = Duration::from_millis(200);
/// How long FindCoordinator waits for the leader.
const FIND_TIMEOUT: Duration = Duration::from_secs(1);
const GROUP_KEY_TYPE: i8 = 0;

pub type Groups = Mutex<Table>;

/// Runs the timers of a gateway's groups, for as long as the gateway exists.
pub fn start_timers(broker: &Arc<Broker>) {
    let broker = Arc::downgrade(broker);
    runtime::spawn(async move {
        while let Some(broker) = Weak::upgrade(&broker) {
            broker.groups.lock().handle_timeout(runtime::now(), |name| broker.tenure_for(name));
            broker.release_idle_claims(runtime::now());
            drop(broker);
            runtime::sleep(TIMER_INTERVAL).await;
        }
    });
}

/// Closes a connection from before a lapse, if it asks to change offsets and nothing else fences it. The request may have
/// waited in the network while its client went on through another gateway. A client that still wants it connects again.
pub fn check_connection(context: &Context) -> Result<(), Hangup> {
    let is_current = context.connected_in_tenure == context.broker.registry.latest_tenure();
    is_current
        .then_some(())
        .ok_or_else(|| Hangup::because("its group may have been on another gateway since it was made"))
}

/// The group that a request names. Each use checks that this gateway is still its coordinator, with no lapse since the request
/// arrived. During a lapse its client may have gone on through another gateway, and the request would undo that.
struct GroupRef<'a> {
    context: &'a Context,
    key: GroupKey,
    tenure: u64,
}

impl<'a> GroupRef<'a> {
    /// Reads the group from the catalog, unless this gateway has it.
    async fn open(context: &'a Context, name: &str) -> Result<Self, ResponseError> {
        let name = name.parse().map_err(|_| ResponseError::InvalidGroupId)?;
        let broker = &context.broker;
        let tenure = broker.registry.tenure().ok_or(ResponseError::NotCoordinator)?;
        let this = Self { context, key: GroupKey { name, token: context.session.token }, tenure };
        if broker.needs_claim(tenure, &this.key.name) {
            // Each claim takes a log entry, so a token gets no more than it has room for.
            broker.groups.lock().charge_for_group(&this.key, tenure)?;
            Box::pin(broker.claim(tenure, &this.key.name)).await?;
        }
        this.tenure()?;
        let visit = |group: &mut Group| {
            group.store.iter().for_each(|store| store.handle_request(&context.session));
            Ok(())
        };
        if this.update_existing(visit).is_err() {
            let (store, roster) = Store::open(context, &this.key).await?;
            let inherited = Membership::from_roster(runtime::now(), &roster);
            let bytes = inherited.as_ref().map_or(0, Membership::bytes);
            let mut table = context.broker.groups.lock();
            table.admit(runtime::now(), &this.key, this.tenure()?, bytes)?.handle_loaded(store, inherited);
        }
        Ok(this)
    }

    async fn open_as(context: &'a Context, name: &str, member: &str) -> Result<Self, ResponseError> {
        let this = Self::open(context, name).await?;
        this.update(0, |group| {
            group.handle_presented(member);
            Ok(())
        })?;
        Ok(this)
    }

    /// Returns once the catalog has the group's latest roster.
    async fn until_saved(&self) -> Result<(), ResponseError> {
        self.update(0, |group| {
            group.store.as_ref().map(Store::until_saved).ok_or(ResponseError::NotCoordinator)
        })?
        .await
    }

    /// The topics that the members follow.
    fn topics(&self) -> Result<BTreeSet<StrBytes>, ResponseError> {
        self.update(0, |group| Ok(group.membership.topics()))
    }

    fn tenure(&self) -> Result<u64, ResponseError> {
        let present = self.context.broker.tenure_for(&self.key.name);
        present.filter(|it| *it == self.tenure).ok_or(ResponseError::NotCoordinator)
    }

    /// Acts on the group, which may grow by `growth` bytes.
    fn update<T>(
        &self,
        growth: usize,
        act: impl FnOnce(&mut Group) -> Result<T, ResponseError>,
    ) -> Result<T, ResponseError> {
        let mut table = self.context.broker.groups.lock();
        table.find(&self.key, self.tenure()?).ok_or(ResponseError::NotCoordinator)?;
        act(table.admit(runtime::now(), &self.key, self.tenure, growth)?)
    }

    /// Acts on the group for one of its members, so it must exist.
    fn update_existing<T>(
        &self,
        act: impl FnOnce(&mut Group) -> Result<T, ResponseError>,
    ) -> Result<T, ResponseError> {
        let mut table = self.context.broker.groups.lock();
        act(table.find(&self.key, self.tenure()?).ok_or(ResponseError::UnknownMemberId)?)
    }
}

pub async fn find_coordinator(context: Context, request: FindCoordinatorRequest) -> FindCoordinatorResponse {
    let broker = &context.broker;
    let keys = if context.version >= 4 { request.coordinator_keys } else { vec![request.key] };
    let names = Vec::from_iter(keys.iter().map(StrBytes::as_str));
    let found = match broker.registry.is_out_of_touch() {
        true => None,
        false => runtime::timeout(FIND_TIMEOUT, broker.find_groups(&names)).await.ok().and_then(Result::ok),
    };
    let gateways = found.unwrap_or_else(|| names.iter().map(|name| broker.guess_gateway(name)).collect());
    let write = |(key, gateway): (StrBytes, Gateway)| {
        let found = Coordinator::default().with_key(key).with_error_message(None);
        match request.key_type {
            GROUP_KEY_TYPE => found.with_node_id(gateway.id).with_host(gateway.host).with_port(gateway.port),
            _ => found
                .with_node_id(BrokerId(-1))
                .with_port(-1)
                .with_error_code(no_transactions().error.code())
                .with_error_message(no_transactions().message.map(Into::into)),
        }
    };
    let response = FindCoordinatorResponse::default();
    let mut coordinators = Vec::from_iter(keys.into_iter().zip(gateways).map(write));
    if context.version >= 4 {
        return response.with_coordinators(coordinators);
    }
    let Coordinator { node_id, host, port, error_code, error_message, .. } = coordinators.remove(0);
    let response = response.with_node_id(node_id).with_host(host).with_port(port);
    response.with_error_code(error_code).with_error_message(error_message)
}

fn error_code<T>(outcome: &Result<T, ResponseError>) -> i16 {
    outcome.as_ref().err().map_or(0, ResponseError::code)
}
