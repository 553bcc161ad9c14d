# Where the time goes at full size

**50,000 separate secured clients sustained 3,000 MB/s for ten minutes through three faults, and all 91,372,437 records checked clean. But the p99 was 237 ms, which misses 50.**
The attempt before it collapsed. [An earlier build](where-the-time-went-before-guides.md) had a p99 of 2.4 s on a quarter of the clients.

## The run

This is one run of `large/50000-clients` on commit `e689eeae`, built without link-time optimisation, on the defaults. It had 300 busy files, 20,000 quiet ones and 10,000 consumers.
A retention of 100 s was in force throughout, so a busy lease lasted 20 s. There were 144 servers in twelve racks, 40 client machines and 36 that read every chunk, all of four cores, and five coordinators of eight.

The machines were VMs on shared hosts. Their traffic went through tunnels that use their cores, and their processors differ by up to a factor of two. [The lab's page](../testing/lab/README.md#where-the-time-goes) has the commands.
Every record was read from one replica, and 98,160 replicas were compared. Those of 3,745 chunks weren't, nor were those that retention had dropped.

## The table

*Half*, *90%* and *last* are over the 40 client machines, or the 144 servers. No machine is left out. The figures are from 60 to 660 s, unless a row says otherwise.

| | Half | 90% | Last | The limit |
|---|---|---|---|---|
| **Single appends.** Over all machines, the p50 was 11.0 ms and the p99 237 ms | | | | |
| A client machine's p50, ms | 10.4 | 14.3 | 25.3 | About 10 |
| Its p99, ms | 104 | 395 | 7,174 | 25 to 50 on the middle machine, and over 100 on a tenth |
| Its longest append, s | 5.5 | 7.0 | 32.2 | |
| **Each phase: a client machine's p99, ms** | | | | |
| No fault, 60 to 235 s. Over all machines it was 367 | 77 | 388 | 14,601 | |
| A server is dead, 245 to 355 s: 109 | 71 | 150 | 330 | |
| A rack is cut off too, 380 to 535 s: 235 | 111 | 298 | 8,698 | |
| The leader is dead too, and the servers come back, 560 to 660 s: 214 | 145 | 242 | 1,059 | |
| **A server** | | | | |
| Computing in Tallyfs, with its system calls, % of four cores | 14 | 16 | 19 | |
| Sending and receiving in the tunnel and the kernel's threads, % | 26 | 30 | 35 | |
| Stolen by the host, % | 8 | 18 | 34 | |
| Idle while a thread waits for the disk, % | 3 | 4 | 4 | |
| Idle, waiting for the network, % | 48 | 57 | 75 | |
| Received, MB/s | 66 | 80 | 88 | About 145 |
| From a record's arrival at its primary to its acknowledgement, mean ms | 9.6 | 16.8 | 159 | 5.2 |
| A plain exchange of 46 KiB with another server, mean ms | 4.4 | 6.0 | 9.1 | |
| Its p99 is within, ms | 25 | 50 | 100 | |
| **A client machine** | | | | |
| Computing in the clients and their load, % | 13 | 14 | 17 | |
| Sending in the tunnel and the kernel's threads, % | 17 | 19 | 22 | |
| Stolen by the host, % | 10 | 26 | 38 | |
| Idle, waiting for answers or for the next record, % | 59 | 67 | 70 | |
| Connections opened a second, by its 1,550 clients | 25 | 50 | 61 | |
| A plain exchange with another client machine, mean ms | 5.3 | 13.1 | 17.7 | |
| Its p99 is within, ms | 50 | 250 | 250 | |

**How the limits were counted.** An append needs an exchange with its primary, then one with the secondaries, and one commit group. The means that were timed during the load give 5.3 + 4.4 + 0.8 ms. No append's p99 can be below that of one plain exchange.
So the typical append is at its limit, and the middle machine's p99 is two to four times its limit.

| Appends | % of all | % of those over 50 ms | p50, ms | p99, ms |
|---|---|---|---|---|
| A writer's first in a new lease | 4.4 | 7.7 | 11.5 | 688 |
| Queued behind one of those | 0.3 | 3.6 | 299 | 19,088 |
| Mostly waiting in its producer | 0.1 | 1.1 | 58 | 1,769 |
| The rest | 95.2 | 87.5 | 10.9 | 182 |

| The other goals | Measured | Goal |
|---|---|---|
| The longest append around a server's death, a rack's cut and the leader's death, s | **2.8, 5.9 and 5.5** | 0.5, 1 and 2 |
| The p99 of quiet files' appends, and of consumers' lag, ms | **266 and 475** | 50 |
| 50,000 other clients that send in bursts, for 9 s | 5.0 million records a second, with **a p99 of 1.1 s** | 5 million |
| The leader's requests a second, from 60 to 235 s | **5,900**, with 41 leases ended | 400, without the consumers |

## Why the last ones were last

1. **Their machines were starved.** The two client machines with appends of 32 s each had a spell of 10 s in which the host took 67 to 69% of their CPU. Appends took up to 2.2 s on the middle machine with no fault, so this run doesn't show what a fault alone costs.
2. **Ordinary appends make the tail now, and changes of lease don't.** An append touches four machines, and a tenth of the servers lost a fifth of their CPU or more. One primary's mean was 159 ms. We haven't traced how much of the tail is such servers', or whether leases left them soon enough.
3. **The bursts' p99 was over 1 s on most machines alike.** Their rate rose a hundredfold in one step, and the phase ended 10 s later. We suppose that the files were still being widened, but haven't traced it.

On quiet hosts, with 0.2% stolen, a sixth of this load on 24 servers had a p99 of 24 ms, and 26 to 32 through the same faults, except that the rack of two was killed. Its longest append took 0.23 s. That is one run of `bd5f875d`.
It suggests that the hosts account for most of the miss, but a sixth of the load doesn't prove that.

## The attempt that collapsed

Commit `bd5f875d` had run the same scenario on another 226 VMs. From 60 to 235 s its p99 was 880 ms. Its leader's host took 50 to 60% of its CPU, and at 270 s [appends stopped](a-collapse-on-vms.md#a-slow-leader-at-full-size) for about a minute, with no new fault.
The readers fell behind, so the check held retention back, the disks filled at about 510 s, and the cluster didn't recover before the load ended. It made 2,545 MB/s.

**That run's check failed, and it is no evidence of safety.** Of 48 million acknowledged records, 36 million were read. A hundred files couldn't be read to their end. The errors that we found in its evidence were timeouts, a missing leader and seals that weren't yet final, which the readers didn't always retry.
About 2,300 chunks had too few replicas or racks. In the examples that were kept, all three were in the rack that had been cut off, which we suppose had the only free space.

The second run's leader also lost 47% of its CPU for half a minute, and the rate held. But its hosts were kinder, so that doesn't prove the cure.

## What stands in the way

- On such hosts, one plain exchange takes the whole 50 ms at the p99 on half of the client machines. Every append waits for three particular servers, so it can't be repeated elsewhere when one is slow.
- The leader takes 9,000 packets a second, which nearly fills the tunnel of a starved VM. Clients that lose their guides still flood the coordinators.
