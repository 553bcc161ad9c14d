//! Members on simulated machines, and a checker that sees everything that they answer.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use coordinator_client::CoordinatorClient;
use protocol::messages::members::{
    Absence, Condition, ForgetMember, GetAbsence, GetMembersRevision, ListMembers, Member, OverMembers, Role,
};
use protocol::{Addr, Refusal, Request};
use rpc::{CallError, Identity, Router};
use sim_runtime::{Machine, World};
use tallyfs_consensus::{Config, Consensus, Leadership, StartError, StartOptions};

use crate::test_machine::{Put, TestMachine};

pub const DIR: &str = "/data";
const TIMEOUT: Duration = Duration::from_secs(60);

pub fn millis(count: u64) -> Duration {
    Duration::from_millis(count)
}

pub fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

/// Holds the one history that every answer must agree with.
#[derive(Default)]
pub struct HistoryChecker {
    pub history: Vec<u64>,
    /// How much of the history some caller has been told of.
    pub revealed: u64,
    refused: BTreeSet<u64>,
    pub terms: u64,
}

impl HistoryChecker {
    fn see(&mut self, state: &TestMachine, from: u64) {
        let from = from.min(self.history.len() as u64);
        for (nonce, position) in state.history(from).zip(from as usize..) {
            match self.history.get(position) {
                Some(known) => {
                    assert_eq!(*known, nonce, "two commands were committed at position {position}")
                }
                None => self.history.push(nonce),
            }
        }
    }

    pub fn check_refusals(&self) {
        assert!(
            !self.history.iter().any(|nonce| self.refused.contains(nonce)),
            "a refused command was applied"
        );
    }
}

#[derive(Clone)]
pub struct Node {
    pub machine: Machine,
    pub addr: Addr,
    running: Rc<RefCell<Option<Consensus<TestMachine>>>>,
    pub failure: Rc<RefCell<Option<StartError>>>,
}

/// Empties a node's handle when its process dies.
struct Running(Rc<RefCell<Option<Consensus<TestMachine>>>>);

impl Drop for Running {
    fn drop(&mut self) {
        self.0.take();
    }
}

impl Node {
    pub fn new(world: &World, name: &str) -> Self {
        let addr = format!("{name}:1").into();
        Self { machine: world.machine(name), addr, running: Rc::default(), failure: Rc::default() }
    }

    pub fn consensus(&self) -> Option<Consensus<TestMachine>> {
        self.running.borrow().clone()
    }

    pub fn leadership(&self) -> Option<Leadership<TestMachine>> {
        self.consensus()?.leadership()
    }

    pub fn state(&self) -> Option<TestMachine> {
        Some(self.consensus()?.read(TestMachine::clone))
    }
}

#[derive(Clone)]
pub struct Cluster {
    pub world: World,
    pub nodes: Vec<Node>,
    pub config: Config,
    /// The members are started with other names for their peers than those in the membership.
    pub has_aliases: bool,
    pub checker: Rc<RefCell<HistoryChecker>>,
}

impl Cluster {
    pub fn blank(world: &World, prefix: &str, size: usize, config: Config) -> Self {
        let nodes = (0..size).map(|index| Node::new(world, &format!("{prefix}{index}"))).collect();
        let cluster =
            Self { world: world.clone(), nodes, config, has_aliases: false, checker: Rc::default() };
        cluster.start_all();
        cluster
    }

    pub async fn new(world: &World, size: usize) -> Self {
        let cluster = Self::blank(world, "m", size, Config::default());
        cluster.init().await;
        cluster
    }

    pub async fn init(&self) {
        tallyfs_consensus::init::<TestMachine>(&self.addrs(), Put::default(), None).await.unwrap();
    }

    pub fn addrs(&self) -> Vec<Addr> {
        self.nodes.iter().map(|node| node.addr.clone()).collect()
    }

    pub fn start_all(&self) {
        self.nodes.iter().filter(|node| !node.machine.is_running()).for_each(|node| self.start(node));
    }

    pub fn start(&self, node: &Node) {
        let (cluster, this) = (self.clone(), node.clone());
        node.failure.take();
        node.machine.spawn(async move {
            let failure = cluster.run(&this).await.unwrap_or_else(|error| error);
            this.failure.replace(Some(failure));
        });
    }

    async fn run(&self, node: &Node) -> Result<StartError, StartError> {
        let (identity, mut router) = (Identity::default(), Router::default());
        let listener = runtime::net::listen(&node.addr).await.unwrap();
        let (addr, mut peers, config) = (node.addr.clone(), self.addrs(), self.config.clone());
        if self.has_aliases {
            peers.iter_mut().for_each(|peer| *peer = peer.to_string().replace(':', ":0").into());
        }
        let options = StartOptions { addr, dir: DIR.into(), peers, identity: identity.clone(), config };
        let consensus = Consensus::<TestMachine>::start(options, &mut router).await?;
        runtime::spawn(rpc::serve(listener, identity, router));
        node.running.replace(Some(consensus.clone()));
        let _running = Running(node.running.clone());
        let checking = async {
            loop {
                let leadership = consensus.lead().await;
                self.checker.borrow_mut().terms += 1;
                consensus.read(|state| self.checker.borrow_mut().see(state, 0));
                leadership.lost().await;
            }
        };
        tokio::select! {
            failure = consensus.failed() => Ok(failure),
            never = checking => never,
        }
    }

    /// Proposes a random command, and checks the answer. Runs in `node`'s process.
    pub async fn propose(&self, node: &Node, leadership: Leadership<TestMachine>) -> Result<(), Refusal> {
        let random = self.world.random();
        let bytes = (!random.one_in(4)).then(|| random.spread(1..=2000));
        let put = Put { nonce: random.number(), slot: random.below(20) as u64, bytes };
        let Some(consensus) = node.consensus() else { return Err(Refusal::InDoubt) };
        let revealed_before = self.checker.borrow().revealed;
        let outcome = leadership.propose(put).await;
        let checker = &mut *self.checker.borrow_mut();
        match outcome {
            Ok(position) => {
                assert!(position >= revealed_before, "a committed command was lost");
                consensus.read(|state| checker.see(state, position));
                assert_eq!(checker.history[position as usize], put.nonce);
                checker.revealed = checker.revealed.max(position + 1);
            }
            Err(Refusal::InDoubt) => {}
            Err(_) => drop(checker.refused.insert(put.nonce)),
        }
        outcome.map(drop)
    }

    /// Reads after a `confirm`, and checks the answer. Runs in `node`'s process.
    pub async fn read(&self, node: &Node, leadership: Leadership<TestMachine>) -> Result<(), Refusal> {
        let Some(consensus) = node.consensus() else { return Err(Refusal::InDoubt) };
        let revealed_before = self.checker.borrow().revealed;
        leadership.confirm().await?;
        let (state, checker) = (consensus.read(TestMachine::clone), &mut *self.checker.borrow_mut());
        assert!(state.count >= revealed_before, "a confirmed read was stale");
        checker.see(&state, state.count.saturating_sub(1));
        checker.revealed = checker.revealed.max(state.count);
        Ok(())
    }

    pub async fn commit_at(&self, node: &Node) -> Result<(), Refusal> {
        let (cluster, this, leadership) = (self.clone(), node.clone(), node.leadership().expect("it leads"));
        node.machine.run(async move { cluster.propose(&this, leadership).await }).await
    }

    /// Commits `count` commands, at whoever leads.
    pub async fn commit(&self, count: usize) {
        for _ in 0..count {
            while self.commit_at(&self.leader().await).await.is_err() {}
        }
    }

    pub async fn leader(&self) -> Node {
        self.until("a leader", async || self.leaders().next().is_some()).await;
        self.leaders().next().expect("just seen").clone()
    }

    pub fn leaders(&self) -> impl Iterator<Item = &Node> {
        self.nodes.iter().filter(|node| !node.machine.is_paused() && node.leadership().is_some())
    }

    /// The leader, and then the others.
    pub async fn roles<const N: usize>(&self) -> [Node; N] {
        let leader = self.leader().await;
        let mut nodes = self.nodes.clone();
        nodes.sort_by_key(|node| node.addr != leader.addr);
        nodes.try_into().ok().expect("the cluster's size")
    }

    pub fn isolate(&self, node: &Node) {
        let others: Vec<_> = self
            .nodes
            .iter()
            .filter(|other| other.addr != node.addr)
            .map(|other| other.machine.clone())
            .collect();
        self.world.network().partition(std::slice::from_ref(&node.machine), &others);
    }

    pub async fn until(&self, what: &str, mut holds: impl AsyncFnMut() -> bool) {
        let began = runtime::now();
        while !holds().await {
            if began.elapsed() > TIMEOUT {
                panic!("waited in vain for {what}: {:#?}", self.call(&ListMembers).await);
            }
            runtime::sleep(millis(5).max(began.elapsed() / 50)).await;
        }
    }

    /// Checks that nobody is elected, for long enough that somebody would have been.
    pub async fn stays_leaderless(&self) {
        let terms = self.checker.borrow().terms;
        runtime::sleep(seconds(20)).await;
        assert_eq!(self.checker.borrow().terms, terms, "a leader was elected");
        assert_eq!(self.leaders().count(), 0);
    }

    pub async fn call<R: Request>(&self, request: &R) -> Result<R::Reply, CallError> {
        CoordinatorClient::new(self.addrs(), Identity::client()).call(request, seconds(10)).await
    }

    pub async fn change_members<C: Clone>(&self, change: &C) -> Result<(), CallError>
    where
        OverMembers<C>: Request<Reply = ()>,
    {
        self.call(&OverMembers { seen: self.call(&GetMembersRevision).await?, change: change.clone() }).await
    }

    pub async fn prepare_to_forget(
        &self,
        node: &Node,
        accept_loss: bool,
    ) -> Result<OverMembers<ForgetMember, Absence>, CallError> {
        let seen = self.call(&GetAbsence { addr: node.addr.clone() }).await?;
        Ok(OverMembers { seen, change: ForgetMember { addr: node.addr.clone(), accept_loss } })
    }

    pub async fn forget(&self, node: &Node, accept_loss: bool) -> Result<Option<String>, CallError> {
        self.call(&self.prepare_to_forget(node, accept_loss).await?).await
    }

    pub async fn member(&self, node: &Node) -> Option<Member> {
        self.call(&ListMembers).await.ok()?.into_iter().find(|member| member.addr == node.addr)
    }

    /// Waits until every node votes and they all have the same state machine, which holds all that was ever committed.
    pub async fn converge(&self) {
        self.commit(1).await;
        let votes = |member: &Member| member.role != Role::Learner && member.condition == Condition::Up;
        self.until("every member to vote", async || {
            let listed = self.call(&ListMembers).await.unwrap_or_default();
            listed.len() == self.nodes.len() && listed.iter().all(votes)
        })
        .await;
        self.commit(1).await;
        let agree = async || {
            self.nodes.iter().all(|node| node.state().is_some() && node.state() == self.nodes[0].state())
        };
        self.until("the members to agree", agree).await;
        let (state, checker) = (self.nodes[0].state().unwrap(), &mut *self.checker.borrow_mut());
        checker.see(&state, 0);
        assert_eq!(state.count, checker.history.len() as u64, "a committed command was lost");
        checker.check_refusals();
    }
}
