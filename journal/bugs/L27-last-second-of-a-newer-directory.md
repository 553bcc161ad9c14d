# L27: A stale history replaced a change that was committed as the power failed

## How it showed

Three coordinators confirmed one change, and lost power within a second. All three were started on images from just before that change. One newer directory was then put back while the other two ran. It followed the stale leader, and dropped the change.

## Cause

A member saved its commit index within a second ([L16](L16-newer-directories-put-back.md)). Until then, its disk held the same bytes as it would if the change had never been committed, and Raft must be free to replace such an entry.

## Fix

- **The leader saves its commit index before it confirms a change** to the namespace, a setting or a token. Its directory then stops a member that would follow the stale history, as L16's check does. It waits for at most 100 ms, so that a hung disk doesn't hold up the cluster.
  Decisions about leases and replicas don't wait, since chunkservers act on those, and show their loss (S19).
- **A member that can't know keeps a copy.** Two histories can only part where every member has restarted, and the term then leaps by at least 1,024. If a leader from after such a leap would replace a member's entries from before it,
  the member first copies its directory to `replaced-TIME/`, and `status` has an alarm that names the copy until it is removed. `tallyfs restore` reads it. The member then follows the leader (`consensus/src/other_histories.rs`).

That member doesn't stop, because every disk would hold the same bytes if it alone were on an old image whose last entry was never committed, and promise 17 of [the frozen list](../../testing/promises/PROMISES.md) has such a member catch up by itself.
An ordinary truncation follows no leap, and after an ordinary power cut the newest log leads, so neither makes a copy. Nor does a leader that was deposed before the power cut, since the new leader's log shows that election.

## Test

```sh
cargo test --workspace --test simulated -- as_the_power_failed nothing_aside whichever_history
cargo test --workspace --test rolled_back_coordinators a_copy_of
```

The first test puts back the leader's directory, and the second a follower's, whose copy must hold the confirmed change. Both failed before the fix.

## Cost

Those changes take a second sync at the leader: 40 ms and not 20 ms on simulated disks that sync in 20 ms, and 100 ms more while the leader's disk is hung. Failovers are as fast as before.
A copy takes as much space as the log, and links to the snapshot's files. A member that has no room for it stops. A copy and its alarm can be needless: when the others restart and go on without the member that had the newest log, as after `member forget`,
when a member is away for a restart of all the others and for over 16 elections, or when a member that polled other processes than the rest is so slow to finish restarting that its leap deposes the first leader with a change in flight, and some member is also silent or has restarted again ([H36](H36-a-needless-copy-after-a-power-cut.md)).

## What is left

If only a follower's directory is put back, the cluster goes on with the stale history under the alarm, and an operator has to `restore` from the copy.
Two histories that draw the same term, at about one chance in 16 million, can't be told apart.

## Review

An independent review found three faults, and fixed them. The tests of the first two were seen to fail before.

- **A confirmed change was still overwritten, in 1 of 60 scripted runs.** If the newer history had drawn the higher term, the stale members took that term up, and the follower saw no leap.
  A leader proposes nothing until its term's blank entry is committed, so a member now counts that entry as committed once it holds the next. It then stops, whatever the terms are. That also closes the gap of one in 16,000 that the first fix admitted.
- **A power cut that took the leader first made a copy** of entries that an ordinary election had already replaced. The member now has the leader go back to where the logs part, and makes no copy if the entry there is from before the leap.
- **Only the member's log told of a copy.** It is now an alarm, which outlasts restarts.

By reading, it also found that a purge during the copying could leave a copy that `restore` can't read, and that a failed copy kept its space. The log is now written from memory, and removed if that fails. Neither has a test of its own.
The wait of 100 ms gives up nothing: a leader whose commit index wasn't saved is in the follower's case, and keeps a copy.

One draft of the alarm read the directory once more at each start, and so sent the seeds of `a_killed_leader_is_replaced_within_a_second` down other paths. One of the 30 then took 1.49 s. Two candidates stood in one term, and the
higher deposed the lower just after it had won, which cost a second election. That has nothing to do with this fix, and was [H56](H56-two-candidates-in-one-term.md). The alarm now uses the listing that a start already makes, so the test takes its old paths.

A second independent review read how those changes decide to keep a copy, write it and report it, and found no fault. It ran nothing.

A third independent review ran 736 forks with random lengths, elections, restarts and returning members. None overwrote the newer directory, but three broke the check in another way: [L60](L60-a-vote-from-the-other-history.md).
