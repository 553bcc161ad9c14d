# Trims that change no answer

A trim should take a file's oldest records, and change nothing about the rest. In 0.3.0 it could change three other answers: where Kafka's log starts, which copy of a resent record is read, and where a time lies. Each had been patched in the reader that noticed it. In 0.4.0 the trim itself keeps what those answers depend on.

## The leader decides

Until level 3, `Trim` and `Expire` carried a wish, and `apply` worked out the chunks. Every change of policy was then a change of format, and nothing could depend on data that only the holders have.
Now the leader works out each step on a clone of the catalog, reads the stamps, and logs `PlannedTrims`. The entry drops exactly those chunks if the file still starts where it did, its rule still lets them go, and no new window or verdict holds them. Otherwise it drops none.
A step may be longer than `chunks_per_entry`, since an intermediate cut could fall where none may.

At level 2 the same plan is logged as an old command whose `chunks_max` stops it at the planned place. So the rule on numbers holds as soon as the leader is upgraded, which matters because the gateway has only the new rule for the log's start.

## Kafka's log is a suffix of the numbers (W881, W940)

A followed wide file's leases are numbered side by side, so a trim leaves gaps among its lowest numbers. A fetch from such a gap can't say whether its consumer began after the trim or was overtaken by it.

| Option | Result |
|---|---|
| Start the log above the gaps, and trim as before (0.2.0) | It hid 75 of 82 stored records from new consumers |
| Start it at the first stored record, and guess from the connection and the committed offsets (0.3.0) | Some overtaken consumers weren't told, and those that were told got records again |
| Drop only a prefix of the numbers | A file that is always followed is one interleaved stretch, so its leases would have to be handed over together. That was rejected by reasoning |
| **Start it above the gaps, and drop a chunk only if its numbers are below all that the trim was asked to keep** | The start hides only records that were due to go. A wide file keeps about a lease more |

"Asked to keep" is everything from the wished-for offset on. For a rule on age, that includes old chunks of overlapping leases that lie above the first chunk which isn't due. Going by each chunk's own age would keep less, but a rule on size has no such test, and one rule serves both.

**The lead from the stress test** was that new groups on `earliest` repeated and skipped records of a wide file under retention. We traced it by reading the gateway, and not by repeating that run. A consumer that a trim overtook was reset to the first stored record, which lay *below* its place, so it got the records in between again.
A consumer on a new connection, such as a member after a rebalance, passed the gaps in silence. Now a reset only goes forward, and nothing below the start is served.

Two things that the design lacked:

- `consumer seek --to-start` puts a group at the first stored record, which may be below the log's start. That would have been out of range, and on `latest` the group would have skipped everything. `OffsetFetch` gives the log's start for exactly that place.
- A trim that takes only dead frames above a reader's place mustn't overtake it (W982). The tally is left alone. The leader works out the range of such numbers, and the file keeps it for as long as it ends at the highest trimmed number. So `trimmed_below` means the highest *live* number for native readers too.

**A trim that is forced, or takes a skipped lease,** overrides the rule on numbers, and so hid the records of the leases beside it. The file now keeps the number from which only such trims have left gaps. The log starts there, and each gap stops a consumer as a loss does.
Passing those gaps in silence would have been W881 again. One stop at the last gap would be less work for an operator, but a job that ends among the gaps would never hear of them.

## No trim parts a dead frame from its copy (W963)

Readers skip a dead frame, though its writer may have been given that offset. If its earlier copy were trimmed, an acknowledged record above the file's start would be hidden. So a cut is lowered until no dead frame above it has its copy below it, and it waits at the floor of any window that is still unjudged.
A failed lease from before windows has no floor, so the trim has the following resend window judged first. Only recorded chunks count for that.

**The design's rule had no bound.** A failed lease's successor lies above every lease that overlaps it. So if a wide file has a failover in each set of leases, every place lies between some dead frame and its copy, and nothing is ever trimmed.
`a_consumer_of_a_wide_file_that_trims_to_its_cursor_neither_repeats_nor_fails` showed that, with a failover every 25 s, and a flapping server would have filled the disks. Only the dead frames that a trim was asked to keep must have their copies.
For the others it goes back up to twice to find a clean place, which is enough for any leases that failed together, and otherwise parts them. Our first try went back three times, and the trim applied the rule again to its preview's result, so that test still trimmed nothing in five minutes. Such a record was due to go, and readers treat it as trimmed, though its acknowledged offset is still above the file's start.

A preview ignores those waits, and the trim itself waits, or fails with the reason. We first had the preview stop at the floor. But then `trim --before` within ten seconds of a failover would have kept more in silence.
We then had the client retry, but its timeout is also ten seconds, so such a trim failed on the defaults. The leader now waits for up to 15 s within the request.
On a wide file the preview can't ignore them, since a copy that is found later counts as kept, and may have a low number. A story then showed that such a trim would keep an old failed lease for ever, since nothing asked for its verdict. So the preview asks too.

The older rule that a failed lease's chunks go together stays. It is no longer needed for order, but it makes a late writer's `Unknown` rarer, and level 2 needs it.

## A trim keeps the last stamp of what it drops (W920)

One frame that is stamped at or after a time holds back the rest of its lease, and every lease that it precedes. Frames behind it can have earlier stamps: a resend's is rounded down, and a chunk with no stamps goes by its row. Once that frame was trimmed, they moved into a window that had been read.

**Secured seed 1239450173** showed this on 7c8f7889. The upgrade from level 0 was finalized at 0.96 s, and a wide file's first chunk had no stamps and a row's time of about 3 s. Windows up to 2.008 s were therefore empty. A trim then took that chunk, and the same time resolved to offset 12,690, beyond stored records that no window had given.
0.3.0 guessed at such chunks from the file's age, and took a cluster that was finalized in its first second for one that never had them. We didn't mend the guess, which has other holes. It now applies only to trims from before level 3.

The leader asks a holder for each lease's last dropped chunk's latest stamp, and then for any other chunk whose row's time is later than that. For a full chunk that reads one header. For a lease's last chunk it reads from the summary's last entry, or the whole chunk if the holder has no summary.
The file keeps one time for each trimmed lease that overlaps a stored one, and one for all the others. A stamp that can't be read is kept as a bound. A reader then resolves the time both ways, and fails only if the two differ.

## A new leader's fast clock (W620)

The design had the leader neither log nor give out a large step forward until two other clocks had reached it. We only stopped it giving the time out. A row's time must be after its stamps. If the leader held its log's time back after a real outage, a row that was recorded on the first heartbeat would be earlier than its stamps, and its records would count as older.
A row that is too late does no harm, since stamps then decide. Once a majority is heard, primaries get its time at once, though the leader waits four heartbeats before it goes back.

## Starting at a wide file's end (W990)

No number need divide a wide file's old records from its new ones. A follower now starts at the lowest number beyond the commit marks that it took, and passes the older runs above that. It lists those runs once, and reads none of their records, which on a file that nobody was following are a lease's whole life.
At first its cursor was a bare number, and gave those older records when it was resumed. It now lists the numbers that are still to be passed. A seek, and Kafka's `latest`, take effect as they return, and are unchanged.

## What is left

- At level 2 a trim waits for no verdict and keeps no stamp, and `--force` is refused.

## Replaced tests

| Test | Why, and what took its place |
|---|---|
| All six stories of `kafka_wide_trims.rs` | They asserted that the log starts among the gaps. The new ones demand `OFFSET_OUT_OF_RANGE` for every lower offset on any connection, a log with no gap, and that no trim hides what it was to keep. W881's marked story is part of the first |
| Four of those stories, again | They forced the trim that left the gaps, whose records now stay in the log. They make the shortest ordinary trim that leaves gaps, with the same assertions |
| `machines_that_all_return_with_slow_clocks_stamp_no_record_early` (W380) | No system can pass it. It now asserts that the records are dated by the slow clocks, and that their windows meet and never change |
| Three stories of `consumers.rs`, `a_reader_of_a_trimmed_wide_file_passes_only_the_trim_that_it_began_after`, `a_resend_that_no_secondary_answered_for_takes_over_from_its_trimmed_first_copy`, and `a_cursor_is_told_of_an_acknowledged_last_batch_that_was_put_back_and_then_trimmed` | An ordinary trim no longer makes their cuts, so they force them. Their assertions are the same |
| The trims in two tests of `test_rotated_files.py`, in `store_a_record_twice` of `test_every_reader.py`, and in the probe `late_resend` | Likewise, they give `--force` |
| `test_a_tail_that_resumes_from_an_offset_stops_at_a_resend_whose_first_copy_is_trimmed` | Its late writer now stores no second copy, so the tail has no reason to stop. The test demands the next record, even with repeats allowed |
| The two stories named `a_trim_keeps_a_failed_lease…` | Their last trim fell between a dead frame and its copy. It now goes one chunk further |
| `a_trim_stops_at_an_open_lease_below_a_sealed_one` and `a_follower_is_told_of_a_trim_that_passed_only_its_lower_position` | With an ordinary trim they no longer caught `trim-past-an-unsealed-lease` and `check-only-the-highest-position-for-a-trim`. Each now runs as before, and again with a forced trim, on which `never_false` and `read_once` catch those mutants |
| The simulator's scan by windows of time | It now accepts `WindowTrimmed` at either bound of a read, but only if the file has been trimmed and the catalog lists a stamp that the trim couldn't read and that bears on that time. Seed 232 met this new stop. That part of the check takes the catalog's word |
| The checker `one_number` | It excuses the same trimmed numbers as before, which it now reads from `dead_numbers` |
| The trims in `test_each_reader_gives_every_record_once_or_fails_aloud` | A trim now stops short of a resend's first copy, so the test waited in vain for it. Crashing again until no resend lay there avoided the hard case, and failed when ten crashes all left one. The test has its old faults back, and forces the rest of such a trim. Only a record whose first copy that drops is no longer owed to later readers. Three runs passed, with five forced trims |

`a_trim_of_chunks_whose_seal_is_being_finalized_raises_no_alarm` forces its trim, since any other now waits for that seal. `a_window_is_told_of_a_resend_whose_first_copy_was_trimmed_with_the_window_before` runs unchanged at level 2, and its twin at level 3 demands the right answer with no error.
