# H32: Two unreadable blocks after the log's last group hold up a seal (open)

## How it showed

After a power cut, a disk couldn't read the two blocks that follow its last commit group. They held nothing, but its open replicas would not say where they end.

## Cause

The shortest commit group is two blocks long, so those blocks could hold a whole group that was acknowledged. This is what is left of [H8](bug-H08-bad-sector-with-no-data.md).

## Fix

None closes it. The disk reads the same whether or not such a group was written, and silence isn't loss (S10). Longer groups would only raise the number of blocks.

## Test

    cargo test --workspace --test store two_unreadable_blocks

It is marked as expected to fail.

## Cost

A seal that depends on that disk waits until the blocks read again, another replica returns, or an operator gives up on the frame.
