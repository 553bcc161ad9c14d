//! Every request and reply, grouped by who says it to whom.
//!
//! | Module | From | To | Methods |
//! |---|---|---|---|
//! | [`namespace`] | client | coordinator | 100… |
//! | [`layout`] | client | coordinator | 200… |
//! | [`verdicts`] | client, and then the leader | leader, and then chunkserver | 210…, 340 |
//! | [`batches`] | client | coordinator | 221… |
//! | [`producers`] | client | coordinator | 225 |
//! | [`numbers`] | client | coordinator | 230… |
//! | [`snapshots`] | client | coordinator | 234… |
//! | [`consumers`] | client | coordinator | 250… |
//! | [`set_consumers`] | client | coordinator | 1060… |
//! | [`kafka_rosters`] | gateway | coordinator | 280… |
//! | [`kafka_batches`] | gateway, and then the leader | leader, and then chunkserver | 290…, 330, 880 |
//! | [`time_leads`] | client | coordinator | 292, 293 |
//! | [`kafka_configs`] | gateway | coordinator | 294, 295 |
//! | [`data`] | client | chunkserver | 300… |
//! | [`replication`] | chunkserver | chunkserver | 400… |
//! | [`heartbeat`] | chunkserver | coordinator | 500… |
//! | [`stays`] | chunkserver | every coordinator | 540 |
//! | [`reach`] | anyone | any node | 510…, 650 |
//! | [`chunkserver_control`] | coordinator | chunkserver | 600… |
//! | [`admin`] | operator | coordinator | 700… |
//! | [`traffic`] | operator | coordinator | 701 |
//! | [`recovery`] | operator | coordinator | 702… |
//! | [`housekeeping`] | operator | coordinator | 720… |
//! | [`topics`] | gateway | coordinator | 270… |
//! | [`width`] | operator | coordinator | 740… |
//! | [`coding`] | several | chunkserver, coordinator | 320, 420…, 530, 670…, 745… |
//! | [`changes`] | operator | coordinator | 750 |
//! | [`tokens`] | operator, client | coordinator, chunkserver | 760…, 308 |
//! | [`quotas`] | operator | coordinator | 780… |
//! | [`upgrade`] | anyone | any node | 790… |
//! | [`members`] | operator | coordinator | 800… |
//! | [`fences`] | gateway | coordinator | 1000 |
//! | [`held`] | follower or chunkserver, for its clients | leader | 5,000 more than the request's own |
//! | [`relay`] | client | follower, and on to the leader | 10,000 more than the request's own |
//! | [`guides`] | chunkserver, for its clients | leader | 20,000 more than the request's own |

/// Gives each request its method number, its reply and its [`Access`](crate::Access), and a long poll its `MAX_WAIT`.
/// One that `reads` is read-only, and its reply takes up to that many bytes. Any other says if it is `cancellable`.
///
/// A request to a coordinator may arrive twice, or late (S22). So unless it only reads, it has to name the field with its
/// nonce, after `once`, or say why it needs none, after `repeatable`. Requests to chunkservers go by leases and log positions.
macro_rules! requests {
    ($($method:literal: $request:ty => $reply:ty, |$it:pat_param| $access:expr $(, waits $hold:expr)? $(, reads $bytes:expr)? $(, once $nonce:ident)? $(, repeatable $why:literal)? $(, cancellable $cancellable:literal)?;)*) => {$(
        const _: () = {
            $(let _: fn(&$request) -> &dyn $crate::messages::HasNonce = |request| &request.$nonce;)?
            let choices: &[&str] = &[$(stringify!($bytes),)? $(stringify!($nonce),)? $($why,)?];
            assert!(
                choices.len() == 1 || matches!($method, 300..500 | 600..700),
                concat!("say whether ", stringify!($request), " `reads`, is made `once`, or is `repeatable`")
            );
        };

        impl $crate::Request for $request {
            type Reply = $reply;
            const METHOD: u16 = $method;
            $(const MAX_WAIT: std::time::Duration = $hold;)?
            $(const IS_CANCELLABLE: bool = $cancellable;)?

            fn access(&self) -> $crate::Access<'_> {
                use $crate::Access::*;
                let $it = self;
                $access
            }

            fn details(&self) -> &dyn std::fmt::Debug {
                self
            }

            $(
                const IS_READ_ONLY: bool = true;

                fn reply_bytes(&self) -> usize {
                    $bytes
                }
            )?
        }
    )*

        pub(super) fn visit(visitor: &mut impl $crate::messages::Visitor) {
            $(visitor.visit::<$request>();)*
        }
    };
}

pub mod admin;
pub mod amendments;
pub mod batches;
pub mod changes;
pub mod chunkserver_control;
pub mod coding;
pub mod consumers;
pub mod data;
pub mod fences;
pub mod guides;
pub mod heartbeat;
pub mod held;
pub mod housekeeping;
pub mod kafka_batches;
pub mod kafka_configs;
pub mod kafka_rosters;
pub mod layout;
pub mod members;
pub mod namespace;
pub mod numbers;
pub mod places;
pub mod producers;
pub mod quotas;
pub mod reach;
pub mod recovery;
pub mod relay;
pub mod replication;
pub mod set_consumers;
pub mod snapshots;
pub mod stays;
pub mod time_leads;
pub mod tokens;
pub mod topics;
pub mod traffic;
pub mod upgrade;
pub mod verdicts;
pub mod width;

/// How long a long poll waits for a change before it answers that there is none.
pub const LONG_POLL: std::time::Duration = std::time::Duration::from_secs(1);

/// The largest `List` reply: a thousand entries with the longest names.
const PAGE_BYTES: usize = 320 << 10;
/// The largest `Locate` reply: a thousand chunks, their holders, and their leases.
const LAYOUT_BYTES: usize = 288 << 10;
/// The largest listing of the trash or of a tree: a thousand of the longest paths.
const PATHS_BYTES: usize = 4 << 20;
/// The largest report: a line for each server or token of a large cluster.
const REPORT_BYTES: usize = 1 << 20;

/// A field that `requests!` accepts after `once`.
trait HasNonce {}

impl HasNonce for crate::Nonce {}
impl HasNonce for namespace::Creation {}
impl<T: HasNonce> HasNonce for Option<T> {}

/// A visitor of each type of request, so that a test can cover them all without a list of its own.
pub trait Visitor {
    fn visit<R: crate::Request>(&mut self);
}

pub fn visit_requests(visitor: &mut impl Visitor) {
    admin::visit(visitor);
    amendments::visit(visitor);
    batches::visit(visitor);
    changes::visit(visitor);
    coding::visit(visitor);
    consumers::visit(visitor);
    set_consumers::visit(visitor);
    data::visit(visitor);
    fences::visit(visitor);
    visitor.visit::<data::Read>();
    visitor.visit::<data::Tail>();
    guides::visit(visitor);
    heartbeat::visit(visitor);
    held::visit(visitor);
    kafka_batches::visit(visitor);
    kafka_configs::visit(visitor);
    kafka_rosters::visit(visitor);
    layout::visit(visitor);
    members::visit(visitor);
    namespace::visit(visitor);
    numbers::visit(visitor);
    places::visit(visitor);
    chunkserver_control::visit(visitor);
    quotas::visit(visitor);
    reach::visit(visitor);
    recovery::visit(visitor);
    replication::visit(visitor);
    visitor.visit::<replication::Fetch>();
    snapshots::visit(visitor);
    stays::visit(visitor);
    time_leads::visit(visitor);
    tokens::visit(visitor);
    traffic::visit(visitor);
    housekeeping::visit(visitor);
    upgrade::visit(visitor);
    topics::visit(visitor);
    verdicts::visit(visitor);
    width::visit(visitor);
    producers::visit(visitor);
}
