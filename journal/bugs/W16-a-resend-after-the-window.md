# W16: A consumer that trims to its cursor failed if a writer resent after two minutes

## How it showed

An independent review of [W901](W901-trimming-to-a-cursor.md) cut off a writer that never gives up, just after one of its records was stored, while another writer and a trimming consumer went on.
After a cut of 100 s the consumer skipped the resent copy. After 200 s it failed with `MayRepeat`. It repeated nothing, and the error says how to go on.

## Cause

A trim keeps two minutes of the file for look-backs. Writers give up after one minute by default, but may be set to retry for longer.

## Fix

A cursor lists the last 32 writers that its readers delivered records of, each with its latest run of sequence numbers (`read/dedup/recent_writers.rs`). A look-back still comes first. If it finds a hole, a resend within the run is a duplicate,
and one above the run is new. Until the list has dropped a writer, so is any record of a writer that isn't on it. That holds however late the resend is, and whatever made the hole.

A writer that isn't listed is added by a resent record only while the list is complete. Otherwise a repeat that was allowed could pass for that writer's newest record.

That left the failure for a file with more writers than the list has, which default settings could reach: trims kept two minutes, and a gateway resends for twenty.
So an appender that retries for over a minute now declares that when it opens, and the file keeps the longest time, up to an hour. A numbered batch adds twenty minutes. The window is a minute more than the result.

The first plan was to declare the time in the request for a lease. But a client's appenders of one file share a sender, so a second appender with a longer timeout may never make that request.
A request of its own costs such an appender one round trip when it opens, and costs other appenders nothing. The time never falls again, since nobody knows when a writer has finished.

## Test

```sh
cargo test --workspace --test client consumers::
cargo test --workspace --test client recent_writers
cargo test --workspace --test coordinator the_window_covers
```

## Cost

A cursor is about 25 characters longer for each writer, up to about 800, and a gateway sends one with each piece of a reply that asks for cursors. Its text has a new field, and a cursor without that field is read as before.
A reader searches the list for each record. Speed was not measured.

## What is left

The consumer still fails with `MayRepeat` if a record is resent over an hour late, or by an appender that was opened before the cluster's upgrade was finalized, and 32 other writers have appended since. `Config::cursor_writers` raises that to at most 1,024, in Rust only. The cursor of an incremental scan lists no writers, since it is made without reading.

No bounded cursor or trim covers every case. Any of the writers that have gone quiet may yet resend its last record, and whether that was stored is one independent fact for each of them. Nobody knows when a silent writer has finished,
so whatever is bounded must forget some of those facts. The reader can then neither drop the record nor deliver it, and it fails. Keeping the file for as long as any writer may retry would let one dead writer stop every trim.
Set `--resend-window` above the longest time that the file's writers retry.

## Review

An independent review ran the scripted tests with the shipped list of 32 writers, and the probe `cursors`, which forges each number of a cursor with a good checksum. It found no fault.
By reading, a run holds only records that were delivered, so a listed writer can't hide the only copy of one, and 32 writers add about 1 KB to a cursor, where the gateway takes a request of 64 KiB. It didn't try to fix what is left.

A second independent review confirms the argument, for any cursor, trim or server that keeps a bounded amount. Only a store that grows with every writer that the file has ever had could be exact. It considered these, and built none:

- A primary could stamp a resend as a first or a second copy. It knows only its own lease (S8), so it would have to look back, into the same trimmed chunks.
- A writer could say when it has finished, so that cursors forget it. One that crashes never does, and looks the same as one that is cut off.
- A primary could refuse a resend whose bound has been trimmed. That gives the writer an unknown outcome for a record that may never have been stored, and its program can then only lose the record or append a duplicate that no reader can detect.
  It would do so in every trimmed file, to spare one kind of consumer an error that loses nothing.

It also found that default settings could reach this bug. A gateway resends a numbered batch that is in doubt for up to ten minutes after its 503 ([W34](W34-a-batch-held-after-its-503.md)). A shipper's retry within ten minutes of the first attempt is a resend too, at any gateway
([W33](W33-a-retry-at-another-gateway.md)), and may be in doubt for ten more. So the last copy can come twenty minutes and one request's timeout after the first, where the default window is two minutes.
