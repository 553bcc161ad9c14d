# What a server spends on waking threads

## The problem

Servers took 37 CPU s/GB at 100 MB/s, against a target of 15, and lone records of 1 KiB were a sixth slower than in 0.1.0. At 100 MB/s each record cost the chunkservers 25 context switches, and over a quarter of their profile was switching and waking threads.
Flat out, a small record costs only about one system call and a quarter of a context switch, and no function of ours has 1.5% of the profile.

Every figure below is from an idle VM with 32 cores. The variants were switches in one binary, which ran in turn for 3 s each. A cell lists every run. The CPU is the chunkservers', in µs for each record.

## Why small records were slower

| `scripts/bench small` | Thousands a second | CPU | Bytes written for each byte |
|---|---|---|---|
| 0.1.0 | 252, 233 | 37, 37 | |
| Before these changes | 204, 193 | 42, 42 | 6.5, 6.0 |
| An experimental build | 192, 191 | 46, 47 | 5.2, 5.3 |
| The same with no memory for runs, so that nothing is drained from memory | 226, 215 | 43, 44 | 3.4, 3.4 |

The load waits for the disk: the same servers take 300,000 to 350,000 records a second in memory. Draining short runs while the disk is saturated explains about two thirds of the loss. 0.1.0 has the same work to do, but puts it off for longer than this benchmark lasts.

## One thread until it is busy

With two threads, tokio wakes the second whenever two tasks are ready. One thread saves that, but is slower flat out. So we built three ways for a server to change between them. Each cell compares one way with two plain threads, in the same sitting.

| While the server is busy | CPU at 100 MB/s | `small`, thousands a second | `hot` with TLS in memory, thousands a second |
|---|---|---|---|
| Every task moves to other threads, and the first one polls the sockets (`b523f0d2`) | 1,108, 1,093 against 1,344, 1,368 | 189, 194 against 219, 199 | 11.5, 13.4 against 11.1, 11.3 |
| Only tasks whose polls take 100 µs move (`a12b21e4`) | 1,169 against 1,355 | 203, 193 against 228, 203 | 13.0, 13.9 against 11.3, 11.5 |
| **Every task moves to another runtime, and takes its sockets along** | 1,079, 1,049, 1,287 against 1,203, 1,390, 1,431 | 237, 248, 189 against 235, 240, 186 | 11.4, 9.7, 9.2 against 11.3, 10.7, 9.8 |

In the first, the polling thread had to wake another for every packet. In the second, queues formed on a thread that was nearly full. We chose the third, since a busy server is then the same as before.
It also takes a lone append from 29 context switches to 21, and its p50 was 0.70, 0.85 and 1.00 ms, against 0.74, 0.97 and 1.01.

The price is a lock for each socket, two readings of the clock for each poll, and perhaps 5% of a hot file's rate. A burst has one thread for its first 30 to 60 ms, and one long poll on a quiet server holds up all its other tasks.
The simulator has its own scheduler, so only unit tests and tests of real processes cover this.

## What else was kept

| Change | Gain |
|---|---|
| A writer that awaits each record sends it at once, with no pack and no timer | The client's CPU fell from 27.8 and 27.6 µs a record to 21.6 and 22.1. That was measured when one awaited record was enough. It now takes eight, so that a burst after a lone record still shares one pack |
| A secondary copies a short batch once, and not twice | Two allocations and two copies for each batch. It was too little to time |
| The load generator's timer is the kernel's, and has no thread | That thread was 16% of the profile of 1,500 clients, on a busy machine |

## What wasn't

| Try | Result |
|---|---|
| Writing short commit groups from huge pages. We guessed that the disk took a request for each ordinary page, but it takes 254 pages in one | 192 and 191 thousand a second, against 189 and 194 |
| Reading 64 KiB ahead, and not 16 | 226 and 227, against 226 and 215 |
| Reusing a connection's input buffer | It wasn't timed alone. A payload could have kept a buffer of five times its size alive |
| Giving no memory back to the kernel for 10 s | At 100 MB/s, page faults fell from 7 a record to 5, and the CPU didn't change |
| Giving a disk job to the thread that was used last (`9ed5b39f`) | 235, 240 and 186 thousand a second, against 252, 246 and 202. It had seemed to gain when it was measured together with a change to the client |
| Letting small batches go while another is in flight | 236 and 237, against 226 and 215. Its cost at lower rates and on spinning disks wasn't measured, so it is still worth a try |

## Where it ended

This is commit `a33bd3be`, whose store also paces commit groups, and keeps no short runs on saturated flash. The host was short of CPU during most of the third round.

| Thousands of 1 KiB records a second | Now | 0.1.0 | Target |
|---|---|---|---|
| 32 clients | 237, 248, 189 | 241, 244, 245 | 1.75 times 0.1.0's, **missed** |
| 3,000 clients | 175, 172, 144 | 175, 175, 138 | 1.4 times, **missed** |

At 240,000 a second the one disk takes 840 MB/s of new blocks, and the target would need 1,450. Even in memory, two threads for each server gave no more than 350,000.

At 100 MB/s the chunkservers alone take 23, 23 and 28 CPU s/GB, without followers or retention, so **the target of 15 is missed**. Each record is still a batch of its own at that rate. It costs 15 context switches, and three fifths of its time is the kernel's.
