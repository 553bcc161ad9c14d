//! A stable group as it is stored for its next gateway (K6).

use std::collections::BTreeMap;

use bytes::Bytes;
use protocol::level::Level;
use protocol::wire::{decode_at, encode_at};
use runtime::Instant;
use serde::{Deserialize, Serialize};

use super::{Member, MemberId, Membership, Phase, Profile};

/// Another layout needs another variant.
#[derive(Serialize, Deserialize)]
enum Roster {
    Stable { generation: i32, protocol: String, leader: MemberId, members: Vec<(MemberId, Profile, Bytes)> },
}

impl Membership {
    /// Each member's session starts afresh. It is `None` if the roster is empty, cut short or unsound, as any client can store one.
    pub fn from_roster(now: Instant, bytes: &[u8]) -> Option<Self> {
        let Roster::Stable { generation, protocol, leader, members } =
            decode_at(Level::NEWEST, bytes).ok()?;
        let is_sound =
            |it: &Profile| it.metadata(&protocol).is_some() && Self::default().check_profile(it, "").is_ok();
        let members = members.into_iter().map(|(id, profile, assignment)| {
            is_sound(&profile).then_some((id, Member { profile, assignment, waiting: None, heard: now }))
        });
        let members: BTreeMap<_, _> = members.collect::<Option<_>>()?;
        members.contains_key(&leader).then(|| Self {
            phase: Phase::Stable,
            generation,
            protocol,
            leader,
            unheard: members.keys().cloned().collect(),
            members,
            ..Self::default()
        })
    }

    /// The roster, if the group has settled on a new one since the last call. An empty group's has no bytes.
    pub fn poll_roster(&mut self) -> Option<Bytes> {
        self.roster.take()
    }

    pub(super) fn become_stable(&mut self) {
        self.phase = Phase::Stable;
        let members =
            self.members.iter().map(|(id, it)| (id.clone(), it.profile.clone(), it.assignment.clone()));
        let roster = Roster::Stable {
            generation: self.generation,
            protocol: self.protocol.clone(),
            leader: self.leader.clone(),
            members: members.collect(),
        };
        self.roster = Some(encode_at(Level::NEWEST, &roster).expect("it needs no level").into());
    }
}
