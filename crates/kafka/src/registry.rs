//! The gateways that serve the same topics, which clients see as Kafka's brokers.

use std::io;
use std::net::IpAddr;
use std::sync::Arc;

use client::{Absences, Client};
use kafka_protocol::messages::BrokerId;
use kafka_protocol::protocol::StrBytes;
use parking_lot::Mutex;
use protocol::level::{self, Added, Feature};
use protocol::messages::topics::{GatewayList, RegisterGateway};
use protocol::messages::upgrade::GetLevel;
use protocol::{Addr, ClusterId, Fingerprint};
use runtime::{Instant, Task};
use tokio::sync::watch;

use crate::StartOptions;
use crate::reach::Reach;

/// How many disks have each record.
pub const REPLICAS: i16 = 3;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Gateway {
    pub id: BrokerId,
    pub host: StrBytes,
    pub port: i32,
}

/// The gateways that are up. There is always at least one.
pub struct Gateways {
    pub all: Vec<Gateway>,
}

/// This gateway's registration with the leader, and what that has told it of the others.
pub struct Registry {
    pub own: Gateway,
    view: watch::Sender<View>,
    /// It has the gateway's own credentials.
    pub client: Client,
    pub absences: Arc<Absences>,
    request: RegisterGateway,
    renewing: Mutex<Option<Task>>,
}

#[derive(Default)]
struct View {
    cluster: Option<ClusterId>,
    listed: Vec<Gateway>,
    /// The leader can't have dropped this gateway before then.
    registered_until: Option<Instant>,
    /// How many times it has registered anew.
    tenure: u64,
    is_withdrawn: bool,
    /// By then each other gateway has either heard of this tenure, or let its own registration lapse.
    known_from: Option<Instant>,
}

impl Registry {
    pub fn start(advertised: &Addr, options: &StartOptions) -> io::Result<Self> {
        let own =
            Gateway::at(advertised).ok_or_else(|| io::Error::other(format!("{advertised} has no port")))?;
        let credentials = options.certificate.as_ref().map(|it| it.credentials.clone());
        let config = client::Config { timeout: RegisterGateway::TIMEOUT, ..client::Config::default() };
        let reach = Reach::new(credentials.clone());
        let client = Client::with_credentials(options.coordinators.clone(), config, credentials);
        let root = options.config.root.clone();
        let request = RegisterGateway { added: Added, addr: advertised.clone(), root, is_leaving: false };
        let view = watch::Sender::default();
        let absences = Absences::watch();
        let renewing = Task::spawn(keep_registered(
            client.clone(),
            request.clone(),
            view.clone(),
            reach,
            absences.clone(),
        ));
        Ok(Self { own, view, client, absences, request, renewing: Mutex::new(Some(renewing)) })
    }

    /// A gateway that has lost touch with the leader sends its clients to the others, if it knows any.
    pub fn gateways(&self) -> Arc<Gateways> {
        let view = self.view.borrow();
        let mut all = view.listed.clone();
        all.retain(|gateway| *gateway != self.own || view.is_registered());
        if all.is_empty() {
            all.push(self.own.clone());
        }
        Arc::new(Gateways { all })
    }

    pub fn addr(&self) -> &Addr {
        &self.request.addr
    }

    /// `None` while the leader may have dropped this gateway. The number is higher after each such lapse.
    pub fn tenure(&self) -> Option<u64> {
        let view = self.view.borrow();
        view.is_registered().then_some(view.tenure)
    }

    /// Returns once no other gateway can still take itself for the coordinator of one of this one's groups.
    pub async fn until_known_to_others(&self) {
        let known_from = self.view.borrow().known_from;
        if let Some(time) = known_from.filter(|it| runtime::now() < *it) {
            runtime::sleep_until(time).await;
        }
    }

    /// Whether its registration has lapsed, though it hasn't left.
    pub fn is_out_of_touch(&self) -> bool {
        self.view.borrow().registered_until.is_some_and(|it| it <= runtime::now())
    }

    /// Whether it is out of touch, and knows other gateways to send its clients to.
    pub fn names_only_others(&self) -> bool {
        self.is_out_of_touch() && !self.gateways().all.contains(&self.own)
    }

    /// Whether this gateway has left the registry until it reaches a chunkserver again.
    pub fn is_withdrawn(&self) -> bool {
        self.view.borrow().is_withdrawn
    }

    /// The present tenure, or the one that has lapsed, or the first if that is still to come.
    pub fn latest_tenure(&self) -> u64 {
        self.view.borrow().tenure.max(1)
    }

    /// The cluster's id. A gateway that has only just started waits a moment to learn it, and the other gateways with it.
    pub async fn cluster_id(&self) -> Option<StrBytes> {
        let mut view = self.view.subscribe();
        let learning = view.wait_for(|view| view.cluster.is_some());
        let cluster = runtime::timeout(2 * RegisterGateway::INTERVAL, learning).await.ok()?.ok()?.cluster?;
        Some(cluster.to_string().into())
    }

    /// Returns once the other gateways should have heard that this one is gone.
    pub async fn leave(&self) {
        self.renewing.lock().take();
        self.view.send_modify(|view| view.registered_until = None);
        let request = RegisterGateway { is_leaving: true, ..self.request.clone() };
        let left = runtime::timeout(RegisterGateway::INTERVAL, self.client.call(&request)).await;
        if matches!(left, Ok(Ok(others)) if !others.addrs.is_empty()) {
            runtime::sleep(RegisterGateway::INTERVAL).await;
        }
    }
}

impl View {
    fn is_registered(&self) -> bool {
        Some(runtime::now()) < self.registered_until
    }

    fn handle_list(&mut self, list: GatewayList, sent: Instant, is_withdrawn: bool) {
        if !self.is_registered() && !is_withdrawn {
            self.tenure += 1;
            let is_alone = list.is_complete && list.addrs.len() == 1;
            self.known_from = (!is_alone).then(|| runtime::now() + RegisterGateway::TIMEOUT);
        }
        self.registered_until = (!is_withdrawn).then_some(sent + RegisterGateway::TIMEOUT);
        self.is_withdrawn = is_withdrawn;
        self.cluster = Some(list.cluster);
        // A new leader's list only adds, since each change moves clients and groups.
        if list.is_complete {
            self.listed.clear();
        }
        self.listed.extend(list.addrs.iter().filter_map(Gateway::at));
        self.listed.sort_by_key(|gateway| gateway.id);
        self.listed.dedup_by_key(|gateway| gateway.id);
    }
}

async fn keep_registered(
    client: Client,
    mut request: RegisterGateway,
    view: watch::Sender<View>,
    reach: Arc<Reach>,
    absences: Arc<Absences>,
) {
    let mut last_error = None;
    loop {
        let sent = runtime::now();
        let is_first = view.borrow().cluster.is_none();
        match register(&client, &request, is_first).await {
            Ok(list) => {
                reach.try_server(list.server.0.clone());
                let should_withdraw = reach.is_cut_off() && list.addrs.iter().any(|it| *it != request.addr);
                if should_withdraw && !request.is_leaving {
                    tracing::warn!(
                        "this gateway reaches no chunkserver, so Kafka's clients are sent to the others"
                    );
                }
                view.send_modify(|view| view.handle_list(list, sent, should_withdraw || request.is_leaving));
                if !request.is_leaving {
                    absences.handle_registered(sent);
                }
                request.is_leaving = should_withdraw;
                last_error = None;
            }
            Err(error) if last_error.as_ref() == Some(&error) => {}
            Err(error) => {
                tracing::warn!(%error, "the Kafka port can't register with the cluster");
                last_error = Some(error);
            }
        }
        runtime::sleep_until(sent + RegisterGateway::INTERVAL).await;
    }
}

async fn register(
    client: &Client,
    request: &RegisterGateway,
    is_first: bool,
) -> Result<GatewayList, client::Error> {
    if is_first && !client.call(&GetLevel).await?.has(Feature::Numbers) {
        return Err(level::not_finalized("Kafka's clients").into());
    }
    client.call(request).await
}

impl Gateway {
    /// The id is a hash of the address, so it outlives restarts and needs no one to give it out. It is below 2^30, because
    /// Java's client takes the ids above that for its connections to groups' coordinators.
    fn at(addr: &Addr) -> Option<Self> {
        let (host, port) = addr.rsplit_once(':')?;
        Some(Self {
            id: BrokerId((hash([addr.as_bytes()]) >> 34) as i32),
            host: host.trim_matches(['[', ']']).to_owned().into(),
            port: port.parse::<u16>().ok()?.into(),
        })
    }
}

impl Gateways {
    pub fn find(&self, addr: &Addr) -> Option<&Gateway> {
        let wanted = Gateway::at(addr)?;
        self.all.iter().find(|it| **it == wanted)
    }

    /// The gateway that takes a group which no running one has claimed.
    pub fn for_group(&self, group: &str) -> &Gateway {
        self.choose(group.as_bytes())
    }

    /// The gateway that a client is told leads a partition. Any would do, so a busy partition's clients are spread over all.
    pub fn for_partition(&self, topic: &str, index: i32, client: IpAddr) -> &Gateway {
        self.choose(format!("{topic} {index} {client}").as_bytes())
    }

    /// The brokers that stand for a partition's three disks: its leader and the gateways after that, some twice if there are few.
    pub fn replicas_led_by(&self, leader: BrokerId) -> Vec<BrokerId> {
        let ids = self.all.iter().map(|it| it.id).cycle();
        ids.skip_while(|id| *id != leader).take(REPLICAS as usize).collect()
    }

    /// Rendezvous hashing: when a gateway comes or goes, only its own keys move.
    fn choose(&self, key: &[u8]) -> &Gateway {
        let weight = |gateway: &&Gateway| hash([key, &gateway.id.0.to_le_bytes()]);
        self.all.iter().max_by_key(weight).expect("there is at least one")
    }
}

fn hash<const N: usize>(parts: [&[u8]; N]) -> u64 {
    u64::from_le_bytes(*Fingerprint::of_parts(parts).as_bytes().first_chunk().expect("it has 32 bytes"))
}
