# One repair queue

**Chosen:** a pure `RepairManager` admits every copy. It takes a chunk from its queues, compares the row with the form that it should have, and returns a job. A thin driver carries the job out.

## The problem

Three pieces of code each decided when a copy could start: a scheduler for recorded chunks, a semaphore for each source disk of a seal, and one semaphore of 16 for all unsealed leases.
None saw the others' load, each counted "a last copy" in its own way, and all needed a running leader to be tested. Erasure coding would have added a fourth.

## Options

None of these was timed, since the aim was to keep the behaviour.

| Option | Outcome |
|---|---|
| Turn a seal's whole recovery into a state machine inside the manager | Not built. Most of that code gathers evidence: who has adopted the chunk, who lacks it, and whether to seal again. Many stories pin its timing, and nothing else would share it |
| Let seals and unsealed leases put a *demand* at the front of the manager's queue | Chosen. They still choose their own targets and back off by themselves, and `adoptions.rs` stays |
| Count an unsealed lease's last copy with the seals' last copies | Dropped on paper. Such a copy waits for the budget during its turn, so a low limit would have held up seals, which are meant to have no budget |

## What changed in behaviour

- A routine copy of a recorded chunk now counts the seals' copies from the same disk towards its limit of four. A last copy doesn't.
- Unsealed leases are copied four at a time for each disk, and not 16 at a time in the whole cluster.
- A seal that gives way to a last copy is woken when that ends. It used to poll every 50 ms.

## At ten times the size

A prototype at `444491b` timed three hot spots here, for 120,000 disks and 470 million chunks. The changes below have not been timed.

| Hot spot | Change |
|---|---|
| The table of disks took 0.11 s, four times a second, under the registry's lock | It is reused for twenty times as long as it took to make, up to 2 s. Updating it as disks change would be cheaper still, but a disk's status also changes with the time alone |
| The replication scan took 8 s | It takes a thread for each 33 million chunks, up to eight |
| Auditing all disks took 2.5 hours | A pass already takes only eight scans. Their hashes now use the same threads |
