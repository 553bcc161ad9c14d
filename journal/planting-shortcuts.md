# Planting shortcuts, to see the checkers fail

## The problem

Thousands of passing seeds mean little unless a wrong system would have failed them. [A first planting](simulator.md) was done by
hand. It couldn't be repeated, missed one shortcut, and caught two only as "recovery never finished", which names no promise.
[docs/internals/testing.md](../docs/internals/testing.md#the-checkers-can-fail) has the command.

## How to make a mutant

| Option | |
|---|---|
| A cargo feature, with branches in the source | Sixteen wrong turns in the code that most needs to be read, and one flag away from shipping |
| A patch for each, and a build for each | A patch rots when any nearby line changes, and it is sixteen builds |
| **Additions at short anchors, all in one copy, each behind a switch** | Chosen. One build, and with no switch on it is the real code, so the same binary is its own control |

The control matters: the model once "caught" three shortcuts by [a flaw of its own](sealing-again-needs-a-fence.md).
The quick check only finds each anchor. That the additions still compile, and are still caught, takes the full run.

## What was hard to catch

**A holder that rolls back before it adopts the seal** was missed by 400 seeds. No checker asked whether a replica that takes a
version has the seal's length, until the very end of a run. `same_bytes` now asks as each adoption is answered, and seed 22
catches it.

**Starting the next lease on a restarted replica's fence** is harmless if that lease starts past the old one's limit, which is how it was
first planted. The shortcut that the model breaks also starts it where that replica's data ends. Then one offset holds two records.

**A second seal without a fence** needs two edits, since the order to adopt the first seal is a fence too. It also needs a batch held
up, two replicas that can be called but can't call, two copies lost, and the first fences dropped. 600 seeds missed it; a story does it.

**Counting a restarted coordinator once a leader has caught it up** is much narrower than counting it at once, which 5 seeds in 57
had caught. It needs a deposed leader that still thinks it leads, and 600 seeds missed it. The story lets a leader go
100 s without a quorum before resigning, since safety mustn't rest on that time.

**Reading after the lease has run out** had been caught by 4 seeds in 424, and now by none in 600. One in a hundred is no guard, so it has a story.

**A restarted secondary answering a read's round** is caught by seed 12, but the mutant is wider than its name: a server can't tell a lease
that it forgot by restarting from one that it forgot at the seal. The story has the restart and nothing else.

## Traps go stale

A later full run missed two mutants, though every anchor still found its place and every story passed.

- **The second seal.** Merging a chunk's replicas (b8ba7c7) uses the connection that fences use. The first fence was still queued on it, waiting to connect,
  and so arrived after all. The story now waits 6 s, until that attempt has been given up.
- **The restarted coordinator.** A leader that is out of reach now gives way (7fa30d1), so the planted member took over, and S19's alarm went off before
  the story could ask its question. That only stalled the liveness phase, since stories never judged the alarm. The traps now do, so `one_history` catches it.

So run all of `cargo xtask mutants` after a change to failover or repair, and not only `--check`.

## A wrong guess

"Deleting a last copy" was first planted as deleting a spare without checking that the table's three holders are up and audited.
400 seeds passed, and we think rightly: a fourth copy is beyond the promise, which allows for two of the three being lost. The promise
does rest on the stale replicas of a chunk that is short of holders (S13). Deleting those takes four edits, because the leader and
the catalog each refuse twice.

## A story that lost its teeth

When leases began to change lanes, the story of a batch that arrives after a second seal still passed, but so did its mutant. Its batch now needed a new connection, which
the story's partition prevented, so it never arrived at all. A lease now starts on the lane that small records use, and the mutant is caught again. Only `cargo xtask mutants` could have shown that.

## What this says of the seeds

Three of sixteen shortcuts get past 600 random seeds. So a bug of that depth would likely get past the seeds of `cargo xtask test` too, and is
left to long sweeps, the model and the stories.

## A story for every mutant

Twelve shortcuts used to be left to whichever seed caught them first, so the full run took CPU-minutes, its result moved with every commit, and CI left it out.
Now each has a story, and `cargo xtask test` runs them all. Seven new stories were enough, since one trap can catch several shortcuts.

We guessed that an unoptimised copy would be cheapest, since the stories are short. It built in about a minute, but one run of a story then took over 5 s, and the whole took
18 CPU-minutes. The copy uses the ordinary development profile.

The story for `adopt-without-checking` missed twice. The order to adopt met a dead connection to the restarted holder, and a copy replaced the replica before a second
order was sent. The story now resets that connection first.
