# Directories and S3

A user couldn't `cat` a day of hourly files or a topic with three partitions, and nothing that expects S3 could read a file at all. One bad record also stopped a whole pool of workers.

## A set of files

One `FileSet` serves readers and consumers, and so the command line, the gateway and Python. Spark and `splits` share only its `Selection`, since they plan first and read elsewhere.

| Question | Chosen | Rejected |
|---|---|---|
| Is `/a[1]` a pattern? | Only if nothing has that path, since names may hold any character | A flag or a prefix, which every interface would need |
| How is a backlog bounded? | Each file is first read to its end, sixteen at a time, and only then followed | Following all at once, which holds 8 MiB of read-ahead for each |
| A file is moved out | Read it to its end, and drop it | Following it for ever, as Spark's stream does. A rotating log would reach any limit on files |
| A file is removed under a follower | An error, unless gaps are allowed, as for one file. The cluster doesn't know how far a reader has got, so a routine `rm` stops the follower too | A warning, which was built first. It turned "unknown" into a read that succeeded |
| A consumer's read-ahead | None | A pool's worker waits for the others at a file's end, and two that held claims on each other's next file would wait for ever |
| The library for patterns | `glob`, name by name | `globset`, whose `?` matches one byte, and so would silently miss names that aren't ASCII |

A directory's cursor has the cluster's next move, so `ListDepartures` finds a file that came and went between two looks.

At first that left two silent misses: a file that matched a pattern only between two looks, and one that left while no worker of `consume` ran. No client alone could close either.
Level 2 keeps no rename within a directory, so a new `a.log.1` looks the same whether or not it was ever `a.log`. The choices were to refuse every pattern, or to stop at every new file that didn't match.
So level 3 remembers all renames, in the same stored form, and a departure gives the path that its file had. A move's number is now its entry's index, as a consumer's id is.
The oldest id among a consumer's files then says which moves it is owed, and nothing new is stored. A mark in commits' metadata was rejected, since a pool that has committed nothing can't write one.

- Each start of `consume` asks about every file that has left the directory, as far back as the cluster remembers. That hasn't been timed.
- A removal wasn't a move, so a file that was made and removed between two looks left no trace. [The next section](#removals) closes that.

A first draft applied `--since` to the files that had come since a cursor was saved. A nightly `cat --since 2h --cursor` would then have skipped most of each new file, so a cursor now overrides the start for those too.
Reading a window also showed an older gap: a directory's splits listed the files and then waited for the window's end, and so missed any that were made meanwhile.

## Removals

A follower or a cursor said nothing of a file that was made and removed between two looks. Neither did `consume` of a file that was removed while no worker ran, nor a Spark stream of any removal.
From level 3 a removal is a move, so `ListDepartures` lists its files, and those that were moved away and removed later. A Kafka topic's deletion is such a removal. With each file comes its last number, and the consumer's place in it.

| Question | Chosen | Rejected |
|---|---|---|
| When is a file judged empty, or finished? | When somebody asks. The answer is final once the file's last lease is sealed, and a client waits for that | At the removal, when the lease is still open and its count lags. Every `rm` after a `consume` would have stopped the next run |
| A removed directory | One move. The trash shows its files, and a purge leaves a trace of each node as it frees it | Listing its files in the removal's entry, which would no longer take one step |
| What does a huge purge push out? | Traces belong to their removal's number, so only the moves up to that removal | Numbering them by the purge, a day later, which would have stopped every nightly cursor in the cluster |
| A rename that replaces a file | One move with two nodes | Two moves, whose numbers would have run ahead of the log's indices |
| How does `--allow-gaps` last? | The catalog keeps a place among the moves for each token, path and consumer's name | The newest epoch of the files' consumers. Joining a pool raises none, and an empty directory has none, so those would have stopped for ever |
| A reader that had read the whole file | It still stops, since only its cursor knows that | Comparing a wide file's cursor with a trace, which would need each lease's end |

That place also closes a miss that nobody had listed: a consumer that had only ever found its directory empty wasn't owed the files that then passed through it.
A worker that was starting also missed a file that left between its listing and its question about departures.
And undeletes are now remembered, since a file that was undeleted to another path had vanished from its removed directory's tree.

- The table of places holds 65,536, and the token with the most loses its oldest. A consumer whose place is gone, or that has a new token, goes by its ids on the files, and may stop again at a removal that it had passed.
- A removal that a running worker passes stops the next run too, unless that allows gaps. Only a start moves the place.
- Level 2 keeps no such trace, so until the upgrade is finalized a directory can be read, but not followed or resumed. A cursor from then fails once. A Spark stream goes on as in 0.3.0.
- A purge keeps the places of 256 consumers of a file. Any other counts as unfinished.
- `each_file_that_has_left_a_path_is_listed_through_later_moves_purges_and_undeletes` compares the list with listings before and after every entry. It agreed exactly in 4,000 random histories.

## Objects

A record takes its appended size and a newline, so a recorded chunk's size follows from its digest and its verdict. The design asked for three new counters, and one was enough.

| Counter | Outcome |
|---|---|
| Dead bytes in a verdict | Each run already had its records and their size |
| Rendered bytes in summaries, and `Target::RenderedByte` | Built, at level 3. A range begins within 256 KiB of a summary's entry |
| The open chunk's size in `CommitMark` | Not built. The same search gives it, also for a full chunk that the catalog has yet to record, and the append path pays nothing |

- The leader may have judged an open chunk beyond our commit mark, and a run of duplicates can't be divided. So the object then extends to the run's end.
- A lost chunk was first listed as its own first byte. If the chunk had come back before the read, that would have been a 200 with one byte. Its key now has a length of zero, which never reads.
- An object's time is its first frame's stamp, at the cost of reading one header. The file's creation is free, but Spark's streaming source ignores objects that are a week older than the newest, and the present time would make `sync` copy everything again.
- A listing of version 1 can't carry the hash that detects a rename, so its second page is refused.
- A trim between two pages left a silent hole for a client that had already read the first page's objects. The next page now fails.
- The last bytes of an object wait until its reader has ended, since a client takes a reply with all its bytes for whole.

## Dead letters

A failing batch is halved within its one claim, so the catalog needs no count of attempts. One bad record in 500 costs about twenty runs.
A command that a signal stopped is never blamed on a record. Stopping after many dead letters in a row was rejected, since a faulty producer makes just such a run, and nothing is lost in the other file.

## Timings

These are seconds for 1005bdd9, optimised, with three servers and the client on three shared cores, and data in memory. Each cell has three runs, or one. Trust only the ratios.

| | One file of 378 MB | 1,000 open files of 20 KB |
|---|---|---|
| `cat` of the file, or of one file at a time | 1.14, 0.99, 1.05 | 17, from a run of 100 |
| `cat` of the directory | 1.16, 1.12, 1.15 | 0.39, 0.41, 0.41 |
| A GET | 1.23, 1.29, 1.25 | 0.37, 0.42, 0.35 |
| An S3 listing, the first of which has every chunk judged | 0.04, 0.01, 0.00 | 0.31, 0.16, 0.17 |
| S3, one object after another | 1.39, 1.42, 1.34 | |
| S3, four objects at once, with no pipe after them | 0.62, 0.62, 0.64 | |
| Polars through S3 | 2.0 | 0.67 |
| `consume` | | 11.5 |

A range of 1 KB from the middle of an object took 0.03 s. An idle follower of the 1,000 files cost the cluster about 0.17 of a core, and took 49 MB.
It gave a new record in 0.02 s, and a new file's first in 0.23 s. `consume` is the worst gap, since it runs its command, commits and finds the end for one file at a time.
