# Proving that an upgrade keeps the data and the wire

**Chosen:** three tests, each against something that release 0.1.0 (`444491b`) itself made: a killed cluster, a description of its types, and its binary.

## The problem

Postcard has no tags. If a field is added or two variants change places, the other release reads the same bytes as another value, often with no error.
Every other test runs one build against itself, so none of them can see that.

## Stored data

The archive is 139 KB. It has three coordinators with two snapshot layers and later log entries each, and 57 replicas, of which 23 are drained and 34 are still in a disk's log.
The script that makes it asserts that each thing it is meant to hold is there. The expected records are those that were sent, and not those that the old reader gave.

The nodes store their addresses, so the test can't choose free ports.

| Option | Verdict |
|---|---|
| Rewrite the addresses | The files would no longer be the release's own |
| A network namespace for each test | It needs root, so the most important test would be the one that a contributor skips |
| **A loopback address of its own, with one port as a lock** | Chosen. The cases take turns, at 8 to 18 s each |

We expected to need a fake clock for the trash and for retention. They go by the cluster's uptime, which stands still in an archive. Under `faketime -f +10y`, 0.1.0 passed the same test.

## Golden bytes

| Option | Verdict |
|---|---|
| A sample written for each type | Some 700 structs, variants and messages, and a new one is pinned only if somebody remembers it |
| Values drawn by the fuzzer's `draw.rs` from a fixed seed | One new variant shifts every later draw, so a failure doesn't say what changed |
| Decode the old bytes, and encode them again | Two fields of one type, or two variants without fields, can change places and still round-trip |
| **Walk each type's `Deserialize`, and write a line for each struct and variant** | Chosen. The line has the fields' names and types, and a sample's bytes. It takes 0.03 s |

The first three were reasoned about, and not built. The cost of the fourth is that a rename must be made in the golden file too. `mistakes.rs` shows seven kinds of mistake being noticed.

The walk doesn't reach the chunk table's pages, Raft's own files or the disks' formats. The archive covers reading those. The rolling test covers writing them, since it
forces a snapshot before each roll and starts the old binary on what the new one wrote.

## The previous binary

A committed binary would be tens of megabytes for each release, and would suit one platform. CI builds it from the history instead, beside its other builds.
That takes about 21 minutes of CPU time, once for each `target/`.

## What the tests found

In three passing runs on a machine with a load average of about 100, the slowest append during the rolls took 163, 304 and 301 ms.

A throwaway script also killed, paused, wiped and cloned nodes of both releases at random under load, took every node back to 0.1.0, and then finalized with a server down.
Seven runs of 100 to 150 s lost no record and repeated none. Two of them also restored a backup with the new release before going back.

It found one fault. After finalizing, a forgotten old gateway answered each batch with 400, on which shippers drop the batch, because "upgrade this program" was an `Invalid` refusal.
Making it `Unavailable` gave 503, but an old `tail --follow` then waited for ever and printed nothing. So reads of a file get the first kind, and all else the second.

## A slow append beside the heavy scenarios

In one full run the rolling test's slowest append took 1,019 ms from a new client, where the limit is 1,000. The old clients, which stop half way, saw 358. The test had started so late that the first of the lab's heavy scenarios
ran beside its second half, on the same cores and disk. In three more runs we logged every append of over 150 ms. No restart of a node cost more than 470 ms, even on a busy machine. But all three runs had appends of 1.8 to 2.2 s
at the same moment, when no node was being restarted and compilers were writing to the disk. So the test measures its neighbours too. It now starts first and takes more of the lane. Its limit, workload and seed are unchanged.
