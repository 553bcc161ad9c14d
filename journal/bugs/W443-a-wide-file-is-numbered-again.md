# W443: A wide file's last records can be numbered again in another order (open)

## How it showed

A review of the journal's admitted faults listed it as BW10, and a story reproduces it. A quorum of coordinators goes back to images from since the cluster's last change or grant. No alarm is raised, and the numbers that readers had name other records.

## Cause

The order in which concurrent leases are numbered is decided by log entries that nobody witnesses.

## Why it is open

Each answer about a wide file's numbers would have to wait for witnesses. That adds a sync on every disk of the panel to each heartbeat of a followed file, and stops reads by number whenever the panel is short.
Limiting it to followed files isn't enough, since the new history may follow a file that the lost one didn't. This was designed, and not built or measured.

## Test

`a_wide_files_numbers_outlast_a_return_to_images_from_since_the_last_change` is expected to fail.
