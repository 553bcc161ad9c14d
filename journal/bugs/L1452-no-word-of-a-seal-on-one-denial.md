# L1452: Nothing said that a seal rested on one disk

- **Found by** a reading of [L29](L29-a-seal-from-one-old-image.md).
- **How it showed.** One fresh image beside two destroyed disks sealed a lease without its last records, and `status` said nothing.
- **Cause.** No rule can tell that image from a sound disk. But the catalog knew how few disks it had heard, and didn't say.
- **Fix.** `status` has a notice for each seal that at most one disk vouches for, until a trim passes it. It is no alarm, since two harms lead to the same seal and lose nothing.
- **Test.** `a_seal_from_one_fresh_image_beside_two_wiped_disks_has_a_notice`, and `two_lost_log_devices_need_no_operator`.
- **Cost.** Each `status` looks at every file, on a copy of the catalog. A seal has one more field at level 4. Until the upgrade is finalized, a seal on one denial beside a disk that is damaged, and not destroyed, is only in the leader's log.

Two fresh images beside a damaged disk are two denials, so they have no notice.
