# L15: Demotion shrank five voters to two

## How it showed

Two of five coordinators were down for 40 s. A change was then confirmed on two disks, and was undone when those two returned on old images.
Also, a leader that lost its links one by one and then died left four healthy members that could never elect.

## Cause

Absent voters were demoted for as long as two voters were left.

## Fix

A demotion must leave a quorum as large as that of all the members, and voters that can lose one more. So one of five may be demoted, which leaves three of four as a quorum, and none of three may.

## Test

```sh
cargo test --workspace --test stalls -- outlive old_images
cargo test --workspace --lib absence_never
```

The simulator now destroys two of five coordinators' disks in runs with demotion too.

## Cost

Availability. With one of three down, a restart of another stops the cluster until the first returns or is forgotten. That used to be so only for the first 30 s.
With two of five down, a third failure or restart now stops it, where three voters would have gone on.

## What is left

A voter whose disk is *gone* still loses its vote at once, so with two of five wiped a quorum is two until one has caught up. Those two are all the loss that five members promise to survive.
After one demotion, the loss of two more voters stops the cluster even if the learner has returned in the meantime without being promoted.
