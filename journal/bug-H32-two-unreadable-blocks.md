# H32: Two unreadable blocks after the log's last group hold up a seal (open)

## How it showed

After a power cut, a disk couldn't read the two blocks that follow its last commit group. They held nothing, but its open replicas would not say where they end.
The check of the promises met the same wait with a flipped bit in both copies of the last group's table, on all three disks. No frame was harmed, so that breaks promises 67 and 69, inside the noted limit of 69.

## Cause

The shortest commit group is two blocks long, so those blocks could hold a whole group that was acknowledged. This is what is left of [H8](bug-H08-bad-sector-with-no-data.md).

## Fix

For rotten tables none has been built: a start could search the group for frames that verify, or mend one copy of the table from the other.
For unreadable blocks none closes it. The disk reads the same whether or not such a group was written, and silence isn't loss (S10). Longer groups would only raise the number of blocks.

## Test

    cargo test --workspace --test store -- two_unreadable_blocks rot_in_both_tables

They are marked as expected to fail.

## Cost

A seal that depends on that disk waits until the blocks read again, another replica returns, or an operator gives up on the frame.
