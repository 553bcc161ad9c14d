# L3: A resent or late change undid a later one

## How it showed

A client that was cut off from the leader set a retention rule through a follower, and then took the rule back. When the partition healed, the first attempt arrived, the rule returned, and 20 of 200 records were left.
A resent `trim --size` dropped records that were appended after it had first run. `width`, `quota`, `repair limit` and a server's mode were undone in the same way.

## Cause

Those requests had no nonce, and said nothing of the state in which they were decided. A trim by size or age was worked out anew each time that it arrived.

## Fix

The rule is S22 in [the protocol](../../docs/protocol.md).

- The messages that change a setting are no longer requests. They travel inside `Once`, which has a nonce and the log position at which the caller looked. The catalog remembers each answer, refusals included.
- The catalog keeps the index of the entry that last set each setting, and refuses a change that looked before that. It compares no values, so a setting that was changed and changed back still shuts a late copy out.
  `repair limit` now sends limits that are in force already, for the same reason. A change that asks for the present value succeeds, so that many producers can limit one file's width at once.
- A trim is previewed, and what is sent is the offset at which the preview left the file. That is never above an open lease, so it covers no later append.
- The `requests!` macro doesn't compile a request to the coordinator unless it only reads, names its nonce, or says why it is safe to repeat.

These twins were fixed too. A late `server forget` could declare the disks of a server destroyed that had been back since. Late limits on width went to whichever file had the name. The leader's own ending of a
maintenance could call off a drain that had just replaced it. A removal, a rename or an undelete that was never answered could take effect after the same change had been made again and taken back. Each node now
keeps the index of the entry that last moved it, and those requests say when their caller looked.

Five more changes could take effect when their only copy arrived late, over a state that their caller never saw. Each is now bound to a look.

| Change | What a late copy did | What it is bound to |
|---|---|---|
| `member forget` | The others went on without a member that had since committed a change which only it held. With `--accept-loss`, they gave that change up | The member's Raft id, the other members' processes, and the newest entry in their logs. The logs may have grown only under one leader that has had no answer from the member. Each member checks the logs again when the declaration is passed on to it |
| `server forget` | It declared destroyed the disks of a server that had been cut off, back, and cut off again | The leader epoch, and the uptime of the look. No later heartbeat may have shown one of the disks to be up |
| `accept-loss` | It accepted a later, different loss | A random id of the alarm |
| `mkdir`, a create | It brought back a name that had been removed | The log index of the look. The catalog remembers the last 65,536 vacated names. The client looks again if it is refused, up to 16 times |

The simulator's random runs have an operator who holds back copies of changes, delivers them after later ones, and checks that the later ones stand (`testing/sim/src/nemesis/late_copies.rs`).
Another holds back trims, modes and `server forget`s (`late_first_copies.rs`), and the consensus simulation holds back `member forget`s.

## Test

    cargo test -p tallyfs-client --test cluster late_copies
    cargo test -p tallyfs-sim --test operators late_copy
    cargo test -p tallyfs-coordinator --test catalog revisions
    cargo test --workspace --test simulated late_forgets
    cargo test --workspace --test rolled_back_coordinators late_acceptance
    testing/promises/check/run.py target/debug/tallyfs --duration 0 --probes lost_replies

## Cost

A change to a setting, a rename and an undelete each take one more round trip, as does `rm`, and a trim one more round trip and one more log entry. The time was not measured. Of two callers that set one setting to different values at once, one now gets an error.
The requests' layouts changed, and a snapshot has a new kind of part, with one entry for each setting that has been set and two for each server. Each file and directory takes 8 more bytes of memory.

A `mkdir` and a `member forget` each take one more round trip. `server forget`, `member forget` and `accept-loss` have to be typed again if an election falls between the look and the change.
A token that may append to a path can now ask for its revision, and so learns the log's position. The vacated names take up to 65,536 parts of a snapshot.

## What is left

A change whose outcome was reported as unknown can still take effect later, but only over the state that its caller saw. The random runs deliver no late `accept-loss`, since they never lose history.

## Review

An independent review read the catalog's revisions, the handlers and the declaration of every request to a coordinator. It found no order of arrival in which the exception for an equal value lets a change undo a later one.

- **A late `member add` or `member remove` undid a later one.** Both now give the place in Raft's log at which their caller looked. The leader remembers when it last changed each address, and commits even a change that has nothing to do.
  A new leader counts the membership that it inherits as a change to every address. The cost is one more round trip, and a removal whose leader dies between its two entries now fails and has to be typed again.
- Requests from clients about leases, and from chunkservers, were exempt from saying why a repeat is safe. They now have to say so. The reasons were checked by reading alone.

The tests of the first are:

    cargo test -p tallyfs-consensus --test simulated membership
    cargo test -p tallyfs-client --test cluster late_copies

A second independent review read the revisions of the membership (b90be97), and found no fault. It ran nothing.

A third read the five changes that are bound to a look, and ran their tests and the retry storms. It found no state in which a forget of a dead disk or member is refused again and again, and the vacated names are bounded.
A create fails with `Replaced` only if its own path, or one above it, is vacated during each of 16 tries, or if 65,536 other names are. In the simulator, none of 73,000 `mkdir`s failed while up to 64 clients made and removed that one path.
