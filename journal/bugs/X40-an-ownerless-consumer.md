# X40: Any reader can be the first to take a consumer that has no owner

## How it showed

The fix of [X30](X30-any-reader-could-take-a-consumer.md) left it. Another token with `read` runs the consumer before its rightful one does, and commits past its records.

## Cause

A consumer whose token has ended, or that an administrator has prepared, or that was made without a token, goes to the first token that runs it. Nothing says which token replaces another.

## Fix

The cluster can't tell a stranger from a replacement, since the two have the same rights and either may be the newer. Requiring the same name would refuse dated names, and leave unnamed tokens as they are.
So from level 2, running a consumer never changes its owner. An administrator names the heir with `consumer give`, which keeps the place and raises the epoch, so that a late request can't undo a later one.
A directory gives every consumer of the name beneath it, which is a whole Kafka group. A review of the journal had listed the same fault for groups (BX6).

A reader can still be the first to *make* a consumer of some name. Its rightful user is then refused, and skips nothing.

## Cost

Replacing a token, or preparing a consumer for one, takes one more command. 0.2.0's Kafka guide promised both without it, so the changelog has the upgrade step.
A group is given one partition at a time, so a command that fails may have given some. It says so, and is safe to repeat.

## Test

`test_a_stranger_cant_take_a_consumer_whose_token_has_ended` and `test_a_consumer_that_an_administrator_made…` in `testing/interop/test_consumer_owners.py`, and the end of the test of tokens in `test_kafka_groups.py`.
`at_level_1_a_groups_offset_goes_to_the_first_token…` holds the rule by which an older log is replayed.
