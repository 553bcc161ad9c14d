# The client's retries and edge cases

This is the client guide's account of the mechanisms, as of 0.2.0. [Reading](../docs/guide/reading.md) now has only what a user needs.

## An appender's retries

| When | The appender |
|---|---|
| A request fails | Long-polls the coordinator for a newer lease, and meanwhile tries the same one again, with back-off |
| 100 ms without an acknowledgement | Starts the same long poll, and goes on waiting for the primary |
| About 300 ms | Pings the primary on another connection. With no answer in 500 ms, there or on a new connection, it asks the coordinator to hand the lease over. Its own pauses don't count, and slow answers lengthen the wait. A primary whose machine accepts new connections is only busy or paused, and gets 5 s to answer, after up to 5 s for a handshake that is under way. If its machine stops accepting them meanwhile, the hand-over is asked for at once |
| 400 ms without a reply from the leading coordinator | Asks the other coordinators whether there is a new leader |
| 8 s more, with pings answered and nothing else | Replaces the connection |
| It learns that its lease has ended | Picks one of the successors, and sends all that is outstanding there, in order, marked as resent (S9). After a hand-over it first waits for the old primary's answers, unless that primary fails, so that nothing is stored twice |

## Readers

Every frame is verified. The reader keeps 8 MiB of reads in flight. If a replica is missing, stale, short or damaged, it
tries another, and reports the damage. If a read takes 50 ms, or four times the average if that is longer, it is hedged:
the reader asks a second replica as well. A server that was slow or gave bad bytes is tried last for 10 s, unless its answer turns out to be no later than is usual by then.
A follower sends each read to the replica that has the fewest of the client's reads in flight. Other readers keep to one replica for each chunk.

- A dead primary holds up only its own lease, and the leases that are granted after its end. A look-back holds up them all while it runs. It is made only over what came before the reader's start, and usually reads a chunk or two.
- A follower shares its 8 reads among the leases, with at least 2 each. Above 16 leases it makes them shorter, so that it has about 32 MiB in flight at most, and a part of a record for each lease.
- After a backup is restored, a wide file's new records may go below a saved cursor. A reader from that cursor, or a trim to it, then fails with `Invalid`, and says why.

### Duplicates

After a failover, a record can be in the file twice. A reader delivers the first copy, which needn't be the one that was
acknowledged. If it starts between the two, it does a *look-back*: it scans what was written since the record was first sent, and so
knows to drop the second (S16). So a reader that starts *at* an acknowledged offset can leave that record out: `read_at` is the
way to fetch it. `frames: true` shows every copy, and the padding.

A failover ends with a *seal*, which fixes the length of the old lease's chunks. A chunk is *provisional* until three replicas have confirmed
its seal, and then it is *finalized* (S13). A second seal can truncate a provisional chunk, though only by records that were never acknowledged.

A look-back doesn't guess. If the first copy may be in a lease that is unsealed, or a chunk that is provisional, or on servers that are
unreachable, the reader waits as it would for any chunk, and then fails. For the first two the error is `Unfinalized`. It also fails if the frame is damaged on every holder of a chunk that has fewer than three, since repair may yet find it on a former holder. To read past a seal
that can't be finalized, set `allow_repeats` (`cat --allow-repeats`): it waits 3 s, and then delivers. It also looks back over no more than 256 MiB (`Config::look_back_bytes_max`). `End` and `Last(n)` imply that, but never for a record that the reader has itself delivered, and no longer once it has passed a frame that was given up on.

A copy that is gone for good is no reason to withhold a record. So a reader that starts at an *offset* between the copies delivers the
second if the first:

- has been trimmed, is damaged on every replica, was given up on with `repair give-up`, or was in a chunk that lost all three; or
- was never acknowledged, and was truncated when its chunk lost all its holders and was sealed again (S13).

That is no repeat, since this reader never gave the first copy. But the reader, an earlier one of its cursor, or an earlier split of its job may have delivered a *later* record of the same writer.
It then stops before the resent record with `OutOfOrder`. Make the same read with `allow_repeats` to get that record late, and go on. A split has a field of that name.
A reader from `End` or `Last(n)` skips such a record if its first copy was committed before that reader's start, and doesn't count it among the `n`. If the later record came from a provisional chunk, it first waits for that seal.

A reader that doesn't allow repeats looks back as far as it takes. If it meets more writers than it can remember, which is two million, it looks back for one writer
at a time. Any writer can ask for a look-back, so a hostile one can make its own file's readers slow, but it can't make them repeat a record.

**Splits** never repeat a record between them. No split begins after a provisional chunk: `splits` waits 3 s for it to be finalized, and
otherwise makes one split of it and all that follows. A split that needs to look back into an earlier one, and finds that part trimmed,
damaged or lost, fails with that error. A frame that was given up on fails its own split with [`Lost`](#accepted-losses). If that happened before the splits were made, it fails another only if its resent copy is out of order.
If a lease that was open then loses a record afterwards, the split that has its resent copy fails with `MayRepeat`.

A reader that resumes from a **cursor** knows more than one that starts at an offset, and doesn't repeat a record whose first copy was truncated.
The cursor has the offset of the first record that its readers delivered (on a wide file, the highest at which they started), and a
look-back trusts every copy from there on, provisional or not. For records delivered from a provisional chunk or an unsealed lease, it
also has each writer's range of sequence numbers. A range is dropped once that chunk is finalized with those records in it, or the writer has a later record in
a chunk that isn't provisional. For each lease that was read while it was open, it has the last offset that was delivered, until that chunk is finalized. It also has the latest run of sequence numbers of each of the last 32 writers (`Config::cursor_writers`), by which it judges their resends even if the first copies are gone. So a cursor is about 70 characters and 25 for each of those writers, and about 35 more for each writer just after a failover, up to 1,024 writers.

A cursor names its cluster and its file, and any other refuses it. So does a split.

A resent record's first copy may never have been stored, so a reader can't just drop a record that it can't check. It fails with `MayRepeat` if the first copy
may have been delivered, by this reader or by an earlier one of its cursor, the cursor's list of writers doesn't settle it, and the part of the file that would show it:

- has been trimmed, is damaged on every replica, was given up on with `repair give-up`, or was in a chunk that lost all three;
- was truncated by a second seal, after records of more than 1,024 writers were delivered from it;
- was read from an open lease, whose three disks then all lost it; or
- was in a history whose loss an operator has accepted.

To go on, read once from the same cursor with `allow_repeats` (`--allow-repeats`, or `allow_repeats=true` at the gateway). That misses nothing, and may repeat the records that were in flight at one failover.

A follower that will be resumed from a bare offset can set `hold_back_for`, to wait that long for a seal to be finalized before it reads the chunk.

### Records that come back

If all three servers of a lease stop, as in a power cut, the lease may be sealed without one of its disks. If that disk later returns with more records, the seal is *reopened*, and they take their old offsets (S11). A new reader simply finds them in place.

After an ordinary power cut none of them had been acknowledged. A reader or a cursor that had passed the place drops those that their writers sent again. It delivers the others late, with offsets below those that it has already given, and still in their writers' order.
To tell which are which, it may read again all that it has passed since, unless its cursor lists their writers. `Reader::is_catching_up` is true meanwhile. A busy follower notices the reopening when its file's lease next changes.

The records had been acknowledged only if the disks that made the seal were old images. If the frames prove that, or a later record of their writer has been delivered, the reader stops with `Missed { from, to }`.
Read once from the same cursor with `allow_repeats`, which goes back for those records and then carries on from the cursor. A job whose splits fail with `Missed` should make its splits again.

These are the limits.

- A reader with `offset_order` never goes back unasked, so it stops with `Missed` even for a record that was never acknowledged.
- A bare offset doesn't say when it was reached. A consumer that resumes from one isn't given the records behind it, or told of them. If it starts before a resent copy of one, it gets that copy, or `MayRepeat` with `resumes`. If the offset is among the records that came back, the reader first gives those from the offset on. It then stops with `OutOfOrder` at the resent copy of an earlier record of the same writer, which `allow_repeats` delivers. A cursor has none of these limits.
- After a reopening, retention pauses for as long as the records were away, but for at least 5 minutes and at most a day. If they are trimmed all the same before a cursor's next read, that cursor gets `Missed` only if the frames had proved a commit.

### Accepted losses

A reader stops with `Lost { from, to }` where an operator has accepted the loss of records that may have been acknowledged. The same read with `allow_repeats` goes on without them, and its cursor then needs that option no more.

| After | Who is stopped |
|---|---|
| `repair give-up` of a frame | Every reader that reaches the frame, until it is trimmed, even if its writer sent the record again. A read from offset `to` also gets past it |
| `repair give-up` of what follows an old image | Every reader that reaches the end of the image, in the same way. Nobody knows how many records followed, so `to` is the end of that chunk |
| `accept-loss` | Every reader, cursor and split from before it, in every file, since nobody knows which files lost records. A new reader gets what is left, with no error |
