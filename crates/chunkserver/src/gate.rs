//! Checking clients' passes, by the rules that came with the last view.

use parking_lot::RwLock;
use protocol::{Access, PassRules, Refusal, Warrant};
use rpc::Guard;
use runtime::Instant;

#[derive(Default)]
pub(crate) struct Gate {
    /// With the time at which they were asked for.
    rules: RwLock<Option<(PassRules, Instant)>>,
}

impl Gate {
    pub fn follow(&self, rules: Option<PassRules>, asked: Instant) {
        *self.rules.write() = rules.map(|rules| (rules, asked));
    }
}

impl Guard for Gate {
    fn check(&self, warrant: &Warrant, access: Access) -> Result<(), Refusal> {
        match (warrant, access, &*self.rules.read()) {
            (Warrant::Pass(pass), Access::File(needed, file), Some((rules, asked))) => {
                rules.check(pass, needed, file, asked.elapsed())
            }
            (Warrant::Pass(_), Access::File(..), None) => {
                Err(Refusal::Unavailable("this server has yet to hear from the coordinator".to_owned()))
            }
            (Warrant::Pass(_), ..) => Err(Refusal::Forbidden("no pass allows that".to_owned())),
            (Warrant::Token(_), ..) => {
                Err(Refusal::Unauthenticated("a chunkserver takes passes, not tokens".to_owned()))
            }
        }
    }
}
