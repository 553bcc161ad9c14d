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

## What is left

A reader can get the numbers that a file's last concurrent seal gave in the moment before their round ends.
