//! What must hold in every state, and what the search must reach for that to mean something.

use stateright::Property;

use super::{REPLICAS, Reply, Scope, State};

pub fn promises() -> Vec<Property<Scope>> {
    vec![
        Property::always(
            "a seal has every frame that is ever acknowledged",
            |scope: &Scope, state: &State| state.sealed.is_none_or(|end| scope.acknowledged(state) <= end),
        ),
        Property::always("a seal has every frame that was read", |_, state: &State| {
            state.sealed.is_none_or(|end| state.read <= end)
        }),
        Property::always("a power cut needs no operator", |scope: &Scope, state: &State| {
            let is_untouched = state.servers.iter().all(|it| it.reply == Reply::Silent && !it.is_harmed);
            !is_untouched || scope.seals_after_power_cut(*state, 0, 0)
        }),
    ]
}

pub fn coverage_properties() -> Vec<Property<Scope>> {
    vec![
        Property::sometimes("a lease is sealed beside a silent replica", |scope: &Scope, state: &State| {
            state.sealed.is_none() && has_silent_replica(state) && scope.choose_end(state).is_some()
        }),
        Property::sometimes(
            "a second seal cuts a chunk beside a silent replica",
            |scope: &Scope, state: &State| {
                let chunks = |frames: u8| frames.div_ceil(scope.frames_per_chunk);
                let ends = scope.choose_end(state).zip(state.sealed);
                has_silent_replica(state)
                    && ends.is_some_and(|(second, first)| chunks(second.end) < chunks(first))
            },
        ),
        Property::sometimes("a seal ends before a chunk that every replica has begun", |_, state: &State| {
            state.sealed == Some(0) && state.synced_by(REPLICAS).frames > 0
        }),
        Property::sometimes(
            "every frame is acknowledged and sealed, despite every harm",
            |scope: &Scope, state: &State| {
                let harms = state.servers.iter().filter(|it| it.is_harmed).count();
                harms == scope.harms
                    && state.sealed == Some(scope.frames)
                    && scope.acknowledged(state) == scope.frames
            },
        ),
    ]
}

fn has_silent_replica(state: &State) -> bool {
    state.replicas().iter().any(|it| it.reply == Reply::Silent)
}

impl Scope {
    /// Whether the lease is sealed, or sealed again, whatever faults the servers from `nth` on have. `faults` came before those.
    fn seals_after_power_cut(&self, mut state: State, nth: usize, faults: usize) -> bool {
        if nth == REPLICAS + self.keepers {
            return self.choose_end(&state).is_some();
        }
        let synced = state.servers[nth].synced;
        let mut seals_with = |reply, faults| {
            state.servers[nth].reply = reply;
            self.seals_after_power_cut(state, nth + 1, faults)
        };
        let would_take_last_replica = nth + 1 == REPLICAS && faults == nth;
        let may_fail = faults < self.faults && !would_take_last_replica;
        let shown =
            self.earlier_states(nth, synced).flat_map(|disk| [Reply::Has(disk), Reply::Unreadable(disk)]);
        seals_with(Reply::Has(synced), faults)
            && (!may_fail || shown.chain([Reply::Silent]).all(|reply| seals_with(reply, faults + 1)))
    }
}
