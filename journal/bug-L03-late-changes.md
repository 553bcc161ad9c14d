# L3: A resent or late change undid a later one

## How it showed

A client that was cut off from the leader set a retention rule through a follower, and then took the rule back. When the partition healed, the first attempt arrived, the rule returned, and 20 of 200 records were left.
A resent `trim --size` dropped records that were appended after it had first run. `width`, `quota`, `repair limit` and a server's mode were undone in the same way.

## Cause

Those requests had no nonce, and said nothing of the state in which they were decided. A trim by size or age was worked out anew each time that it arrived.

## Fix

The rule is S22 in [the protocol](../docs/protocol.md).

- The messages that change a setting are no longer requests. They travel inside `Once`, which has a nonce and the log position at which the caller looked. The catalog remembers each answer, refusals included.
- The catalog keeps the index of the entry that last set each setting, and refuses a change that looked before that. It compares no values, so a setting that was changed and changed back still shuts a late copy out.
  `repair limit` now sends limits that are in force already, for the same reason. A change that asks for the present value succeeds, so that many producers can limit one file's width at once.
- A trim is previewed, and what is sent is the offset at which the preview left the file. That is never above an open lease, so it covers no later append.
- The `requests!` macro doesn't compile a request to the coordinator unless it only reads, names its nonce, or says why it is safe to repeat.

These twins were fixed too. A late `server forget` could declare the disks of a server destroyed that had been back since. Late limits on width went to whichever file had the name. The leader's own ending of a
maintenance could call off a drain that had just replaced it. A removal, a rename or an undelete that was never answered could take effect after the same change had been made again and taken back. Each node now
keeps the index of the entry that last moved it, and those requests say when their caller looked.

The simulator's random runs have an operator who holds back copies of changes, delivers them after later ones, and checks that the later ones stand (`testing/sim/src/nemesis/late_copies.rs`).

## Test

    cargo test -p tallyfs-client --test cluster late_copies
    cargo test -p tallyfs-sim --test operators late_copy
    cargo test -p tallyfs-coordinator --test catalog revisions
    testing/promises/check/run.py target/debug/tallyfs --duration 0 --probes lost_replies

## Cost

A change to a setting, a rename and an undelete each take one more round trip, as does `rm`, and a trim one more round trip and one more log entry. The time was not measured. Of two callers that set one setting to different values at once, one now gets an error.
The requests' layouts changed, and a snapshot has a new kind of part, with one entry for each setting that has been set and two for each server. Each file and directory takes 8 more bytes of memory.

## What is left

The requests that change the coordinators' membership have no nonce, since the catalog doesn't hold the membership. A late `member add` or `member remove` can undo a later one, though a removal is still refused if it would leave no quorum.
`a_late_copy_of_a_removal_spares_a_coordinator…` shows it, and is marked as expected to fail. Comparing with the membership's own log index isn't enough, since the leader changes the membership by itself, and a removal takes two entries.
