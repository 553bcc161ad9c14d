//! Which bucket a request's records go to.
//!
//! On a wide file only one bucket's records are in order, and one bucket is in only one lease. So all of a shipper's
//! batches go to the same bucket, through whichever gateway, and different shippers' are spread over several.

use std::net::IpAddr;

use client::Bucket;
use protocol::TokenId;
use protocol::messages::fences::SenderId;

use crate::label::Label;

/// The bucket of whoever sent a batch, as far as a gateway can tell: the producer that it names, or else its address. A
/// connection wouldn't do, since a shipper that sends one batch after another may use a new one for each.
pub fn bucket(label: Option<&Label>, peer: IpAddr) -> Bucket {
    Bucket::of(&name(label, peer))
}

/// The id by which its bucket's primary knows the same shipper (S25).
pub fn id(label: Option<&Label>, peer: IpAddr, token: Option<TokenId>) -> SenderId {
    SenderId::of([&token.map_or(0, |it| it.0).to_le_bytes(), &name(label, peer)])
}

fn name(label: Option<&Label>, peer: IpAddr) -> Vec<u8> {
    // A gateway that listens on IPv6 sees an IPv4 address in another form.
    label.map_or_else(|| peer.to_canonical().to_string().into_bytes(), |label| label.producer.clone())
}
