# An independent check

Someone who wrote none of the code listed what the documents promise, and tested that from outside, with only the binary, while
nodes failed under load. With at most two disks lost, no run lost, tore, reordered or stale-read an acknowledged record. It found
eight other things.

| Found | Done | Test |
|---|---|---|
| Rot in a different frame of each replica of an *open* chunk lost 41 of 92 acknowledged records, in silence. If the commit mark had been reported, the lease was never sealed | Fixed: see below | `losses::an_open_lease_survives_rot…`, `rot_below_a_reported_commit_mark…` |
| A lease that lost all three disks wedged its file for good, and the error advised a `forget` that didn't help | A trim, retention or a purge that takes all of the lease now drops it. `status` gives the command | `losses::a_lease_whose_disks_are_all_gone…` |
| `fsck` called that file clean, and `status` was healthy for 10 s | `fsck` had passed over chunks of length 0. The alarm now comes as soon as the disks are known to be gone | The same test, and the check's `lost_lease` probe for `fsck` |
| Two servers with copies of one disk took it from each other for ever | The leader pings the disk's present server, refuses the newcomer if that answers, and names both in `status` | `losses::a_clone_of_a_running_disk…` |
| `tail --cursor` took an empty file for none, and skipped records | It is an error | `a_cursor_that_is_garbage…` |
| `member add` failed for a coordinator that had just been started | It waits up to 2.5 s. The first guess, a stale connection, was wrong: a starting member turns callers away | `a_member_that_is_still_starting…` |
| After an `rm` that timed out, a second succeeded while appends were still being acknowledged | Every removal waits for the leases of whatever was removed from under its path (S3) | `partitions::a_second_removal_waits…` |
| A tail resumed after SIGTERM repeated records, when a lease was sealed on the report of one replica, which was then wiped | Fixed, at the second try: see below | `a_cursor_repeats_and_loses_nothing…` |

## Sealing from pieces

A copy had always taken each frame from whichever replica had it, but a seal with no live replica took the longest prefix of any
*one*. Now the leader has the replicas carry that prefix on in turn, until none can (`service/leases/combined_prefix.rs`), and sealing again does the
same. The chunk may then have no holder at all, so it is provisional, and is mended by a copy from the pieces. Mending the replicas
*before* the seal would have left the rule alone, but a deposed leader's late order could then cut one (S11).

The price is one more round of calls in such a seal, and that a replica which falls silent during it is waited for.

## Why a lost lease isn't just sealed

Sealing it as empty would let a reader pass over acknowledged records and exit 0. A trim tells every reader that missed something.

## The repeats

A reader delivers a provisional chunk's records at once. If that chunk loses its only holder, an unacknowledged record can drop out
after being delivered, and its resent copy is then the only one in the file. A reader that has run all along remembers it. A new one had
only an offset, and would sooner repeat than lose. Avoiding that takes either every writer's sequence in the cursor, or tails that wait
for three holders after each failover. `docs/guide/client.md` listed most of these cases, and `docs/reference/commands.md` claimed there were none.
At first we only corrected the documents, and the check went on failing: 82 repeats at `--seed 1 --duration 30`. Now
[the cursor carries what was delivered](duplicates.md#what-a-cursor-has-to-know), and the gateway's tails wait. The check is unchanged.
That seed has since passed twice, and `--partitions --seed 11 --only lose_witness` went from 102 repeats to none.

## The second check

A different checker, with its own list of promises and its own recorder, again had only the documents and the binary. On commit 1c62cb7 it made
12 runs with 348 faults, through the command line, the gateway and Python, and checked 1,325,197 acknowledged records and 84,558 resumed readers.
None of the five promises was broken, and it caught all eight histories that were doctored to test it. It only imitated power cuts, and left out
security, backups and retention.

| Finding | What was done |
|---|---|
| After SIGTERM, `tail --cursor` repeated thousands of records if its output was read slowly. It couldn't save its place before a 256 KiB buffer had drained | With a cursor it buffers 4 KiB, and says so if it has to give up. The check's own script then passed. `a_tail_whose_output_is_read_slowly…` fails without that |
| A reader that starts at an offset repeats a record at once, and not after 3 s, if the first copy's chunk has no holder | At first only the document was corrected. Now the reader waits: see below |
| `cat` once said "can't reach ADDR: another coordinator now leads" | Its time had run out just as it found the leader. The leader is now asked all the same, and the words are plainer |

Its scripts were run again, unchanged, on commit b997701: three runs with 38 faults, and 175,573 records. None was lost, torn or skipped, and no
cursor repeated one. **One run was flagged**: two reads that began at an offset, during a fault, gave 20 records whose first copy lay before that
offset. The documents allowed that while the first copy's chunk had no holder, which fits its history. It could also repeat records between a job's
splits, and [has been fixed](duplicates.md#a-look-back-no-longer-guesses).

## The third check

A third checker listed 38 promises afresh from the requirements and the documents, and checked 35, with only the binary, the Python wheel and the compiled Rust client. On
commit d5c81ad it recorded 66 histories through all four interfaces: 5.2 million acknowledged records (46 GB), 44 million read back, and 513 faults, some under loads that
delayed acknowledgements by 29 s. Each of its 21 rules failed on a history that was spoiled for it. No data was lost, and none of the five promises was broken. Its data was in memory, so it says
nothing of syncs, and it left out slow disks, clocks, security, backups and retention by age.

| Finding | What was done |
|---|---|
| `tail -n 5` printed nothing, and exited 0, on a file of 110 records. Counting backwards it gave up on a seal after 3 s, and took resent copies for records. Reading forwards the seal had settled, and it dropped them | The reader now gives what was counted. Failing instead would have made `tail -f` useless for as long as an old lease's servers were away. `the_last_records_are_as_many…` fails without the fix |
| About one SIGTERM in 75 stored records twice. The server exited, and reset its connections, before a writer had read its last acknowledgements. In one case the writer had heard of the next lease first | A former primary lingers for a second. A lease says if it follows a hand-over, and a writer then waits as long for answers that are still out. `news_of_a_hand_over…` tells that story |
| `stat` counts duplicates | Documented |

**Both first fixes were incomplete**, as a fourth checker found by running that harness again.

- The writer had guessed from recent traffic whether the old primary was alive, and waited only 5 ms if in doubt, so as not to lengthen a pause's stall. On a starved machine
  that stored ten records twice. No guess from timing can be right there, so the coordinator now says.
- `Last(n)` could still end short, and cleanly, when unacknowledged records that it had counted dropped out at a second seal. It now ends in an error.

A fifth ran it on those fixes: 42 histories passed, and none of 635 SIGTERMs stored anything twice, which is weak evidence against a rate of one in 769. It found that the new error could take
over a minute to come in Python, because the check behind it was begun afresh at each poll. With that mended, the harness passes whole at commit 320f680, in a run of our own.

Two of the harness's rules were changed by its checkers, and we read both changes. One asked `locate` once, and then read disks while replicas were being moved. It now stops the moves first, and still fails
if a replica is removed. The other now accepts the new error, but only if reading again gives exactly the right records.

## The fourth check

Another checker listed the promises afresh, and recorded all four clients on commit e70993e. Unlike the earlier ones, it gave each node an ext4 file system of
its own, and cut the power by shutting that down, so what hadn't been synced was really lost. It checked 57 of 68 promises.
Its last pass had 187 faults, 778 power cuts of a node, and 1,176,199 acknowledged records. None was lost, torn or reordered, and only the first finding below failed it. It caught
all 15 doctored histories, and reported lost records when the journal's syncs were made to do nothing.

| Finding | What was done |
|---|---|
| After a power cut on a full disk, the journal's replay had no room and the chunkserver exited, in 5 restarts of 6. The reserve lay unused. Nothing was lost, but nothing on the disk could be read or deleted, against promise 36 | Fixed: see below. The four tests in `store/tests/store/full_start.rs` failed before |
| Python's `append` raised `NotFound` on a removed file | That is intended, and is now documented. [The rule was wrong](replaced-tests.md#an-independent-reading-of-the-fourth-checks-changes) |
| The README's `dev &` and then `append` exited 4 if `dev` got the CPU 50 ms late, while it was still a shell | A command that finds no cluster at all now gives `dev` half a second to appear. With `dev` 0.1 s late, 3 runs of 4 had failed, and then none of 4 |
| Appends stall for 11 to 12 s when a lease's three servers stop together | Nothing. That is the lease running out (S12) |
| A power cut damaged a server's identity file | The harness's fault, as a control without Tallyfs showed. See the same place |

### A replay with no room

A small append is acknowledged once the journal is synced, when its replica's own file may have no blocks for it yet. After a power cut, someone else can take those.

| Option | Why not |
|---|---|
| Only give up the reserve | It is 256 KiB, and the journal can hold 256 MiB. It is the first step, though |
| A reserve as large as the journal | Every disk would pay, and whatever filled the disk could take the room as it was freed |
| Open without the entries | The disk would report a short replica, and a seal could drop acknowledged records (S10) |
| Read through the journal, as an overlay | A second read path for a rare case. A seal renames the file, so the replay would still have to come first |
| **Open as full, keep the segments, and withhold only the replicas that they name** | Chosen. Everything else is served, deletions make room, and the replay is tried again |

The new test also showed that the reserve's *name* was never synced, so a power cut could take the reserve itself. And a batch of discards had stopped at its first
refusal, which could now have kept back the deletions that make room.

On three full ext4 disks, with the power cut after 2.4 MB of small records, the servers started. In two runs, a file whose lease was open gave an error and not a false end, and then all
its 1,200 records once there was room: from `rm --purge` in one run, and from outside in the other. None of 300 of the simulator's random runs reached this, so
`client/tests/cluster/full_start.rs` tells it on a whole cluster. The check's own fault, unchanged and at the seed of its report, then passed: six such cuts under
load, with 42,377 acknowledged records, and replays that had to wait on all seven servers.

### After the last fixes

Two full runs at 16434c3 were clean. More fixes followed, so two further checkers repeated it, and one added 20,000 readers that start among resent records.

| Finding | What was done |
|---|---|
| With a lease's three servers dead, `append` timed out with exit 4 and "check the address", though the coordinators answered | Fixed. It exits 3, in 48 tries of 48 |
| No append for 30 s | [The harness's fault](replaced-tests.md#a-harness-that-left-its-servers-drained) |
| Seven gateway records stored but not acknowledged, in a rolling restart | The harness had hung up by itself, and its one retry met the stopped gateway. It now retries that case alone, and requires a 200. One checker proposed that and another judged it |

At commit 5a665a4 the whole harness ran once, and was clean: 227 faults, 944 power cuts of a node, and 1,331,725 acknowledged records. That run checks 57 of the 72 promises listed.
Scale, speed, clocks, long timers and systemd are among those that it doesn't. One checker couldn't see [the hand-over from an overworked disk](floods.md) happen, since nothing logs it,
and found duplicates in most of its flooded files, in runs that had other faults too.

## After the store got its log

Another check was written from the documents and the binaries alone, and aimed at the log. It ran on `967a227`, and again on `b381ec8`: 24 runs under load, with 360 faults, 1,944 power cuts of disks on loop devices,
and 3.1 million acknowledged records. It covered promises 1 to 8, 13, 14, 25, 28, 29 and 36, and parts of a dozen more. It had no unreadable sectors or torn writes.

**Within the tolerance of two lost replicas, no acknowledged record was lost, torn, misplaced or reordered.** It found two other faults, neither of which is mended.

- After all three servers are killed, one flipped bit in the table of each disk's last commit group loses that group's records, with no error. No frame is damaged, so this broke promise 29 as it was written. The promise now names the exception.
  A second copy of each table within its own group would remove it.
- In 5 of 13 runs that filled the disks, `status` said that leases keep failing, and not that the cluster was out of space.

Its harness changed three times. It stopped mounting with `discard`, under which a program without Tallyfs also lost a synced file, and an independent reading accepted that. It also came to allow the repeats that `tail` announces,
and a `tail` that fails before its first output. Those two changes have had no independent reading.
