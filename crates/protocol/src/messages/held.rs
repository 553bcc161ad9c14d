//! Long polls that the leader repeats by itself, so that a file with followers and no news costs it no request each second.
//!
//! A follower or a guide keeps one of these at the leader, and meanwhile gives its clients' own polls the last reply again. A guide
//! takes one from a client too.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::Visitor;
use super::guides::Guided;
use super::layout::Watch;
use super::numbers::AwaitRuns;
use crate::level::{Added, Level};
use crate::wire::encode_at;
use crate::{Access, Request};

/// The leader answers `request` again and again, for as long as each time it runs out with the reply that the caller has.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Held<R> {
    pub added: Added<3>,
    pub request: R,
    last_checksum: u32,
}

impl<R: Request> Held<R> {
    pub fn new(request: R, last: &R::Reply) -> Self {
        Self { added: Added, request, last_checksum: checksum(last) }
    }

    pub fn has_had(&self, reply: &R::Reply) -> bool {
        checksum(reply) == self.last_checksum
    }
}

fn checksum(reply: &impl Serialize) -> u32 {
    crate::frame::crc(&encode_at(Level::NEWEST, reply).expect("the newest level can encode any reply"))
}

impl<R: Request> Request for Held<R> {
    type Reply = R::Reply;
    const METHOD: u16 = 5000 + R::METHOD;
    const MAX_WAIT: Duration = Duration::from_secs(30);
    const IS_READ_ONLY: bool = R::IS_READ_ONLY;

    fn access(&self) -> Access<'_> {
        self.request.access()
    }

    fn reply_bytes(&self) -> usize {
        self.request.reply_bytes()
    }
}

pub(super) fn visit(visitor: &mut impl Visitor) {
    visitor.visit::<Held<Watch>>();
    visitor.visit::<Held<AwaitRuns>>();
    visitor.visit::<Guided<Held<Watch>>>();
}
