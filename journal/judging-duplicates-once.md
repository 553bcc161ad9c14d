# Judging duplicates once

**Chosen:** the leader searches once for the first copy of each resent frame, and the catalog keeps the verdict. Readers keep only a position. The rules are V1 to V6 in [the protocol](../docs/protocol.md#verdicts).

## The problem

Up to 0.3.0 each reader decided for itself what was a duplicate, by [looking back](duplicates.md) for a first copy. Its answer therefore depended on where it began, on what it remembered, and on what had been trimmed.
That was the root of a long series of wrong answers. A Kafka consumer got a record twice once retention had taken the first copy (W830), or got a writer's records out of order (W963). Each fix gave cursors or consumers one more thing to remember, and the client's deduplication grew to about 1,950 lines.

Kafka's port had a second problem with the same root. Nobody but a reader knew that a partition's last numbers were duplicates, so the port made up a transaction's marker to lead consumers past them, and needed a different one for each library (W982).

## The options

| Option | Why it lost |
|---|---|
| Writers wait for the seal before they resend, as Kafka's producers do (K2) | Nothing would be stored twice, but each kill would stall writers for 140 to 450 ms. Beside a skipped lease they would wait until they failed. |
| Store every resend, and judge it later | A resend can arrive after its evidence has been trimmed, when it is too late to refuse it. Any writer could then stop a file's followers at any time. So only a lease with a window stores resends (S9). |
| Make the first seal final | The only live copy of a record could then be on two disks, or on one. |
| Tell the secondaries the commit mark before each acknowledgement | It adds a round trip to every append, and a power cut still leaves a doubt. |
| Let the second copy win | Followers may have had the first. |
| Judge a whole lease, and keep readers out of it until then | The model showed that one unfinalized seal then hides its successor's unmarked, acknowledged records. So a reader waits only at a marked frame. |
| Give dead frames no numbers | Old files would keep theirs, so there would be two numberings for good. A base plus an ordinal would no longer be a number (T4), and Kafka's producers would wait for verdicts. |
| Sweep all old data once after the upgrade | It would read 3 PB in about five days, hold up retention meanwhile, and have to run again after each restore of an old backup. Judging on demand treats old and new frames alike. |

## What it costs

Followers wait at a failover until the seal is final, and no longer only until the first seal. These were the longest lags of 0.3.0's followers, in milliseconds. Each is the median of seven runs, on nine nodes that shared two cores, with disks in memory.

| The primary's fault | Its open chunk | Until the first seal | Until the final seal |
|---|---|---|---|
| A kill | Nearly empty | 56 | 138 |
| A kill | 48 MiB | 65 | 452 |
| A pause | Nearly empty | 223 | 522 |
| A pause | 48 MiB | 222 | 800 |

A verdict adds one listing of the successor's first chunk, one of the failed lease's last chunks, and a log entry. We estimated that at 20 ms, and haven't measured it on real disks. On spinning disks, or when a rack dies, the wait will be seconds.

With 500 writers, one failover left dead frames of between 5 and 436 writers. At about 30 bytes a run that is up to 14 KB in the catalog, until those chunks are trimmed. A thousand failed leases a day, in files that are never trimmed, would add about 1 GB a year.

## What the model showed

A throwaway model had pipelined writers, two senders of one batch, late requests, hand-overs, skipped leases, second seals, voids, wide files, numbers and trims. It kept every frame that any reader could have had, which covers every start and every cursor.

- In its first form, each record was delivered once and in order in all 40 million states of four small configurations, and in a million random walks with up to five senders and seven leases. A search with two writers was stopped at 55 million states, with no failure. Each of 18 deliberate breaches of the rules was caught.
- It found one flaw. A batch's second sender waited for an unrelated skipped lease, although its copy was final. So V5 answers with a final copy at once.
- With readers that wait at a frame and dead frames that keep their numbers, it held in all 11 million states of two configurations and in 400,000 walks. It showed that W982 needs both V6's end and a log start that ignores trimmed dead frames.

It left out old data, times, restores and elections, and it reduced three disks to a commit mark. The stories in `testing/sim/tests/stories/verdicts/` cover old data, restores and elections.

## What the code changed in the design

- **A run is adjacent frames whose copies are adjacent too,** and not one writer's frames. That gives each frame's exact copy by addition, which a reader needs in order to see whether that copy is damaged.
- **The unit is a chunk's prefix.** A verdict then goes with its row, so trims, purges and snapshots needed no rule of their own. "It begins where the last one ended" is the whole precondition.
- **Holders filter, and the leader judges.** A chunk of tiny records has over a million headers, which is too much to send. A holder sends only the marked frames, or those of the writers in question, and keeps its last scans for the next caller.
- **A snapshot taken before a reopening lacks the copy that was put back.** The first draft shared the file's verdict with it, which would have hidden its only copy. It gets the outcome by numbers instead, since it has exactly the records that were numbered first.
- **A search reads what only snapshots keep.** Otherwise the file's trim would make a snapshot's frame doubtful, with the evidence in the same snapshot.
- **Checksums don't decide for Kafka's batches,** since a client may encode a retry afresh (K3).
- **A frame that only a loss of history marks is never doubtful.** The search always crosses that loss, so every record that was in an open lease at the backup would have stopped Kafka's consumers.
- **That loss now begins at a provisional seal's mark** if that is lower than the unsealed leases' marks. The lost history may have cut there. The price is a needless doubt about that failover's resends, if the backup was taken in the moment before its seal was final.
- **An old bound alone doesn't make a late writer's record unknown.** A writer that was idle in a busy lease has an old bound for a new record. The search may read 1 GiB beyond the resend window before it gives up.
- **Kafka's end waits for a verdict,** where the design stopped short of an unjudged frame. A short end could lie below acknowledged records. A frame has a number only once its predecessors are final, so the wait is one search.
- **The gateway finds that end by reading backwards,** and the catalog only saves it the read. A leader at level 2 has no verdicts, and without markers a job that reads to the raw end would hang there.

## What is left

- A search doesn't resume after a header that is damaged on every holder, though frames' tags would allow that. The rest of that chunk is a hole.
- A holder that has only a short replica, or a failed disk, counts as one that may return. `status` names it after a minute, and a forced trim gets past it.
- After a loss of history, every frame from the lowest unsettled mark on is searched for. If the backup had a lease that had been skipped for days, that is much reading.
- A consumer that comes from an ended topic keeps its old offset until the new one has a record, since no marker moves it. A job that waits for its position to reach the latest offset waits until then.
- No test reaches the limit of 128 GiB.

## Replaced tests

| Test | What became of it, and why |
|---|---|
| `test_a_group_that_has_read_everything_is_not_overtaken_by_a_trim_of_the_gap` | It was marked, and demanded that the group's place be past the gap, which stood for the real promise. The place now stays after the last record. The test really trims the gap, appends, and demands that the group gets the new record on `latest`. |
| The unit test of markers in `kafka/src/fetch/batch.rs` | Deleted with the markers. The test of each version's bytes in `response.rs` uses real batches in their place. |
| `consume` in the simulator's `kafka_once.rs` | It fetched until a marker had led it to the file's next number. It now stops at the high watermark, and then has a native reader show that only duplicates lie between there and the end or the loss. |
| `a_consumer_at_zero_is_led_to_the_end_of_an_empty_remade_topic` | A marker moved the consumer to the new range. The test now demands a high watermark of 0, and then the first new record. This promises less, as the list above says. |
