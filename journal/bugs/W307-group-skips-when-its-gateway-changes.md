# W307: A group skips records when its gateway changes

**Found by** an independent test of Kafka's port.

**How it showed.** A librdkafka member on its defaults missed 3 s of a partition that had been quiet, when a gateway stopped or was added.

**Cause.** Membership ends with the gateway. Clients commit nothing for a partition that gave them no record, so they reset to its end.

**Fix.** Only in part. When a member is told that it has no offset in an empty partition, the gateway stores that partition's start, where every reset policy begins. If the partition has older records, the gateway doesn't know the policy: storing the end would make an `earliest` group skip them, and storing the start would give a `latest` group all of them. That case is open, and needs the membership to be kept in the catalog.

**Cost.** A group has a consumer, which counts against its quota on names, on each empty partition that it follows.

**Test.** `a_groups_place_in_an_empty_partition_outlives_its_gateway`, and the marked `a_groups_place_after_older_records_outlives_its_gateway`.
