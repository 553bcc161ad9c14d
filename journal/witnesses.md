# Witnesses

**Chosen:** four chunkservers sync the log position of each change before it is confirmed (S19). Because a lost change then shows, a majority of restarted coordinators may go on without the rest (S18).

[L210](bugs/L210-too-few-witnesses.md) later replaced the choice of witnesses by a panel, and removed "The limit" below.

## The problem

A rollback shows only to somebody outside it who has saved a later position. In 0.1.0 a chunkserver saved only the positions of grants, and of commands that it had carried out.
So when every coordinator returned on an old image, changes that no grant had followed were undone in silence, with every chunkserver up. On real processes, `retention --forever` was undone, the old rule deleted all 1,000 records, and `status` exited 0. In the simulator, a revoked token made a directory.

The same blindness caused [H23](bugs/H23-four-of-five-after-a-power-cut.md). Four members of five can't tell an ordinary power cut from one after which two of them are on old images, so they waited for the fifth for ever.

## Options

| Question | Option | Outcome |
|---|---|---|
| Who saves a position | Every server saves every position | Tried in the prototype. It gave false alarms |
| | Four servers at once, and the rest by heartbeat | Chosen. Six are asked, from different racks, so two slow ones cost nothing |
| Which four | A different six for each round, as in the prototype | Dropped by reasoning: among 4,000 servers nearly every round would open six connections. The same six are now asked for a minute |
| When a majority goes on | After 30 s, counting every answer, as in the prototype | Four of five served in 35 s, and two of three or three of five never did. If old images had hidden a change, they elected a leader that raised the alarm, and an operator had to restore |
| | After 5 s, unless a chunkserver knows of entries that they lack | Built first. About one random seed in 200 ended with no leader: see "Wrong guesses" |
| | The same after 25 s | Chosen. Chunkservers already call every member while they look for a leader, and each call carries the newest position that they have heard. So the members can wait instead of forking, and recover by themselves when the absent one returns |
| When a running member checks again | After 15 s with no leader, as in the prototype | Dropped: a member that restarted long ago can elect one that lost its leader only now |
| | Whenever the term has leapt | Chosen. A member that goes on without others always leaps, so no timing is involved |
| Where the history is checked | A `Confirmed` type that each handler takes | Not built. The router is the only way to a handler, so the type would prove nothing more, and a handler that took the plain leader would escape the check |
| | One rule on the request's type, with the strictest as the default | Chosen. A new route is checked and witnessed without its author doing anything. The price is one ReadIndex round before each change, which has no sync |
| Claims of numbered batches | Witnessed like any change | That is two syncs on six disks for each round, all the time. A claim now waits for four coordinators, or all of three, and calls witnesses only if they are slow |

## Costs

These are simulated times, on six servers and three coordinators with the shipped settings and no other load. Each is the median of five seeds, with the worst in brackets. "Without" is the same build at level 0, so both columns include the router's ReadIndex round.

| | Syncs of 0.5 ms, without | With witnesses | Syncs of 5 ms, without | With witnesses |
|---|---|---|---|---|
| A change (`mkdir`) | 2.4 ms (3.5) | 3.7 ms (4.1) | 12.1 ms (12.8) | 17.5 ms (17.9) |
| A grant, with the file's first append | 7.8 ms (9.2) | 7.8 ms (8.3) | 30.5 ms (31.4) | 38.4 ms (39.0) |
| An append across the kill of its primary | 10.2 ms (11.5) | 10.1 ms (10.8) | 41.8 ms (42.4) | 49.4 ms (50.3) |

A witness makes two syncs. They overlap the leader's own sync of its commit index, and the announcement of a lease. A grant waits for them for at most 20 ms, and pays that in full only if fewer than four of the six that were asked are prompt, as in a cluster of four servers with one hung disk.

After a power cut of the whole site, a name can be looked up 0.5 s after the boot if every machine returns, with witnesses or without. With one coordinator and one server dead it took 13.4 s while the wait for the coordinator was 5 s. That wait is now 25 s, and the wait for the server is 3 s. The rest wasn't broken down.

### On real processes

A change takes about 2 ms longer than in 0.1.0, and creating a file with its first append takes about 3 ms longer.
**When a primary was killed, the longest append missed its target of 100 ms in two runs of three.** It took 108, 76 and 126 ms, where 0.1.0 took 98, 82 and 81.

Release builds of `444491b1a9b9` (0.1.0) and `2e04aebd37a5` (at level 1) ran in turn, three times each, with no run discarded. So the comparison covers every change between them, and not only the witnesses.
The machine was an otherwise idle VM with 32 AMD EPYC cores, 128 GiB of memory and Linux 6.18. Six chunkservers and five coordinators shared its one virtual disk, with ext4.
Each figure is the median of the three runs, with the worst run in brackets.

| | 0.1.0 | With witnesses |
|---|---|---|
| `tallyfs stat`, p50 in ms | 8.9 (9.3) | 8.8 (9.0) |
| The same, p99 | 10.4 (11.1) | 10.7 (10.9) |
| A change (`tallyfs mkdir`), p50 in ms | 11.3 (11.4) | 13.2 (14.1) |
| The same, p99 | 13.2 (13.2) | 15.6 (16.1) |
| A file's creation, grant and first append (`tallyfs append`), p50 in ms | 20.7 (21.1) | 24.0 (27.4) |
| The same, p99 | 24.5 (25.7) | 29.0 (31.9) |
| A second `tallyfs append` to each file, p50 in ms | 12.3 (13.1) | 12.9 (13.3) |
| The same, p99 | 14.8 (15.9) | 15.3 (15.7) |
| `kill`, longest append in ms | 82 (98) | **108 (126)** |
| `kill`, longest time with no acknowledgement in ms | 46 (49) | 64 (88) |
| `kill`, p99 in ms | 41 (51) | 63 (68) |
| `lone`, p50 in ms | 0.82 (0.91) | 0.78 (0.93) |
| `lone`, p99 in ms | 2.35 (2.58) | 2.15 (2.57) |
| `orchard`, MB/s | 739 (674) | 733 (722) |

Each run first timed the commands on a `tallyfs dev` cluster that had been up for 5 s. Each command ran 200 times, one after another and on 200 different paths, and each append was of one byte.
The times include starting the process and connecting, for which `stat` is the baseline. The run went on with these workloads, which had no errors and read every record back, and then rested for 8 s:

    scripts/bench kill
    scripts/bench lone
    scripts/bench orchard --warmup 2 --seconds 4

**The figure for `orchard` is a burst of four seconds, and not a sustained rate.** Neither it nor `lone` shows a cost.

We don't know why `kill` was slower. The two commits' longest appends overlap, but the longest time with no acknowledgement was higher in every newer run: 54 to 88 ms, against 42 to 49.
A grant's wait of up to 20 ms for its witnesses would fit the medians, so the next section measures it by itself. Both figures cover the whole 18 s, so they needn't come from the moment of the kill.
In the run that gave 126 ms, the VM's cores waited for the host's for 16 s in all, against at most 1.4 s in the other runs. The run that gave 108 ms had no such wait.

### Without a grant's wait

**Removing the wait doesn't bring the longest append within its target of 100 ms.** It missed the target in all seven runs with the wait, and in five of seven without it.

The experiment is commit `1e591e5e2b82`, which differs from `3075d4757f73` only in setting `GRANT_DELAY_MAX` to zero. It was not adopted.
Release builds of the two ran `scripts/bench kill` in turn, seven times each, on an otherwise idle VM with 32 AMD EPYC cores. There was no warm-up run, and no run was discarded.
No run had an error, and each read every record back. The VM's cores waited for the host's for at most 0.3 s in a run. All figures below are in ms.

| Run | Longest append, with the wait | Without | p99, with the wait | Without | Longest time with no acknowledgement, with the wait | Without |
|---|---|---|---|---|---|---|
| 1 | 103 | 104 | 56 | 71 | 53 | 68 |
| 2 | 152 | 110 | 69 | 73 | 63 | 72 |
| 3 | 108 | 91 | 73 | 45 | 71 | 42 |
| 4 | 121 | 90 | 69 | 64 | 80 | 66 |
| 5 | 109 | 108 | 72 | 67 | 93 | 56 |
| 6 | 148 | 123 | 76 | 84 | 72 | 93 |
| 7 | 131 | 129 | 89 | 72 | 82 | 60 |
| **Median** | **121** | **108** | **72** | **71** | **72** | **66** |

The wait may account for a part of the rise: without it the longest append's median was 13 ms lower. But each median without the wait lies inside the range of the runs with it, so these runs don't establish a gain, and the cause of the rise is still unknown.

The experiment removes only the wait. A grant still starts a round of witnesses, whose syncs share the one disk with the appends, so they aren't ruled out.
0.1.0 wasn't run again, so its 82 ms comes from three runs on another VM, and can't be compared exactly with these figures.

[A later trace](where-a-kill-goes.md) found where the time goes, and a lease that follows a failover no longer waits for its witnesses.

## Wrong guesses

- The check used to end when all but two servers had reported. That is too early if only one or two witnesses are running, so it now waits for every server that isn't missing. That takes 3 s whenever a server is dead.
  We guessed that only a restart of most members would pay that. But a single restarted member that won the next election had forgotten the check, and a test that holds an election every 3 s never repaired anything. A restarted member now takes the verdict from the members that it polls.
- A blank server can't be told by its having no log position, since its first heartbeat's reply gives it one. It is kept from registering until the check is done.
- A change of members isn't a command, so no log position named it. The leader now commits a command after it, and has that witnessed.
- We guessed that 5 s of waiting was enough, since witnesses cover every confirmed change. But most committed entries are confirmed to nobody, and have no witness. With one old image and a partition of a few seconds, the others went on without such entries.
  Their holder then stopped at every start, and one more fault left no leader (seeds 6000169 and 7800173). 0.1.0 had survived that by waiting. There were three remedies:
  - **Wait longer.** Chosen, at 25 s. A site must serve within 60 s of its boot, and took 27 s on real processes with the wait of 5 s. That should now be about 47 s, which leaves some slack.
  - **Let the holder rejoin.** Chosen, since no wait is long enough. It has applied the entries, so it can't just truncate them: it keeps a copy and starts blank. It first waits 10 s, since a partition that hid it may have hidden the witnesses too.
  - **Go on only once all but three servers have called,** so that a witness of every change is among them. Dropped by reasoning: at 1% of machines that don't boot, a large site would never qualify, and a change may have fewer than four witnesses anyway.

## The limit

Of six servers, three are up when a lease is granted. Later every coordinator is rolled back, and only the other three are up. Every running node has the bytes of a history without that grant, in which the cluster must serve. So no rule can do better than this one: lost history is always detected if one server that witnessed it is running.

Going on without a member has a price too. Suppose that a minority is on old images, the only other holders of the last entries are away for over 25 s, and no chunkserver within reach has heard of those entries. In 0.1.0 the members waited. Now they go on.
If the entries were confirmed changes, a witness raises the alarm when it returns. A holder that knows them to have been committed keeps its directory as it was if that alarm stands 10 s after its return. Otherwise it keeps a copy, and rejoins.
