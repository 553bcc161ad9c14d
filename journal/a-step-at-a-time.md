# Lone records, a fourth time

**Chosen:** a connection's task only lists appends, batches and answers, and the disk's step applies them all and writes once to each connection. That saves about 3% of the servers' CPU.
**The aim of twice 0.3.0's rate for lone records of 1 KiB is missed, and no gain in rate is proven.** The one sitting on an idle VM had a starved host, so it couldn't choose between the designs that might gain more.

## What bounds the rate

`scripts/bench small` has 3,000 records in flight, so twice the rate needs a round trip of 5.7 ms, and under 22 µs of the servers' twelve cores for each record. [They took](lone-records.md) 11 ms and 35 µs.

- **It isn't the load, or one file's primary.** The load had twenty cores and used under four. Hot files are widened, and the busiest server's network threads were within a quarter of the mean.
- **CPU alone nearly rules it out.** On four saturated cores, where no thread sleeps, a record still took 20 to 28 µs, and 38 while the VM had yet to touch its memory. Even the least would nearly fill twelve cores at twice the rate.
- **The cores aren't full, since the round trip is long.** In the sitting's last run of the old code, at 179,000 a second, they used 7.5. Of its 15.7 ms, an append spent 11.2 at its primary.
  It waited 2.8 for its lease's batch in flight, and 7.6 for the slowest replica, though a group took only 0.7 ms to write and waited 1.2 to start. The rest is queues between threads, which a starved host lengthens.
- **A batch holds three to six records,** and is handled on three servers. So a batch's costs matter about as much as a record's.

| Share of the servers' CPU, on four saturated cores | About, % |
|---|---|
| Sockets, in the kernel | 14 |
| Waking, switching and polling | 12 |
| Writing and checksumming the log | 12 |
| Each record at its primary | 20 |
| Each batch at its three replicas | 25 |
| Moving the heap to huge pages, which is now asked for only once | 5 |
| Draining short extents, in a run where that was on | 16 more |

The shares of records and batches are sums of dozens of functions, of which the largest has 2.5%. So one message for a connection's appends wasn't built: it could save only a part of the 20%, and nothing for separate clients.
With 3,000 separate secured clients a record took 61 µs there, of which a fifth was the kernel's one read and one write.

## What each change gains

Two clusters of three servers ran at the same time on the same four cores of a very busy Xeon, with 1,000 writers on 100 files, for 4 s. Each cell is one pair of runs, and gives the servers' CPU in s/GB without and with the change.

| Change | First | Second |
|---|---|---|
| All that was kept | 21.9, 21.1 | 22.6, 22.0 |
| Of that, holding a step's writes until its end | 23.6, 20.9 | 20.5, 20.0 |
| Of that, having the step write them, and not the connections' tasks | 23.1, 21.5 | 23.2, 23.9 |
| Not kept: small records never wait for their lease's batch in flight | 22.4, 23.7 | 27.8, 27.7 |

The pairs disagree by more than the gains, and the second row suggests that the rest gains nothing. That rest wasn't timed piece by piece. It is the listed inputs, one lock of the store for each step, one copy fewer of a batch at its primary, and bundling a batch whose lease has under 32 KiB in flight.
Its purpose is that no connection waits for a step, or for the store's lock, which a disk thread holds while it confirms a group.

A lone append's p50 was 0.57 ms against 0.64, in one pair of runs in the sitting below. The longest gap at a kill was 48 and 69 ms against 30 and 88, on the busy Xeon.

## The sitting on a starved host

This was an EPYC VM with 32 cores, with the cluster on twelve and its data on tmpfs. Its CPUs waited 1,647 s for the host in 344 s, and less as time went on: **the old code made 66,000 a second at the start, and 179,000 at the end.** So only neighbouring rows can be compared, and those only roughly.
Each run lasted 3 s. The harness, and the switches of all that wasn't kept, are in the commit "Keep the switches and the harness of the trials on lone records in the history".

| In the order run | Thousands a second | Servers' CPU, s/GB |
|---|---|---|
| The old code | 66 | 64 |
| What was kept | 71 | 59 |
| That, without holding writes | 68 | 66 |
| What was kept, with no pause between commit groups | 72 | 58 |
| What was kept, and *eager*: small records never wait for a batch | 79 | 55 |
| Eager, with no pause | 88 | 51 |
| That, in turns of 0.6 ms | 78 | 55 |
| Eager, with pauses of 1 ms, on one thread | 80 | 42 |
| Eager, in turns of 1 ms | 95 | 50 |
| Eager, with no pause, and *waves*: appends are taken every 2 ms, and all else at once | 131 | 44 |
| That, with no runs kept on flash | 110 | 46 |
| Those waves, on one thread | 136 | 35 |
| The same, with no waves, and with waves of 1 and 3 ms | 138, 132, 151 | 37, 37, 33 |
| Waves of 3 ms on one thread, in turns of 0.3 ms, twice | 209, 194 | 29, 31 |
| The old code | 179 | 42 |
| 3,000 secured clients: the old code, and the last variant | 94, 69 | 75, 68 |

One thread takes a fifth less CPU at the same rate, as [it did before](turns.md), and the last variant takes over a quarter less than the old code. But it loses a quarter of the rate with separate secured clients, which matter more. So no default changed.

The warm-up of 4 s was a mistake. Each byte was drained as well as logged, even with the switch against runs, probably because the disks had yet to be judged as flash. `small` itself warms up for 8 s.

## What is left

- Run the harness again on a host that isn't starved, with a warm-up of 8 s. Eager waves in short turns are the best candidate, and should be tried on two threads.
- A second thread should read and write clients' sockets only when those are the load, as they are with separate secured clients.
- Doubling also needs a cheaper batch. Each is a piece of its own in the cache, an extent in the log, and an entry in about eight tables.

## Two related questions

**Is a file of lone records widened when the hot files change?** Yes. `wide/lone-small-records` passed, but it checked only the widest file, and so only the first hot one. It now demands that each of its three hot files is widened within 2 s, and they were, in one run.

**Is Kafka's producer slower through a gateway?** The 244 MB/s against Kafka's 304 was on the shared disk. On tmpfs, at the end of the sitting above, `testing/peers/kafka-tools SYSTEM --steps large --seconds 3` gave **948 MB/s against a syncing Kafka's 354.** That is one run of each, and Kafka's may have been slowed by its warm-up or by the host.
Nearly all of the gateway's profile was sockets, one copy and three checksums of each batch. One of those checksums is now gone, and so is a copy that the primary made to check the batch. Neither was timed, and both came before that run.
