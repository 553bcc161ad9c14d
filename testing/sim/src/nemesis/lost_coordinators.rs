//! Power cuts of a whole site, after which some coordinators never return, or return on old images (S18, S19). Each is
//! the last act of a run, on a cluster that has been repaired.

use std::rc::Rc;
use std::time::Duration;

use client::Client;
use futures::future::join_all;
use protocol::messages::members::{Condition, ListMembers, Role};

use super::{Fault, Nemesis};
use crate::liveness::eventually;
use crate::promises::one_history;
use crate::{Cluster, Node, Stop, workload};

/// How many of the servers that saw a change may stay down, and the size of the panel that they come from.
const WITNESSES: usize = 3;
const PANEL_SIZE: usize = 9;
/// How long a cluster that may have lost history is questioned. It is well past the time in which one elects and serves.
const QUESTIONING: Duration = Duration::from_secs(60);
const DIR: &str = "/confirmed";

impl Cluster {
    /// Cuts the site's power under load. A minority of the coordinators never returns, and the rest must get through the
    /// liveness phase with no operator.
    pub(crate) async fn run_without_some_coordinators(self: &Rc<Self>) {
        self.until_all_coordinators_vote().await;
        let most = self.coordinators.len() / 2;
        let dead = self.some_of(&self.coordinators, self.random().between(1..=most));
        let is_lost = |node: &&Rc<Node>| {
            dead.iter().any(|it| it.addr == node.addr) || self.loss_budget.borrow().may_be_rotten(&node.addr)
        };
        if self.coordinators.iter().filter(is_lost).count() > most {
            self.heal_coordinators().await;
        }
        workload::resume(self);
        self.sleep_between_ms(500, 2000).await;
        Nemesis::new(self, Vec::new()).start_appends().await;
        runtime::cover("a coordinator never returns from a power cut");
        cut_power(&dead);
        self.permanent_faults.borrow_mut().extend(dead.into_iter().map(|node| (Fault::PowerCut, node)));
        let site = [&self.coordinators[..], &self.servers].concat();
        cut_power(&site);
        self.boot(&site, Duration::from_secs(10)).await;
        self.run_liveness_phase().await;
    }

    /// Confirms some changes, and cuts the site's power. Some or all of the coordinators return on images from before the
    /// changes, and a minority may not return at all. Nor do some servers, which may be all the witnesses.
    pub(crate) async fn run_on_old_images(self: &Rc<Self>) {
        self.until_all_coordinators_vote().await;
        let cluster = self.clone();
        self.operator.run(async move { cluster.undo_changes(&cluster.operator_client()).await }).await;
    }

    async fn undo_changes(&self, client: &Client) {
        let (random, members) = (self.random(), &self.coordinators);
        let any_minority = || self.some_of(members, random.between(0..=members.len() / 2));
        let mut servers = self.some_of(&self.servers, self.servers.len());
        servers.retain(|server| !self.loss_budget.borrow().destroyed.contains(&server.addr));
        let mut unaware_count = random.below(servers.len());
        let away = any_minority();
        cut_power(&servers[..unaware_count]);
        cut_power(&away);

        let old_count = *random.pick(&[members.len(), random.between(1..=members.len())]);
        let old =
            Vec::from_iter(self.some_of(members, old_count).into_iter().map(|node| (node.images(), node)));
        let confirmed = Vec::from_iter((0..random.between(1..=3)).map(|number| number.to_string()));
        // A change needs at most a majority of the panel.
        let outsiders = self.servers.len().saturating_sub(PANEL_SIZE);
        let enough = WITNESSES.max(self.servers.len().min(PANEL_SIZE) / 2 + 1) + outsiders;
        for name in &confirmed {
            let change = async || client.make_directory(&format!("{DIR}/{name}")).await;
            // While too few servers are up, another starts, but only if the leader won't confirm the change without it.
            while unaware_count > servers.len().saturating_sub(enough)
                && !matches!(runtime::timeout(Duration::from_secs(10), change()).await, Ok(Ok(())))
            {
                unaware_count -= 1;
                servers[unaware_count].restart();
            }
            eventually("a change", change).await;
        }
        let (unaware, present) = servers.split_at(unaware_count);
        self.expect_no_alarm();

        runtime::cover("coordinators return from a power cut on old images");
        cut_power(members);
        cut_power(&servers);
        self.wire_state.borrow_mut().epochs.clear();
        self.may_have_lost_history.set(true);
        old.iter().for_each(|(images, node)| node.restore(images));
        unaware.iter().chain(&away).for_each(|node| node.restart());
        cut_power(&any_minority());
        cut_power(&present[..random.between(0..=present.len().min(WITNESSES))]);
        // A witness that took longer to boot than the check waits wouldn't count as running.
        servers.iter().for_each(|server| server.restart());
        futures::join!(self.boot(members, Duration::from_secs(10)), self.question(client, &confirmed));
    }

    /// An error will do, and so will the right answer.
    async fn question(&self, client: &Client, confirmed: &[String]) {
        let began = runtime::now();
        while began.elapsed() < QUESTIONING {
            let listed = match client.list(DIR).await {
                Ok(entries) => Some(Vec::from_iter(entries.into_iter().map(|entry| entry.name))),
                Err(error) => (!error.is_transient()).then(Vec::new),
            };
            match listed {
                Some(names) => one_history::on_answer("a listing after a rollback", &names[..], confirmed),
                None => runtime::cover("coordinators on old images refuse to answer"),
            }
            self.sleep_between_ms(50, 2000).await;
        }
    }

    /// A learner is no part of a majority.
    pub(super) async fn until_all_coordinators_vote(self: &Rc<Self>) {
        let cluster = self.clone();
        let waiting = async move {
            let client = cluster.operator_client();
            eventually("every coordinator to vote", async || {
                let members = client.call(&ListMembers).await.map_err(|error| error.to_string())?;
                let behind =
                    members.iter().find(|it| it.role == Role::Learner || it.condition != Condition::Up);
                behind.map_or(Ok(()), |member| Err(format!("{} doesn't", member.addr)))
            })
            .await;
        };
        self.operator.run(waiting).await;
    }

    /// Restarts each member that may have rot, which it can carry unnoticed until then. Any minority may die afterwards.
    async fn heal_coordinators(self: &Rc<Self>) {
        for node in &self.coordinators {
            if self.loss_budget.borrow().may_be_rotten(&node.addr) {
                node.stop(Stop::PowerCut);
                node.restart();
                self.until_all_coordinators_vote().await;
            }
        }
    }

    fn some_of(&self, nodes: &[Rc<Node>], count: usize) -> Vec<Rc<Node>> {
        let mut nodes = nodes.to_vec();
        self.random().shuffle(&mut nodes);
        nodes.truncate(count);
        nodes
    }

    async fn boot(&self, nodes: &[Rc<Node>], within: Duration) {
        let boot = async |node: &Rc<Node>| {
            runtime::sleep(self.random().time(Duration::from_millis(1)..=within)).await;
            node.restart();
        };
        join_all(nodes.iter().map(boot)).await;
    }
}

fn cut_power(nodes: &[Rc<Node>]) {
    for node in nodes {
        tracing::info!("{} loses power", node.name());
        node.stop(Stop::PowerCut);
    }
}
