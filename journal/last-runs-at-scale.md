# The runs at scale, after the fixes

The table has all the runs that were made of a release build of `49f3cdf`, with the data in memory. Compilers kept the machine's 32 cores at a load average of 80 to 120, and each run had priority on 5 to 16 of them.
Some of the runs on modelled disks shared those cores with each other. **No run broke a rule of safety, or left a record unacknowledged.**

| Run | Load | Verdict | Figures |
|---|---|---|---|
| `large/47-million-chunks` | 117 to 90 | Passed | The longest stall was 1,074 ms, of 2,000 allowed. The largest coordinator had 2,503 MiB |
| `large/rack-of-40`, at its full rate | 85 to 114 | Passed | During repair the p99 was 14 ms, of 50 allowed. The longest stall was 214 ms, and 1,259 MB were repaired in 3.8 s |
| `large/1000-servers`, at its full rate | 114 to 117 | Passed | The p99 was 11 ms, and the longest stall 185 ms |
| `large/restart-with-a-gigabyte-open` | 120 | Passed | Writers stalled for 12.9 s, of 14 allowed |
| `disk/repair-spinning-many-files` | 85 | Passed | Repair took 87 s, and the longest stall was 412 ms |
| The same for 700 s, with one server lost for good at 60 s and another at 180 s | 78 to 110 | **Failed**, as [told below](#a-second-lost-server) | The longest stall was 577 ms, of 1,000 allowed. Every chunk was repaired |
| `disk/repair-of-small-records-spinning` | 78 to 109 | Passed | Repair took 21 s, of 60 allowed |
| `disk/scans-of-small-records-spinning` | 78 to 104 | Passed | Readers got 0.53 MB/s, which is all that the files held |
| `disk/sustained-slow-many-files`, six runs | 78 to 118 | **Missed** | A server took 519 to 585 MiB, of 512 allowed. That was [H55](bugs/H55-memory-in-a-forced-drain.md), which has since been fixed |
| `wide/reshuffle` | 97 to 119 | **Missed** | The p99 was 66 ms before the reshuffle, 92 just after it, and then 63, of 50 allowed. It had no failover. That is [H126](bugs/H126-p99-of-a-skewed-load.md), whose file has three more runs |
| `retry_storm.py`, three runs | 92 to 111 | Passed | The full rate was back within 10 s of the kill |
| `retry_storm.py` with `coordinators-and-server`, `servers`, `pause` and `shared-cores`, one run each | 99 to 111 | Passed | The backlog was gone within about 10 s of the end of the fault |
| Seed 3106207 of the simulator | | Passed | That shows little, since [the seed now takes another path](bugs/H24-starved-server-never-discards.md#test) |

## A second lost server

**The lab failed both runs with a second loss, each for a different limit.** Neither broke a rule of safety, and both repaired every chunk. The last copy was made at 719 s, after the load had ended. The second server's grace period lasted until 480 s.

The first run had kept the original scenario's limit of no failovers after 62 s, which a second death can't meet. An independent review checked that in the leader's log. It has 156 failovers within a tenth of a second at the first kill and 149 at the second, each blamed on the killed server's broken connection, and no others.

The review then made one run with a corrected limit: no failovers from 62 to 179 s, or from 182 to 700 s. That excuses three seconds around the second kill, and is otherwise as strict as before. The original excuses everything until 2 s after its kill.

| Run | Load | Failovers outside the kills | The longest stall, of 1,000 ms allowed |
|---|---|---|---|
| `49f3cdf`, at a high priority | 78 to 110 | 0 | 577 ms |
| `8bb46953`, at a low priority | 75 to 440 | 0 | **1,170 ms, which missed the limit** |

The second run shared its cores with compilers and other clusters, some of them at a high priority. That may explain the stall, but it wasn't traced, since the run kept no logs. It wasn't repeated.
No test is marked for it, because such a test must always fail.

## The failures that had never been traced

| What was seen | Now |
|---|---|
| At 47 million chunks, [two runs of three stalled all appends](growing-to-size.md#a-stall-that-didnt-come-back) | It didn't happen in the run above. Those runs had every node on one real disk, and this one didn't |
| [Reshuffles left records unacknowledged, or collapsed](early-hand-overs.md) | Neither happened in the run above, at the full rate |
| [Writers stalled for 40 to 50 s after a power cut](sealing-from-the-log.md) | They stalled for 12.9 s in `restart-with-a-gigabyte-open` |
| [A tenant stalled for 33 s](sharing-the-leader.md), and five overloaded runs broke the lab's fifth rule | These weren't run again |

## The last sweeps of the simulator

| Build | Seeds | Failed |
|---|---|---|
| `49f3cdf` | 15,000, from 11000000 | Two, which were H106 and H107. Both are fixed |
| `c49e7ad` | 36,000, from 13000000 | 13004049, 13017068 and 13034458, which all end in the needless alarm of [H134](bugs/H134-a-needless-copy-at-a-leader-that-was-cut-off.md). They stop there, so their records weren't read back |

`cargo xtask sim sweep 36000 --from 13000000` repeats the second. The fixes of H139, H140, H141 and L104, and the last of W96, came after it.
