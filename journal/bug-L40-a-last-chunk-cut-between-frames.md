# L40: A lease's last chunk that is cut between two frames is sealed short in silence (open)

## How it showed

In the simulator, two of an unsealed lease's disks were lost. On the third, the drained file of the lease's last chunk was shortened to a frame's end. A reader got 25 of 26 acknowledged records, and no error.
By reading, the same happens to a file that is cut after it has taken a seal's version, if the chunk's other holders are lost before that seal is final. That case has no test.

## Cause

What is left of the file verifies, and the log no longer has its frames. The fix of [L32](bug-L32-a-replica-cut-between-frames.md) takes a later chunk as proof that there was more, and here there is none.

## Fix

None has been tried. The drain could record how long it has made each open replica's file, somewhere other than in that file's length, before it frees the log. A start would then know that the file is short.

## Test

    cargo test --workspace --test hidden_losses last_chunk_that_is_cut

It is marked as expected to fail.

## Cost

It takes the loss of two disks and damage to the third. Only records beyond the last commit mark that the coordinators heard of go unnoticed.
