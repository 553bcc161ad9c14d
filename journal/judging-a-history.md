# Judging a history, and what the first runs found

## The problem

The checker must keep up with 2 GB/s or a million records a second, trust nothing that a server says of itself, and still know what a
producer had sent at the instant that it was killed.

## The choices

**Nothing is remembered about a payload.** It is a label and a slice of a seeded pool, so any reader can compare every byte.

**Events go straight into a mapped file.** A buffered log loses its tail to SIGKILL, and a record whose send was lost would look
never sent. Flushing before each send costs a system call a record. A mapping in shared memory costs neither.

**No search for a linearisation.** Offsets already give the order, so each reader's pass is one walk beside the sorted
acknowledgements. Two million 1 KiB records were read back, found in three replicas each and judged in 3.3 s; 2 GB of large ones, written
at 2.3 GB/s to memory, in 1.4 s. We have not seen the generator reach a million records a second: the one try got 480,000 on a machine that was
busy with other work.

**Two primaries are inferred**, since an acknowledgement doesn't name its sender. Either an append lands below one that was
acknowledged before it was sent, or the files of no single lease account for a chunk.

**A flipped bit that nobody has found is a missing replica.** The kinder reading, that the servers can't be blamed for what they haven't
read, would make `corrupt` a fault that can't fail.

## What went wrong in the lab itself

The only safety violation in the first 150 random mixes was the lab's own. Seed 107 reported stale reads, and records that were never sent. A spot reader
read by name, and remembered which file the name had meant. The lab had removed that generation, and a producer that woke from a pause had
made the name again. `testing/lab/scenarios/late-producers.toml` was written to provoke just that, and gave the same false reports in two runs of two. A spot read is now
tied to the file that acknowledged, and is excused only if the name no longer leads there.

That scenario then failed rule 5 in three runs of three, with thousands of records unacknowledged. A producer had one lock for all its files, so
its records queued behind each other's `open`, and the generator was measuring itself. With a lock for each file, it passed three of three. The
machine was also less busy by then, so the lock may not have been the whole cause.

## What it found in the product

- With 47 million chunks, a restarted coordinator took about 5 s to load its table, with its port already open. Callers that tried it waited for
  their time-outs, and a few appends stalled for 2 s although another member was leading. It now hangs up on them until it is ready.
- On a machine that is short of CPU, repair yields to a latency that it didn't cause, down to its least rate. `testing/lab/scenarios/rack-loss.toml` then
  isn't repaired in the ten seconds that it allows; with more to spare it took 5.5 s and 6.2 s. This is still so.
- When a rack dies, its servers are known to be gone only one by one, so some new leases are placed on them and fail over again: 5 of 34 with 25
  racks. This is still so.
- When a rack of 40 returns on its old disks, appends stall for a moment: 0.4 s in one run, and 2.3 s in one on a busier machine. Deleting the surplus
  isn't paced, and all 200 servers share one disk here, but deleting a gigabyte of plain files beside a syncing writer didn't slow it. The cause isn't known.
- In `testing/lab/scenarios/overload.toml` the quiet file gets no share of its own: it was offered 0.2 MB/s beside the flood, and got 0.04. This is still so.
