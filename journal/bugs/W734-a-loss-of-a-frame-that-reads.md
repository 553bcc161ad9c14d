# W734: A give-up recorded a loss though the frame read again

- **Found by** an independent reading of the operator's tools.
- **How it showed.** If a bad sector read again just before `repair give-up`, the disk rightly kept the frame, but the catalog recorded a loss there.
- **Cause.** The leader went by its last walk through the frames, which may be seconds old.
- **Fix.** It asks the disk for the frame once more, just before it notes the loss, and changes nothing if the disk reads there. A first fix refused the command then, which an older story rightly caught: the wait is over, so a script or a retry should succeed.
- **Cost.** One more read. A sector that recovers between that read and the disk's own, a log entry later, still has its loss recorded, and keeps its record.
- **Test.** `no_loss_is_recorded_for_a_frame_that_reads_again`.
