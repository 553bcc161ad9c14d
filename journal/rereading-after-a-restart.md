# Rereading after a restart

**Chosen:** a disk's scans queue one piece on the drive at a time, with readahead off, and the scrubber starts no replica while the disk is working on a seal.

## The problem

In `testing/lab/scenarios/restart-with-open-chunks.toml` every server must reread 105 MB at 4 MiB/s. Appends should go on in new leases after about 10 s, but waited 29 s or more.
In one run of seven, a chunk still lacked its third replica at the end. That run's logs weren't kept, and five traced runs all passed, so its cause is inferred from what they showed:

- Eight scans each had a read of 1 MiB on the drive, and the loop device's readahead was 2.5 MiB. Every sync waited behind them all.
- An adoption makes several syncs in turn. In the trace that we read, each adoption took 2.5 to 9.8 s.
- The scrubber had ordered about 40 MB of each disk, which is 10 s of its time. It kept the drive busy after the rereading was over, with the adoptions' syncs behind it.

So mending ended up to 10 s after the 26 s that the reading takes, and a busy machine could use up what was left. Our first guess, that repair's least budget of 8 MB/s was
more than the disk could do, was wrong: mending spends no budget, and the two copies in that trace were of chunks that their targets were still adopting.

## Figures

The machine was busy, with a load average of 35 or more. Runs at a quarter of the load are marked †.

| | Longest stall | Until every chunk has three replicas |
|---|---|---|
| Before, 5 runs † | 29.3 to 30.1 s | 30.7 to 34.6 s |
| After, 1 run † | 11.7 s | 28.4 s |
| After, 2 runs | 12.2 and 12.4 s | 28.4 and 28.6 s |
| `large/restart-with-a-gigabyte-open.toml`, before and after, 1 run each | 13.1 and 12.0 s | 28.4 and 28.7 s |

The changes were measured together. In the simulator, a read waited behind 9 pieces (`rereading_after_a_restart_queues_one_piece_at_a_time`), and a disk read 88 pieces to seal 40
(`the_scrubber_leaves_a_disk_to_its_seals`). The simulator has no readahead, so only the lab's scenario covers that.

## What it costs

With one read in flight, a fast SSD scans more slowly than it could, and a disk that is saturated with appends gives scans a smaller share. Neither was measured.
Scans of pages that are already trusted, as in an ordinary failover, take no turn.

The server decides when to hold the scrubber back, and not the leader, since a lease that can't be sealed would otherwise keep its disks from ever being scrubbed.
