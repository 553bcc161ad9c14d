//! Spreading a client's writers over the leases that the coordinator offers.

use protocol::messages::layout::LeaseOffer;

/// 2^64 divided by the golden ratio. Steps of this length around a circle cover it evenly, however few are taken.
const GOLDEN_STEP: u64 = 0x9E37_79B9_7F4A_7C15;

/// Picks offers in proportion to their weights. From a random start each pick is as fair as a random one, and a few
/// writers are spread more evenly than chance would spread them.
pub struct OfferPicker {
    position: u64,
}

impl OfferPicker {
    pub fn new(start: u64) -> Self {
        Self { position: start }
    }

    /// Picks one of `offers`, which must not be empty. If none has any weight, all count alike.
    pub fn pick<'a>(&mut self, offers: &'a [LeaseOffer]) -> &'a LeaseOffer {
        self.position = self.position.wrapping_add(GOLDEN_STEP);
        let has_weights = offers.iter().any(|offer| offer.weight > 0);
        let weight = |offer: &LeaseOffer| if has_weights { u128::from(offer.weight) } else { 1 };
        let point = (u128::from(self.position) * offers.iter().map(weight).sum::<u128>()) >> u64::BITS;
        let mut weight_so_far = 0;
        let covers_point = |offer: &&LeaseOffer| {
            weight_so_far += weight(offer);
            point < weight_so_far
        };
        offers.iter().find(covers_point).expect("the point is below the total weight")
    }
}
