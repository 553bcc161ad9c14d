# Failing leases over together

**Chosen:** each lease keeps its own state machine and its own commands, and whatever is waiting at the same moment shares a log entry or a call. Nothing waits for company.

## The problem

With 20,000 open files on twelve servers, one death ends about 4,000 leases. Each took two reports, two or three entries, three or more fences and three notifications, and then three adoptions, a copy and two more entries to finalize.
Each of those was a task or two on the leader. Appends stalled for 6 to 15 s, and Raft's own tasks [starved](bugs/H170-failovers-starve-raft.md).

## The options

| Option | Verdict |
|---|---|
| One command that ends all of a server's leases, and one fence for all of them | Rejected unbuilt. It is a second protocol beside S10, for the model to cover, and does nothing for grants, hand-overs or a failed disk |
| Collect commands for a few milliseconds | Rejected unbuilt, since every single failover would pay that four times |
| **Group commit, and shared calls** | Built. The safety rules don't change, except that an entry may have only one command for each file, since accepting a loss counts on how far one entry can raise a version (S19) |

A restarted replica reads its chunks back before it answers a fence, so those fences stay separate. Seals begin to be finalized 64 at a time, and one that takes over 250 ms lets the next begin.
While more than 128 leases are changing, a lease that is idle and has no waiting writer is sealed with no successor, and finalizing waits up to a second.

## Measurements

In the simulator, with coordinators that have a quarter of a core, one of six servers dies under 600 files that all have a waiting writer.
With shared entries and calls alone, the last append took 2.31 s. We had guessed that would be enough, but finalizing the first seals took the leader's time from the later failovers. Once finalizing gave way, and began 64 at a time and not 128, it took 0.97 s.

    cargo test --workspace --test stories failed_over_together -- --nocapture

The simulator counts steps and not instructions, and so it hid a mistake. On an idle machine with 32 cores, `large/20000-files` still stalled for 8.7 s at `48241c2d`, and the leader lost its quorum. Each command of a group
indexed every earlier command's file again, so a large entry took over a second to apply. `a9617dc4` made that linear. In the same runs, the longest append while the files were being opened was 36 ms, and the leader's death cost 1.2 s.
Three runs of `scripts/bench kill` had longest appends of 56, 92 and 117 ms, with no runs of an older commit beside them. The one change to that path is that a server waits 200 ms before it saves the log position of a fence, which takes two syncs.

Leaving out successors lost time when every idle file got a writer at the moment of the death, since each then needed a grant of its own. A lease whose seal shows a new append now gets its successor, which took the story from 1.73 s to 1.09.

With both fixes, each scenario ran once, on a VM with 32 cores and one disk whose host was busy:

| Scenario | Death | Longest append | Target |
|---|---|---|---|
| `large/20000-files` | A server | 965 ms | 1,000 ms |
| `large/20000-files-three-deaths` | A server | **694 ms** | 500 ms |
| | The leader | 1,202 ms | 2,000 ms |
| | A rack of three servers, with over 13,000 leases | **2,789 ms** | 1,000 ms |

No leader lost its quorum, and nothing was lost. After the rack's death, 188 chunks got their third replica later than the lab allows. The leader ends about 14,000 leases a second, in the order of the reports.

## Taking turns

At that rate, a rack's 13,000 failovers take a second of the leader's time, and each of a failover's four steps waited behind the same step of all the others. Yet only a twentieth of those files had an append in that second.
Now 512 are under way at a time, the busiest first, and a lease that a client asks about begins at once. A report that has to wait is answered with a refusal after 300 ms, so its server repeats it, and an election loses none.

The first version allowed 128, which suited loopback. Between VMs a failover takes about 100 ms, so the leader ended only 1,200 leases a second, and a rack's took 12 s. By then the last ones had run out, and
were skipped at their first failed fence though two replicas were about to answer. A fence now gets a second before its lease is skipped.

With 512, it ended about 4,500 a second, and the busy files' leases within 0.4 s. [The stalls on those VMs](fifty-thousand-clients.md#rehearsals) still missed their targets, and no run compares them with the code before.

A server that registers again still ends all its remaining leases in one entry, with no turns. Changing that would change the catalog's rules.

On an overloaded machine the same scenario had also left 1,196 appends unanswered for good. Files that were sealed with no successor needed 700 grants a second. Clients' commands could be in flight only up to 1 ms of
work plus a sync, however long the leader's own entries made a commit take. They may now take a quarter of that time. This cause was read from the code: the next run, with both changes, answered every append, but neither was tried alone.

A profile showed where the coordinators' 266 s of CPU go, and it isn't failovers. In this scenario nearly every record is its client's first for that file, so it costs an `Open` and an `AwaitLease`, each with a quorum round.
With no fault that took 1.2 cores of the leader and 0.3 of each follower, over a third of the leader's in the kernel, and no function of ours had 4%.

After a death, 20 to 50% of a chunkserver's time went to finding a few sealed replicas' extents, by walking every run in their segments. A seal's pass over the log now looks only at its own replicas' runs.

## The leader's periodic work

These are CPU times at 4,000 servers of 12 disks with 20,000 busy leases, from `cargo run --release -p tallyfs-coordinator --example leader_cost`. The machine was overloaded, and more so for the second column, as the unchanged last row shows.

| Job | Before | After | Change |
|---|---|---|---|
| A round of the balancer, five a second | 96 ms | 24 ms | Arrays by disk number, updated in place, and devices counted by one sort |
| Placing a lease | 0.99 ms | 0.34 ms | A search costs each server once. Costing only two of a server's disks would be quicker, but places worse |
| The disks' status, four a second | 36 ms | 27 ms | Only the arrays |
| A second's heartbeats in the registry | 116 ms | 155 ms | The arrays gave no gain that this could show |
| Applying a second's progress | 132 ms | 202 ms | None. Thinning the reports wasn't worth delaying record numbers |

Together that is 1.2 cores before and 0.7 after, without the network's share.
A cycle of audits now takes an eighth of the disks and not 256, so a pass over 48,000 needs 8 scans of the table and not 188. A snapshot's blocks are read and decoded on eight threads. Neither has been timed.
