# L780: a change to one of a topic's limits put the other, suspended one in force

- **Found by** an independent test of the operator's tools.
- **How it showed.** A backup had a `retention.bytes` that the lost history had lifted. After `accept-loss`, a Kafka administrator raised `retention.ms`, and 235 of 301 records were deleted.
- **Cause.** The gateway copies the limit that a request doesn't name into a new rule, and the catalog takes any new rule for a reviewed one.
- **Fix.** `GetRetention` says whether the rule is suspended. The gateway then answers `POLICY_VIOLATION` to any change that repeats one of its limits, by SET, DELETE or AlterConfigs. A limit that is named counts too, since tools send back what they have described. At level 1 the reply can't say so, and the leader makes the same check for every caller.
- **Cost.** One byte in a reply. At level 1, an operator who wants the same limit again has to resume retention, or set `--forever` first.
- **Test.** `a_change_to_one_of_a_topics_limits_does_not_put_the_other_in_force`.
