# L250: Other records under a stored batch's sequence number were acknowledged

**Found by** tracing L214.

**How it showed.** A client that reused a batch's sequence numbers had its new records acknowledged at the old ones' offsets.

**Cause.** A retry was recognised by its sequence number and count alone.

**Fix.** From level 2, lists of batches have each payload's checksum, and a batch that differs gets `OUT_OF_ORDER_SEQUENCE_NUMBER`. A client may build a retry afresh, with new timestamps, so before refusing, the gateway reads the stored batch and compares keys, values and headers.

**Cost.** Up to six more bytes for each remembered batch. A rebuilt retry is refused if its token can't read, or its first copy has been trimmed. Batches that were folded at level 1 have no checksum.

**Test.** `other_records_under_a_stored_batchs_sequence_number_are_refused`, and `a_retry_whose_client_has_given_it_a_new_time_is_still_a_retry`.
