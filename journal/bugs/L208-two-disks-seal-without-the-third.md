# L208: Two disks sealed a lease without the third, and hid acknowledged records

## How it showed

The independent check of the promises saw it, and it was listed as a limit. With two disks on images from their last seconds and the third away, `cat` exited 0 with 10 of 20 records. With two clones it gave 2 of 47. A trim then made the loss permanent.

## Cause

Two restarted disks sealed once the third had been down for 15 s. A fresh image or a clone looks like a restart.

## Fix

The seal waits until the third disk answers or is forgotten. An alarm prints `server forget` for each server that some seal awaits, but not while that would give up all of a lease's disks.
Record numbers leap after any seal from disks that lacks one, since a forgotten disk may return with records whose numbers were given out.

## Test

`two_images_from_the_last_moment_give_their_records_and_an_error_while_the_third_disk_is_away` and `two_clones_do_not_seal_a_running_lease_short`, the probes `two_new_images` and `two_clones`, and the model's `a_seal_that_waits_for_every_disk_is_never_short_and_never_grows`.

## The cost

After a power cut that kills a server, readers wait for an operator. [Waiting for every disk](../waiting-for-every-disk.md) has the details.
