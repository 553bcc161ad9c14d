# H231: A spinning disk can be taken for flash

## How it showed

In seed 1000000079 every disk takes 2.5 ms to seek, but three stores decided that they had flash. One of them kept a replica in its log for good, and the last check demands that seeking disks are drained.

## Cause

This was inferred from the log and the code. The store times reads of random blocks in its older segments. A forced drain was reading those same segments, which are only 288 KB in this seed, and the simulated drive
answers at once within its last transfer, as a real drive's cache would. Four quick reads in a row are enough to decide. A store that has shelved all its segments then has none to probe, so it never changes its mind.

## Fix

A probe first reads the identity file, which moves the head away from wherever a drain or a reader left it. A real drive may answer that read from its cache too, so the store also goes on
probing its shelved segments every 30 s. A mistake is therefore corrected, and so is the guess of a start that finds a shelf on a disk whose files were copied from flash.

## Test

The seed is back in the sweep of secured seeds. The store's `a_shelf_is_drained_once_its_disk_proves_to_seek` covers the second half of the fix.
