# The lab's blind spots

**Hung disks and bad sectors are made in the shim, starvation by SIGSTOP, and lost directory entries by an undo log. Attackers are a group of clients.
Limits on stalls come from the design, and are judged at full rates, not in `cargo test`.**

## The problem

An independent check of 15503e8 broke it in ways that the lab couldn't: every disk fault ended before the verdict, no client was hostile, one scenario of
sixteen limited its stall, and a build that never synced `chunks/` passed the power cuts.

## The options

Only the chosen ones were built. The rest were argued.

| For | Chosen | Not chosen |
|---|---|---|
| Hung disks, bad sectors | The shim, by path and by inode. It needs no root, and a process that waits in it can still be killed | Device-mapper, which the kernel that we develop on lacks. `fsfreeze`, which lets reads through. FUSE, which would slow every call of the run |
| Starvation | SIGSTOP and SIGCONT, from the one owner that also pauses | A cgroup's quota, which needs root, and doesn't hold up a process that wants little CPU |
| Directory entries | The shim logs names and directory syncs, and the lab undoes the unsynced names after the remount | Another file system. Common ones all make a new file's name durable with its data |
| Attackers | A group, in a process with its own address | A fault. Its target is fixed when it fires, and an attacker has to follow the lease |

## Do they bite?

At 15503e8, `hung-disk`, `bad-sectors`, `hostile-clients` and `large/restart-with-open-chunks` all break the safety rules. `starvation` and `endless-faults` don't.
A build whose store synced the data directory in place of `chunks/` lost every file in `power-loss`. `--skip-syncs-of chunks` does the same to an ordinary build, and is a test.

## What it found

- A coordinator with one bad sector refused to start, and so needed an operator. It now sets its data aside and rejoins, as it does after
  rot (S17).
- The crowds of 3,000 writers, with no faults, caused 224 and 292 failovers in 6 or 7 s, and 582 and 652 on two cores, on a machine at a load near 100. Nearly all of the latest
  were a saturated client's word that it couldn't reach a primary. An address [is now limited as a token is](tracing-the-labs-stalls.md). The crowd tests measure how long their own tasks
  were kept from running, and excuse failovers only in proportion, and only up to that limit.
- Rereading open chunks after a restart doesn't give way to appends. On a disk of 4 MiB/s, eight reads of 1 MiB keep the queue 2 s deep, and appends stalled for 29 s, though their new leases came after 10.

- Of the first twelve mixes with the new faults, seed 7 broke rule 5, on a machine at a load over 100. After a bad sector on one server and a wipe of another, one chunk still lacked a
  replica 12 s after the load, though not after the last reader had been through it. **That hasn't been traced.** `tallyfs-lab mix 7` prints the scenario.

## Wrong guesses

`overload.toml` was first limited by its quiet file's stall. That was 4.7 s, and 4.1 s at 15503e8, with a p99 of 3.7 s before any fault: with only four records in flight, it measures its own backlog.
A producer that was cut off for good was first killed after the run, by when it had ended by itself and passed for a survivor.
