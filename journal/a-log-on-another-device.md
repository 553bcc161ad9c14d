# A log on another device

## The problem

Three modelled spinning disks of 150 MB/s sustained 12 MB/s of appends, and no prototype kept a p99 of 50 ms on them, because one turn of the drain takes the arm away for over 30 ms.
BookKeeper answers this with a journal on a device of its own. But a disk and its log can then be lost, or go back in time, separately, and a disk whose log is empty would tell a seal that it never had the frames which it confirmed.

## The options

| Question | Option | Verdict |
|---|---|---|
| One log for the server, or one for each disk? | One would share syncs among the disks | Rejected. An SSD's syncs overlap well, and one dead platter would pin every segment |
| How is the log found? | A symbolic link | Rejected. The simulator has none, and 0.1.0 would follow it with no check of the log's age |
| | A field in the identity file | Rejected. It needs level 1, and a new disk has level 0 until it has registered |
| | A pointer that is named like an impossible segment | **Chosen.** 0.1.0 already refuses such a name, at any level |
| How is an old log known? | The stamp alone, in both places | Not enough. An old image of the *disk* frees the segments of replicas that it doesn't know, before any stamp is written, and the real disk then comes back to an empty log with the right stamp |
| | The stamp, and a session that each start replaces | **Chosen.** The session is in file names, so a full disk still opens |
| What does a lost log mean? | A new state for the disk | Rejected |
| | A segment of zeros is added | **Chosen.** That is the erased end of [H76](bugs/H76-zeros-at-the-end-of-one-log.md), so seals, alarms and `repair give-up` already know it, and the doubt outlasts restarts |
| How is a log moved? | Drain it first | Rejected. A full disk can't drain, and neither can an incomplete segment |
| | Copy it at the start | **Chosen** |

## Tests

`cargo test --workspace --test store separate` cuts moves off at random steps, and loses or rolls back each device. One random seed in six gives every server a log device, which takes the same faults as a disk, and a quarter of its starts are told another directory.

## A wrong guess

An erased end did need something new. A random seed had one replica seal a lease alone, with a frame that the others never got, and then lose its log. It would say neither yes nor no to the seal, so it stayed the only holder, and the chunk couldn't be read until an operator gave up on it.
It now says no, as a rotten replica does, and the chunk is sealed again from the other two. The story `…only_holder_has_lost_its_log_device` fails without that change.
If the disk had already recorded the replica's length, it knows that it lost a frame which no other disk has. The seal then waited for `repair give-up`, until [H461](bugs/H461-a-lone-holder-loses-an-unacknowledged-frame.md).

## What is left

- An independent check lost two log devices of an open chunk in one power cut. The seal then waits for an operator, which is [H63](bugs/H63-an-erased-log-beside-a-lost-disk.md). A lost log could answer as a new disk does, but then an SSD that is only mounted late, beside one old image, would end the chunk short.
- The log of a dead disk stayed on the SSD until [X730](bugs/X730-a-dead-disks-log.md), and the watchdog saw one device until [H731](bugs/H731-a-hung-disk-beside-its-log.md).
- The lab can put the log outside its modelled disk, but its faults don't reach the log there.
