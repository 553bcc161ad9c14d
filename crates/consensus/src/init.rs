//! Bootstrapping a cluster, which no member ever does by itself (S17).

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use protocol::level::Level;
use protocol::messages::upgrade::GetRelease;
use protocol::wire::encode_at;
use protocol::{Addr, ClusterId};
use rpc::{CallError, Credentials, Identity, Pool};

use crate::StateMachine;
use crate::admin::MAX_MEMBERS;
use crate::membership::{MemberIds, Membership};
use crate::messages::{Bootstrap, GetStatus, MemberStatus};

/// How long the members get to start listening, and then to become voters.
const LISTEN_TIMEOUT: Duration = Duration::from_secs(5);
const FORM_TIMEOUT: Duration = Duration::from_secs(30);
const CALL_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum InitError {
    #[error("these coordinators already belong to cluster {0}")]
    AlreadyInitialised(ClusterId),
    #[error("{0}; start every coordinator, and run `init` again")]
    Call(#[from] CallError),
    #[error("{0}")]
    Invalid(String),
    #[error("cluster {0} has begun, but not all its coordinators have joined yet; see `tallyfs member list`")]
    Unfinished(ClusterId),
}

/// Forms a cluster of running, blank members, whose log begins with `first`. Returns once all of them vote.
///
/// One write on one member bootstraps the cluster, and that member then admits the others as it would wiped ones. So an
/// `init` that is cut short has either done nothing or will finish by itself, and it is safe to repeat.
pub async fn init<M: StateMachine>(
    members: &[Addr],
    first: M::Command,
    credentials: Option<Credentials>,
) -> Result<ClusterId, InitError> {
    let level = M::level_after(&first);
    let first_command = encode_at(level, &first).map_err(|it| CallError::Refused(it.into()))?.into();
    // Sorted, so that two concurrent calls bootstrap the same member, and one of them fails.
    let addrs: BTreeSet<_> = members.iter().collect();
    if !(1..=MAX_MEMBERS).contains(&addrs.len()) {
        return Err(InitError::Invalid(format!("name 1 to {MAX_MEMBERS} coordinators; 5 or 3 are usual")));
    }
    let identity = Identity::outsider().with(credentials).to_coordinators().allowing_aliases(true);
    let pool = Pool::new(identity.clone());
    let blanks = find_blanks(&pool, &addrs).await?;
    check_nobody_is_left_out(&pool, &blanks).await?;
    check_all_support(level, &pool, &addrs).await?;
    identity.raise_level(level);
    let first_member = &blanks[0];
    let membership = Membership {
        voter_sets: vec![MemberIds::from([first_member.id])],
        members: blanks.iter().map(|blank| (blank.id, blank.addr.clone())).collect(),
    };
    let cluster = ClusterId(runtime::random());
    if let Err(error) = pool
        .call(
            &first_member.addr,
            &Bootstrap { cluster, membership, first_command, level: level.into() },
            CALL_TIMEOUT,
        )
        .await
    {
        match pool
            .call(&first_member.addr, &GetStatus, CALL_TIMEOUT)
            .await
            .map(|first_member| first_member.cluster)
        {
            Ok(Some(theirs)) if theirs == cluster => {}
            Ok(Some(theirs)) => return Err(InitError::AlreadyInitialised(theirs)),
            Ok(None) | Err(_) => return Err(error.into()),
        }
    }
    let forming = async {
        while !poll_statuses(&pool, &addrs).await.iter().all(|member| member.as_ref().is_ok_and(is_formed)) {
            runtime::sleep(RETRY_INTERVAL).await;
        }
    };
    runtime::timeout(FORM_TIMEOUT, forming)
        .await
        .map(|()| cluster)
        .map_err(|_| InitError::Unfinished(cluster))
}

async fn find_blanks(pool: &Pool, addrs: &BTreeSet<&Addr>) -> Result<Vec<MemberStatus>, InitError> {
    let began = runtime::now();
    let blanks = loop {
        let quorum_replies = poll_statuses(pool, addrs).await;
        if let Some(cluster) = quorum_replies.iter().flatten().find_map(|member| member.cluster) {
            return Err(InitError::AlreadyInitialised(cluster));
        }
        match quorum_replies.into_iter().collect::<Result<Vec<_>, _>>() {
            Err(CallError::Unreachable { .. } | CallError::Lost { .. })
                if began.elapsed() < LISTEN_TIMEOUT =>
            {
                runtime::sleep(RETRY_INTERVAL).await;
            }
            all => break all?,
        }
    };
    match addrs.iter().zip(&blanks).find(|(addr, blank)| blank.addr != ***addr) {
        Some((addr, blank)) => Err(InitError::Invalid(format!(
            "the coordinator at {addr} calls itself {}; use that address, or have it advertise this one",
            blank.addr
        ))),
        None => Ok(blanks),
    }
}

async fn check_all_support(level: Level, pool: &Pool, addrs: &BTreeSet<&Addr>) -> Result<(), InitError> {
    for addr in addrs {
        let release = pool.call(addr, &GetRelease, CALL_TIMEOUT).await?;
        if release.supports < level {
            return Err(InitError::Invalid(format!(
                "the coordinator at {addr} runs Tallyfs {}, which is older than this program; upgrade it",
                release.version
            )));
        }
    }
    Ok(())
}

/// Fails if one of the `blanks` was started with a peer that isn't among them. That peer may hold the cluster that a
/// wiped member belonged to, and would otherwise stay blank for ever.
async fn check_nobody_is_left_out(pool: &Pool, blanks: &[MemberStatus]) -> Result<(), InitError> {
    let is_named = |addr: &&Addr| blanks.iter().any(|blank| blank.addr == **addr);
    let unnamed = blanks.iter().flat_map(|blank| &blank.peers).filter(|addr| !is_named(addr)).collect();
    let statuses = poll_statuses(pool, &unnamed).await;
    if let Some(cluster) = statuses.iter().flatten().find_map(|member| member.cluster) {
        return Err(InitError::AlreadyInitialised(cluster));
    }
    let is_alias = |status: &MemberStatus| blanks.iter().any(|blank| blank.id == status.id);
    match unnamed.iter().zip(&statuses).find(|(_, status)| !status.as_ref().is_ok_and(is_alias)) {
        Some((addr, _)) => Err(InitError::Invalid(format!(
            "these coordinators were started with {addr} as a peer, and --cluster leaves it out; for a new cluster, \
             name every coordinator; if the cluster was formed before, start its other coordinators instead"
        ))),
        None => Ok(()),
    }
}

async fn poll_statuses(pool: &Pool, addrs: &BTreeSet<&Addr>) -> Vec<Result<MemberStatus, CallError>> {
    let asking: Vec<_> = addrs.iter().map(|addr| pool.call(addr, &GetStatus, CALL_TIMEOUT)).collect();
    join_all(asking).await
}

fn is_formed(member: &MemberStatus) -> bool {
    let membership = member.membership.as_ref().map(|logged| &logged.membership);
    member.vote.is_some_and(|vote| vote.won)
        && membership.is_some_and(|membership| {
            membership.voter_sets == [membership.members.keys().copied().collect::<MemberIds>()]
        })
}
