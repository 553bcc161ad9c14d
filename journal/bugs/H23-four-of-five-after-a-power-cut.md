# H23: Five coordinators stop together, four return, and there is no leader

**Fixed from level 1, by [witnesses](../witnesses.md).** The argument below assumes that no server knows of a `mkdir`, and that witnesses would block commits. Only the reply waits for them. A restarted majority now goes on after 25 s, unless a chunkserver knows of entries that it lacks. The tests are in `absent_coordinators.rs`. The rest of this entry describes 0.1.0.

## How it showed

All five coordinators lost power, and four were started. They elected nobody until `member forget` was run for the fifth.

The same wait showed on real processes when three of five were killed within about a second. The first two had been started again, but hadn't yet recovered, when the third went. The frozen list notes that limit under promise 13.

## Cause

Five members promise to survive two old images at once (S18). Suppose that A, B and E commit a change which C and D miss, that all five lose power, and that A and B return on images from before it.
A, B, C and D then hold exactly the bytes that they would hold had the change never been made. Any rule that lets the four elect after an ordinary power cut lets them elect here too, and undoes a confirmed change.

## Fix

There is none that keeps that promise with quorums of three. Quorums of four would do, but five members would then not survive two failures. So this is open.
`--old-images-tolerated 1` chooses the other side, and four then go on by themselves.

One design escapes the argument, by adding a witness, and it has not been built. A leader would wait for four disks, and before it made do with three would record that on three chunkservers. Four members could then ask the chunkservers whether it ever had.
But three running members of five could then commit nothing while the chunkservers were down, not even a server's registration, which breaks promise 13 in another place.
A witness among the members is no help, since C and D are down while A, B and E commit, and promise 13 forbids waiting for them. Promise 17 forbids losing the change.

## Test

```sh
cargo test --workspace --test stalls with_no_operator
```

It is marked as expected to fail.

## Cost

The cluster waits until the fifth member starts, or an operator runs `member forget`, which `member list` and the waiting members' logs give in full.

## Review

An independent review checked the argument, and it holds. A mark of a clean stop wouldn't help, since an image carries its mark with it. Nor would asking the chunkservers, since no server acts on a change such as `mkdir`.
The messages named the command but not its address, and only for a destroyed disk. They now give the whole command, which `e2e/members.rs` checks, and the alert points to `member list`.

A second independent review read the argument about witnesses, and found no way round it. It ran nothing.

A third independent review looked at one more design, and ran nothing. A member that stops last in a clean shutdown could record that it saw the others stop, and four that all have the same record could then elect.
That covers no power cut, in which nobody sees the others stop, so it wasn't built.

## A writer that starts during the wait

An independent check found that an `append` which was started at the boot was never acknowledged. Opening the file is a call to the coordinators, and so gave up after 20 s, while they wait 25 s for the dead member.
Opening an appender now waits for a leader for as long as its records would be retried, which is 60 s by default. Raising every call's timeout would also have worked, but a command that changes the namespace would then
take twice as long to report an outage. The story `a_writer_that_starts_at_the_boot_outlasts_the_wait_for_a_dead_member` failed before the change.
