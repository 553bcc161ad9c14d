# W893: `append` claimed a user's own `timestamp_ms`

**Found by** an independent test of the clients.

**How it showed.** 0.2.0 ignored the field. After W327's fix, an integer became the record's time, and anything else stopped the command.

**Cause.** Every line with that field was taken for a copy of a Kafka record.

**Fix.** The field counts only as an integer in a line that also has the `writer` and `seq` that `cat` prints. Renaming it would have changed what the gateway sends.

**Cost.** Such lines are parsed twice. A filter that drops `writer` or `seq` from a copy loses the timestamp. A program that adds its own integer of that name to the lines of `cat` must rename it, which is an upgrade step.

**Test.** `test_append_ignores_a_users_own_field_named_timestamp_ms`.
