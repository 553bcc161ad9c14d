# Failing leases over together

**Chosen:** each lease keeps its own state machine and its own commands, and whatever is waiting at the same moment shares a log entry or a call. Nothing waits for company.

## The problem

With 20,000 open files on twelve servers, one death ends about 4,000 leases. Each took two reports, two or three entries, three or more fences and three notifications, and then three adoptions, a copy and two more entries to finalize.
Each of those was a task or two on the leader. Appends stalled for 6 to 15 s, and Raft's own tasks [starved](bug-H170-failovers-starve-raft.md).

## The options

| Option | Verdict |
|---|---|
| One command that ends all of a server's leases, and one fence for all of them | Rejected unbuilt. It is a second protocol beside S10, for the model to cover, and does nothing for grants, hand-overs or a failed disk |
| Collect commands for a few milliseconds | Rejected unbuilt, since every single failover would pay that four times |
| **Group commit, and shared calls** | Built. The safety rules don't change, except that an entry may have only one command for each file, since accepting a loss counts on how far one entry can raise a version (S19) |

A restarted replica reads its chunks back before it answers a fence, so those fences stay separate. Seals begin to be finalized 128 at a time, and one that takes over 250 ms lets the next begin.
