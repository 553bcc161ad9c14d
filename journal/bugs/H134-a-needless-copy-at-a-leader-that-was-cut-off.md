# H134: A leader that was cut off or down while two others restarted keeps a needless copy

**Fixed from level 1, by [witnesses](../witnesses.md).** The copy is still made, since nothing on that disk shows it to be needless. But it is only a notice once the history has passed its check, so `status` is healthy. The test is `a_copy_of_entries_that_were_never_confirmed_is_only_a_notice`. The rest of this entry describes 0.1.0.

## How it showed

Seed 13004049 failed on `c49e7ad7`, because `status` never became healthy. It has five coordinators with `--old-images-tolerated 1`. Read errors stopped two of them, and the leader was then cut off with four entries that it couldn't commit.
The two restarted, and elected a leader with the other two. The old leader kept a copy of its directory in `replaced-TIME/`, whose alarm stays until an operator removes the copy. No disk of a coordinator had gone back.
Nothing was lost, and the cluster served. The alarm says that most or all coordinators had restarted, though only two had.

Seed 13017068 failed in the same way, with the same option. The leader and two followers lost power, and the leader alone had its last entry. It returned just after the other two had polled without it, so they elected a leader that lacked that entry.
Seed 13034458 ended with the same alarm and the same option, after a power cut of all five. It was not traced further.

## Cause

The two that restart hear from only two members that are running Raft. The silent leader may have restarted too, for all that they know, and those three are a quorum. So they leap to a random term (`may_lack_terms` in `consensus/src/restart_recovery.rs`).
The old leader sees only that a leader from after a leap replaces its entries, and so keeps a copy, as [L27](L27-last-second-of-a-newer-directory.md) requires. That file lists the case among its costs: the others go on without the member that has the newest log.
[H36](H36-a-needless-copy-after-a-power-cut.md)'s exception doesn't apply, since it needs every member to have run since the entry was made.

With the default of two old images, the two wait for the leader instead ([H23](H23-four-of-five-after-a-power-cut.md)), and so know of its entries. They don't leap if it was only cut off.

## Fix

None was built. A leader that was down is one of a quorum that did restart, so nothing on its disk shows that its entry was never committed. A leader that was cut off could do without the copy if it knew that a quorum, itself included, had run since before the entry was made. It records the others' processes only when it restarts, so it would have to keep that record up to date, and the rule would need a proof for changes of membership.
A mistake in that rule would overwrite the only copy of a confirmed change, whereas this bug costs an operator one removal. The simulator's operator is unchanged, so a random seed that meets this case still fails.

## Test

```sh
cargo test --workspace --test simulated two_restarts_while_the_leader
```

The two tests with one old image tolerated are expected to fail. The same stories with the default pass.

## Cost

None, since nothing was changed.

## What is left

All of it. If no coordinator was started on an old image, remove the copy that the alarm names.
