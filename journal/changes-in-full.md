# The changes in full

These are the long lists of changes, with a line for every fix, as each stood shortly before its release. [The changelog](../CHANGELOG.md) has only the upgrade steps and what most users would notice.

## 0.4.0

### Upgrading

[Upgrade one node at a time](../docs/guide/operations.md#a-rolling-upgrade) from 0.3.0. Fixes that need a new format take effect at `tallyfs upgrade finalize`. Upgrade every client and gateway before that.

- This release opens all that 0.1.0 and 0.2.0 stored, but no longer runs beside them, or beside a cluster of 0.3.0 that was never finalized.
  **Upgrade step:** either finalize at 0.3.0 first, or [stop every node once](../docs/guide/operations.md#from-020-or-010). The second way raises the cluster to 0.3.0's level by itself, which can't be undone. Also take the steps under each release that you skip.
- A small cluster no longer misses lost history when one chunkserver goes back to an old image together with the coordinators. After most coordinators restart, it serves only once all its chunkservers but one have reported, or all of three or four.
  This applies with nine servers or fewer, or under four racks. **Upgrade step:** if such a cluster must come back by itself from a power cut with more of them dead, set `--third-disk-timeout`, provided that you never image its disks. Otherwise run the `server forget` that `status` prints.
- If an earlier release trimmed a resent record's first copy and kept the resend, consumers and Kafka groups that have yet to pass the resend now stop there. A Kafka client gets `INVALID_RECORD`, even in a new group, unless the topic was first used after the finalizing.
  **Upgrade step:** let them catch up first. Otherwise run the consumer once with `--allow-gaps`, or move the group to the `resume_at` in the gateway's log, which also gives the command that prints the records in between.
- `accept-loss` on a backup of 0.1.0 no longer needs `upgrade finalize` first.

### Readers and consumers

- `cat`, `tail`, `consume`, a GET, Python and Spark take [a directory or a pattern](../docs/guide/reading.md#directories-and-patterns), and a follower takes up new files. Spark gives small files a task between them.
  **Upgrade step:** a program that relied on the error for a directory, which was 409 over HTTP, should `stat` the path first.
- Once the upgrade is finalized, `gateway --s3` [serves files to S3's clients](../docs/guide/s3.md), read-only. `dev` takes one more port for that.
- `consume --dead-letter` [sets aside a record that always fails](../docs/guide/consumers.md#records-that-always-fail), and goes on.
- A directory's splits up to a time now have the files that were made while the call waited for that time.
- Hundreds of consumers share their commits' log entries, which adds up to 40 ms to a commit. A pool's idle workers no longer hold up their client's other calls after an election.
- The cluster decides once whether a resent record is a duplicate, and keeps that verdict for every reader. Old data is judged when it is first read. `status` names what has held a verdict up for over a minute.
- Readers obey the leader's verdict on each resent record, and keep only a position. No trim makes a reader, a consumer or a Kafka consumer repeat a record that was stored twice, and cursors no longer grow with writers.
- No reader is given a record that a second seal could cut. So followers wait at a failover until its seal is final, and `tail` and `tail -n` no longer imply `--allow-repeats`.
  **Upgrade step:** until you finalize, a cluster that has no third disk for a failed lease's last chunk needs `--allow-repeats` to read past it. Afterwards it needs that only for the last records of a dead primary, until that server returns or is forgotten.
- Old cursors and receipts still work. A cursor that was given a record which a seal then cut fails once with `MayRepeat`, and one that predates a reopened seal behind it with `Missed`. **Upgrade step:** make that read once with `--allow-repeats`.
- Native readers no longer drop a batch that a forgotten Kafka producer stored again, just as Kafka's consumers never did.
- In Rust, `ReadOptions::hold_back_for` and `resumes`, `Config::remembered_writers` and `cursor_writers`, `Reader::is_catching_up` and `Error::CutBeforeStop` are gone. **Upgrade step:** delete their uses.

### Writers

- Clients [call followers](../crates/client/README.md#calling-coordinators), and close idle connections, so the leader's limit on open files no longer limits their number. **Upgrade step:** give each client the addresses of all the coordinators, so that clients spread over them.
- Once the upgrade is finalized, writers learn of new leases from their own chunkservers, and renew their file tokens there. So neither costs the leader more with more clients.
- An appender compresses its full packs on other threads, so one stream of text is appended about half as fast again.
- A crowd of clients that starts at once no longer keeps connecting again. A coordinator that is out of connections closes idle clients' first, and has further clients wait where it refused them.
- Once the upgrade is finalized, a lease with many clients [keeps its primary](../docs/concepts.md#when-leases-move) where it can, and the followers and consumers of a quiet file cost the leader one request in 30 s.
- A client that is short of CPU, or whose servers are, no longer adds connections, reports and moves of leases to the overload.
- A lease [lasts for a tenth of its file's retention](../docs/concepts.md#how-long-a-lease-lasts), between 20 s and an hour, where it lasted for one to ten minutes. So writers change servers far less often.
  **Upgrade step:** on a wide file, `trim` and `tail -f --order offset` wait for open leases. If an hour is too long for those, give the file a retention, or follow it by number.
- Leases [move only for lasting slowness](../docs/concepts.md#when-leases-move), within a budget, so noisy hosts no longer keep writers changing servers. One file's narrowing no longer sets off that of the others.
- Once the upgrade is finalized, a file is also widened for a lease with over 4,000 appends a second, or over 1,000 clients.
- Once the upgrade is finalized, writers [go on through a restart of every coordinator](../docs/guide/coordinators.md#what-needs-no-operator), however long that takes. The chunk table can take under half of the memory, and loads sooner.
- After a power cut that kills a coordinator, leases run out while the others wait for it. `--old-images-tolerated 1` now also shortens that wait for four of five. **Upgrade step:** remove that option if you set it only for an upgrade from 0.1.0.
- Once the upgrade is finalized, a file whose writers come back after a pause [keeps its lease while idle](../docs/concepts.md#how-long-a-lease-lasts), so it has fewer short chunks and no wait for a grant.
- A new leader fails no idle lease over, and one that runs out of descriptors blames no server.
- Once the upgrade is finalized, a resend is stored only while its first copy can still be found. A later writer has the leader look for its records, and stores none twice.
  If a trim or a loss has taken the place where they may be, they fail as `Unknown`, with the new cause `Error::Untraceable`. **Upgrade step:** don't assume that a writer's acknowledged offsets rise, since a record that is found keeps its first offset. Readers still get its records in order.
- A numbered batch's retry across `repair give-up` appends only the records that are gone. If the file has lost records and been trimmed past the batch, it gets 409.
- A numbered batch gets 409 when nothing can show whether an earlier attempt was stored. **Upgrade step:** have shippers report a 409 and not retry it. After `accept-loss` they need a new epoch, and those that use none get 409 for ten minutes, so stop them for that long.

### Seals and losses

- `--allow-repeats` no longer passes lost or trimmed records, or packs that can't be decoded. The new `--allow-gaps` of `cat` and `tail` does, and so does `allow_gaps` in the gateway, Python, Spark and Rust. It implies allowing repeats, also passes a trim that has overtaken the reader, and names each range that it passes, as it now does for consumers. **Upgrade step:** wherever you allow repeats to get past `Lost`, `Leapt`, `WindowTrimmed` or such a pack, allow gaps instead. A program that reads the gateway's JSON must then expect lines `{"gap": TEXT}`, and one that reads another format must change to JSON to pass a gap after its first record.
- Once the upgrade is finalized, no seal is reopened. The records of a disk that returns late stay in its quarantine, and the file records a loss if they prove to have been committed. **Upgrade step:** bring back any disk that you expect to return before you finalize. Afterwards, [run the command that the alarm prints](../docs/guide/repair.md#records-that-a-disk-brings-back).
- Every `quarantine/late_…` file is now an alarm, so `status` and `fsck` exit 3. **Upgrade step:** first deal with any that `status` lists as a notice.
- `inspect --records-from` prints a replica's records as `append --format json` takes them.
- A seal that a reader or a writer is waiting for is finalized ahead of the others, and with no delay.
- When a death ends thousands of leases, writers no longer wait behind the failovers of idle and followed files.
- A lease that was granted to three servers which had just gone down no longer holds readers up, or counts as lost.
- Grace periods run on through elections though most servers are dead.
- The seals of a server that has lost its power no longer wait for it one after another, and they take far fewer of the coordinators' log entries.
- A slow disk with many expired chunks no longer holds up other files' retention and the trash for minutes.
- `Lost` gives the true end of a loss, and a read that starts anywhere in it fails. Once the upgrade is finalized, the numbers leap exactly where a record was lost, so the records before it keep their numbers.
- After a restore, a read between two times or from an offset fails with `Lost` if the lost history may have had some of its records, where it gave the rest in silence. **Upgrade step:** allow gaps in such a read. A program that resumes from offsets must do so until it has had a record from after the restore.
- A read by number, or a consumer's move to a number, fails with `Lost` if it would cross a loss without coming to its leap. **Upgrade step:** a program that went on from a leap which 0.3.0 made, and reads by bare numbers, needs `--allow-gaps` or cursors until it has passed the loss.
- Once the upgrade is finalized, a new disk on a bare mount point begins drained, with an alarm, even if its server has a new address and none of its disks.
- `accept-loss` warns that Kafka groups which are younger than the backup are reset.

### Trims and times

- If a trim from before the finalizing may have moved a time, a read from or up to that time fails with `WindowTrimmed`. It used to miss or repeat a few seconds of records.
- A Kafka consumer that a trim of a wide file overtakes always gets `OFFSET_OUT_OF_RANGE`, and one on `earliest` no longer gets records again after that. The log starts above the highest trimmed offset.
  **Upgrade step:** the earliest offset of a wide file that has been trimmed may rise. Let its groups pass its last gap before you upgrade the gateways.
- Once the upgrade is finalized, a Kafka consumer gets `INVALID_RECORD` at each gap that a trim of an unsealed lease, or a forced one, leaves in a wide file. **Upgrade step:** after such a trim, move it to each `resume_at`, or trim past the gaps.
- Trims and retention keep about a lease more of a wide file, so that its Kafka log hides nothing that they were to keep. **Upgrade step:** allow for two more minutes of its appends on the disks.
- Once the upgrade is finalized, no trim or retention parts a resent record from its first copy, so none makes a reader stop with `OutOfOrder`, or gives Kafka's consumers a writer's records out of order.
  **Upgrade step:** `trim --before` may now wait for up to 15 s after a failover, and keep a chunk or two more, and more of a wide file. Add `--force` where it must cut at the offset whatever that loses.
- Once the upgrade is finalized, a trim no longer moves records between windows of time, or shifts a read that has only `--since` or `--until`.
- A follower by number from a wide file's end gets every record that is appended after its call began, and no older one, even if it is resumed from its cursor.
- Kafka's `latest` and `consumer seek --to-end` no longer skip what is appended while they wait for a seal, unless it is numbered before an older record.
- A new leader with a fast clock no longer dates records late.

### Kafka's topics and groups

- A partition ends after its last record, even if a failover has stored that one twice. A group that has read everything shows no lag, and a trim of the duplicates no longer puts it out of range. No client is sent a transaction's marker, so no release of librdkafka commits past unread records.
  **Upgrade step:** a program that seeks to offset 0 of a topic that has been made again, and polls until its position reaches the latest offset, now waits for that topic's first record if its client doesn't count empty batches in its position, as librdkafka doesn't. Seek to the beginning instead.
- `mv` refuses to move or replace a topic that has Kafka producers or groups, and `mv` and `rm` refuse to take one of a topic's several partitions. `--end-topic` overrides this once the upgrade is finalized, as do `end_topic=True` in Python and `Client::ending_topics` in Rust.
  **Upgrade step:** replace the rotation of a topic with a snapshot and retention. Or stop its producers, let its groups catch up, and give `--end-topic`.
- A consumer that hadn't read all of a topic which was moved or removed stops with `INVALID_RECORD`, where it went on in silence. A group that joins after a move gets `POLICY_VIOLATION`. So does one whose file has returned after another use of the file or the name, and one at offset 0 of a topic that was moved.
  **Upgrade step:** move such a consumer to the `resume_at` in the gateway's log, and have programs seek to the beginning instead of 0. Every offset but 0 of a topic that ended before the finalizing gets that error, so let consumers reach the present topic before you upgrade the gateways.
- A group that has never committed has no offset, so one that began on an empty topic no longer reads everything again at each restart.
  **Upgrade step:** a group on `latest` is now reset on an empty topic until its first commit, as on Kafka. Commit on assignment, or use `earliest`. Starts that were stored stay, so delete once any group that never commits and has one.
- Once the upgrade is finalized, adding or restarting a gateway takes no group from another. A gateway that is stopped first sends its groups' members on, so Sarama doesn't join again. **Upgrade step:** allow a gateway with a Kafka port 6 s to stop.
- After a restore, no topic that is first used afterwards takes offsets of the lost history.

### Kafka's ecosystem

- Distributed Connect, MirrorMaker 2 and stateful Streams jobs run, once the upgrade is finalized. A topic with `cleanup.policy=compact` keeps every record, whatever rules are above it, and frees no space. `stat` says so.
- A topic honours `max.message.bytes` and the limits on timestamps.
- DescribeLogDirs, DescribeAcls and the search for the highest timestamp are served, and the metadata shows three replicas.
- A Kafka consumer that is slow, frozen or far behind no longer holds up other consumers or producers, and consumers that have caught up share one copy of each record. A client that stalls for 3 s while others wait for memory is hung up on.
- `?last=N` and `tail -n` take no memory for each record, and a pool's batch ends at 80 MiB, however uneven the file's records are.
- A request that names many topics waits for the leader once, and not once for each.

### Kafka's producers

- A batch that times out is answered 2 s before its client would give up, so kafka-python goes on after a long outage.
- Acknowledgements have offsets after the start of a wide file's open lease has been trimmed.
- Before finalizing, a batch that was retried to a wide file is no longer acknowledged at an offset that readers pass, if a late disk puts its first copy back just then. The acknowledgement has no offset.
- `tallyfs token renew` gives a token a new secret and a new expiry under the same id, and `--retire` ends its older secrets. Running producers and groups carry on. `token list` shows such a token as `renewed` in between.
- An idempotent producer's id belongs to one token, and gets `CLUSTER_AUTHORIZATION_FAILED` under another. So a change of token can no longer store a batch twice. **Upgrade step:** use `token renew` where you gave a running producer a new token. Replace no producer's token between upgrading the first node and finalizing. Restart one that you point at another secured cluster too.
- A producer that has filled a file can produce to it under another name, and none of its records is taken for a retry. A retry is no longer looked for in the files that had its topic's name before. **Upgrade step:** move no topic between upgrading the first node and finalizing. Restart any producer that has filled a file which was moved before then.
- A crowd of producers no longer makes the cluster forget one that may still retry. **Upgrade step:** if over 500,000 idempotent producers begin in a day, counted once for each partition, lower the brokers' `producer.id.expiration.ms` with `kafka-configs`, or new ones will wait.
- A gateway that was paused or cut off no longer stores a waiting batch of a producer that isn't idempotent, which put a second copy after that producer's later records. Nor does it carry out a waiting DeleteRecords. It closes the connection, and the client retries.
- A producer that a partition doesn't know may begin in mid-sequence, as on Kafka. It used to get `OUT_OF_ORDER_SEQUENCE_NUMBER`, which is fatal to librdkafka.
- A search by time finds records whose timestamps are ahead of the cluster's clock, in a partition of any size.
- A topic's configs that only tune Kafka's storage, such as `segment.bytes`, are kept and shown. So a topic that MirrorMaker creates keeps its retention.
- Java's client now says that transactions are unsupported. **Upgrade step:** if your program looks for `TRANSACTIONAL_ID_AUTHORIZATION_FAILED`, look for `CLUSTER_AUTHORIZATION_FAILED`.

### Security

- A new cluster's `ca.pem` vouches only for its `--host` names, where it could vouch for any site.
  **Upgrade step:** make one with `tallyfs certify ca --authority keys/authority.pem --host NAME --out FILE`, and have browsers trust it in place of the old one. Make another whenever you certify a gateway under a name that it doesn't cover.
- `backup.pem` can only take backups, and a backup no longer holds the key that signs file tokens.
  **Upgrade step:** once the coordinators are upgraded, run `tallyfs certify backup`, and take `operator.pem` off the machine that takes backups. The new `tallyfs-backup.service` reads `/etc/tallyfs/backup.env`. Run `tallyfs token rotate-key` so that older backups hold no good key.
- A gateway [shows your own certificate](../docs/security.md#your-own-certificate-for-a-gateway) with `--tls-cert`, and reloads it.
- The authority [can be replaced](../docs/security.md#replacing-the-authority) while the cluster serves.
- Administrative actions are [logged with their token](../docs/security.md#the-audit-log).
- A secured command no longer sometimes aborts as it exits, and no process spends its first handshake on measuring the processor's jitter.

### Nodes

- A chunkserver that takes over 3,000 records a second from many writers works in turns of up to 1 ms, which saves CPU. There an append takes a few milliseconds longer, and a follower gets its records up to 12 ms later.
- An idle connection holds no buffer for reading, even with TLS, and TLS costs less CPU.
- A busy chunkserver keeps the memory that it has freed, within the same budget, and from Linux 6.1 moves its heap to huge pages.
- A chunkserver that is stopping hands its busiest leases over first, and stays for up to 12 s while the rest keep going, where it gave up after 3 s.
- A volume that moves to a new machine with its address is no longer taken for a clone.
- A node no longer stops when nobody reads its log. It drops lines once 8 MiB are waiting, and counts them in `dropped_log_lines_total`.
- A node no longer aborts when it may start no more threads. It goes on with eight that it keeps in reserve, and counts `refused_threads_total`.

### Disks

- A disk whose file system takes `O_DIRECT` but doesn't honour it, as ext4 does under fscrypt, is no longer treated as having direct IO. A server warns if transparent huge pages are off.
- A disk that fills just after its log has grown no longer waits 30 s before it frees space from the log.
- The metrics `disk_group_seconds`, `disk_group_wait_seconds` and `disk_group_writes_total` show [where an append waits for its disk](../docs/guide/monitoring.md).
- Appends to spinning disks wait far less, beside scans and repair too. Such a disk [writes most bytes once](../crates/store/README.md#writing-once), and once the upgrade is finalized it may keep a twentieth of its free space as a pool of empty segments.
- Flash no longer rewrites a segment because most of it has been removed. It waits until space is short, the disk is idle, or the removed records are an hour old.

### The command line

- `append` no longer drops lines that it has read when it gets Ctrl-C or SIGTERM. It stores them, says how far it got, and then ends by that signal.
- `append --format json` keeps a line's `"timestamp_ms"` or `"time"` as the producer's time, and refuses a value that isn't a time. **Upgrade step:** if your lines have a field of either name that means something else, rename it.
- `append --format json` takes every record that `cat` prints, including a Kafka producer's of over 1 MiB.
- `status`, its page and the metric `chunk_bytes` count the bytes of open chunks.
- A disk whose `identity` has rotted in its format number is no longer reported as needing a newer program.
- A Python `append` that raises has had no effect, even if a signal's handler used the appender first.
- An open with `create` that may have made its file fails as `Unknown`, which is status 5. **Upgrade step:** retry it as you would after any other failure, which is safe.

## 0.3.0

### Costs

In availability:

- A lease whose three servers have all stopped is sealed only once every disk has answered or been forgotten. Until then the file's readers get an error, and its Kafka producers wait. After all three have rebooted, the lease must also run out, which takes about 11 s. Record numbers leap after any such seal that lacks a disk.
- Changes and new leases need three of a panel of up to nine servers, or four in a large cluster. Restarted coordinators need all but two of it; see [what needs you](../docs/guide/coordinators.md#what-needs-you). A drain ends only once its server is off the panel. Until the upgrade is finalized, the panel is every server that isn't being drained.
- Beside a dead coordinator, a restart of the rest takes 25 s however long it has been dead.
- A disk stays closed while its log's device is missing or isn't mounted, or another device is mounted in its place. A disk that can't save its stamp takes no writes.
- A chunkserver's start waits until a coordinator answers if it takes a log off its disk, begins one on a new SSD, or finds a disk that is blank or can't be read.
- `/health` fails until a coordinator's promotion is committed, and for up to ten minutes while a chunkserver's disk is opening.
- Readers stop where the end of a lease was given up on, though nothing may be missing. `--allow-repeats` goes on. A reader that can't tell a Kafka retry from a new batch after a second seal stops too.
- Retention waits for a chunk whose servers are all down, and then gives readers up to five minutes. Each election starts that time afresh.
- `server drain --disk` refuses to leave fewer than three servers. `server drain --rack` fails at its end if a server has joined the rack.
- Until the upgrade is finalized, `fsck` fails if the trash may have chunks that are out of reach, and a purge fails for a path that was removed with a directory above it.

In availability, once finalized:

- After an election with most servers down, new windows of time can't be read until those are started or forgotten. While most clocks are over 10 s behind the cluster's time, reads by time fail. If the clocks are right, run the new `tallyfs repair set-time-back`.
- A trim of an unsealed lease with Kafka producers fails until its servers are started or forgotten. Beyond 500,000 recent producers, new ones wait.
- Idempotent Kafka producers wait while the last chunks of a file that was moved from their topic's name are out of reach.
- Retention waits until a seal is final, so a file keeps growing while its seal can't get three holders.
- DeleteRecords and a trim by age or size may keep the last two minutes of a lease that failed over. Use `trim --before` to cut there anyway. Behind a Kafka group, `trim --before` and DeleteRecords may keep a few minutes more.
- A forgotten disk loses its separate log. If it then works again, its server needs a restart to use it.

In time and space:

- A failover, a consumer's commit and a numbered batch each wait for two more syncs. A change waits for a sync on every working disk of its witnesses.
- A consumer that has caught up pays a round trip for each commit.
- Reading a wide file by number waits for witnesses while it is written, and once after an election. Resolving a time to a number may wait for a heartbeat.
- A primary decompresses each pack once, to check it.
- Listing a directory for a scan, splits or a Spark job passes over all the cluster's files. Each trigger of a Spark stream makes three small requests for each file.
- Kafka's port makes a look-up about every 10 s for each idle partition being read. A search by time fails after 60 s. A deletion or a full quota may show one retry later.
- A Kafka group's commits wait for up to 3 s at a gateway that has just started. Once finalized, each rebalance costs a log entry.
- Each change of a Kafka producer's token costs a hand-over of the partition's lease.
- Native records reach Kafka's consumers uncompressed, which takes more of the network. HTTP reads of packs over 4 MiB count against the gateway's `--memory`.
- A chunk keeps both its replicas and its pieces while it would otherwise need servers that are under maintenance.

### Fixed

[The journal](bugs/README.md) describes each bug, and [the known issues](../docs/known-issues.md) say what is left.

#### Seals and coordinators

- Fresh images, two clones or blank machines no longer hide acknowledged records, and a late server no longer adds records behind readers.
- A late disk's read error raises an alarm, and a reader fails if restored records were trimmed before it got them.
- Coordinators on old data no longer serve it when the servers that could show that are down, or have a disk that opens late. The alarm for lost history lasts until an operator ends it.
- Old images no longer give records the numbers of others, or reorder a wide file's numbers in silence.
- Any three of five coordinators elect a leader, since an absent one keeps its vote.
- A lease whose servers are all down runs out however often the leader changes. An overloaded leader makes less work for itself, and no lease is moved back and forth between stalled disks.
- An unreachable idle server is found as soon in a large cluster as in a small one. A server with a slow disk keeps its timeouts through a pause.
- Once finalized, a writer's late commit mark stops the readers of a seal that lacks records.
- Once finalized, a chunk whose primary sealed it alone and then died, or lost its disk or an unacknowledged frame, is readable again after 15 s with no operator.

#### Readers and clocks

- A read by number stops at a loss before the file's first stored record. One from a time, or of the last records, stops at any later loss, and skips nothing if it waits through a second seal.
- A reader that resumes within a lease's lost end is told, and so is `tail` of a loss before the first sound record.
- A window of time fails with `Lost` if a record that was given up on may be its first or last.
- A window no longer ends early while a primary is cut off, and its splits don't repeat a resend. A resend, a pad that was given up on, or a trim of 0.1.0's records no longer makes it miss records in silence.
- A read by number reports no false damage in a new chunk. Records that were put back reach it without another append, and without a false `MayRepeat`.
- A follower that starts while a seal waits no longer gives up, and [gets what is appended meanwhile](../docs/guide/reading.md).
- A cursor file doesn't pass output that lies unread in a socket, and `tail -f` ends when its reader leaves.
- Scans, splits and Spark jobs no longer miss a file that is renamed within their directory, or mix two snapshots of one name. A refused read of a snapshot says so at once.
- A clock's step forward that is undone no longer sticks in stamps, and earlier windows get their records back when every clock is put right.
- Once finalized, wrong clocks change no window that has been read, even if they are all wrong, and a clock's step doesn't end a server's maintenance.
- Once finalized, new consumers and readers by number stop at any loss, even of a record that had no number or after a trim of other records. `stat`, `ls` and `du` mark the figures that await a seal.

#### Consumers

- No commit passes records that have yet to be appended, and `consume` commits only a batch that its command has read.
- A lone consumer's released batch comes again. A pool's batch no longer sticks to a request that has ended, or to an interrupted `next`.
- A consumer's lag is 0 only if nothing is waiting and no trim has overtaken it. A refused `consumer seek --create` makes no consumer.
- The gateway streams a batch that is too large for its memory. A very late commit gets 410, and one for a removed file 404.
- Once finalized, a resent commit is confirmed though the batch or the name had changed hands, and a trim of committed records doesn't stop a consumer.

#### Kafka's producers

- A batch that may be stored gets `REQUEST_TIMED_OUT`, as do those behind it, so clients neither repeat records after an outage nor lose one after an `undelete`.
- A retry across a change of token is stored once, and a producer may use two tokens by turns. A revoked token gets errors that clients retry until its connection closes.
- An idempotent producer goes on after its topic is made again or a restore. KafkaJS's and aiokafka's recover from outages. A crowd in one chunk no longer makes the cluster forget one.
- A batch that is acknowledged after it has been trimmed gets a negative offset for every record. librdkafka used to report 0, 1, 2 and so on for all but the first.
- A gateway that is cut off sends librdkafka's producers elsewhere. Java's producer splits a batch of over 16 MiB uncompressed.
- Once finalized, a retry must have the stored batch's records, and is stored once even if `tallyfs mv` has taken its topic's file. A batch isn't taken for one that was sent to the file under another name.
- Once finalized, a producer goes on with a new token, a header's name may be any bytes, and a gateway that reaches no chunkserver sends its clients elsewhere.

#### Kafka's consumers and topics

- A gateway that was cut off or replaced no longer undoes a group's later commits. Sessions last while there is no leader, and a running group's offsets can't be deleted.
- A group that began on an empty partition skips nothing there. `consumer seek` holds with aiokafka and on trimmed wide topics, and a static member gets a topic that it adds.
- A consumer that starts at the earliest offset stops at an untrimmed loss, and a search by time fails if it would pass one.
- Consumers get all that a trim has left of a wide file, with gaps in its offsets. They get nothing that is appended to their file after a move, and idle ones delay no commits.
- High watermarks are confirmed. A search by time gives the right record even when it is slow, or among 0.1.0's records. Searches and DeleteRecords work while a topic grows, and just after.
- ListOffsets never answers for a file that has been moved away, and a topic that is moved beyond a token's path gives no error about authorization. A consumer reaches the end of an empty remade topic.
- librdkafka can parse the metadata of topics with short names, kafka-go gets no marker as a record, and KafkaJS recovers from a trim.
- A topic with one retention config no longer copies the other from its directory. Once finalized, a config that is left out or removed follows the directory. Until then it is set to no limit.
- Once finalized, a group outlives its gateway, keeps its place when its file returns to its name or a backup is restored under it, and begins at the start of an added or replaced partition.
- Once finalized, topics that are made or moved after a restore begin at offsets of about 10¹⁵, above those of lost ones.

#### The gateway, Python, Rust and Spark

- One odd log record no longer fails an OTLP request, older exporters' logs are stored, doubles in JSON are exact, and a large resource doesn't count against `--max-body` for each record. A request in protobuf gets its failure as a `Status`.
- A gateway with `--compression none` takes records of over 256 KiB in numbered batches, and compresses those batches.
- A delayed request for a producer's epoch no longer fences a later one, and part of a batch that got 503 no longer lands behind that gateway's later batches.
- A copy in JSON keeps Kafka's tombstones and timestamps.
- Python's `append` doesn't swallow Ctrl-C, has no effect if a slow signal handler raises, and isn't taken back when the source of `[*map(out.append, source)]` raises.
- A Ctrl-C that was caught no longer skips Python's flush at exit, and a `multiprocessing` worker always flushes. In a forked child, an appender follows a rename, and a look-up of a host name doesn't hang. Python gives a directory's totals.
- A Rust `Client`, with its appenders, readers and consumers, outlives the tokio runtime that first used it.
- A Spark stream follows a file that is rotated or moved, replays each batch as it was or fails, and refuses another cluster's checkpoint. It gets a wide file's records within seconds, and notices a second trim of one.
- Once finalized, a numbered batch's retry is stored once across a rotation, or a `repair give-up` of other batches. A Spark stream gets files that came and went between triggers, and a refused first record leaves no file.

#### Disks and repair

- A full XFS or ext4 disk frees space after a purge. A server starts without a disk that can't be opened, and with a full log device. An unreadable index or a freeze no longer keeps a log from moving.
- A disk of another cluster is left out with its log, and named in `status`. It no longer stops a server that has a disk of its own.
- A log whose device is away isn't taken for lost. `status` names a log device that is full or hangs, and a disk that hangs is noticed as quickly with a separate log as without one.
- `status` names a disk that didn't mount, except at 0.1.0's level, where it counts as replaced. Once finalized, nothing is stored on its bare mount point, unless `server resume --disk` names it.
- A chunkserver takes less memory for records of 16 to 128 KiB, for disks that have failed or been replaced, and with more than four disks. On an overloaded slow disk, long records no longer wait many times as long as short ones.
- Stuck repairs, a chunk with too few pieces, a busy disk, or a limit that was lowered no longer hold up other repair, scrubbing, drains or coding. A new server is given its share even if it is away at first.
- A coded chunk goes back to replicas if more than three of its pieces would have to share a rack, or if its file was removed and no server can take a lost piece. A drain doesn't wait for a removed file's pieces.
- Replicas from a short time without a coding rule are freed once the rule is back, even on full disks.
- `server maintain` doesn't clear a chunk's last holder to be stopped, and a chunk that is changing form stays readable through it. Appends use a server under maintenance before they stop.
- `repair give-up` changes nothing if its server is down or its disk is full, and records no loss for a frame that reads again. The error at a leap names a number that can be read.
- Once finalized, `repair give-up` lets a lease be sealed whose last acknowledged records can't be read in any of its logs. A disk that opens late gets the grace period.
- A coding job never ends on a draining disk. Once finalized, a copy or a piece that does is made again elsewhere, unless it may be its chunk's last, and a drain follows its disks to a new address or another server.

#### Backup and restore

- `backup` doesn't replace a backup of history that `accept-loss` gave up. Once finalized, it asks about the leases that were granted while it waited.
- A lease that was empty in the backup is sealed though its servers have been retired. A disk that was replaced since the backup no longer counts as a holder.
- A server isn't called drained while it has replicas, pieces or an unsealed lease's chunks that the restored catalog doesn't list, or is down while chunks are missing. Once finalized, such pieces are taken back with fewer than nine servers too.
- Servers at new addresses have the upgrade finalized again, and don't count as unknown. Once finalized, nor do servers that swapped addresses.
- Chunks that the lost history trimmed aren't called corrupt, and `status` prints the trim that ends the wait, but none while unknown servers may have the chunks. Once finalized, such a file can be trimmed again, and keeps the rest of its open lease.
- `mv` and `undelete` ask before they take a file from a suspended retention rule. A change to a topic's retention config is refused if it would put a suspended limit in force. Until finalizing, so is a `tallyfs retention` that repeats one.
- At 0.1.0's level, `accept-loss` no longer brings lifted retention rules and revoked tokens back into force.

#### Commands, retention and the trash

- `fsck` reports two replicas or pieces on one server, and `status` counts them at once. `fsck` gives no false report of chunks that are being moved or sealed. `inspect` exits 1 for a missing replica or an erased log.
- An alarm about a removed file advises no `trim` of its former path, and advised commands quote their paths. A lost lease's alarm names the snapshots that keep it, and advises a read that gets past resent records.
- `trash list PATH` shows what was removed with a directory above the path. `snapshot rm` asks first if a purge has yet to reach the snapshot's records.
- `du` shows what snapshots keep of removed files under SNAPSHOTS, a replaced disk's metrics keep their label, and a new quota stops a quiet file.
- Commands wait for a secured cluster that has just restarted, and `member` commands don't believe a removed coordinator.
- Once finalized, a purge and `du` cover what was removed with a directory above their path, and `fsck` reads the trash. `undelete` brings a file back with its old rules even if its directory has gone or been replaced.
- Once finalized, no trim takes a chunk whose Kafka producers are yet to be noted, or records that have come back and are yet to be numbered. A snapshot can't lack the records of a file that was moved in at the last moment.

#### Security

- A token with `read` can no longer take over a consumer or Kafka group that is another token's, whose token has ended, or that an administrator has prepared.
- No token can stall a gateway or fill its memory through Kafka's port, and a crowd of producers holds up only its own token's. A primary refuses a pack that no reader could decode.
- Strangers that fill a node's accept queue no longer keep other nodes and operators out, and several tokens together can't hold up the calls that a follower relays.
- No step back of a clock revives a revoked token. Once finalized, wrong clocks revive no expired one, and the leader neither makes nor expires a token by a time that most clocks haven't reached.
- Purged records no longer stay in a disk's `reserve`, or in its log after a stalled write. Once finalized, they don't stay in the separate log of a disk that was replaced or forgotten.

## 0.2.0, in short

### Fixed

- After a power cut, a majority of the coordinators elects a leader, and two disks seal a lease, with no operator. Records on a disk that returns later are put back.
- Coordinators on old images can't undo a confirmed change in silence. That costs each change two more syncs.
- A chunkserver's old image is noticed unless it is only seconds old. An unmounted disk no longer counts as replaced, and a clone no longer keeps a paused server's disk.
- Retention no longer deletes a lease that is waiting for its seal, and `trim --cursor` keeps what slow writers' resends need.
- A server's death no longer stalls a cluster that has thousands of open files.
- A server that its peers can't reach counts as down. Nodes cope with swapped IP addresses and stateful firewalls.
- Repair leaves room for appends, keeps chunks on their copysets, and waits for servers that boot one after another.
- A reader no longer hangs if `repair give-up` takes the records on both sides of its position.
- Purged records leave a busy disk's log after an hour or more.
- Python flushes its appenders at exit, and an `append` or a read that Ctrl-C interrupts has had no effect.

## 0.2.0

A cluster of 0.1.0 is upgraded one node at a time, and keeps its data. [The operations guide](../docs/guide/operations.md) has the commands. The fixes that need a new
format take effect at `tallyfs upgrade finalize`. Upgrade every client and gateway before that, since programs of 0.1.0 are refused afterwards.

### Upgrade steps

- Once the upgrade is finalized, a record whose acknowledgement nobody awaits is sent up to 20 ms later, with others. Offsets within a pack rise by one, so don't derive sizes from them. Retention and trims by size count compressed bytes, and so keep more records.
  A consumer may meet records of up to 1 MiB. A Rust program that lists every field of `AppendOptions` or `Config` needs `..Default::default()`.
- A chunkserver whose directories are all new, and that listens beyond loopback, needs `--rack`, or it exits 2. Without racks, a chunk's three replicas could all be on servers that fail together. Servers that have already joined keep working. Add `rack = "NAME"` to their configuration before you replace their disks; `rack = "default"` keeps things as they were.
- **A failed record now fails its appender**, in Rust and Python, so that no record follows a gap. A program that goes on appending after `Refused` or `Unknown` gets `AppenderFailed`, and must open a new appender instead.
  To keep its order on a wide file, give each the same `bucket` or `producer=`.
- Python's `mv` raises `Invalid` if a retention rule at the new path would drop records. Pass `allow_drop=True` where that is meant.
- The gateway refuses a body that is labelled `application/json` and isn't JSON, and makes a record of each value if there are several. Send `application/octet-stream` to store such a body whole.
- Runs of `tallyfs append` on one host now stay in order, and so share one lease of a wide file. Give parallel runs different `--producer` names to spread them.
- A script that restores a backup must follow `accept-loss` with `accept-loss --resume retention`, `--resume trash` and `--resume tokens`. Until then the old retention rules and trash delete nothing, and the old tokens are refused.
- If every chunkserver is destroyed and the coordinators restart, blank chunkservers no longer get the cluster going. Run `server forget` for each old one. All but the last exit 5.
- Once the upgrade is finalized, readers no longer pass an accepted loss in silence. After `accept-loss`, each older cursor fails once, and after `repair give-up`, so does every read that reaches the frame that was given up on. The error is `Lost`: exit 1, HTTP 410, or `tallyfs.Lost`. To go on, [make the same read with `--allow-repeats`](../docs/guide/reading.md#accepted-losses).
- After a power cut, a reader can give a record whose offset is below those that it has already given. A program that saves the last offset that it read should save the highest, or better, a cursor.

### Added

- Cold chunks can be [erasure coded](../docs/guide/coding.md) with `tallyfs coding PATH --after TIME`. They then take half the space, and survive the loss of any three servers. `locate`, `fsck` and `inspect` show their pieces.
- **[Kafka's clients](../docs/guide/kafka.md) write and read with only a new address.** `gateway --kafka` opens the port, and so does `dev`. It has idempotent producers, classic consumer groups, the calls that manage topics, and tokens over SASL.
- `server drain` and `server resume` take `--rack NAME`, and once the upgrade is finalized, `--disk ID`. A running server takes in an empty disk that is [mounted in the place of an old one](../docs/guide/operations.md#replacing-things).
- Once an upgrade is finalized, a busy disk [recycles its log's files](../crates/store/README.md#recycled-segments), so a commit group takes one sync and not two.
- Reads can go [by number](../docs/guide/reading.md#reading-by-number): `cat` and `tail` take `--order number`, `--from-number` and `--to-number`, and Python and the gateway take `from_number` and `to_number`.
- A lightly loaded chunkserver takes less CPU, since it runs on one thread until that is busy. It therefore has one network thread more than `--threads` says, unless that is 1.
- Python's `Appender.extend` appends every record of an iterable, faster than a loop of `append` does.
- [A data source for Spark](../docs/guide/spark.md), for batches and for streams.
- [`du`, and quotas on bytes](../docs/guide/space.md) for directories and tokens. Directories show their sizes in `ls -l`, the status page and the metrics. A new cluster limits each token to half of its capacity, and an upgrade adds no limit.
- `pip install` of the repository's root, or of its wheel, gives the `tallyfs` command too. `cargo xtask dist` also builds a tarball and a Debian package. `deploy/` has a Grafana dashboard.
- Scans and splits take a directory, and Python's `scan` takes `columns`.
- Readers give each record's `time`, `key` and `headers`, in Rust, Python, `cat --format json` and the gateway. The gateway compresses its replies with zstd or gzip if the request accepts that.
- [Reads by time](../docs/guide/reading.md#reading-by-time): `--since` and `--until` on `cat` and `tail`, `since=` and `until=` in Python and the gateway, and `Start::Time` and `Stop::Time` in Rust. Windows that meet give each record once.
- Writers [pack and compress](../docs/guide/client.md#packs) records by default, in Rust, Python, `append` and the gateway. Records may be 1 MiB, and have a key and headers. `stat` gives both the appended and the stored size.
- The gateway takes bodies in zstd and deflate, and [OpenTelemetry's logs](../docs/guide/gateway.md#opentelemetry).
- Spinning disks sustain a higher rate of appends, with shorter waits. On a disk where 48 or more files are being appended to at once, an append may wait up to 2 ms longer, so that more of them share a write.
- `chunkserver --log-dir` keeps the logs of a server's spinning disks [on one small SSD](../docs/guide/operations.md#a-log-on-an-ssd).
- **[Consumers and pools of workers](../docs/guide/consumers.md).** The cluster keeps a named place in a file, and any number of workers can share it: `tallyfs consume` and `tallyfs consumer`, `fs.consumer`, `Client::consumer` and `/v1/consumers`.
  Lag is in the metrics and on the status page, with two new alert rules. Use `consume` in place of `cat --cursor c | worker`, which skips what a failed worker had buffered.
- Every file's records have [numbers](../docs/protocol.md#numbers), in one order that all readers share, however wide the file is. Records of 0.1.0 get theirs at `upgrade finalize`, without being read. `stat` shows a file's first and next numbers.
- [Snapshots](../docs/guide/snapshots.md) of a file or a directory, with nothing copied, while appends go on: `tallyfs snapshot`, and `--snapshot NAME` for readers.
- On flash, each byte is written once: large records stay in the disk's log, and their replicas keep the name `.partial`. Removed records' space comes back at once on a disk that is idle or filling, and otherwise in about an hour. This begins when the upgrade is finalized.
- Spinning disks drain their logs from memory. A busy server takes up to 224 MiB more memory for that, and 72 MiB more for each disk beyond its fourth.
- `scripts/bench sustained` and `tallyfs bench --retain` measure the steady state, with followers and retention. Every benchmark reports the bytes that the disks wrote.
- Producers have epochs. A shipper that gets one from `POST /v1/producers/NAME` as it starts, and sends it as `Tallyfs-Epoch`, can restart its numbering without losing a batch, and fences its earlier runs.
- The gateway lists a directory at `GET /v1/files/DIRECTORY/`, and answers HAProxy's default health check. A quiet JSON tail gets its cursor again, or a space, every 20 s, so that proxies don't cut it.
- `tallyfs upgrade status` and `tallyfs upgrade finalize`. Until a cluster is finalized it sends and stores only what 0.1.0 reads, and afterwards programs of 0.1.0 are told to upgrade.
  `status`, the leader's metrics and the status page show the nodes' versions.
- A follower says when it has waited 5 s for a seal: `tail` on stderr, Python through `logging`, the gateway in its cursor lines and its log, and Rust through `Reader::seal_watch`.

### Fixed

- `fsck` reports a pack that can't be unpacked, and checks the chunks that only snapshots have.
- Once an upgrade is finalized, a dead server's leases are failed over together. With thousands of open files, one death could stall appends for 15 s and cost the leader its quorum. The files that clients are waiting for go first.
- After a power cut, appends no longer wait for their leases to run out while the restarted servers verify their open chunks.
- New servers are filled from disks that are full. Repair leaves a tenth of each disk for appends, except to save a last copy, so a drain needs that much more free space. Servers that boot one after another after a power cut no longer set off a copy of nearly every chunk.
- A crowd of clients no longer connects to every coordinator when it starts, or when a primary is slow. New certificates have P-256 keys, which make handshakes cheaper; old ones go on working.
- Rebalancing, drains and repair [keep chunks on the copysets](keeping-the-copysets.md). Before, growing a large cluster made it far likelier that many failures at once would lose a chunk.
- A server that was paused gets its disk back from a clone that started meanwhile ([L20](bugs/L20-a-pause-gave-a-disk-to-its-clone.md)). A second server with a running one's address is refused, with an alarm ([H150](bugs/H150-two-servers-with-one-address.md)).
- A busy or full disk rewrites the parts of its log that have purged records after an hour.
- Nodes ignore SIGHUP. "Permission denied" names the file. A cursor for a file that has been moved says where its unread records are.
- A Python program flushes its appenders as it exits, and exits with status 1 if records were lost without its knowledge.
- In Python, an `append` or `next(reader)` that raises `KeyboardInterrupt` has had no effect. Ctrl-C ends a stalled scan under asyncio too.
- The gateway no longer stores a JSON batch as one record if it has a byte-order mark or an object on each line. Its refusal of a large body reaches the sender, and an oversized append leaves no empty file.
- The guide's syslog-ng configuration missed lines if the log was rotated during an outage. Add its new `disk-buffer` line to yours.
- Nodes that restart on each other's IP addresses recover as soon as their names are right. That used to leave no leader, unsealed leases, or a false `disk-gone`. `status` names a coordinator that runs but takes no log entries.
- A server that sends heartbeats, but that no peer can move data to because of a firewall or a wrong MTU, counts as down. `status` names it and exits 3, it gets no leases, and its chunks are repaired after the grace period. There is a new alert, `TallyfsServerDown`.
- A leader that is behind allows for its own lateness, and no longer ends sound servers' leases because of it. A server that keeps missing its heartbeats has its excess replicas deleted.
- A name with several addresses works while the first is off or frozen. Idle connections send TCP keepalives, so a stateful firewall no longer forgets them and causes failovers.
- A node refuses every spelling of a wildcard address, such as `0:7410`, as the address that it advertises. Give such a node `--advertise`.
- Metrics' labels are escaped once, and not twice.
- Coordinators on old images can no longer undo a confirmed change, such as `retention --forever` or the revocation of a token, in silence. Four chunkservers witness each change, which costs it two more syncs. A change exits 5 if no chunkserver is up and fewer than four coordinators, or not all of three, have it.
  A change such as `mkdir` takes about 2 ms longer than in 0.1.0, and a new file's first append about 3 ms. The longest append when a primary is killed [was about 25 ms longer](witnesses.md#on-real-processes), and can pass 100 ms.
- A majority of the coordinators elects a leader after a power cut with no operator, once it has waited 25 s for the rest. A member that returns later with changes that were never confirmed keeps a copy of them, restarts and rejoins. A copy in `replaced-TIME/` is only a notice unless history is in doubt.
- Coordinators that may have lost history take no token, even for `status`, `/metrics` or `member list`, and change no members. The refusal has the alarm's text.
- After `accept-loss`, seals wait for servers that joined after the backup. `server forget --unknown` gives up on them.
- A disk that returns with records that a seal lacks has them [put back in their file](../crates/catalog/README.md#below-level-3), with no operator. A reader that had passed them gets them late, or the new error `Missed`.
- Retention no longer deletes a lease that is waiting for its seal, or the records behind it, and gives readers time to catch up afterwards ([L120](bugs/L120-retention-passed-a-waiting-seal.md)). It no longer cuts a failed-over lease in two, which could stop readers with `OutOfOrder`.
- `trim --cursor` keeps as much as the file's slowest writer needs, up to 61 minutes, and 22 minutes for a file that takes numbered batches. A late resend no longer stops the consumer ([W16](bugs/W16-a-resend-after-the-window.md)). A `--resend-window` under two minutes overrides that.
- After a power cut, a server that stays down no longer keeps its open files unreadable until `server forget`. The other two disks of each lease seal it after 15 s.
- A disk that returns on an old image is now known for one, unless the image is from the last few seconds. A lease that has only such images left waits with an alarm, where it was sealed short in silence. `repair give-up` ends the wait, and `repair status --json` marks it with `past_old_image`.
- A disk that isn't mounted no longer counts as replaced, even if `/etc/fstab` doesn't list it.

## 0.1.0 (commit `444491b`)

These are the changes since commit `be4587b`. They are all fixes, and [the journal](bugs/README.md) has a file for each bug.
Read [how to move across](#moving-from-be4587b) and [what may break a script](#what-may-break-a-script-or-a-program) first. [The costs](#what-the-fixes-cost), [the fixes](#fixed) and [the formats](#formats-and-protocol) follow.

### Moving from `be4587b`

**A cluster can't be upgraded in place.** Older nodes and clients can't connect to newer ones. Older directories and backups are refused and left as they are, and nothing converts them.
The same goes for those of any later commit that had another version, such as `c36d60f` and `9aaa8ef`. The directories of `49f3cdf` are read as they are, but all its nodes and clients must be replaced together.
Don't go back to it afterwards. It would open the directories, but can't read newer frames' tags, so `repair give-up` of a frame that has lost its header would give up the rest of the chunk too.

1. Start a new cluster on empty directories. If it is secured, make new credentials for it.
2. Stop the writers of a file, and let its consumers read to the end.
3. Copy the file, with the old program's `cat` and the new program's `append`. `tallyfs ls -R` lists the files.

   ```sh
   set -o pipefail
   old/tallyfs cat --cluster $OLD --format json $FILE | new/tallyfs append --cluster $NEW --format json $FILE
   ```

4. If that fails, remove the new file before you try again, or it will have some records twice.
5. Make the tokens, retention rules, limits on width and quotas again, and take a new backup. Keep the old directories until you have checked the copies.

The copy has the same records in the same order, but its offsets and writer ids are new. **So neither an old cursor nor an old offset can be used in the new cluster**, not even the offset that the refusal of an old cursor names.
Start each consumer at the end of the copy, before any writer appends to it.

We ran that command by hand, from `be4587b`, for a wide file and for binary records of up to 256 KiB, and compared every byte. No test in the suite runs an older program.

### What may break a script or a program

- **Replace any copy of the syslog-ng configuration** in [the gateway's guide](../docs/guide/gateway.md#syslog-ng). The old one dropped whole batches of long lines.
- A reader that can't tell whether a record is a repeat fails with `MayRepeat`. One that would give a record out of its writer's order fails with `OutOfOrder`. [`--allow-repeats`](../docs/guide/reading.md#duplicates) gets past both.
- `tail -n`, `last=` and `Start::Last` refuse a wide file if nobody can know which records are the newest, which is usual while the file is busy.
- `trim --cursor` keeps the two minutes of appends before the unread records, unless `--resend-window` says otherwise.
- Once one of an appender's records has failed, every later `flush` of that appender fails.
- A command that may have made its change exits 5, and not 1. A command that sets something fails if somebody else sets it to another value meanwhile.
- `init` must name every peer that the coordinators were started with, and `backup` replaces only an earlier backup of the same cluster.
- A gateway appends one producer's numbered batches to a file one at a time, so give each parallel worker a name of its own. It answers 411 to a POST that has neither a length nor chunks.
- While a secured cluster has no leader, `member list` needs `operator.pem`, and takes no token.
- After every coordinator has restarted, reads, changes and tokens wait until a chunkserver has reported. So start the chunkservers before you make a newly secured cluster's first token.
- `accept-loss` needs `--without-silent` after a restore from a backup that was taken while a lease's three servers were out of touch.
- It takes a second signal, more than 2 s after the first, to end `tail --cursor` or `cat --cursor` if their consumer is stuck. A parent that signals one and waits for it must read its pipe or close it.
- Coordinators and chunkservers need `/proc`.
- In Rust, changes to settings are sent with `Client::change`. In the client's `Config`, `look_back_free_bytes` is gone, `look_back_bytes_max` limits only readers that allow repeats, and `resend_window` and `cursor_writers` are new.

### What the fixes cost

- Appends are slower, by [the figures in performance.md](performance-until-0.1.0.md#what-the-fixes-since-be4587b-cost). A write of over 20 KiB to a disk's log takes two syncs, and every write has 4,096 bytes of parity.
- Each replica takes two inodes, where it took one. A disk that has run out of inodes may keep its log, and stay full, until its open replicas are sealed or a file is deleted.
- `tail -n`, `last=` and `Start::Last` read all their records before they give the first, and read them three times if they don't fit in memory.
- `repair give-up` is refused while a copy of the chunk fails to answer. If that copy has a bad sector at the same frame, its server has to be stopped and that disk forgotten first.
- A change to the namespace, a setting or a token takes one more sync at the leader.
- Three coordinators stall if one restarts while another is down, however long that one has been down. Five confirm nothing while three of them are out. Run five.
- Each MiB of a gateway's numbered batch takes two entries in the coordinators' log. A cluster that has had 500,000 such batches in ten minutes takes only 830 a second.

### Fixed

#### Seals, rot and lost disks

- One rotten frame no longer makes a seal drop the records after it. The seal takes the frame from another disk, or waits with an alarm. `repair give-up` then costs only that frame.
- A seal that waits for a lost frame also names those in its lease's later chunks, so that one `repair give-up` can take them all ([H107](bugs/H107-lost-frames-were-named-one-at-a-time.md)).
- A seal takes a frame from a copy of its lease if the frame has rotted on the lease's own disks, where it asked an operator to give that record up ([L63](bugs/L63-a-frame-that-a-copy-had.md)).
- A replica's file that has been cut between two records, or has gone, counts as damage and not as the end of its chunk. The copy of an unsealed lease keeps a short record between two bad sectors.
- A last replica whose file was cut between two frames, or is missing, no longer makes a seal drop the lease's later chunks. The seal waits with an alarm.
- A disk that fails to record its replicas' lengths keeps its log, and takes no appends, until it has ([L77](bugs/L77-a-segment-freed-before-its-lengths.md), [L109](bugs/L109-a-log-freed-with-no-inode-for-a-length.md), [H124](bugs/H124-a-disk-that-cannot-record-lengths.md)).
- Rot in both copies of the log's last table is mended, and a full disk compacts a log that has rot in it.
- A chunkserver's start tells a torn write from rot. A flipped bit in the log's last table loses nothing, a rotten last frame counts as damage, and a torn write is kept in quarantine.
- A start syncs what the last process wrote to replicas' files before it relies on those bytes.
- One bad sector in an unused part of the log no longer holds up a seal, and a read of bytes that a bad sector hides fails where it gave zeros.
- Just after a failover, a reader no longer fails with `MayRepeat`, or calls a frame damaged on every replica, while a replica that the seal hasn't heard from may have the frame. It waits.
- `repair give-up` never drops the records after the lost frame, never takes part of a payload for a frame, and no longer leaves a chunk with several lost frames uncopied.
- `repair give-up` is refused while a server that has a copy of the chunk is down ([L64](bugs/L64-giving-up-beside-a-silent-copy.md)), or fails to answer ([L87](bugs/L87-giving-up-beside-a-copy-that-failed-to-answer.md)). Forgetting one such server doesn't excuse the others ([L100](bugs/L100-giving-up-after-one-copy-is-forgotten.md)).
- `repair give-up --acknowledged` lets a seal go past a lost frame that is below a reported commit mark.
- After a seal with no live replica, the file goes on past the old lease's range, so no acknowledged offset is given out twice.
- What is left of a lease that can't be sealed is copied to other servers, and the seal uses those copies if the lease's own disks are then destroyed.
- The copy of an unsealed lease takes a frame that its first source had rotten from a replica that returns later.
- The copy of an unsealed lease with a rotten frame is made again if a passing fault broke it off, and a slow copy no longer holds up those of other leases.
- The copy of an unsealed lease is completed, and keeps its good frames, though its source rots again. It takes each frame that it lacks from any of the lease's disks that returns ([L69](bugs/L69-a-copy-and-a-source-that-rots.md), [L108](bugs/L108-a-copy-that-was-not-mended.md)).
- If a lease was sealed with none of its servers still running, and a disk later returns with more of it, that disk keeps those records in quarantine for good, and `status` reports them. A mount point that is only bound onto itself no longer counts as mounted.
- The metric `tallyfs_replicas_beyond_seal` and the alert `TallyfsRecordsBeyondSeal` tell of a disk that has come back with records that a seal lacks (L29).
- `status` and `fsck` exit 3 when such a disk's frames show that the seal has lost committed records (L29).
- If a writer is still appending when all three servers of its lease stop, old images and empty disks no longer have the lease sealed below what that writer was acknowledged. The seal waits, with an alarm (L29, L55).
- A chunkserver no longer takes a disk that `/etc/fstab` lists, and that isn't mounted, for a new and empty one.
- A disk that is mounted beneath a running chunkserver is never written to. The server reports a failed disk until it is restarted. Nor is one that is mounted beneath a running coordinator, whose catalog `init` used to overwrite. Both now need `/proc`.
- A copy of a disk no longer takes the disk's place when its server pauses, and the alarm no longer says which of the two directories to empty.
- A damaged replica is mended by one copy, where repair repeated it until the server's next heartbeat ([W59](bugs/W59-one-repair-was-many-copies.md)).
- A chunkserver remembers its damaged replicas across a restart and a seal, so `status` no longer turns healthy while a chunk is unreadable.
- A copy also takes frames from a replica that was removed as a holder for being short, so a chunk is mended whenever each frame is on some disk.
- A disk that fails while a file is taking appends quickly no longer becomes the only holder of its last chunk. If a chunk's only holder does fail, an alarm names the disk to forget.
- An excess replica is deleted only after a holder has read the chunk back. A chunk whose holders are all away is put together from incomplete replicas, and an unsealed lease's last replica is copied past its bad frames.

#### Readers, cursors and trims

- Another cluster's cursor or split is refused. It used to make a reader skip records, and a trim destroy them.
- A consumer that trims to its own cursor no longer gets records twice. `trim --cursor` now keeps the two minutes of appends before the unread records, which `--resend-window` changes.
- A reader that hasn't allowed repeats gets each record once, or the new error `MayRepeat`. `--allow-repeats` gets past that, and now also goes with `cat --cursor` and `tail`, and as `allow_repeats` with the gateway and Python.
- A reader that starts in mid-file no longer drops a record's only remaining copy.
- A cursor notices if a lease that it read while open is sealed without those records, and fails with `MayRepeat` rather than repeat one ([W15](bugs/W15-a-repeat-after-three-losses.md)).
- A cursor lists the sequence numbers of its last 32 writers (`Config::cursor_writers`), so their late resends no longer stop a consumer that trims. It is up to about 800 characters longer. Cursors without the list are still read ([W16](bugs/W16-a-resend-after-the-window.md)).
- A reader stops with `OutOfOrder` before a resent record whose first copy is gone, if it has given later records of that writer. Allowing repeats gets past it, and splits and Python's `scan` now can ([W24](bugs/W24-order-after-giving-up.md)).
- A reader of the last records no longer gives a resent record out of order after it has passed a frame that was given up on, or has forgotten a writer ([W36](bugs/W36-the-last-records-out-of-order.md), [W37](bugs/W37-a-trim-hid-a-forgotten-record.md)).
- A reader that looks for a resent record's first copy doesn't count a damaged frame as gone while its chunk has fewer than three holders ([W23](bugs/W23-damage-under-a-provisional-seal.md)).
- After `accept-loss`, a cursor stops with `MayRepeat` at a resend whose first copy may have been in the lost history, where it could repeat the record ([W32](bugs/W32-a-repeat-after-accept-loss.md)).
- A reader of a wide file no longer gets `Trimmed` when it has missed nothing ([W30](bugs/W30-a-false-trimmed.md)).
- A job of splits fails with `MayRepeat`, and no longer repeats a record, if a lease that was open when they were made then loses it.
- `tail -n`, `last=` and `Start::Last` give exactly that many records, though a second seal cuts some, or a writer numbers its records backwards (W53, W54, W92). They read them all before giving the first. A follower of over 8 MiB of them waits for their seals.
- `tail -f` waits for a slow seal where it could stop with `OutOfOrder`. Just after a failover, `tail -n` and `tail -f` no longer give too few records, or one out of order, without an error.
- `tail -n`, `last=` and `Start::Last` give a wide file's newest records, or refuse where nobody can know which those are. They used to give old ones. `tail -f` with no `-n` then starts at the end.
- `cat --at`, `read_at` and the gateway's `at` no longer give a frame that is hidden in a payload. They read the chunk from its start.
- A reader that has met more writers than it remembers no longer stops needlessly with `MayRepeat` after a second seal ([H106](bugs/H106-a-needless-stop-after-a-second-seal.md)).
- After Ctrl-C or SIGTERM, `tail --cursor` and `cat --cursor` wait for a consumer that is slow or has paused, until it has read their output or until a later signal. They used to exit 1 after 2 s, and repeat records on resuming (W62, W98). If the consumer is stuck, it now takes a second signal to end them. A stderr that is stuck no longer keeps them from exiting (H91).

#### Writers and commands

- `flush` and Python's `close` never succeed for a record that failed. Once a record has failed, every later flush of that appender fails, where only the first did.
- A change that may have been made is never reported as failed. The library gives `Unknown` if any attempt was in doubt, and a command that fails after making its change exits 5.
- A resent or late `retention`, `trim`, `width`, `quota`, `repair limit`, `server`, `member add` or `member remove` command no longer undoes a later one. A command fails if somebody else sets the same setting
  to another value while it runs, and `trim` drops no more than it counted. In Rust, send these messages with `Client::change`, since they are no longer requests of their own.
- `member forget`, `server forget`, `accept-loss`, `mkdir` and a create no longer take effect late over a state that their caller never saw. The first three have to be given again if an election falls within them.
- `undelete` of a directory asks before the rules beneath it drop records. `retention` and `mv` count appends that were made a moment ago, and records that would go once the open leases end.
- `server drain` waits for the unsealed leases and provisional seals that a server has a replica of, and says what they wait for. It used to call such a server drained.
  `server list`, the warning of `server forget` and the alarm for a server that is down count them too.
- `mv FILE /missing/` fails, and so does a rename of a file to such a path in Rust or Python. It used to make a file of that name. `undelete --to DIR/` puts the file in that directory.
- `fsck` follows a file that is renamed while it runs, and reports an open chunk whose primary doesn't answer. It used to call both clean.
- `status` says how many disks are out of space, before the whole cluster is ([W31](bugs/W31-status-of-a-filling-cluster.md)).
- `server list` no longer panics on a maintenance that ends after the year 9999.
- A panic in one of the client's background tasks reaches the Rust or Python caller, as a panic or as an unknown outcome. The caller used to wait for ever.
- A writer no longer hangs when a lease that is over a minute old moves to the second connection, which a client uses for files that are under backpressure.

#### The gateway

- The syslog-ng configuration in [the gateway's guide](../docs/guide/gateway.md#syslog-ng) dropped whole batches of long lines.
- A numbered batch is read once even if its retry goes to another gateway, or to one that has restarted ([W33](bugs/W33-a-retry-at-another-gateway.md)). No batch is forgotten within its ten minutes ([W40](bugs/W40-a-batch-forgotten-early.md)).
- A gateway appends a numbered batch again if the file has lost the first copy, and no longer appends it twice when it is sent again after a 503. The retry appends only what is missing.
- A numbered batch that a short seal has lost is appended again even if a trim has since passed it ([W96](bugs/W96-a-trim-hid-a-lost-batch.md)).
- A shipper's batches stay in order on a wide file, through any number of gateways and across their restarts. In Rust, `AppendOptions::bucket` gives several appenders that order.
- The gateway answers 411 to a POST without a length, 501 to a transfer coding other than `chunked`, and 503 where it gave a 4xx after appending part of a batch. It takes no batch for a repeat of one from before an `accept-loss`.
- A gateway's tail from an offset gets 410 at a resent record whose first copy has been trimmed or lost, as one from a cursor does. In Rust that is `ReadOptions::resumes`.
- After a failover, a gateway's `format=json` tail without `cursors` waits until the seal is finalized, unless it has `allow_repeats=true`. It used to go on after 10 s, and could then repeat records when it was resumed from an offset.

#### Python

- Python's `scan(cursor=…)` waits for a failover's seal to be finalized, so that the next scan repeats nothing.
- Ctrl-C during a Python scan raises `KeyboardInterrupt`, and ends a query that is waiting for the cluster on an engine's own threads.
- In Python, Ctrl-C in a scan raises `KeyboardInterrupt` under a debugger too, and a stalled scan ends after 5 s so that a program's own handler can run (W20). A scan that is read on the main thread can go on after Ctrl-C.
- Opening a scan in Python can no longer cost an asyncio program a signal that arrives at that moment ([H48](bugs/H48-a-scan-lost-a-signal.md)), and Ctrl-C at that moment can't cost it its wake-up descriptor ([H65](bugs/H65-ctrl-c-took-a-wake-up-descriptor.md)).
- From Python 3.11 on, a direct call of `append` that raises `KeyboardInterrupt` has queued nothing (W61).
- A Python program no longer hangs at exit after an engine has taken only part of a scan.

#### Coordinators, backups and restores

- In a cluster that has had many tokens, a resent change is no longer reported as refused though it was made ([W78](bugs/W78-a-young-answer-was-evicted.md)).
- The alarm for a lease that can't be sealed names a disk that is missing from its server, and the command that forgets it ([H94](bugs/H94-a-seal-waited-for-an-unnamed-disk.md)).
- `init` refuses unless it names every peer that the coordinators were started with. It could start a second cluster on a wiped member, or a cluster of one.
- `restore` can no longer overwrite coordinators that have their data, and newer directories that are put back one at a time are not destroyed.
- `backup` replaces only an earlier backup of the same cluster, and first waits for each lease to report what it has committed, for up to 15 s.
- After a restore, a lease whose disks lack records from before the backup raises an alarm. It was sealed short in silence.
- `accept-loss` refuses without `--without-silent`, and names the files, if a lease's servers were out of touch during the backup ([L104](bugs/L104-servers-newer-than-a-backup.md)).
- After a restore, a lease that was open gets its records back from whichever disks they have moved to. Its seal waits if more than two servers are down.
- A coordinator's newer directory that is put back beside a stale group is never overwritten. It stops, or keeps a copy in `replaced-TIME/`, which an alarm in `status` names.
- A coordinator whose newer directory is put back beside stale ones stops even if it holds only a snapshot. It could pass for their follower, and acknowledge entries that it didn't store.
- Two histories of the coordinators are told apart even if a member that was cut off from one has run throughout. A restart of most coordinators at once now always causes an election ([L75](bugs/L75-no-leap-beside-a-running-member.md)).
- Coordinators on old images are found out even while the servers of the leases that they lack are down, and can't replace a newer backup however long they have run.
- Coordinators that have all gone back to old images give no false end of file, and no longer stall running servers without an alarm.
- After every coordinator has restarted, reads, listings and previews wait until some chunkserver has reported, and fail at their timeout if none does, where they could be answered from old images ([W21](bugs/W21-false-end-with-three-servers-down.md)). The alarm for lost history no longer ends when the chunkservers are stopped ([W56](bugs/W56-an-alarm-that-lapsed.md)), and `accept-loss` no longer succeeds without effect when it meets an election ([W57](bugs/W57-a-loss-that-was-not-accepted.md)).
- Changes, and every request that is made with a token, wait in the same way, where old images took them and took revoked tokens ([W73](bugs/W73-changes-on-an-unchecked-history.md)). `status` and `server forget` don't wait, if they are run with the operator's certificate or in a cluster without credentials.
- Five coordinators confirm nothing on fewer than three disks. With three of them out, they wait for one to return or to be removed.
- An absent coordinator is demoted only if a quorum stays as large: one of five, and none of three. Five also keep a quorum of three while two of their disks are replaced.
- A cluster's only coordinator keeps its last change through rot in its log.
- `member add` and `member remove` refuse a change that would stop the cluster until a learner had caught up ([H66](bugs/H66-a-fifth-member-stopped-the-cluster.md)). A coordinator that has been removed no longer answers `member list` for a revoked token ([X14](bugs/X14-member-list-for-a-revoked-token.md)). While a secured cluster has no leader, `member list` takes the operator's credentials and no token ([W74](bugs/W74-member-list-without-a-leader.md)).
- `member forget` takes a member whose disk is hung, and `member remove` doesn't count on one. `member forget --accept-loss` works as the guide has it, and says what it still waits for. `member list` gives the command for each member that the others wait for, and `dev` starts again after `member remove`.
- Running clients and chunkservers follow the coordinators even if all of them are replaced within seconds. `member remove` may wait up to 15 s for that ([H67](bugs/H67-every-member-replaced-at-once.md)).
- Servers and clients keep up with the coordinators' addresses, so one address is enough even if it is the leader's, and coordinators can be replaced under them.
- A coordinator that is out of touch no longer hides the leader from servers and clients.
- Two coordinators that stand for election at the same moment no longer cost a second election.
- A coordinator that is slow to return from a power cut no longer deposes the first leader, which could leave a needless copy in `replaced-TIME/` and its alarm.
- A dead name server, or a round trip of 180 ms, no longer keeps coordinators from electing a leader or rejoining. A name's last address is used while its look-up is slow or fails.
- A wiped coordinator catches up under load, and a flood of changes holds up no seal when followers are slow.

#### Repair, and slow or full disks

- A slow disk that is deleting expired chunks no longer lengthens other servers' maintenance windows.
- A disk whose syncs turn slow is no longer overlooked because it created a file meanwhile, and new leases avoid it even if it is the last of its rack ([H139](bugs/H139-a-new-file-hid-an-overdue-sync.md), [H140](bugs/H140-a-lease-on-a-stalled-disk.md)).
- An election no longer lengthens a `--repair-delay` of under 15 s beyond 6 s, and copies first ask the holders that the new leader has heard from ([H141](bugs/H141-late-repair-after-an-election.md)).
- A disk whose `quarantine/` directory is deleted makes it again, where it kept failing until a restart ([H93](bugs/H93-a-deleted-quarantine.md)).
- On spinning disks, one server's absence could set repair into a loop that never ended, while reads failed and an alarm advised forgetting healthy servers.
  Repair now goes at the speed of the disks, a slow copy keeps its progress, and last copies go first.
- Repair and seals wait for a slow disk for as long as its server answers pings. Before, a lease with a rotten frame was never sealed if its disks took over 10 s to read a chunk.
- A reader waits for a slow disk for as long as its server answers pings, up to five minutes for each read, where it used to fail after 10 s.
- Small records no longer cost a spinning disk a seek each to read or repair. They are written from memory to their replica's file within seconds, which takes up to half of `--cache-size`.
- Repair on slow disks takes little more than half as long, and both repair and scans delay appends less.
- Batch readers of busy disks hedge fewer reads, and so get about a tenth more.
- A chunk's last copy is copied ahead of the verification of seals, at its source and at its target.
- A chunk's last copy no longer waits for the scrubber under a repair limit, and is copied from disks that have gone read-only.
- A rack whose servers return a few seconds apart is no longer given copies of chunks that it already has.
- A chunk that has two holders on one server, after a disk was moved, is repaired in a cluster of one rack too.
- A server that is short of CPU deletes its excess replicas, or takes them back, several times sooner.
- A forgotten disk that works again is taken back even if its server has other disks.
- A scrub goes on from where it was after a restart.
- The scrubber keeps to its interval though a server restarts between passes, or its replicas are small.
- A disk on which one write or one read never returns counts as failed, though its other calls return. A server that can open no file fails its appends, so that their leases move.
- A full disk keeps the room that it needs to free its log until something is purged, and frees purged data from its log even while another program takes every free block.

#### Overload and cut links

- A cluster with thousands of clients no longer stays down after a short outage of its coordinators. A client whose calls to the leader time out makes fewer, and gives each longer.
- Thousands of clients resume after an outage of all chunkservers. They no longer drop and repeat their handshakes with a server that is behind.
- A writer whose link is cut in the middle of a handshake still gets another primary within a second. To tell that from a busy server, it opens connections that it resets at once, which only the server's kernel sees.
- A crowd of writers that all create the same file adds one entry to the coordinators' log, and takes two calls for each writer. A coordinator that is behind does less work for each call.
- Clients take turns on a chunkserver's threads, so a crowd that starts at once is far less likely to make a busy server look silent to its peers.
- Among thousands of tokens or addresses, one that was charged for a slow request no longer waits for seconds behind the rest.
- One cut link between a chunkserver and the leader no longer stops the appends of a cluster that has only three servers.
- A caller that has hung up gives up its place on a node within a few seconds, even if its requests were waiting for memory, and its opens and requests for leases are dropped.
- A primary's memory for appends no longer grows with the number of its leases. It stops at one and a half times its limit.
- A request that is waiting no longer holds many times the memory that it is charged for. A follower's long poll took 91 KiB of its primary, and takes under 4 ([H98](bugs/H98-requests-larger-than-their-charge.md)).
- A busy chunkserver's disk threads give back the memory that they have freed. One whose log was full could grow to well over 512 MiB ([H55](bugs/H55-memory-in-a-forced-drain.md)).
- A read from a chunkserver holds only as much memory as it returns, and a short append that waits holds only its own bytes.

#### Security

- A request that was waiting when its token was revoked or expired is refused, and a gateway cuts that token's reads and tails. A trim or a purge that this cuts short exits with 5.
- A flood of handshakes, pings or HTTP requests from callers without credentials no longer causes elections or failovers by holding up nodes that are already connected.
- A 401 on an unencrypted connection has no `WWW-Authenticate`, so a browser doesn't ask for a token there.
- A gateway without credentials no longer gives a token's session to a forged token that has the same id.
- A coordinator that is unhealthy or has been removed answers tokens over HTTP with 503. `/health` and `monitor.pem` work as before.
- A gateway charges each read's table of writers to its token's share of `--memory`, and cuts a read that the share has no room for.
- A forged cursor can't stop a gateway.

### Formats and protocol

The wire version is 8, where it was 4. The chunkservers' disk format is 5, where it was 2, and the coordinators' format is 7, where it was 4.
[Moving across](#moving-from-be4587b) is the same for all of these changes.

#### [Messages](../docs/reference/wire-format.md)

- A change to a setting is sent with a nonce and a revision, and a trim as an offset ([wire format](../docs/reference/wire-format.md#changes)). A snapshot keeps each setting's revision.
- A creation, `ForgetMember` and `AcceptLoss` say what their caller saw, `GetAbsence` (809) is new, and a revision has the uptime. A snapshot keeps the names that were last vacated.
- A heartbeat's reply has the coordinators' addresses, and clients ask for them with `GetMembers`. A node may send a caller an empty message that [answers no call](../docs/reference/wire-format.md#calls).
- A chunkserver answers `GetMembers`, a member's status says whether it has only just joined, and callers retry after the new refusal `NotYet`.
- The requests `AwaitBucketLease`, `ClaimBatch` and `FinishBatch` are new. The catalog has the numbered batches of the last ten minutes, each lease's buckets, and each file's `loss_count`, which a new log entry raises.
- `FindResendHorizon`, `GetRevision`, `GetMembersRevision`, `TrimTo` and `ListFiles` are new requests.
- `CopyVerbatim` (630) is a new request. `Adopt` and `Discard` can have a longer replica preserved, a disk's report lists such replicas, and a file in the catalog lists its seals that had no live replica.
- Chunks may hold a new kind of frame, a void, in place of frames that an operator gave up on. `ExamineRest` tells a rotten frame from a replica's end, `FillHole` is new, and `GiveUp` names the frame's offset and says whether an acknowledged frame may go.
- The reply to `Append` has a tag for its commit mark, and `CannotReach` passes the two on to the coordinator.
- `MakeCopy` says whether it is for a part of an unsealed chunk.
- `MakeCopy` is answered within 5 s, with whether the copy is done, under way or short of a source that answers. `Fetch` has a timeout, and its reply may be short.
- The reply to `ExamineRest` can say that the end of the disk's log is erased. The seal then needs no operator if the lease's other two disks are sound.
- In a secured cluster, nodes and operators show the node key before TLS, so that a flood of handshakes can't keep them out. They need credentials from this version's `tallyfs certify` for that. Older credentials still work, unprotected.
- In an open cluster, a node begins its connections with four bytes that say so. An `Open` that finds nothing is refused with `NoFile`, which has the log's position.
- The reply to `Open` has the file's `lost_through`.
- The reply to `Status` counts the replicas that have more than their seals.
- `Register` lists a server's failed disks, so that a forgotten one stays forgotten while it is hung.
- A heartbeat's reply has the log position of the newest grant. A backup's header has a log position, and `BeginBackup` gives that of the backup to be replaced.
- Raft's messages say whether the cluster's history has been checked, and their replies how full the member's log is.
- The replies about members say whether a member keeps a copy of its directory in `replaced-TIME/`.

#### [A chunkserver's disk](../docs/reference/chunk-format.md)

- Each commit group of a disk's log ends in a copy of its table, and the log's files are never used again.
- Each commit group of a disk's log has 4,096 bytes of parity, from which a start rebuilds a sector or a block that has turned to zeros. One unreadable block past the log's end, or a torn write, no longer needs an operator.
- A commit group of a disk's log is completed by a write over a known pattern, its *filler*, so zeros in the last group no longer pass for a torn write.
- Bytes 24 to 31 of a frame's header hold a keyed tag, whose key is in a heartbeat's reply and in `ExamineRest`. `MakeCopy` may name a source for each run of frames, and `FillHole` has a bound.
- The low 16 bits of that tag carry the commit mark, and tags without one stay valid. `Adopt` and `Discard` can carry the key, a disk's report says whether a late replica proves a loss, and the reply to `ListFiles` names such files.
- A chunkserver's disk has a `lengths/` directory, with an empty file for each replica. The reply to `Fetch` says how many bytes are in a bad sector.
- A chunkserver's disk has a `damaged/` directory once a replica on it has been found damaged.
- A chunkserver's disk has a file `scrubbed`, with the scrubber's place.

#### [A coordinator's directory and backups](../docs/reference/coordinator-format.md)

- A coordinator's directory records its generation and its commit index, and a backup's header its log index. A cluster's only coordinator writes its log twice.
- The two copies of each group in a lone coordinator's log are in different sectors.
- An entry of the Raft log names the token whose request led to it.
- A snapshot has the time at which each concurrent lease was granted.
- In a snapshot, each trimmed gap names its leases.
- The catalog lists the copies of a skipped lease, and has a log entry that adds one.
- A provisional seal lists its lease's copies.

#### Cursors and splits

- Cursors and splits name their cluster, as do the replies to `Open` and `Locate`. Those of `be4587b` are refused.
- A cursor may list its last writers, and the last offset that it delivered of each lease that was open.

## Up to `be4587b`

These are the changes since commit `15503e8`, whose nodes can't be mixed with newer ones.

### Changed, and may break a script

- A busy file is [widened](../docs/concepts.md#wide-files) by default, and two writers' records, such as those of two runs of `append`, are then not in the order of their
  acknowledgements. `tallyfs width PATH --max 1` keeps that order. `stat` gives no `end` where a file is wide, and `ls -l` has a column for the width.
- The wire version is 4, and the coordinators' format 4. Older clients, coordinator directories and backups are refused, and nothing converts them.
- The disk format is 2, with [one log for each disk](../docs/guide/operations.md#each-disks-log). Older chunkserver directories are refused, and nothing converts them.
  A replica's file ends in `.partial` while some of its bytes may be in the log, even after a clean stop.
- `repair limit` has no `--yield`, and `repair status` no `yielded_to`. Each disk's queue keeps repair from slowing appends, so the budgets apply in full.
- A frame's header is 48 bytes, where it was 36, so offsets rise by 12 more for each record. Older chunks can't be read.
- The gateway has up to 16 writers for a file, and keeps each shipper to one of them. `Tallyfs-Producer` may come without `Tallyfs-Sequence`, for order
  with no deduplication. A numbered batch that is taken for a retry is logged, and counted in `gateway_repeats_total`.
- `tallyfs quota` covers chunks, and one token can no longer fill a server with leases. A token's limits on width take effect at a bounded rate.
  `status` is unhealthy while the cluster has reached a quota, and degraded after 1,000 failovers in 30 s.
- The metric `leases_open` counts leases, of which a file may have several. `files_open` counts files.
- A chunkserver has one more network thread than it has disks, and still at most four. `--threads 4` gives the old default.
- A duration needs its unit, and so does the size given to `trim`, `retention` and `repair limit`.
- `trim`, `retention`, `rm --purge` and `trash empty` say what would go, and ask. Without a terminal they need `--yes`. So do `mv` and
  `undelete`, if a retention rule at the new path would drop records at once.
- `trim`, `retention`, `rm`, `mv` and `undelete` act on the file that they found, and fail if another has taken its name meanwhile. `trash empty` gives up only what it
  listed. In Rust, `Client::prepare_trim` replaces `trim_offset`, and `remove_exactly` takes an id, as does Python's `rm(id=)`.
- `tail -f -n 0`, and any read of the last records, fails with "trimmed" if a trim takes records that were appended after it began. It used to pass over them.
- `append` skips blank lines and leaves out overlong ones, and counts both on stderr, where it used to stop. The gateway counts them
  in its reply.
- `tail --cursor` saves only what has been read from its pipe, and waits for the pipe to drain before it exits.
- Where a file was wide, a bare offset is refused by `cat`, `tail`, `trim`, the gateway and Python. Use a cursor. Python's `stat().stop` raises there.
  A read of such a file that doesn't start from a cursor gets a warning: on stderr, in the header `Tallyfs-Warning`, or as a `WideFileWarning`.
- A cursor has the file's version. If a restored backup has put new records below it, reading from it or trimming to it is an error.
- A gateway's reply with `cursors=true` has a cursor even if it has no records.
- The gateway answers 400 to a parameter that it doesn't know. Its `--timeout` covers the whole request.
- A gateway or a status page without credentials refuses a foreign `Origin`, and a DNS name that isn't given in `--allow-host`.
- `status` has a *degraded* state, and exits 3 for it: a server, a disk or a coordinator is down, chunks lack a copy, or leases keep
  failing. In its JSON a failover's `accused` is now `suspect`.
- A path is at most 4,096 bytes long and 64 names deep, after any move.
- Under a token, a record's `writer` is derived from that token, and differs from the id that the client drew.
- `monitor.pem` can't list files. A node's files can be read by its own user alone.
- The metrics' label `seat` is now `role`.
- In the Rust client, `ReadOptions::to` is a `Stop`, which may be a cursor. `Start::Offset` and `Stop::Offset` are refused where the file was
  wide: resume from a cursor, or ask for `Seek`. A follower's offsets rise only for each writer there, unless it asks for `offset_order`.
- In the Rust client, `Tuning` is now `Config`, and its times are named `*_timeout`, `*_interval` and `*_delay`.
- `cargo xtask` replaces the scripts, but for `scripts/bench`. Scenarios are in `testing/lab/scenarios`.

### Added

- `chunkserver --log-size`, metrics for each disk's log and for the bytes read from it, and `inspect`'s column for what is still in the log.
- Rot that is found on a disk has the rest of that disk scrubbed at once.
- `cat --at OFFSET`, and the gateway's `?at=`, give the one record that was acknowledged at an offset.
- `trim` and `retention` say how much would be left.
- Slowness no longer causes a failover, short of [the last resorts](../docs/recovery.md#failover). A slow server, or a primary that only a client can't reach, has its leases handed over, and a brief silence takes two witnesses.
  [Six timeouts](../docs/guide/operations.md#how-soon-a-failure-is-noticed) are flags of `chunkserver` and `coordinator`.
- A hand-over grants the next leases at once, so writers no longer wait for the old lease's queue to drain, unless the cluster is overloaded. Readers wait for it instead.
- Leases are moved off a disk that is busy while others have room. The metric `lease_rebalances_total` counts them.
- `tallyfs width`, and its calls in Rust and Python. `locate`, `stat`, `status`, the status page and the metrics show wide files.
- A coordinator leader that is starved of CPU transfers leadership to a member that isn't.
- Leases are placed by each disk's delay, judged against its peers', so faster machines get more. There is nothing to set.
- Reading a wide file: `cat --cursor` and `--to-cursor`, `trim --cursor`, `tail --order offset` and `--seek`. The gateway has `to_cursor`, `order` and `seek`, and
  Python `stop_cursor`, `offset_order`, `seek` and `scan(cursor=…)`.
- The lab's `min_width`, `max_width`, `width_steps`, `disk_speeds` and `resume` readers, and the metrics `max_width`, `width_changes` and `bystander_stall_ms`.
- The lab takes a token, and `gather` reads a large run back from many machines at once. `probe` and `spells` measure machines' slow spells.
- Leases leave a slow server by hand-over, and `status`, its page and the alert `TallyfsServerSlow` name it. `server list --json` gives each disk's load, delay and slowness.
  The coordinator takes `--split-rate-min`, `--delay-floor` and `--narrow-delay`.
- `tallyfs quota`: limits on names and open leases, for the cluster and for each token.
- `tallyfs token rotate-key` replaces the key that signs file tokens.
- The leader logs every failover and hand-over with its cause, and `status` and the metrics count them.
- The lab's faults `hang_disk`, `bad_sector`, `starve` and `forever`, hostile clients, and the metrics `failovers` and `lease_moves`.
- Coverage-guided fuzzers, and the harness that runs Kafka, BookKeeper and HDFS on our workloads.

### Fixed

- A chunkserver that falls idle gives back the memory that it needed while it was busy.
- A cursor that had lost the `l` of its `-l…` field passed its checksum, and its reader could then repeat records. Saved cursors that have such a field, which is rare, are now refused.
- A server whose keepalives queue behind data on a congested link is no longer failed over for being late.
- A file whose load leaps is widened in one step, where it used to take several, a second apart.
- Writers that wait for a lease to drain no longer ask the leader ten times a second, and a drain holds readers up for 30 s at most.
- One file that was short of chunk indices, even in the trash, kept the whole cluster from `accept-loss`. `status` and an alert now name a file that has used half of them.
- Acknowledged records could be cut off in silence, if their frame stayed unreadable for ten minutes. A seal now waits for such a frame for as long as it takes.
  An alarm names it, and `repair give-up` is the only way to go on without it.
- A follower that is behind reads from all the replicas of a chunk. It used one, and could fall ever further behind a busy file if that connection was slow.
- `tail` failed if it couldn't reach a server that was the primary of several of a file's leases.
- A quiet lease held back a wide file's retention for eleven minutes.
- A split that began at a provisional seal grew with the file's open leases.
- A gateway that had seen 8,192 files dropped the writers of all of them, which reordered a steady shipper's batches on a wide file.
- A reader that started in the middle of a wide file often read everything before its start too, and one forged frame could make each `cat --cursor` or `tail` do so.
- Making files, and every heartbeat, got slower with each lease that was open.
- An election could fail over a healthy lease that had been granted just before it.
- Sealing could livelock after a restart, if rereading the open chunks took over 20 s.
- A hung disk was never noticed, and held up its server's other disks.
- One unreadable sector could block a file for good, or keep a disk or a coordinator from starting.
- Adding a disk while an old one failed to open had the old one counted as destroyed.
- Elections restarted the grace period before repair, and the ages that retention and the trash go by.
- Repair kept sending copies to a disk that had stalled.
- After a power cut, a fence could wait 10 s on a dead connection.
- A coordinator that had lost its log, but not its snapshot, could lead again in a term that it had used.
- After `rm` and `undelete`, the gateway refused the file until it restarted.
- A hand-over stored a record twice if its acknowledgement was over a second late.

### Security

- A coordinator's threads and its Raft log are [shared fairly between tokens](../docs/reference/limits.md#a-nodes-resources), and the log is bounded. A flood of requests used to delay other tokens' new
  files by seconds, and could grow the leader by gigabytes. A token's default quota of names is now 250,000, down from 5 million.
- A token for one directory could crash every coordinator, again at each restart, by moving files under a very long path.
- A token could hide another's records, by using its writer id or by forging a frame inside a payload.
- A read token could depose the leader, and end leases.
- An append token could have other tokens' leases moved, by appends that stored nothing, or by taking all of a server's entries for writers.
- Silent sockets, unfinished payloads, unread replies, checks and look-backs could stall other clients, or take a node's memory.
- A heartbeat with an absurd figure stopped the leader.
- A token given in place of a file's name was echoed in the error.
- A disk that held only tiny replicas was scrubbed hundreds of times more slowly than the others.
- A returning disk rewrote its identity file for each small replica that was taken back from it.
