# Noticing that the coordinators have lost history

## The problem

If all the members are restored from a backup, they know nothing of later seals, and would cut or delete replicas that
hold acknowledged records. They also reuse log indices, so an index alone proves nothing. Each leader therefore commits a
random *leader epoch*, servers remember the newest (index, leader epoch) that they acted on, and a leader that is shown one outside its
history stops (S19).

## What was wrong at first

A script that restores the members just after a failover (`coordinators_restored_from_a_backup_stop_and_raise_an_alarm`)
got no alarm on its sixth seed. Reading the code for why turned up two holes, and both were closed together.

1. A leader epoch was taken to last until the next one began. But an election puts entries of Raft's own in between, and a lost
   decision at one of those indices passed as the old leader epoch's. A leader epoch now ends at its last command.
2. A server remembered the decision in any order that it got. A restored leader that fenced or repaired before that
   server's first heartbeat overwrote the evidence, once its index had caught up. Now a server believes a leader epoch only after
   that leader has answered a heartbeat. Until then it remembers none of its decisions, and cuts and deletes nothing for
   it. It still obeys a fence, which is always safe, so a failover just after an election doesn't wait.

## What is left

A restored leader can commit for up to a heartbeat before any server shows it the truth, and can serve stale reads for that
long. The alarm is in the leader's memory, not in the log, and lapses after a minute if only one server stands by it and another agrees with the leader:
otherwise one bad message would stop a cluster for good ([W56](bugs/W56-an-alarm-that-lapsed.md)).

## Carrying on afterwards

An operator whose newest data is a backup needs a way on. The catalog's counters are then behind what is on the servers'
disks, so the next file or lease would take a name that a lost one has, and a reader could be served the wrong chunk. These
were thought through, and only the last was built:

| Option | Against |
|---|---|
| Have each server report the highest id, and each file's highest version | A server that is down reports nothing, and a deleted chunk leaves no trace, though a client may still hold its name |
| Add a large constant | A second restore from the same backup lands on the same numbers as the first |
| Add an amount that grows with the time of day | It would be the only promise that rested on a wall clock |
| Put an epoch in every handle | It changes every format, and the 40-byte row, for something that may never happen |
| **Skip the log ahead, and raise each counter by the most that the skipped entries could have** | Every file is touched, in one entry |

An entry raises a file's version by 2 at most, and the last file id by less than 4,096. So along any history, accepted
losses included, `version − 2 × index` never rises. Skipping to an index that no lost history reached therefore passes every
version that one used, and that takes a single number from the servers: the newest decision, which they show anyway. The
index had to leap in any case, since servers ignore a view older than their last. The margin is 2^20 entries, and costs a file
a two-thousandth of its versions. An idle server used to remember nothing new, so it now does every 2^16 entries. The test restores one backup twice, and checks that all three histories' names rise.

Reading the code for what else assumed one history found four things, all fixed before the first run:

1. An unknown chunk with a file id below the last counted as purged, and so would have been **deleted**. The skipped ids are
   now remembered.
2. Quarantine drops files after 7 days, or beyond a twentieth of the disk. Lost chunks get a name that no sweep takes.
3. A lease that was open in the backup could never be sealed: its servers had seen it sealed and forgotten it, and a live
   replica that reports nothing is below the commit mark. Its replicas are now asked as restarted ones are, from their disks.
   That also recovers the records that it took after the backup.
4. If the new group's log began at term 0, an old member started by mistake would look newer, and its entries could be applied
   on top of the restored snapshot. The new group's term is the time in seconds. Two tests in `consensus/tests/simulated/other_histories/` start an old member afterwards ([L10](bugs/L10-restore-over-running-coordinators.md)).

It assumes that the servers which stay silent saw no more than the margin beyond those that spoke, so the command refuses with
more than two silent. Offsets have no such bound, since one entry can skip 32,768 chunks of a 32-bit index. They leap a chunk
for each entry, which is ample and isn't a proof. Lost chunks aren't put back in their files: nothing says where their
leases were sealed. The simulator doesn't run any of this; `crates/tallyfs/tests/e2e/recovery.rs` does, on real processes.

## Finer points of S17 and S19, as of 0.2.0

A member also saves its commit index, and stops rather than follow a leader that lacks a committed entry. So that it can tell, a restarted member
skips a random number of terms if some quorum has no running member. Members draw that number from their processes' ids, so that they agree on it. A snapshot comes with the first and last committed entry of each of the group's recent terms, and those on both sides of earlier skips. Its receiver keeps them.
A member checks a leader's ids against all of those. It never takes up a vote for itself that it didn't cast, since that is another history's: it goes on to the next term.
A leader proposes nothing until its term's blank entry is committed, so a member that holds the entry after that one knows that much without being told.
The leader saves its commit index before it confirms a change to the namespace, a setting or a token, unless its disk takes over 100 ms. A follower may not know that its last entries were committed,
and a snapshot's terms may not reach back far enough. So before a member lets a leader replace entries from before such a skip, or can't tell whether it does, it keeps a copy of its directory, and `status` names the copy until it is removed: in a notice if the history has passed the check of S19, and otherwise in an alarm.
It does without the copy if its last change is newer than every log in the poll that ended its own restart, and every member still answers as the process that answered that poll. No disk can then have gone back since the change was made.
No copy is needed if the leader's log shows that an ordinary election replaced those entries before the skip.

Each log position says how many servers had joined by then, so the servers that only the lost history knew count as unaudited until they return, or are forgotten.
