# W301: One clone and two blank machines sealed a lease that was still acknowledging

## How it showed

An independent test of the core cut a lease's servers off with their writer, and gave their addresses to two blank machines and a clone. `cat` exited 0 with 2 of 12 acknowledged records. With three clones, the file had two leases at once.

## Cause

A blank disk at a server's address counted as the old disk's destruction, and a seal from disks didn't wait for the lease to run out.

## Fix

The seal waits for the lease to run out, and for an operator to forget a replaced disk, unless the same boot of the same machine shows that the old process has stopped. [Waiting for every disk](../waiting-for-every-disk.md) has the options.
Three clones now get no second lease. They still seal without the originals' last records, since nothing tells them from three reboots.

## Test

`one_clone_and_two_blank_machines_do_not_seal_a_running_lease_short`, `two_clones_and_a_blank_machine_do_not_seal_a_running_lease_short`, and the probe `three_clones`.

## The cost

Appends wait 11.25 s after all three of a lease's servers reboot. A disk that was replaced meanwhile needs one command. The second rule needs level 2.

## What is left

Three clones are three fresh images, which is the case of [L55](L55-two-old-images-and-an-erased-log.md). In one history the power fails after record "b". In another, the disks are copied after "b", the originals are cut off and acknowledge "c", and the copies boot.
Every node that the leader can reach has the same bytes in both, for as long as the cut lasts. So a rule that seals the first without an operator seals the second short.
A machine's identity doesn't help, since a copy of a whole virtual machine can have the same one. Nor does a shorter lease, since "c" may be acknowledged at once.
Only a fourth machine in every append, or an operator after every power cut, would tell them apart. [The promises](../../docs/promises.md#the-edge-of-the-fault-model) state that, `copies_of_all_three_seal_a_running_lease_as_a_power_cut_would_at_the_time_of_copying` asserts it, and the probe `three_clones` reports it as a limit.
