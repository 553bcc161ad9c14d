# W325: A late request for an epoch fenced the only running shipper

## How it showed

In an independent test of the clients, a shipper gave up on a gateway that was paused or cut off, and got its epoch from another. When the first came back, the shipper's next batch got 409.

## Cause

The request was bound to nothing that its caller had seen, and was the gateway's first step, so it left before the gateway saw the shipper hang up.

## Fix

The client first asks for the cluster's uptime, and dates its request from the start of the call. The catalog refuses it if the producer was registered over 250 ms after that. A gateway that was paused drops the request during the first round trip, when it sees the closed connection.
That needs the close to reach the gateway, which a proxy may prevent.

Fencing only at an epoch's first batch would cover that too, but a new run could no longer count on the old one having stopped.

## Test

`a_request_for_an_epoch_that_was_held_up_fences_no_later_run` has the cut.

## Cost

One more round trip for each epoch, and a message and two fields at level 2.
