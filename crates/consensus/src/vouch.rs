//! S18: a restarted member may be on an old image of its disk, so it asks the others what it may have promised.

#[cfg(test)]
mod tests;

use std::time::Duration;

use protocol::ClusterId;

use crate::history::{Ballot, EntryId, RaftId, Vote};
use crate::member::Member;
use crate::membership::{Ids, overlap};
use crate::messages::Standing;
use crate::survey::Findings;
use crate::{Machine, StartError};

/// How long a member waits in silence before it says what for.
const COMPLAIN_EVERY: Duration = Duration::from_secs(10);

/// At least as high as anything that a quorum has had from this member.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Floor {
    /// The member refuses older ballots.
    pub ballot: Option<Ballot>,
    /// The member backs only a log at least this new.
    pub last: Option<EntryId>,
}

/// The floor, or `None` until enough of the others have been heard. `heard` includes this member.
///
/// Every quorum that this member was in includes one of any n − quorum + 1 other voters. A gone one can't tell, so
/// if fewer are left, all of those will do. A silent voter may be a leader that still counts on an answer from
/// before the restart, so doing without one has to wait until such answers have `expired`. Others
/// that have just restarted may be on old images too, so as many of them as could be don't count.
pub fn floor(
    me: RaftId,
    cluster: ClusterId,
    heard: &Findings,
    gone: &Ids,
    expired: bool,
    old_images_tolerated: usize,
) -> Option<Floor> {
    let membership = &heard.newest_membership(cluster)?.membership;
    let is_silent = |id: &RaftId| heard.of(*id).is_none() && !gone.contains(id);
    for voters in &membership.electorates {
        let others = || voters.iter().filter(|id| **id != me).filter_map(|id| heard.of(*id));
        let doubtful = others().filter(|other| !other.is_whole).count();
        let answered = others().count() - doubtful.min(old_images_tolerated.saturating_sub(1));
        if voters.iter().any(is_silent) && !(expired && answered >= overlap(voters)) {
            return None;
        }
    }
    // A lone voter has only its learners to tell it that they have been promoted since.
    if membership.voters() == Ids::from([me]) && membership.members.keys().any(is_silent) {
        return None;
    }
    // A learner's log may be the newest without being committed, and a learner can never stand.
    let can_stand = |member: &&Standing| {
        member.membership.as_ref().is_some_and(|dated| dated.membership.is_voter(member.id))
    };
    Some(Floor {
        ballot: heard.within(cluster).filter_map(|member| Some(member.vote?.ballot)).max(),
        last: heard.within(cluster).filter(can_stand).filter_map(|member| member.last).max(),
    })
}

impl<M: Machine> Member<M> {
    /// Waits until this member knows its floor, and raises its vote to it.
    pub async fn be_vouched_for(&self, cluster: ClusterId) -> Result<(), StartError> {
        let mut complained = runtime::now();
        loop {
            if let Some(floor) = self.find_floor(cluster).await? {
                *self.peers.floor.lock() = floor.last;
                let log = &self.peers.log;
                let Some(ballot) = floor.ballot.filter(|_| floor.ballot > log.vote().map(|vote| vote.ballot))
                else {
                    return Ok(());
                };
                return log
                    .save_vote(Vote { ballot, won: false })
                    .await
                    .map_err(|error| self.stopped_by(error));
            }
            if complained.elapsed() > COMPLAIN_EVERY {
                complained = runtime::now();
                let (heard, mut silent) = (self.survey().await, self.addrs());
                silent.retain(|addr| !heard.0.contains_key(addr));
                tracing::warn!(
                    "this coordinator has restarted, and is waiting to hear from more of {silent:?}; start them, or \
                     use `tallyfs member forget` if a disk is destroyed"
                );
            }
            runtime::sleep(self.config().heartbeat_interval).await;
        }
    }

    /// Surveys twice, and goes by the processes that answered both times. Otherwise a leader could complete a
    /// quorum after one member had answered, and lose its disk before answering itself.
    pub async fn find_floor(&self, cluster: ClusterId) -> Result<Option<Floor>, StartError> {
        let life = self.config().reply_lifetime;
        let expired = self.started.elapsed() > life + life / 8;
        let old_images = self.config().old_images_tolerated;
        let first = self.survey().await;
        self.check_peers(cluster, &first)?;
        let gone = self.peers.gone.lock().clone();
        if floor(self.peers.me, cluster, &first, &gone, expired, old_images).is_none() {
            return Ok(None);
        }
        let mut second = self.survey().await;
        second
            .0
            .retain(|addr, now| first.0.get(addr).is_some_and(|then| then.incarnation == now.incarnation));
        Ok(floor(self.peers.me, cluster, &second, &gone, expired, old_images))
    }

    /// Fails if most of the peers that this member was started with are in another cluster.
    fn check_peers(&self, ours: ClusterId, heard: &Findings) -> Result<(), StartError> {
        let others = || self.options.peers.iter().filter(|addr| **addr != self.options.addr);
        let clusters = || others().filter_map(|addr| heard.0.get(addr)?.cluster);
        let is_most =
            |theirs: &ClusterId| clusters().filter(|other| other == theirs).count() * 2 > others().count();
        match clusters().find(is_most) {
            Some(theirs) if theirs != ours => {
                Err(StartError::OtherCluster { dir: self.options.dir.clone(), ours, theirs })
            }
            _ => Ok(()),
        }
    }
}
