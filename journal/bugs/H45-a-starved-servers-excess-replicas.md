# H45: A starved server kept its excess replicas for minutes

## How it showed

At e4a92796, seeds 7102652 and 7108487 failed with "waited 120s in the liveness phase for three good copies of each chunk, and no more". In each, a server was starved for good at five steps
in 100 ms, which is the least that the simulator draws. It missed heartbeats for longer than the repair delay, its chunks were copied, and it came back with excess replicas.
Every chunk had three good holders, so this costs only space and time.

## Cause

Nothing is stuck, and no rule keeps these replicas. For diagnosis only, both seeds were run with their repair calls logged and a longer limit, and both then ended with no excess replica.

- In seed 7102652 the server had 431 replicas to delete. The seed's settings allow 16 to a page of a listing and eight to a `Discard`, and each request waits for the one before.
  A listing took 12 s and was made twice, since the server went missing once more, and it then deleted about five replicas a second. The run ended at 168 s, and the limit had come at about 150 s.
- In seed 7108487 the server was alone in its rack, so `try_reuse_excess` asked it to adopt each of its 79 replicas and not to delete them. An adoption reads the replica, there in pieces of 44 bytes.
  Each of its two disks was sent eight at once. A request that times out goes on at the server, its answer is lost, and `resolve_replicas` sends the next eight on top of it.
  So the backlog grew about as fast as the timeout did: 61 adoptions timed out, after 20, 40, 80 and 160 s. The run ended at 1,915 s.

The size of a group, the reuse for a rack and the step to the next group after a timeout are all in be4587b too, which wasn't run for this.

The pieces were that short because the disk's queue took the waits for a CPU to be the drive's, and so shrank its window to the floor. That made more requests, each with waits of its own.

## Fix

- Repair's calls no longer time out while the server is at work. A call waits for as long as its connection answers pings and its disk is up (`repair/long_calls.rs`). So every answer counts,
  and no request is sent on top of another. This replaces the timeout that followed each disk's replies. [H50](H50-a-seal-never-ended-on-slow-disks.md) has the other requests of this kind.
- While a disk takes no appends, its queue leaves the waits for a CPU out of a request's time. It estimates them from how long the request took to reach a disk thread (`Queue::finish_turn`).
- A `Discard` names up to 512 replicas, whatever the limit on the chunks that a log entry may change, since it changes none. A server deletes 16 at a time in one task, where each had its own.

## Test

    cargo test --workspace --test slow_sources _its_excess_replicas

The two tests of a starved server failed before the fix, and are unchanged. Of the 120 s that they allow, the deletions now take 30 s and the adoptions 45 s.
The same changes give `a_starved_server_takes_back_replicas_however_few_fit_in_a_log_entry` a wide margin: its five seeds take 52 to 54 s of 120 s.
Both of the seeds above pass, although a change to the code makes any seed take another path.

## Cost

A call that has had no answer sends a ping every 5 s.
An idle disk on a busy machine may have longer reads in flight when appends begin, within the same upper limit as before.

## What is left

Nothing. The work still grows with the number of replicas, whereas the checker's limit is fixed.

## Review

An independent review found that one slow disk now held up all expiry ([H51](H51-a-slow-disk-held-up-expiry.md)). The mutant `fix-repairs-timeout` compiles, and its test catches it.
It also ran 80 random stories of drains beside hung and slow disks, restarts, and paused leaders whose requests came late. Each ended with every record, and with exactly the listed replicas.

## The margin was less than it seemed

That story later ran out of its 120 s on one seed. Eight adoptions at once kept the starved server from its heartbeats, and it went missing for a quarter of a second. The story's grace period is 1 s, so the 50 replicas that it had taken back were copied away again.
An audit now drops to groups of four once a group has taken a whole heartbeat timeout. The story is unchanged. These figures are for its seeds 0 to 15, in simulated time.

| Groups of | Runs in which the server went missing | Times that it lost touch | Time to take all back |
|---|---|---|---|
| Eight | 3 | 11 | 56 to 62 s, but for one of 92 s and one of over 120 s |
| Eight, and then four | 0 | 2 | 70 to 77 s |
