# Simulating wide files

What was chosen: an operator who keeps changing the limits on width in three seeds of four, the coordinator's own policy scaled down in half, and checkers that judge
order lease by lease. [The guide](../docs/internals/testing.md#the-simulator) describes them. The problem is that a reader of a wide file can miss or repeat a record with no error anywhere.

The checkers must know which leases overlap, and chunkservers are never told. Layouts on the wire would show it too late, and not at all for a lease that is
trimmed before anyone reads it. So the checkers read that one fact from the leader's catalog, and [the catalog's fuzzer](../docs/internals/testing.md#fuzzing) checks the fact itself.

## What seeds reach

Of 3,500 seeds from 130,000:

| Coverage mark | Seeds |
|---|---|
| A file is wide | 78% |
| A cursor has several positions | 60% |
| A look-back leaves out an overlapping lease | 56% |
| A lease is split, and leases are merged into one | 39% and 30% |
| The balancer widens a file | 33% |
| A file goes on past a skipped concurrent lease | 9% |
| A reader is told that a concurrent lease was sealed again | 4%. It was 2 seeds in 4,000 until the nemesis had a schedule for it |

## Breaches

Each has a story in [`traps/wide.rs`](../testing/sim/tests/stories/traps/wide.rs). This is how many of seeds 0 to 199 also catch it in a named checker, before cursors were passed between kinds of reader or seals shrunk on purpose.

| Rule | Mutant | Seeds | First |
|---|---|---|---|
| W1 | `raise-a-concurrent-limit` | 124 | 1 |
| W2 | `move-to-any-later-lease` | 45 | 7 |
| W3 | `follow-without-waiting` | 72 | 1 |
| W3 | `follow-without-watching` | None. It only delays a follower until its leases lapse | |
| W4 | `drop-a-position-at-its-mark` | 53 | 4 |
| W5 | `read-leases-granted-since` | 10 | 4 |
| W5 | `end-at-an-undecided-seal` | None while every reader outwaited the faults. A third now give up within 3 s | 50, since |
| W6 | `bound-by-any-leases-mark` | 9 | 51 |
| W6 | `look-back-through-every-lease` | 1 | 50 |
| W7 | `judge-overlap-by-the-leases-own-list` | 81 | 2 |
| W7 | `pass-an-open-lease-in-offset-order` | 47 | 6 |
| W8 | `trim-to-the-highest-position` | 145 | 1 |
| W8 | `trim-past-an-unsealed-lease` | 2 | 111 |
| W8 | `check-only-the-highest-position-for-a-trim` | None in 400. Followers seldom lag behind a trim | |

The story for `look-back-through-every-lease` took four tries. A reader looks back only through what it has passed, so the breach shows only once it has forgotten
writers, and only if it still remembers the wrong one when it comes to the lower lease.

## Seeds that failed

About 31,000 seeds ran while wide files were built, at 137 to a core-minute on a busy machine. Four failed, each by a fault in the simulator's new code.

| Seed | Cause |
|---|---|
| 1891 | The liveness phase's listing never ended. It didn't advance past a page of leases with no chunks, which a storm of failovers in that seed would have made. That was reasoned, not replayed |
| 21446 | A late heartbeat reply showed a lease with range that it had since given back, which the check of W1 took for an overlap |
| 40615 | [A read that was meant to be short wasn't](replaced-tests.md#the-simulators-checkers-for-wide-files) |
| 101151 | The nemesis crashed a coordinator between its reply and the checkers' look at its catalog |
