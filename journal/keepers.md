# Keepers of the commit mark

**This design isn't built.** Its rule has passed the project's model, and a prototype of its append path has been timed. On tmpfs it cost the main job about 10% more CPU and 7 ms.
On spinning disks it about doubled the time of an append. [The plan](#the-plan) says how to build the rest.

## The problem

After a power cut no replica is live, so a lease is [sealed from its disks](../docs/recovery.md#sealing-from-disks). Say that two disks deny having the next frame, and the third server is silent.
Usually that server is dead, and the frame was never acknowledged. But the two disks may be fresh images, and then the silent one has an acknowledged record. The leader sees the same thing in both cases.

So the seal [waits for an operator](waiting-for-every-disk.md), and so do the file's readers, Kafka producers and retention. `--third-disk-timeout` [ends that wait](sealing-without-the-third-disk.md), and can lose records after only two harmed disks.
No rule for three disks avoids both. To do without one dead server, a fourth machine has to sync something before each acknowledgement. To do without two takes a fifth.

## The rule

1. A lease names three *keepers*, which are the processes of three other chunkservers. They never change.
2. Once all three replicas have synced a batch, the primary sends its end to the keepers, as a *mark*.
3. The commit mark moves, for writers and readers alike, once two keepers have synced that mark.
4. A seal with a live replica is made as it is today. Otherwise the leader fences the keepers too. A keeper that is fenced or has restarted takes no more marks.
5. The lease ends at the longest prefix on the disks, and never below a keeper's mark. That takes a *count* of three. Each replica that denies the next frame counts one. So does each keeper whose mark doesn't cover it, except the first.

Five machines synced something for an acknowledged frame. A count of three includes three of those, and at most two of them are harmed. A wiped disk and lasting rot are harms, so they count as denials. A read error may pass, so it counts as silence.

| Servers in service | Keepers | Servers that may stay dead |
|---|---|---|
| Three | None | None |
| Four | The fourth server | One |
| Five | Either of the other two | One |
| Six | Two of the other three | Two |
| A large site | Three of four | Three, unless they are the lease's replicas |

## The candidates

All of these hid nothing after two harms, in an earlier model of one chunk and one seal. The odds are for 20,000 leases, of which they give the number that still wait for an operator.

| Rule | Dead servers that it always does without | 40 of 4,000 dead | Two of 16 dead |
|---|---|---|---|
| Today's | None | 594 | 7,000 |
| (a) A fourth copy, in parallel | One | 12 | 1,000 |
| (b) One keeper, after three syncs | One | 12 | 1,000 |
| (c) One keeper, after two syncs | One | 12 | 1,000 |
| (d) Two of three keepers, after two syncs | One | Up to 6 | Up to 500 |
| **(e) Two of three keepers, after three syncs** | **Two** | **0.35** | **0** |

Rule (d) fails where the two disks that synced are the two that die, since a mark then names a frame that nobody has.
The next figures are **simulated**, by a queueing model with assumed constants, which isn't kept. A cell gives the p50 and the p99 in ms, and then the loss of sustained rate.

| Site | Today | (a) | (b) | (c) | (d) | (e) | Five copies |
|---|---|---|---|---|---|---|---|
| Flash, a lone append | 0.7, 0.8 | 0.7, 0.8 | 1.1, 1.3 | 1.1, 1.3 | 1.1, 1.2 | 1.1, 1.3 | 0.7, 0.8 |
| Flash, bound by its disks | 3.6, 5.4 | 4.1, 7.0; 25% | 6.0, 8.7; 2% | 5.4, 7.9; 1% | 5.3, 7.3; 1% | 5.9, 8.2; 2% | 5.2, 12; 40% |
| Flash, bound by its CPU | 3.0, 4.2 | 3.3, 4.8; 26% | 5.2, 7.0; 7% | 4.8, 6.2; 6% | 4.8, 6.1; 9% | 5.1, 6.9; 9% | 3.8, 8.2; 40% |
| Spinning | 38, 52 | 44, 61; 25% | 68, 92; 27% | 62, 84; 22% | 62, 80; 18% | 68, 88; 23% | 52, 71; 40% |
| Spinning, with keepers on flash | 38, 52 | | 38, 53; 0% | 38, 52; 0% | 38, 52; 1% | 39, 53; 1% | |

We chose (e). It costs about what the other rules with marks do, and it alone among them always does without two servers.

## The model

    cargo test -p tallyfs-model --test slow_model keepers -- --nocapture

[`testing/model/src/keepers`](../testing/model/src/keepers/mod.rs) has one lease whose chunks sync independently, any delays, any number of seals, raised commit marks, and harms at any time.
It checks that no seal lacks a frame that is ever acknowledged or was read. It also cuts the power in every unharmed state, before a seal and after one, and checks that the lease is sealed whichever servers are then dead, unreadable or harmed.

**The rule holds as it stands, and second seals can use the same count.** The suite runs the first four scopes and the shortcuts, in about 40 s on two cores. The others are marked as ignored, and were run once.

| Keepers | Frames, in two chunks | Faults that it seals through | States |
|---|---|---|---|
| Two of three | 2 | Two | 4,500,790 |
| One of two | 2 | One | 1,261,554 |
| One | 2 | One | 342,410 |
| One, with lone frames sent whole | 2 | One | 759,028 |
| Two of three, with lone frames sent whole | 2 | Two | 35,467,146 |
| Three of four | 2 | Three, unless they are the replicas | 14,008,006 |
| Two of three, after three harms, with a count of four | 2 | One | 10,164,138 |
| Two of three | 3 | Two | 65,707,292 |

Eighteen shortcuts each break a promise. Eight of them break the five steps above, such as a count of two or marks that aren't synced. The other ten show **rules that those steps don't state**:

| The rule | Without it |
|---|---|
| A second seal fences the keepers itself, since a seal from a live replica never did | They deny a frame and then mark it, so it is acknowledged after it was cut |
| A second seal counts the keepers | It waits for a dead holder |
| A keeper holds its mark until the seal is *final*. Replicas forget a lease at its first seal | The keeper denies acknowledged frames to a second seal |
| A second seal never ends below the catalog's raised mark | Keepers know only what was acknowledged, and readers get more. One harm then cuts a frame that was read |
| No reader is given a keeper's mark until the catalog has it | That keeper dies, and the other two deny the frame beside two old images, so it is cut |
| A mark is one offset for the whole lease | A keeper may skip marks. If it is asked about one chunk, it denies a chunk that it has skipped |
| A mark covers only an unbroken prefix | It names a chunk whose predecessor no disk has whole, and the lease is never sealed |
| A padded chunk ends no lease. The next chunk's first frame needs a count too | One old image hides that chunk |
| A replica denies a frame even if it has a later chunk | The count falls short after a plain power cut |
| No keeper shares a machine with a replica | One machine's image counts twice |

The model has none of the real code, since none exists yet. It leaves out copies on other disks, lost histories, wide files, and a mark that is raised beside a destroyed disk.

### Is there a cheaper rule?

We found none for a busy lease. A mark that is sent with the batch, or after two syncs, can name a frame that only dead servers have, and the model then waits for an operator. Two smaller savings are exact, and **neither was timed**:

- **A lone batch can go to the keepers whole, at the same time as to the replicas,** if all earlier batches are on three disks. A keeper then has the frame that its mark names, and the seal takes that from it.
  This would spare a lone append its second sync, which is 9 ms on a spinning disk. But keepers would hold frames, and could be a seal's only holders. So we would leave it until the rest works.
- **A mark can go to two keepers, and to the third only if one is late.** That is the same rule with a delayed message, and it saves a third of the marks. It gives up taking the quicker two of three.

## The measured cost

[The prototype](keepers-prototype.patch) applies to commit `064d091d`, with `git am`. Later commits conflict with it, so it is kept as that patch.
It sends one message of marks to each peer in a step, ahead of that step's batches. A keeper puts them in its log's next commit group, at 20 bytes each, and answers after that group's sync.
It doesn't pay for announcing leases to keepers, for carrying marks out of old segments, or for any work of the leader. No start reads a mark back, and no seal counts one.

We ran that commit and the prototype alternately, three times each, on an otherwise idle VM with 32 EPYC cores and one virtio disk. Both were release builds without LTO, with six chunkservers and five coordinators.
The unused gateway and Kafka crates weren't optimised. Every run checked every record, and none had an error.

    scripts/bench engine --warmup 18 --rate 1050:15,1200:6
    scripts/bench sustained --roofline 100 --chunk-size 4MiB --warmup 13 --rate 60:12,80:6
    cargo xtask bench slow-disk --sync-ms 8 --seek-ms 8 --disk-mb-s 150 disk --dir /dev/shm --slo-ms 1000 --warmup 11 --rate 50:12,120:6
    scripts/bench lone --warmup 3 --seconds 4

The second and third ran side by side, on sixteen cores each. So did the three kinds of lone append, on ten or twelve. We set up the modelled disks by hand, as `slow-disk` does.
A cell lists the runs in order, and its worst is bold. A dash is a step that wasn't reached, since the one before it missed. The host took 13 s of CPU from the prototype's third run, and about a second or less from each of the others.

| Load | Build | p50, ms | p99, ms | Servers' CPU, s/GB |
|---|---|---|---|---|
| tmpfs, 1,050 MB/s | Parent | **103**, 9.3, 9.7 | **4,706**, 20, 22 | **9.0**, 7.7, 8.1 |
| | Keepers | 15.4, **17.1**, 16.9 | 27, **38**, 32 | 8.3, 8.9, **9.0** |
| tmpfs, 1,200 MB/s | Parent | –, **58**, 10.1 | –, **3,209**, 23 | –, **10.7**, 7.6 |
| | Keepers | **1,025**, 18.9, 19.0 | **5,726**, 51, 48 | **10.5**, 8.4, 8.5 |
| The disk, 60 MB/s | Parent | 7.5, 7.4, **7.7** | 10.9, **12.0**, 12.0 | 43, 42, **45** |
| | Keepers | 13.2, 13.4, **14.3** | 18.0, 18.5, **21.4** | 45, 48, **57** |
| The disk, 80 MB/s | Parent | 6.9, 6.9, **7.7** | 10.3, 10.3, **11.4** | 23, 24, **29** |
| | Keepers | 11.9, 12.2, **12.8** | 17.5, 17.3, **18.4** | 28, 27, **33** |
| Spinning, 50 MB/s | Parent | 83, **84**, 81 | **1,089**, 842, 901 | **32**, 30, 29 |
| | Keepers | 152, **154**, 153 | 1,033, **1,213**, 895 | 37, 39, **43** |
| Spinning, 120 MB/s | Parent | –, **148**, 144 | –, **1,257**, 761 | –, 15, **16** |
| | Keepers | –, –, **509** | –, –, **1,884** | –, –, **22** |
| A lone 4 KiB append, tmpfs | Parent | 0.39, 0.36, **0.44** | 1.7, 1.5, **2.0** | |
| | Keepers | 0.68, 0.68, **0.85** | 1.8, 1.8, **2.4** | |
| The same, on the disk | Parent | 0.87, 0.73, **0.94** | 2.6, 2.2, **2.7** | |
| | Keepers | 1.47, 1.37, **1.73** | 3.2, 3.0, **3.8** | |
| The same, spinning | Parent | 8.9, 8.9, **9.1** | 42, 43, **43** | |
| | Keepers | 17.7, 18.0, **18.0** | 51, **61**, 45 | |

- **The simulation was right about the CPU.** Over the runs that kept up at 1,050 MB/s, the mean rose from 7.9 to 8.7 s/GB, which is 10%. We expect the sustained rate on tmpfs to fall by about as much, but didn't search for it.
- **It was wrong about the delay on a busy server,** which rose by 5 to 9 ms and not by 2.4. We think that this is the store's pacer, which starts a crowd's commit groups 2 to 6 ms apart, and which an append now meets twice. We didn't isolate that.
  The p99 still held 50 ms at 1,050 MB/s and on the disk. At 1,200 MB/s it held once in three runs, and the parent's once in two.
- **Marks add no bytes to a busy disk,** which wrote 3.2 to 3.4 for each byte with either build. A lone append pays for three more commit groups, and so wrote 35 bytes for each, against 23.
- **Keepers on spinning disks nearly double the p50.** In its one run at 120 MB/s the prototype fell behind, and acknowledged 103 MB/s where the parent did 114 and 118. Keepers on flash beside spinning replicas weren't timed.

**These windows are short.** They lasted 4 to 15 s, where a rate counts as held only after a minute. On the disk the log was still growing. The spinning runs began with empty files, and both builds had a p99 of about a second there, so only their p50 says anything.
The parent's very first run fell behind at 1,050 MB/s, and we don't know why.

## What the prototype taught

- **A primary needs two marks.** What three replicas have synced must decide when the next batch is cut, when a lease may change lanes, and whether a batch is bundled. If the commit mark did that, a batch that only awaits keepers would hold up its successors.
  All that leaves the primary must use the commit mark: acknowledgements, commit tags, reads, heartbeats, and the mark that secondaries are told.
- **A keeper's mark only rises,** so the primary keeps three offsets and commits up to the middle one. Marks need no order and no place in the list of batches, and a lease sends at most one in a step.
- **The prototype never sends a mark again.** If two keepers lose a lease's last mark, that append waits for ever. The real one has to resend, and to report a failure when too few keepers answer.
- **Marks fit the log as one more extent of a commit group,** under a reserved handle. That extent must be kept from the lists of replicas, or the store takes it for a birth, or for bytes that it has to erase.
  Their bytes must count as waiting, or an idle keeper starts no group.

## The plan

It needs level 4 and a new disk format. Clients don't change, and a lease with no keepers is sealed as it is today. Each step can land by itself, since nothing happens until step 4 names keepers.

| Step | Files | Work |
|---|---|---|
| 1. Formats | `protocol/src/{level,lease}.rs`, `messages/{replication,heartbeat,chunkserver_control}.rs` | A feature, and a lease's keepers as slots with their quorum. `KeepMarks` names a disk, and its reply lists the leases that it refused. `FenceKeepers` takes many leases, and gives each one's mark or no answer |
| 2. The store | `store/src/state/{marks,groups,segments}.rs`, `log/format.rs`, `recovery/{groups,open}.rs`, `upkeep/compact.rs`, `inspect.rs` | Marks get a checksum, and a start reads them back. Before a segment is freed, its live marks are written again in a later group. If a group that may have marks is unreadable, the disk denies nothing |
| 3. The append path | `replication/src/{inflights,primary,shard,output}.rs`, and a new `keeper.rs` | Take the patch's changes, with any quorum. Add resends, and a failure report at a tick. A keeper is activated and fenced as a replica is, even before it has heard of the lease, and it answers only once its syncs have returned |
| | `chunkserver/src/{keepers,links,fence}.rs`, `driver/`, `leases/` | Take the patch's outbox, and reach keepers as `Peer`s. One silent keeper asks for a hand-over, and not for a failover |
| 4. Naming keepers | `coordinator/src/servers/placement.rs`, `catalog/src/{grants,leases,lease_table,assignments}.rs`, `coordinator/src/lease/{announcement,heartbeats}.rs` | Choose other machines, with at most two of a lease's servers in a rack. Prefer flash, which heartbeats must report from `store/src/state/medium.rs`. Offer a lease once its replicas and a quorum of keepers have acknowledged it. **Keep it assigned to its keepers until its seal is final** |
| 5. The count | `catalog/src/denials.rs`, `coordinator/src/lease/{seal,failover}.rs`, `recovery/walk.rs`, `service/recovery/` | Write the count once, as `keepers/seal.rs` in the model has it, and have the model call it. A copy on another disk gives frames, and never counts. A lease from a lost history counts no keepers |
| 6. Second seals | `coordinator/src/recovery/reseal.rs`, `seal/{new_end,chunk,evidence}.rs`, `catalog/src/seal_decision.rs` | A provisional seal remembers its keepers, and its commit mark includes theirs. A second seal fences them, and uses the same count |
| 7. Removal | `coordinator/src/config.rs`, `lease/{seal,failover}.rs`, `seal/new_end.rs`, `service/history_check.rs`, `tallyfs/src/commands/coordinator.rs`, the lab, the simulator and the guides | Delete `--third-disk-timeout` and `ReplicaReport::Away`, with a step in the changelog |
| 8. Checks | `testing/sim/src/{promises/,loss_budget.rs,nemesis/site_power_cut.rs}`, `testing/sim/mutants.toml` | Judge each acknowledgement against the keepers' answers. Count a keeper's disk among a lease's harms. Make each of the model's shortcuts a mutant |

Three questions are left for measurements on the real thing:

- **Should a waiting mark shorten the pacer's pause?** That may win back most of the 5 to 9 ms, for more syncs.
- **Should a site with no flash have keepers?** They double its p50, and without them it waits for an operator. The lab's spinning scenarios, which run for a minute, should decide.
- **Can the leader afford it?** It tells six servers of each lease and not three, and keepers hold a lease until its seal is final. Neither the simulation nor the prototype paid for that.
