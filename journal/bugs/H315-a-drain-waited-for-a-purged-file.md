# H315: a drain never ended over a purged file's pieces

**Found by** an independent test of space and repair.

**How it showed.** A drain to eight servers advised turning coding off, though it was off. The pieces were those of a purged file that a snapshot kept.

**Cause.** No rule of coding reaches a removed file, so nothing turned its pieces into replicas.

**Fix.** If a drain has no server for a piece of such a file, the chunk goes back to replicas.

**Cost.** Those chunks take twice the space that they did.

Seed 2031001053 of 1542b66d, in which decoding never ends, had [another cause](H480-a-copy-waited-for-missing-pieces.md).

**Test.** `a_drain_to_eight_servers_turns_the_pieces_of_a_removed_file_into_replicas`.
