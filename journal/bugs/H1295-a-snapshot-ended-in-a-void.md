# H1295: A snapshot that ended within a void was read for ever

- **Found by** an independent test of the operator's tools. The reader ignored its timeout, and made 1,400 calls a second to the leader.
- **Cause.** One void had replaced the snapshot's last frame and the next, so the extent ended within a frame, which counted as damage. The frame was fetched again, verified, cut back to the extent and failed again, and that loop had no pause or deadline.
- **Fix.** A void that crosses an extent's end ends there. Any frame that fails again after it was fetched again is now `Damaged`, which has both.
- **Test.** `a_snapshot_that_ends_within_a_void_stops_at_the_loss_or_passes_it`.
