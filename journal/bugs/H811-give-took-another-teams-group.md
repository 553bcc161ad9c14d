# H811: `consumer give` took another token's group of the same name

**Found by** an independent test of the fixes to Kafka's port.

**How it showed.** Two tokens each ran a group `app`, on different topics. The guide's `consumer give app /` gave both away, or failed at the other's file without naming it.

**Cause.** A group is a name and a token, but the command chose by name alone.

**Fix.** It gives nothing if the consumers have several owners, and names each owner with one of its files. The heir and the caller don't count, so the command can be repeated, and covers offsets that the administrator has set. The guide now names each topic.

**Cost.** Two more look-ups for each file.

**Test.** `test_consumers_of_several_tokens_are_not_given_together`.

**What is left.** If the heir already has all of its own, a path that covers just one other token's consumers gives those, since that looks like the rest of an interrupted command.
