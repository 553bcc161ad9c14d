//! A Kafka group's commits last, and neither a paused gateway nor an earlier member undoes them (T11, K6).

use std::ops::Range;
use std::time::Duration;

use protocol::level::Feature;
use protocol::{FileId, RecordNumber};

use super::kafka_topics;
use crate::Cluster;

/// A commit that has been sent. Whatever its answer, it may have taken effect.
#[derive(Clone, Debug)]
pub(crate) struct Commit {
    pub offset: RecordNumber,
    pub gateway: String,
    /// From when its sender asked to join until it had its partitions. A member keeps this while its generation lasts.
    pub joining: Range<Duration>,
    pub sent: Duration,
    pub acknowledged: Option<Duration>,
}

impl Commit {
    /// As in Kafka, one gateway may take a member's two commits in either order, if the member gave up waiting for the first.
    fn replaces(&self, other: &Self) -> bool {
        let is_resent_elsewhere =
            self.joining == other.joining && other.sent < self.sent && self.gateway != other.gateway;
        let is_of_later_member = other.joining.end < self.joining.start;
        let is_of_earlier_member = self.joining.end < other.joining.start;
        (other.was_acknowledged_by(self.sent) && !is_of_earlier_member)
            || is_resent_elsewhere
            || is_of_later_member
    }

    fn was_acknowledged_by(&self, time: Duration) -> bool {
        self.acknowledged.is_some_and(|at| at <= time)
    }
}

pub(crate) fn with<T>(
    cluster: &Cluster,
    group: &str,
    file: FileId,
    act: impl FnOnce(&mut Vec<Commit>) -> T,
) -> T {
    act(cluster.history.borrow_mut().kafka_commits.entry((group.to_owned(), file)).or_default())
}

/// Judges the answer to an OffsetFetch that was sent at `asked`.
pub(crate) fn on_offset(
    cluster: &Cluster,
    group: &str,
    file: FileId,
    asked: Duration,
    offset: Option<RecordNumber>,
) {
    let commits = with(cluster, group, file, |commits| commits.clone());
    let confirmed = Vec::from_iter(commits.iter().filter(|commit| commit.was_acknowledged_by(asked)));
    let stands = |commit: &&Commit| !confirmed.iter().rev().any(|later| later.replaces(commit));
    let standing = commits.iter().filter(stands).map(|commit| commit.offset);
    let given = standing.filter(|it| Some(*it) <= offset).max();
    if given.is_some() && given == offset {
        return;
    }
    // A group is given the start of a partition that was empty at its first commit, or at level 2 when it began.
    let has_committed =
        cluster.history.borrow().kafka_commits.iter().any(|((its, _), all)| its == group && !all.is_empty());
    require!(
        offset.is_none() || has_committed || !cluster.settings.cluster.level.has(Feature::EndedTopics),
        "{group} is at {offset:?} of file {file}, though it has never committed"
    );
    let released_below = kafka_topics::with(cluster, file, |it| it.released_below);
    require!(
        confirmed.is_empty() || given.is_some_and(|given| given < released_below),
        "at {asked:?} {group} is at {offset:?} of file {file}, by {:?}, after {:?}",
        commits.iter().rfind(|commit| Some(commit.offset) == offset),
        confirmed.last()
    );
    kafka_topics::on_passing_over(
        cluster,
        file,
        released_below..offset.unwrap_or_default(),
        "a group's offset",
    );
}
