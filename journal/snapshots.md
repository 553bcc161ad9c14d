# Snapshots

**Chosen:** each file of a snapshot is a frozen file with an id of its own, which shares its source's rows in the chunk table (T13).

## The problem

A batch job that ran twice read different records, and retention could take a chunk from under it. GFS's snapshot revokes leases and copies a chunk when it is next written. Our chunks only grow, so a snapshot needs only a length for each, and no lease has to end.

## The options

Only the last was built.

| Option | What is wrong with it |
|---|---|
| A new file that shares the chunks, with counts of references | Each frame's checksum covers its file's id, and repair goes by one row for each chunk |
| Holding back trims while a snapshot exists | One forgotten snapshot would keep everything that was appended after it, too |
| A start and an end number, which readers pass with each request | Only the numbered reader could read a snapshot. Each of a reader's requests would need a second form, and so would cursors and splits |
| **An id for each pinned file** | Each pin copies its source's tally. That is 20 bytes unless the file was followed while it was wide. Then the pages are shared in memory until a coordinator restarts, but are saved twice, and charged to the quota |

With an id, the catalog describes a snapshot as a closed file, so offsets, numbers, the last records, cursors and splits all work with no change to the reader.

## What it rests on

A pin has exactly the records that had numbers, because those are the ones that no seal can cut (T2), and they include each writer's earlier records (T3). [The model of numbers](../docs/internals/testing.md#the-model) checks both.
Pins have no exhaustive model of their own. Random histories run on the real catalog instead, and check after every step that no snapshot has changed, and at the end that nothing has leaked.

- A reopened seal puts records into the middle of a pinned range, so it adds a cut to each pin. Without that, a reader would find a first copy that wasn't there before, and drop the second.
- An exclusive lease gives back the chunks that it didn't use. A pin therefore ends at that lease's open chunk, and not at its limit, or it would list later leases.
- Trimming a skipped lease would free its open chunk, of which a pin may have a prefix. We refuse that trim, since the alternative was a row for a chunk whose length nobody knows.

## Tests

    cargo test --workspace --test coordinator catalog::pins
    cargo test --workspace --test stories snapshots::
