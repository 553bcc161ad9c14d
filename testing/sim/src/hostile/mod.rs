//! A hostile client, which sends well-formed but malicious requests beside the honest workload.
//!
//! It has a directory of its own, and may read and append to the honest clients' files. In a secured cluster it has a
//! token for each, and nothing else. No other fault is active, so any election or long stall is its doing.

mod attacks;
mod extreme_numbers;
mod socket;
mod wide_files;

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use client::{Client, Error};
use futures::future::join_all;
use protocol::messages::layout::{AwaitLease, LeaseOffer};
use protocol::messages::tokens::GetFileToken;
use protocol::{Addr, Authorization, FileId, Lease, Rights, Role, TokenKey, Version};

pub use self::attacks::Attack;
use self::socket::Socket;
use crate::promises::no_denial;
use crate::wire_state::FileWireState;
use crate::{Cluster, QueueFile, workload};

const HOME: &str = "/hostile";
const ATTACK_DURATION: Duration = Duration::from_secs(12);

struct Attacker {
    cluster: Rc<Cluster>,
    /// An honest file, which is never trimmed or removed.
    victim: QueueFile,
    /// Its access to its own directory.
    home: Access,
    /// Its access to the honest clients' files.
    queues: Access,
    /// The lease that it last sent a forged record to.
    forged_in: Cell<Version>,
}

/// A client, and the token that it has in a secured cluster.
struct Access {
    client: Client,
    token: Option<TokenKey>,
}

impl Cluster {
    /// Runs the workload under these attacks, and then the liveness phase. The attacker is frozen for that, and not
    /// killed, so its connections stay as it left them.
    pub async fn run_under_attack(self: &Rc<Self>, attacks: Vec<Attack>) {
        tracing::info!("a hostile client begins, with {attacks:?}");
        let cluster = self.clone();
        let tokens = async move {
            let token = async |rights, scope| match cluster.settings.secured {
                true => Some(cluster.create_token(rights, scope).await),
                false => None,
            };
            [token(Rights::ADMIN, HOME).await, token(Rights::READ | Rights::APPEND, "/queues").await]
        };
        let (tokens, cluster) = (self.operator.run(tokens).await, self.clone());
        let (machine, epochs_before) =
            (self.world.machine("hostile"), self.wire_state.borrow().epoch_count());
        workload::resume(self);
        machine.spawn(async move {
            let [home, queues] = tokens.map(|token| Access {
                client: token.map_or_else(|| cluster.operator_client(), |token| cluster.client_of(token)),
                token,
            });
            let victim = cluster.files()[0].clone();
            let attacker = Attacker { victim, cluster, home, queues, forged_in: Cell::default() };
            join_all(attacks.iter().map(|attack| attacker.keep_making(*attack))).await;
        });
        self.operator.run(no_denial::honest_clients_go_on(self.clone(), ATTACK_DURATION)).await;
        machine.pause();
        self.run_liveness_phase().await;
        no_denial::no_elections(self, epochs_before);
    }
}

impl Attacker {
    async fn keep_making(&self, attack: Attack) {
        loop {
            self.cluster.sleep_between_ms(100, 2000).await;
            if let Err(error) = self.make(attack).await {
                tracing::debug!(?attack, %error, "an attack is cut short");
            }
        }
    }

    /// Creates a file in the attacker's directory. The cluster owes nobody what is in it.
    async fn create(&self, path: &str) -> Result<FileId, Error> {
        let file = self.home.client.open(path, true).await?.file;
        let mut wire_state = self.cluster.wire_state.borrow_mut();
        (wire_state.file(file).released_below, wire_state.file(file).is_hostile) = (FileWireState::ALL, true);
        Ok(file)
    }

    async fn to_chunkserver(&self, access: &Access, addr: &Addr, file: FileId) -> Result<Socket, Error> {
        let authorization = match access.token {
            Some(token) => Some(Authorization::FileToken(
                access.client.call(&GetFileToken { token, file }).await?.file_token,
            )),
            None => None,
        };
        Socket::open(addr, Role::Chunkserver, authorization, self.cluster.level()).await
    }

    async fn to_coordinator(&self, addr: &Addr) -> Result<Socket, Error> {
        Socket::open(addr, Role::Coordinator, self.home.token.map(Authorization::Token), self.cluster.level())
            .await
    }
}

impl Access {
    async fn lease(&self, file: FileId) -> Result<Lease, Error> {
        loop {
            if let Some(LeaseOffer { lease, .. }) =
                self.client.call(&AwaitLease { file, past: Version(0) }).await?.pop()
            {
                return Ok(lease);
            }
        }
    }
}
