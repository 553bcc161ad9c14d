# A discard and a copy of the same replica

A spare replica is condemned, the order is delayed, the chunk is copied to that same disk again, and then the order arrives.
S20 says that the order names a log position. Working through it showed that this covers only one of two races:

1. The copy is asked for **after** the discard was decided, and overtakes it.
2. The copy is asked for **before**, and done. An audit sees a replica that the table doesn't count on, and has it condemned. The
   copy's commit lands next, and then the discard. The server rightly sees the discard as the newer, and a holder is lost.

These were reasoned out before the code was written, and nothing here was measured.

| Option | Why not, or why |
|---|---|
| One job at a time for each chunk, in the leader's memory | Closes 2, but puts a promise in the part that is hardest to check |
| Write each replica's decision to disk | Closes 1 across restarts, at the cost of a sync for each adoption and a change of format |
| Name the process in the order, and keep decisions in memory | **Chosen** for 1. A later process refuses the order, and its first audit has a new one made |
| Remember every condemned replica in the catalog | Closes 2, but a rack's return condemns 1.4 million |
| Remember one position for each disk | **Chosen** for 2. It can turn down an innocent copy, which costs one more read of it. Trims don't count, since their chunks never return |

In 600 simulator seeds, a copy was turned down before its commit in 33, for this or another reason, and a discard reached a later
process in 6. Race 1 never came up by chance, so a scripted test sends the orders out of turn.

## Listings are only hints

Digests could be kept up to date with every row, at 8 MB and three more hashes in each `apply`. Instead one scan of a clone makes
them for 256 disks at a time. The listing is then out of date in both directions, and open leases always differ, so nothing is
deleted on its word, and each strike is followed by another audit.

## What the model and the simulator found

- A replica that missed the first fence could take a batch after being examined for a second seal
  ([its own entry](sealing-again-needs-a-fence.md)).
- A holder that had confirmed a seal and then lost the chunk went on counting, so the chunk was never sealed again. When no copy
  can be made, all are now asked afresh.
- A spare waits for its three holders to be audited in full, and an audit stopped at one page. Two disks with more than a page of
  spares each waited for the other. An audit now reads every page.
- Trimming to an offset at the end of a short chunk moved the file's start past that offset.
- Only finalizing a seal asked for its disks to be audited, and a seal that ends at a chunk's edge has nothing to finalize. So replicas of the chunk beyond it,
  which no row names and so no purge deletes, waited for the periodic audit: 30 s to 80 minutes. That failed `a_full_cluster_says_so…` in 4 seeds of 200 at 6d43693, where
  a full disk refused a chunk's first record. Such a seal now asks for the audits itself. That test is unchanged and passes all 200, and `replicas_beyond_a_seal…` scripts the case.

## Planning at 47 million chunks

`cargo run --release -p tallyfs-coordinator --example full_table` (commit `444491b` has that program), on a busy machine, for a rack with 1.38 million replicas:

| | |
|---|---|
| A scan that does nothing | 0.5 s |
| Judging every chunk in full | 4.25 s |
| Passing over those on three sound disks in three racks | 1.24 s |

That is on its own thread. Leases wait only for the clone (2 µs) and for a look at the 4,000 disks (2 ms, four times a second).
An index from disk to chunks would save the scan, but at 4 bytes a replica it would add 12 to each chunk's 41.
