# H480: A copy waited two minutes for pieces that were known to be missing

- **Found by** seed 2031001053 of the simulator, at 1542b66d.
- **How it showed.** After the coordinators were restored from a backup, no chunk went back to replicas for 120 s.
- **Cause.** The restored catalog listed pieces that the disks no longer had. Each holder that a copy asked for such a chunk found fewer than six pieces, and refused with `Unavailable`. The copy took that for a busy disk, and retried for its full two minutes. The seed allowed two copies at once, so two such chunks stopped all repair. [H315](H315-a-drain-waited-for-a-purged-file.md)'s fix doesn't cover this.
- **Fix.** If the late holders couldn't make up six pieces, the holder tells the copy that it can't read the chunk. The copy then fails at once, and the chunk backs off.
- **Cost.** None is known.
- **What is left.** A copy still waits while four holders are out of reach, since they may only be slow.
- **Test.** `a_chunk_that_has_too_few_pieces_does_not_hold_up_the_others_on_their_way_back_to_replicas`.
