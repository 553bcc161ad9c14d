# H107: A seal named its lease's lost frames one at a time

## How it showed

Seed 11004432 of the simulator found it, on commit `49f3cdfb`. Three disks were harmed, and six frames of one lease, in five chunks, were left on none of them. The alarm named the first frame, and the next only once that one had been given up.
The simulator's operator looks every 20 s, so the lease wasn't sealed within the 120 s that a recovery may take. A real operator would have consented to the first loss without seeing the other five.

## Cause

The merge of a lease's chunks stopped at the first chunk that had to wait.

## Fix

If a chunk waits for a frame, the leader also examines the lease's later chunks, and notes the frame that each will wait for (`note_later_frames`). That changes no replica, and the seal still takes the chunks in order.
The frames can be given up in any order, or with one command for each disk: giving up on a frame never shortens a replica, so it takes nothing from what a disk knows of an earlier chunk. A note that a later round doesn't confirm is dropped.
The simulator's limits and timing are as they were.

## Test

    cargo test --workspace --test hidden_losses names_every_chunk

It failed before the fix, with one chunk named of four. With the fix the seed passes: its operator gives up five frames at the first look, and the sixth at the second.

## Cost

While a seal waits for an operator, each of its tries also reads the lease's later damaged chunks. If an earlier chunk turns out to be the lease's last, a later frame may have been named, and given up, needlessly. No format or message changed.

## What is left

Since 0.5.0, the leader also asks what follows a rotten frame, and names up to 64 more in its chunk. A loss is recorded with the digest of all that precedes it, so an operator's giving up on a later frame is kept in the leader's memory until the walk reaches it.
`a_seal_names_both_lost_frames_of_one_chunk` has lost its mark.

Frames are still named in turn after a read error, whose extent isn't known, and in a second seal (S13). A new leader names again the later frames that its predecessor hadn't reached.

## Review

An independent review gave frames up in a random order in 40 runs of random rot, with restarts in between and every old command sent again at the end. Each run lost only the records that no disk had.
It added `no_frame_of_a_later_chunk_is_given_up_while_a_copy_of_its_lease_is_silent`, which passed.
