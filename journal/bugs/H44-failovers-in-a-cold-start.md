# H44: A crowd's cold start causes failovers (partly open)

## How it showed

3,000 clients started at once on [56 virtual machines](../runs-on-many-machines.md). In two runs of four, four servers fell silent to their peers, which caused 92 and 95 failovers within 1.2 s. Nothing was lost.

The simulator shows the same symptom. 100 new clients each append a record to 12 files, and one of six servers is short of CPU. These are the failovers in six seeds.

| That server's steps in each 50 ms | The clients start at once | They start over 10 s |
|---|---|---|
| 25, 35 or 50 | 3 to 6 in every seed | None |
| 70 | None in three seeds, and 2 to 6 in the others | None |

## Cause

A chunkserver ran every task as soon as it was woken, so its answer to a keepalive waited behind all of its clients' work. In an open cluster it couldn't even tell a peer's keepalive from a client's ping.
And a peer's first keepalive needs a new connection, which waits to be accepted behind those of the clients that heard of the same lease. We haven't shown that the virtual machines had the same causes.

## Fix

- Clients take turns on a chunkserver's threads, as they do on [a coordinator's](../sharing-the-leader.md). A task that is waiting for its turn [isn't polled at all](H29-a-burst-of-opens.md), so a peer waits behind a few polls, however many clients there are.
- A node of an open cluster says what it is in its first bytes, and takes no turns.
- Other tasks run after every 16 accepted connections, and a ping is answered on its connection's task.
- A peer whose machine has accepted a new connection has 700 ms for its first answer on it, where it had 400.

| That server's steps in each 50 ms | Seeds with a failover before | Now |
|---|---|---|
| 25 | 6 of 6 | 12 of 40 |
| 35 | 6 of 6 | 1 of 40 |
| 50 | 6 of 6 | 0 of 30, without the last change |

In the one seed at 35 steps, it was the starved server that reported a healthy peer.

## Test

`cargo test --workspace --test retry_storms a_crowd_that_starts_at_once`. It first checks that the same clients cause no failover when they start over 10 s. A second test of that name gives the server 15 steps, and is expected to fail.

`cargo test --workspace --test leader a_first_lease` limits what the 700 ms cost, and `cargo test --workspace --test calls a_pause_of_our_own` checks how they are counted.

## Cost

Each poll of a client's task on a chunkserver takes the queue's lock twice. In three alternating runs of `tallyfs bench` for 3 s, in memory on a busy machine, records of 1 KiB gave 202 to 219 MB/s, against 215 to 225 before.
The default mix gave 1,241 to 1,390 MB/s, against 1,286 to 1,434. That is 3 to 4% less on average, which is within the noise. A server that is paused or cut off between accepting a peer's connection and first answering on it
is reported 300 ms later than before. No other timeout changed.

## What is left

With 15 steps, a crowd that starts at once still causes failovers in 6 seeds of 14, and one that starts over 10 s in none. A peer's keepalive takes no turn, but it shares the server's time with the clients' tasks that have
one, and a new connection waits to be accepted behind theirs. The simulator picks among ready tasks at random, so its longest waits are longer than a real runtime's. The 56 virtual machines haven't been run again.

Three more remedies were tried later, with 15 steps and seeds 0 to 47. None was kept. Commit `4956e848` has the last.

| Change | Seeds with a failover |
|---|---|
| None | 15 |
| The 700 ms begin again when the server answers the handshake | 15, the same ones |
| The accepting task reads each connection's first bytes, and starts nodes' at once and clients' 16 at a time | 14 |
| That, with fewer accepted between yields, and 2.1 s in place of 700 ms | 12 |
| The same accepting task, with clients' started two at a time | 3 |

So the wait to be accepted isn't the main cause. It is the number of new tasks that are ready at once, which delays keepalives on open connections and even the disk's task. The last change helps, but doesn't
end the failovers. It would also put all clients' connections in one queue, with no fairness between addresses, and its cost to a real crowd or flood wasn't measured.

## Review

An independent review saw the test fail before the fix, with six failovers, and ran more seeds. Before its own change, 1 seed of 80 had failovers at 35 steps, and 3 of 54 at 25. There were three kinds.

- **The starved server reported a healthy peer.** The 700 ms were counted on the clock, so the server's own pauses used them up. They now leave those out, as every other wait for a keepalive does.
- **The starved server took over 700 ms for a first answer**, or **was late to two peers at once** on connections that were open. These are left, so the review reopened the bug.

A first lease that is given to a paused or dead server was left within 0.63 s in 72 simulated trials. On real processes, `retry_storm.py` acknowledged every record with the triggers `servers` and `coordinators`, in one run each.
By reading, a turn lasts for one poll and is never held across a wait, so a fence can't wait for one. No waker is called under the queue's lock.
