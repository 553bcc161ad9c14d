# W841: A look-back takes a frame that is damaged on three holders for gone

- **Found by** a review of [W23](W23-damage-under-a-provisional-seal.md).
- **How it shows.** A record was stored twice, and its first copy is damaged on all three holders. A reader with `--seek`, or with only `--since`, starts between the copies and gives the second.
  If repair then finds the first on an excess replica, the same read no longer gives it. A reader that may have had the first copy stops with `MayRepeat`, so no cursor, window, or read from an offset or a number repeats it.
- **Cause.** A layout lists only holders.
- **Test.** `a_new_reader_awaits_a_copy_that_is_damaged_on_all_three_holders`, which is marked.

## What was tried

The look-back was made to fail with `Unavailable` at any damage before the reader's origin. The marked test then passed, and `a_copy_that_is_damaged_or_lost_or_trimmed_does_not_hide_its_record` failed.
That is promise 35, whose check damages three holders and demands the second copy. A finalized chunk gets no void, so the error would last until a trim. The change was undone.

Asking the leader wasn't built. It keeps no list of excess replicas, and learns of one only by auditing its disk, which is usually down, since that is how a replica becomes excess.
It could only say whether any disk of the cluster is down or unaudited, and that would break the same promise whenever one is.

## Outcome

Fixed in 0.4.0. A search waits while a frame is only damaged, and counts it as gone once an operator has given it up. See [readers keep only a position](../readers-keep-only-a-position.md).
