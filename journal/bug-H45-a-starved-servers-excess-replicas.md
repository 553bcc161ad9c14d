# H45: A starved server keeps its excess replicas for minutes (open)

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

## Fix

None was built. The second case needs an audit to send a disk no more adoptions while earlier ones are unanswered, and to count a late answer, as `repair/adoptions.rs` does for a seal.
That alone may not meet the limit, since the reads themselves are slow. Deleting such a replica unread would, but leaves its chunk on fewer racks until it is copied back to the same server.
The first case needs fewer steps for each deletion. The checker is unchanged, although its limit is fixed and the work grows with the number of replicas.

## Test

    cargo test --workspace --test slow_sources _its_excess_replicas

The two tests of a starved server are expected to fail. The third gives the same servers 40 times as many steps, and passes. The test of deletions has more replicas than its seed had,
since its server has no other work, and deleted 570 in time.

## What is left

All of it. A random seed that starves a server this hard can fail in the same way.
