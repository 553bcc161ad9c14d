# The control plane on VMs

## The question

**Do 50,000 separate secured clients, at the target's 1.3 records a second each, keep a p99 of 50 ms through changes of lease and through faults?** And do they with 20,000 quiet files and 10,000 consumers beside them?
One machine can't say. By [our measurements](crowds-of-clients.md), 32 cores carry about 75,000 such records a second with nothing to spare, so its queues would be the load's own.
With records of 1 KiB, the smallest cluster that has room is five coordinators, 24 servers and 16 client machines. The run at full size waits for this answer.

The same machines answer a second question, at a sixth of the full load. [A primary took 11 ms more](turns.md#what-a-primary-waited-for-in-the-large-run) than its exchange and its write needed. **Is that the commit groups on a growing log?**
