# A fence on a dead connection

**The leader drops its connections to a server when that server registers as a new process, or is heard from after being missing.** The calls
that were waiting on them fail, and are sent again at once.

## The problem

On VMs, a lease's three servers lost power and were back 4 s later. The lease stayed unsealed until it ran out, and appends stalled for 10.8 s. After
`kill -9` the same servers are fenced as soon as they listen again.

## The trace

A fence may take 10 s, because a restarted server reads its chunks back before it answers. It goes over a pooled connection, and nothing but that timeout
ended the wait. A killed process's kernel resets the connection. A power cut doesn't, and two things can follow:

| | What TCP does | In the simulator, before |
|---|---|---|
| The server's kernel acknowledged the fence, and then the power went | Nothing. It has nothing to send again, so it never provokes a reset from the rebooted machine | Appends stalled for 6.4 s after all three were back, at 3.5 s |
| The fence went unacknowledged | It sends it again at doubling intervals, which outlast the outage | Sealed 10.0 s after the fence, with the back-off held beyond that |

Meanwhile the servers had registered, over connections of their own, so the leader knew that they were back. `crates/coordinator/tests/coordinator/leader/power_cuts.rs`
has both, and allows 3 s and 5 s. The same pools carry the notices of new leases and repair's orders, which could wait 3 s and 20 s, so they are dropped too.

**It isn't certain that this is what the VMs met.** No log of that run was traced, and the fix hasn't been run on VMs. The first case fits well: the machines
there lose power one after another, so the first one's silence has the other two fenced just as they go; they answer with a reset as soon as they are sent anything, which
rules out back-off; and a fence sent some 0.8 s in, with a timeout of 10 s, gives 10.8 s. But the lease would have run out at about that time as well, so the figure alone can't tell.

## Not chosen, or built

- A shorter timeout. It would abandon a server that is only reading, and ask it to start again.
- TCP keepalives or pings on those connections. That is one more failure detector, for something that heartbeats already say.
- Waiting less for the lease to run out. That rule (S12) only bounded the stall, and a promise rests on it.
