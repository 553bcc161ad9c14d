# Erasing purged records from the log

What was chosen: a segment that has bytes of a removed replica is drained after an hour, even if appends are queueing. A full disk compacts it instead, and then overwrites the reserve.

## The problem

Deleting a replica removes its file, but its bytes stay in the log until every other replica in the same segments has been drained. A search of the disk's files showed when that is slow.
An idle disk was never at fault, since it drains its whole log within seconds. But a disk whose appends are always queueing drains nothing until its log has a tebibyte, and a full disk has no room to drain.
Compacting a full disk's segment also turned the old file into the reserve, with the purged records still in it.

## The options

| Option | Why or why not |
|---|---|
| Write zeros over the extents, or punch holes | A start takes zeros for a torn write, and a short group's parity would still have the bytes |
| Drain every segment after an hour | It needs no bookkeeping, but a log could no longer absorb a longer burst |
| **Drain only the segments that have removed bytes** | Chosen. It uses the drain and the compaction as they are, so it adds no crash point |

Nothing new is stored. A start counts every segment that it finds as having removed bytes, since an index lists only the extents that were live.
The drain has its usual small share of a busy disk, so the hour is when it begins. Its cost to an overloaded disk wasn't measured.

## Test

    cargo test --workspace --test store erasing::
