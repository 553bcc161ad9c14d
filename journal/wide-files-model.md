# A model of wide files

What was chosen: a file may have several open leases, each with its own range of chunks, under [rules W1 to W8](../docs/protocol.md#wide-files). An
exhaustive model, [`testing/model/src/wide`](../testing/model/src/wide), finds no broken promise under them in the scopes listed here.
It broke the first wording of the rules in five ways, and the first catalog in two more.

The problem is that a hot file gets one machine's throughput, however many are idle. The rules had been tried only by
random runs of a small model that had no shrinking seals (S13).

## What was built is simpler than what was first modelled

| First modelled | Built, and modelled now |
|---|---|
| Any lease might come to overlap another | A lease is exclusive or concurrent from its grant, and none is granted beside an exclusive one |
| The last lease granted could have its limit raised, and give range back | Only an exclusive lease can. A concurrent lease's range is fixed |
| A lower maximum width took effect only once it stranded no writer | It takes effect at once, and a stranded writer is granted a lease beyond it. The model checks that this never passes the earlier maximum |
| A bare offset was refused in a lease that some grant's list showed to overlap another | It is refused in any concurrent lease's range |

A hand-over of n leases to m successors is n seals and m grants. The model takes those in any order, with the real `ConcurrentLease` deciding which lease precedes which.

## What the first catalog allowed

Both failures come from dropping the record of a concurrent lease too soon, after which a bare offset in its range is taken for one in an exclusive lease's.

1. **A lease that was sealed empty was forgotten.** A and B are open. B takes x1 and is skipped, and a follower reads x1 from a restarted replica. B is sealed without it, and forgotten.
   The follower resumes after x1. *A's y1 is missed with no error* (`ForgetAnyEmptyLease`). Now only a lease that was released empty is forgotten, since nobody can have read anything in it.
2. **The end of a trimmed range was a place to resume from.** A follower reads y1 in B, and then x2, the last record in A's range. A is trimmed away. An offset at the end of the last record
   trimmed has missed nothing in an exclusive lease, and was accepted. *y1 is delivered twice* (`ResumeAtTheEndOfATrimmedRange`). Now all of a concurrent range counts as trimmed once its last chunk has gone.

## What the first wording allowed

Each trace is the model's, less the steps that play no part. A and B are leases in the order of their grants, x and y are writers, and x1 is x's first
record. The switch in brackets puts the failure back. The mends were reasoned out while writing the model, which then confirmed both failure and mend.

1. **W1 let any seal of the last lease give range back.** A holds x1, unacknowledged, and is skipped with no successor. A follower reads x1
   from a restarted replica. A is sealed empty, and gives its range back. B starts there, and acknowledges y1 below the follower's
   cursor. *y1 is never delivered.* (`GiveBackAfterAnUndecidedSeal`.) So too if A is sealed with x1, read, and sealed again without
   it (`GiveBackAtASecondSeal`). Today's catalog is safe, since a skip moves the file's next index to the limit, and nothing lowers it.
2. **W2 promised a lawful lease "by a new grant or a hand-over, without waiting for any other lease's seal".** A and B are open, and x writes to B. B ends.
   The maximum width falls to 1, which A alone fits. x may not use A, and there is no room for a grant. *x waits for A to end*, which takes a lease's
   duration if A's servers are gone (`KeepToALoweredMaximum`). At a fixed maximum width there is always room, and no hand-over is needed.
3. **W5 said where a read ends, but not what it leaves out.** A gives its mark, and then takes x1 and is sealed. B is granted, takes x2, and is sealed.
   The read has reached A's mark, and finds B's chunks in the table. *It delivers x2 without x1* (`ReadLeasesSealedSinceTheList`).
   Today's `Visibility::first_version` is the mend, and must stay.
4. **W7 didn't say how an overlap is known**, and a lease's own list shows only half of them. A and B are open, so A's list is empty. A follower delivers x1 from B, then
   y1 from A, and resumes after y1. *x1 is delivered twice* (`JudgeOverlapByTheLeasesOwnList`). Nor may a trim make an overlap forgotten: the follower delivers x1 from B,
   retention takes A with y1 unread, and an offset in B is accepted. *y1 is missed with no error*. That can no longer be written, since B is concurrent whatever becomes of A.
5. **W7 let a follower in offset order "resume from any offset".** y1 is in A and x1 in B, side by side. An ordinary follower delivers x1, and its offset is given to
   a follower in offset order. *y1 is missed with no error* (`ResumeAnyOffsetInOffsetOrder`). No server can tell where a number came from.

## Each rule is needed

| Rule | Breach | Trace |
|---|---|---|
| W1 | `GrantBesideAnExclusiveLease`, `RaiseAnyLimit`, `GiveBackAnyRange` | A and B are open. A's limit rises into B, or A's seal lowers the frontier below B |
| W2 | `MoveToAnyLaterLease` | A ends with x1. x resends it to B, which overlaps A. B is read and then A: x1 twice |
| W2 | `JudgePrecedenceByTheListAlone` | B ends with x1. B isn't in the list of the older A, so x resends there: x1 twice |
| W3 | `FollowWithoutWaiting`, `FollowPastASkippedLease` | x1 is in A, which is sealed or skipped, and x2 in B. B is read first |
| W4 | `OmitUnbegunLeasesFromTheCursor` | B is read before any of A. The cursor has no position in A, so A's y1 is missed |
| W4 | `OmitProvisionalDeliveriesFromTheCursor` | x1 is delivered from A, and truncated. The follower resumes, and meets the resend: x1 twice |
| W5 | `ListOnlyOpenLeases` | A acknowledges x1 and is skipped. A read begins, and ends without it |
| W6 | `BoundByAnyLeasesMark` | x1 is in A, with B's mark as its bound. A resumed follower meets the resend in C, and looks back only to B: x1 twice |
| W6 | `RenewTheBoundAtEachMove` | x1 is in A, is resent to B and cut off, and is resent to C with B's mark: x1 twice |
| W6 | `LookBackThroughEveryLease` | A is sealed without x1 and y1. They are resent to C and B. x1's look-back sees y1 in B, unread, which is then dropped as a duplicate |
| W6 | `RememberOneCoveredOffset` | A holds x1. B holds y1 and x1's resend, and C y1's. A follower resumes inside B. x1's look-back covers A, which is taken to cover B: y1 twice |
| W7 | `PassAnOpenLeaseInOffsetOrder` | x1 is read from B, and then y1 from A. Resuming after y1 gives x1 twice |
| W8 | `TrimPastAnUnsealedLease`, `TrimToTheHighestPosition` | A trim passes the open A on its way to B. A then acknowledges y1 below the file's start |
| W8 | `CheckOnlyTheHighestPositionForATrim` | B is read, and retention takes A's unread x1. The follower goes on with no error |
| W8 | `SplitAfterAnUndecidedSeal` | The upper split drops x1's resend for the copy in the skipped A. A's seal drops that copy before the lower split runs |

## Suspicions that came to nothing, and one price

- **Precedence through a third lease** needs no search. A lease that precedes one precedes every later one, so B's own list settles it.
- **One number for each writer** is still enough for these readers' duplicate filter when a first copy is truncated, since W2 and W3 keep each writer's frames in order.
- **A cursor stays small.** It has fewer positions below its highest than the maximum width, even with skipped leases, because nothing after one is begun.
- **The price:** a skipped lease precedes every later grant. So followers stop for *all* writers as the other leases are handed over, until it is sealed. Passing it breaks a writer's
  order. That is today's behaviour, but a file of width n has n times as many leases that can cause it.

## Scopes

```sh
cargo test -p tallyfs-model --test slow_model wide:: -- --nocapture            # the first four columns, and all 29 breaches: about a CPU-minute
cargo test -p tallyfs-model --test slow_model wide:: -- --ignored --nocapture  # the rest
```

A scope is a number of leases granted in all, a maximum width, and each of two writers' records. A range is two chunks of one record, and an exclusive lease's can be raised to three.
Grants, skips, seals, second seals, appends, moves and reads happen in every order. No promise broke in these numbers of states:

| Leases, width, records | 2, 2, 2+1 | 3, 2, 1+0 | 3, 2, 2+0 | 3, 2, 1+1 | 3, 3, 1+1 | 3, 2, 2+1 | 4, 2, 1+1 |
|---|---|---|---|---|---|---|---|
| A follower that resumes from cursors | 240,614 | | 418,239 | 1,360,421 | 1,375,165 | 43,591,876 | 93,131,280 |
| A bounded read, and then a follower | 1,212,133 | 104,051 | | | 8,061,566 | | |
| Bare offsets | 429,248 | | 704,217 | | 2,626,915 | | |
| Offset order | 427,424 | | 691,985 | | 2,544,217 | | |
| Trims | 2,852,821 | 80,781 | | | 22,915,588 | | |
| Splits, and a lower maximum width | 100,578 | | 238,756 | | 967,422 | | |

These counts are from before [closed leases](early-hand-overs.md#the-model), which about doubled them. An empty cell isn't tested. On a busy machine, the first command took 10 s and the second 403 s. Each scope must also reach
the situations that it is for, such as a merge, a delivered record that is truncated, or a refused offset.

## What the model leaves out

- **Product code.** Unlike [the model of one lease](../docs/internals/testing.md#the-model), it runs next to none. [The catalog's fuzzer](../docs/internals/testing.md#fuzzing) holds the real catalog to W1, W2 and W8, and [the simulator](../docs/internals/testing.md#the-simulator) the rest. The model assumes what that one shows: a seal keeps the committed prefix, and a mark is fresh.
- **Liveness and messages.** A reader sees the catalog as it is. So nothing checks that a follower learns of a new lease, by watching the file's version.
- More than two writers, two records each or four leases. Width 3 is tried with only two records in all.
- Seeks, `Start::Last`, reading up to a bare offset or trimming to one, and bounded reads that start at a cursor. A reader that seeks needs today's range of sequence numbers for each writer.
- A look-back's waits and limits, and the eviction of some writers from a filter. After a bare offset, a look-back here trusts a provisional copy, where S16 waits.
- With trims or bare offsets, a repeat is excused if its first copy is gone, as in S16.
- Splits are two, checked for one copy of each record and not for order, and never with trims. Snapshots, removal, lost history and the policy for widening aren't there.
- A trim that takes a skipped lease whole, which is today's only way out of a seal that can never be decided (S10). W8 needs that exception.
