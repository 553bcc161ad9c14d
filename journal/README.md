# The journal

A file for each key decision: the problem, the options with their numbers, what went wrong, and the choice. Many figures were
taken on a busy machine, and say so. [docs/](../docs/README.md) describes what was built. Where an older entry cites a row of `docs/promises.md`, it means the numbering that the page had in 0.1.0.

## Leases and failover

- [How servers learn of leases](how-servers-learn-of-leases.md): only through views, so a late grant can't revive a sealed lease.
- [Incremental heartbeats](incremental-heartbeats.md): a reply gives only what has changed, so a new lease costs the same with 20,000 open.
- [The lease manager](lease-manager.md): a lease's life as a state machine, which leases a writer is offered, and why lying gains it nothing.
- [Sealing again needs a fence](sealing-again-needs-a-fence.md): a flaw in S13, which the model found.
- [Sealing from slow disks and bad sectors](sealing-from-disks.md): one scan a replica, and a read error is silence until an operator says otherwise.
- [Knowing an old image](knowing-an-old-image.md): each disk keeps raising a stamp, and the catalog is its witness.
- [Waiting for every disk](waiting-for-every-disk.md): why no timer ends a seal by default, and how a kill is told from a clone.
- [Sealing without the third disk](sealing-without-the-third-disk.md): what a site's power cut needs, and what the model said about that disk's return.
- [Keepers of the commit mark](keepers.md): a design that seals beside two dead servers and hides nothing, with its model, its measured cost and a plan.
- [Reopening a seal](reopening-a-seal.md): a late disk's frames go back in place, whether or not they prove a commit, and readers catch up.
- [Seals that never change](seals-that-never-change.md): late frames go to a new file, a mark is raised only where two losses can't undo that, and a loss is one range.
- [The main job under faults](the-main-job-under-faults.md): every reader of real logs, and writers' stalls and followers' lag beside those of 0.3.0.
- [Finalizing seals as a state machine](finalizing-seals-as-a-state-machine.md): the order of seals, and a fifth of the log entries after a server's death.
- [Stalled logs and refused threads](stalled-logs-and-refused-threads.md): a node logs through a queue, and keeps eight threads in reserve.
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
- [Where a kill's time goes](where-a-kill-goes.md): the kernel's teardown of the process, and nine syncs that became six.
- [Pacing failovers](pacing-failovers.md): writers go first at a rack's death, and the rest take as many turns as the leader has room for. A stopping server's hand-overs do too.
- [Failing leases over together](failing-over-together.md): thousands of leases share a few log entries and calls, and the leader's periodic work at 48,000 disks.
- [Rotation interval](rotation-interval.md): a lease stayed put for a minute, and now for a tenth of its file's retention.
- [Moving fewer leases](moving-fewer-leases.md): a lease moves only for lasting slowness, a new leader announces none again, and a quiet file may keep its own.
- [Changing leases between two records](between-two-records.md): the round trips that a writer with few records no longer makes.
- [Keeping every server's link from filling](even-links.md): how luck doubled a server's load.
- [The leader's descriptors](the-leaders-descriptors.md): what they are, and why 144 servers need over 600.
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
- [Sharing the Kafka port's memory](sharing-the-kafka-ports-memory.md): one window for the consumers that have caught up, and read-ahead that is dropped on demand.
- [Compacted topics, and what else Kafka's ecosystem needed](compacted-topics.md): a policy that keeps everything, and each mismatch with Kafka.
- [Topics that end, and groups that stay](topics-that-end.md): the refusal to move a topic, the stop at old offsets, claims on groups, and the runs beside Kafka.
- [Producer ids that belong to a token](producer-ids-that-belong-to-a-token.md): no search of other tokens or moved files, `token renew`, and a full table that forgets nobody.
- [Times that are ahead](times-that-are-ahead.md): writers log their lead over the cluster's clock, and searches begin that much earlier.
- [A group's offset, from one rule](a-groups-offset-in-one-rule.md): what a move records, a model of every short history, and telling a reset from a stale consumer.
- [An hour with eight real Kafka clients](real-kafka-clients.md): the fault matrix, a batch that waited at a paused gateway, and `latest` during an outage.
- [Fencing relayed requests](fencing-relayed-requests.md): a date, a deadline and a sender keep an abandoned request from acting later, and two cases have no fix.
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
- [The peers' first figures](peers-first-figures.md): Kafka, BookKeeper and HDFS, in bursts.
- [Performance before 0.4.0](performance-before-0.4.0.md): the first minutes on a disk and on tmpfs, and every figure that the present report left out.
- [Performance while 0.2.0 was being built](performance-during-0.2.0.md): the first sustained rates, lines of text and Kafka's own tools.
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
- [Stopping an `append`](stopping-an-append.md): every byte is stored, left in the pipe or named in an error.
- [Failing an appender](failing-an-appender.md): no record follows a gap, and a Python program can't exit 0 with records unsent.
- [JSON batches and refusals](json-batches-and-refusals.md): what ordinary shippers and proxies need of the gateway.
- [Judging duplicates once](judging-duplicates-once.md): the leader searches for a resend's first copy, and the catalog keeps the verdict for every reader.
- [Readers keep only a position](readers-keep-only-a-position.md): they obey verdicts, and get nothing that a seal can cut.
- [Windows for resends](windows-for-resends.md): a resend is stored only while its evidence is safe, and a later writer asks the leader.
- [Duplicates](duplicates.md): a reader looks back, and a cursor carries what a look-back can't find.
- [Reading by time](reading-by-time.md): a time resolves to a cursor that no later append or seal can move.
- [One start for a reader](one-start-for-a-reader.md): the moment of asking fixes it, by commit marks if they come at once, and otherwise by stamps.
- [Reading packs, and reading by number](reading-packs-and-numbers.md): unpack last, judge resends a record at a time, and take every offset for passed.
- [Tails that fall behind](tails-that-fall-behind.md): one connection was the limit, so a follower reads from the least busy replica.
- [Wire encoding](wire-encoding.md): plain Rust types in place of protobuf, and records framed once.
- [The frame's header](frame-header.md): 48 bytes, with room for positions, packs and compression.
- [Packs](packs.md): how large they are, why awaiting an acknowledgement closes one, and what a record costs.
- [The table of files](file-table.md): a rush of connections that stalled in the kernel.
- [One sync for each group](one-sync-for-each-group.md): recycled segments, whose old sectors are known by their checksums.
- [The cost of a batch](the-cost-of-a-batch.md): hash tables, and a profile with no peak.
- [Working in turns](turns.md): under a crowd a server sleeps between steps, and short batches share a message.
- [The engine benchmark](the-engine-benchmark.md): whole minutes on tmpfs and twelve cores, beside 0.3.0, BookKeeper and Kafka.
- [The engine's limit](engine.md): where a record's CPU goes beside the skeleton's, and what followers with no task, huge pages and shorter turns gained.
- [The bulk path](the-bulk-path.md): the copies and checksums of each byte, what link-time optimisation gained, and why sending without a copy lost.
- [What a server spends on waking threads](wake-ups.md), and why small records were slower.
- [Lone records again](lone-records.md): a third try at small records and at a lone append, which gained nothing on a quiet machine.
- [Lone records, a fourth time](a-step-at-a-time.md): what bounds them, applying inputs in the disk's step, and Kafka's producer on tmpfs.
- [How fast one client appends lines](one-clients-lines.md), by each interface.
- [Sharing a spinning disk](sharing-a-busy-drive.md): commit groups and the drain take turns, and a log on flash is drained a replica at a time.
- [Turns on a spinning disk](turns-on-a-spinning-disk.md): one short call between two groups, writing once, a pool of segments, and a design for names in the log.
- [Births in the log](births.md): a spinning disk syncs new replicas' names later, and a short call waits for a turn that an append can afford.
- [Turns by deadline](turns-by-deadline.md): a turn gets what the waiting appends have left, and copies are rationed on a busy slow disk.
- [One pass over a group](one-pass.md): parity and checksums together, why a growing log takes two writes, and the bytes written on flash.
- [Timing 0.4.0](timing-0.4.0.md): the final sitting, which a busy host half spoiled, and the first full runs on the disk.
- [Tuning the peers](tuning-the-peers.md): Kafka on twelve cores, BookKeeper for whole minutes, and why plain commands replaced the comparing script.
- [Comparing six systems in one sitting](one-sitting.md): being fair to BookKeeper, and what fits in an hour.
- [A sustained rate on flash](sustained-on-flash.md): spacing groups out, cleaning sooner, and a disk that throttles.
- [What limits the sustained rate](what-limits-the-sustained-rate.md): the first runs on the defaults, the disk's slow spells, and pauses that follow its load.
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
- [Admitted losses](admitted-losses.md): what became of each loss, and each wait for an operator, that the journal of 0.2.0 accepted.
- [A balanced panel](a-balanced-panel.md): how many witnesses a change needs, and why six servers keep three.
- [Witnesses](witnesses.md): chunkservers save the position of each change, so a rollback shows, and a majority can go on after a power cut.
- [Rereading the coordinator](rereading-the-coordinator.md): five faults that no seed had reached.

## Repair and retention

- [Catching up after a wait](catching-up-after-a-wait.md): retention runs late for as long as readers waited, and never stops.
- [Trims that change no answer](trims-that-change-no-answer.md): what a trim keeps for resends, for Kafka's log and for times.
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
- [Framing TLS records ourselves](tls-records.md): rustls makes the handshake and the keys, and no longer copies the data.
- [TLS and tokens](tls-and-tokens.md): certificates name roles, and chunkservers check file tokens.
- [Directories and S3](directories-and-s3.md): following a set of files, and sizing an object without reading it.
- [One ledger for a directory](one-ledger-for-a-directory.md): what a reader or a consumer of many files owes, and when it may forget one.
- [Certificates and the audit log](certificates-and-the-audit-log.md): a narrow `ca.pem`, a new authority in two rolls, and an abort at exit.
- [Fair shares of a node](fair-shares.md): connections, memory and work are counted against a token, and the largest holder gives way.
- [Sealing from the log](sealing-from-the-log.md): seals that wait together share one pass over it, and a short replica fetches only its end.
- [Sharing the leader](sharing-the-leader.md): a fair queue charges each request what it cost, and the Raft log pushes back.
- [50,000 clients](fifty-thousand-clients.md): 3 GB/s for ten minutes on 214 VMs, a leader swamped by moves, and a check that fell behind.
- [Guides](guides.md): a stalled client makes little more work than a healthy one, and a lease's servers answer its clients.
- [Where the time goes](where-the-time-goes.md) at full size: ten minutes at 3 GB/s, a p99 of 237 ms, and an attempt that collapsed.
- [Where it went before guides](where-the-time-went-before-guides.md): needless moves of leases, a storm of connections, and starved clients that feed their own overload.
- [The timers of a power cut](the-timers-of-a-power-cut.md): leases run out beside the other waits, and no evidence can replace those.
- [Restarting a large coordinator](restarting-a-large-coordinator.md): the fleet costs more than the table, which now stays packed, and 300 million chunks take 6.5 s.
- [Stays](stays.md): coordinators with no leader keep leases live, and how a leader learns of that.
- [The control plane on VMs](the-control-plane-on-vms.md): what 50,000 separate clients, quiet files and consumers did to real coordinators.
- [A server with its own disk](a-server-with-its-own-disk.md): what it sustains on VMs.
- [Overtaken followers](overtaken-followers.md): why that check reported lost records and two primaries, and what the lab reports now.
- [Three reports of the lab that suggested a loss](the-labs-reports-of-losses.md): a failover during the check, two dead servers of a lease, and a run with many moves.
- [Crowds of clients](crowds-of-clients.md): what 12,000 secured clients cost, and why they connected to every coordinator.
- [A collapse on VMs](a-collapse-on-vms.md): one primary had too many clients, and every late reply cost two handshakes. What a stalled client no longer sends.
- [Storms of handshakes](storms-of-handshakes.md): why a crowd kept connecting again, why a lease keeps its primary, and why idle polls are held at the leader.
- [Followers as fronts](followers-as-fronts.md): why clients no longer call the leader, and what an idle client still does.
- [Monitoring](monitoring.md): HTTP on a node's own port, and metrics that cost nothing until asked for.

## Testing and measuring

- [Proving upgrades](proving-upgrades.md): a killed cluster, golden layouts and a rolling test, each made with the previous release itself.
- [One running system](one-running-system.md): older clusters are migrated to level 2 when they start, and saved logs and disks hold the old rules to account.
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
- [Earlier verdicts](earlier-verdicts.md): each run of the check of the promises, and what it found.
- [Tracing the lab's stalls](tracing-the-labs-stalls.md): a limit on failovers for each address, a dead connection that outlived its partition, and copies that waited on a slow disk.
- [Checking a wide file](checking-wide-files.md): the old rules of order, lease by lease, and how a tail that misses a lease is caught.
- [One checker](one-checker.md) of what clients see, for the simulator, the lab and `bench`, and where each old rule went.
- [The limits that followed a failure](admitted-limits.md): which were bugs, which promises had no test, and which statements were false.
- [An hour of trying to break verdicts, seals and trims](an-hour-of-breaking.md), on real processes.
- Hunts for new bugs, with what was run and what was only read: [the store's log](hunt-store-log.md), [repair](hunt-repair.md), [readers](hunt-readers.md), [the coordinators](hunt-coordinators.md), [the transport](hunt-transport.md), and [the gateway and Python](hunt-gateway-and-python.md).
- [The runs at scale](runs-at-scale.md) and [on many machines](runs-on-many-machines.md): every run behind the performance report, and what should give way first.
- [The runs at scale, after the fixes](last-runs-at-scale.md): 47 million chunks, 1,000 servers, spinning disks and storms of retries.
- [Replaced tests](replaced-tests.md): the fault tests that were themselves wrong, and whether the new ones are as strict.
- [Fuzzing](fuzzing.md): how long each target has run, what it reaches, and the three bugs that were found.
- [Rereading after a restart](rereading-after-a-restart.md): one piece on the drive at a time, and no scrubbing during a seal.
- [What the limits cost](cost-of-the-limits.md): alternating runs against `15503e8`.
- [What the fixes of 0.5.0 cost](cost-of-the-0.5.0-fixes.md): alternating runs against 0.4.0 of the main job, a slow leader, a lone append and a kill.
- [One disk, with wide files](one-disk-with-wide-files.md): every workload of `scripts/bench` against `15503e8`, and what was slower.

## The code itself

- [The field's own words](names.md): the old words and the new, and one command in place of nine scripts.

## Cut from the manual

- [Rewriting the manual](rewriting-the-manual.md): one reader for each page, and what moved where.
- [The changes in full](changes-in-full.md): the long changelog.
- [How repair works](how-repair-works.md), [how a node is shared](sharing-a-node.md), and [the client's retries and edge cases](clients-in-detail.md).

## Bugs

[bugs/](bugs/README.md) has a file for each bug, whether it is open or fixed.
