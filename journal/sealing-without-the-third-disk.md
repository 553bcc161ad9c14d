# Sealing without the third disk

Two restarted disks, neither of them [a known old image](knowing-an-old-image.md), seal a lease once the third has stayed down for 15 s more ([S10](../docs/recovery.md#which-disks-must-answer)).

Since 0.3.0 that takes `--third-disk-timeout`, and [the default is to wait](waiting-for-every-disk.md).

## The problem

S10 waited for all three disks whenever no replica was live. After a power cut with two of 16 servers gone, `cat` failed on 25 files of 100 until an operator ran `server forget`.
Some machines never boot after a power cut, so a large site would have met this every time.

The wait had a reason. If both disks that answer are old images, only the third has the last records, and two losses must lose nothing.

## The rule

Every acknowledged record was on both disks that answer. Stamps leave only images from the last seconds unknown, so the seal is short only if both are such images.
The third disk is then unharmed, the seal keeps the lease's range (S12), and the records are put back when that disk returns (S11).

- The 15 s count from the later of the two answers, and not from when the third fell silent. After a long outage, the first two servers to boot would otherwise seal a second before the third.
- A third disk that is up is waited for however long its scan takes, since sealing without it would only add copies to its load.
- The lease must have run out, because the silent replica may be a primary that is only cut off.
- A lease from a lost history still waits, because its disks may have been told to discard their replicas.
- Nobody is asked to give up on a rotten frame while the third disk is away, since it may have that frame.

## The model

`testing/model/src/late_disk` runs the real `choose_end`, and [its page](../docs/internals/testing.md#the-model) lists what holds in its 7.9 million states. Each of these options breaks a promise there:

| Option | What happens |
|---|---|
| Count a known old image as one of the two | The seal is short, though the catalog could have known |
| Seal from one disk | One fresh image is enough for a short seal |
| Put late frames back only if their tags prove a commit | A last batch has no proof, so it is lost for good after only two losses |
| Append unproved frames again at the file's end, marked as resent | This was the first design. A writer that gave up on a record and went past it is put out of order. So is one whose acknowledged last batch the two images lost |
| Put them back in place, and let a look-back count them | A split, or a reader from a bare offset, drops the resent copy of a record whose first copy nobody delivered |
| Put them back in place, and let an earlier split read them | A job gets a record twice |

So late frames always go back in place, and they count as earlier copies only for a reader that has scanned them. The frame that its writer gave up on and went past then costs a follower an error, and never a wrong order.

The model has one chunk and one writer, and its readers aren't the client's. The simulator covers the real ones.

## What is left

If two of a chunk's disks both go back to images from its last seconds while the third is away, its last records are missing until the third returns.
A dead server beside a wiped disk or a known old image still needs `server forget`, since only one denial is left.

## A whole site, on real processes

`large/site-power-cut` cuts the power under 3,000 writers and 300 followers. The leader and one of twelve servers never return. In one run of an unoptimised build, on 12 cores of a busy machine,
no record was missing, and the longest append took 44 s, of which the site was dark for 3. The coordinators wait 25 s for their absent member, and then the seals wait 15 s for theirs.

## Appends needn't wait for the seal

A lease that couldn't be sealed was skipped only once it had run out, which a new leader takes to be 11.25 s after its election. After a power cut, writers waited that long whenever a server was absent or was still verifying large open chunks.
The wait is for a primary that may be running. So a lease is now skipped a second after its fence, if new processes have the addresses and the disks of all three replicas. At first the primary and one other were enough, which [gave a wrong answer](bugs/W260-copies-of-two-running-replicas.md).

Two restarted secondaries would be enough to stop acknowledgements. We didn't go that far, because a primary that is only cut off could still store records, which its seal might then keep, with times later than the next lease's.
So a lease with any server that never boots still has to run out. The gain wasn't measured on real processes.
