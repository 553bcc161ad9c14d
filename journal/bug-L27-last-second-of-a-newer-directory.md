# L27: A stale history replaced a change that was committed as the power failed

## How it showed

Three coordinators confirmed one change, and lost power within a second. All three were started on images from just before that change. One newer directory was then put back while the other two ran. It followed the stale leader, and dropped the change.

## Cause

A member saved its commit index within a second ([L16](bug-L16-newer-directories-put-back.md)). Until then, its disk held the same bytes as it would if the change had never been committed, and Raft must be free to replace such an entry.

## Fix

- **The leader saves its commit index before it confirms a change** to the namespace, a setting or a token. Its directory then stops a member that would follow the stale history, as L16's check does. It waits for at most 100 ms, so that a hung disk doesn't hold up the cluster.
  Decisions about leases and replicas don't wait, since chunkservers act on those, and show their loss (S19).
- **A member that can't know keeps a copy.** Two histories can only part where every member has restarted, and the term then leaps by at least 1,024. If a leader from after such a leap would replace a member's entries from before it,
  the member first copies its directory to `replaced-TIME/`, and logs an error that names the copy. `tallyfs restore` reads it. The member then follows the leader (`consensus/src/other_histories.rs`).

That member doesn't stop, because every disk would hold the same bytes if it alone were on an old image whose last entry was never committed, and promise 17 of [the frozen list](../testing/promises/PROMISES.md) has such a member catch up by itself.
An ordinary truncation follows no leap, and after an ordinary power cut the newest log leads, so neither makes a copy.

## Test

```sh
cargo test --workspace --test simulated -- as_the_power_failed keep_nothing_aside
```

The first test puts back the leader's directory, and the second a follower's, whose copy must hold the confirmed change. Both failed before the fix.

## Cost

Those changes take a second sync at the leader: 40 ms and not 20 ms on simulated disks that sync in 20 ms, and 100 ms more while the leader's disk is hung. Failovers are as fast as before.
A copy takes as much space as the log, and links to the snapshot's files. A member that has no room for it stops. A copy can be needless, when a deposed leader's last entries outlast a restart of every member.

## What is left

If only a follower's directory is put back, the cluster goes on with the stale history, and only that member's log tells of the copy. `status` has no alarm for it.
If both histories have leapt, and the stale one's term is ahead by under 1,024, no copy is kept. The chance of that is about one in 16,000.
