//! Which bucket a request's records go to.
//!
//! On a wide file only one bucket's records are in order, and one bucket is in only one lease. So all of a shipper's
//! batches go to the same bucket, through whichever gateway, and different shippers' are spread over several.

use std::net::IpAddr;

use client::Bucket;

use crate::label::Label;

/// The bucket of whoever sent a batch, as far as a gateway can tell: the producer that it names, or else its address. A
/// connection wouldn't do, since a shipper that sends one batch after another may use a new one for each.
pub fn bucket(label: Option<&Label>, peer: IpAddr) -> Bucket {
    match label {
        Some(label) => Bucket::of(&label.producer),
        // A gateway that listens on IPv6 sees an IPv4 address in another form.
        None => Bucket::of(peer.to_canonical().to_string().as_bytes()),
    }
}
