# A failed record fails its appender, and Python flushes at exit

## The problem

Two ways of losing records were documented and not fixed. When a record timed out, the records behind it were still sent, so a file could have records 1 and 3 of a writer and not 2.
And a Python program that never flushed exited 0 whatever became of its queue: with the chunkservers dead, it printed nothing and lost 1,000 records.

## The appender

`Writer::give_up` now fails every outstanding record once the oldest is due, and the appender takes no more. A primary takes a writer's records only in order (S8), so the file has a prefix of them.

| Option | Why it was or wasn't chosen |
|---|---|
| A later `append` gives an `Ack` that is already `Refused` | Older programs wouldn't crash. But one that retries on `Refused` would spin for ever, and one that drops its `Ack`s would learn nothing |
| Go on under a new writer id, inside the appender | Readers' rules would hold, but the program's own stream would still have the gap |
| **`append` fails with an error of its own** | Chosen. The message says to open a new appender |

Three things followed that we hadn't foreseen.

- The gateway's requests share an appender, and each record has its request's deadline. A body that arrived with a millisecond left would have failed other shippers' batches in a healthy cluster.
  So a request queues nothing in the last tenth of its timeout. Extending its records' deadline was the other option, but they could then be first sent after the 503.
- The turns of a producer's numbered batches were kept in the appender, and would have been forgotten when it was replaced. They are now kept for the file and bucket.
- We guessed that a Python thread's acknowledged records would stay in order across its appenders. The fault test showed record 1930 before 1925 on a wide file, since each appender picks its own lease. Python's appenders can now share a bucket, with `producer=`.

One thing is weaker. A record whose outcome is unknown used to be stored before its writer's later records or never. A request that is held up in the network can now be stored after a new appender's first records.
That was already so for a shipper whose retry went to another gateway, and numbered batches aren't affected.

## The exit

An exception from one of `atexit`'s functions doesn't change the exit status, and `os._exit` there would skip the others, such as the one that flushes `logging`. Those may also append.
So the flush is a native function that `Py_AtExit` runs after Python has shut down. Workers of `multiprocessing` end with `os._exit`, and get one of that library's finalizers.
A failure that some call has raised doesn't change the status, since the program may have dealt with it.

## `tallyfs append`

Two successive runs could be read swapped on a wide file. Runs now have the bucket of their host's name. Parallel runs on one host therefore share one lease, unless they are given `--producer`.
The balancer doesn't know about buckets, so it may widen such a file to no effect. We considered giving the host's bucket only to a run that overlaps no other, but a loop's order would then depend on what else was running.
