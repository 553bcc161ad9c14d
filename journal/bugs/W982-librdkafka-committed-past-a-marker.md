# W982: librdkafka committed past unread records as it closed

- **Found by** an independent test of the clients and connectors.
- **How it showed.** A failover stored a topic's last record twice. A consumer on its defaults took 3 of 20 records and closed, and its group never got the other 17.
- **Cause.** The gateway leads a consumer past a gap with a transaction's marker. As it closes, librdkafka drops the records that it has fetched ahead, but stores the offset of any marker among them, and commits that. On Kafka, only topics with transactions have markers.
- **Fix.** A client that says it is built on librdkafka gets a marker with no record, such as compaction leaves. That moves its fetches on, and gives it nothing to commit.
- **Other options.** librdkafka takes a plain empty batch for a record that is too large. With no marker at all, `kcat -e` would never end. The gateway can't tell when a real marker is safe, since a fetch doesn't name its group. Other clients keep the real marker, which they commit only in order.
- **Test.** `test_closing_commits_past_no_unread_record_and_the_end_is_still_reached`.
- **Cost.** Such a group shows a lag of the gap's size until the next record, as kafka-go's do.

## What is left

An independent test of this fix found a new bug. A group that has read everything stays before the gap. If retention takes the gap while the group is stopped, its offset is out of range, and on `latest` it skips what has been appended since. kafka-go's groups are in the same position.
After the trim, nothing says that those numbers named no record. Moving each commit over a gap would take a read for every commit, and hasn't been tried.
The fix stays, since the old bug needed only a close with a backlog, and gave no error. `test_a_group_that_has_read_everything_is_not_overtaken_by_a_trim_of_the_gap` is the marked test.

The old bug remains with librdkafka before 1.4, which doesn't give its name, and with a wrapper that replaces both that and its version.

## Outcome

Fixed in 0.4.0. A partition now ends after its last record that isn't a duplicate (V6), so there are no markers, and no library is recognised. A trim of the duplicates leaves that offset in range (T6). See [judging duplicates once](../judging-duplicates-once.md).
