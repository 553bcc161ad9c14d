# Bugs

Each bug has a file that says how it showed, what caused it, how it was fixed, which test shows it, and what the fix cost. The open ones are also in
[the known issues](../../docs/known-issues.md). The faults that the documents admitted at `be4587b` are judged apart: [losses](../admitted-losses.md),
[wrong answers](../admitted-wrong-answers.md), [the gateway's faults](../admitted-gateway-faults.md), [hangs](../admitted-hangs.md) and [attacks](../admitted-attacks.md).
So are [the wrong answers that were still admitted in 0.2.0](../wrong-answers-admitted-in-0.2.0.md), and [its hangs and attacks](../hangs-and-attacks-admitted-in-0.2.0.md).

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
| [L100](L100-giving-up-after-one-copy-is-forgotten.md) | Fixed | A frame could be given up just after one of two silent copies was forgotten |
| [L104](L104-servers-newer-than-a-backup.md) | Fixed | A restore seals a lease short if its chunks are on servers that are newer than the backup, and down |
| [L108](L108-a-copy-that-was-not-mended.md) | Fixed | A lease's copy missed frames that a returning disk had after a bad one |
| [L109](L109-a-log-freed-with-no-inode-for-a-length.md) | Fixed | A disk with no room for a record freed the log that showed a replica's length |
| [L190](L190-a-workers-thread-outlived-the-flush.md) | Fixed | A Python worker exited 0 without the records that one of its threads had queued |
| [L191](L191-a-profiler-withdrew-a-record.md) | Fixed | Under a profiler, an exception withdrew a record whose `append` had returned |
| [L120](L120-retention-passed-a-waiting-seal.md) | Fixed | Retention deleted records that a waiting seal kept readers from |
| [L180](L180-an-offset-in-a-seals-gap.md) | Fixed | A read from an offset in the gap after a reopened seal dropped a resent record |
| [L11](L11-backup-replaces-other-files.md) | Fixed | `backup` replaced another cluster's backup, a link or a device |
| [L12](L12-restore-drops-earlier-records.md) | Fixed | A restore silently dropped records from before the backup |
| [L13](L13-mv-into-a-missing-directory.md) | Fixed | `mv FILE /missing/` made a file |
| [L14](L14-unsynced-bytes-at-a-start.md) | Fixed | A start trusted bytes that were never synced |
| [L15](L15-demotion-shrinks-the-quorum.md) | Fixed | Demotion shrank five voters to two |
| [L16](L16-newer-directories-put-back.md) | Fixed | Putting newer coordinator directories back destroyed them |
| [L17](L17-short-replicas-as-sources.md) | Fixed | A chunk became unreadable although every frame was on some disk |
| [L18](L18-known-damage-forgotten.md) | Fixed | Known damage was forgotten at a restart or a seal |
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
| [L29](L29-a-seal-from-one-old-image.md) | Fixed | Two empty disks and one old image are sealed short |
| [L30](L30-giving-up-beside-an-old-image.md) | Fixed | Giving up on a frame beside an old image dropped the records after it |
| [L31](L31-giving-up-on-a-hidden-end.md) | Fixed | Giving up on a chunk's hidden end dropped the lease's later chunks |
| [L32](L32-a-replica-cut-between-frames.md) | Fixed | A last replica that was cut between two frames took the lease's later chunks with it |
| [L33](L33-two-damages-in-the-last-group.md) | Fixed | Two damages in the log's last group passed for a torn write |
| [L38](L38-excess-deleted-for-rotten-holders.md) | Fixed | An excess replica was deleted although its chunk's holders had all rotted |
| [L39](L39-a-short-frame-between-bad-sectors.md) | Fixed | The copy of an unsealed lease lost a short frame between two bad sectors |
| [L40](L40-a-last-chunk-cut-between-frames.md) | Fixed | A lease's last chunk that was cut between two frames was sealed short in silence |
| [L41](L41-restarted-numbering.md) | Fixed, with an epoch | An equal batch from a shipper that restarts its numbering is dropped |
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

| Wrong answers | State | What happened |
|---|---|---|
| [W901](W901-trimming-to-a-cursor.md) | Fixed | A consumer that trimmed to its own cursor got records twice |
| [W902](W902-flush-succeeds-for-refused-records.md) | Fixed | `flush` and `close` succeeded for records that were refused |
| [W903](W903-fsck-called-unread-files-clean.md) | Fixed | `fsck` called files clean that it had found damaged, or couldn't read |
| [W904](W904-the-only-copy.md) | Fixed | A reader that started in mid-file dropped a record's only remaining copy |
| [W905](W905-gateway-false-statuses.md) | Fixed | The gateway said 200 for what it didn't store, and 401 for what it did |
| [W906](W906-a-change-was-reported-as-failed.md) | Fixed | A change that was made was reported as failed |
| [W907](W907-the-last-records.md) | Fixed | `tail -n` and `last=` gave old records once a file was wide |
| [W908](W908-gateway-restart-reorders.md) | Fixed | A gateway's restart reordered one shipper's batches on a wide file |
| [W909](W909-look-back-budgets.md) | Fixed | The limits on look-backs let repeats through |
| [W10](W10-cursors-after-a-second-seal.md) | Fixed | A cursor repeated records after a second seal or damage |
| [W100](W100-a-copy-hid-its-damage.md) | Fixed | A copy that still had a rotten frame took its replica off the list of damage |
| [W200](W200-a-batch-that-is-put-back.md) | Fixed | A numbered batch that is cut off, retried and put back is stored twice |
| [W230](W230-offsets-of-batches-that-share-a-pack.md) | Fixed | The gateway gave concurrent batches each other's offsets |
| [W240](W240-a-replaced-topic-and-a-new-connection.md) | Fixed | A Kafka consumer that reconnects as its topic is replaced skips records |
| [W260](W260-copies-of-two-running-replicas.md) | Fixed | Copies of two running replicas let a lease be skipped before it had run out |
| [W270](W270-a-file-that-joins-a-waiting-snapshot.md) | Fixed | A file that was moved in or undeleted while a snapshot waited lacked acknowledged records |
| [W271](W271-a-forgotten-producers-retry.md) | Open | A resumed reader repeated a Kafka batch that its cursor listed as delivered |
| [W272](W272-a-cut-kafka-batch-out-of-order.md) | Open | A Kafka batch that a second seal had cut came after a later one |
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
| [W1002](W1002-du-listed-no-trash-for-an-entry.md) | Fixed | `du DIR` showed no trash for an entry, although `du DIR/ENTRY` did |
| [W96](W96-a-trim-hid-a-lost-batch.md) | Fixed | A batch that a seal had lost was taken for a repeat once a trim had passed it |
| [W98](W98-a-stopped-tail-and-a-pause.md) | Fixed | A stopped `tail --cursor` repeats records to a consumer that pauses for 2 s |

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
| [H106](H106-a-needless-stop-after-a-second-seal.md) | Fixed | A reader that had forgotten writers stopped for no reason after a second seal |
| [H107](H107-lost-frames-were-named-one-at-a-time.md) | Fixed | A seal named its lease's lost frames one at a time |
| [H11](H11-a-dead-name-server-stopped-elections.md) | Fixed | One dead name server stopped elections |
| [H119](H119-a-listing-looked-at-every-disk.md) | Fixed | Each `ListFiles` looked at every disk of the cluster, while heartbeats waited |
| [H12](H12-callers-that-hung-up-kept-their-places.md) | Fixed | Callers that had hung up kept their places, and locked live ones out |
| [H124](H124-a-disk-that-cannot-record-lengths.md) | Fixed | A disk that could never record a length seemed healthy, and never freed its log |
| [H125](H125-a-copy-undid-a-give-up.md) | Fixed | A copy that was under way could undo an operator's giving up on a frame |
| [H126](H126-p99-of-a-skewed-load.md) | **Open** | The scenario `wide/reshuffle` misses its p99, even before its reshuffle |
| [H13](H13-a-dropped-connection-hung-a-writer.md) | Fixed | A writer hung when its lease moved to the connection for floods |
| [H134](H134-a-needless-copy-at-a-leader-that-was-cut-off.md) | Fixed | A leader that was cut off or down while two others restarted keeps a needless copy |
| [H139](H139-a-new-file-hid-an-overdue-sync.md) | Fixed | Creating a replica's file hid a disk's overdue sync, and appends waited for 15 s |
| [H14](H14-a-primarys-memory-grew-with-its-leases.md) | Fixed | A primary's memory grew with its leases, past its limit |
| [H140](H140-a-lease-on-a-stalled-disk.md) | Fixed | A new lease went to a stalled disk if that was the last of its rack |
| [H141](H141-late-repair-after-an-election.md) | Fixed | After an election, repair outwaited a short grace period, and asked a dead holder first |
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
| [H38](H38-repair-and-scans-beside-appends.md) | **Partly open** | Repair and scans beside appends missed their limits on slow disks |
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
| [H60](H60-a-second-sync-beside-scans.md) | **Open** | A commit group's second sync slows appends beside scans |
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
| [H170](H170-failovers-starve-raft.md) | Fixed | A leader that was behind with failovers blamed sound servers, and lost its quorum |
| [H86](H86-a-slow-disk-lengthened-maintenance.md) | Fixed | A slow disk lengthened other servers' maintenance windows |
| [H90](H90-a-signal-on-another-thread.md) | Fixed | Opening a scan can cost an asyncio program a signal that another thread takes |
| [H150](H150-two-servers-with-one-address.md) | Fixed | Two servers with one address kept replacing each other |
| [H190](H190-erasing-panicked-a-full-disk.md) | Fixed | Erasing a segment could panic the server of a full disk |
| [H191](H191-a-moved-volume-taken-for-a-copy.md) | Fixed | A volume that moved with its address was taken for a copy |
| [H230](H230-a-refused-record-leaves-its-file.md) | Fixed | With small chunks, a first record that is too large leaves an empty file |
| [H270](H270-a-reader-inside-a-void.md) | Fixed | A reader that had stopped between two frames could never go on once one void replaced both |
| [H231](H231-a-spinning-disk-taken-for-flash.md) | Fixed | A spinning disk can be taken for flash |
| [H210](H210-a-copy-whose-reply-was-lost.md) | Fixed | A seal waited for a frame that an unlisted copy had |
| [H180](H180-a-server-that-boots-and-dies.md) | **Partly open** | A server that booted after a power cut and died again left its files waiting for an operator |
| [H91](H91-a-stop-stuck-on-its-last-words.md) | Fixed | A stopped `tail --cursor` never ended if its stderr was stuck too |
| [H93](H93-a-deleted-quarantine.md) | Fixed | Disks whose `quarantine/` directory was deleted kept failing, and appends stopped |
| [H94](H94-a-seal-waited-for-an-unnamed-disk.md) | Fixed | A seal waited for a missing disk, and its alarm named only servers that were up |
| [H98](H98-requests-larger-than-their-charge.md) | Fixed | A waiting request held up to 18 times the memory that it was charged for |
| [H910](H910-a-freeze-put-off-the-drain.md) | Fixed | A freeze of the process put off the next drain of a segment |
| [H950](H950-repair-waited-for-one-target.md) | Fixed | Repair waited for one target while another was idle |
| [H951](H951-both-copies-of-an-identity.md) | Fixed | The advice for a disk with no sound identity could destroy a last copy |
| [H952](H952-one-job-in-each-interval.md) | Fixed | Repair's limit on jobs at once also limited its jobs in each interval |
| [H953](H953-a-change-of-form-under-maintenance.md) | Fixed | Repair dropped the form of a chunk on which `server maintain` had relied |
| [H954](H954-partial-replicas-beside-lost-pieces.md) | Fixed | Partial replicas kept a degraded cluster from rebuilding its pieces |
| [H1000](H1000-a-snapshot-kept-a-lost-lease.md) | Fixed | A lost lease's alarm didn't name the snapshot that defeated its remedies |
| [H1001](H1001-the-advised-read-past-a-lost-lease.md) | Fixed | The read that a lost lease's alarm advised stopped at a resent record |
| [H1003](H1003-the-advice-for-an-absent-disk.md) | Fixed | The advice for an absent disk called off its server's other drains |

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
