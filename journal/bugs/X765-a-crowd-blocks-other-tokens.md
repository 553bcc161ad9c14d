# X765: One token's crowd of producers blocked other tokens'

**Found by** an independent test of the clients and connectors.

**How it showed.** Once a token had made 505,000 entries in its topic, another token's first batch to another topic timed out. An administrator had made both topics.

**Cause.** BW2's limit charged each entry to the token that had made its file.

**Fix.** An entry counts against the token that produced, which the leader knows from the producer's session and puts in the fold. If it no longer knows, as after an election, the entry keeps its owner, or goes to the file's newest token. Any fold now expires any token's old entries, since a replaced token has no more folds.
Producers that aren't idempotent still wait in their own token's crowd. They take entries too, so without a limit they could push out a producer that is retrying.

**Cost.** A fold's log entry has a token's id for each writer.

**Test.** `writers_count_against_the_token_that_produces_and_expire_without_it` checks the table. No test in the repository fills a cluster's.
