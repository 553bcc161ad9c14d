# H30: One transfer of leadership caused the next

## How it showed

An independent review of [H28's fix](H28-one-cut-link-stopped-three-servers.md) simulated 150 servers, of which 147 were in maintenance and one was down. One cut link caused a transfer of leadership, and was then healed.
In four seeds of eight there was still an election every 3 s for the whole of the next minute. With 24 servers and a restarted leader there was none.

## Cause

A leader that has too few servers transfers leadership to a member that has turned away three of the servers' calls. After a transfer, the old leader turns away each server's next heartbeat. The new leader began to
count after one second, and heartbeats are up to 1.25 s apart. So in a large cluster three came late enough to be counted, and leadership went back.

## Fix

H28's rule applies only once a leader has led for the heartbeat timeout (`coordinator/src/service/leadership_transfer.rs`). Until then the calls that it sees count in its favour, as they do for any leader.

## Test

`cargo test --workspace --test leader one_transfer_leads_to_no_more`. It failed before the fix.

## Cost

A new leader that a needed server can't reach keeps its place for about a second longer. No format changed.

## What is left

Nothing is known.

## Review

An independent review read the fix, and found no fault. It ran nothing.

A second independent review ran the case with 4, 20, 60 and 300 servers on eight seeds each, with the cut never healed and about half of the servers cut off from every coordinator. Each run had exactly one transfer in a minute.
