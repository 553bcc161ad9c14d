# H1407: A static member was fenced by its own restart

## How it showed

An independent test of the Kafka port restarted a static member just as its gateway lost the leader. It got a fatal `FENCED_INSTANCE_ID` from the next gateway.

## Cause

The member got its new id before the roster had it.

## Fix

JoinGroup is answered only once the roster is saved. A rebalance saves none until it ends, so an inherited group answers `UNKNOWN_MEMBER_ID` to a strange id until it has heard from the instance's stored one.

## Test

`a_static_member_that_restarts_gets_no_id_that_the_next_gateway_would_not_know`, and `an_id_that_is_newer_than_the_roster_is_fenced…` among the port's unit tests.

## Cost

Such a join waits for a log entry. If two live processes share an instance id as their gateway changes, the older may fence the newer.
