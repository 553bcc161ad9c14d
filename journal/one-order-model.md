# A model of one order for every file

This design lost to numbering each file's records from counts that the catalog already has, which needs no clocks and no stamps in frames. Its model has been deleted, and commit `444491b` has it.

**Chosen:** every record has a *position*, which is one integer and also its time, and readers merge a file's leases by position, up to a watermark. That idea held in
the model. Three of its twelve rules, as first written, could lose or repeat a record or delete data early, and several stalled writers or gave wrong times. [The rules below](#the-rules) are the mended ones. **None of this is built yet.**

**The problem.** On a wide file today, three readers may get three orders, and a place in the file is a position in each lease. So a program that works on a narrow file can stick, or miss records,
on the day that the file is widened. A small prototype had checked the rules O1 to O12, but without byte ranges, packs, the index, the clocks' slewing, refusals or a third replica. Most of what broke was in those.

## What broke

### Records lost or repeated

| As first written | What goes wrong | Now |
|---|---|---|
| **O9:** a resend's bound is an offset (S9), which names the lease of the first send | An offset names no lease. A writer sends to an exclusive lease A, which is sealed empty and gives its range back to B. The writer stores its record in B's sibling C, which fails, and resends to B. The bound now lies in B, so the look-back passes over C, and the record is delivered twice | The bound is a position, and a look-back reads every lease that ended between it and the resend |
| **S9:** a primary unmarks a resend whose bound is in its own lease | O8 lets a writer resend to an *older* lease, whose offsets are below the bound. The primary unmarks the second copy, and every reader delivers both. Testing both ends of the range fails as above, and so does testing against the lease's floor | The writer marks a record only when it has sent it to another lease. The primary never unmarks. That was no defence anyway, against a writer that claims a bound of 0 |
| **O12:** a look-back reads the leases that a restore abandoned | Such a lease is sealed again from its disks, which may bring back a frame that its first seal cut off. A reader has passed that position without seeing it. The writer resends and is acknowledged, and the reader drops that as a duplicate. An acknowledged record is lost | A look-back never trusts an abandoned lease. It may repeat a record instead |
| **S10**, unchanged: readers get what restarted replicas have verified once a seal is overdue | A live replica then answers, with a shorter log and a lower final ceiling. The successor stamps below where the reader is | Those frames are given only from a skipped lease, whose final ceiling is already fixed |
| **O11:** the row's last position replaces its time | Retention would go by cluster time, which steps forward with the coordinators' wall clocks. Clocks that are a week fast for one second would delete a week of records, which [ages](ages.md) were built to prevent. This one was found by reasoning | Ages leave out the steps |

Two more traps are easy to fall into when building O6. A reader must learn of a seal only from a list that also has the successors, and it mustn't take one page of a list for the whole.

### Stalls and wrong times

The model trusts no clock, so these come from a second test, which runs the same clocks a millisecond at a time.

| As first written | What goes wrong | Now |
|---|---|---|
| **O1:** a renewal gives the time and its rate | The leader is often a little ahead of the wall clocks, and so at half speed. A primary then runs at half speed until its next renewal. Noise of 1 ms made records' times wrong by **499 ms** | It gives how far ahead the time is. The error is 1.1 ms |
| **O1** doesn't say what a primary does when it is told an earlier time | That happens at an election while the wall clocks are behind, and with any late reply. If its clock goes back or stands still, its writers or its followers stall | A lease's clock slows to half speed, and ignores a difference that the heartbeat's round trip explains |
| **O4 and O5:** with no live replica, the final ceiling is the highest that the lease could have been given, and the next lease starts above it | That is 12 s in the future, for every open file after a power cut. On a wide file the other leases refuse the resends until then, and followers and bounded reads wait as long for the new lease's records. It was **over 9 s** in the test | The leader uses the last ceiling that it really gave, so an outage of 12 s leaves nothing ahead. Every open lease of the file jumps to the same floor. Nobody stalls. Times are up to 12 s ahead, and right again within 24 s |
| **O2 and O8:** writers wait rather than push stamps ahead of the clock | A lane's turn is up to a tick away, and a writer that moves is ahead of its new primary by the skew. So ordinary appends would wait on a timer, on a connection that other writers share. This was reasoned | An append may begin up to four ticks ahead. Beyond that it is refused, and told how long to wait |

### What the time costs

**An idle cluster.** A commit every second is 86,400 log entries a day, each synced by five coordinators, where an idle log now gets 2,880. But only an open lease needs a rising ceiling, and an idle lease ends
after a minute. So the leader commits the time each second only while some lease is open and nothing else was committed, or when a reader is waiting for it.

**An election.** A renewal comes at most 1 s after a commit, and the lease then lasts 10 s. So a ceiling of 12 s outlasts the lease by a second, and stops no append that the lease's expiry wouldn't have.
In elections of 1, 5, 9 and 30 s, no lease met its ceiling before it ran out. The length of a lease is a setting, so the ceiling must be computed from it. There is one new dependency: a leader that can reach its quorum but can't *write* goes on renewing
leases today, and will now stop all appends after 12 s. The time's entry must therefore pass the log's backpressure.

**A step of the wall clocks.** An hour forward or back stalled nobody. Until each primary has had a renewal, the leases differ by the step, or by up to half a second after a step back, and followers wait that second out.
After an hour back, records' times are wrong for two hours. **A majority of wall clocks that are years fast would leave the times wrong for twice as many years.** Order and retention are unharmed, and we found no cure that keeps positions rising.

### A hostile writer

**Look-backs.** A false bound can [cost a reader 128 GiB](limiting-look-backs.md). Now that a bound is a time, a primary could refuse an old one. But an honest bound is an hour old after a power cut or a step of the clocks, so we didn't take that.
Instead each pad lists its chunk's writers and the last sequence number of each. The model's look-back uses nothing else, and is exact. By arithmetic, 128 GiB in chunks of 64 MiB with 3,000 writers is then 94 MiB of lists. To make a list longer by
16 bytes, a writer must store a frame of 49. Chunks that a failover left without a pad must still be scanned, so the limit stays, as a limit on bytes read.

**Lanes.** A lane has 15.6 million positions a second. Packs that claim 4,096 records in 4 KiB use them all at 16 MB/s, and the lease's other writers are then refused. It takes the right to append to that file, as a flood does, but far fewer bytes.
The balancer should count a lease that is short of positions as backlogged. This is not mended.

## The rules

| Word | Meaning |
|---|---|
| position | A record's place in its file's order. It counts nanoseconds of cluster time since 1970. A pack's records have consecutive positions |
| floor | A position that all of a lease's records are above |
| ceiling | A position that a primary may not pass until its next renewal |
| promise | A position up to which a lease will add no more records |
| ended | A lease ends when it is first closed, skipped or sealed |
| final ceiling | A position that none of an ended lease's records or promises is above |
| watermark | The position up to which a reader knows all of a file's records |

**Time**

- **O1** The leader keeps a *cluster time*. Every log entry carries it, and the committed time never goes back. It advances with the leader's monotonic clock. If the median of a majority of the coordinators' wall clocks is
  ahead, it steps forward to that, and commits the step before it tells anyone. If that median is behind, it runs at half speed until they meet. While any lease is open, it is committed at least once a second.
  Each renewal tells a primary the time, how far that is ahead of the wall clocks, and a ceiling, which is the committed time plus the length of a lease plus 2 s. A lease that is ending gets no higher ceiling.
  A primary never stamps or promises above its ceiling. A lease's clock follows cluster time, and slows to half speed in place of going back. No number from a client moves any clock.
- **O2** Each *tick* of 2^18 ns is divided into 64 *lanes* of 4,096 positions. An exclusive lease may use every lane. A concurrent lease has one that no other lease of its file has, among those that haven't ended. So no two records of a file
  have the same position. A primary stamps each frame at the first free positions in its lane from its clock's time on, and never divides a pack between ticks. It refuses an append that would begin more than four ticks ahead of its clock.

**Watermarks**

- **O3** With each commit mark, a primary gives a promise: no record beyond that mark will be at or below this position. A promise is below every frame that is still in flight. All three replicas must have heard of that position or a higher one while they
  were unfenced, in a batch or in a round of S15. They keep it only in memory. A lease with no appends runs a round when a reader needs a higher promise than it has, and at most every 5 ms.
- **O4** The log entry that ends a lease fixes its final ceiling. At a hand-over, that is the highest position that the primary has stamped or put into a round, and it stops doing both before it reports. At a seal with a live replica, it is the highest position that such a
  replica has heard of. At a skip, or a seal with no live replica, it is the last ceiling that the leader gave to the primary. A leader that gave none uses the ceiling of the time that it inherited.
- **O5** A file's floor is the highest of its leases' final ceilings, and is kept for as long as the file is, in the trash too. A new lease's floor is the file's floor or the committed time, whichever is higher. A lease is granted only in the log entry that ends another
  lease of its file, or when all of them have ended. So any lease that a reader hasn't heard of begins above the promises of some lease that it has heard of, and its list of leases may be stale. If a file's floor is ahead of cluster time, all its open leases move their clocks up to it.
- **O6** A reader delivers records in the order of their positions, and only up to its watermark. That is the least promise among the leases in its list, closed and skipped ones included. It counts a promise once it has fetched every frame below that promise's commit mark.
  It leaves out a lease once it has read to that lease's seal, or has a promise or a starting position that reaches its final ceiling. It learns that a lease has ended only from a list that also has the leases granted since.
  If every listed lease has ended, or the list is only one page, the watermark also stays at or below the floor of the next lease. Frames that restarted replicas have verified (S10) are read only from a skipped lease. Only raw frames can be read unmerged.
- **O7** A bounded read lists the file's leases at a confirmed leader after it begins, and takes a commit mark or a seal from each, closed ones included. It ends at the highest position among their records, and reads every lease up to there, even one that was granted later.
  It may use an older list only if some lease in that list hadn't ended, and every such lease gives a fresh mark (S15, W9). A skipped lease that it can't leave out is an error, and never an end.

**Writers and duplicates**

- **O8** Each append names a position, and the primary stamps it above that or refuses it. A writer names at least the position of its last acknowledged record. A record is *in doubt* in a lease from when it is sent there until every such send has been refused, or it or a later record
  has been acknowledged. Giving up on a record doesn't end the doubt. A writer with no record in doubt in its lease may move to any open lease. Any other writer moves only once its lease has ended. It then names the file's floor, as of that end or later, and resends.
- **O9** A writer marks a record as resent if it was left in doubt in another lease. The mark carries a bound, which is the position that the writer named at the record's first send that wasn't refused. Every copy is above that bound.
  A reader that began above the bound, and hasn't seen the record, looks back. It reads each lease whose end is between the bound and the resend. A lease's end is its last position once it is sealed, and its final ceiling until then.
  The record is a duplicate if such a lease holds that writer's sequence number or a higher one, in a frame that can no longer be truncated. Until that is known, the reader waits (S16). Each pad lists its chunk's writers and their last sequence numbers, so a look-back needn't read the chunk.

**Places**

- **O10** A reader that resumes from a position misses nothing. It delivers each record at the position of its first copy, which needn't be the one that was acknowledged. It repeats a record only if that first copy has been truncated by a second seal (S13), has been trimmed, or is in an abandoned lease (O12).
  A cursor is a file and a position, with the file's version and the records that were delivered from provisional chunks, so it repeats nothing after a second seal. All readers get the same order, except that a follower may have had a record at a position that a second seal then took away.
  A closed window of time, or a split, delivers only what can no longer be truncated, so adjacent windows give each record exactly once. Starts, ends and duplicates are judged record by record, and may fall within a pack.
- **O11** A row of the chunk table has the position of the chunk's last record. A sparse index, in the pad or in the primary's memory, gives the first position of a frame every 256 KiB, and a reader starts at the last entry that is at or below its start. A chunk with no index is scanned.
  A trim to a position drops each chunk that ends at or below it, and each skipped lease whose final ceiling does. The file then starts above the highest of those ends, and a reader below that is told of the trim.
  A trim doesn't pass the watermark that the catalog can tell from the primaries' reports, so nothing is ever acknowledged below the start of a file. A chunk's age is the cluster time since its last position, less every forward step since then.
- **O12** Accepting a loss (S19) moves cluster time past every ceiling of the lost history, as far as the coordinators' wall clocks and the servers' memories can tell. A lease that was unsealed in the backup is *abandoned*, and that time is its final ceiling unless it had one.
  Its seal may bring back frames that were never acknowledged, at positions that readers have passed. So a look-back doesn't read an abandoned lease, and a record that was in doubt in one may be delivered twice.
  A reader that carries on across the loss may also get a frame that came back ahead of its writer's earlier records.

W1 stays, and so do W9 and the rule of W8 for removal. O8 replaces W2. O6, O7 and O9 replace W3, W5 and W6, and S9's bound. W4 and W7 go.
W9 can be relaxed: a closed primary may go on giving commit marks and promises to any reader that doesn't rest on an old list, so followers needn't wait for the seal at a hand-over. The model allows that.

## What was explored

`testing/model/src/order` runs the decisions that are to ship, which are in its `rules/`: the clocks, the stamper and its lanes, the promise, the final ceiling, the floor, the watermark, the merge and the seek.
Around them are a catalog, three replicas for each lease, writers with packs, and one of seven kinds of reader. Any of them may take its next step at any moment, and a primary's clock may show anything up to its ceiling.

| The reader | Every state of two leases, one pack of two records, and a time that stands still | Of 300,000 random walks, those in which a look-back found a copy |
|---|---|---|
| Resumes from a cursor | 3.3 million | 26,859 |
| Resumes from a position | 2.8 million | 30,646 |
| Makes bounded reads | 15.5 million | 7,847 |
| Reads adjacent windows | 28.9 million | 20,767 |
| Follows a file that is trimmed | 17.6 million | 5,128 |
| Follows one that is removed and undeleted | 12.9 million | 28,303 |
| Follows one across a restore | Not finished in ten minutes | 25,008 |

A walk has three writers with fourteen records, up to eight leases of which three may be open, and sends that are refused, repeated or given up on. Each row's walks took 67 million steps. After every step the model checks that positions are
unique, that no reader has missed or wrongly repeated a record, each writer's order, the ends of bounded reads, and trims and removals. Each walk ends by healing all faults, and checking that the readers catch up.
The suite runs 4,000 walks for each reader, and every state of one reader with one record, which is 1.6 million.

A test breaches the rules in 54 ways, and sees each break a promise. Three more cases show that O10's and O12's exceptions are needed. The rarest breach takes about 5,000 walks to find, which is a measure of what the
walks can miss. The exhaustive scope has too few leases for several of them. Each run also checks that it reached the situations that it is for, such as a resend that is stored at a lower offset than its first copy.

**Left out:** Raft, the real duplicate filter and its bounded table, a primary's own slow sync, a second seal after a restore, trims together with cursors or windows, and whether writers make progress. The model *assumes* that O12's leap is long enough.
Ages, and the search of the chunk table for the leases that cover a position, were only reasoned about.

## Wrong guesses

- We expected the election to be the clocks' weak point. It is the power cut.
- Our first walks let time pass freely, and missed two breaches in 10,000 walks each, since a successor's floor was nearly always far above its predecessor's promises. Each walk now draws how much time may pass, and a reader can catch up in one step.
- Our first `raise_to` moved a lease's clock to the floor as of when it heard. The file's leases then drifted apart until cluster time caught up. It now counts from when the floor was fixed.
- We thought that repeats were all that a restore could add. Walk 46,005 showed a reader that had passed one frame that came back, and delivered the writer's next, before the first was resent. Nothing tells which frames a lost seal
  had cut off, so we found no cure. O12 now says so, and the check of each writer's order leaves out the frames that came back.
- Three failures were the checks' own. One forgot that a restore can bring back what a *second* seal cut off, and one took a frame that was cut off after a restore for one that had come back. The third didn't allow for a stamp that no live replica heard being given again, to a resend of the same record.
