# Bugs

Each bug has a file that says how it showed, what caused it, how it was fixed, which test shows it, and what the fix cost. The open ones are also in
[the known issues](../../docs/known-issues.md). The faults that the documents admitted at `be4587b` are judged apart: [losses](../admitted-losses.md),
[wrong answers](../admitted-wrong-answers.md), [the gateway's faults](../admitted-gateway-faults.md), [hangs](../admitted-hangs.md) and [attacks](../admitted-attacks.md).
So are [the wrong answers that were still admitted in 0.2.0](../wrong-answers-admitted-in-0.2.0.md), and [its hangs and attacks](../hangs-and-attacks-admitted-in-0.2.0.md).

A bug is *partly open* if its fix leaves a case that the known issues list. Some fixes take effect only once the upgrade is finalized, and their files say so.

W901 to W909 were first called W1 to W9, and older commits call them so. Those names now mean only the protocol's rules for wide files.

| Lost data | State | What happened |
|---|---|---|
| [L1](L01-rot-taken-for-the-end.md) | Fixed | One rotten frame made a seal drop every later record |
| [L2](L02-rot-in-the-last-group.md) | Fixed | One flipped bit in a log's last group lost that group in silence |
| [L3](L03-late-changes.md) | Fixed | A resent or late change undid a later one |
| [L4](L04-drained-with-the-last-copy.md) | Fixed | A server was called drained while it held the last copy |
| [L5](L05-syslog-ng-drops-batches.md) | Fixed | The guide's syslog-ng configuration dropped whole batches |
| [L6](L06-another-clusters-cursor.md) | Fixed | Another cluster's cursor was accepted |
| [L7](L07-previews-left-records-out.md) | Fixed | `undelete`, `retention` and `mv` dropped records that they didn't ask about |
| [L8](L08-disk-mounted-late.md) | Fixed | A disk that was mounted beneath a running server had its identity overwritten |
| [L9](L09-init-through-one-address.md) | Fixed | `init` through one address started a second cluster, or a cluster of one |
| [L10](L10-restore-over-running-coordinators.md) | Fixed | `restore` overwrote coordinators that had their data |
| [L11](L11-backup-replaces-other-files.md) | Fixed | `backup` replaced another cluster's backup, a link or a device |
| [L12](L12-restore-drops-earlier-records.md) | Fixed | A restore silently dropped records from before the backup |
| [L13](L13-mv-into-a-missing-directory.md) | Fixed | `mv FILE /missing/` made a file |
| [L14](L14-unsynced-bytes-at-a-start.md) | Fixed | A start trusted bytes that were never synced |
| [L15](L15-demotion-shrinks-the-quorum.md) | Fixed | Demotion shrank five voters to two |
| [L16](L16-newer-directories-put-back.md) | Fixed | Putting newer coordinator directories back destroyed them |
| [L17](L17-short-replicas-as-sources.md) | Fixed | A chunk became unreadable although every frame was on some disk |
| [L18](L18-known-damage-forgotten.md) | **Partly open** | Known damage was forgotten at a restart or a seal |
| [L19](L19-last-replica-of-an-unsealed-lease.md) | Fixed | The only surviving replica of an unsealed lease was never copied |
| [L20](L20-a-pause-gave-a-disk-to-its-clone.md) | Fixed | A short pause gave a server's disk to its stale clone |
| [L21](L21-last-copy-waits-for-the-scrubber.md) | Fixed | Under a repair limit, a last copy waited minutes for the scrubber |
| [L22](L22-two-replicas-on-one-server.md) | Fixed | Two replicas on one server were never repaired in a cluster of one rack |
| [L23](L23-read-only-disks.md) | Fixed | Read-only disks were never copied from |
| [L24](L24-scrubber-loses-its-place.md) | Fixed | A restart lost the scrubber's place |
| [L25](L25-lone-coordinator-last-change.md) | Fixed | A lone coordinator dropped its last change after one flipped bit |
| [L26](L26-zeros-in-the-last-group.md) | Fixed | A sector of the log's last group that turns to zeros lost that group in silence |
| [L27](L27-last-second-of-a-newer-directory.md) | Fixed | A stale history replaced a change that was committed as the power failed |
| [L28](L28-restore-and-moved-replicas.md) | Fixed | A restore didn't find an open lease's replicas once they had all moved |
| [L29](L29-a-seal-from-one-old-image.md) | **Partly open** | Two empty disks and one old image are sealed short |
| [L30](L30-giving-up-beside-an-old-image.md) | Fixed | Giving up on a frame beside an old image dropped the records after it |
| [L31](L31-giving-up-on-a-hidden-end.md) | Fixed | Giving up on a chunk's hidden end dropped the lease's later chunks |
| [L32](L32-a-replica-cut-between-frames.md) | Fixed | A last replica that was cut between two frames took the lease's later chunks with it |
| [L33](L33-two-damages-in-the-last-group.md) | Fixed | Two damages in the log's last group passed for a torn write |
| [L38](L38-excess-deleted-for-rotten-holders.md) | Fixed | An excess replica was deleted although its chunk's holders had all rotted |
| [L39](L39-a-short-frame-between-bad-sectors.md) | Fixed | The copy of an unsealed lease lost a short frame between two bad sectors |
| [L40](L40-a-last-chunk-cut-between-frames.md) | Fixed | A lease's last chunk that was cut between two frames was sealed short in silence |
| [L41](L41-restarted-numbering.md) | Fixed, with an epoch | An equal batch from a shipper that restarts its numbering is dropped |
| [L1300](L1300-a-late-admin-request.md) | Fixed | A late admin request deleted records that were produced after its retry |
| [L1302](L1302-numbers-without-an-epoch.md) | Fixed | A numbered batch with no epoch got 200 and wasn't stored |
| [L1501](L1501-a-new-batch-with-acks-0-was-dropped.md) | Fixed | A healthy gateway dropped a new batch with `acks=0` |
| [L1502](L1502-acks-0-through-an-outage.md) | **Open** | Batches with `acks=0` that wait through an outage are dropped |
| [L45](L45-a-table-mended-wrongly.md) | Fixed | A table of the log could be mended to a shorter extent |
| [L50](L50-a-lease-copy-lacked-a-verified-frame.md) | Fixed | The copy of an unsealed lease lacked a frame that a replica had verified |
| [L51](L51-a-lease-copy-was-listed-though-it-failed.md) | Fixed | The copy of an unsealed lease was listed though it had failed |
| [L52](L52-two-histories-leapt-to-one-term.md) | Fixed | Two histories leapt to the same term if each coordinator had two names |
| [L54](L54-a-segment-shorter-than-its-index.md) | Fixed | A segment that was shorter than its index lost its last frames in silence |
| [L55](L55-two-old-images-and-an-erased-log.md) | Fixed, up to a stated limit | Two old images and an erased log are sealed short |
| [L60](L60-a-vote-from-the-other-history.md) | Fixed | A coordinator's newer directory passed for a follower of a stale history |
| [L63](L63-a-frame-that-a-copy-had.md) | Fixed | An operator was told to give up a frame that a copy of the lease had |
| [L64](L64-giving-up-beside-a-silent-copy.md) | Fixed | A frame could be given up while a copy that had it was down |
| [L69](L69-a-copy-and-a-source-that-rots.md) | Fixed | A source that rotted again either spoiled the copy of a lease, or never completed it |
| [L75](L75-no-leap-beside-a-running-member.md) | Fixed | Two histories got one term if a member that was cut off kept running |
| [L77](L77-a-segment-freed-before-its-lengths.md) | Fixed | A segment was freed though its replicas' lengths had failed to be recorded |
| [L87](L87-giving-up-beside-a-copy-that-failed-to-answer.md) | Fixed | A frame could be given up while a copy that had it was up, but failed to answer |
| [L100](L100-giving-up-after-one-copy-is-forgotten.md) | Fixed | A frame could be given up just after one of two silent copies was forgotten |
| [L104](L104-servers-newer-than-a-backup.md) | Fixed | A restore seals a lease short if its chunks are on servers that are newer than the backup, and down |
| [L108](L108-a-copy-that-was-not-mended.md) | Fixed | A lease's copy missed frames that a returning disk had after a bad one |
| [L109](L109-a-log-freed-with-no-inode-for-a-length.md) | Fixed | A disk with no room for a record freed the log that showed a replica's length |
| [L120](L120-retention-passed-a-waiting-seal.md) | Fixed | Retention deleted records that a waiting seal kept readers from |
| [L180](L180-an-offset-in-a-seals-gap.md) | Fixed | A read from an offset in the gap after a reopened seal dropped a resent record |
| [L190](L190-a-workers-thread-outlived-the-flush.md) | Fixed | A Python worker exited 0 without the records that one of its threads had queued |
| [L191](L191-a-profiler-withdrew-a-record.md) | Fixed | Under a profiler, an exception withdrew a record whose `append` had returned |
| [L200](L200-copied-retention.md) | Fixed | A topic kept a copy of its directory's retention |
| [L201](L201-undelete-shed-rules.md) | Fixed | `undelete` made directories without their rules |
| [L202](L202-replaced-disks-after-restore.md) | Fixed | Replaced disks counted as holders after a restore |
| [L203](L203-drained-too-soon.md) | Fixed | Drained servers went on to take pieces |
| [L204](L204-retention-passed-provisional-seals.md) | Fixed | Retention passed a provisional seal |
| [L205](L205-snapshot-rm-did-not-ask.md) | Fixed | `snapshot rm` destroyed the last copy without asking |
| [L206](L206-a-log-device-that-was-away.md) | Fixed | A log whose device was away was taken for lost |
| [L207](L207-four-pieces-in-one-rack.md) | Fixed | Repair left four pieces in one rack |
| [L208](L208-two-disks-seal-without-the-third.md) | Fixed | Two disks sealed a lease without the third, and hid acknowledged records |
| [L209](L209-a-witness-whose-disk-opens-late.md) | Fixed | A witness whose disk opens late hid lost history |
| [L210](L210-too-few-witnesses.md) | Fixed | Too few witnesses, and an alarm that lapsed |
| [L211](L211-a-stream-skipped-a-rotated-file.md) | Fixed | A Spark stream skipped records of a rotated file |
| [L212](L212-a-first-batch-was-replayed-otherwise.md) | Fixed | A Spark stream's first batch wasn't replayed as it was |
| [L213](L213-a-checkpoint-from-another-cluster.md) | Fixed | A Spark checkpoint from another cluster skipped records |
| [L214](L214-final-error-for-a-batch-in-doubt.md) | Fixed | A Kafka record was acknowledged and never stored |
| [L215](L215-stale-commit-after-a-cut.md) | Fixed | A gateway that was cut off undid answered commits |
| [L216](L216-a-source-that-raised-withdrew-a-record.md) | Fixed | Python took back an appended record when its source raised |
| [L217](L217-otlp-lost-whole-batches.md) | Fixed | One odd log record lost its OTLP batch, and some logs were dropped with a success |
| [L218](L218-numbered-batches-lost-large-records.md) | Fixed | Under `--compression none`, numbered batches left out records of over 256 KiB |
| [L219](L219-a-cursor-passed-an-unread-socket.md) | Fixed | A cursor passed unread output if stdout was a socket |
| [L221](L221-each-trim-had-its-own-guards.md) | Fixed | Each kind of trim had guards of its own |
| [L240](L240-a-stream-never-saw-a-passing-file.md) | Fixed | A Spark stream missed a file that came and went between two triggers |
| [L250](L250-a-retry-was-known-by-its-number-alone.md) | Fixed | Other records under a stored batch's sequence number were acknowledged |
| [L270](L270-pieces-that-a-restore-did-not-count.md) | Fixed | After a restore, a drain gave up pieces that the catalog didn't list |
| [L271](L271-undelete-under-other-rules.md) | Fixed | `undelete` brought a file back under other rules than it had |
| [L272](L272-drained-after-a-restore.md) | Fixed | After a restore, a server with the only copies was called drained |
| [L273](L273-pieces-on-drained-racks.md) | Fixed | Pieces still landed on drained racks if the chunk lacked one replica |
| [L400](L400-a-restore-stayed-at-the-old-level.md) | Fixed | A restore stayed at the backup's level |
| [L401](L401-level-0-suspends-nothing.md) | Fixed | A loss that was accepted at level 0 suspended nothing |
| [L402](L402-a-move-ended-a-suspension.md) | Fixed | `mv` ended a suspension without asking |
| [L403](L403-advice-to-trim-sound-chunks.md) | Fixed | `status` advised a trim of sound chunks |
| [L407](L407-a-log-device-away-before-finalizing.md) | Fixed | Before finalizing, a log whose device was away was taken for lost |
| [L460](L460-retention-passed-a-chunk-out-of-reach.md) | Fixed | Retention took a chunk whose servers were all down |
| [L630](L630-a-foreign-disk-lost-its-log.md) | Fixed | A disk of another cluster lost its log |
| [L770](L770-a-worker-forked-during-ctrl-c.md) | Fixed | A Python worker that was forked while Ctrl-C was handled lost its records |
| [L771](L771-moves-numbered-again-after-a-restore.md) | Fixed | After a restore, a Spark stream skipped a file that was written and archived later |
| [L780](L780-a-kafka-config-ended-a-suspension.md) | Fixed | A change to one of a topic's limits put the other, suspended one in force |
| [L782](L782-an-unmounted-disk-was-not-named.md) | Fixed | A disk that didn't mount wasn't named, and its mount then hid last copies |
| [L800](L800-a-topic-copied-its-directorys-suspended-limit.md) | Fixed | A topic's configs put its directory's suspended limit in force |
| [L803](L803-a-bare-mount-point-at-a-new-address.md) | **Partly open** | A disk on a bare mount point was used if its server had a new address |
| [L902](L902-an-election-ended-the-time-to-catch-up.md) | Fixed | An election ended readers' time to catch up |
| [L903](L903-an-alarm-advised-trimming-another-file.md) | Fixed | An alarm advised trimming another file |
| [L983](L983-a-producer-met-its-batches-under-another-name.md) | Fixed | A Kafka producer's batch was taken for one that it had sent to another topic |
| [L1320](L1320-a-topic-without-its-retention.md) | Fixed | An interrupted CreateTopics left a topic under its directory's retention |
| [L1321](L1321-undelete-forgot-compaction.md) | Fixed | `undelete` put a compacted topic's partition under retention without asking |
| [L1290](L1290-three-replicas-in-one-rack.md) | Fixed | All three replicas went into one rack, and `status` said healthy |
| [L1370](L1370-the-recipe-overwrote-its-archive.md) | Fixed | The guide's recipe for exactly-once output overwrote its archive after a rotation |
| [L1372](L1372-a-consumer-passed-a-trim-in-a-new-file.md) | Fixed | A directory's consumer skipped what retention took from a new file |
| [L1373](L1373-a-stop-forgot-a-rotated-file.md) | Fixed | A cursor with `--until` forgot the rest of a rotated file |
| [L1374](L1374-a-follower-from-a-time-passed-a-trim.md) | Fixed | A follower with `--since` skipped what retention took from a new file |
| [L1376](L1376-followers-missed-added-partitions.md) | Fixed | Followers of a topic with one partition never got the added ones |
| [L1377](L1377-a-rotated-file-was-dropped-while-written.md) | Fixed | A follower dropped a rotated file that was still being written |
| [L1379](L1379-a-new-token-skipped-rotated-files.md) | Fixed | A directory's consumer skipped a rotated file once its token had been replaced |
| [L1380](L1380-a-cursor-passed-a-restore.md) | Fixed | A directory's cursor passed a restore if the directory had been empty |
| [L1385](L1385-a-stream-passed-a-trim-in-a-new-file.md) | Fixed | A Spark stream skipped what retention took from a new file |
| [L1388](L1388-a-stream-passed-a-removal-in-a-trigger.md) | Fixed | A Spark stream passed a file that was removed during a trigger |
| [L1325](L1325-dead-frames-counted-for-retention.md) | Fixed | After a failover, a limit on size dropped records that it was to keep |
| [L1452](L1452-no-word-of-a-seal-on-one-denial.md) | Fixed | Nothing said that a seal rested on one disk |
| [L1530](L1530-a-late-disk-counted-as-lasting-damage.md) | Fixed | A disk that was only away counted as lasting damage |
| [L1531](L1531-a-shrunken-panel-needed-only-two-witnesses.md) | Fixed | A panel that failures had shrunk needed only two witnesses |
| [H1532](H1532-a-shrunken-panel-stopped-changes.md) | **Open** | A panel that has shrunk below five stops changes that a whole one would confirm |
| [H1533](H1533-scans-miss-two-bounds.md) | **Open** | Scans beside appends miss two bounds narrowly |
| [W1534](W1534-a-resend-got-a-second-number.md) | **Open** | After a trim beside an unsealed lease, a record is given under a second number |
| [H1535](H1535-a-stepped-clock-stopped-a-reader.md) | **Open** | A clock that steps for a moment stops a reader by time |

| Wrong answers | State | What happened |
|---|---|---|
| [W10](W10-cursors-after-a-second-seal.md) | Fixed | A cursor repeated records after a second seal or damage |
| [W11](W11-zeros-for-hidden-frames.md) | Fixed | A bad sector gave zeros and not an error |
| [W12](W12-a-frame-in-a-payload.md) | Fixed | `cat --at` gave a record that nobody appended |
| [W13](W13-planted-frames.md) | Fixed | A torn write could give a replica a frame that a client planted |
| [W14](W14-false-end-after-old-images.md) | Fixed | Coordinators that all returned on old images gave a false end of file |
| [W15](W15-a-repeat-after-three-losses.md) | Fixed | A cursor repeated a record after all three disks lost the end of a lease |
| [W16](W16-a-resend-after-the-window.md) | Fixed | A consumer that trimmed to its cursor failed if a writer resent after two minutes |
| [W17](W17-two-gateways.md) | Fixed | Two gateways didn't keep one shipper's batches in order on a wide file |
| [W18](W18-a-repeat-of-a-lost-batch.md) | Fixed | A gateway took a batch for a repeat after its three replicas were lost |
| [W19](W19-a-change-cut-short.md) | Fixed | A trim or a purge that a revocation cut short was reported as refused |
| [W20](W20-ctrl-c-in-a-scan.md) | Fixed | `except Exception` around a scan swallowed Ctrl-C |
| [W21](W21-false-end-with-three-servers-down.md) | Fixed, but for a proven limit | Coordinators on old images give a false end of file if the lost lease's servers are down too |
| [W22](W22-a-frame-hidden-in-a-record.md) | Fixed | A frame that is hidden in a record was read once that record was given up on |
| [W23](W23-damage-under-a-provisional-seal.md) | Fixed | A reader gave up on a first copy that a silent replica might still have |
| [W24](W24-order-after-giving-up.md) | Fixed | A resent copy of a record that was given up on was read out of order |
| [W25](W25-a-record-at-a-given-up-offset.md) | Fixed | The simulator's checker took a void for a record |
| [W26](W26-splits-that-span-a-loss.md) | Fixed | A job of splits could repeat a record that an open lease then lost |
| [W30](W30-a-false-trimmed.md) | Fixed | `Trimmed` could be a false alarm on a wide file |
| [W31](W31-status-of-a-filling-cluster.md) | Fixed | A filling cluster's `status` didn't mention space |
| [W32](W32-a-repeat-after-accept-loss.md) | Fixed | A cursor repeated a record after a loss of history was accepted |
| [W33](W33-a-retry-at-another-gateway.md) | Fixed | A numbered batch that is sent again to another gateway was stored twice |
| [W34](W34-a-batch-held-after-its-503.md) | Fixed | A gateway appended a batch minutes after its 503, though it had sent none of it |
| [W35](W35-the-rest-of-a-batch-came-late.md) | Fixed | The rest of a batch that got 503 came after the shipper's next batch |
| [W36](W36-the-last-records-out-of-order.md) | Fixed | A reader of the last records gave a resent record out of order |
| [W37](W37-a-trim-hid-a-forgotten-record.md) | Fixed | A reader of the last records gave a resent record out of order, after a trim took a record that it had forgotten |
| [W39](W39-a-record-outlives-its-replica.md) | Fixed | A deleted replica came back as one that had lost its frames |
| [W40](W40-a-batch-forgotten-early.md) | Fixed | A busy cluster forgot numbered batches within their ten minutes |
| [W49](W49-the-last-records-fell-short.md) | Fixed | A read of the last records gave too few, with no error |
| [W50](W50-a-cut-hid-a-forgotten-record.md) | Fixed | A reader of the last records gave a resent record out of order, after a seal cut a record that it had forgotten |
| [W51](W51-a-cut-behind-a-forgotten-writer.md) | Fixed | A reader that had forgotten a writer repeated a record that an open lease then lost |
| [W52](W52-the-last-records-counted-a-late-resend.md) | Fixed | The last records counted a resend that the reader then left out |
| [W53](W53-a-follower-began-short.md) | Fixed | A follower of the last records began short, in silence |
| [W54](W54-backward-numbers-in-the-last-records.md) | Fixed | A writer that numbered its resends backwards added to the last records |
| [W56](W56-an-alarm-that-lapsed.md) | Fixed | The alarm for lost history ended when the chunkservers were stopped |
| [W57](W57-a-loss-that-was-not-accepted.md) | Fixed | `accept-loss` could succeed without accepting anything |
| [W58](W58-a-preview-from-an-unchecked-catalog.md) | Fixed | A preview was answered from a catalog that no chunkserver had checked |
| [W59](W59-one-repair-was-many-copies.md) | Fixed | One damaged replica was mended many times over |
| [W61](W61-an-interrupted-append.md) | Fixed | A Python `append` that is interrupted may have queued its record |
| [W62](W62-a-stop-cuts-off-a-slow-consumer.md) | Fixed | A stopped `tail --cursor` gives up on a consumer that is still reading |
| [W73](W73-changes-on-an-unchecked-history.md) | Fixed | Coordinators on old images took changes and revoked tokens until a chunkserver had reported |
| [W74](W74-member-list-without-a-leader.md) | Fixed | A coordinator that found no leader listed the members for a revoked token |
| [W78](W78-a-young-answer-was-evicted.md) | Fixed | A resent change was reported as refused, since its answer had been evicted at once |
| [W92](W92-the-whole-file-lacked-its-first-record.md) | Fixed | A read of more records than the file had could leave out its first |
| [W96](W96-a-trim-hid-a-lost-batch.md) | Fixed | A batch that a seal had lost was taken for a repeat once a trim had passed it |
| [W98](W98-a-stopped-tail-and-a-pause.md) | Fixed | A stopped `tail --cursor` repeats records to a consumer that pauses for 2 s |
| [W100](W100-a-copy-hid-its-damage.md) | Fixed | A copy that still had a rotten frame took its replica off the list of damage |
| [W200](W200-a-batch-that-is-put-back.md) | Fixed | A numbered batch that is cut off, retried and put back is stored twice |
| [W230](W230-offsets-of-batches-that-share-a-pack.md) | Fixed | The gateway gave concurrent batches each other's offsets |
| [W240](W240-a-replaced-topic-and-a-new-connection.md) | Fixed | A Kafka consumer that reconnects as its topic is replaced skips records |
| [W260](W260-copies-of-two-running-replicas.md) | Fixed, but for three clones | Copies of two running replicas let a lease be skipped before it had run out |
| [W270](W270-a-file-that-joins-a-waiting-snapshot.md) | Fixed | A file that was moved in or undeleted while a snapshot waited lacked acknowledged records |
| [W271](W271-a-forgotten-producers-retry.md) | Fixed, up to a stated limit | A resumed reader repeated a Kafka batch that its cursor listed as delivered |
| [W272](W272-a-cut-kafka-batch-out-of-order.md) | Fixed | A Kafka batch that a second seal had cut came after a later one |
| [W300](W300-a-seal-that-grows-after-kills.md) | Fixed | After kills alone, a seal was reopened behind its readers |
| [W301](W301-a-clone-beside-blank-machines.md) | **Partly open** | One clone and two blank machines sealed a lease that was still acknowledging |
| [W302](W302-evidence-against-a-seal.md) | Fixed | Evidence that a seal was short was dropped |
| [W303](W303-a-job-missed-a-renamed-file.md) | Fixed | A directory's job missed a file that was renamed within it |
| [W304](W304-a-job-mixed-two-snapshots.md) | Fixed | A job over a directory's snapshot took a file from another snapshot |
| [W305](W305-a-retry-after-a-rotation.md) | Fixed | A numbered batch's retry was stored again after a rotation |
| [W306](W306-new-epoch-after-an-outage.md) | Fixed | An idempotent producer's records were stored twice after an outage |
| [W307](W307-group-skips-when-its-gateway-changes.md) | Fixed | A group skips records when its gateway changes |
| [W308](W308-slow-search-by-time.md) | Fixed | A slow search by time answered with the first record |
| [W309](W309-false-high-watermark.md) | Fixed | A fetch gave a false end |
| [W310](W310-seek-of-a-kafka-group.md) | Fixed | `consumer seek` sent a Kafka group to the end, or was undone |
| [W311](W311-deleting-a-running-groups-offsets.md) | Fixed | A running group's offsets could be deleted |
| [W312](W312-a-returned-file-or-a-restore.md) | Fixed, or as on Kafka | A group skipped records when its file returned to its name, or after a restore |
| [W313](W313-a-marker-read-as-a-record.md) | Fixed | kafka-go was given a record that nobody wrote |
| [W314](W314-old-path-after-growth.md) | Fixed | Searches and DeleteRecords used a grown topic's old path |
| [W315](W315-a-window-by-number-ends-early.md) | Fixed | A window of time that was read by number ended early |
| [W316](W316-a-resent-commit-is-refused.md) | Fixed | A resent commit was told that its batch had gone to another worker |
| [W317](W317-a-pool-seemed-to-miss-a-record.md) | Fixed in the checker | The simulator reported that a pool had missed a record |
| [W318](W318-consume-guessed-what-was-read.md) | Fixed | `consume` committed batches that its command never read, and failed `tac` |
| [W319](W319-a-first-scan-had-no-cursor.md) | Fixed | A first scan's cursor was None, so each run repeated everything |
| [W320](W320-a-column-changed-a-window.md) | Fixed | Choosing the column `number` changed a window's records |
| [W321](W321-a-repeat-after-a-second-seal.md) | Fixed | After one lost disk, a reader that resumed by offset repeated a record |
| [W322](W322-success-without-an-undecodable-pack.md) | Fixed | Scans, Spark and `cat` succeeded without a pack that couldn't be decoded |
| [W323](W323-silent-windows.md) | Fixed | Windows of time repeated a resend, and left out trimmed records, in silence |
| [W324](W324-a-late-part-of-a-failed-batch.md) | Fixed | Part of a batch that got 503 could land after its shipper's later batches |
| [W1301](W1301-a-late-batch.md) | Fixed | A batch that its sender had given up on was stored after later ones |
| [W1303](W1303-a-stored-batch-got-404.md) | Fixed | A stored batch's retry got 404 after a `mv` |
| [W1304](W1304-a-batch-held-before-its-gateway.md) | **Open** | A request that is held up before it reaches its gateway can act after later ones |
| [W1503](W1503-a-late-batch-in-a-moved-lease.md) | **Open** | A late batch is stored in a lease that moved for its gateway |
| [W325](W325-a-late-request-for-an-epoch.md) | Fixed | A late request for an epoch fenced the only running shipper |
| [W326](W326-otlp-changed-doubles.md) | Fixed | OTLP's JSON changed one double in nine |
| [W327](W327-tombstones-and-timestamps-in-a-copy.md) | Fixed | A tombstone read as an empty value, and a copy in JSON lost timestamps |
| [W328](W328-false-damage-after-a-pad.md) | Fixed | A read by number reported damage on sound disks |
| [W329](W329-three-wrong-figures.md) | Fixed | A lag of 0 with records waiting, an empty directory in Python, and a quota that spared an open file |
| [W330](W330-a-give-up-that-failed.md) | Fixed | A `repair give-up` that failed renumbered records |
| [W331](W331-a-purge-inside-a-removed-directory.md) | Fixed | A purge missed a file that was removed with its directory |
| [W332](W332-checks-that-passed-over-losses.md) | Fixed | `fsck` and `inspect` passed over losses |
| [W333](W333-a-running-cluster-called-unreachable.md) | Fixed | A secured cluster was called unreachable after a restart |
| [W334](W334-a-voter-too-soon.md) | Fixed | A coordinator was shown as a voter before it counted |
| [W335](W335-a-disk-that-opened-late.md) | Fixed | A disk that opened late counted as lost while `/health` said ok |
| [W336](W336-mislabelled-bytes-and-disks.md) | Fixed | `du` called a snapshot's bytes trash, and a replaced disk changed its label |
| [W380](W380-every-clock-set-back.md) | Outside the fault model | Windows changed when most machines' clocks were set back together |
| [W390](W390-a-slow-clock-empties-windows.md) | Fixed | A leader with a slow clock emptied earlier windows of time |
| [W391](W391-a-step-forward-sticks.md) | Fixed | A step forward stuck in a lease's stamps after the clock was put right |
| [W392](W392-a-removed-members-list.md) | Fixed | `member remove` believed a removed member's list |
| [W393](W393-a-clock-step-ended-maintenance.md) | Fixed | A clock's step ended a server's maintenance |
| [W394](W394-fsck-beside-moving-chunks.md) | Fixed | `fsck` reported missing replicas of chunks that were being moved |
| [W400](W400-a-drain-undone.md) | Fixed | Maintenance or a new address undid a drain |
| [W405](W405-giving-up-on-a-full-disk.md) | Fixed | `repair give-up` on a full disk renumbered records |
| [W408](W408-fsck-and-the-trash-before-finalizing.md) | Fixed | Before finalizing, `fsck` passed over the trash |
| [W420](W420-a-consumer-read-a-moved-file.md) | Fixed | A Kafka consumer got records that were appended to its file after a move |
| [W422](W422-a-group-skipped-a-new-partitions-start.md) | Fixed | A group skipped the first records of an added, empty or replaced partition |
| [W423](W423-a-quiet-member-that-joins-again.md) | Fixed, or as on Kafka | A member that has committed nothing skips records when it joins again |
| [W440](W440-readers-by-number-passed-a-loss.md) | **Partly open** | Readers by number, and new consumers, passed a loss in silence |
| [W442](W442-numbers-from-zero-on-old-images.md) | Fixed | Coordinators on images from before an upgrade numbered old records from 0 again |
| [W443](W443-a-wide-file-is-numbered-again.md) | Fixed | A wide file's last records were numbered again in another order |
| [W500](W500-deleting-records-while-a-topic-grows.md) | Fixed | DeleteRecords called a growing topic invalid |
| [W540](W540-one-vote-set-the-time-back.md) | Fixed | One slow machine set the cluster's time back |
| [W541](W541-the-time-went-back-too-far.md) | Fixed | The time went back to a leader's clock that every server contradicted |
| [W542](W542-a-slow-leader-after-an-outage.md) | Fixed | After an outage, a slow leader stamped new records as old |
| [W543](W543-a-long-step-forward.md) | Fixed | A step forward that lasted longer than its size wasn't treated as undone |
| [W545](W545-a-repeat-past-the-cut.md) | Fixed | A reader that resumed by offset beyond a cut repeated a record |
| [W545b](W545b-stops-long-after-a-cut.md) | Fixed | Reads from an offset stop long after a cut |
| [W580](W580-a-give-up-that-leaves-no-void.md) | Fixed | Readers passed a given-up last frame in silence if it left no void |
| [W600](W600-a-window-passed-a-given-up-record.md) | Fixed | A window of time left out a given-up record with no error |
| [W612](W612-fsck-just-after-rm.md) | Fixed | `fsck` reported damage just after `rm` |
| [W620](W620-a-new-leader-believed-its-fast-clock.md) | Fixed | A new leader believed its own fast clock |
| [W640](W640-a-false-end-after-out-of-range.md) | Fixed | ListOffsets gave a replaced topic's start as its end |
| [W641](W641-a-topic-made-again-with-more-partitions.md) | Fixed | A group skipped the extra partitions of a topic that was made again |
| [W642](W642-a-deleted-groups-name.md) | Fixed | A group with a deleted one's name got a backlog |
| [W710](W710-false-offsets-after-a-trim.md) | Fixed | librdkafka counted false offsets from a base of -1 |
| [W720](W720-a-bare-offset-after-a-trim.md) | Fixed | A read that resumed from a bare offset or number repeated a resend |
| [W721](W721-a-number-from-a-provisional-chunk.md) | Fixed | A read by number from a time skipped records after a second seal |
| [W722](W722-a-reader-within-a-lost-end.md) | **Partly open** | A reader that started just beyond a given-up offset passed the loss |
| [W734](W734-a-loss-of-a-frame-that-reads.md) | Fixed | A give-up recorded a loss though the frame read again |
| [W760](W760-a-new-token-repeats-a-batch.md) | Fixed | A Kafka producer's batch was stored twice when its token was replaced |
| [W763](W763-a-moved-files-end.md) | Fixed | ListOffsets gave a moved file's end |
| [W764](W764-an-archived-topic-is-unauthorized.md) | Fixed | Archiving a topic gave a false error about authorization |
| [W772](W772-a-refusal-called-unhealthy.md) | Fixed | A refused read of a snapshot blamed the cluster |
| [W773](W773-an-overtaken-consumer-had-no-lag.md) | Fixed | A consumer that a trim had overtaken showed a lag of 0 |
| [W781](W781-maintenance-cleared-every-holder.md) | Fixed | `server maintain` said of all three of a chunk's holders that they could be stopped |
| [W783](W783-fsck-passed-two-replicas-on-one-server.md) | Fixed | `fsck` passed two replicas on one server |
| [W789](W789-du-missed-what-was-removed-from-above.md) | Fixed | `du /d/sub` left out what was removed along with `/d` |
| [W790](W790-a-consumer-repeats-after-a-trim.md) | Fixed | A consumer got a committed record again after a trim |
| [W801](W801-a-held-back-server-could-be-forgotten.md) | Fixed | A running server could be forgotten while its registration was held back |
| [W802](W802-upgraded-servers-counted-as-old.md) | Fixed | Servers that were upgraded after a restore still counted as old |
| [W810](W810-a-prepared-group-skipped.md) | Fixed, or as on Kafka | A group that a seek had prepared skipped an added partition's records |
| [W812](W812-a-deleted-offset-stayed.md) | Fixed | OffsetDelete succeeded, and the offset stayed |
| [W814](W814-a-consumer-at-zero-skipped.md) | Fixed | A consumer at offset 0 skipped a trimmed file that replaced its topic |
| [W815](W815-a-returned-file-is-replayed.md) | Fixed | A returned file is replayed if another topic had its name meanwhile |
| [W830](W830-a-kafka-consumer-repeats-after-a-trim.md) | Fixed | A Kafka consumer gets a resent record twice after a trim |
| [W840](W840-a-slow-signal-handler.md) | Fixed | A Python `append` raised though its record had been sent, if a signal's handler was slow |
| [W841](W841-a-damaged-copy-counts-as-gone.md) | Fixed | A look-back takes a frame that is damaged on three holders for gone |
| [W842](W842-a-retry-across-a-give-up.md) | Fixed | A numbered batch was stored twice if its retry spanned a give-up of another frame |
| [W850](W850-a-phantom-commit.md) | Fixed | A group that never commits gets the whole history at every restart |
| [W880](W880-a-kafka-retry-after-a-rotation.md) | Refused, or as on Kafka | An idempotent Kafka producer's retry was stored again after a rotation |
| [W881](W881-kafka-missed-what-a-trim-left.md) | Fixed | Kafka's consumers missed stored records of a trimmed wide file |
| [W883](W883-a-numbered-retry-across-an-upgrade.md) | Fixed | A numbered batch with an oversized line was stored again after its gateway's upgrade |
| [W890](W890-a-refused-seek-left-a-consumer.md) | Fixed | A refused seek left a consumer, which reported a false loss |
| [W892](W892-a-copy-changed-unusual-timestamps.md) | Fixed | A copy in JSON changed unusual Kafka timestamps |
| [W893](W893-append-claimed-a-users-field.md) | Fixed | `append` claimed a user's own `timestamp_ms` |
| [W894](W894-a-lone-consumers-release-did-nothing.md) | Fixed | Releasing a lone consumer's batch did nothing |
| [W900](W900-a-racks-drain-was-said-to-be-called-off.md) | Fixed | A rack's drain was said to be called off |
| [W901](W901-trimming-to-a-cursor.md) | Fixed | A consumer that trimmed to its own cursor got records twice |
| [W902](W902-flush-succeeds-for-refused-records.md) | Fixed | `flush` and `close` succeeded for records that were refused |
| [W903](W903-fsck-called-unread-files-clean.md) | Fixed | `fsck` called files clean that it had found damaged, or couldn't read |
| [W904](W904-the-only-copy.md) | Fixed | A reader that started in mid-file dropped a record's only remaining copy |
| [W905](W905-gateway-false-statuses.md) | Fixed | The gateway said 200 for what it didn't store, and 401 for what it did |
| [W906](W906-a-change-was-reported-as-failed.md) | Fixed | A change that was made was reported as failed |
| [W907](W907-the-last-records.md) | Fixed | `tail -n` and `last=` gave old records once a file was wide |
| [W908](W908-gateway-restart-reorders.md) | Fixed | A gateway's restart reordered one shipper's batches on a wide file |
| [W909](W909-look-back-budgets.md) | Fixed | The limits on look-backs let repeats through |
| [W920](W920-a-trim-moved-a-time.md) | Fixed | A trim of 0.1.0's records moved a time past stored records |
| [W930](W930-a-seek-forgot-commits.md) | Fixed | A seek made a pool forget what it had committed |
| [W940](W940-an-overtaken-group-looped.md) | Fixed | A Kafka group that a trim had overtaken was reset at every start |
| [W941](W941-a-shown-offset-vanished.md) | Fixed | An offset that a Kafka group had been shown vanished at its restart |
| [W960](W960-a-consumer-stops-after-a-trim-of-an-open-lease.md) | Fixed | A consumer stops needlessly after a trim of an open lease |
| [W961](W961-a-consumer-made-by-a-seek-stopped.md) | Fixed | A consumer that a seek had made stopped needlessly |
| [W962](W962-committed-batches-came-again-after-a-release.md) | Fixed | Committed batches came again after a release |
| [W963](W963-a-consumer-out-of-order-after-a-trim.md) | Fixed | A consumer gave a writer's records out of order after a trim |
| [W971](W971-a-batch-overtook-refused-ones.md) | Fixed | A Kafka batch overtook those that were refused for another name's numbers |
| [W972](W972-unread-records-of-a-rotated-topic.md) | Fixed | A Kafka consumer isn't told of what it had yet to read of a rotated topic |
| [W980](W980-a-correction-was-logged-late.md) | Fixed | A correction of the clocks was logged up to 30 s late |
| [W981](W981-a-rounded-stamp-hid-a-trim.md) | **Partly open** | A resend's rounded stamp hid a trim from a window |
| [W982](W982-librdkafka-committed-past-a-marker.md) | Fixed | librdkafka committed past unread records as it closed |
| [W984](W984-reads-that-met-at-a-cursor.md) | Fixed | Two reads that met at a cursor missed or repeated a record that was cut |
| [W985](W985-a-pad-with-no-stamp-moved-a-time.md) | Fixed | A pad with no stamp moved a time, for some searches only |
| [W986](W986-a-follower-began-at-old-records.md) | Fixed | A follower that started during a failover began at old records |
| [W990](W990-a-follower-skipped-what-came-while-it-waited.md) | Fixed | A follower skipped what was appended while it waited for a seal at its start |
| [W991](W991-a-stream-passed-a-second-trim.md) | Fixed | A Spark stream passed a second trim of a wide file in silence |
| [W1002](W1002-du-listed-no-trash-for-an-entry.md) | Fixed | `du DIR` showed no trash for an entry, although `du DIR/ENTRY` did |
| [W1065](W1065-a-window-passed-a-lost-history.md) | Fixed | After a restore, a window of time left out the lost records with no error |
| [W1340](W1340-an-unstarted-reader-passed-a-trim.md) | Fixed | A reader passed a trim that came before its first record |
| [W1341](W1341-a-start-at-the-end-skipped-records.md) | Fixed | A start at the end skipped what was appended while it waited |
| [W1342](W1342-since-passed-a-lost-history.md) | Fixed | A read with only `--since` passed a lost history |
| [W1343](W1343-last-with-a-stop-gave-nothing.md) | Fixed | `last` with a stop gave no records |
| [W1344](W1344-a-seek-excused-trimmed-numbers.md) | Fixed | A seek or a commit among a wide file's trimmed numbers passed them |
| [W1345](W1345-a-commit-beyond-the-end-during-a-failover.md) | Fixed | A commit beyond the end was taken during a failover |
| [W1346](W1346-a-false-lag-of-0.md) | Fixed | A directory's listing showed a lag of 0 that wasn't true |
| [W1347](W1347-a-resend-had-no-time.md) | Fixed | A resent record had no time if the chunk size wasn't a power of two |
| [W1348](W1348-a-listing-passed-a-trim.md) | Fixed | An S3 listing passed a trim of a file that it had yet to reach |
| [W1349](W1349-no-frame-at-offset.md) | Fixed | A reader stopped with "the file has no frame at offset" |
| [W1350](W1350-false-successes-of-tail-and-append.md) | Fixed | `tail` and `append` hid what a signal had cut short |
| [W1351](W1351-edges-of-http-and-s3.md) | Fixed | S3 ignored conditions on time, and a follower with a stop was silent |
| [W1352](W1352-latest-in-a-wide-file.md) | **Partly open** | Kafka's `latest` passes a new record of a wide file that is numbered before an old one |
| [W1353](W1353-kafkas-log-hides-what-a-trim-left.md) | **Open** | Kafka's log of a trimmed wide file hides records that native readers get |
| [W1354](W1354-holes-between-a-listings-pages.md) | Fixed | An S3 listing had holes between its pages |
| [W1480](W1480-a-start-was-noted-after-a-wait.md) | Fixed | `consumer seek --to-end` and a secured gateway's follower skipped records while they waited for the leader |
| [W1481](W1481-a-directorys-follower-with-a-stop.md) | Fixed | A directory's follower with a later `until` skipped the records before that |
| [W1020](W1020-splits-after-a-silent-loss.md) | Fixed | A job of splits repeats a record after all three disks lose it |
| [W1100](W1100-an-offset-that-readers-pass.md) | Fixed | At level 2, a retried Kafka batch in a wide file was acknowledged at the offset of the copy that readers pass |
| [W1371](W1371-dead-letters-followed-a-moved-file.md) | Fixed | Dead letters went to a file that had been moved aside |
| [W1375](W1375-a-snapshots-cursor-elsewhere.md) | Fixed | A directory's cursor from a snapshot was accepted elsewhere |
| [W1378](W1378-a-file-that-came-back-was-read-again.md) | **Partly open** | A file that was moved out and back was read again |
| [W1382](W1382-a-replaced-consumer-took-its-name-back.md) | Fixed | A replaced consumer of a directory took its name back |
| [BW2](BW2-a-full-table-forgot-producers.md) | Fixed | A full table forgot Kafka producers that could still be retrying |
| [BW4](BW4-two-gateways-took-a-groups-commits.md) | Fixed | A group's old gateway could undo a commit that its new one had answered |
| [BW11](BW11-offsets-reused-after-a-restore.md) | Fixed | A topic that was made again after a restore reused the lost one's offsets |
| [BW12](BW12-an-unreachable-server-counted-as-up.md) | Fixed | In a large cluster, an unreachable idle server counted as up for minutes |
| [W1293](W1293-a-snapshot-shadowed-another.md) | Fixed | A snapshot took the place of one of the same name higher in the tree |
| [W1294](W1294-a-stop-below-the-first-number.md) | Fixed | After a restore, `--to-number` gave nothing and exited 0 |
| [W1297](W1297-drained-with-late-records.md) | Fixed | A server was called drained while it had the only copy of late records |
| [W1298](W1298-mended-keys-and-null-headers.md) | Fixed | A key that wasn't UTF-8 was changed, and Python gave a null header as empty |
| [W1285](W1285-a-younger-file-reused-its-numbers.md) | **Open** | After a restore, a file that was younger than the backup gives its offsets and numbers again |
| [W1286](W1286-a-restore-forgot-a-give-up.md) | **Open** | A restore forgets a give-up, and readers then pass the lost record |
| [W1287](W1287-a-stale-tail-after-a-restore.md) | **Open** | After a restore, a dead primary's unacknowledged tail takes offsets that were acknowledged |
| [W1520](W1520-a-trim-erased-a-loss.md) | **Open** | A trim erases a loss that left no void, and readers pass it |
| [W1521](W1521-a-hold-ended-early.md) | Fixed | A move or an election cut short the readers' time to catch up |
| [W1389](W1389-a-streams-path-was-the-directorys.md) | Fixed | A stream's `path` was the directory's for files that had been rotated out |
| [W1494](W1494-a-replaced-worker-missed-its-successor.md) | **Open** | Below level 4, a replaced consumer goes on if its last file has gone |
| [W1390](W1390-a-streams-since-ignored-later-files.md) | Fixed | A stream's `since` didn't apply to files that it found later |
| [W1322](W1322-one-verdict-for-every-view.md) | Partly open | One verdict hid records from a file that lacked their first copies |

| Hangs and crashes | State | What happened |
|---|---|---|
| [H1](H01-retries-buried-the-leader.md) | Fixed | After a short outage, clients' retries buried the leader |
| [H2](H02-repair-loop-on-spinning-disks.md) | Fixed | On spinning disks, one server's absence set repair into a loop that didn't end |
| [H3](H03-a-stale-follower-hid-the-leader.md) | Fixed | One follower that was out of touch hid a healthy leader |
| [H4](H04-callers-knew-only-the-leader.md) | Fixed | Servers and clients that had met only the leader never found the next |
| [H5](H05-memory-of-reads.md) | Fixed | A read held hundreds of times its size in memory |
| [H6](H06-small-records-on-spinning-disks.md) | Fixed | Small records in the log of a spinning disk are slow to read and to repair |
| [H7](H07-sealed-on-a-dead-disk.md) | Fixed | One dead disk in a burst left a file unreadable |
| [H8](H08-bad-sector-with-no-data.md) | Fixed | One bad sector that held no data blocked a file |
| [H9](H09-one-call-that-never-returns.md) | Fixed | A disk stayed healthy though one of its calls never returned |
| [H10](H10-full-disk-stays-full.md) | Fixed | A full disk stayed full after its data was purged |
| [H11](H11-a-dead-name-server-stopped-elections.md) | Fixed | One dead name server stopped elections |
| [H12](H12-callers-that-hung-up-kept-their-places.md) | Fixed | Callers that had hung up kept their places, and locked live ones out |
| [H13](H13-a-dropped-connection-hung-a-writer.md) | Fixed | A writer hung when its lease moved to the connection for floods |
| [H14](H14-a-primarys-memory-grew-with-its-leases.md) | Fixed | A primary's memory grew with its leases, past its limit |
| [H15](H15-wiped-coordinator-never-catches-up.md) | Fixed | A wiped coordinator never caught up under load |
| [H16](H16-unelectable-member-blocks-elections.md) | Fixed | A member that could not be elected blocked every election |
| [H17](H17-flood-fills-followers-logs.md) | Fixed | One client's flood held up seals when followers' logs filled |
| [H18](H18-python-hangs-at-exit.md) | Fixed | A Python program hung at exit after a partial scan |
| [H19](H19-old-images-stall-servers.md) | Fixed | Coordinators on old images stalled running servers, with no alarm |
| [H20](H20-out-of-descriptors.md) | Fixed | A server that could open no file stalled its writers |
| [H21](H21-forgotten-disk-works-again.md) | Fixed | A forgotten disk that worked again was not taken back if its server had another |
| [H22](H22-runbooks-and-dev.md) | Fixed | Two runbooks could not be followed, and `dev` never returned after `member remove` |
| [H23](H23-four-of-five-after-a-power-cut.md) | Fixed | Five coordinators stop together, four return, and there is no leader |
| [H24](H24-starved-server-never-discards.md) | Fixed | A starved server never discarded a stale replica |
| [H25](H25-torn-writes-that-pass-for-rot.md) | Fixed | Two rare torn writes passed for rot, so that a seal could wait for an operator |
| [H26](H26-requests-for-leases-starved-in-the-window.md) | Fixed | Requests for leases starved in a client's window |
| [H27](H27-a-paused-reader-held-the-window.md) | Fixed | A reader that wasn't being polled held up all of its client's calls |
| [H28](H28-one-cut-link-stopped-three-servers.md) | Fixed | One cut link stopped the appends of a cluster with three servers |
| [H29](H29-a-burst-of-opens.md) | Fixed | Recovery from a burst of opens had become several times slower |
| [H30](H30-one-transfer-caused-the-next.md) | Fixed | One transfer of leadership caused the next |
| [H31](H31-several-voids-in-one-chunk.md) | Fixed | A chunk with several voids could not be copied |
| [H32](H32-two-unreadable-blocks.md) | **Partly open** | Two unreadable blocks after the log's last group hold up a seal |
| [H33](H33-a-log-that-cannot-be-compacted.md) | **Partly open** | A full disk stays full if its log can't be compacted and another program takes the reserve |
| [H36](H36-a-needless-copy-after-a-power-cut.md) | Fixed | An ordinary power cut could raise the alarm for a coordinator's copy |
| [H37](H37-a-panic-hung-a-librarys-caller.md) | Fixed | A panic in a background task hung the library's caller |
| [H38](H38-repair-and-scans-beside-appends.md) | Fixed | Repair and scans beside appends missed their limits on slow disks |
| [H39](H39-a-replaced-file-came-back.md) | Fixed | A power cut could bring back, empty, a replica that a copy had replaced |
| [H42](H42-the-scrubber-missed-its-interval.md) | Fixed | The scrubber could take longer than its interval |
| [H44](H44-failovers-in-a-cold-start.md) | **Partly open** | A crowd's cold start causes failovers |
| [H45](H45-a-starved-servers-excess-replicas.md) | Fixed | A starved server kept its excess replicas for minutes |
| [H46](H46-a-chunk-after-a-hidden-tear.md) | Fixed | The chunk after a hidden torn write made a seal wait for an operator |
| [H47](H47-no-inode-for-a-length.md) | Fixed | A disk that was out of inodes took no seal |
| [H48](H48-a-scan-lost-a-signal.md) | Fixed | Opening a scan could cost an asyncio program a signal |
| [H50](H50-a-seal-never-ended-on-slow-disks.md) | Fixed | A lease with a rotten frame was never sealed on slow disks |
| [H51](H51-a-slow-disk-held-up-expiry.md) | Fixed | One slow disk held up all expiry |
| [H52](H52-a-slow-lease-copy-held-up-the-others.md) | Fixed | A slow copy of one unsealed lease held up the copies of all others |
| [H53](H53-newcomers-behind-a-flood.md) | Fixed | An overdue turn put newcomers behind a flood |
| [H54](H54-p99-after-a-fault-at-high-load.md) | **Open** | After a server is lost at high load, appends' p99 can pass 50 ms |
| [H55](H55-memory-in-a-forced-drain.md) | Fixed | A server whose log was full could take more than 512 MiB |
| [H56](H56-two-candidates-in-one-term.md) | Fixed | Two candidates that stood together cost a second election |
| [H57](H57-small-records-p99.md) | Fixed | Small records on slow disks have twice the p99 that they had |
| [H60](H60-a-second-sync-beside-scans.md) | Fixed | A commit group's second sync slows appends beside scans |
| [H61](H61-a-power-cut-in-a-long-table.md) | Fixed | A power cut in the middle of a long table passed for damage |
| [H62](H62-a-failed-copy-and-a-recorded-length.md) | Fixed | A failed copy that a power cut brought back was taken for damaged |
| [H63](H63-an-erased-log-beside-a-lost-disk.md) | **Open** | An erased log beside a second lost disk holds up a seal |
| [H64](H64-a-follower-stopped-at-a-slow-seal.md) | Fixed | A follower from the end stopped with `OutOfOrder` because a seal was slow |
| [H65](H65-ctrl-c-took-a-wake-up-descriptor.md) | Fixed | Ctrl-C as a scan was opened could cost a program its wake-up descriptor |
| [H66](H66-a-fifth-member-stopped-the-cluster.md) | Fixed | Adding a fifth coordinator could stop the cluster |
| [H67](H67-every-member-replaced-at-once.md) | Fixed | A client was left behind if every coordinator was replaced within seconds |
| [H68](H68-clients-that-started-first.md) | Fixed | Clients failed at once if they started before the chunkservers |
| [H69](H69-a-deleted-directory-of-lengths.md) | Fixed | A disk whose `lengths/` directory was deleted failed until a restart |
| [H70](H70-no-inode-for-a-missing-file.md) | Fixed | A disk with no free inode couldn't start if a replica's file had gone |
| [H71](H71-starved-in-a-crowd.md) | Fixed | One slow turn left a principal behind all the work of a crowd |
| [H72](H72-starved-by-light-users.md) | Fixed | A stream of light users kept a heavier one waiting |
| [H73](H73-a-cut-in-a-handshake.md) | Fixed | A cut in the middle of a handshake stalled a writer for 5.8 s |
| [H76](H76-zeros-at-the-end-of-one-log.md) | Fixed | Zeros at the end of one disk's log held up a seal, though the other two were sound |
| [H82](H82-a-starved-server-that-keeps-going-missing.md) | Fixed | A starved server that kept missing heartbeats kept its excess replicas |
| [H86](H86-a-slow-disk-lengthened-maintenance.md) | Fixed | A slow disk lengthened other servers' maintenance windows |
| [H90](H90-a-signal-on-another-thread.md) | Fixed | Opening a scan can cost an asyncio program a signal that another thread takes |
| [H91](H91-a-stop-stuck-on-its-last-words.md) | Fixed | A stopped `tail --cursor` never ended if its stderr was stuck too |
| [H93](H93-a-deleted-quarantine.md) | Fixed | Disks whose `quarantine/` directory was deleted kept failing, and appends stopped |
| [H94](H94-a-seal-waited-for-an-unnamed-disk.md) | Fixed | A seal waited for a missing disk, and its alarm named only servers that were up |
| [H98](H98-requests-larger-than-their-charge.md) | **Partly open** | A waiting request held up to 18 times the memory that it was charged for |
| [H106](H106-a-needless-stop-after-a-second-seal.md) | Fixed | A reader that had forgotten writers stopped for no reason after a second seal |
| [H107](H107-lost-frames-were-named-one-at-a-time.md) | **Partly open** | A seal named its lease's lost frames one at a time |
| [H119](H119-a-listing-looked-at-every-disk.md) | Fixed | Each `ListFiles` looked at every disk of the cluster, while heartbeats waited |
| [H124](H124-a-disk-that-cannot-record-lengths.md) | Fixed | A disk that could never record a length seemed healthy, and never freed its log |
| [H125](H125-a-copy-undid-a-give-up.md) | Fixed | A copy that was under way could undo an operator's giving up on a frame |
| [H126](H126-p99-of-a-skewed-load.md) | **Open** | The scenario `wide/reshuffle` misses its p99, even before its reshuffle |
| [H1101](H1101-appends-beside-the-pools-filling.md) | Fixed | A light load missed its p99 while a spinning disk fills its pool |
| [H134](H134-a-needless-copy-at-a-leader-that-was-cut-off.md) | Fixed | A leader that was cut off or down while two others restarted keeps a needless copy |
| [H139](H139-a-new-file-hid-an-overdue-sync.md) | Fixed | Creating a replica's file hid a disk's overdue sync, and appends waited for 15 s |
| [H140](H140-a-lease-on-a-stalled-disk.md) | Fixed | A new lease went to a stalled disk if that was the last of its rack |
| [H141](H141-late-repair-after-an-election.md) | Fixed | After an election, repair outwaited a short grace period, and asked a dead holder first |
| [H150](H150-two-servers-with-one-address.md) | Fixed | Two servers with one address kept replacing each other |
| [H170](H170-failovers-starve-raft.md) | Fixed | A leader that was behind with failovers blamed sound servers, and lost its quorum |
| [H180](H180-a-server-that-boots-and-dies.md) | **Partly open** | A server that booted after a power cut and died again left its files waiting for an operator |
| [H190](H190-erasing-panicked-a-full-disk.md) | **Partly open** | Erasing a segment could panic the server of a full disk |
| [H191](H191-a-moved-volume-taken-for-a-copy.md) | Fixed | A volume that moved with its address was taken for a copy |
| [H210](H210-a-copy-whose-reply-was-lost.md) | Fixed | A seal waited for a frame that an unlisted copy had |
| [H230](H230-a-refused-record-leaves-its-file.md) | Fixed | With small chunks, a first record that is too large leaves an empty file |
| [H231](H231-a-spinning-disk-taken-for-flash.md) | Fixed | A spinning disk can be taken for flash |
| [H270](H270-a-reader-inside-a-void.md) | Fixed | A reader that had stopped between two frames could never go on once one void replaced both |
| [H300](H300-a-forked-appender-lost-its-file.md) | Fixed | A forked appender and a scan from a cursor didn't follow a rename |
| [H301](H301-a-batch-that-is-too-large-uncompressed.md) | Fixed | Java's producer dropped batches of over 16 MiB uncompressed |
| [H302](H302-a-producer-that-is-no-longer-known.md) | Fixed | An idempotent producer stopped for good once it was no longer known |
| [H303](H303-negative-commits.md) | Fixed | KafkaJS couldn't recover from a trim |
| [H304](H304-zstd-that-nobody-chose.md) | Fixed | Consumers crashed on zstd that none of them chose |
| [H305](H305-five-mismatches-with-kafka.md) | Fixed | Five small mismatches with Kafka |
| [H306](H306-a-claim-by-a-request-that-has-ended.md) | Fixed | A dead worker's batch never reached an HTTP worker that used `wait` |
| [H307](H307-answers-that-never-change.md) | Fixed | A pool's large batch got 429 for ever, and a removed file's commit 503 |
| [H308](H308-a-fork-during-a-look-up.md) | Fixed | A forked child could hang for good if the cluster had host names |
| [H309](H309-a-stream-of-a-wide-file-stalled.md) | Fixed | A Spark stream of a wide file got nothing for a minute |
| [H310](H310-a-follower-outlived-its-pipe.md) | Fixed | `tail -f` outlived its pipe |
| [H311](H311-a-full-disk-gave-its-reserve-away.md) | Fixed | A full disk gave its reserve away |
| [H312](H312-one-disk-stopped-its-server.md) | Fixed | One disk's trouble kept its server from starting |
| [H313](H313-a-restore-after-a-trim.md) | Fixed | A file that was trimmed since its backup couldn't be read |
| [H314](H314-stuck-repairs-stopped-scrubbing.md) | Fixed | Stuck repairs stopped all scrubbing |
| [H315](H315-a-drain-waited-for-a-purged-file.md) | Fixed | A drain never ended over a purged file's pieces |
| [H316](H316-an-overloaded-leader-makes-more-work.md) | Fixed | An overloaded leader made more work for itself |
| [H317](H317-long-waits-on-slow-disks.md) | **Partly open** | Slow disks kept some appends waiting for 10 s or more |
| [H318](H318-uncounted-memory.md) | Fixed | A chunkserver held memory that its bound didn't count |
| [H319](H319-three-changes-with-no-upgrade-step.md) | Fixed in the changelog | Three changes from 0.1.0 had no upgrade step |
| [H330](H330-a-follower-that-waits-for-an-append.md) | Fixed | A follower by number got restored records only with the next append |
| [H340](H340-headers-swallowed-ctrl-c.md) | Fixed | Python's `append` with headers swallowed Ctrl-C |
| [H350](H350-a-gateway-without-chunkservers.md) | Fixed | A gateway that reached no chunkserver kept its clients |
| [H370](H370-an-interrupted-next-keeps-its-claim.md) | Fixed | An interrupted call of a pool's `next` kept its claim |
| [H371](H371-a-client-outlives-its-runtime.md) | Fixed | A client hung once the first runtime that used it had ended |
| [H372](H372-a-new-server-was-never-filled.md) | Fixed | A new server was never filled |
| [H373](H373-a-demoted-member-cannot-make-a-majority.md) | Fixed | Three of five coordinators elect nobody, if one of them was demoted |
| [H380](H380-an-empty-lease-called-lost.md) | Fixed | A restored lease that took no record was called lost for good |
| [H390](H390-drained-servers-stay-witnesses.md) | Fixed | Drained servers stayed on the panel of witnesses |
| [H404](H404-moved-servers-stayed-unknown.md) | Fixed | Servers that had changed address counted as unknown |
| [H406](H406-a-removed-files-lost-piece.md) | Fixed | A removed file's coded chunks stayed degraded |
| [H409](H409-a-foreign-disk-stopped-its-server.md) | Fixed | A disk of another cluster stopped its server |
| [H421](H421-librdkafka-and-short-topic-names.md) | Fixed | librdkafka couldn't parse the metadata of topics with short names |
| [H424](H424-two-producers-never-recovered.md) | Fixed | KafkaJS's and aiokafka's idempotent producers never recovered from an outage |
| [H441](H441-a-consumer-stopped-by-a-harmless-trim.md) | Fixed | A consumer stopped at a trim that took only records which it had committed |
| [H461](H461-a-lone-holder-loses-an-unacknowledged-frame.md) | Fixed | A seal's only holder lost a frame that was never acknowledged |
| [H480](H480-a-copy-waited-for-missing-pieces.md) | Fixed | A copy waited two minutes for pieces that were known to be missing |
| [H501](H501-an-alarm-named-a-trim-that-did-nothing.md) | Fixed | After a restore, an alarm named a trim that did nothing |
| [H610](H610-drained-disks-stay-witnesses.md) | **Partly open** | Drained disks stayed witnesses |
| [H611](H611-one-failure-during-a-drain.md) | Fixed | Before finalizing, one failure during a drain blocked changes |
| [H631](H631-a-foreign-disk-opened-first.md) | Fixed | A foreign disk that opened first stopped its server |
| [H632](H632-a-blank-disk-spoiled-a-new-ssd.md) | Fixed | A blank disk made a new SSD look like a wrong one |
| [H731](H731-a-hung-disk-beside-its-log.md) | Fixed | A separate log hid a hung disk |
| [H732](H732-a-trimmed-middle-called-corrupt.md) | Fixed | After a restore, trimmed chunks were called corrupt |
| [H733](H733-stuck-after-a-give-up.md) | Fixed | A seal stayed stuck after every give-up |
| [H740](H740-a-pause-shortened-a-timeout.md) | Fixed | A server with a slow disk fenced its leases after a long pause |
| [H761](H761-two-tokens-stop-a-producer.md) | Fixed | A producer that used two tokens by turns had a fatal error |
| [H762](H762-a-cut-off-gateway-keeps-producers.md) | Fixed | A gateway that was cut off kept librdkafka's producers |
| [H766](H766-a-revocation-fails-records.md) | Fixed | A revocation failed the records of a producer that had its new token |
| [H784](H784-a-disk-drain-stopped-appends.md) | Fixed | The drain of a server's last working disk stopped appends |
| [H785](H785-maintenance-stopped-appends.md) | Fixed | After `server maintain`, one failure stopped appends though three servers were up |
| [H786](H786-a-full-log-device-was-not-named.md) | Fixed | A full `--log-dir` stopped appends, and nothing pointed to it |
| [H787](H787-reinstalled-and-swapped-servers-stayed-unknown.md) | **Partly open** | Servers that had swapped addresses, or been reinstalled, counted as unknown after a restore |
| [H788](H788-leases-granted-during-a-backup.md) | Fixed | A lease that was granted while `backup` waited could be called lost |
| [H791](H791-a-consumer-failed-with-its-primary.md) | Fixed | A consumer failed as soon as its file's primary died |
| [H811](H811-give-took-another-teams-group.md) | Fixed | `consumer give` took another token's group of the same name |
| [H813](H813-a-small-gateway-refused-a-pack.md) | Fixed | A small gateway never served a pack that it had room for |
| [H820](H820-a-server-asked-one-coordinator-in-a-hurry.md) | **Partly open** | A server with a dead or new disk didn't start, or joined the wrong cluster |
| [H821](H821-status-panicked-as-a-server-joined.md) | Fixed | A coordinator panicked while its cluster was starting |
| [H831](H831-needless-stops-of-windows-around-the-finalizing.md) | Fixed | Whole windows failed after `trim --age`, around the finalizing |
| [H860](H860-a-hung-log-was-blamed-on-its-disk.md) | Fixed | The alarm for a hung log device named only the data disk |
| [H861](H861-a-lease-that-nobody-took-up-is-called-lost.md) | Fixed | A lease that no server took up is called lost |
| [H870](H870-a-put-back-record-taken-for-a-cut.md) | Fixed | A reader by number took a record that was put back for a cut one |
| [H882](H882-a-new-stream-reported-an-old-trim.md) | Fixed | A new Spark stream with `since` reported a trim that came before it |
| [H891](H891-followers-gave-up-at-their-start.md) | Fixed | A follower that started while a seal waited gave up |
| [H1355](H1355-a-needless-stop-at-a-put-back-copy.md) | Fixed | A reader from a time stopped at a resend whose first copy it had read |
| [H895](H895-a-reader-outlives-its-runtime.md) | Fixed | A reader panicked once its first tokio runtime had ended |
| [H896](H896-an-archived-file-stops-a-stream.md) | Fixed | Archiving a file beyond its token's path stops a Spark stream |
| [H901](H901-a-moment-without-a-coding-rule.md) | **Partly open** | A moment without a coding rule filled the disks for good |
| [H910](H910-a-freeze-put-off-the-drain.md) | Fixed | A freeze of the process put off the next drain of a segment |
| [H931](H931-a-receipt-at-an-old-gateway.md) | Fixed | A gateway of 0.2.0 refused an upgraded gateway's receipts |
| [H932](H932-fsck-under-a-leader-of-0.1.0.md) | Fixed | `fsck` failed while the leader ran 0.1.0 |
| [H950](H950-repair-waited-for-one-target.md) | Fixed | Repair waited for one target while another was idle |
| [H951](H951-both-copies-of-an-identity.md) | **Partly open** | The advice for a disk with no sound identity could destroy a last copy |
| [H952](H952-one-job-in-each-interval.md) | Fixed | Repair's limit on jobs at once also limited its jobs in each interval |
| [H953](H953-a-change-of-form-under-maintenance.md) | Fixed | Repair dropped the form of a chunk on which `server maintain` had relied |
| [H954](H954-partial-replicas-beside-lost-pieces.md) | Fixed | Partial replicas kept a degraded cluster from rebuilding its pieces |
| [H970](H970-readers-wait-for-a-dead-third-disk.md) | **Open** | After a power cut that kills a server, readers wait for an operator |
| [H1000](H1000-a-snapshot-kept-a-lost-lease.md) | Fixed | A lost lease's alarm didn't name the snapshot that defeated its remedies |
| [H1001](H1001-the-advised-read-past-a-lost-lease.md) | Fixed | The read that a lost lease's alarm advised stopped at a resent record |
| [H1003](H1003-the-advice-for-an-absent-disk.md) | Fixed | The advice for an absent disk called off its server's other drains |
| [H1030](H1030-a-paused-primary-that-holds-a-piece.md) | Fixed | A paused primary that holds a piece delays the reader of a coded chunk |
| [H1066](H1066-no-offsets-after-a-trim.md) | Fixed | Kafka's producers get no offsets once the start of their concurrent lease is trimmed |
| [H1200](H1200-a-writer-that-asked-for-ever.md) | Fixed | A writer that had given up asked the leader for ever |
| [H1500](H1500-a-long-batch-was-always-overtaken.md) | Fixed | A long batch got 503 at every try if another shipper shared its address |
| [H1381](H1381-a-gateways-follower-stalled.md) | Fixed | A gateway's follower of a growing directory stalled, and starved appends |
| [H1383](H1383-one-batch-stopped-a-pool.md) | Fixed | One slow batch stopped a directory's whole pool |
| [H1384](H1384-a-finished-files-removal-stopped-readers.md) | **Partly open** | Removing or archiving a finished file stopped a directory's readers |
| [BH3](BH3-each-election-restarted-a-leases-wait.md) | Fixed | Each election restarted the wait for a lease to run out |
| [BH10](BH10-idle-partitions-held-up-commits.md) | Fixed | Idle partitions held up their token's commits and look-ups |
| [BH17](BH17-repair-paid-an-old-debt.md) | Fixed | Repair stood still after its limit had been lowered and raised |
| [S2848](S2848-registrations-in-step-with-searches.md) | Fixed | Registrations never reached two of three live coordinators |
| [S7200246](S7200246-a-bad-sector-beneath-an-extent.md) | Fixed in the checker | A bad sector that no read reaches |
| [H1291](H1291-seals-found-no-room.md) | Partly open | A seal that found no room hid acknowledged records from readers |
| [H1510](H1510-dead-primaries-outgrow-the-reserves.md) | **Open** | Readers still wait when the chunks of dead primaries outgrow the reserves |
| [H1292](H1292-a-stop-during-a-removal.md) | Fixed | A stop during a removal made the next start rewrite the whole disk |
| [H1295](H1295-a-snapshot-ended-in-a-void.md) | Fixed | A snapshot that ended within a void was read for ever |
| [H1296](H1296-copies-to-a-cut-off-rack.md) | Partly open | Copies went to a rack that was cut off, and never to a server under maintenance |
| [H1430](H1430-a-slow-leader-kept-leading.md) | Fixed | A leader that couldn't keep up kept leading |
| [H1511](H1511-long-stalls-count-once.md) | **Open** | A leader that stalls for long stretches keeps leading |
| [H1431](H1431-a-late-heartbeat-made-the-next-larger.md) | Fixed | A late heartbeat made the next one larger |
| [H1432](H1432-a-late-leader-blamed-servers.md) | Fixed | A leader blamed servers for its own lateness |
| [H1386](H1386-a-cursor-outgrew-the-url.md) | Fixed | The gateway refused its own cursor of a large directory |
| [H1490](H1490-a-given-consumer-left-its-rotated-files.md) | Fixed | A directory's consumer stopped at a rotated file after `consumer give` |
| [H1491](H1491-a-rename-stopped-a-new-consumer.md) | Fixed | A rename anywhere stopped a directory's new consumer at an old trim |
| [H1492](H1492-a-directorys-consumer-could-not-be-removed.md) | Fixed | `consumer rm` refused some consumers of directories |
| [H1493](H1493-rotated-files-held-up-a-consumer.md) | Fixed | Finished files that had been rotated out held up a directory's consumer |
| [H1387](H1387-python-refused-directories.md) | Fixed | Python and HTTP refused directories where the manual offered them |
| [H1391](H1391-a-stream-died-when-nothing-matched.md) | Fixed | A stream of a pattern died at a rotation |
| [H1323](H1323-a-short-wait-suspended-retention.md) | Partly open | A restart of 8 s suspended retention until the disks were full |
| [H1324](H1324-retention-passed-a-writers-bound.md) | Partly open | A writer failed when retention had passed its bound |

| Security | State | What happened |
|---|---|---|
| [X1](X01-ended-tokens.md) | Fixed | A revoked or expired token still acted |
| [X2](X02-floods-from-strangers.md) | Fixed | Anyone who could reach a port could cause elections and failovers |
| [X3](X03-token-prompt-in-plain-http.md) | Fixed | A secured coordinator asked a browser for a token over plain HTTP |
| [X4](X04-a-forged-cursor.md) | Fixed | A forged cursor aborted the gateway |
| [X5](X05-tails-exhaust-a-gateway.md) | Fixed | One token's tails exhausted a gateway's memory |
| [X6](X06-sessions-by-token-id.md) | Fixed | A gateway without credentials gave a token's session to anyone who knew its id |
| [X7](X07-removed-coordinator-takes-tokens.md) | Fixed | A removed coordinator still served a revoked token |
| [X8](X08-a-token-fills-the-disks.md) | Fixed | One token can fill every disk |
| [X9](X09-floods-keep-new-connections-out.md) | Fixed | A flood from a node's own address, or from thousands, keeps its new connections out |
| [X10](X10-a-flood-of-challenges.md) | **Partly open** | A sustained flood of new connections still delays clients' own |
| [X11](X11-backward-numbers.md) | **Partly open** | A writer that numbers its records backwards can stop readers |
| [X14](X14-member-list-for-a-revoked-token.md) | Fixed | A removed coordinator listed the members for a revoked token |
| [X26](X26-a-token-uses-up-a-files-indices.md) | Fixed | One token can use up the chunk indices of a file that it shares |
| [X30](X30-any-reader-could-take-a-consumer.md) | Fixed | Any read token could take over another's consumer |
| [W1400](W1400-no-offset-in-a-topic-made-again.md) | Fixed | A group was told that it had no offset just after its topic was made again |
| [W1401](W1401-a-group-passed-a-moved-topic.md) | Fixed | A group passed a moved topic's unread records |
| [W1402](W1402-a-commit-undid-a-seek.md) | Fixed | A seek missed a quiet group, or was undone by a commit |
| [W1403](W1403-hidden-partitions.md) | Fixed | A topic hid its files beyond a missing number, or beyond 255 |
| [W1404](W1404-resets-that-could-skip.md) | Fixed | A group was reset to the end after a restore, or in a partition that had been empty |
| [W1405](W1405-a-kafka-seek-before-an-old-loss.md) | Fixed | A Kafka consumer that sought to just before an old loss wasn't told |
| [W1406](W1406-old-times-that-were-ahead.md) | Fixed | A search by time passed old records whose times were ahead |
| [H1407](H1407-a-static-member-fenced-itself.md) | Fixed | A static member was fenced by its own restart |
| [H1450](H1450-a-power-cut-stopped-small-clusters.md) | **Open** | A power cut that killed a server or two stopped a whole cluster, and still stops six |
| [H1451](H1451-one-damaged-disk-held-up-a-seal.md) | Fixed | Lasting damage held up a seal that a sound disk could end |
| [W1470](W1470-a-partition-with-no-commit-was-passed.md) | Fixed | A group passed a moved partition in which it had yet to commit |
| [W1471](W1471-assign-lifts-a-stop.md) | **Open** | A consumer that uses `assign` lifts its group's stop |
| [H1472](H1472-commits-refused-after-a-seek.md) | **Open** | After a seek, a gateway's restart stops a consumer's commits |
| [X31](X31-unpaid-work-in-kafkas-port.md) | Fixed | One token could stall a gateway, or fill its memory, through Kafka's port |
| [X32](X32-a-faulty-pack-stops-consumers.md) | Fixed | One faulty pack stops a partition's Kafka consumers |
| [X33](X33-purged-records-on-an-idle-disk.md) | Fixed | Purged records stayed on an idle disk |
| [X34](X34-a-variable-beat-a-flag.md) | Fixed | `TALLYFS_TOKEN` beat an explicit `--token-file` |
| [X40](X40-an-ownerless-consumer.md) | Fixed | Any reader can be the first to take a consumer that has no owner |
| [X41](X41-a-commit-beyond-the-end.md) | Fixed | A consumer's owner could commit records that had yet to be appended |
| [X50](X50-a-revocation-under-a-slow-clock.md) | Fixed | A token that was revoked while the leader's clock was slow kept appending |
| [X544](X544-slow-clocks-revived-a-token.md) | Fixed | Slow clocks revived an expired token |
| [X730](X730-a-dead-disks-log.md) | Fixed | A dead disk's separate log kept its records |
| [X765](X765-a-crowd-blocks-other-tokens.md) | Fixed | One token's crowd of producers blocked other tokens' |
| [X1031](X1031-a-log-left-in-the-old-directory.md) | **Open** | A replaced disk's log stays in the old `--log-dir` |
| [BX7](BX7-several-tokens-filled-a-relay.md) | Fixed | Several tokens together held up all calls that a follower relayed |
