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

## What was kept

| Change | Gain |
|---|---|
| A disk job goes to the thread that was used last, and not to the one that has waited longest | Measured with the next row and a reused input buffer: 219 and 199 thousand a second, against 204 and 193, and 40 and 41 µs, against 42 |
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
