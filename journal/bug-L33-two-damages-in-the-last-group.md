# L33: Two damages in the log's last group pass for a torn write (open)

## How it showed

A store confirmed a commit group, and lost power before its segment had an index. Two sectors of that group, 4,096 bytes apart, then turned to zeros. The next start took the group for a torn write, and told a seal
that it had never had those frames. If the other two replicas are gone too, acknowledged records are lost with no alarm. Zeros in one place and rot in another do the same, and so does a segment that is cut short within its last frames.

## Cause

A power cut during the group's write leaves exactly those bytes. The parity of [L26](bug-L26-zeros-in-the-last-group.md) rebuilds only one stretch of 4,096 bytes.

## Fix

None closes it. More parity, or a second durable write before each acknowledgement, only raises the number of sectors that have to turn to zeros: a disk that has lost all that it last wrote holds what it held a moment before.
A seal could wait whenever its only replica has cut a torn group, but then an ordinary power cut and two lost disks would need an operator, although nothing was lost. L26 narrowed this from one damaged sector to two.

## Test

    cargo test --workspace --test store two_confirmed_sectors

It is marked as expected to fail.

## Cost

The disk counts as one of the chunk's three losses. What is left of the group stays in its quarantine until it expires.
