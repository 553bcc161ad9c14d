# W78: A resent change was reported as refused, since its answer had been evicted at once

## How it showed

A test of the catalog had 10,000 tokens make ten changes each, which filled the table of answers. Another token then renamed 300 files, and sent each request again, as a client does after a change of leader.
The first retry was answered "not found", though its rename had been made. That breaks promise 43 of [the frozen list](../../testing/promises/PROMISES.md).

## Cause

A full table evicted the oldest answer of the token that had most, and nothing else ever removed an answer. So every token that the cluster had ever had kept an equal share for good, and a token that was in use
had room for only as many answers as each of those. With a token for each job, that share tends to one. The change was never made twice, since a request also names what its caller saw.

## Fix

A token that has over 10,000 answers still displaces its own. If none has, the oldest answer of all goes, provided that 50,000 log entries have followed it. If it is younger, the old rule applies,
so many tokens that flood the table with long answers can't displace a light user's either (`answer_to_evict`).

## Test

    cargo test --workspace --test catalog limits::a_retry_gets
    cargo test --workspace --test catalog limits::neither_short

The first failed before the fix. The second guards what the old rule gave.

## Cost

A light user's answer is no longer kept for ever: it may go after 50,000 entries. No format or message changed, but all the coordinators must apply the same rule.

## What is left

The table is bounded, so a retry can still outlive its answer. That takes 10,000 changes by its own token between two tries, or 50,000 log entries, or a table that is full of answers younger than that.

## Review

An independent review ran these tests, and read the rule against floods by one token and by many. It found no fault. Coordinators that replay a log of `49f3cdf` from different snapshots may keep different old answers, if the table was full, and no retry outlives that upgrade.
