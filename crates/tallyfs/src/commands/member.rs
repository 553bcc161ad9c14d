use std::time::Duration;

use anyhow::Result;
use client::{Client, Config};
use protocol::Addr;
use protocol::messages::members::{
    self, AddMember, Condition, ForgetMember, GetMembersRevision, ListMembers, RemoveMember, Role,
};
use serde_json::json;

use crate::consent::Consent;
use crate::exit::{Exit, after_change};
use crate::output::{self, say};
use crate::{Global, units};

/// Long enough for an election.
const TIMEOUT: Duration = Duration::from_secs(5);
const LEADER_SEARCH_TIMEOUT: Duration = Duration::from_secs(1);
const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// A newcomer may have gigabytes to copy.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(300);

/// List and change the coordinators. A wiped one rejoins by itself, and needs none of these
#[derive(clap::Args)]
pub struct Member {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Show each coordinator's role and condition. Works without a leader
    List,
    /// Add a running coordinator, and wait until it has caught up and votes
    Add {
        #[arg(value_name = "HOST:PORT", value_parser = units::addr)]
        addr: Addr,
    },
    /// Take a coordinator out of the cluster for good
    Remove {
        #[arg(value_name = "HOST:PORT", value_parser = units::addr)]
        addr: Addr,
    },
    /// Declare a coordinator's disk destroyed, so that the others stop waiting for it. Works without a leader
    Forget {
        #[arg(value_name = "HOST:PORT", value_parser = units::addr)]
        addr: Addr,
        /// If most coordinators are destroyed, go on from the survivors' copy, which may lack the latest changes
        #[arg(long)]
        accept_loss: bool,
        #[command(flatten)]
        consent: Consent,
    },
}

impl Member {
    pub async fn run(self, global: &Global) -> Result<()> {
        let timeout = global.cluster.timeout().unwrap_or(TIMEOUT);
        let client = global.cluster.client_with(Config { timeout, ..Config::default() });
        match self.action {
            Action::List => {
                let has_token = global.cluster.login.credentials().is_some_and(|it| it.token.is_some());
                let listed = find_members(&client, timeout).await.inspect_err(|error| {
                    if has_token && error.is_transient() {
                        say!("Only a leader can check a token. If there is none, give `--credentials operator.pem`, and no token.");
                    }
                });
                list(&listed?, global.json)?;
            }
            Action::Add { addr } => {
                client.change(&AddMember { addr: addr.clone() }).await?;
                let timeout = global.cluster.timeout().unwrap_or(CATCH_UP_TIMEOUT);
                after_change(&format!("{addr} was added"), await_vote(&client, &addr, timeout).await)?;
            }
            Action::Remove { addr } => {
                // Only the leader answers this, so the list is its own, and not that of a member which has been removed.
                client.call(&GetMembersRevision).await?;
                let listed = client.call(&ListMembers).await?;
                if !listed.iter().any(|member| member.addr == addr) {
                    return Err(Exit::Failed
                        .because(format!("{addr} is not a coordinator; see `tallyfs member list`")));
                }
                await_known_successor(&client, &addr, listed).await?;
                client.change(&RemoveMember { addr: addr.clone() }).await?;
                say!("{addr} is no longer a member, and can be stopped");
            }
            Action::Forget { addr, accept_loss, consent } => {
                let warning = if accept_loss {
                    format!(
                        "Whatever only {addr} and the other destroyed coordinators knew will be lost, and none of their \
                     directories may ever be started again."
                    )
                } else {
                    format!(
                        "The others will go on without hearing from {addr}. If one of them was restored from an old \
                     image, what only {addr} knew is lost."
                    )
                };
                consent.ask(&warning)?;
                let obstacle = client.change(&ForgetMember { addr: addr.clone(), accept_loss }).await?;
                say!(
                    "{addr} is no longer waited for; start a coordinator there, or use `tallyfs member remove`"
                );
                if let Some(obstacle) = obstacle {
                    say!("No loss is accepted yet, since {obstacle}; --accept-loss must then be given again");
                }
            }
        }
        Ok(())
    }
}

/// The members, by the leader if one can be found. A list with no leader may be from a member that was removed long ago.
async fn find_members(client: &Client, timeout: Duration) -> Result<Vec<members::Member>, client::Error> {
    let listed = client.call(&ListMembers).await?;
    if listed.iter().any(|member| member.role == Role::Leader) {
        return Ok(listed);
    }
    // Most of these voters would have logged any later change of members.
    let is_current =
        are_most_voters(&listed, |it| !matches!(it, Condition::Unreachable | Condition::DiskGone));
    let timeout = if is_current { LEADER_SEARCH_TIMEOUT } else { timeout };
    if let Ok(Ok(_)) = runtime::timeout(timeout, client.call(&GetMembersRevision)).await {
        return client.call(&ListMembers).await;
    }
    if !is_current {
        say!("Neither a leader nor most voters answered, so this list may be out of date.");
    }
    Ok(listed)
}

fn are_most_voters(listed: &[members::Member], test: impl Fn(Condition) -> bool) -> bool {
    let voters = || listed.iter().filter(|member| member.role != Role::Learner);
    voters().filter(|member| test(member.condition)).count() * 2 > voters().count()
}

fn list(listed: &[members::Member], as_json: bool) -> Result<()> {
    if as_json {
        let describe = |member: &members::Member| {
            json!({
                "addr": member.addr, "role": role(member), "condition": condition(member),
                "last_index": member.last_index,
            })
        };
        return output::json(&listed.iter().map(describe).collect::<Vec<_>>());
    }
    let rows = listed.iter().map(|member| {
        let last_index = member.last_index.map_or("-".to_owned(), |index| index.to_string());
        [member.addr.to_string(), role(member).to_owned(), condition(member).to_owned(), last_index]
    });
    output::listing(["ADDR", "ROLE", "CONDITION", "LOG"], rows)?;
    if listed.iter().any(|member| member.condition == Condition::Waiting) {
        say!("A waiting coordinator has restarted, and must hear from more of the others first.");
        let unreachable = listed.iter().filter(|member| member.condition == Condition::Unreachable);
        for members::Member { addr, .. } in unreachable {
            say!("Start {addr}, or if it can't be started run `tallyfs member forget {addr}`.");
        }
    }
    if are_most_voters(listed, |it| it == Condition::DiskGone) {
        say!(
            "Most voters have lost their data. Restore their directories, or go on from the survivors' copy with \
             `tallyfs member forget --accept-loss`."
        );
    }
    Ok(())
}

/// Running clients can learn of new members only from those that they know. So the last of those stays until they have.
async fn await_known_successor(client: &Client, addr: &Addr, mut listed: Vec<members::Member>) -> Result<()> {
    if is_last_known(addr, &listed) {
        say!(
            "The other coordinators have only just joined; waiting for running clients to learn their addresses"
        );
    }
    while is_last_known(addr, &listed) {
        runtime::sleep(POLL_INTERVAL).await;
        listed = client.call(&ListMembers).await?;
    }
    Ok(())
}

fn is_last_known(addr: &Addr, listed: &[members::Member]) -> bool {
    let running =
        listed.iter().filter(|member| matches!(member.condition, Condition::Up | Condition::Waiting));
    let (new, known): (Vec<_>, Vec<_>) = running.partition(|member| member.is_new);
    !new.is_empty() && matches!(known[..], [only] if only.addr == *addr)
}

async fn await_vote(client: &Client, addr: &Addr, timeout: Duration) -> Result<()> {
    let began = runtime::now();
    let mut said = None;
    loop {
        let listed = client.call(&ListMembers).await?;
        let progress = match listed.iter().find(|member| member.addr == *addr) {
            Some(member) if member.role != Role::Learner => break,
            Some(member) if member.condition == Condition::Unreachable => "unreachable",
            _ => "catching up",
        };
        if began.elapsed() > timeout {
            return Err(Exit::Unhealthy
                .because(format!("{addr} was added, but is still {progress}; it will vote once it can")));
        }
        if said.replace(progress) != Some(progress) {
            say!("{addr} is a learner, and is {progress}");
        }
        runtime::sleep(POLL_INTERVAL).await;
    }
    say!("{addr} has caught up, and votes");
    Ok(())
}

fn role(member: &members::Member) -> &'static str {
    match member.role {
        Role::Leader => "leader",
        Role::Voter => "voter",
        Role::Learner => "learner",
    }
}

fn condition(member: &members::Member) -> &'static str {
    match member.condition {
        Condition::Up => "up",
        Condition::Waiting => "waiting",
        Condition::DiskGone => "disk-gone",
        Condition::Unreachable => "unreachable",
        Condition::DiskHung => "disk-hung",
    }
}
