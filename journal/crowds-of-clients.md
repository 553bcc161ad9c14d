# What 12,000 separate clients cost

## The problem

With 12,000 secured clients that each send lone records of 100 bytes, one machine missed a p99 of 50 ms at about 20,000 records a second. The target is 150,000.

```sh
target/release/tallyfs-lab run testing/lab/scenarios/large/12000-clients.toml
```

## What the profiles showed

These were taken on a busy machine, so only their shares and counts mean anything.

- **Each client held connections to four or five coordinators.** The five had 12,055, 9,025, 8,218, 8,214 and 8,215 sockets. A call that was unanswered for 400 ms had the client ask the other members for a new leader, one at random
  every 100 to 200 ms. That happened in a cold start, when handshakes are slow. It also happened whenever one append took over 100 ms, since the long poll for the next lease is then held for a second with nothing wrong.
  So a slow primary made each of its clients do four handshakes, which slowed the machine further.
- **Checking P-384 signatures took over a fifth of the clients' CPU** under overload. Nobody had chosen that curve: it is rcgen's default.
- **The rest is flat.** Half of a chunkserver's time is in the kernel, mostly in waking threads and in TCP, and no function of ours has 2%.

## The changes

1. While its long poll is held, a client asks the leader itself whether it still leads, on the connection that it has. It turns to the followers only if that goes unanswered, which takes the same 400 ms as before.
2. A client that has two slow handshakes under way waits 2 s before it begins a third. If two coordinators are paused, a new client can therefore take 2 s longer to find the leader. Nodes don't wait.
3. New certificates have P-256 keys. Old ones go on working.
4. A pool looks for idle connections once a second, and not for each new one.

## Results

These are three alternating runs on an idle machine of 32 cores, with the scenario cut to 32 s. The changes were measured only together, and with the inbox's change below.

| | Before | After |
|---|---|---|
| The longest append of the cold start, s | 5.7, 7.4, 8.1 | 3.4, 4.2, 4.6 |
| p99 at 15,000 records a second, ms | 5.7, 8.8, 10.8 | 4.8, 4.8, 6.4 |
| p99 at 75,000 | 44, 2,468, 3,640 | 35, 45, 1,694 |
| p99 at 150,000 | 2,117, 4,866, 6,363 | 1,657, 2,044, 6,959 |
| The coordinators' CPU, s | 104, 151, 161 | 92, 101, 119 |

No run had a failover. **The target is missed,** because the machine runs out of cores. A run takes about 800 CPU seconds, of which the chunkservers have 240, the coordinators 100, and the lab's clients with their histories most of the rest.
Once appends take 100 ms, the clients' long polls also cost the leader two cores. A client that is starved takes its primary to be out of reach, and in one run that moved 17 leases.

## What wasn't kept

- **Going back to the start of a connection's input buffer** after each message, so that small messages touch one page of its four. The chunkservers' peak fell from about 715 to 485 MiB in the runs above, but fewer connections explain some of that,
  and it wasn't measured alone. It also changes the sizes of the simulator's reads, and with those the leader of `a_wiped_member_is_sent_one_snapshot_under_a_light_load` still had its whole log, and so sent no snapshot.
- **Remembering verified certificates for a whole process** would flatter the lab, whose clients share processes, and do nothing for real ones.

## After the generator's timer lost its thread

Seven more runs were made while [the servers' threads](wake-ups.md) were being compared, each with a different variant. None had a failover or a violation, and none met the target.
The p99 at 75,000 records a second ranged from 19 to 2,242 ms, and at 150,000 from 889 to 4,235 ms, with a p50 of 36 to 296 ms. The variants couldn't be told apart, and the one that was finally chosen wasn't among them.
The generator's busiest process used all of its threads. Giving the generator 24 threads in place of 16 didn't help. A profile of secured clients had a quarter of their time in `writev`, and no function of ours above 1.3%.
