//! What a chunk needs, and which of its holders should make way. Values in, values out.

use protocol::Handle;

use super::fleet::{Fleet, Standing};
use crate::catalog::{DiskNumber, Holders};

/// A move for balance must leave the giver fuller than the taker by this factor, so that none is ever undone.
const WORTH_MOVING: f64 = 1.05;

/// In order of priority.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Need {
    /// One more failure could lose it, so it gets no grace period.
    Rescue,
    Restore,
    Drain,
    /// It is in fewer racks than it could be.
    Spread,
    Balance,
}

impl Need {
    pub const ALL: [Self; 5] = [Self::Rescue, Self::Restore, Self::Drain, Self::Spread, Self::Balance];
}

/// A chunk's holders, in the light of the fleet.
#[derive(Clone, Copy)]
pub struct Condition<'a> {
    pub fleet: &'a Fleet,
    pub handle: Handle,
    pub holders: Holders,
}

impl Condition<'_> {
    /// How a holder stands for this chunk. A damaged replica is as good as lost.
    pub fn standing(&self, disk: DiskNumber) -> Standing {
        let standing = self.fleet.site(disk).standing;
        if self.fleet.is_damaged(self.handle, disk) { standing.max(Standing::Lost) } else { standing }
    }

    /// Best first. A vacancy counts as a destroyed holder.
    pub fn standings(&self) -> [Standing; 3] {
        let mut standings = [Standing::Destroyed; 3];
        standings.iter_mut().zip(self.holders.iter()).for_each(|(it, disk)| *it = self.standing(disk));
        standings.sort_unstable();
        standings
    }

    pub fn need(&self) -> Option<Need> {
        use Standing::{Away, Draining, Lost, Unheard, Up};
        match self.standings() {
            [Up, Up, Up] => {
                (racks(self.fleet, self.holders.iter()) < self.fleet.racks).then_some(Need::Spread)
            }
            [Up | Draining, second, third] if second >= Away && third >= Away => Some(Need::Rescue),
            [Up | Draining, _, third] if third >= Lost => Some(Need::Restore),
            standings @ [Up | Draining, ..] => standings.contains(&Draining).then_some(Need::Drain),
            [Unheard, ..] => None,
            // Damaged replicas may still have a whole chunk between them.
            _ => {
                self.holders.iter().any(|disk| self.fleet.site(disk).standing.is_up()).then_some(Need::Rescue)
            }
        }
    }

    /// The holder that a new one should replace, or `None` if there is a vacancy.
    pub fn outgoing(&self) -> Option<DiskNumber> {
        if self.standings()[2] == Standing::Destroyed {
            return None;
        }
        // One that is away may be back in a moment, but one that is draining has to go.
        let rank = |disk: &DiskNumber| {
            let standing = self.standing(*disk);
            let must_go = standing == Standing::Draining && self.standings()[1].is_up();
            (standing >= Standing::Lost, must_go, standing, racks(self.fleet, self.without(Some(*disk))))
        };
        self.holders.iter().max_by_key(rank)
    }

    /// The holders that stay if `outgoing` goes.
    pub fn without(
        &self,
        outgoing: Option<DiskNumber>,
    ) -> impl Iterator<Item = DiskNumber> + Clone + use<'_> {
        let stays = move |disk: &DiskNumber| {
            Some(*disk) != outgoing && self.fleet.site(*disk).standing != Standing::Destroyed
        };
        self.holders.iter().filter(stays)
    }

    /// The racks that the chunk would be in after a swap, or `None` if two holders would share a server.
    fn racks_after(&self, outgoing: Option<DiskNumber>, incoming: DiskNumber) -> Option<usize> {
        let server = |disk| self.fleet.site(disk).place.server;
        let is_apart = self.without(outgoing).all(|disk| server(disk) != server(incoming));
        is_apart.then(|| racks(self.fleet, self.without(outgoing).chain([incoming])))
    }

    pub fn is_spread_by(&self, outgoing: Option<DiskNumber>, incoming: DiskNumber) -> bool {
        self.racks_after(outgoing, incoming) > Some(racks(self.fleet, self.holders.iter()))
    }

    /// Whether a replica that has turned up on `disk` would leave the chunk better off, in place of `outgoing`.
    pub fn has_use_for(&self, disk: DiskNumber, outgoing: Option<DiskNumber>) -> bool {
        let replaced = outgoing.map_or(Standing::Destroyed, |outgoing| self.standing(outgoing));
        let standing = self.standing(disk);
        let is_better = standing.is_up() && standing < replaced && self.racks_after(outgoing, disk).is_some();
        is_better || (standing == Standing::Up && self.is_spread_by(outgoing, disk))
    }

    /// The fullest holder that could give its replica to `taker`, without costing the chunk a rack.
    pub fn giver_to(
        &self,
        taker: DiskNumber,
        bytes: u32,
        held: impl Fn(DiskNumber) -> u64,
    ) -> Option<DiskNumber> {
        let fullness =
            |disk, change: f64| (held(disk) as f64 + change) / self.fleet.site(disk).total_bytes as f64;
        let can_give = |giver: &DiskNumber| {
            self.fleet.site(*giver).total_bytes > 0
                && !self.fleet.site(*giver).in_maintenance
                && fullness(*giver, -f64::from(bytes)) >= fullness(taker, bytes.into()) * WORTH_MOVING
                && self.racks_after(Some(*giver), taker) >= Some(racks(self.fleet, self.holders.iter()))
        };
        let is_movable = self.standings() == [Standing::Up; 3] && !self.holders.contains(taker);
        let givers = self.holders.iter().filter(|giver| is_movable && can_give(giver));
        givers.max_by(|a, b| fullness(*a, 0.0).total_cmp(&fullness(*b, 0.0)))
    }
}

fn racks(fleet: &Fleet, disks: impl Iterator<Item = DiskNumber> + Clone) -> usize {
    let racks = disks.map(|disk| fleet.site(disk).place.rack);
    racks.clone().enumerate().filter(|(nth, rack)| !racks.clone().take(*nth).any(|it| it == *rack)).count()
}
