# Keeping every server's link from filling

**Chosen:** a disk counts as faster than its peers only beyond what luck explains, a primary is charged for what it sends, and idle leases don't hide which disks are busy.

## The problem

In [the run at full size](where-the-time-went-before-guides.md), the middle server received 67 MB/s and the busiest 130, on links that carry about 145. In a later run of a sixth of that size the busiest received 167, and held its appends for a mean of 85 ms.

`on_noisy_hosts_no_server_receives…` in the coordinator's tests shows the same, with 48 equal servers whose delays are noisy. A disk's slowness could fall at any lucky moment, but rose only for a lag beyond the noise.
A disk that seemed fast was given more, and keeping up with that seemed to confirm it. After three minutes, equal disks had slownesses from 0.5 to over 2.6, and loads from 1 to 127 MB/s.

## What each change gains

These are the busiest server's worst moment in two minutes, as a multiple of what the mean server receives, over five seeds unless it says otherwise.

| | Receives | Sends to secondaries | Rotations that changed the primary, of 1,210 |
|---|---|---|---|
| Before | 2.1 to 2.3 | 1.3 to 2.1 | 69 to 96 |
| A cost for sending, alone | 2.1 to 2.2 | 0.9 to 1.1 | 49 to 67 |
| That, and the same allowance for luck as a rise has (two seeds) | 2.0 to 2.1 | 1.0 to 1.3 | 50 to 55 |
| That, and slowness forgotten sooner on noisy hosts (two seeds) | 2.0 to 2.1 | 1.0 to 1.1 | 53 to 56 |
| The cost, and twice that allowance (two seeds) | 1.3 to 1.4 | 1.0 | 17 to 20 |
| **As kept** | **1.3 to 1.6** | **1.0 to 1.3** | **18 to 37** |
| The cost, with every slowness fixed at 1 (two seeds) | 1.1 | 1.0 | 5 to 7 |

What was kept ignores luck on quiet hosts, and charges for sending only beyond the mean disk's rate. Without those two limits, the tests of unequal and sick disks missed their bounds.
The price is that on noisy hosts a disk that really is faster gets no more than its share.

## Two more causes, from the runs on 45 VMs

- **Idle leases hid the busy ones.** Each lease weighs 32 kB/s, so that idle ones are spread too. With 2,500 on each of 24 servers that was ten times their real rate, and one server had 35% of the appends where its share was 12.5%.
  When a busy lease is placed, the mean disk's leases now weigh at most a quarter of its rate.
- **A failover's backlog widened files.** When a rack died, three files of 5 to 10 MB/s were each split seven ways within 100 ms, which cost their writers a second handshake. A lease that follows a failover is now not split for 3 s.

## At full size, on noisy hosts

In one run on 144 servers whose hosts stole 10% of the middle one's CPU and 35% at the ninth decile, **the middle server received 75 MB/s and the busiest still 140.** Between 22 and 33 servers were named as slow.
A slowness that a bad spell had raised took minutes to fall, since a disk that is given little never shows that it could take more. On noisy hosts, a disk that is no slower than the median now loses it in about 10 s.
In the model that alone takes the busiest from 1.3 to 1.6 times the mean to 1.3 to 1.4. It hasn't been run on VMs, and servers that really are starved must still be made up for by the rest.
