# An hour of trying to break verdicts, seals and trims

From 06:09 to 07:10, someone who had written none of [the new handling of duplicates](judging-duplicates-once.md) used optimised builds of a8b58da3 and 90341944 as users do, and broke their clusters.
Within the fault model, no acknowledged record was lost, and no reader on the defaults got one twice or out of order. After a restore, two kinds of reader skipped lost records in silence, and both are fixed.

## Method

Each run had three coordinators, three gateways and 3 to 12 chunkservers, each in its own network namespace, with chunks of 64 KiB to 1 MiB. Four cores ran two such clusters and [the check of the promises](../testing/promises/verdicts/README.md) at once.
There were three files, narrow and wide. Two of them kept 3 to 15 s or about a megabyte, by retention or by trims to an age, a size, an offset or a cursor.

- **Writers** were Python's appenders, the command line, an idempotent Kafka producer, and shippers that sent numbered batches to several gateways at once, and again up to 15 s after their 200.
- **Readers** kept resuming from cursors, numbers, offsets and times, alone or by splits and scans. There were followers, consumers and pools, in Python and over HTTP, and Kafka's consumer. Others read snapshots and windows again later, followed from the end, and fetched acknowledged offsets.
- **Faults** were the check's, and some that aim at resends: writers that hear no replies, writers that sleep through a failover and its window, failovers of failovers, and the loss of a provisional seal's only holder.
- **The judge** demanded each writer's records without gap or repeat in every reader, one offset and one number for each record, all that had been acknowledged, and the same records from each reading of a window or a snapshot.

| Runs | Of what |
|---|---|
| 8 | Kills, pauses and partitions, with `mv`, `rm` and `undelete` in two and tokens in one |
| 6 | Those with wiped disks, old images and rot, one of them secured and one with three servers |
| 5 | Coded files, three servers, or `--third-disk-timeout` |
| 6 | The roll from 0.3.0, back, and forward to finalizing. Four had its writers, and its readers on the same cursor files |
| 5 | A restore, in one from 0.3.0's backup after finalizing |
| 4 | A frame that rots on three disks, and is given up on |
| 3 | Forced trims, or three destroyed disks |

Those 37 runs had about 700 faults, 964 trims and 1.9 million acknowledged records, of which 21,516 were acknowledged at a second copy. The 1,221 resuming readers took 18 million records, beside 9,311 windows, 3,610 single reads and 7,801 reads at an offset.
Four scripted cases tried most kinds of reader on a seal that proves short, a destroyed lease, a restore, and 0.3.0's duplicates under a trim and a snapshot. One run ran out of time before its readers had caught up, and is judged only so far. After a loss, the judge demanded an error before any gap, but didn't check that each error was needed.

## What it found

| Find | Outcome |
|---|---|
| A window of time passed a lost history with no error | [Fixed](bugs/W1065-a-window-passed-a-lost-history.md), and a later run on real processes bore that out |
| So did a read that resumed from an offset | Fixed there too, and tested only in the simulator |
| Kafka's producers get no offsets once the start of a concurrent lease is trimmed | [Fixed later](bugs/H1066-no-offsets-after-a-trim.md) |
| In two runs, a reader that the restore overtook stopped with "the file has no frame at offset" | A known issue, with no test. The leader says that when it is asked for the verdict on a frame that has gone |
| One of 277 runs of a secured `append` ended by `SIGABRT`, after saying that it couldn't reach the cluster | [Traced and fixed](certificates-and-the-audit-log.md#the-abort-at-exit): a thread began its first handshake as the process exited |
| A late copy of a numbered batch was stored again, after its lease was destroyed and trimmed | It was a known issue on a8b58da3, and such a retry now gets 409 |

## What looked wrong, and is as documented

- Before finalizing, a writer that resent after its first copy had been trimmed stopped every reader with `MayRepeat`. Later runs trimmed only after finalizing.
- Followers that allow repeats got copies that a seal then cut, and the resends too. None of the 122 such copies that were checked had been acknowledged.
- Twice a pool's worker over HTTP got 204 and ended while it lacked some records. Gateways had been killed under it, and a lost batch stays claimed for 30 s. The runs didn't wait to see those come again.
  A later reading of the code found that such a batch only waits. A range leaves its pool only by a commit under its own claim, and a gateway commits by itself only a range that it has read to the end and found empty.
  A request doesn't wait for other claims, so it gets 204 until the lapse, which an election postpones. `a_dead_workers_batch_reaches_one_that_asks_as_a_gateway_does` covers that. The guide now says that 204 isn't the end.
- Readers that allowed gaps got records again after forced trims, give-ups and restores.
- A frame that rots on all three disks of a sealed chunk stops readers with a true error, which `--allow-gaps` doesn't pass. Nor does it pass a destroyed lease, and windows on either side of one can fail until it is trimmed.

## Not tried

It stepped no clock, cut no power under load, delayed no packets, and ran no Spark or Kafka groups beyond the check's probes. No window came near its limit of marked frames.
