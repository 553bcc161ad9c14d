//! The listener: starting, admitting connections, and stopping cleanly.

use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use protocol::Addr;
use rpc::{ConnectionLimiter, MemoryBudget, Scheduler};
use runtime::Task;
use runtime::net::Listener;
use tokio::sync::watch;

use crate::registry::Registry;
use crate::session::Sessions;
use crate::{Broker, StartOptions, Stats, connection};

const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
/// How long a gateway that is stopping sends its groups' members elsewhere. Clients' heartbeats come every 3 s by default.
const MEMBERS_NOTICE: Duration = Duration::from_secs(4);

/// A running Kafka port. Dropping it stops it taking connections.
pub struct Port {
    addr: Addr,
    broker: Arc<Broker>,
    /// Each open connection has a receiver.
    connections: Arc<watch::Sender<()>>,
    accepting: Task,
}

impl Port {
    /// The time to allow for [`leave`](Self::leave).
    pub const LEAVE_TIMEOUT: Duration = Duration::from_secs(6);

    /// Returns once the port is bound. The cluster needn't be up: until it is, requests get errors that clients retry.
    pub async fn start(options: StartOptions) -> io::Result<Self> {
        let listener = runtime::net::listen(&options.listen).await?;
        let addr = Addr::from(listener.addr());
        let broker = Arc::new(Broker {
            registry: Registry::start(options.advertise.as_ref().unwrap_or(&addr), &options)?,
            sessions: Sessions::new(&options),
            groups: Default::default(),
            claims: Default::default(),
            warned: Default::default(),
            producers: Default::default(),
            memory: MemoryBudget::new(options.config.memory_bytes / 2),
            fetch_memory: crate::fetch::FetchMemory::new(options.config.memory_bytes / 2),
            scheduler: Scheduler::for_bulk_work(),
            meter: Default::default(),
            leaving: watch::Sender::new(false),
            certificate: options.certificate,
            config: options.config,
        });
        crate::groups::start_timers(&broker);
        let connections = Arc::new(watch::Sender::new(()));
        let accepting = Task::spawn(accept(listener, broker.clone(), connections.clone()));
        Ok(Self { addr, broker, connections, accepting })
    }

    /// The address that is bound.
    pub fn addr(&self) -> &Addr {
        &self.addr
    }

    /// A function that gives the port's counts, as they then are.
    pub fn watch_stats(&self) -> impl Fn() -> Stats + Send + Sync + use<> {
        let broker = self.broker.clone();
        let connections = self.connections.clone();
        move || broker.meter.stats(connections.receiver_count(), broker.registry.tenure().is_some())
    }

    /// Answers the requests that are under way, and closes every connection, so that clients go to another gateway.
    ///
    /// Members of its groups first get `NOT_COORDINATOR`, since Sarama joins again if it finds its connection closed instead.
    pub async fn leave(self) {
        let Broker { registry, groups, .. } = &*self.broker;
        let has_members = groups.lock().has_members();
        let noticed = runtime::now() + MEMBERS_NOTICE;
        registry.leave().await;
        if has_members && registry.gateways().all.iter().any(|it| *it != registry.own) {
            runtime::sleep_until(noticed).await;
        }
        drop(self.accepting);
        self.broker.leaving.send_replace(true);
        self.connections.closed().await;
    }
}

async fn accept(mut listener: Box<dyn Listener>, broker: Arc<Broker>, connections: Arc<watch::Sender<()>>) {
    let limiter = ConnectionLimiter::new(broker.config.connections);
    let scheduler = Scheduler::for_unauthenticated();
    loop {
        let (stream, peer) = match listener.accept().await {
            Ok(accepted) => accepted,
            Err(error) => {
                tracing::warn!(%error, "can't accept a Kafka client's connection");
                runtime::sleep(ACCEPT_RETRY_DELAY).await;
                continue;
            }
        };
        let permit = limiter.admit(peer).await;
        let evicted = permit.evicted();
        let share = permit.watch_share();
        let open = connections.subscribe();
        let scheduler = scheduler.clone();
        let serving = connection::serve(stream, peer, permit, broker.clone());
        runtime::spawn(async move {
            let serving = pin!(serving);
            futures::future::select(pin!(scheduler.run(share, serving)), pin!(evicted)).await;
            drop(open);
        });
    }
}
