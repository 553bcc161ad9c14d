# Waiting for every disk

A lease with no live replica is sealed only once it has run out, and each of its disks has answered or is known to be destroyed ([S10](../docs/recovery.md#which-disks-must-answer)).

## The problem

0.2.0 took three things for proof that aren't: 15 s of silence, a new process with the old disk, and a blank disk at the old address. Each gave a wrong answer:
[L208](bugs/L208-two-disks-seal-without-the-third.md), [W300](bugs/W300-a-seal-that-grows-after-kills.md) and [W301](bugs/W301-a-clone-beside-blank-machines.md).

## The options

| Option | Outcome |
|---|---|
| A longer timer | The same wrong answer, later. It stays as `--third-disk-timeout`, for sites that never image or clone a disk |
| Wait for silent disks, and for the lease to run out (fc1bfa06) | It ends the second lease, but one clone beside two blank machines still seals short. It also adds 11 s to every restart of three processes |
| Also have an operator confirm every replaced disk | Right, but killing three servers and wiping two would need a person, and that is the case of promise 2. It wasn't built |
| Ask only when a single disk is left | Two clones beside one blank machine would still seal short. It wasn't built |
| **Wait, unless the kernel proves that the old process has stopped** | Chosen |
| Have an operator confirm every seal after a reboot, or save each commit mark on a fourth machine | Only these would cover three clones. The first makes every power cut need a person, and the second adds a round trip to every append |

The proof is a hash of the boot's id, the network namespace and the listening address, which a server registers. One process at a time can listen there, so an equal hash shows that the earlier one is gone, and that a new disk really took the old one's place.
A container that restarts in a new namespace counts as a reboot.

## The cost

| After all three of a lease's servers | 0.2.0 | Now |
|---|---|---|
| Are killed and restarted | Sealed at once | The same, at level 2. Below it, after 11.25 s |
| Reboot | Sealed at once | Appends and reads wait for 11.25 s |
| Stop, and one stays dead | Appends resume after 11.25 s, and reads after 15 s | Native appends as before. Readers, Kafka's producers, consumers and retention wait for `server forget` |
| Reboot, and one has a new disk | Sealed at once | As for a dead one |

So promise 12's "with no operator" no longer covers reading in the last two cases. A snapshot that is asked for while a lease runs out can fail, and must be asked for again.
Of 584 stories, about 70 met one of these waits. Most of them wipe a disk during a power cut.

## What is left

Clones of all three servers send just what three rebooted servers would, so they seal once the lease has run out. The originals' last records return with the originals.
