# Faults on separate machines, and hours of random ones

## The problem

The simulator's disk and network are our own idea of how those fail, and the lab's share one kernel. Neither would show a wrong
belief about a real power cut.

## On separate machines

`testing/lab/scenarios/large/many-machines.toml`, played by `tallyfs-lab load` and judged by `tallyfs-lab check` and `fsck`, with the faults
made from outside the VMs. A power cut there drops unsynced writes, and closes no connection. Cuts of several machines came
one after another, not in the same instant.

| | 17 VMs (12 servers), commit `b5b0d28` | 13 VMs (9 servers), commit `ba0d667` |
|---|---|---|
| Load | 600 producers, 24 MB/s, 7 minutes, with tailing, scanning and spot readers | The same, but 12 MB/s of records up to 64 KiB for 130 s, so that most went through the store's journal |
| Partitions | A rack; two servers one way; the leader with two servers; clients from three servers one way; four servers from the coordinators | The leader with a rack |
| Pauses | A server for 2 s, another for 14 s, a coordinator for 5 s | A server for 12 s |
| Disks and clocks | A disk capped at 20 operations a second; wall clocks stepped by +1 h and −2 h; a machine destroyed and replaced | A capped disk |
| Power cuts | All three replicas of the busiest file; the whole cluster; all servers | All three replicas of the busiest file; the whole cluster |
| Failovers | 266 | 143 |
| Acknowledged, and read | 213,837 and 932,077 | 100,317 and 347,308 |
| Violations, and operator steps | None | None |
| Longest append | 13.5 s | 17.9 s |

The longest appends span the time that the power was off.

## Random faults

`tallyfs-lab soak` on ten 4-core VMs at once, each with its own seeds. A mix is 20 s of load under a dozen overlapping faults.

**The first soak failed one mix of 218.** Seed 11001 flipped a bit in a secondary's open chunk, and 17 s later the chunk still had
only two good replicas. No reader had met it, and the scrubber passed over open replicas, on the guess that a chunk isn't open for
long. A quiet file's stays open for up to ten minutes, and a disk that held nothing else was never scrubbed at all.

The scrubber now takes open replicas too. `testing/lab/scenarios/rot-in-open-chunks.toml` fails before that change, and passes after it.

**The second soak failed two mixes of 321.** In seeds 4010 and 9013, faults had left the healthy servers all in one rack for a moment, and
leases were rightly placed there. But 12 s after the last fault, some chunks still had all three replicas in that rack. Nothing moved such a
lease before its rotation interval was up, and with every server healthy the survey that spreads chunks ran only every 30 s. We read that from the
faults and the code, and didn't replay the runs. Now a lease in one rack is handed over as soon as there is another, and the survey keeps
looking while there is one. `a_lease_leaves_its_only_rack_once_there_are_others` covers the hand-over.

Both failures were of the rule that chunks return to full strength in time. No mix lost a record or gave a wrong answer.

**The third soak, on commit b997701, passed all 460 mixes**, the three seeds above among them. That is two and a half hours of load, as 23 soaks
side by side on 13 VMs.
