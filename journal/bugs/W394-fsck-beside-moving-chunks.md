# W394: `fsck` reported missing replicas of chunks that were being moved

**Found by** an independent test of the core.

**How it showed.** With no fault, `fsck` exited 3 with up to 164 problems while six servers were added and three were drained. It was clean afterwards.

**Cause.** After a fault, `fsck` listed the file once more, checked the chunks that had moved, and believed that second check. A chunk could move again before it.

**Fix.** A fault counts only once its chunk has been listed alike before and after the check. The rule is the same for pieces.
An independent test of that fix found that a chunk can leave a server and come back between the listings. So a chunk with a missing replica or piece is checked again after a new listing, until a whole round of such checks blames the same servers as the round before.
A false report now takes a part that leaves the same server and comes back twice, in step with two rounds.

**Cost.** A file with a chunk that has moved and is faulty is listed again for each such move.

**Test.** `fsck_finds_no_problem_in_chunks_that_move_again_and_again`, in `crates/tallyfs/tests/e2e/repair.rs`, and `a_replica_or_a_piece_that_leaves_and_comes_back_between_listings_is_not_missing`, which scripts the checks' results, since real moves would make it a race.
