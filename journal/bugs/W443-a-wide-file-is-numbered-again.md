# W443: A wide file's last records were numbered again in another order

## How it showed

A review of the journal's admitted faults listed it as BW10, and a story reproduced it. A quorum of coordinators went back to images from since the cluster's last change or grant. No alarm was raised, and the numbers that readers had named other records.

## Cause

The order in which concurrent leases are numbered is decided by log entries that nobody witnessed.

## Fix

While a file has an open concurrent lease, an answer about its numbers waits until they have been witnessed. Their loss then raises the alarm, and accepting it makes the numbers leap.
Once those leases have ended, the leader asks for witnesses by itself, and no reader waits. Otherwise a file at rest couldn't be read by number while the panel was short.

## Test

`images_that_lack_only_the_order_of_a_wide_files_numbers_raise_the_alarm`. Without the fix it had no alarm, and read "---ace---bdf" where it had read "------abcdef".

## Cost

A wide file that is read by number while it is written takes a round of witnesses for each report of its leases. Files share rounds, and each round is a sync on the panel's disks. Such a reader waits while the panel is short. This wasn't benchmarked.

## After the leases have ended

The first fix let a reader have the last numbers in the moment before their round ended. A story showed that it was no moment if the leases ran out with their servers down: nothing asked for a round at all.

The leader now notes, for each wide file, the log entry by which its order was last changed. Every answer about its numbers waits until that entry has been witnessed, which for a file at rest it long has been.
A new leader doesn't know that, so it needs one round before it answers about a file that has concurrent leases' chunks. While the panel is short, such a file can then be read only by offset.

`the_numbers_of_concurrent_leases_that_have_ended_wait_for_witnesses_once` got the numbers without the fix.
