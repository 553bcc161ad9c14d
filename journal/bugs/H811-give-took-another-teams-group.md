# H811: `consumer give` took another token's group of the same name

**Found by** an independent test of the fixes to Kafka's port.

**How it showed.** Two tokens each ran a group `app`, on different topics. The guide's `consumer give app /` gave both away, or failed at the other's file without naming it.

**Cause.** A group is a name and a token, but the command chose by name alone.

**Fix.** It gives nothing if the consumers have several owners, and names each owner with one of its files. The heir and the caller don't count, so the command can be repeated, and covers offsets that the administrator has set. The guide now names each topic.

**Cost.** Two more look-ups for each file.

**Test.** `test_consumers_of_several_tokens_are_not_given_together`.

## An heir that already has its own

A path that covered the heir's consumers and just one other token's still gave those, since that looked like the rest of an interrupted command. From level 2 each consumer records whom it was last taken from, and one of the heir's counts as that token's. One that the heir made counts as the heir's. Neither counts among the partitions of the one topic that the path names.

So if the heir has begun on some files of a plain directory before it is given the rest, those must be named one by one. The tests are `test_a_token_that_has_its_consumers_is_not_given_a_strangers` and `test_the_rest_of_a_tokens_consumers_can_be_given_after_some`.
