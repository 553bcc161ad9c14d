# A rush of connections stalls on the kernel's table of files

**The problem.** When 3,000 writers started at once on a busy machine, chunkservers with nothing wrong were suspected of
silence. A failover is the same rush in small: hundreds of clients connect to the new primary in one millisecond.

**The suspect.** Linux doubles a process's table of open files as it fills. If the process has several threads, each doubling
waits for an RCU grace period, and every other `accept` and `open` waits with it. Timing 3,000 `dup` calls in a process with two
threads showed stalls of 15 to 43 ms at descriptors 256, 512, 1,024 and 2,048, and none over 2 ms if the table had been grown
beforehand. A new primary with 500 clients crosses several of those sizes.

**The choice.** The binary duplicates a descriptor to number 16,383 and closes it, before it starts any thread. The table never
shrinks, and it costs 128 KiB a process.

**The effect.** The longest append across a primary's kill, in three alternating pairs of runs on 32 overloaded cores
(`scripts/bench kill --clients 500 --warmup 2 --seconds 2 --fault-at 1 --dir /dev/shm`):

| | 1 | 2 | 3 |
|---|---|---|---|
| Before | 219 ms | 146 ms | 54 ms |
| After | 107 ms | 20 ms | 18 ms |

Those runs are noisy, and they don't show that this was the whole cause of the false failure reports. A server with more than
16,384 open files still meets a doubling. A program that embeds the client sizes its own table.
