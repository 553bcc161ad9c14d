# The journal

A file for each key decision: the problem, the options with their numbers, what went wrong, and the choice. Many figures were
taken on a busy machine, and say so. [docs/](../docs/README.md) describes what was built.

## Leases and failover

- [How servers learn of leases](how-servers-learn-of-leases.md): only through views, so a late grant can't revive a sealed lease.
- [Incremental heartbeats](incremental-heartbeats.md): a reply gives only what has changed, so a new lease costs the same with 20,000 open.
- [The lease manager](lease-manager.md): a lease's life as a state machine, which leases a writer is offered, and why lying gains it nothing.
- [Sealing again needs a fence](sealing-again-needs-a-fence.md): a flaw in S13, which the model found.
- [Sealing from slow disks and bad sectors](sealing-from-disks.md): one scan a replica, and a read error is silence until an operator says otherwise.
- [Knowing an old image](knowing-an-old-image.md): each disk keeps raising a stamp, and the catalog is its witness.
- [Sealing without the third disk](sealing-without-the-third-disk.md): what a site's power cut needs, and what the model said about that disk's return.
- [Reopening a seal](reopening-a-seal.md): a late disk's frames go back in place, whether or not they prove a commit, and readers catch up.
- [Hung disks](hung-disks.md): judged by calls that finish, and not by how long any one takes.
- [The failure detector](failure-detector.md): one adaptive timeout for all silence, a second witness for a brief one, and what became of the rules before it.
- [Suspicion time](suspicion-time.md): 250 ms of silence, or half that under load, with keepalives that outrun TCP's timer.
- [Failure reports](failure-reports.md): a failure counts against all three servers, and repeated timeouts back off.
- [Waiting on silence](waiting-on-silence.md): four waits in a partition, each sized for something else.
- [A fence on a dead connection](fence-on-a-dead-connection.md): why a lease stayed unsealed for 10 s after a power cut.
- [A client's word](a-clients-word.md) ends no leader's term, and a reader's ends no lease: their calls are relayed instead.
- [Timers and elections](timers-and-elections.md): what a new leader carries on, and what it starts again.
- [Which node answers](which-node-answers.md): each connection names the node that it wants, so a reused IP address does no lasting harm.
- [Reachability](reachability.md): a server is up only while its peers can move data to it.
- [What healthy means](what-healthy-means.md): nothing known to be wrong, and nothing left to hear.
- [A failover on a busy disk](failover-under-load.md): the writers go first, and the tidying-up gives way.
- [Failing leases over together](failing-over-together.md): thousands of leases share a few log entries and calls, and the leader's periodic work at 48,000 disks.
- [Rotation interval](rotation-interval.md): a lease stays put for a minute.
- [Placing leases by rate and delay](placing-by-delay.md): rates decide how wide a file is, and delay beside its peers' decides which disks are used.
- [Placement](placement.md): hashed rings for few copysets, and the least busy of them for each lease.
- [Measuring what a disk can do](disk-capacity.md): from its own syncs and its server's CPU time. Placement no longer uses it.
- [A model of wide files](wide-files-model.md): eight rules for several leases on one file, and the seven ways in which it broke them.
- [Simulating wide files](simulating-wide-files.md): what seeds reach, and how soon they catch a breach of each rule.
- [When a file is widened, narrowed and moved](widening.md): the earlier policy, by shares of each disk's capacity.
- [Late keepalives and surges](late-keepalives-and-surges.md): what a cold start and a reshuffle wait for on real machines, and why a peer that sends data is not late.
- [Early hand-overs](early-hand-overs.md): a lease is closed, and its successors granted, before it has drained.
- [Reading a wide file](wide-readers.md): a head in offset order, and a scan for each concurrent lease below it.
- [A model of one order for every file](one-order-model.md): twelve rules for positions and watermarks, which were never built, and what broke in them.
- [Numbering records](numbering-records.md): the catalog counts what primaries already report, and leaps where it can't know.
- [The Kafka port](kafka-port.md): no gateway owns a partition, fetches keep their reads open, and a replaced topic.
- [Kafka's idempotence](kafka-idempotence.md): a gateway asks the leader what a producer has stored, and never leaves a lease with a batch in doubt.
- [A source for Spark](spark.md): streams go by numbers, and pruning by filters gave wrong answers.
- [Snapshots](snapshots.md): each pinned file has an id of its own, so readers need nothing new.

## Appending and reading

- [The baseline](baseline.md): the first commit that worked, which every gain is measured against.
- [Writers on a wide file](wide-writers.md): each picks its own lease, a shipper keeps its writer, and retention keeps the newest.
- [Binding a writer id to its token](binding-writer-ids.md): a keyed hash at the primary, with no state.
- [Limiting look-backs](limiting-look-backs.md): a writer's pointer is only a hint, and a cursor carries what following it has cost.
- [Sizes of directories, and quotas on bytes](quotas-on-bytes.md): derived totals, the trash by path, and a capacity that no fault lowers.
- [Limiting the catalog](limiting-the-catalog.md): paths after a move, and quotas on names and leases.
- [The cost of a request](cost-of-a-request.md): indexes in place of walks, and bounds on what a limit on width can cost.
- [Replica files](replica-files.md): one plain file for each, with its version in its name.
- [Performance until 0.1.0](performance-until-0.1.0.md): that release's report, with the comparison with BookKeeper and Kafka.
- [The steady state](steady-state.md): spinning disks drain from memory, and flash is written once.
- [One log for each disk](one-log.md): the log holds only bytes, and lies over the replicas' files until it is drained.
- [One queue for each disk](disk-queue.md): commit groups and a window, each sized by time.
- [The write path](write-path.md) before the log: small appends shared a sync in a journal, and large ones synced their own files.
- [Replication as one state machine](replication-state-machine.md): a shard for each disk with no IO, its driver, and one rule for memory.
- [Syncs at once](syncs-at-once.md), before the log: a few, since waiting in memory is cheaper than waiting in the kernel.
- [Fan-out or a chain](fan-out-or-chain.md): both were built, and fan-out stayed.
- [The cost of a record](cost-of-a-record.md): wake-ups and allocation, once the disk is out of the picture.
- [Floods](floods.md): they wait in the store's memory, where a quiet file can pass. Holding them at the door cost a quarter of the disk.
- [The appender](appender.md): no task and no timer for a record.
- [Failing an appender](failing-an-appender.md): no record follows a gap, and a Python program can't exit 0 with records unsent.
- [JSON batches and refusals](json-batches-and-refusals.md): what ordinary shippers and proxies need of the gateway.
- [Duplicates](duplicates.md): a reader looks back, and a cursor carries what a look-back can't find.
- [Reading by time](reading-by-time.md): a time resolves to a cursor that no later append or seal can move.
- [Reading packs, and reading by number](reading-packs-and-numbers.md): unpack last, judge resends a record at a time, and take every offset for passed.
- [Tails that fall behind](tails-that-fall-behind.md): one connection was the limit, so a follower reads from the least busy replica.
- [Wire encoding](wire-encoding.md): plain Rust types in place of protobuf, and records framed once.
- [The frame's header](frame-header.md): 48 bytes, with room for positions, packs and compression.
- [Packs](packs.md): how large they are, why awaiting an acknowledgement closes one, and what a record costs.
- [The table of files](file-table.md): a rush of connections that stalled in the kernel.
- [One sync for each group](one-sync-for-each-group.md): recycled segments, whose old sectors are known by their checksums.
- [The cost of a batch](the-cost-of-a-batch.md): hash tables, and a profile with no peak.
- [What a server spends on waking threads](wake-ups.md), and why small records were slower.
- [How fast one client appends lines](one-clients-lines.md), by each interface.
- [Sharing a spinning disk](sharing-a-busy-drive.md): commit groups and the drain take turns, and a log on flash is drained a replica at a time.
- [A sustained rate on flash](sustained-on-flash.md): spacing groups out, cleaning sooner, and a disk that throttles.
- [Two open questions of speed](two-open-questions-of-speed.md): where the logs level off on flash, and which side slowed small records.
- [A log on another device](a-log-on-another-device.md): an SSD for the logs of spinning disks, and knowing when it is missing or old.

## The coordinators

- [Levels](levels.md): one number says what a cluster may send and store, and each connection learns it from its callee.
- [Kafka's consumer groups](kafka-groups.md): membership in one gateway, offsets in the catalog, and how a paused gateway is fenced.
- [Consumers and pools](consumers.md): places and claims in the catalog, with one log entry for all waiting commits.
- [The chunk table](chunk-table.md): forty bytes a chunk, locations included.
- [Growing to size](growing-to-size.md): what grew badly at 4,000 servers and 47 million chunks.
- [Raft's storage](raft-storage.md): a log of our own, and snapshots in layers.
- [Raft's timing](raft-timing.md): quick elections on slow disks.
- [Old images](raft-old-images.md): a member whose disk forgets, and three holes in S18.
- [Lost history](lost-history.md): noticing that all the coordinators have gone back in time, and carrying on.
- [Witnesses](witnesses.md): chunkservers save the position of each change, so a rollback shows, and a majority can go on after a power cut.
- [Rereading the coordinator](rereading-the-coordinator.md): five faults that no seed had reached.

## Repair and retention

- [Erasure coding](erasure-coding.md): Reed–Solomon 6+3 within a chunk, and why no piece is stored unchecked.
- [Repair's budgets](repair-budgets.md): take the slack, and give it back when appends slow down.
- [Discards and copies](discards-and-copies.md): two races between deleting a replica and making it again.
- [One repair queue](one-repair-queue.md): a pure manager admits every copy.
- [Space and disks](space-and-disks.md): room for appends, staggered boots, and swapping a disk.
- [Keeping the copysets](keeping-the-copysets.md): rebalancing, drains and repair move a chunk only onto another copyset.
- [Erasing purged records](erasing-purged-records.md): a segment that has a removed replica is rewritten after an hour.
- [Ages](ages.md): counted in the cluster's uptime, so that no wall clock can expire data early.

## The edges

- [The gateway](gateway.md): what it can promise a shipper that only knows how to retry or drop.
- [The gateway's limits](gateway-limits.md): one deadline, a share for each token, and no trust in browsers.
- [Slips](slips.md): units, dry runs, a cursor behind a pipe, and lines that aren't records.
- [Python](python.md): a Rust client in a process that forks and expects Ctrl-C.
- [What those two cost](edge-costs.md), beside the Rust client.
- [TLS and tokens](tls-and-tokens.md): certificates name roles, and chunkservers check file tokens.
- [Fair shares of a node](fair-shares.md): connections, memory and work are counted against a token, and the largest holder gives way.
- [Sealing from the log](sealing-from-the-log.md): seals that wait together share one pass over it, and a short replica fetches only its end.
- [Sharing the leader](sharing-the-leader.md): a fair queue charges each request what it cost, and the Raft log pushes back.
- [50,000 clients](fifty-thousand-clients.md): 3 GB/s for ten minutes on 214 VMs, a leader swamped by moves, and a check that fell behind.
- [Crowds of clients](crowds-of-clients.md): what 12,000 secured clients cost, and why they connected to every coordinator.
- [Monitoring](monitoring.md): HTTP on a node's own port, and metrics that cost nothing until asked for.

## Testing and measuring

- [Proving upgrades](proving-upgrades.md): a killed cluster, golden layouts and a rolling test, each made with the previous release itself.
- [The simulator](simulator.md): why it is our own, and what it found.
- [Faults that never end, and a hostile client](standing-faults-and-hostile-clients.md), in the simulator.
- [A leader that is starved of CPU](starved-leader.md) hands over, by a measure that load can't lower.
- [Planting shortcuts](planting-shortcuts.md), to see that the checkers can fail.
- [Running the test suite](test-suite.md): build first, and then three lanes that share no cores. 27 minutes became 11.
- [Making faults from outside](making-faults-from-outside.md), since the binary has no switches for them.
- [The lab's blind spots](the-labs-blind-spots.md): hung disks, bad sectors, attackers, lost directory entries, and a limit on every stall.
- [Judging a history](judging-a-history.md) without trusting any server, and what the first runs found.
- [Faults on separate machines](faults-on-separate-machines.md), and hours of random ones.
- [The tail on separate machines](tail-on-separate-machines.md): the slowest VM makes it.
- [How long a machine's slow spells last](slow-spells.md), and what times that suggests for a detector.
- [Measuring load](measuring-load.md) in a way that can be put beside Kafka's and BookKeeper's.
- [An independent check](independent-check.md): four rounds of it, from the documents and the binaries alone.
- [Tracing the lab's stalls](tracing-the-labs-stalls.md): a limit on failovers for each address, a dead connection that outlived its partition, and copies that waited on a slow disk.
- [Checking a wide file](checking-wide-files.md): the old rules of order, lease by lease, and how a tail that misses a lease is caught.
- [One checker](one-checker.md) of what clients see, for the simulator, the lab and `bench`, and where each old rule went.
- [The limits that followed a failure](admitted-limits.md): which were bugs, which promises had no test, and which statements were false.
- Hunts for new bugs, with what was run and what was only read: [the store's log](hunt-store-log.md), [repair](hunt-repair.md), [readers](hunt-readers.md), [the coordinators](hunt-coordinators.md), [the transport](hunt-transport.md), and [the gateway and Python](hunt-gateway-and-python.md).
- [The runs at scale, after the fixes](last-runs-at-scale.md): 47 million chunks, 1,000 servers, spinning disks and storms of retries.
- [Replaced tests](replaced-tests.md): the fault tests that were themselves wrong, and whether the new ones are as strict.
- [Fuzzing](fuzzing.md): how long each target has run, what it reaches, and the three bugs that were found.
- [Rereading after a restart](rereading-after-a-restart.md): one piece on the drive at a time, and no scrubbing during a seal.
- [What the limits cost](cost-of-the-limits.md): alternating runs against `15503e8`.
- [One disk, with wide files](one-disk-with-wide-files.md): every workload of `scripts/bench` against `15503e8`, and what was slower.

## The code itself

- [The field's own words](names.md): the old words and the new, and one command in place of nine scripts.

## Bugs

Each bug has a file that says how it showed, what caused it, how it was fixed, which test shows it, and what the fix cost. The open ones are also in
[the README's known issues](../README.md#known-issues). The faults that the documents admitted at `be4587b` are judged apart: [losses](admitted-losses.md),
[wrong answers](admitted-wrong-answers.md), [the gateway's faults](admitted-gateway-faults.md), [hangs](admitted-hangs.md) and [attacks](admitted-attacks.md).

| Lost data | State | What happened |
|---|---|---|
| [L1](bug-L01-rot-taken-for-the-end.md) | Fixed | One rotten frame made a seal drop every later record |
| [L2](bug-L02-rot-in-the-last-group.md) | Fixed | One flipped bit in a log's last group lost that group in silence |
| [L3](bug-L03-late-changes.md) | Fixed | A resent or late change undid a later one |
| [L4](bug-L04-drained-with-the-last-copy.md) | Fixed | A server was called drained while it held the last copy |
| [L5](bug-L05-syslog-ng-drops-batches.md) | Fixed | The guide's syslog-ng configuration dropped whole batches |
| [L6](bug-L06-another-clusters-cursor.md) | Fixed | Another cluster's cursor was accepted |
| [L7](bug-L07-previews-left-records-out.md) | Fixed | `undelete`, `retention` and `mv` dropped records that they didn't ask about |
| [L8](bug-L08-disk-mounted-late.md) | Fixed | A disk that was mounted beneath a running server had its identity overwritten |
| [L9](bug-L09-init-through-one-address.md) | Fixed | `init` through one address started a second cluster, or a cluster of one |
| [L10](bug-L10-restore-over-running-coordinators.md) | Fixed | `restore` overwrote coordinators that had their data |
| [L100](bug-L100-giving-up-after-one-copy-is-forgotten.md) | Fixed | A frame could be given up just after one of two silent copies was forgotten |
| [L104](bug-L104-servers-newer-than-a-backup.md) | Fixed | A restore seals a lease short if its chunks are on servers that are newer than the backup, and down |
| [L108](bug-L108-a-copy-that-was-not-mended.md) | Fixed | A lease's copy missed frames that a returning disk had after a bad one |
| [L109](bug-L109-a-log-freed-with-no-inode-for-a-length.md) | Fixed | A disk with no room for a record freed the log that showed a replica's length |
| [L190](bug-L190-a-workers-thread-outlived-the-flush.md) | Fixed | A Python worker exited 0 without the records that one of its threads had queued |
| [L191](bug-L191-a-profiler-withdrew-a-record.md) | Fixed | Under a profiler, an exception withdrew a record whose `append` had returned |
| [L120](bug-L120-retention-passed-a-waiting-seal.md) | Fixed | Retention deleted records that a waiting seal kept readers from |
| [L180](bug-L180-an-offset-in-a-seals-gap.md) | Fixed | A read from an offset in the gap after a reopened seal dropped a resent record |
| [L11](bug-L11-backup-replaces-other-files.md) | Fixed | `backup` replaced another cluster's backup, a link or a device |
| [L12](bug-L12-restore-drops-earlier-records.md) | Fixed | A restore silently dropped records from before the backup |
| [L13](bug-L13-mv-into-a-missing-directory.md) | Fixed | `mv FILE /missing/` made a file |
| [L14](bug-L14-unsynced-bytes-at-a-start.md) | Fixed | A start trusted bytes that were never synced |
| [L15](bug-L15-demotion-shrinks-the-quorum.md) | Fixed | Demotion shrank five voters to two |
| [L16](bug-L16-newer-directories-put-back.md) | Fixed | Putting newer coordinator directories back destroyed them |
| [L17](bug-L17-short-replicas-as-sources.md) | Fixed | A chunk became unreadable although every frame was on some disk |
| [L18](bug-L18-known-damage-forgotten.md) | Fixed | Known damage was forgotten at a restart or a seal |
| [L19](bug-L19-last-replica-of-an-unsealed-lease.md) | Fixed | The only surviving replica of an unsealed lease was never copied |
| [L20](bug-L20-a-pause-gave-a-disk-to-its-clone.md) | Fixed | A short pause gave a server's disk to its stale clone |
| [L21](bug-L21-last-copy-waits-for-the-scrubber.md) | Fixed | Under a repair limit, a last copy waited minutes for the scrubber |
| [L22](bug-L22-two-replicas-on-one-server.md) | Fixed | Two replicas on one server were never repaired in a cluster of one rack |
| [L23](bug-L23-read-only-disks.md) | Fixed | Read-only disks were never copied from |
| [L24](bug-L24-scrubber-loses-its-place.md) | Fixed | A restart lost the scrubber's place |
| [L25](bug-L25-lone-coordinator-last-change.md) | Fixed | A lone coordinator dropped its last change after one flipped bit |
| [L26](bug-L26-zeros-in-the-last-group.md) | Fixed | A sector of the log's last group that turns to zeros lost that group in silence |
| [L27](bug-L27-last-second-of-a-newer-directory.md) | Fixed | A stale history replaced a change that was committed as the power failed |
| [L28](bug-L28-restore-and-moved-replicas.md) | Fixed | A restore didn't find an open lease's replicas once they had all moved |
| [L29](bug-L29-a-seal-from-one-old-image.md) | Fixed | Two empty disks and one old image are sealed short |
| [L30](bug-L30-giving-up-beside-an-old-image.md) | Fixed | Giving up on a frame beside an old image dropped the records after it |
| [L31](bug-L31-giving-up-on-a-hidden-end.md) | Fixed | Giving up on a chunk's hidden end dropped the lease's later chunks |
| [L32](bug-L32-a-replica-cut-between-frames.md) | Fixed | A last replica that was cut between two frames took the lease's later chunks with it |
| [L33](bug-L33-two-damages-in-the-last-group.md) | Fixed | Two damages in the log's last group passed for a torn write |
| [L38](bug-L38-excess-deleted-for-rotten-holders.md) | Fixed | An excess replica was deleted although its chunk's holders had all rotted |
| [L39](bug-L39-a-short-frame-between-bad-sectors.md) | Fixed | The copy of an unsealed lease lost a short frame between two bad sectors |
| [L40](bug-L40-a-last-chunk-cut-between-frames.md) | Fixed | A lease's last chunk that was cut between two frames was sealed short in silence |
| [L41](bug-L41-restarted-numbering.md) | Fixed, with an epoch | An equal batch from a shipper that restarts its numbering is dropped |
| [L45](bug-L45-a-table-mended-wrongly.md) | Fixed | A table of the log could be mended to a shorter extent |
| [L50](bug-L50-a-lease-copy-lacked-a-verified-frame.md) | Fixed | The copy of an unsealed lease lacked a frame that a replica had verified |
| [L51](bug-L51-a-lease-copy-was-listed-though-it-failed.md) | Fixed | The copy of an unsealed lease was listed though it had failed |
| [L52](bug-L52-two-histories-leapt-to-one-term.md) | Fixed | Two histories leapt to the same term if each coordinator had two names |
| [L54](bug-L54-a-segment-shorter-than-its-index.md) | Fixed | A segment that was shorter than its index lost its last frames in silence |
| [L55](bug-L55-two-old-images-and-an-erased-log.md) | Fixed, up to a stated limit | Two old images and an erased log are sealed short |
| [L60](bug-L60-a-vote-from-the-other-history.md) | Fixed | A coordinator's newer directory passed for a follower of a stale history |
| [L63](bug-L63-a-frame-that-a-copy-had.md) | Fixed | An operator was told to give up a frame that a copy of the lease had |
| [L64](bug-L64-giving-up-beside-a-silent-copy.md) | Fixed | A frame could be given up while a copy that had it was down |
| [L69](bug-L69-a-copy-and-a-source-that-rots.md) | Fixed | A source that rotted again either spoiled the copy of a lease, or never completed it |
| [L75](bug-L75-no-leap-beside-a-running-member.md) | Fixed | Two histories got one term if a member that was cut off kept running |
| [L77](bug-L77-a-segment-freed-before-its-lengths.md) | Fixed | A segment was freed though its replicas' lengths had failed to be recorded |
| [L87](bug-L87-giving-up-beside-a-copy-that-failed-to-answer.md) | Fixed | A frame could be given up while a copy that had it was up, but failed to answer |

| Wrong answers | State | What happened |
|---|---|---|
| [W1](bug-W01-trimming-to-a-cursor.md) | Fixed | A consumer that trimmed to its own cursor got records twice |
| [W2](bug-W02-flush-succeeds-for-refused-records.md) | Fixed | `flush` and `close` succeeded for records that were refused |
| [W3](bug-W03-fsck-called-unread-files-clean.md) | Fixed | `fsck` called files clean that it had found damaged, or couldn't read |
| [W4](bug-W04-the-only-copy.md) | Fixed | A reader that started in mid-file dropped a record's only remaining copy |
| [W5](bug-W05-gateway-false-statuses.md) | Fixed | The gateway said 200 for what it didn't store, and 401 for what it did |
| [W6](bug-W06-a-change-was-reported-as-failed.md) | Fixed | A change that was made was reported as failed |
| [W7](bug-W07-the-last-records.md) | Fixed | `tail -n` and `last=` gave old records once a file was wide |
| [W8](bug-W08-gateway-restart-reorders.md) | Fixed | A gateway's restart reordered one shipper's batches on a wide file |
| [W9](bug-W09-look-back-budgets.md) | Fixed | The limits on look-backs let repeats through |
| [W10](bug-W10-cursors-after-a-second-seal.md) | Fixed | A cursor repeated records after a second seal or damage |
| [W100](bug-W100-a-copy-hid-its-damage.md) | Fixed | A copy that still had a rotten frame took its replica off the list of damage |
| [W200](bug-W200-a-batch-that-is-put-back.md) | Fixed | A numbered batch that is cut off, retried and put back is stored twice |
| [W230](bug-W230-offsets-of-batches-that-share-a-pack.md) | Fixed | The gateway gave concurrent batches each other's offsets |
| [W240](bug-W240-a-replaced-topic-and-a-new-connection.md) | **Open** | A Kafka consumer that reconnects as its topic is replaced skips records |
| [W11](bug-W11-zeros-for-hidden-frames.md) | Fixed | A bad sector gave zeros and not an error |
| [W12](bug-W12-a-frame-in-a-payload.md) | Fixed | `cat --at` gave a record that nobody appended |
| [W13](bug-W13-planted-frames.md) | Fixed | A torn write could give a replica a frame that a client planted |
| [W14](bug-W14-false-end-after-old-images.md) | Fixed | Coordinators that all returned on old images gave a false end of file |
| [W15](bug-W15-a-repeat-after-three-losses.md) | Fixed | A cursor repeated a record after all three disks lost the end of a lease |
| [W16](bug-W16-a-resend-after-the-window.md) | Fixed | A consumer that trimmed to its cursor failed if a writer resent after two minutes |
| [W17](bug-W17-two-gateways.md) | Fixed | Two gateways didn't keep one shipper's batches in order on a wide file |
| [W18](bug-W18-a-repeat-of-a-lost-batch.md) | Fixed | A gateway took a batch for a repeat after its three replicas were lost |
| [W19](bug-W19-a-change-cut-short.md) | Fixed | A trim or a purge that a revocation cut short was reported as refused |
| [W20](bug-W20-ctrl-c-in-a-scan.md) | Fixed | `except Exception` around a scan swallowed Ctrl-C |
| [W21](bug-W21-false-end-with-three-servers-down.md) | Fixed, but for a proven limit | Coordinators on old images give a false end of file if the lost lease's servers are down too |
| [W22](bug-W22-a-frame-hidden-in-a-record.md) | Fixed | A frame that is hidden in a record was read once that record was given up on |
| [W23](bug-W23-damage-under-a-provisional-seal.md) | Fixed | A reader gave up on a first copy that a silent replica might still have |
| [W24](bug-W24-order-after-giving-up.md) | Fixed | A resent copy of a record that was given up on was read out of order |
| [W25](bug-W25-a-record-at-a-given-up-offset.md) | Fixed | The simulator's checker took a void for a record |
| [W26](bug-W26-splits-that-span-a-loss.md) | Fixed | A job of splits could repeat a record that an open lease then lost |
| [W30](bug-W30-a-false-trimmed.md) | Fixed | `Trimmed` could be a false alarm on a wide file |
| [W31](bug-W31-status-of-a-filling-cluster.md) | Fixed | A filling cluster's `status` didn't mention space |
| [W32](bug-W32-a-repeat-after-accept-loss.md) | Fixed | A cursor repeated a record after a loss of history was accepted |
| [W33](bug-W33-a-retry-at-another-gateway.md) | Fixed | A numbered batch that is sent again to another gateway was stored twice |
| [W34](bug-W34-a-batch-held-after-its-503.md) | Fixed | A gateway appended a batch minutes after its 503, though it had sent none of it |
| [W35](bug-W35-the-rest-of-a-batch-came-late.md) | Fixed | The rest of a batch that got 503 came after the shipper's next batch |
| [W36](bug-W36-the-last-records-out-of-order.md) | Fixed | A reader of the last records gave a resent record out of order |
| [W37](bug-W37-a-trim-hid-a-forgotten-record.md) | Fixed | A reader of the last records gave a resent record out of order, after a trim took a record that it had forgotten |
| [W39](bug-W39-a-record-outlives-its-replica.md) | Fixed | A deleted replica came back as one that had lost its frames |
| [W40](bug-W40-a-batch-forgotten-early.md) | Fixed | A busy cluster forgot numbered batches within their ten minutes |
| [W49](bug-W49-the-last-records-fell-short.md) | Fixed | A read of the last records gave too few, with no error |
| [W50](bug-W50-a-cut-hid-a-forgotten-record.md) | Fixed | A reader of the last records gave a resent record out of order, after a seal cut a record that it had forgotten |
| [W51](bug-W51-a-cut-behind-a-forgotten-writer.md) | Fixed | A reader that had forgotten a writer repeated a record that an open lease then lost |
| [W52](bug-W52-the-last-records-counted-a-late-resend.md) | Fixed | The last records counted a resend that the reader then left out |
| [W53](bug-W53-a-follower-began-short.md) | Fixed | A follower of the last records began short, in silence |
| [W54](bug-W54-backward-numbers-in-the-last-records.md) | Fixed | A writer that numbered its resends backwards added to the last records |
| [W56](bug-W56-an-alarm-that-lapsed.md) | Fixed | The alarm for lost history ended when the chunkservers were stopped |
| [W57](bug-W57-a-loss-that-was-not-accepted.md) | Fixed | `accept-loss` could succeed without accepting anything |
| [W58](bug-W58-a-preview-from-an-unchecked-catalog.md) | Fixed | A preview was answered from a catalog that no chunkserver had checked |
| [W59](bug-W59-one-repair-was-many-copies.md) | Fixed | One damaged replica was mended many times over |
| [W61](bug-W61-an-interrupted-append.md) | Fixed | A Python `append` that is interrupted may have queued its record |
| [W62](bug-W62-a-stop-cuts-off-a-slow-consumer.md) | Fixed | A stopped `tail --cursor` gives up on a consumer that is still reading |
| [W73](bug-W73-changes-on-an-unchecked-history.md) | Fixed | Coordinators on old images took changes and revoked tokens until a chunkserver had reported |
| [W74](bug-W74-member-list-without-a-leader.md) | Fixed | A coordinator that found no leader listed the members for a revoked token |
| [W78](bug-W78-a-young-answer-was-evicted.md) | Fixed | A resent change was reported as refused, since its answer had been evicted at once |
| [W92](bug-W92-the-whole-file-lacked-its-first-record.md) | Fixed | A read of more records than the file had could leave out its first |
| [W96](bug-W96-a-trim-hid-a-lost-batch.md) | Fixed | A batch that a seal had lost was taken for a repeat once a trim had passed it |
| [W98](bug-W98-a-stopped-tail-and-a-pause.md) | Fixed | A stopped `tail --cursor` repeats records to a consumer that pauses for 2 s |

| Hangs and crashes | State | What happened |
|---|---|---|
| [H1](bug-H01-retries-buried-the-leader.md) | Fixed | After a short outage, clients' retries buried the leader |
| [H2](bug-H02-repair-loop-on-spinning-disks.md) | Fixed | On spinning disks, one server's absence set repair into a loop that didn't end |
| [H3](bug-H03-a-stale-follower-hid-the-leader.md) | Fixed | One follower that was out of touch hid a healthy leader |
| [H4](bug-H04-callers-knew-only-the-leader.md) | Fixed | Servers and clients that had met only the leader never found the next |
| [H5](bug-H05-memory-of-reads.md) | Fixed | A read held hundreds of times its size in memory |
| [H6](bug-H06-small-records-on-spinning-disks.md) | Fixed | Small records in the log of a spinning disk are slow to read and to repair |
| [H7](bug-H07-sealed-on-a-dead-disk.md) | Fixed | One dead disk in a burst left a file unreadable |
| [H8](bug-H08-bad-sector-with-no-data.md) | Fixed | One bad sector that held no data blocked a file |
| [H9](bug-H09-one-call-that-never-returns.md) | Fixed | A disk stayed healthy though one of its calls never returned |
| [H10](bug-H10-full-disk-stays-full.md) | Fixed | A full disk stayed full after its data was purged |
| [H106](bug-H106-a-needless-stop-after-a-second-seal.md) | Fixed | A reader that had forgotten writers stopped for no reason after a second seal |
| [H107](bug-H107-lost-frames-were-named-one-at-a-time.md) | Fixed | A seal named its lease's lost frames one at a time |
| [H11](bug-H11-a-dead-name-server-stopped-elections.md) | Fixed | One dead name server stopped elections |
| [H119](bug-H119-a-listing-looked-at-every-disk.md) | Fixed | Each `ListFiles` looked at every disk of the cluster, while heartbeats waited |
| [H12](bug-H12-callers-that-hung-up-kept-their-places.md) | Fixed | Callers that had hung up kept their places, and locked live ones out |
| [H124](bug-H124-a-disk-that-cannot-record-lengths.md) | Fixed | A disk that could never record a length seemed healthy, and never freed its log |
| [H125](bug-H125-a-copy-undid-a-give-up.md) | Fixed | A copy that was under way could undo an operator's giving up on a frame |
| [H126](bug-H126-p99-of-a-skewed-load.md) | **Open** | The scenario `wide/reshuffle` misses its p99, even before its reshuffle |
| [H13](bug-H13-a-dropped-connection-hung-a-writer.md) | Fixed | A writer hung when its lease moved to the connection for floods |
| [H134](bug-H134-a-needless-copy-at-a-leader-that-was-cut-off.md) | Fixed | A leader that was cut off or down while two others restarted keeps a needless copy |
| [H139](bug-H139-a-new-file-hid-an-overdue-sync.md) | Fixed | Creating a replica's file hid a disk's overdue sync, and appends waited for 15 s |
| [H14](bug-H14-a-primarys-memory-grew-with-its-leases.md) | Fixed | A primary's memory grew with its leases, past its limit |
| [H140](bug-H140-a-lease-on-a-stalled-disk.md) | Fixed | A new lease went to a stalled disk if that was the last of its rack |
| [H141](bug-H141-late-repair-after-an-election.md) | Fixed | After an election, repair outwaited a short grace period, and asked a dead holder first |
| [H15](bug-H15-wiped-coordinator-never-catches-up.md) | Fixed | A wiped coordinator never caught up under load |
| [H16](bug-H16-unelectable-member-blocks-elections.md) | Fixed | A member that could not be elected blocked every election |
| [H17](bug-H17-flood-fills-followers-logs.md) | Fixed | One client's flood held up seals when followers' logs filled |
| [H18](bug-H18-python-hangs-at-exit.md) | Fixed | A Python program hung at exit after a partial scan |
| [H19](bug-H19-old-images-stall-servers.md) | Fixed | Coordinators on old images stalled running servers, with no alarm |
| [H20](bug-H20-out-of-descriptors.md) | Fixed | A server that could open no file stalled its writers |
| [H21](bug-H21-forgotten-disk-works-again.md) | Fixed | A forgotten disk that worked again was not taken back if its server had another |
| [H22](bug-H22-runbooks-and-dev.md) | Fixed | Two runbooks could not be followed, and `dev` never returned after `member remove` |
| [H23](bug-H23-four-of-five-after-a-power-cut.md) | Fixed | Five coordinators stop together, four return, and there is no leader |
| [H24](bug-H24-starved-server-never-discards.md) | Fixed | A starved server never discarded a stale replica |
| [H25](bug-H25-torn-writes-that-pass-for-rot.md) | Fixed | Two rare torn writes passed for rot, so that a seal could wait for an operator |
| [H26](bug-H26-requests-for-leases-starved-in-the-window.md) | Fixed | Requests for leases starved in a client's window |
| [H27](bug-H27-a-paused-reader-held-the-window.md) | Fixed | A reader that wasn't being polled held up all of its client's calls |
| [H28](bug-H28-one-cut-link-stopped-three-servers.md) | Fixed | One cut link stopped the appends of a cluster with three servers |
| [H29](bug-H29-a-burst-of-opens.md) | Fixed | Recovery from a burst of opens had become several times slower |
| [H30](bug-H30-one-transfer-caused-the-next.md) | Fixed | One transfer of leadership caused the next |
| [H31](bug-H31-several-voids-in-one-chunk.md) | Fixed | A chunk with several voids could not be copied |
| [H32](bug-H32-two-unreadable-blocks.md) | **Partly open** | Two unreadable blocks after the log's last group hold up a seal |
| [H33](bug-H33-a-log-that-cannot-be-compacted.md) | **Partly open** | A full disk stays full if its log can't be compacted and another program takes the reserve |
| [H36](bug-H36-a-needless-copy-after-a-power-cut.md) | Fixed | An ordinary power cut could raise the alarm for a coordinator's copy |
| [H37](bug-H37-a-panic-hung-a-librarys-caller.md) | Fixed | A panic in a background task hung the library's caller |
| [H38](bug-H38-repair-and-scans-beside-appends.md) | **Partly open** | Repair and scans beside appends missed their limits on slow disks |
| [H39](bug-H39-a-replaced-file-came-back.md) | Fixed | A power cut could bring back, empty, a replica that a copy had replaced |
| [H42](bug-H42-the-scrubber-missed-its-interval.md) | Fixed | The scrubber could take longer than its interval |
| [H44](bug-H44-failovers-in-a-cold-start.md) | **Partly open** | A crowd's cold start causes failovers |
| [H45](bug-H45-a-starved-servers-excess-replicas.md) | Fixed | A starved server kept its excess replicas for minutes |
| [H46](bug-H46-a-chunk-after-a-hidden-tear.md) | Fixed | The chunk after a hidden torn write made a seal wait for an operator |
| [H47](bug-H47-no-inode-for-a-length.md) | Fixed | A disk that was out of inodes took no seal |
| [H48](bug-H48-a-scan-lost-a-signal.md) | Fixed | Opening a scan could cost an asyncio program a signal |
| [H50](bug-H50-a-seal-never-ended-on-slow-disks.md) | Fixed | A lease with a rotten frame was never sealed on slow disks |
| [H51](bug-H51-a-slow-disk-held-up-expiry.md) | Fixed | One slow disk held up all expiry |
| [H52](bug-H52-a-slow-lease-copy-held-up-the-others.md) | Fixed | A slow copy of one unsealed lease held up the copies of all others |
| [H53](bug-H53-newcomers-behind-a-flood.md) | Fixed | An overdue turn put newcomers behind a flood |
| [H54](bug-H54-p99-after-a-fault-at-high-load.md) | **Open** | After a server is lost at high load, appends' p99 can pass 50 ms |
| [H55](bug-H55-memory-in-a-forced-drain.md) | Fixed | A server whose log was full could take more than 512 MiB |
| [H56](bug-H56-two-candidates-in-one-term.md) | Fixed | Two candidates that stood together cost a second election |
| [H57](bug-H57-small-records-p99.md) | Fixed | Small records on slow disks have twice the p99 that they had |
| [H60](bug-H60-a-second-sync-beside-scans.md) | **Open** | A commit group's second sync slows appends beside scans |
| [H61](bug-H61-a-power-cut-in-a-long-table.md) | Fixed | A power cut in the middle of a long table passed for damage |
| [H62](bug-H62-a-failed-copy-and-a-recorded-length.md) | Fixed | A failed copy that a power cut brought back was taken for damaged |
| [H63](bug-H63-an-erased-log-beside-a-lost-disk.md) | **Open** | An erased log beside a second lost disk holds up a seal |
| [H64](bug-H64-a-follower-stopped-at-a-slow-seal.md) | Fixed | A follower from the end stopped with `OutOfOrder` because a seal was slow |
| [H65](bug-H65-ctrl-c-took-a-wake-up-descriptor.md) | Fixed | Ctrl-C as a scan was opened could cost a program its wake-up descriptor |
| [H66](bug-H66-a-fifth-member-stopped-the-cluster.md) | Fixed | Adding a fifth coordinator could stop the cluster |
| [H67](bug-H67-every-member-replaced-at-once.md) | Fixed | A client was left behind if every coordinator was replaced within seconds |
| [H68](bug-H68-clients-that-started-first.md) | Fixed | Clients failed at once if they started before the chunkservers |
| [H69](bug-H69-a-deleted-directory-of-lengths.md) | Fixed | A disk whose `lengths/` directory was deleted failed until a restart |
| [H70](bug-H70-no-inode-for-a-missing-file.md) | Fixed | A disk with no free inode couldn't start if a replica's file had gone |
| [H71](bug-H71-starved-in-a-crowd.md) | Fixed | One slow turn left a principal behind all the work of a crowd |
| [H72](bug-H72-starved-by-light-users.md) | Fixed | A stream of light users kept a heavier one waiting |
| [H73](bug-H73-a-cut-in-a-handshake.md) | Fixed | A cut in the middle of a handshake stalled a writer for 5.8 s |
| [H76](bug-H76-zeros-at-the-end-of-one-log.md) | Fixed | Zeros at the end of one disk's log held up a seal, though the other two were sound |
| [H82](bug-H82-a-starved-server-that-keeps-going-missing.md) | Fixed | A starved server that kept missing heartbeats kept its excess replicas |
| [H170](bug-H170-failovers-starve-raft.md) | Fixed | A leader that was behind with failovers blamed sound servers, and lost its quorum |
| [H86](bug-H86-a-slow-disk-lengthened-maintenance.md) | Fixed | A slow disk lengthened other servers' maintenance windows |
| [H90](bug-H90-a-signal-on-another-thread.md) | Fixed | Opening a scan can cost an asyncio program a signal that another thread takes |
| [H150](bug-H150-two-servers-with-one-address.md) | Fixed | Two servers with one address kept replacing each other |
| [H190](bug-H190-erasing-panicked-a-full-disk.md) | Fixed | Erasing a segment could panic the server of a full disk |
| [H191](bug-H191-a-moved-volume-taken-for-a-copy.md) | Fixed | A volume that moved with its address was taken for a copy |
| [H230](bug-H230-a-refused-record-leaves-its-file.md) | Open | With small chunks, a first record that is too large leaves an empty file |
| [H231](bug-H231-a-spinning-disk-taken-for-flash.md) | Fixed | A spinning disk can be taken for flash |
| [H210](bug-H210-a-copy-whose-reply-was-lost.md) | Fixed | A seal waited for a frame that an unlisted copy had |
| [H180](bug-H180-a-server-that-boots-and-dies.md) | Fixed | A server that booted after a power cut and died again left its files waiting for an operator |
| [H91](bug-H91-a-stop-stuck-on-its-last-words.md) | Fixed | A stopped `tail --cursor` never ended if its stderr was stuck too |
| [H93](bug-H93-a-deleted-quarantine.md) | Fixed | Disks whose `quarantine/` directory was deleted kept failing, and appends stopped |
| [H94](bug-H94-a-seal-waited-for-an-unnamed-disk.md) | Fixed | A seal waited for a missing disk, and its alarm named only servers that were up |
| [H98](bug-H98-requests-larger-than-their-charge.md) | Fixed | A waiting request held up to 18 times the memory that it was charged for |

| Security | State | What happened |
|---|---|---|
| [X1](bug-X01-ended-tokens.md) | Fixed | A revoked or expired token still acted |
| [X2](bug-X02-floods-from-strangers.md) | Fixed | Anyone who could reach a port could cause elections and failovers |
| [X3](bug-X03-token-prompt-in-plain-http.md) | Fixed | A secured coordinator asked a browser for a token over plain HTTP |
| [X4](bug-X04-a-forged-cursor.md) | Fixed | A forged cursor aborted the gateway |
| [X5](bug-X05-tails-exhaust-a-gateway.md) | Fixed | One token's tails exhausted a gateway's memory |
| [X6](bug-X06-sessions-by-token-id.md) | Fixed | A gateway without credentials gave a token's session to anyone who knew its id |
| [X7](bug-X07-removed-coordinator-takes-tokens.md) | Fixed | A removed coordinator still served a revoked token |
| [X8](bug-X08-a-token-fills-the-disks.md) | Fixed | One token can fill every disk |
| [X9](bug-X09-floods-keep-new-connections-out.md) | Fixed | A flood from a node's own address, or from thousands, keeps its new connections out |
| [X10](bug-X10-a-flood-of-challenges.md) | **Partly open** | A sustained flood of new connections still delays nodes' and operators' own |
| [X11](bug-X11-backward-numbers.md) | **Partly open** | A writer that numbers its records backwards can stop readers |
| [X14](bug-X14-member-list-for-a-revoked-token.md) | Fixed | A removed coordinator listed the members for a revoked token |
| [X26](bug-X26-a-token-uses-up-a-files-indices.md) | Fixed | One token can use up the chunk indices of a file that it shares |
