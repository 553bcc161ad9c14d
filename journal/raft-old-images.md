# A Raft member whose disk forgets

## The problem

Raft trusts a disk never to forget. Ours are wiped, rot, and come back from old images, and a member can't tell an old
image from an ordinary restart. S17 and S18 say what to do, but S18 had been model-checked with three members only, and
five is the default. Working it through for five, and with changes of membership, turned up three holes.

## Where the rule lives

The choice was between gating each of a running Raft's messages, and not starting Raft. We don't start it. A restarted
member answers status polls from what it loaded, asks the others, writes the highest ballot it heard into its own vote, and only
then creates its openraft instance. "Counts toward no quorum" is then true by construction, and "refuses older terms" is
Raft's own rule. One gate is left: no vote for a log older than the newest heard of, and no candidacy with one.

Members that are still waiting answer each other, or a cluster could never come back from a power cut. It costs two round
trips: five real coordinators, killed together and started again, committed after 0.07 to 0.46 s (five runs, debug build).

## Hole 1: a quorum that is still forming

M acknowledges an entry to leader L, restarts on an old image, and hears from the three others, as S18 asks. None has the
entry *yet*. Then L reaches one of them, and with M's old answer has three of five. M and the last two elect a leader
without the entry. Three members can't do this, because there M must hear from L itself. Votes have the same hole.

| Option | Why not |
|---|---|
| Always hear from everyone | Five members would stall as three do |
| Have the status poll fence the silent leader's term | Doesn't stop a candidate with a higher term that nobody polled has heard of |
| Crash vectors in every reply, as in diskless Viewstamped Replication | Needs no clock, but the leader has to retract an acknowledgement, and openraft can't be asked to |
| **Answers expire** | Chosen. It rests on clock rate, as leases do |

A leader that would add an answer to one more than 4 s old gives up its term instead (`reply_expiry.rs`). A member that does
without some voter first waits 4.5 s from its start. When everyone answers there is no wait. The first three were only
thought through.

## Hole 2: demotion makes one wipe fatal

A voter that stays away is demoted, so three voters become two. Wipe one of those, and there is never a quorum again, though
the other has every committed entry. Without the demotion, the absent one's return would have mended it.

So where every quorum must include a survivor, the survivors answer for the gone: the leader sends them what was meant for
it, and takes their unanimous word. That lasts for the few entries that change the membership. With this switched off, the first
eight seeds to fail were among the first 80.

The same code, with an operator's `--accept-loss`, is the way out when most disks are destroyed.

## Hole 3: rot gathers

This one the simulator found: 8 of the first 800 seeds failed, one of them with a committed command lost. In each of the
four that we traced, a second member set its data aside while another's was already gone. My first guess was a failed sync that recovery
mishandled. In fact a bit had rotted long before, under the page cache, and a running member never reads its files. So
damage can build up on one member after another, and show on all of them at the same power cut.

Evicting the page cache before loading would have passed those seeds, but slows every restart and does nothing for a member
that runs for a year. Instead a member reads its files back, at start and hourly, and rewrites a bad one from memory, where
it has all of it anyway.

## What 7,800 more seeds found

Three failed, each for its own reason. Each now has a test that needs no luck.

- **A lone voter asks nobody.** An image taken while a member was briefly the only voter elected itself, and lost committed
  commands. The recovery bound was checked only on vote *requests*, and it sent none. Elections are now off altogether until the log reaches the bound.
- **Zeros that were never written.** After a failed sync a file's length can be in memory only. A block that happened to end
  in zeros read back whole, even after an eviction, and was short after the next power cut. Recovery now writes the last block again.
- **A failure that nobody waited for.** A member whose unawaited write had failed went on until its next write. It now stops at once.

With those mended, seeds 0 to 15,999 passed at 41350f3 (`SEEDS=0..16000 cargo test -p tallyfs-consensus --test simulated`).
In those runs one member at a time forgets, so two old images at once rest on the argument and a unit test.

## Smaller things

- The recovery bound ignores learners' logs. One may hold the only copy of an uncommitted entry, and can never stand for election.
- The newest membership that anyone reports decides who must be heard, since an old image has an old membership. Every change of
  voters goes through a joint membership, so the newest is enough.
- `init` writes to one member, which takes in the rest as it would wiped ones. Writing to all would leave a half-made cluster if cut short.

## Can the tests fail?

Each shortcut was planted by hand, and `cargo test -p tallyfs-consensus --test simulated` run.

| Planted | Scripted tests that failed | 200 random seeds |
|---|---|---|
| No status poll after a restart | 3 | caught |
| No recovery bound on the log | 1 | caught |
| No recovery bound on the ballot | 1 | missed |
| Answers never expire | 1 | missed |
| No wait for them to expire | none at first; 1 since | missed |
| No proxies for a voter whose disk is gone | 1 | caught |
| `confirm` without a round | 2 | caught |
| The log isn't synced | 8 | caught |

Random faults don't find the narrow ones, so those rest on the argument and one script each.
