# L15: Demotion shrank five voters to two

## How it showed

Two of five coordinators were down for 40 s. A change was then confirmed on two disks, and was undone when those two returned on old images.
Also, a leader that lost its links one by one and then died left four healthy members that could never elect.

## Cause

Absent voters were demoted for as long as two voters were left.

## Fix

A demotion must leave a quorum as large as that of all the members, and voters that can lose one more. So one of five may be demoted, which leaves three of four as a quorum, and none of three may.
When two of five disks are gone, one of the two is still counted as a voter until a new member has caught up.

If one of five had been demoted and two of the four voters then lost their disks, the other two still went on by themselves. They now lead only so as to take in members. While the applied membership has five or more members,
and a quorum of fewer than three disks that aren't gone, the leader confirms no command and no read, even one that was in flight (`Term::check_disks`). When a third has caught up, a member that is out is counted as a fourth voter, so the quorum is three at once.
An operator who has given `member forget --accept-loss` has asked for the survivors to go on, and they do.

## Test

```sh
cargo test --workspace --test stalls -- outlive old_images
cargo test --workspace --lib reconfigure
cargo test --workspace --test simulated -- no_quorum_of_two three_of_five_ride two_of_five two_disks_that_are_left
```

The simulator now destroys two of five coordinators' disks in runs with demotion too. `two_of_five_may_be_lost_at_any_step_of_a_demotion` wipes two members, or gives them old images, before, between and after a demotion's two entries.

## Cost

Availability. With one of three down, a restart of another stops the cluster until the first returns or is forgotten. That used to be so only for the first 30 s.
With two of five down or wiped, a third failure now stops it, where three voters would have gone on.
If all three of those restart together, they wait for one of the others, or for `member forget`.
With three of five out, the two that are left used to serve, and now wait until a third is started and has caught up, or until `member remove` leaves four members. The leader logs that, and its health check fails.
A restored group of five waits in the same way for its blank members, as does a group of three that is given two more members before either has caught up.
Survivors of an accepted loss that restart before they are three have to be given `--accept-loss` again.

## What is left

After one demotion, the loss of two more voters stops the cluster even if the learner has returned in the meantime without being promoted.

## Review

An independent review found two bugs, and fixed both. Each test fails with its fix disabled.

- With two of five disks gone, a change was confirmed on two disks (`two_destroyed_members_of_five_leave_no_quorum_of_two`).
- When two of five went down together, neither was demoted, so a restart of any third stopped the cluster for good. That broke promise 13 of `testing/promises/PROMISES.md`, which had held there before.
  One of the two is now demoted (`three_of_five_ride_out_a_restart…`).

The stall of three members, when one restarts while another is down, is within the limit that promise 13 already stated. The first fix's tests were marked as failing on a90b95d.

A second independent review read the choice of voters (1417114) for three to six members that are absent, forgotten or replaced, and found no step that makes a quorum too small or never ends. It ran nothing.

A third independent review found that a forgotten member counted as a third disk as soon as it answered again, before it held what the other two had acknowledged in its name. The leader would then have confirmed a change or a read on two disks.
It now waits until three disks hold those entries (`a_forgotten_member_that_returns…`, which fails without that). By reading, the new waiting stops no majority for good: members that are silent count as a fourth voter after 30 s, and a demotion leaves three of four.
