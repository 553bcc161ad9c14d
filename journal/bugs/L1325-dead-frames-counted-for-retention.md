# L1325: After a failover, a limit on size dropped records that it was to keep

## How it showed

An independent test of the core paused one secondary while four writers appended 10 MB to a file with `retention --size 20MB`. Afterwards the file had 12 MB of records.

## Cause

The rule summed the chunks' digests, which count a resent record's dead copy as well as its first.

## Fix

As the leader plans a step of retention or a `trim --size`, it leaves out the frames that are dead, those of a window that have yet to be judged, and the chunks that a second seal may cut. That needs no new format.
Resends from before level 3 still count until something has had them judged, since any frame of such a lease may be one.

## Test

```sh
cargo retest --test stories a_limit_on_size_counts_no_dead_frame
```

The mutant is `count-dead-bytes`.

## Cost

A file keeps more while a window is open, which is about ten seconds after a failover.
