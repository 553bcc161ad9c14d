# How long a machine's slow spells last

The commands `probe` and `spells` took this one measurement and have been deleted. Commit `444491b` has them.

## What was found

Nothing in Tallyfs was changed. This is the measurement that a detector of slow machines should take its times from. On 32 VMs, for 25 minutes:

- **Slowness flickers.** No machine was 20 ms slower than its peers for a whole second on end. A slow machine is one with frequent short stalls.
- **Spells are short, but they come back to the same machine**, for minutes. So a short memory predicts little, and a long one more.
- **They need load.** The same machines were slow twenty times as often once they were busy, and a light probe of the disk hardly saw it.
- **One link can stall for half a second while both of its machines are well.**

So leave a machine after about **0.5 s of slowness within 1 s, or 1 s within 10**, and keep away for **10 s at first, rising to a minute** if it recurs. Judge its return by
real appends, and not by probes. [A later section](#what-a-detector-would-have-done) has the reasons, and what this measurement missed.

## The problem

An append waits for three machines, so [one slow machine sets the p99](tail-on-separate-machines.md). Leaving it pays only if it would have stayed slow. We had two anecdotes:
a VM that was slow for twenty minutes, and runs half a minute apart whose slowest machines differed.

## How it was measured

    tallyfs-lab probe --dir /data --listen a:7900 --peers b:7900,c:7900,d:7900 --out a.csv --start-at $T     # on each machine
    tallyfs-lab spells *.csv --from-s 600 --margin-ms 10

| Series | The probe times | Every |
|---|---|---|
| sync | Overwriting 256 KiB and syncing it, which is 26 MB/s. This rests for 0.5 s in every 10 | 10 ms |
| exchange | Sending 46 KiB to each of three peers, and getting a byte back | 50 ms |
| light | Overwriting 4 KiB and syncing it | 100 ms |
| wake | How late a sleeping thread wakes | 10 ms |
| steal | The CPU time that the host took away | 100 ms |

A machine is *slow* in a tenth of a second if its worst sync, or its worst exchange as the middle one of its three observers saw it, exceeds the median machine's
by a margin. A *spell* is a run of such tenths, with lulls of up to 1 s.

The VMs had two cores, and shared their hosts with other tenants. Their traffic went through tunnels that use those cores. For the first 10 minutes only the probe ran, and almost nothing
happened. So for the last 15, each also ran a chunkserver and `tallyfs bench --rate 18` on evenly used files, which is 54 MB/s more on each disk. The machine that we looked at was then 60% busy.

| | Typical worst sync in a tenth | Exchange | Time slow by 20 ms | Spells a machine-hour | The longest |
|---|---|---|---|---|---|
| Quiet | 0.8 ms | 2.6 ms | 0.02% | 4.7 | 1.1 s |
| Busy | 1.1 ms | 2.2 ms | 0.42% | 65 | 19 s |

All that follows is of the busy quarter of an hour, which is 8 machine-hours. Each figure is given for a margin of 10 ms, and then of 20.

## How long, and how bad

Machines were slow for 3.0% and 0.42% of the time.

| Length | Spells | Share of all slow time | Share of the spell that is slow | Median excess, ms |
|---|---|---|---|---|
| Under 0.5 s | 1,406; 404 | 22%; 46% | 95%; 97% | 15; 23 |
| 0.5 to 1 s | 245; 42 | 9%; 11% | 44%; 48% | 16; 23 |
| 1 to 3 s | 377; 63 | 24%; 26% | 33%; 31% | 16; 23 |
| 3 to 10 s | 116; 9 | 25%; 12% | 38%; 37% | 15; 23 |
| 10 to 29 s | 20; 1 | 20%; 6% | 57%; 41% | 17; 25 |

Long spells are no deeper than short ones. Only nine spells exceeded 50 ms, none for more than 0.3 s, and the worst excess was 113 ms. The slowest sync took 38 ms.

| A spell that has lasted | Goes on for 3 s more | 10 s more | 60 s more |
|---|---|---|---|
| 0.1 s | 6%; 1.5% | 0.9%; 0.2% | None |
| 0.5 s | 14%; 6% | 2.5%; 0.9% | None |
| 1 s | 17%; 7% | 3%; 1.4% | None |
| 3 s | 34%; 2 of 10 | 8%; 1 of 10 | None |
| 10 s | 11 of 20; 1 of 1 | 4 of 20; 0 of 1 | None |

These depend on the lull that is allowed. At a margin of 20 ms, with none, the longest spell is 0.8 s. With lulls of 10 s it is 94 s, and a third of those that have lasted 1 s go on for 10 more.

## They recur, and don't come together

| After a spell of 1 s or more has ended | The same machine is slow for | The others for |
|---|---|---|
| 3 to 10 s later | 10.8%; 5.7% | 3.0%; 0.56% |
| 10 to 30 s | 9.6%; 3.5% | 3.0%; 0.56% |
| 30 to 60 s | 8.1%; 2.4% | 2.9%; 0.47% |
| 1 to 3 minutes | 6.1%; 1.4% | 2.5%; 0.37% |
| 3 to 10 minutes | 4.5%; 0.67% | 2.2%; 0.23% |

The worst four machines of the 32 had 46% and 57% of all slow time. Two or more were slow at once about as often as chance gives: 24% of the time against 24%, and 1.1% against 0.9%.
Four or more were slow by 10 ms for 2.9% of the time, against 0.9%, so there is a weak common cause. Eight, a quarter of them, were for 0.03%.

## What sees them

| Series, at a margin of 10 ms | Sees a second that was at least 30% slow | A healthy second | A rest of the probe's load within a spell |
|---|---|---|---|
| exchange | 90% | (It defines them) | 61% |
| sync | 67% | (So does it) | 7%, as it rests |
| wake | 83% | 8% | 50% |
| light | **11%** | 0.6% | 5% |
| steal | 100% | 34% | 95% |

The cause here is the processor, and not the disk. The three slowest machines at 20 ms were the three with the most time stolen, 7.5 to 9.3%, where the median was 3%. When quiet they had lost 0 to 1.7%,
and the one that lost most then, 7%, was seventh when busy. **So a machine that has been relieved of its leases will look healthy**, and ten small syncs a second would miss nine bad seconds in ten even if it didn't.

## Links stall by themselves

In the whole 25 minutes, 302 of 2.9 million exchanges took over 60 ms, and the longest 575. No sync did, and one thread woke that late. So these were stalls of single connections, perhaps
retransmissions in the tunnels.

Meanwhile Tallyfs, at `081ee40`, made 178 failovers with no machine down. 170 were for silence. They fell in 16 separate seconds, and several of those blamed three to five machines at once.
In eight of them, with 115 of the failovers, the probe saw such a stall on a link of a suspect, though it watched only a tenth of the links.

## What a detector would have done

`spells` replays a detector that leaves a machine once it has been slow for so long, and keeps away until that has been untrue for a while.

| Leaves if slow for | Keeps away | Slow time avoided | Departures a machine-hour | Machines avoided, on average |
|---|---|---|---|---|
| 0.1 s | 10 s | 94%; 79% | 64; 31 | 43%; 13% |
| 0.5 s of 1 | 3 s | 43%; 17% | 26; 3.3 | 4%; 0.4% |
| **0.5 s of 1** | **10 s** | 54%; 26% | 16; 2.1 | 8%; 1% |
| 0.5 s of 1 | 60 s | 71%; 40% | 7; 1.4 | 20%; 3% |
| **1 s of 10** | **10 s** | 65%; 30% | 15; 2.0 | 14%; 1.4% |
| 1 s of 10 | 60 s | 78%; 42% | 7; 1.8 | 27%; 4% |
| 3 s of 10 | 10 s | 30%; 8% | 4; 0.3 | 3%; 0.2% |

- **Count the share of a window that was slow.** A rule that wants a second of unbroken slowness would never have fired.
- **Don't act on one stall.** Two thirds of spells or more are over in 0.5 s, before a hand-over could help, and avoiding them all takes too many machines.
- **Don't wait for 3 s of it either.** That gives up half of the gain or more.
- **Staying away longer both avoids more and moves less.** Its price is machines, so at a margin of 10 ms a minute meets a cap of a quarter. Rank the machines, and avoid the worst.
- **A rate limit** of one departure a minute for every three machines would on average have kept up with the two settings in bold.
- **A verdict of "gone" under 0.6 s needs a second observer** on a network like this one.

The replay assumes that a machine stays as slow once it has been left, and that the others don't get slower. The quiet ten minutes say that neither is quite so.

**What this missed.** It is one quarter of an hour at one provider, and no machine in it was as bad as those that [spoiled earlier runs](tail-on-separate-machines.md), with up to 52% stolen or syncs of 80 ms.
So it says how often a detector would fire on ordinary machines, and little of how long the rare bad one stays bad. For that, see below. For six minutes around the start of
the busy part we also had 16 other VMs at work, which may have shared hosts with these.

## The bad machines of a larger cluster

Soon afterwards, 56 VMs of four cores had [seven runs of the full load](runs-on-many-machines.md#wide-files-on-56-vms), about two minutes apart. The probe didn't run, but each machine counted its stolen time. The median machine lost 2 to 5%.
These are all that lost 25% or more in some run:

| Run 1 | 2 | 3 | 4 | 5 | 6 | 7 |
|---|---|---|---|---|---|---|
| 2 | 8 | **33** | **30** | 13 | 7 | 0 |
| 15 | 4 | 5 | **22** | **30** | **23** | 4 |
| 2 | 2 | 17 | **20** | **26** | 19 | 9 |
| 6 | 16 | 2 | **28** | 7 | **22** | 5 |
| 15 | 2 | 16 | 8 | **26** | 15 | 5 |
| 3 | 2 | 4 | 3 | **24** | 6 | **36** |
| 4 | 4 | 3 | 2 | 5 | **21** | **25** |

So a starved machine stays so for one to four runs, or up to about six minutes, and most then recovered. From 5 to 14% of the machines lost over 15% in each run. That fits a minute's absence that is renewed for as long as the trouble
recurs, and a cap of a quarter.

**Our wrong guess** was that a light, steady load would show the spells. It showed 25, of which 24 were over in half a second.
