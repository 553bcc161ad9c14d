# H180: A server that booted after a power cut and died again left its files waiting for an operator

## How it showed

An independent check found three such histories by reading, and a story confirmed each. In all of them two sound disks were up, with every acknowledged record.

1. The server booted first, answered its fence and died. The lease was not sealed.
2. It returned late with an unacknowledged frame, and died as the seal was reopened. The chunk had been on three disks, and now none of it could be read.
3. A second power cut killed it while it was the one holder of a new seal, with the same result.

## Cause

[Sealing without the third disk](../sealing-without-the-third-disk.md) applied only to a disk that had never answered, and only to the first seal. In the first history the merge kept asking the dead disk for its next frame. In the others, the second seal (S13) waited for the holder to be destroyed.

## Fix

A disk that has answered and then been down for 15 s counts as away too. And two disks may make the second seal under the same rule as the first, if the seal can be reopened.
That seal never ends below a commit mark, or below the end of a finalized seal that was reopened. It still waits if the late frames proved a commit.

| Option for the second seal | Why or why not |
|---|---|
| Copy the late frames to three disks before reopening | No record would be unreadable for even a moment. But it needs copies of a chunk that the table doesn't describe, and doesn't mend the third history |
| Let readers take the old prefix from the old holders | They would still stop at its end |
| **Seal again from the other two** | Chosen. Readers already cope with a second seal, and with a second reopening |

## Test

    cargo test --workspace --test stories unsteady_servers

## A primary that seals alone

A seal that a live replica made keeps no range, so 0.2.0 still waited for its one holder. But a fenced primary's commit mark is final: nothing beyond it was acknowledged. At level 2 the seal records that.
The other two disks then seal again after 15 s, provided that they reach the mark, which no old image can fake. Only unacknowledged records are cut, and they never come back.
`a_primary_that_seals_alone_and_dies_needs_no_operator` failed before this, and `a_second_seal_without_the_primary_never_ends_below_its_last_commit_mark` guards it.

## What is left

The chunk can't be read during those 15 s. If the primary never answered, two shorter disks may be fresh images, so the seal [waits for the third](../waiting-for-every-disk.md), and an alarm prints its `server forget`.
That covers a secondary that seals alone, and on the defaults it covers the three histories above too.
