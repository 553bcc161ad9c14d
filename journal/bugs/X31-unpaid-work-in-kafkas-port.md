# X31: One token could stall a gateway, or fill its memory, through Kafka's port

**Found by** an independent test of guards and limits.

**How it showed.** A read token's Produce requests held another token's append for 5 s, and its ListGroups for 10 s. One old Fetch, or 90 slow HTTP reads of records of 15 MiB, took the gateway to 2 GB.

**Cause.** Packs were decompressed on the runtime's threads, before any check of rights, and with no charge. ListGroups compared each group with each entry of its filter.

**Fix.** Produce checks the right to append before it decompresses, and refuses a partition that is named twice. Produce, Fetch and searches by time decompress on other threads, of which one token gets half.
A feed converts about 1 MiB in a step, and is charged for a large pack first. An HTTP read is charged for what its open pack has beyond 4 MiB. A filter is searched once for each state.
On a secured cluster, a pack that is marked as Kafka's is checked before a consumer gets it, since a native writer could forge the offsets in it.
Refusing records over 1 MiB wouldn't have helped: a pack of 15 smaller ones is as large, and stored ones must stay readable.

**Cost.** A trip to another thread for each compressed batch, and on a secured cluster a decompression for each fetch of one. Neither was measured. HTTP reads of large packs can get 503 or 429.

**Test.** `testing/interop/test_kafka_limits.py`, `a_request_may_name_a_partition_only_once` and `on_a_secured_cluster_no_client_gets_a_faulty_pack_that_claims_to_be_kafkas`. The stalls were timed only by the finder's scripts, at 0.44 s or less.

**A bug in the fix.** An independent review saw that an idle tail stayed charged for its last pack, so a few of them used up their token's memory. A reader now drops that charge before it waits. `test_idle_tails_are_no_longer_charged_for_their_last_record` fails without that.

The review also saw that a read was charged only after its pack had been decompressed, so a refused one did that three times for nothing. A reader now first reserves what the header allows for. Its test is `a_pack_that_there_is_no_memory_for_is_not_decompressed`.
