# A hunt in backups, restores and the other procedures

Earlier hunts had only read `member forget`, backups and `restore`, the eviction of answers, the budgets, the quarantine and disks' identity. This one ran them, on commit `49f3cdf`. It found no lost record.

## What was found

| Bug | |
|---|---|
| [W78](bugs/W78-a-young-answer-was-evicted.md) | A resent change was reported as refused, in a cluster that had had many tokens |
| [H93](bugs/H93-a-deleted-quarantine.md) | A deleted `quarantine/` directory kept failing its disk |
| [H94](bugs/H94-a-seal-waited-for-an-unnamed-disk.md) | A seal waited for a missing disk that no alarm named |

All three are fixed. Also, `fsck` straight after `accept-loss` exited 3, for replicas that had yet to take their seal's version. The guide now has `repair status --wait` come first.

## What was run in the simulator

Each of 245 random stories had four writers and a follower that kept resuming from its cursor, on a file that was wide in half of them. It lost the coordinators up to three times, in one of five ways: a restore from the latest backup,
from the first backup, or from one member's directory; old images; or `member forget --accept-loss` with one survivor that lagged. Up to two servers were down across each loss.
Between losses came crashes, power cuts, wipes, drains, changes of width and rebalancing. The last 106 stories also swapped disks between servers, stopped up to four servers at once, and set repair's limit to 0, 1 or 1,000 bytes a second.

After each loss, every record that was acknowledged before the backup or after `accept-loss` had to be read once and in order. Every other acknowledged record had to be in its file, or in a `lost_` or `late_` file.
The follower had to get each record once or stop with an error, and the cluster had to become healthy. Three stories failed, all by H94. They passed once the story ran the command that the alarm now names.

The stories aren't kept. Each takes about 20 s, and they ran with the simulator's checks of the wire switched off, since those assume one history.

## What was run on real processes

These followed [the guide](../docs/guide/operations.md), most of them beside `append` and a shipper of numbered batches. Every acknowledged record was read back once, except where the guide says that records are lost. Those were all in `lost_` files.

- A disk was replaced, a server was drained and forgotten, a dead one was forgotten, and two servers swapped disks.
- A coordinator was wiped. One was forgotten while another waited for it. Two of three were forgotten with `--accept-loss`, both while stopped and while running blank.
- The coordinators were restored from a backup, from a directory, and at new addresses. A restore was begun again from something newer before `accept-loss`. A directory of the first of two restores was started by mistake, and it stopped.
- Old images raised the alarm, and the newer directories were put back.
- A disk's identity file was removed, emptied, replaced with another disk's, and removed while the server ran. Each was refused or reported.
- A disk came back with records that a seal lacked, as in [L29](bugs/L29-a-seal-from-one-old-image.md), and `inspect` printed them.
- A numbered batch that was sent again after `accept-loss` was appended again, whether or not the first was kept, as [the gateway's guide](../docs/guide/gateway.md) says.
- Repair kept to a limit of 1 MB/s. In one of two runs, it copied nothing for 12 s after the limit had been raised to that from 1 B/s, and finished once the limit was reset.
  By reading, the scrubber had been charged at the old rate just as the limit fell, and repair was paying that debt. That wasn't confirmed.

## What was not run

The budgets of memory weren't attacked, nor was `repair give-up`. No story had a trim, rot or a secured cluster. The eviction of answers was run on the catalog alone.
