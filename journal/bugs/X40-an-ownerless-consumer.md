# X40: Any reader can be the first to take a consumer that has no owner

## How it showed

The fix of [X30](X30-any-reader-could-take-a-consumer.md) left it. Another token with `read` runs the consumer before its rightful one does, and commits past its records.

## Cause

A consumer whose token has ended, or that an administrator has prepared, or that was made without a token, goes to the first token that runs it. Nothing says which token replaces another.

## Why it is open

The cluster can't tell a stranger from a replacement that was made as the guide says, since the two have the same rights and either may be the newer. Requiring the same name would refuse dated names, and leave unnamed tokens as they are.
A fix needs a new command, with which an administrator names the heir. Every replacement of a token would then need it, also for Kafka's groups.

## Test

`test_a_stranger_cant_take_a_consumer_whose_token_has_ended` in `testing/interop/test_consumer_owners.py` is expected to fail.
