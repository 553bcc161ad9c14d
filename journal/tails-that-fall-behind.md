# Tails that fall behind

**A follower sends each read to the replica whose server has the fewest of that client's reads in flight.** Other readers still read a chunk
from one replica, so that one disk reads it sequentially. What a follower reads is usually in the page cache of all three.

## The problem

On 56 VMs, tails of the 30 hottest files read up to 8% less than was appended, in 6 runs of 8. The hottest file took 310 MB/s and was 13 to 21 wide.
A connection carried 65 to 200 MB/s, a quarter of the servers were starved in spells, and some clients had half their CPU stolen.

A follower read each chunk over one connection, to a replica that it drew at random. Several leases could draw the same server while others were idle,
and each hedged read narrowed the choice, since the loser is tried last for 10 s. A lease that is read more slowly than it grows falls behind. Once
it is handed over, every lease that is granted later waits for it (W3), so one slow connection comes to hold up the whole file.

## The experiment

A throwaway simulation scaled bytes by 1/256, and the figures here are scaled back. It had one file of 16 leases that took 310 MB/s, 21 servers,
round trips of 2 ms and connections of 64 MB/s. Five servers were paused for 100 to 300 ms at a time, a third of the time, which made the coordinator hand leases over.
The follower was paused in the same way about half the time. The table gives how many MB it was behind after 10 s, for three seeds.

| How the follower reads | Five starved servers | No starved server, and no hand-over |
|---|---|---|
| Each chunk from one replica, as before | 719, 1,008, 472, and growing | 128, 127, 50 |
| The same, with 8 reads ahead in each lease instead of 2 | 697, 648, 527, and growing | |
| From the three replicas in turn | 159, 237, 855 | 42, 41 (two seeds) |
| **From the least busy replica** | **15, 7, 93** | 2, 11, 2 |

Before the change, the follower kept up if it wasn't paused, or if connections were twice as fast. With 56 servers, 14 of them starved, it also kept up
in the one seed that was tried, on average 70 MB behind against 25 MB after the change. So the simulation shows a mechanism that gives the symptom, and not
that it was the only one on the VMs, where the change has yet to be measured.

## Wrong guesses

- *A follower waits out a long poll around a closed lease.* With starved servers and frequent hand-overs, a follower that wasn't paused stayed within 25 MB of the end.
- *Hand-overs leave a follower that is behind with one lease at a time.* One that began 6 s late caught up at three to five times the file's rate. And in one of the
  bad runs on the VMs, the hottest file had only three hand-overs after its first three seconds.
- *It needs more read-ahead.* Two reads already fill a connection, as the table shows.

## What is left

From a width of 3, a lease has only two reads in flight, so it is read over two connections at most. A follower that starts far back reads cold chunks from three disks
in pieces of 1 MiB, and what that costs on spinning disks hasn't been measured.
