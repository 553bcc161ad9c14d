# W500: DeleteRecords called a growing topic invalid

**Found by** the simulator's random runs of Kafka's administrators, in 5 of the first 70 seeds.

**How it showed.** DeleteRecords got `INVALID_TOPIC_EXCEPTION`, which no client retries, if a one-file topic gained a partition while the request ran. Nothing was deleted.

**Cause.** [W314](W314-old-path-after-growth.md) made the request look its path up afresh. But it then waits for the partition's end, which takes seconds during a failover, and the path can become a directory meanwhile.

**Fix.** If the trim finds a directory or another file at the path, the gateway looks the topic up again, and trims the same file at its new path. A file moves only at its topic's first growth.

**Cost.** One more look-up in that case.

**Test.** `records_can_be_deleted_while_their_topic_grows` fails without the fix.

The same runs showed that DeleteRecords is refused where a file was wide. That is deliberate, since a lower lease may have records that get higher numbers later. The guide didn't say so, and now does.
