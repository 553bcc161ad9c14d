# L800: a topic's configs put its directory's suspended limit in force

- **Found by** an independent test of the fixes to restores and drains.
- **How it showed.** A backup had a size limit on `/queues` that the lost history had lifted. After `accept-loss`, a Kafka tool described a topic, raised `retention.ms` and sent every config back. 235 of 301 records were deleted.
- **Cause.** L780's check looked only at a rule on the topic itself, but DescribeConfigs gives inherited limits too.
- **Fix.** The check applies wherever the rule is set, and to a new rule that inherits a limit from a suspended one. CreateTopics makes it before it creates anything.
- **Cost.** While a directory's rule is suspended, no topic in it can be given the same limit, and a topic that inherits one limit can't repeat its own other one. At level 1 that holds for `tallyfs retention` too. A token that doesn't cover the topics' directory is refused only after its topic is made.
- **Test.** `a_topics_configs_do_not_put_a_directorys_suspended_limit_in_force`.
