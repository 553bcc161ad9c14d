# A hunt in the coordinators

## What was run

- **Everyday operations, on real processes.** A writer, a follower and two loops of `append`, `mv` and `width` ran throughout. A group of five had five members replaced at new addresses and three wiped, then a rolling restart, and then six kills of every node.
  No command failed, and every record and name was there at the end. The same held for a group that grew from one member to five and shrank again, with a kill of every node at each size.
  With one member or three, the same replacements were so quick that they left the running clients behind (H67).
- **Random changes of membership.** `consensus/tests/simulated/membership_seeds.rs` adds and removes members among seven machines, under load, with power cuts and with a minority of disks lost or rolled back. Removed members go on running. 1,200 seeds passed.
- **Lost history.** Scripted stories stopped the servers during the alarm, started the coordinators first, and changed the leader during `accept-loss`.
- **The fixes of H30, H36, H37, H39, H42, W21 and X6.** Each one's file says what was run.
- 200 seeds of the whole simulator.

- **Late and repeated changes**, in a later review. `sim/tests/late_changes.rs` holds up and resends creations, renames, removals and changes of retention, through snapshots, elections and power cuts. 100 seeds passed.

## What was only read

The eviction of nonces, `member forget`, the counting in a preview of a drop, backups, and cluster identity. No fault was seen. Repair's budgets weren't looked at.

## What was found

- [L63](bugs/L63-a-frame-that-a-copy-had.md): an operator was told to give up a frame that a copy of the lease had.
- [W21](bugs/W21-false-end-with-three-servers-down.md) was wider than its file said, since coordinators that had heard from no server answered readers.
- [W56](bugs/W56-an-alarm-that-lapsed.md): the alarm for lost history ended when the chunkservers were stopped.
- [W57](bugs/W57-a-loss-that-was-not-accepted.md): `accept-loss` could succeed without accepting anything.
- [H66](bugs/H66-a-fifth-member-stopped-the-cluster.md): adding a fifth coordinator could stop the cluster.
- [H67](bugs/H67-every-member-replaced-at-once.md): a client was left behind if every coordinator was replaced within seconds.
- [X14](bugs/X14-member-list-for-a-revoked-token.md): a removed coordinator listed the members for a revoked token.
