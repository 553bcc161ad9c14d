# L16: Putting newer coordinator directories back destroyed them

## How it showed

All three coordinators were on old images, and had raised the alarm for lost history. The newer directories were put back one at a time, and each was truncated.

## Cause

The alarm stops the catalog, but not Raft. The stale leader had a higher term, and a returning member did not know which of its entries had been committed.

## Fix

A member saves its commit index with its next write, or within a second. It checks each leader's entries against that, and stops with its directory intact if the leader lacks a committed entry.
Stopping was chosen over moving the data aside, since the operator then has only to restart the members once all the directories are back.

## Test

```sh
python -m pytest testing/interop -k put_back
cargo test --workspace --test simulated put_back_one_at_a_time
```

## Cost

The log has a new kind of change, of about 20 bytes in each group, and one more sync after each burst of changes. Speed was not measured.

## What is left

The check compares entries' ids. It misses a history that differs only in its very last group, if the member died within a second of committing that. It misses two histories whose elections gave the same member the same term.
It also misses a stale group whose log has been purged past the newer one's end, which takes running on for long with no alarm. The guide therefore says to stop every member first.
