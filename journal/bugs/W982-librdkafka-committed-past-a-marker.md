# W982: librdkafka committed past unread records as it closed

- **Found by** an independent test of the clients and connectors.
- **How it showed.** A failover stored a topic's last record twice. A consumer on its defaults took 3 of 20 records and closed, and its group never got the other 17.
- **Cause.** The gateway leads a consumer past a gap with a transaction's marker. As it closes, librdkafka drops the records that it has fetched ahead, but stores the offset of any marker among them, and commits that. On Kafka, only topics with transactions have markers.
- **Fix.** A client that says it is built on librdkafka gets a marker with no record, such as compaction leaves. That moves its fetches on, and gives it nothing to commit.
- **Other options.** librdkafka takes a plain empty batch for a record that is too large. With no marker at all, `kcat -e` would never end. The gateway can't tell when a real marker is safe, since a fetch doesn't name its group. Other clients keep the real marker, which they commit only in order.
- **Test.** `test_closing_commits_past_no_unread_record_and_the_end_is_still_reached`.
- **Cost.** Such a group shows a lag of the gap's size until the next record, as kafka-go's do. If a trim takes the gap first, the group is told that its offset is out of range.
- **Limit.** librdkafka before 1.4 doesn't give its name, and a wrapper may replace both that and its version.
