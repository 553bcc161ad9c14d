# What became of the hangs, attacks and other faults that 0.2.0's journal admitted

A review listed every fault that the journal admitted at 0.2.0. [The wrong answers](wrong-answers-admitted-in-0.2.0.md) are judged apart. Ids that begin with B are that review's, and "after H7" means what the fix of H7 left.
A row that names no test or bug file rests on reading.

## Fixed

| What was admitted | Outcome |
|---|---|
| BH3: the wait for a lease to run out begins again at each election | [BH3](bugs/BH3-each-election-restarted-a-leases-wait.md) |
| BP1: repair stops at about 90% | [A backlog that fits may use the room for appends](space-and-disks.md#repair-took-the-space-that-appends-need) |
| BP3: with most servers dead, elections restart grace periods | [They run on while three servers are up](timers-and-elections.md#no-mass-repair) |
| After H191: a volume that moves quickly counts as a clone | [A copy is known by its stamp](bugs/H191-a-moved-volume-taken-for-a-copy.md#a-quicker-move) |
| BH4: leases go back and forth between slow disks | [H316](bugs/H316-an-overloaded-leader-makes-more-work.md) |
| BH10: idle partitions hold up commits | [BH10](bugs/BH10-idle-partitions-held-up-commits.md) |
| BH11: librdkafka stops after a topic is rotated | [H302](bugs/H302-a-producer-that-is-no-longer-known.md) and [W420](bugs/W420-a-consumer-read-a-moved-file.md) |
| BH15: a consumer stops at a harmless trim | [H441](bugs/H441-a-consumer-stopped-by-a-harmless-trim.md) |
| BH17: repair stands still after its limit is raised | [BH17](bugs/BH17-repair-paid-an-old-debt.md) |
| BW12: an unreachable idle server counts as up for 200 s | [BW12](bugs/BW12-an-unreachable-server-counted-as-up.md) |
| BX1 and BX6: a reader takes another's consumer or group | [X30](bugs/X30-any-reader-could-take-a-consumer.md) and [X40](bugs/X40-an-ownerless-consumer.md), from level 2 |
| BX7: several tokens hold up relayed calls | [BX7](bugs/BX7-several-tokens-filled-a-relay.md) |
| X10: strangers keep nodes out of an accept queue | [X10](bugs/X10-a-flood-of-challenges.md#the-gate). Clients are below |
| After L15: three of five coordinators elect nobody after a demotion | [H373](bugs/H373-a-demoted-member-cannot-make-a-majority.md), from level 1 |
| After L64: the alarm advises a give-up while a copy is down | [It names the copy](bugs/L64-giving-up-beside-a-silent-copy.md#the-alarm) |
| H230: a refused first record leaves its file | [H230](bugs/H230-a-refused-record-leaves-its-file.md), from level 2 |
| A server with a slow disk fences its leases after a pause | [H740](bugs/H740-a-pause-shortened-a-timeout.md) |
| BX2: one faulty pack stops Kafka's consumers | [X32](bugs/X32-a-faulty-pack-stops-consumers.md) |
| BH6, and the twin of H180: a seal's only holder loses its disk, or an unacknowledged frame | [H461](bugs/H461-a-lone-holder-loses-an-unacknowledged-frame.md), from level 2 |
| BX10: a dead disk's log keeps its records | [X730](bugs/X730-a-dead-disks-log.md), from level 2 |
| BP6: a separate log hides a hung disk | [H731](bugs/H731-a-hung-disk-beside-its-log.md) |
| BP7: a swapped disk keeps its memory, and each disk beyond the fourth takes more | [H318](bugs/H318-uncounted-memory.md) |
| After H55: appends wait 10 s on slow disks | [H317](bugs/H317-long-waits-on-slow-disks.md). What is left is a matter of speed |

## Not faults

| What was admitted | Why |
|---|---|
| BH7: a seal waits for a dead server beside a wiped disk or an old image | The third disk may be a recent image, and only the dead server's can show that. [Waiting is the only right answer](waiting-for-every-disk.md), and the alarm prints the `server forget` |
| H180, and after H7: a chunk waits for the one server that sealed it, if the primary's last commit mark is unknown | The same, since the other two may be images. [H180](bugs/H180-a-server-that-boots-and-dies.md) has the cases that were fixed |
| BH5, and after H76 and L1: all three servers stop, and the only copy of a last frame is unreadable | [The frame may have been acknowledged](bugs/H461-a-lone-holder-loses-an-unacknowledged-frame.md#where-waiting-is-right). The alarm prints the `repair give-up` |
| BH8: a skipped lease stops a wide file's followers | Only its absent servers know which writers have records in it. Passing it would give a writer's records out of order |
| After W24, W16 and W901: an honest reader stops with `OutOfOrder` or `MayRepeat` | A trim or a loss has taken the only evidence, so [going on could give a wrong answer](bugs/X11-backward-numbers.md) |
| BP2: a last copy waits for the end of a boot | The wait ends by itself, and within the grace period, which is promise 67's limit. `nothing_is_copied_while_servers_boot…` shows that the copies are then made |
| After X1: a revoked token works for 60 s at a node that is cut off | Such a node can't learn of a revocation. It is promise 86's stated limit |
| Every older cursor fails once after `accept-loss` | Nobody knows which files the lost history changed, so going on in silence could pass a loss |

## Still there

Each is in [the known issues](../docs/known-issues.md). These have a test that is expected to fail.

| What was admitted | Why it is open | Test |
|---|---|---|
| BH1: a slow leader stalls appends | Its extra work is fixed. [What is left](bugs/H316-an-overloaded-leader-makes-more-work.md#the-last-cause) takes a new protocol | `a_slow_leader_keeps_a_crowd_waiting…` |
| H44: a crowd's cold start causes failovers | [Four remedies failed](bugs/H44-failovers-in-a-cold-start.md#what-is-left) | In that file |
| BX4: full tables of writers end leases without limit | Each hand-over costs its writer at least 16,384 records or requests. Delaying it would stall the file's honest writers. Charging the token that meets the full table would let a hostile one put that charge on another | `a_token_that_fills_tables_of_writers…` |
| X10 and after it: strangers keep clients out, and a fast clock costs nodes their priority | A client has no secret that a chunkserver can check. Forgetting a fast clock's proofs would let them be replayed | In [its file](bugs/X10-a-flood-of-challenges.md#what-is-left) |
| BP4: a first freeze fails leases over | A pause may stall appends for only 300 ms, so [the timeout can't outlast it](failure-detector.md#the-choices). The failovers under packet loss weren't traced | `a_first_freeze_of_300_ms…` |
| After H210: an election loses track of an unlisted copy | Audits and finalizing would have to change the same rows | `a_copy_whose_reply_was_lost_saves_its_chunk_under…` |
| After H107: two lost frames are named in turn | The first one's end may be known only once it is given up | `a_seal_names_both_lost_frames_of_one_chunk` |
| After H190: a disk that another program keeps full keeps purged records | A short segment's file becomes the reserve | `a_disk_that_stays_full_erases_a_long_segment…` |
| BH9: with the primary of only three servers dead, readers wait at frames beyond every known commit mark | [The other cases are fixed](seals-that-never-change.md#more-of-a-seal-with-no-third-copy). Only the dead disk can show whether those frames were acknowledged | `records_are_read_by_number_though_one_of_only_three…` |
| After H98: a `Tail` that reads from the disk holds more than its charge | It holds 16 KB, and is charged as a long poll of 5 KB. No fix was tried | `a_tail_that_reads_the_disk…` |
| [H32](bugs/H32-two-unreadable-blocks.md), [H33](bugs/H33-a-log-that-cannot-be-compacted.md) and [H63](bugs/H63-an-erased-log-beside-a-lost-disk.md): seals that wait, and a disk that stays full | Their files say why | In their files |
| [X11](bugs/X11-backward-numbers.md), and after W901: a writer that lies about resends stops readers of a trimmed file | An honest writer can send the same bytes | In that file, for `OutOfOrder` alone |
| H38, H54, H60 and H126: missed targets on slow disks | They are matters of speed | In their files |

These would take a new feature.

| What was admitted | What it takes |
|---|---|
| BX3, and after X8: a few tokens fill the disks, the leases or a gateway | Reserved shares. A quota that appeared at an upgrade would refuse appends that had worked |
| BX5: there are no rate limits, and no charge for seals or replication | Accounts for each token at every disk |
| BX9: a chunkserver's key can falsify any file, and certificates can't be revoked | Signatures by public key, and lists of revoked certificates. Ending a moved file's 60 s takes revocations of single file tokens |
| BX8, and after W909 and X5: a writer makes its file's readers look back over all of it, or fails reads through a gateway | An index of each file's writers |
| BH12: a forged Raft message stops a coordinator | Consensus that withstands lying members |
| After H67: a caller misses the replacement of every coordinator | A way to find a cluster from outside it |
| After H73: a silent proxy stalls an append for 6 to 12 s | A way to tell it from a busy server, which must not be left |
| After L9: `init` forms a cluster on a wiped coordinator with no peers | A record outside its directory, since it is just like a new one |
| After W906: a failed open may leave an empty file | Making a file together with its first record |
| After W20: Ctrl-C cuts a `finally` block short | A change in Polars and pyarrow |
| BH16, and H23 at level 0 | A change to 0.1.0's servers, or to its frozen rules. Both end with the upgrade |

These have no marked test.

| What was admitted | Why not |
|---|---|
| BH2, BH13 and BH14: stalls in large or overloaded runs | They haven't been reproduced or traced |
| No leader among three of five, once, and missed limits on a starved machine | The same. H373 may have been the first |
| A starved leader that restarts fails 19,000 leases over | [A smaller simulation didn't show it](bugs/H316-an-overloaded-leader-makes-more-work.md#the-last-cause) |
| The p99 of 50,000 writers, and beside coding. Slow scrubbing on a busy host. Dead space in logs on flash | They are matters of speed or space, which benchmarks measure |
| After H52: sixteen slow copies delay a seventeenth | It is the limit on copies at once |
| BP5: a server that loses 1% of its packets is seldom left or named | Appends stay within their p99, and the simulator loses no single packets |
