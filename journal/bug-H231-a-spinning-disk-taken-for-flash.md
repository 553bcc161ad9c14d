# H231: A spinning disk can be taken for flash

## How it showed

In seed 1000000079 every disk takes 2.5 ms to seek, but three stores decided that they had flash. One of them kept a replica in its log for good, and the last check demands that seeking disks are drained.

## Cause

This was inferred from the log and the code. The store times reads of random blocks in its older segments. A forced drain was reading those same segments, which are only 288 KB in this seed, and the simulated drive
answers at once within its last transfer, as a real drive's cache would. Four quick reads in a row are enough to decide. A store that has shelved all its segments then has none to probe, so it never changes its mind.

## Why it is open

The likely fix is to read another segment's block before the timed one, and to go on probing shelved segments. It hasn't been tried. The shipped segments are far larger, which makes the mistake less likely.

## Test

`a_disk_that_seeks_is_not_taken_for_flash` runs that seed, unchanged, and is expected to fail. The sweep of secured seeds leaves it out meanwhile.
