# Readers keep only a position

**Chosen:** a reader is given no frame that a seal can cut, and at a marked frame it obeys [the leader's verdict](judging-duplicates-once.md). So it remembers nothing of what it has delivered. The rules are S16 and T9.

## The problem

Up to 0.3.0 each reader decided for itself which resends were duplicates. It kept a table of writers, looked back when the table failed it, and listed in its cursor what it had been given from provisional chunks. A consumer kept such a list in the catalog. Each of those had a limit, and each limit was a wrong answer or a needless stop: W272, W545, W545b, W720, W830, W841, W960 and X11. Two readers could also disagree about one record.

## The options

| Option | Outcome |
|---|---|
| Raise the limits, and mend each case | It lost. That was the work of two releases, and each fix had a twin |
| Deliver provisional frames, and have verdicts say which ones a reader may have had | It lost. The answer depends on the reader, so cursors would still need lists |
| Wait at the commit mark until the seal is final | Chosen. A follower waits for a third copy of the chunk's end. With no third disk the leader [brings the end and the mark together](seals-that-never-change.md#raised-marks) where that is safe |
| Below level 3, keep the old filter | It lost. The client runs the leader's own search over ordinary reads, so there is one definition of a duplicate |

The change took 2,956 lines out of the client's source.

## What the code changed in the design

- **A cursor also keeps where its first reader began.** Without that, a reader that began after a hole, and was resumed, would stop at a doubtful frame whose first copy it can't have had.
- **`OutOfOrder` needs a reader that began in an earlier lease.** A primary takes a writer's records in order, so no other reader can have had the later one.
- **A reader that allows repeats still goes back for a reopened range.** Everyone else is told `Missed`, once. A leader at level 2 can still reopen a seal, and passing the range would have lost records in silence.
- **A reader that allows repeats runs the search itself if the leader is slow,** and reads provisional chunks. That is the way through when an operator can't end a seal.
- **A Kafka consumer stops at a doubtful frame.** We thought of delivering it, since the protocol has no way to allow repeats. But that is the silent repeat of W830. The gateway logs the offset to move the group to. At first that stopped new groups too, which the archive of 0.3.0 showed, so a fetch at the log's start counted as a new reader. That left [a repeat](bugs/W830-a-kafka-consumer-repeats-after-a-trim.md#outcome), and was undone.
- **Below level 3 a commit sends an empty list, marked as incomplete.** The catalog's old rule then holds trims back for the consumer, which is all that protects it there.

## The price

- At level 2, a follower reads the end of a failed lease a second time, and a consumer stops at a resend whose first copy was trimmed, where 0.3.0 could often answer from its list.
- While a lease can't be sealed, its acknowledged records above the last reported mark need `--allow-repeats`. A plain reader used to get all that a restarted replica had verified.
- Native readers no longer drop a batch that a forgotten Kafka producer stored twice. Kafka's consumers never did.
- If three disks silently lose committed frames, a cursor used to notice from its list. Now it notices only if its position lies beyond the chunk's new end, so [it stays there until the seal is final](bugs/W1020-splits-after-a-silent-loss.md).
- A bare offset or a cursor from a reader that allowed repeats may have been given frames that were cut, and can repeat them.

## The simulator

No checker excuses anything for a provisional seal or its cut any more, at any level. In a cluster that began at level 3, a trim excuses no stop, repeat or disagreement, unless a story forced it or the coordinators lost their history.
Two excuses are wider than they were. `Missed` is accepted after any reopening. A Kafka consumer may stop just at a resend whose bound lies before a loss, or before a trim below level 3.

## Replaced tests

| Tests | What became of them, and why |
|---|---|
| The unit and property tests of `DuplicateFilter`, `scripted/recent_writers.rs`, the tests of forgetful readers, of their tables and credit, of the limits on look-backs, of holding records back (also the gateway's), of rehearsals for the last records, and two of the Kafka filter | Deleted with their code. The fuzz target and the model now run `protocol::verdict::Search` |
| `a_follower_looks_back_at_nothing_that_it_has_read_itself`, and the bounds on bytes and requests in `look_backs.rs` | The first is deleted and the bounds are raised, since a reader at level 2 has no table to save it a search |
| Cursors saved under a provisional seal, with 1,024 and 1,025 writers | One test with 100 writers, which requires that nothing above the mark is delivered |
| `a_cursor_that_was_saved_under_a_provisional_seal_notices…`, the cut variant of the test of splits, and the scripted model's cuts of committed frames | The first two are marked as W1020, and the third is deleted. **This is a real weakening,** the fourth price above. The scripted model also accepts a late record for more causes |
| The stories in `cut_records.rs` and `kafka_seals.rs`, with the marked tests of W720 and W545b | Rewritten. They require each record once and no error, where they allowed a stop. W720's tests at level 1 are deleted with that level |
| The stories of consumers' lists in `trimmed_first_copies.rs`, with the marked test of W830, and the pool with an unfinished batch in `consumers.rs` | At level 3 they require no stop and no repeat. At level 2 they require a stop |
| The stories in `reopened_seals` | They run at level 2, and expect `Missed` once where a reader used to catch up. Some that expected `OutOfOrder` expect `MayRepeat` |
| `a_late_disk_that_dies_as_it_reopens…` | Its follower must be told `Missed` for just the late record, and its cursor must then give that record with repeats allowed |
| Five stories in `lease_copies.rs` that read an unsealed lease's copy up to its rot | They require the same records with repeats allowed. A plain reader must get exactly those below the last reported mark, and then `Unsealed` |
| `a_split_above_a_provisional_seal…` | It no longer demands a single split, since splits now end at the mark |
| Three traps with late resends, and the trim between first copies in `readers.rs` | They run unchanged at level 2, since level 3 refuses the resend or the trim |
| The simulator's follower by number, from a wide file's last records | It may pass numbers below those last records, since the fix of W990 has it pass older records there |
| The checker of `OutOfOrder` in a file at rest | It now accepts the stop if the writer's later record lies before the reader's start. A verdict doesn't say where that is, and a reader from an offset follows another |
| `a_lease_with_no_reachable_replica_is_never_taken…` | Its read of the last records now needs repeats allowed, and must otherwise fail, since they are resends that await a verdict |
| The marked test of W841 | `scripted/verdicts.rs` has it, unmarked |
| The two marked scripted tests of X11, and `…stops_nobody_by_a_trim_or_a_void_in_an_earlier_lease` | All three are marked, since the scripted cluster is at level 2. A story in `trimmed_first_copies.rs` covers level 3, and the marked seed is swept with the others |
| `a_writer_cannot_make_a_reader_of_the_last_records_scan_the_file`, and the limit on a look-back that allows repeats | Deleted, and **weaker at level 2**, as X11 says. At level 3 a window's floor bounds the search |
| Seven mutants of the deleted code | Six new ones cover the new rules |
| `test_a_stream_stops_at_a_resend_only_if_it_may_have_had_the_trimmed_copy` | It is now `test_a_stream_gives_a_resent_record_once_though_its_first_copy_is_trimmed`. The verdict outlasts the forced trim, so a stream between the copies neither stops nor repeats. A new stream skips the second copy too, since the record was trimmed with its first. A read that allows repeats shows that the copy remains |
