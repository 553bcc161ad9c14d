# A server with its own disk

## The question

**What does a server sustain within 50 ms when it has its own disk, cores and network?** On one machine, six servers share a disk that takes all three replicas, so it can't say.
Six servers, which is the benchmark's number, are the smallest cluster that answers this, with five coordinators and enough client machines to load them.
