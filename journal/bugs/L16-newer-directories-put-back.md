# L16: Putting newer coordinator directories back destroyed them

## How it showed

All three coordinators were on old images, and had raised the alarm for lost history. The newer directories were put back one at a time, and each was truncated.

## Cause

The alarm stops the catalog, but not Raft. The stale leader had a higher term, and a returning member did not know which of its entries had been committed.

## Fix

A member saves its commit index with its next write, or within a second. It checks each leader's entries against that, and stops with its directory intact if the leader lacks a committed entry.
Stopping was chosen over moving the data aside, since the operator then has only to restart the members once all the directories are back.

The check compares entries' ids, so two histories must not share any. Members that have all restarted therefore skip a random number of terms, below 2²⁴.
A leader whose log is purged can't show where its history began, so each member keeps the first and last committed entry of each recent term, and sends those with a snapshot.
Those ids are taken from the log, so that none is skipped when the commit index leaps. A member that receives a snapshot keeps them too, so a leader that was rebuilt from one still knows how its history began.
They cover the last 16 to 32 terms, and both sides of up to 16 earlier skips. If they don't reach back to the receiver's last entry, and every member has restarted since that entry, the receiver keeps a copy of its directory before it takes the snapshot ([L27](L27-last-second-of-a-newer-directory.md)).

## Test

```sh
python -m pytest testing/interop -k put_back
cargo test --workspace --test simulated other_histories
```

## Cost

The log has a new kind of change, of about 20 bytes in each group, and one more sync after each burst of changes. Terms leap after a restart of every member, and a segment and a snapshot each carry up to 64 ids more. Speed was not measured.

## What is left

Nothing is overwritten, but a member that keeps a copy goes on with the stale history, and an operator has to `restore` from the copy. The guide therefore still says to stop every member first.

## Review

An independent review showed two of the gaps that the first fix admitted: two histories with the same ballots, and a stale leader's snapshot. It closed both, as described above. Each of
`two_histories_are_told_apart…` and `…a_snapshot_of_a_longer_stale_history` fails with its fix disabled, and the first fix's test fails with `contradicts` disabled.

It also tried to make the check stop a healthy member, by reading and with 1,000 new seeds of the consensus simulation, which fails if a member stops for anything but a disk's error. None did.

A second independent review read the skipped terms and the history of commits (1417114), and found no way for them to stop a member of the true history. Terms can now overtake those of a later restore, but members disregard the logs of other generations. It ran nothing.

A third independent review found, by reading, that a member which had stopped for a newer directory could take the stale snapshot with no copy if it was started again after 32 more elections. The ids on both sides of a skip now outlast the others, so it stops again (`…however_many_elections…`).
