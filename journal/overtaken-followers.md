# A follower that retention overtakes

**Chosen:** the lab fails such a run as "not judged", names each chunk, and goes on to judge all the others. It excuses a chunk only on evidence, and has a new rule against records that are dropped too early.

## The problem

[A run on 214 VMs](fifty-thousand-clients.md#the-ten-minute-run) reported 7,092 lost records, and 690 that a second primary had acknowledged. Its histories weren't kept. This independent check asked whether a correct cluster can give those reports.

## How the checker came to make them

| Report | Cause |
|---|---|
| Lost: "went on to offset N without" | The chunks that were read were joined end to end as one read. A chunk that was finished and dropped between two listings was simply absent, so each of its records was passed |
| Lost: "couldn't be read back to its end" | A chunk that was dropped between its listing and its turn to be read ended its file's read. That gave one report for the file, and hid the rest of it |
| Two primaries | A lease that was never listed is taken to be exclusive. If it was really concurrent, then once it has acknowledged a record, every record sent to a lower lease seems out of order. A trim makes the catalog forget the lease, and only one follower noted each file's leases |

## The reproduction

Nine servers took 45,079 records in 50 s, with chunks of 1 MiB and a retention of 8 s. Three files changed width every three seconds, and a server or a coordinator was paused every other second. That made 179 failovers and 141 hand-overs.
Two followers each read everything, and one was paused for 24 s. **The same history was then checked against each follower's evidence.**

| The lab | The prompt follower | The paused follower |
|---|---|---|
| As it was | Clean | 3,673 lost, and 2,343 reports of two primaries. It judged 18,674 frames |
| As it is, in another such run | Clean | 241 chunks not judged, and nothing else. It judged 32,170 frames |

A first try, with a pause of 14 s and few changes of width, gave only lost records. A lease that stays open holds back every trim above it, so a wide file's leases vanish only when all of them are being moved often, as they were on the VMs.

## The six examples from the VMs

The report kept three examples of each kind, and the leader's log was kept too. Times are from the start of the load.

- The three lost records begin at the first byte of chunk 22 of file 86, and the read went on at the first byte of chunk 23. So the whole chunk was absent, and no seal had cut it short. The lease of that time ended by a hand-over at 200.7 s.
- The three others are in file 12, which had about twelve leases. One was handed over at 197.089 s, and the "later offset" was acknowledged at 197.130, as its successor's first append would be. The three records were sent from 197.330 on,
  which is just when the allowance of 200 ms for skew ran out. So the lower lease was known, and that successor wasn't. No lease of that file failed over in those seconds.
- Of 24 followers, number (86 + 22) mod 24 had that chunk, and number 12 mod 24 noted that file's leases. **Both are follower 12.** One gap in its listings, from just before 197 s until after 260 s, explains all six.

That is strong evidence, but it is no proof for the other reports, and three quarters of that run's records were never judged.

## Looking for a real cause

- **Could retention have dropped those chunks early?** The old lab couldn't have told, and would have passed such a run if its followers were quick. Each follower now notes when it sees a file's start move, and a record that goes sooner after its sending than the rule allows is lost. The reproduction had none.
- **Could a listing have left out a chunk that existed?** A page stops at the first unsealed lease, and a later listing begins again from the file's start. If a page ever shows an index as empty, a record there is still reported as lost, whatever is trimmed afterwards.
- **Could a closed lease have taken an append after its successor?** That would give this very report. The prompt followers knew every lease, and saw none in three runs with over 800 ends of leases between them.

## Other faults in `follow`

- A trim between two pages of a listing made the follower forget leases that it already knew. It now keeps every lease, and so does every follower for every file.
- A wide file takes one call for each open lease. Later files waited for it, and one failure abandoned the rest of the round. With a slow leader, that alone could part two listings by a minute. Files are now listed independently.

Its two earlier allowances are sound. A second copy is excused only if the first was read too, and had been trimmed by the end of that chunk's read. Replicas aren't demanded below a file's start, but the records there must still have been read.
