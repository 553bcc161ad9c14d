# H32: Two unreadable blocks after the log's last group hold up a seal (partly open)

## How it showed

After a power cut, a disk couldn't read the two blocks that follow its last commit group. They held nothing, but its open replicas would not say where they end.
The check of the promises met the same wait with a flipped bit in both copies of the last group's table, on all three disks. No frame was harmed, so that broke promises 67 and 69, inside the noted limit of 69.

## Cause

The shortest commit group is two blocks long, so those blocks could hold a whole group that was acknowledged. This is what is left of [H8](H08-bad-sector-with-no-data.md). And a table was used only if one of its copies was perfect.

## Fix

A start now mends a table whose copies have both rotted (`log/mend.rs`). It joins the start of one copy to the end of the other, at each place where they differ. Failing that, it uses the checksum to find one wrong byte in either copy, and accepts that
only if a frame's header verifies at the start of each extent. It tries only bytes that begin with six of the salt's eight, so a record still can't forge a table.
A search for frames that verify was rejected, since a writer can put such frames inside a payload.

The test of each byte found worse than a wait. If the rot was in the first copy's count of extents, the table seemed to reach into sectors of zeros, so the group passed for torn and its frames were denied with no alarm. Such a table is now mended too.

## Test

    cargo test --workspace --test store -- two_unreadable_blocks rot_in_both_tables

The second flips a bit in each byte of the table, and in the same or another byte of its copy. It failed before the fix. The first is marked as expected to fail.

## Cost

None for a sound log.

## What is left

A seal waits if the two blocks after the last group are unreadable, or if both copies of the last table are ruined beyond mending. It goes on when the blocks read again, a live replica answers, or an operator gives up on the frame.

No format removes that wait. Take two histories. In the first, the power fails after a group. In the second, one more group is written to all three disks and acknowledged, and then the power fails and the other two disks are lost or return on old images.
On this disk they differ only in the sectors that the one more group wrote. If those can't be read, every node sees the same in both, since the coordinators hear of a commit only later. In the second history, the promise that an acknowledged append survives
the loss of any two replicas forbids ending the chunk there. So the seal must wait in the first too. A longer group, or a second write somewhere else, would change which blocks have to fail and how many, and each append would pay for it.

The fix of [H76](H76-zeros-at-the-end-of-one-log.md) lets two sound replicas settle a seal beside a log whose end is blank, and doesn't close this. Blocks that can't be read aren't a loss, so two old images beside them are within promise 2, and the records come back when the blocks do.
The same rule could serve for ruined tables, and was rejected without being built. The frames between those tables may be whole, and the last copies of acknowledged records, so it would turn a wait into a silent loss of records that still exist.

## Review

An independent review made a table mend wrongly ([L45](L45-a-table-mended-wrongly.md)). It rotted each byte of a table whose copy was unreadable, and none passed for torn, since only filler now shows a tear.
A table of 4,000 extents that is beyond mending took 0.3 s to give up on, and 2.7 s if its count had rotted too, so the splices now copy at most 128 MiB in each direction.

It agrees with the argument above, which still holds with filler: the two blocks hold filler in the first history and a group in the second, and no other sector need differ.
