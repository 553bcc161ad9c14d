# Metrics that cost nothing until they are asked for

## The problem

Every node must serve metrics, on a budget of 16 MiB a server with a thousand on one machine, and with nothing process-wide,
since the simulator runs a whole cluster in one thread. The status page needs the cluster's append rate and latency over time,
with no Prometheus to ask.

## The choices

**HTTP shares the node's port**, and is told apart by its first four bytes. A second port would be one more thing to configure,
secure and find. The nodes don't link HTTP at all: the binary hands `monitor` their router, and a closure that gives their stats.

**There is no registry between scrapes.** The usual way has counters that live for ever, and are updated wherever something
happens. Here nearly every figure is already kept for another purpose, in a disk's report or the leader's census, so a scrape
builds a registry from those and drops it. Only appends had to be counted. That is done once for each request, not each record.

**Primaries report latency in their heartbeats**, as 19 bucket counts, and only if they acknowledged something. Heartbeats already
had each disk's p99 sync time, but percentiles can't be added up, and a sync isn't what a writer waits for. Having the page scrape
every server would be 1,000 requests a second. A heartbeat is jittered by a quarter, so a second can get none from a hot file's
primary, or two. Each report is therefore spread over the time that it covers.

**Any coordinator's page asks the leader**, rather than redirecting to it. So it keeps working through an election, and can say
that there is no leader.

**The page has no framework**: five small modules and a style sheet, served as they are written. Names reach it only as text
nodes, and its content security policy would stop a script even so.

## Figures

One run of a debug build, `tallyfs dev --servers 1000 --racks 25 --coordinators 3`, on a 32-core VM with a load average near 85.

| | |
|---|---|
| An idle chunkserver's anonymous memory, median of 100: before any scrape, after one, after 21 | 1,372, 1,416, 1,464 KiB |
| Scraping it | 1.0 ms, 3.5 kB |
| The page's data for 1,000 servers, when a coordinator has it cached | 10 to 20 ms, 199 kB |
| Chromium's main thread, redrawing that every second | 10% busy |
| Counting one append request: two clock readings, a lock and two tallies | 105 to 133 ns |

The last is of a copy of that code in a loop, with nobody else wanting the lock. Its effect on a whole benchmark wasn't measured.

## What went wrong

- Turning on `tracing-subscriber`'s JSON feature linked `serde_json` into other crates' tests, but only in a build of the whole
  workspace, where its `PartialEq` broke type inference in four assertions. The formatter is now twenty lines of our own.
- `prometheus-client` doesn't escape label values, and a disk's directory is one.
- The first grid of squares needed a scroll bar at 1,000 servers. A test now checks that it fits.

## The rolling restart

It passed the first time, and eight more at once on the loaded machine. With the chunkserver's hand-over taken out it fails on a
duplicate, so the test can tell.
