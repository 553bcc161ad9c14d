# One ledger for a directory

Readers and consumers of a directory each worked out for themselves what they owed, and forgot a file without proof that it was finished. An independent test found a dozen silent skips and repeats in an hour, most with no fault at all. They are L1372 to H1384 in [the bugs](bugs/README.md).

## The rules

1. A file is a *member* from whenever it is in the set, however briefly. After it has left, it remains one until it has no lease, and either it is out of reach or 256 others have left since.
2. A read owes, once, every record that a file has while it is a member. The requested start applies to the files of the first look. Any other is owed from number 0, less what its run's `--since` excludes. `--until` only postpones records.
3. It stops if an owed record has been trimmed, lost, removed or put beyond its token. It also stops where it can't tell: after forgotten moves, a restore, or the return of a file whose place it has dropped.
4. A consumer has one owner and one epoch for the set.

`client/src/file_set/ledger` has the first three, with no IO. A random model of it passed 200,000 histories before it was built, and caught 23 mutants. That model isn't in the repository.

## Choices

| Question | Chosen | Rejected |
|---|---|---|
| When does a moved file stop being read? | With no lease, after 256 later departures | At its first end, which lost a running writer's records. When its lease ends, which loses those of a writer that was idle at the move. Never, which makes cursors grow without limit |
| How is it read meanwhile? | It is polled, at a quarter of the time that it has been quiet, from 1 s to 60 s | Following it, which holds a long poll and 1 MiB of a gateway's memory for each of hundreds of files |
| How does a reader by offset know its number? | It asks for the end number, and then reaches the end | Asking afterwards, which the model showed to skip records. Reading by number, which makes a wide file's follower lag by a second |
| A cursor's new fields | Notes in a field of each file's cursor that 0.4.0 ignores | A new text from level 4 on. Until then, a moved file that kept its lease would have stopped the next run when it was removed, which 0.4.0 allowed |
| A finished file in a cursor | Its whole cursor, about 70 characters, or 12 once compressed | Its id and number alone. It could then go on only by number, which changes a read's order and output |
| Two workers save the ledger | The later mark wins, and at one mark a file stays only if both have it | Compare-and-swap, which needs retries and gains nothing, since each worker's ledger is complete by itself. Only the first save is conditional |
| A snapshot's identity | The cursor must have exactly its files | Its id in the checksum, which leaves the cursors of 0.4.0 a special case |
| A new file's consumer below level 4 | The worker refuses a trimmed file | Making it at 0 as a Kafka group's offset, after which the catalog takes the file for a topic with a group |
| One file becomes a directory | A `stat` every 5 s | Looking only when the cluster has had a move. Adding partitions isn't one |

A wrong guess: a ledger was at first saved only when its open accounts changed, or after 1,000 moves. A gap that one run had passed then stopped the next, since its departure was found again.

## Costs

- A cursor of a rotating directory has up to 256 more files, or about 20 KB, which level 4 compresses to 3 KB. Each run asks about each of those, in four or five calls.
- A read by offset makes one more call for each file, or four if the file has a lease.
- A consumer saves its ledger in the log at each departure. That is about 50 bytes for each watched file, and counts against the quota on names.
- A file that arrives for the first time with an id among the dropped ones needs one `--allow-repeats`.
- A finished file that is moved beyond the token's path still stops a read while it is wide. For any other, the leader asks the primary for its count. Waiting for the lease to end was built first, and made a run fail for up to ten minutes after a plain archiving.

## What is left

- Spark follows these rules, and keeps every departed file, but with its own code in `_stream.py`. Moving it needs the ledger behind a Python class, and a checkpoint that stays a flat dictionary.
- The simulator's random runs have no workload for directories. `stories/directory_histories.rs` has random histories with one fault, and no trims, tokens, restores or wide files. It never reaches the 256, which no seed can shrink.
- `consumer seek` and `show` take one file. `consumer list` has no row for a file that left before any worker opened it, nor for any unopened file below level 4. The metrics stop counting such files once one token's sets have 262,144 names.
- A cursor keeps no paths, so a file that left before its run began is labelled with the directory's.
- A consumer over HTTP, and a Python scan from a cursor, take one file.
- Below level 4, a saved cursor reads a file again if that is undeleted after it was finished, or comes back after 256 others have left.
- One tenant's moves can still push another's out of the cluster's table, which stops its cursors.
- The costs above are counted from the code. Nobody has timed a read or a pool of thousands of small files against 0.4.0, or run the ledger's four mutants.
