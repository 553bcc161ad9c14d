# W1100: A Kafka batch was acknowledged at an offset that readers pass

- **Found by** seed 3007100009 at a0fdabf0: a record was acknowledged at offset 98, and read at 87.
- **Cause.** At level 2, a seal lacked a batch, so the gateway stored it again in the lease's successor. The file was wide, so that copy had no number until its primary's next report.
  Meanwhile the third disk returned, and the first copy was put back and numbered. Readers take the copy with the lowest number. Nothing was lost or repeated.
- **Fix.** The leader tells no number in a concurrent lease that follows the put-back batches and was granted before the reopening. Kafka's acknowledgement then has no offset. That holds for a first answer and for a retry's.
- **Cost.** Native writers in those leases get no numbers either, since the question names no writer. Telling the first copy's number would need that, and seals are never reopened from level 3.
- **Test.** `a_retry_to_a_wide_file_is_told_no_wrong_offset_if_its_first_copy_is_put_back_and_numbered_first`.
