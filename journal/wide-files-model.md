# A model of wide files

**Wide files are modelled, but NOT built.** Today a file has one open lease, and so one primary. This page is a design, and
nothing in the servers or the client follows it yet.

What was chosen: a file may have several open leases, each with its own range of chunks, under rules W1 to W8 below. An
exhaustive model, [`testing/model/src/wide`](../testing/model/src/wide), finds no broken promise under them in the scopes listed here.
The first wording of the rules allowed five failures, and the mends are in bold.

The problem is that a hot file gets one machine's throughput, however many are idle. The rules had been tried only by
random runs of a small model that had no shrinking seals (S13).

## The rules

Each lease is as in [the protocol](../docs/protocol.md). A lease *ends* when it is sealed or skipped (S12). A *precedes* B if A had ended when
B was granted. A grant keeps a *list* of the leases that had not, while it is unsealed or has chunks. So A precedes B if it was
granted first and isn't in B's list. Two leases *overlap* if neither precedes the other. The *width* is the number of unended leases.

- **W1** A range starts at the file's frontier, above every other range. Only the last lease granted can have its limit raised, and only
  its seal gives range back: **its first seal, and only if it was never skipped**.
- **W2** A writer leaves A only for a lease that A precedes. A new writer may take any open lease. One with no lawful lease gets a new
  grant, without waiting for another lease's seal. **So a lower greatest width takes effect only once it leaves room for a grant, or
  the leases fit it and one of them is preceded by every ended lease.** Until then grants go by the old one.
- **W3** A follower reads leases side by side, but begins B only when every lease that precedes B is sealed, and read to its end.
- **W4** A cursor is the highest position reached, and a position in each unfinished lease below it, begun or not. As today it also
  says what was delivered from provisional chunks (S16).
- **W5** A bounded read takes one list of the unsealed leases, skipped ones included, after it begins. It ends when it has reached a mark or the seal of each,
  and gives a cursor. A lease that gives neither is an error. **It reads no lease that was granted after its list.**
- **W6** A resend's lower bound is a mark of the lease that it was first sent to, however often the writer moves. A look-back reads only leases
  that precede the resend's own, and remembers what it has covered lease by lease.
- **W7** A bare offset is a place to resume from only in a lease that overlaps no other, **earlier or later, trimmed or not**. Elsewhere it is
  refused, unless the caller only means to seek. A follower in offset order passes no unsealed lease, and can resume from any offset
  **that a reader in offset order gave. Asking for that order is not enough: the caller must say where the offset came from.**
- **W8** No trim passes the commit mark of an unsealed lease. A trim to a cursor goes to its *lowest* position, and a reader is
  told of a trim that has passed *any* of its positions. No split begins above a skipped lease or a provisional seal. One may
  begin above an open lease, which the job reads to a mark.

## What the first wording allowed

Each trace is the model's, less the steps that play no part. A and B are leases in the order of their grants, x and y are writers, and x1 is x's first
record. The switch in brackets puts the failure back. The mends were reasoned out while writing the model, which then confirmed both failure and mend.

1. **W1 let any seal of the last lease give range back.** A holds x1, unacknowledged, and is skipped with no successor. A follower reads x1
   from a restarted replica. A is sealed empty, and gives its range back. B starts there, and acknowledges y1 below the follower's
   cursor. *y1 is never delivered.* (`GiveBackAfterAnUndecidedSeal`.) So too if A is sealed with x1, read, and sealed again without
   it (`GiveBackAtASecondSeal`). Today's catalog is safe, since a skip moves the file's next index to the limit, and nothing lowers it.
2. **W2 promised a lawful lease "by a new grant or a hand-over, without waiting for any other lease's seal".** A and B are open, and x writes to B. B ends.
   The greatest width falls to 1, which A alone fits. x may not use A, and there is no room for a grant. *x waits for A to end*, which takes a lease's
   duration if A's servers are gone (`NarrowOnceTheLeasesFit`). At a fixed greatest width there is always room, and no hand-over is needed.
3. **W5 said where a read ends, but not what it leaves out.** A gives its mark, and then takes x1 and is sealed. B is granted, takes x2, and is sealed.
   The read has reached A's mark, and finds B's chunks in the table. *It delivers x2 without x1* (`ReadLeasesSealedSinceTheList`).
   Today's `Visibility::first_version` is the mend, and must stay.
4. **W7 didn't say how an overlap is known**, and a lease's own list shows only half of them. A and B are open, so A's list is empty. A follower delivers x1 from B, then
   y1 from A, and resumes after y1. *x1 is delivered twice* (`JudgeOverlapByTheLeasesOwnList`). Nor may a trim make an overlap forgotten: the follower delivers x1 from B,
   retention takes A with y1 unread, and an offset in B is accepted. *y1 is missed with no error* (`ForgetOverlapWithTrimmedLeases`).
5. **W7 let a follower in offset order "resume from any offset".** y1 is in A and x1 in B, side by side. An ordinary follower delivers x1, and its offset is given to
   a follower in offset order. *y1 is missed with no error* (`ResumeAnyOffsetInOffsetOrder`). No server can tell where a number came from.

## Each rule is needed

| Rule | Breach | Trace |
|---|---|---|
| W1 | `RaiseAnyLimit`, `GiveBackAnyRange` | A and B are open. A's limit rises into B, or A's seal lowers the frontier below B |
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
- **A cursor stays small.** It has fewer positions below its highest than the greatest width, even with skipped leases, because nothing after one is begun.
- **A list can go with its lease's last chunk**, as far as bare offsets are concerned.
- **The price:** a skipped lease precedes every later grant. So followers stop for *all* writers as the other leases are handed over, until it is sealed. Passing it breaks a writer's
  order. That is today's behaviour, but a file of width n has n times as many leases that can cause it.

## Scopes

```sh
cargo test -p tallyfs-model --test wide -- --nocapture            # the first four columns, and all 25 breaches: about a CPU-minute
cargo test -p tallyfs-model --test wide -- --ignored --nocapture  # the rest
```

A scope is a number of leases granted in all, a greatest width, and each of two writers' records. A range is two chunks of one record, and can be raised to three.
Grants, skips, seals, second seals, appends, moves and reads happen in every order. No promise broke in these numbers of states:

| Leases, width, records | 2, 2, 2+1 | 3, 2, 1+0 | 3, 2, 2+0 | 3, 2, 1+1 | 3, 3, 1+1 | 3, 2, 2+1 | 4, 2, 1+1 |
|---|---|---|---|---|---|---|---|
| A follower that resumes from cursors | 246,717 | | 467,737 | 1,501,119 | 1,515,116 | 47,878,660 | 114,227,157 |
| A bounded read, and then a follower | 1,256,884 | 111,128 | | | 9,359,372 | | |
| Bare offsets | 437,052 | | 772,853 | | 2,848,382 | | |
| Offset order | 432,237 | | 737,135 | | 2,682,126 | | |
| Trims | 2,879,332 | 78,115 | | | 24,023,001 | | |
| Splits, and a lower greatest width | 102,235 | | 253,976 | | 1,031,694 | | |

An empty cell isn't tested. On four threads of a busy machine, the first command took 22 s and the second 443 s. Each scope must also reach
the situations that it is for, such as a merge, a delivered record that is truncated, or a refused offset.

## What the model leaves out

- **Product code.** Unlike [the model of one lease](../docs/internals/model.md), it runs none. It assumes what that one shows: a seal keeps the committed prefix, and a mark is fresh.
- **Liveness and messages.** A reader sees the catalog as it is. So nothing checks that a follower learns of a new lease, by the file's version in a mark.
- More than two writers, two records each or four leases. Width 3 is tried with only two records in all.
- Seeks, `Start::Last`, reading up to a bare offset or trimming to one, and bounded reads that start at a cursor. A reader that seeks needs today's range of sequence numbers for each writer.
- A look-back's waits and limits, and the eviction of some writers from a filter. After a bare offset, a look-back here trusts a provisional copy, where S16 waits.
- With trims or bare offsets, a repeat is excused if its first copy is gone, as in S16.
- Splits are two, checked for one copy of each record and not for order, and never with trims. Snapshots, removal, lost history and the policy for widening aren't there.
- A trim that takes a skipped lease whole, which is today's only way out of a seal that can never be decided (S10). W8 needs that exception.

## What it implies

These follow from the rules by reasoning, and are not checked.

**The catalog.** A file needs a frontier, a greatest width in force beside the one asked for, and several leases. The command that lowers the width should return only once it is
in force, and the coordinator gets there by hand-overs. A sealed lease is forgotten today; its list must outlive it, beside its chunks. A grant should mark
the leases in its list as overlapped, so that W7 needs no search of later grants. A file that was never wide stores nothing more.

**The wire.** A layout stops at the first unsealed lease today. It must give all of them from one read of the catalog, with the version, and each lease's list. A writer is given
a lease with its list, and names the lease that it comes from. A mark carries the file's version, and a rise of that must answer a waiting tail read, or a quiet lease hides a new one.
A resent frame's bound stays one offset, but a writer may take it only from its own lease. Resuming at an offset must say which it is: a seek, an offset from offset order, or one to be checked.

**The cursor.** It gains up to width − 1 positions. `Cursor::offset` promises that every record to come is at or after it, so it must become the *lowest* position. `origin` and
`DuplicateFilter::covered_from` are single offsets, and must go lease by lease, as must what eviction does to the latter. A position can be past its lease's end after a second seal, which
means that the lease is finished. A cursor with several positions can't be turned into an offset.
