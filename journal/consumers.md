# Consumers and pools

**Chosen:** a consumer's place is a number in the catalog, and a pool hands out ranges of numbers through the log (T11, T12).

## The problem

A new user's trial found three faults in using a file as a queue. Three workers that shared a cursor file each got all 100,000 jobs. A worker behind `cat --cursor` that failed at its third line
skipped the rest of what it had buffered, and its rerun got 0 of 1,000 records. And learning a reader's lag meant reading its backlog.

## Where commits go

The worry was that thousands of commits a second in the coordinators' log would delay seals, which appends wait for. So all waiting commits and claims share one entry, of at most 1,024, and only one is in flight.
Tokens take turns to fill it. We didn't build the alternative, a file of commits as in Kafka, since it needs compaction, an owner for each file, and a fence of its own.

`measure_seals_beside_10000_consumers`, in the simulator's stories, fails one lease over twenty times. The times are simulated, so they include the network and the syncs, and no CPU.

| | Commits | Log entries | Median seal | Slowest seal |
|---|---|---|---|---|
| No consumers | 0 | 72 | 2.0 ms | 4.5 ms |
| 10,000 consumers, 5,000 commits a second | 11,999 | 1,321 | 2.7 ms | 5.4 ms |

The goal is a p99 within 20 ms with 47 million chunks, on real disks. That hasn't been measured. A commit touches no row of the chunk table.

## Telling a worker the truth about its commit

A commit may be sent twice, and by the second time its range is gone from the catalog. There were three answers:

- **Confirm any finished range.** Then a paused worker and its replacement are both told that they committed. The model finds that.
- **Remember who finished each range.** This is exact, but grows with every batch, or needs an expiry.
- **Remember one number,** below which some range has had a second claim. This was chosen. Above it, a finished range can only have been finished by its one claim. Below it the catalog refuses, and the client, which knows
  whether an earlier attempt went unanswered, reports either a refusal or a doubt. Neither is ever false.

The model has 1,499,305, 2,107,652 and 338,861 states in its three scopes, and catches seven breaches. One of them is a rule that the first design lacked: a single consumer that takes over a pool at its lowest unfinished
number gets committed ranges again. So that is refused.

## A trimmed wide file

A wide file's leases are numbered side by side and trimmed one after another, so after a trim some stored records have lower numbers than trimmed ones. A new consumer must get those, and must still be told of a later trim.
Our first idea was to remember the highest trimmed number. That fails: a later trim can take only lower numbers, and leave the highest as it was. So the consumer remembers the file's starting offset too. The price is
a false alarm if a trim takes only records that the consumer has passed, while it is still below that number.

A pool's ranges were at first sized in numbers, less the leaps. But trimmed numbers name no record either, and a tally forgets a leap once it is trimmed. In seed 1000000798, a pool with gaps allowed
crawled through 130 million such numbers, 500 to a claim. A range now counts only stored records.

## The command's stdin

| | A pipe | A file in memory |
|---|---|---|
| `consume` is killed | The command sees the input end, perhaps in the middle of a record | The command has the whole batch |
| The command exits 0 without reading everything | This shows only if the batch was larger than the pipe, unless the pipe's contents are counted | The file's position shows it |
| The command opens `/dev/stdin` | The same as reading stdin | It gets a position of its own, so nothing can be checked |

We chose the file. Reading part of it counts as a failure, and reading none doesn't, since `true` and `/dev/stdin` look alike.

## Smaller choices

- A pool's worker that doesn't follow the file waits for the others' batches. Otherwise a rerun after a crash would exit 0 with a batch undone.
- Names belong to the file and not to the token, unlike producers' names, so that replacing a token doesn't lose the place. The price is that any token which may read a file can commit under its consumers' names.
- The catalog knows only when a chunk was finished, which makes the lag of a quiet file's consumer 0 s for minutes. So the leader asks a holder for the record's stamp, and caches it.
- The metrics name only the worst hundred consumers, since 10,000 would make 30,000 series.
- Consumers don't hold back retention. One that is forgotten would fill the cluster.
