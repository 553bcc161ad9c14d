# Checking a wide file

What was chosen: the checker is told a file's concurrent leases, and applies its old rules about the order of offsets within each lease, and from each
lease to those that it precedes. A file that was never wide is one segment, so its rules are unchanged.

The problem is that three rules assumed one order of offsets: a reader passes no acknowledged record, an append never lands below one that was
acknowledged before it was sent, and a read ends beyond all that was committed when it began. A correct wide file breaks all three.

| Option | Verdict |
|---|---|
| Check only sets and each writer's order on a wide file | Not built. A follower may stop at any time, so it could never be shown to have missed a record, and two primaries would go unseen |
| Infer leases from the gaps between offsets | Not built. A stale primary would pass for a second lease |
| Take the leases from the coordinator | Chosen. It trusts the coordinator's lists, so it also checks what it can of them: ranges are disjoint (W1), and no writer is in two leases that overlap (W2) |

A lease that the checker isn't told of counts as exclusive, so a missing record can only cause a false alarm. The one exception is a lease that was forgotten
because it held nothing: a record that was never acknowledged passes no other lease until its own is known to exist.

**A follower that never discovers a lease** breaks no rule of order until it begins a lease that this one precedes, which may be never. A limit on its lag
would fail on a slow machine. So when a tail leaves, the lab starts a second reader at its cursor. If that finds nothing, the tail must have had every record.
If it finds a record below one that the tail has had, the tail must get something within 12 s.

Run against the reader as it was before wide files, the lab reported 33,324 of 40,327 records lost on a file of six leases.

**Not checked:** that a file keeps to its `max_width`, except by the metric of that name. The black-box checker still asks for one order of offsets, and
so judges only files that stay narrow.

## Seeds so far

At `99a2c96`, seeds 400,000 to 444,999 were run, and three failed: 428556, 434872 and 440755. None is a wrong answer. In each a chunkserver is starved for good, to 5 or 6 steps in 100 ms,
and still has an excess replica after the two minutes that the liveness phase allows. [That has since been mended](simulator.md#each-bug-has-a-scripted-test).
