# H950: Repair waited for one target while another was idle

## How it showed

The story `repair_neither_swamps_appends_nor_is_starved_by_them` found it at `4f0e3ecb`. Repair took 2.54 times its least possible time, against a limit of 2.5. No data was lost.

The story had passed at `3c28d3a7`, and no commit between the two changes how a target is chosen. The cause is older: [one seed had given 2.7](L210-too-few-witnesses.md), and [the story's own 2.49](H38-repair-and-scans-beside-appends.md#review).
Which commit changed the schedule wasn't bisected.

## Cause

A copy's target was the cheaper of a holder's next neighbours in two rings. The cost comes from heartbeats and leases, and knows nothing of repair's own copies. A chunk whose target had four copies under way waited, and drew again.
But with only two servers in the third rack, the draws kept giving the same one. A trace of the jobs showed 22 copies going to one of those two, and 2 to the other.
The last 1.6 s of the repair were spent on the first alone, with the second idle.

## Fix

A chunk that lacks a copy passes over a disk that can take no more jobs, for one that is as good for racks and copysets (`place_copy_avoiding`). In a cluster of up to 16 servers it walks on along the ring to find one.
A larger cluster has the same candidate servers as before, so its copysets are kept. Drains and other moves that can wait are placed as before.

| Repair's time, as a multiple of the least possible | Seeds 0 to 3 | Seeds 4 to 6 | Seeds 7 to 11 |
|---|---|---|---|
| Before | **2.54**, 2.03, 2.44, 2.22 | 1.95, 2.15, 2.13 | |
| With the fix | 2.16, 1.99, 1.87, 2.05 | 2.00, 1.87, 1.93 | 1.83 to 2.15 |
| Also taking the source with the fewest jobs, which wasn't kept | 2.04, 2.05, 2.00, 2.01 | | |

## Test

The story, unchanged, fails without the fix. `a_copy_passes_over_a_busy_disk_but_keeps_to_its_rack` checks the rule.

## Cost

A slower or fuller disk takes more of a repair's copies while the better one is busy. Appends' p99 grew 2.4 to 3.2 times during the repair, and 2.3 to 2.7 times without the fix, against a limit of 4.
