# L1300: A late admin request deleted records that were produced after its retry

- **Found by** an independent test of the known bugs and their leads.
- **How it showed.** An AlterConfigs, a DeleteTopics or a DeleteRecords timed out at a gateway that was paused or cut off. Its retry succeeded elsewhere, and 3,000 new records were acknowledged. They were gone seconds after the fault ended.
- **Cause.** The request had no deadline, and found out what it applied to only when it ran.
- **Fix.** [Every change that a gateway relays is fenced](../fencing-relayed-requests.md), in `Client::send_change`. That covers topics that Metadata makes, and HTTP's new files, epochs and openings of consumers. From level 4 the leader refuses a change that has expired on its way.
- **Test.** The stories `a_late_deletion_spares_…`, `a_deletion_of_records_that_waited_…` and `a_change_that_is_stuck_…`, with their mutants.
- **Cost.** A Kafka change fails if it can't reach the leader in 3 s.
