# What healthy means

**`healthy` means that the leader knows of nothing wrong, and has heard from everyone that it counts on.** Trouble that stops no append or read is also marked `degraded`.
[commands.md](../docs/reference/commands.md#json) has the list, and `crates/coordinator/tests/coordinator/leader/status.rs` the tests.

## The problem

`status` counted only chunks, and took a server for up until it was missed. So it said healthy for 6 s after each election, with a dead server's chunks at two copies. It also said so with
a coordinator down, and through thousands of failovers. For any lease that was slow to seal it offered a `trim`, which destroys everything before that lease too.

## The choices

**A dead server stops being an alarm once nothing depends on it**, like an OSD that is down and out in Ceph, and stays listed as a notice. Among 4,000 servers some are always dead, and a
signal that is never green can't gate an upgrade. A server under maintenance is no alarm by itself, but its chunks are, since they do have two copies. A dead coordinator stays an alarm, because nothing replaces it.

**A rate of failovers is judged by its spread as well as its size.** One crash ends a hundred leases within a second or two, and that is the protocol working. So it takes failovers in 10 different seconds of the last 30,
or more than three for each open lease. Those numbers are a judgement, and weren't fitted to any run. A new leader starts from the 32 failovers that the catalog remembers.

**A `trim` is suggested only when every disk that held anything before its offset is destroyed.** Otherwise the alarm says where to read from, and points to the runbook.

`status` now asks the other coordinators how they are, which takes up to 0.5 s longer when one of them is silent.
