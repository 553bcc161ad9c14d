# A simulator of our own, and what it found

## The problem

The failures that matter need three or four faults in the right order, within milliseconds. Real processes give a few
such runs a minute, and none can be repeated. We wanted 100,000 runs of the real code, each repeatable from a number.
[docs/internals/testing.md](../docs/internals/testing.md#the-simulator) describes what was built.

## Why not turmoil

The design named turmoil. We didn't build on it, and so have no measurement of it; this was decided on what it lacks.

| We need | turmoil 0.7 |
|---|---|
| A paused process whose kernel goes on accepting, as in `testing/lab/scenarios/paused-primary.toml` | No pause |
| Clocks at different rates, since a lease's margin is for that | No skew |
| TCP that holds bytes through a partition and delivers them late | Its partitions drop them |
| Data durable only when the sync returns | Durable before it returns, which hides an early acknowledgement |
| Idle simulated seconds that cost nothing | A fixed tick, for every host |

All our code already reaches the outside through one trait, so what remained to write was a scheduler of 130 lines,
a network and a disk. `tokio::select!` and `watch` draw on tokio's own randomness, so the whole run happens inside one
`block_on` of a runtime with a fixed `rng_seed`, which runs nothing else. openraft was deterministic on this at the first try.

We aimed at well under 0.2 s of CPU a seed, and missed: sweeps of 10,000 on a busy machine took 0.16 to 0.24 s a seed. The
profile is flat. The largest part is openraft's core loop, at 15%.

## Judging on the wire

A checker that sees only client histories learns of an early acknowledgement only if a power cut happens to land in the
millisecond after it. Hooks in the servers would be branches that exist only for the simulator. So the checkers tap the
simulated network, decode each reply as it is written, and look at the disks before any other task runs. "Acknowledge before
the sync" then fails on every seed, with no fault needed. The same tap gives the nemesis its cues.

We had meant to check that a chunk's *last* good copy is never deleted. It is as easy, and much sharper, to check that good
copies plus those that the nemesis destroyed never number fewer than three.

## Can it fail?

We planted each shortcut by hand, and ran seeds from 0 until four had failed, or 600 had run.

| Shortcut | Failed, of those run | First caught by |
|---|---|---|
| A secondary answers before its sync | 15 of 15 | `saved_on_three` |
| Acknowledge on two | 14 of 15 | `saved_on_three` |
| Take a seal's version without checking the bytes | 13 of 39 | recovery |
| An expired primary reports nothing | 9 of 67 | recovery |
| A restarted coordinator counts at once | 5 of 57 | `one_history` |
| Trust a restarted replica as live | 5 of 62 | `saved_on_three` |
| Take the shortest of the restarted | 5 of 76 | `saved_on_three` |
| Seal without the silent, once the lease has run out | 4 of 273 | `same_bytes` |
| Answer a read after the lease has run out | 4 of 424 | `same_bytes` |
| A restarted secondary answers a read's round | 1 of 600 | `same_bytes` |
| Start the next lease on a restarted replica's fence alone | **0 of 600** | |

We believe the last is harmless in this code. That replica's old process is dead, so the old primary can commit nothing new
and confirm no read, and the next lease starts past the old one's limit while the old one stays unsealed.
[A later, repeatable planting](planting-shortcuts.md) also starts the next lease where that replica's data ends, and is caught.

## What it found

No seed lost, tore or falsely acknowledged a record through the append, fence and seal path. The bugs were around it.

| Seen | Cause | Fix |
|---|---|---|
| Committed Raft entries were lost, and S19's alarm rang | A flaw in S18 itself: see below | A restarted member discounts one other restarted member's answer |
| A removed file came back, empty | Creating was thought safe to repeat. A first try, held up by a partition, arrived after the retry had succeeded and the file had been removed | Creating takes a nonce, like renaming and removing |
| A reader from the start got a record twice | It had forgotten the writer, looked back, and wouldn't trust a provisional copy, though it had delivered that copy itself | A reader from the start trusts those |
| A chunk stayed unreadable for ever | Its one holder confirmed the seal and then rotted. It still counted as confirmed, so the chunk was never sealed again | When no copy can be made from them, the holders are asked again |
| Surplus replicas were never collected | A surplus goes only when its holders have been audited in full, and an audit stopped at one page. Two disks with more than a page each waited for each other | An audit reads every page |
| A lease was never sealed | A disk with a passing error at start-up stayed out until the next restart, and its testimony with it | The server keeps trying it |
| The same, again | A server's two new disks then registered one after the other, and one new disk for two missing ones proves nothing, twice | The catalog remembers how many disks a server had |
| A reader at offset *x* was told that a trim to *x* had passed it | A short chunk ended before *x*, so it was dropped, and the file then started at the next chunk, after *x* | A trim drops a chunk only if its whole range is below *x* |
| Appends were refused by lease after lease, for ever | One request needed more chunks than a new lease covers, and is taken whole or not at all. It needs a reach smaller than the shipped one | A request carries at most a chunk's worth |
| An idle file moved from lease to lease for ever | Each hand-over granted a successor, whose idle time started afresh. It needs a rotation interval shorter than the shipped one | A lease that took nothing has no successor |

We nearly missed the first. The run passed every checker; what gave it away was the coverage mark "a server shows a decision that
the leader never made", counted once in 4,000 runs, where it should have been never. It is now a checker.

### S18 survived only one old image

S18 has a restarted member hear from n − quorum + 1 others, and was model-checked with three members. With five: an entry is
committed on L, A and B. A and B go back to old images, and L is down. A hears from B and the two that never had the entry,
which is three, and so does B. They elect a leader without it.

| Option | Two old images and a third member down | All five restart, and one doesn't come back |
|---|---|---|
| Count every answer | Entries are lost; S19 notices, and stops the cluster | Goes on |
| Don't count one other restarted member | Waits for the third | Waits for it, or for `member forget` |

No rule gives both, since a member can't tell an old image from a plain restart. We ship the second, because a fault may cost
time and never a right answer. `--old-images-tolerated 1` gives the first. The simulator draws both.

### Demotion lowers what can be lost

Two of five members were away for long enough to be demoted, and then two of the three voters were wiped. The cluster stopped,
rightly: that is a majority of the voters. Our nemesis had counted a minority of the *members*, which is not what is promised,
and now counts voters.

### Mistakes in the simulator itself

It counted a stale replica as surplus while its removal was merely unsynced, and it once restored an image onto a server that
it had destroyed. It also gave readers two minutes to finish, which was a test of speed: one that remembered three writers,
on 296-byte chunks located one at a time, looked back for nearly every resent record and was still delivering when time ran
out. For a while such a reader was given longer, which was [the wrong cure](replaced-tests.md): seeds 2815 and 15429 then failed the longer limit
too. Now a reader that looks back may [grow its table](duplicates.md), up to 16 times `remembered_writers` (131,072 as shipped), and the limit is 120 s again.

## What it found in the log

The log was checked by someone who didn't write it, with seeds, with the scripted stories, and by reading it for paths that seeds seldom reach.
The tests are in `store/tests/store/overlaps.rs`, `sim/tests/restarts.rs` and `sim/tests/traps/recoveries.rs`, and each failed before its fix.

| Found by | Fault | Fix |
|---|---|---|
| One seed in a hundred | A new replica's empty file stayed for ever if the directory's sync failed | The task that creates the files removes those that no replica has |
| Reading | A table that couldn't be read went unnoticed if the one before it was torn or rotten, so a replica said that it had no next frame (S10) | A bad sector counts wherever a table may be, past the last sound one |
| Reading | An index lacks unconfirmed appends. A start that couldn't read it found them, a seal kept them, and the index then read again and hid them | A start removes an index that it can't use |
| Reading | A part of the log that read again lengthened a replica between its cut and its new name | The cut ends the wait for the log |
| Reading | A forced drain held appends up and waited for a replica's lock, whose holder waited for those appends | The drain passes over a replica that is being closed |
| Reading | A bad sector in a file, under bytes that were still in the log, failed every drain and no scan | The replica is copied into a new file |
| Reading | An idle disk gave up its spare segment, and at once used it again | An idle log uses no segment again |
| Stories | A starved server took back no replicas, since every change woke all six of each disk's background tasks | They sleep while the disk has nothing for them |
| Stories | A scrub took every other turn from a seal's scan, whose next piece isn't yet queued when a turn ends | A scrub waits for those scans |
| Stories | A power cut brought removed segments back, and they were drained again while seals waited | The removal is synced |

## 100,000 seeds

Seeds 0 to 99,999 pass at commit f81ecff: 462 simulated hours and 23.8 million acknowledged records, in under ten minutes on 32 cores. Three
sweeps before it did not. Seed 35907 found a reader that forgot a writer whose records then dropped out at a second seal. Seeds 2815 and 15429 found
look-backs that were repeated for every record. Seed 54711 found a mistake in a checker.

Seeds 400,000 to 499,999, which had never been run, pass at 320f680, with that day's write path: 483 simulated hours. A sweep from 500,000 found seed 507225
([duplicates.md](duplicates.md)), and was stopped. Seeds 800,000 to 899,999 pass at 3f3bf5f, and 900,000 to 999,999 at 5a665a4. Each range was fresh, and made 483 simulated hours and 24 million acknowledged records.

Five coverage marks never ran in the first sweep, and no seed shortened a chunkserver's `successor_idle_timeout`. Now half do, and one seed in 16 is secured. In seeds 0 to 19,999,
which pass at 6e169d5, a hand-over came in a lull in 2,005, and the two coverage marks of secured clusters ran in 451 and 1,235. "A copy arrived damaged" is
gone: a server verifies each frame before its store sees it, so only the store's own test can get there. Three are left that no seed reaches:

| Coverage mark | Why not | What does |
|---|---|---|
| A server shows a decision that the leader never made | It is S19's alarm, and a seed that raises it fails | The story of coordinators restored from a backup |
| A look-back passes over a damaged chunk | One frame would have to be bad on all three holders, which is more than is promised | `a_copy_that_is_damaged_or_lost_or_trimmed…` |
| A replay leaves a hole in a replica | No fault cuts synced bytes off a file and leaves the journal | `the_log_does_not_hide_that_a_file_was_cut_short`, `a_hole_is_not_forgotten…` |

## Each bug has a scripted test

Seeds that had failed used to be kept in a list, and run again. But a seed does something else after nearly any change, so the list soon guarded nothing.
Each bug now has a scripted test, and a mutant that undoes its fix, so `cargo xtask mutants` sees the test fail. Six of the tests had to be written.

| Bug | Seeds, at the time | Mutant | Test |
|---|---|---|---|
| A late retry of a creation brings a removed file back | 591 | `create-without-a-nonce` | `a_late_retry_of_a_creation_does_not_bring_a_removed_file_back` |
| Two coordinators on old images vouch for each other (S18) | 1122 | `count-every-restarted-member` | `four_of_five_that_all_restart_go_on_only_if_at_most_one_can_be_on_an_old_image` |
| A disk that failed to open is never tried again | 9, 200 | `never-reopen-a-disk` | `a_disk_that_fails_to_open_is_tried_again_for_its_report` |
| A lease that took nothing has a successor | 55 and 7 more | `renew-an-unused-lease` | `an_idle_file_is_not_handed_from_lease_to_lease_for_ever` |
| An audit stops at its first page | 4 and 8 more | `audit-one-page` | `disks_that_each_have_more_than_a_page_of_excess_replicas_do_not_wait_for_each_other` |
| A holder that has confirmed a seal is never asked again | 819 | `trust-a-confirmation-for-ever` | `a_chunk_is_sealed_again_though_its_only_holder_had_confirmed_it_before_it_rotted` |
| A trim drops a short chunk, and so passes the offset that it was to keep | 497, 655, 1226 | `trim-by-a-chunks-length` | `a_trim_keeps_a_short_chunk_whose_range_holds_the_offset_to_keep` |
| Two new disks that register one after the other replace no old one | 3363 | `forget-how-many-disks` | `new_disks_that_turn_up_one_at_a_time_replace_the_old_ones_once_all_are_there` |
| A request needs more chunks than any lease covers | 31 | `let-a-request-span-chunks` | `a_burst_that_needs_more_chunks_than_a_lease_covers_is_still_appended` |
| A look-back doesn't trust a provisional copy that this reader delivered | 941, 1393 | `distrust-what-was-delivered` | `a_reader_that_forgets_writers_trusts_what_it_passed_in_a_chunk_that_has_since_become_provisional` |
| A reader that forgets a writer repeats its records that are truncated | 35907 | `forget-provisional-deliveries` | `a_reader_that_forgets_writers_repeats_nothing_though_its_copies_are_truncated` |
| A reader that keeps looking back doesn't grow its table of writers | 2815, 6891, 7337, 15429 | `never-remember-more-writers` | `one_look_back_serves_more_writers_than_a_reader_usually_remembers` |
| A reader whose table of writers is full looks back for each of a writer's resent records | 5310 | `look-back-for-each-record` | `a_reader_whose_table_is_full_looks_back_once_a_writer_and_not_once_a_record` |
| A look-back has only the room that the reader has so far, and is made again and again | 507225 | `look-back-with-little-room` | `one_look_back_serves_more_writers_than_a_reader_usually_remembers` |
| Excess replicas are taken back one at a time, and the disk saves a newer log position for each | 303662 | `take-back-one-at-a-time` | `a_starved_server_takes_back_replicas_however_few_fit_in_a_log_entry` |
| A slow server's replies all come after the leader has stopped waiting | 434872, 440755 | `fix-repairs-timeout` | `a_starved_server_takes_back_replicas_though_each_reply_is_late` |

In seed 303662 a starved server had 63 excess replicas, and wasn't done with them after 117 s. In groups of 2, 4, 8 and 16 it took 95, 63, 44 and 43 s. Scrubbing
was wrongly blamed at first: holding it back from those disks gained nothing. The time still grows with the replicas, at about 0.75 s each on 5 steps in 100 ms.
A group also leaves such a server less CPU for its heartbeats, and it sometimes misses one. Copies to it then competed with its audit,
and discards made them stale. In 60 seeds of the test, 58 took 64 to 72 s and the others 102 and 119 s, and one run of a draft passed the limit of 120 s.
One at a time, 100 replicas took over 150 s. With scrubs held back too, 240 seeds took about 3 s less, and the worst took 123 s, so that wasn't kept then.

Seeds 428556, 434872 and 440755 later failed in the same way. In each, the only server of a rack is starved to 5 or 6 steps in 100 ms, and has replicas of chunks that are now held
elsewhere, and repair wants those back in that rack. We guessed that it was merely slow to delete. It was really doing work that didn't count. In two seeds the leader's timeout was
1 or 1.5 s, so the server verified the same replicas again and again, and every reply was late. In the third, scrubs and copies shared its few steps with its audit. There were three changes:

- A disk's timeout is twice its longest recent call, up to eight times the configured one.
- While a disk is being audited, it gets no scrub, and no copy that is only for spread or balance.
- A group of replicas to verify is no longer bounded by what fits in a log entry, which the simulator shrinks to as little as one.

The table gives about how many seconds passed until the last excess replica was gone, at c92d183, against a limit of 120. The last column is five runs of the new test, with 30 replicas and a timeout of 1 s.

| | 428556 | 434872 | 440755 | The test |
|---|---|---|---|---|
| As it was | Fails | Fails | Fails | Fails |
| No scrubs during an audit | 72 | 86 | Fails | Fails |
| Timeouts that follow replies | Fails | Passes | 42 | 33 to 101 |
| Both | 81 | Passes | 42 | 35 to 91 |
| Both, and no copies either | 81 | Passes | 46 | 28 to 46 |
| All three changes | 72 | 12 | 46 | 28 to 46 |

New timeouts change seed 434872 before its server is starved, so its last figure is from a build that turned the changes on only then. The time still grows with the replicas, so enough of them would still
pass the limit. Leaving a disk alone until it has *no* excess replica gained 7 s in one seed and nothing elsewhere, and one stuck chunk would have kept it from ever being scrubbed.

Seed 1026195 failed in the same way, with a starved server that had two disks and only had to delete. It had two causes:

- Each page of a listing had to come within the heartbeat timeout, because the whole cycle of audits waited for it, and one late page threw the listing away. While one disk was deleting,
  no audit of the other was completed in 100 s. The cycle now goes on without a late disk, whose listing gets the timeout of any other call.
- A `Discard` named no more replicas than a log entry may change, which was one, and the disk saved a log position for each. That entry changes no chunk, so a group's replicas now go together.
  This alters nothing at the default of 512.

The table gives the time of the server's last discard, from a build that turned the changes on only when the server was starved, since they change the seed's earlier course. The limit was at about 143 s.

| As it was | Late listings count | A group's discards are sent side by side | Both of those | A group goes in one `Discard` | That, and late listings count |
|---|---|---|---|---|---|
| Fails | Fails | Fails | Fails | 96 s | 85 s |

Sending the discards side by side was our first guess. It saved the server no work, and the server then missed its heartbeats.

Two fixes now stand between a rotten holder and a stuck seal, so that mutant undoes both. Seeds 572, 2144, 5302 and 54711 found mistakes in the
simulator itself, which are described above and in [replaced-tests.md](replaced-tests.md), and have no test.

## How damage is counted, as of 0.2.0

Rot and bad sectors reach a replica's bytes wherever they are, in its file or in the log, and also the log's tables, their copies, its indexes and the frames of its last groups. Each is counted at what the format says that it may cost, and no more:

   | Damage to | Counts as the loss of |
   |---|---|
   | Frames | Each replica that has a byte there |
   | An index, a table whose other copy is sound, or the first damage past a segment's last group | Nothing |
   | Any other table, or further damage past the last group | The server, since none of its partial replicas may then be able to say where it ends |

   One seed in eight also has **read errors that last for hours**, and those don't count as losses. Each replica of a busy lease can't read one of its last acknowledged frames, and perhaps
   some tables and indexes of its log, or else rots there. The errors outlast the other faults by one or two hours, and then pass. To keep that cheap, the cluster is frozen for a few minutes at a time, and runs for a few seconds in between. One such seed in sixteen first runs for 15 minutes on end.

Three things tie the simulator to the code. `settings.rs` draws each `Config` field, `wiretap.rs` and `hostile/socket.rs` know the handshake and
the envelope, and `durable_state.rs` and `damage.rs` know where a replica's bytes are on a disk.
