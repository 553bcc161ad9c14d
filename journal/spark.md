# A source for Spark

## The problem

Batch jobs could use `fs.splits` and `fs.scan`, but a user of Spark had to write the glue, and had no way to stream.

## What was built

It is a Python data source, so it ships in the package that we already have, and no record becomes a Python object. A batch's partitions are splits. A stream's offset maps each file's id to a number.
The ids let it follow renames, and the numbers make a replayed batch the same as the first try, even on a wide file.

## Pruning by filters gave wrong answers

The plan was that `where("time >= …")` would prune, through `pushFilters`. That was built, and it pruned correctly. But a test then ran a second query on the same data frame with no filter, and got 3,000 of its 6,000 records.

The cause is in Spark 4.3.0. `PythonScanBuilder.pushFilters` stores the pruned partitions in the `PythonDataSourceV2`, which every query of that data frame shares. A query with no filter never calls `pushFilters`, and takes what was stored.
No Python code runs between that choice and the executors' reads, and a task isn't told its query's filters. So the source can't detect the reuse.

A switch that was off by default would still hand wrong answers to whoever turned it on, so the pruning was deleted. The options `since` and `until` prune instead. The test stays, and fails if `pushFilters` comes back before Spark is fixed.
A source written for the JVM could prune safely, but would need a second client.

Pruning had a second trap. A Kafka record's `time` is its producer's, which says nothing of where the record lies. Only the column `stamp` could ever prune.

## Smaller choices

- A stream's batches are limited by bytes, and not by records. Numbers leap at an accepted loss, so a limit on records would crawl through the leap in empty batches.
- A file that leaves the directory keeps its place in the offset. Dropping it would keep checkpoints smaller, but an `undelete` would then repeat the whole file.
