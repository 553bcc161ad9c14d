# H372: a new server was never filled

**Found by** an independent test of the core.

**How it showed.** After a pause of 6 s, a rolling restart or `server maintain`, a new server stayed at under 5% of the mean, and `repair status` said that it was done.

**Cause.** A scan that found nothing to move ended the wait of every new disk, though nothing is offered to a disk that is away, out of service or in no copyset.

**Fix.** A disk's wait ends only on a scan that could have offered it chunks, or once it is destroyed. While only unavailable disks are waiting, `repair status` shows no rebalancing, so `--wait` still ends.

**Cost.** The catalog keeps one high-water mark. So until such a disk is back or forgotten, those that joined after it are also kept at 90% of the mean.

**Test.** `a_new_server_that_is_out_of_service_at_first_is_filled_afterwards`, in `testing/sim/tests/stories/space.rs`.
