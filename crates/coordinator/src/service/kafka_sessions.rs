//! The leader's memory of Kafka producers' sessions, which keeps each producer to one token within a lease (K2).
//!
//! A producer has another stored writer id under each token (S8), so a primary can't tell that a batch repeats one that came
//! under another token. Only the lease's end stops the other token's batches in flight.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use protocol::{FileId, LeaseId, TokenId, Version, WriterId};
use runtime::Instant;

/// This many take about 50 MB.
const SESSIONS_MAX: usize = 500_000;
/// A session keeps its lease for this long against another token's, so that two can't keep each other from appending.
const TURN: Duration = Duration::from_secs(1);
/// A writer that has stopped asking for this long loses its place among those that await a turn.
const WAITING_TIMEOUT: Duration = Duration::from_secs(2);

pub struct KafkaSessions {
    /// The latest session of each stored writer id.
    latest: BTreeMap<(FileId, WriterId), Session>,
    /// The keys of `latest`, the oldest first.
    order: VecDeque<(FileId, WriterId)>,
    /// The leases that may have sessions which aren't in `latest`.
    unknown: BTreeSet<LeaseId>,
    /// When each writer that awaits its turn first asked for it, and when it last did.
    waiting: BTreeMap<(FileId, WriterId), (Instant, Instant)>,
    sessions_max: usize,
}

struct Session {
    token: TokenId,
    lease: Version,
    /// When the writer's first session on that lease began.
    began: Instant,
    /// A search has found no batch of this producer under another token.
    was_alone: bool,
    /// The producer has had a session under another token.
    has_aliases: bool,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Admission {
    /// The session may begin, and the producer has no batches under other tokens.
    Alone,
    /// The session may begin, once the producer has been searched for under the other tokens too.
    SearchAliases,
    /// A session under another token has only just begun, or has been awaited for longer.
    Wait,
    /// The producer may have a session on this lease under another token.
    EndLease,
}

impl KafkaSessions {
    /// Earlier leaders may have begun sessions on the `inherited` leases.
    pub fn new(inherited: BTreeSet<LeaseId>) -> Self {
        Self {
            latest: BTreeMap::new(),
            order: VecDeque::new(),
            unknown: inherited,
            waiting: BTreeMap::new(),
            sessions_max: SESSIONS_MAX,
        }
    }

    /// Records a session if it may begin. `aliases` are the producer's stored ids under the file's other tokens.
    pub fn admit(
        &mut self,
        lease: LeaseId,
        token: TokenId,
        writer: WriterId,
        aliases: &[WriterId],
        now: Instant,
    ) -> Admission {
        let key = (lease.file, writer);
        let on_lease =
            |id: &WriterId| self.latest.get(&(lease.file, *id)).filter(|it| it.lease == lease.version);
        let waiting_since = |id: &WriterId| {
            self.waiting
                .get(&(lease.file, *id))
                .filter(|(_, last)| now < *last + WAITING_TIMEOUT)
                .map(|it| it.0)
        };
        let since = waiting_since(&writer).unwrap_or(now);
        let is_behind =
            on_lease(&writer).is_none() && aliases.iter().filter_map(waiting_since).any(|it| it < since);
        let rival = aliases.iter().find_map(on_lease);
        if rival.is_some() || is_behind {
            self.waiting.insert(key, (since, now));
            return if rival.is_some_and(|it| it.began + TURN <= now) {
                Admission::EndLease
            } else {
                Admission::Wait
            };
        }
        if !aliases.is_empty() && self.unknown.contains(&lease) && on_lease(&writer).is_none() {
            return Admission::EndLease;
        }
        self.waiting.remove(&key);
        let mut has_aliases = false;
        for alias in aliases {
            if let Some(other) = self.latest.get_mut(&(lease.file, *alias)) {
                other.has_aliases = true;
                has_aliases = true;
            }
        }
        if !self.latest.contains_key(&key) {
            self.make_room();
            self.order.push_back(key);
        }
        let new = Session { token, lease: lease.version, began: now, was_alone: false, has_aliases };
        let session = self.latest.entry(key).or_insert(new);
        session.has_aliases |= has_aliases;
        if session.lease != lease.version {
            session.lease = lease.version;
            session.began = now;
        }
        if session.was_alone && !session.has_aliases { Admission::Alone } else { Admission::SearchAliases }
    }

    fn make_room(&mut self) {
        if self.order.len() >= self.sessions_max
            && let Some(key @ (file, _)) = self.order.pop_front()
            && let Some(oldest) = self.latest.remove(&key)
        {
            self.unknown.insert(LeaseId { file, version: oldest.lease });
        }
    }

    /// A search under all the writer's aliases has found nothing.
    pub fn handle_alone(&mut self, file: FileId, writer: WriterId) {
        self.latest.entry((file, writer)).and_modify(|it| it.was_alone = true);
    }

    pub fn token_of(&self, file: FileId, writer: WriterId) -> Option<TokenId> {
        self.latest.get(&(file, writer)).map(|it| it.token)
    }

    pub fn prune(&mut self, now: Instant, is_unsealed: impl Fn(LeaseId) -> bool) {
        self.waiting.retain(|_, (_, last)| now < *last + WAITING_TIMEOUT);
        self.unknown.retain(|lease| is_unsealed(*lease));
    }
}

#[cfg(test)]
mod tests {
    use Admission::{Alone, EndLease, SearchAliases, Wait};

    use super::*;

    const FILE: FileId = FileId(1);

    /// One producer's stored ids are 0 and 1, and another's are 2 and 3.
    fn admit(sessions: &mut KafkaSessions, lease: Version, writer: u64, turns: u32) -> Admission {
        let lease = LeaseId { file: FILE, version: lease };
        sessions.admit(
            lease,
            TokenId(writer % 2),
            WriterId(writer),
            &[WriterId(writer ^ 1)],
            Instant::BOOT + turns * TURN,
        )
    }

    #[test]
    fn a_producer_changes_its_token_only_with_its_lease() {
        let sessions = &mut KafkaSessions::new(BTreeSet::new());
        assert_eq!(admit(sessions, Version(1), 0, 0), SearchAliases);
        sessions.handle_alone(FILE, WriterId(0));
        assert_eq!(admit(sessions, Version(1), 1, 0), Wait);
        assert_eq!(admit(sessions, Version(1), 0, 1), Alone);
        assert_eq!(admit(sessions, Version(1), 1, 1), EndLease);
        assert_eq!(admit(sessions, Version(2), 1, 1), SearchAliases);
        assert_eq!(admit(sessions, Version(3), 0, 1), SearchAliases);
    }

    #[test]
    fn the_next_lease_goes_to_the_token_that_waited_unless_it_has_stopped_asking() {
        let sessions = &mut KafkaSessions::new(BTreeSet::new());
        assert_eq!(admit(sessions, Version(1), 0, 0), SearchAliases);
        assert_eq!(admit(sessions, Version(1), 1, 1), EndLease);
        assert_eq!(admit(sessions, Version(2), 0, 2), Wait);
        assert_eq!(admit(sessions, Version(2), 1, 2), SearchAliases);
        assert_eq!(admit(sessions, Version(3), 1, 3), Wait);
        assert_eq!(admit(sessions, Version(3), 1, 4), SearchAliases);
    }

    #[test]
    fn a_lease_ends_if_its_sessions_are_inherited_or_forgotten() {
        let inherited = BTreeSet::from([LeaseId { file: FILE, version: Version(1) }]);
        let sessions = &mut KafkaSessions { sessions_max: 1, ..KafkaSessions::new(inherited) };
        assert_eq!(admit(sessions, Version(1), 0, 0), EndLease);
        assert_eq!(admit(sessions, Version(2), 0, 0), SearchAliases);
        assert_eq!(admit(sessions, Version(2), 2, 0), SearchAliases);
        assert_eq!(admit(sessions, Version(2), 1, 0), EndLease);
    }
}
