# 50,000 secured clients at 3 GB/s

## The question

**Do 50,000 separate clients with TLS sustain 3 GB/s for ten minutes, with retention on, through a server's death and a rack's loss? And how long do those faults stall appends while 20,000 more files are open?**

One machine can't say. [12,000 clients use up its 32 cores](crowds-of-clients.md), and its one disk takes a small part of the 9 GB/s that three replicas need. In `large/20000-files-three-deaths`, twelve servers and five
coordinators share those cores and that disk, so a stall there may be the machine's.

The plan is a rehearsal at an eighth of the size, to learn what one VM carries, and then the fewest VMs that carry the whole load with a rack to spare.
