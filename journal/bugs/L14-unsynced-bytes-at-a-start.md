# L14: A start trusted bytes that were never synced

## How it showed

In the simulator, a process was killed between a write to a `.partial` file and its sync. The next process took a seal, or freed a segment, on the strength of those bytes, and a power cut then left the holder short.

## Cause

A start synced only the files that a seal had cut, and not those that a drain or an extension had written.

## Fix

A start syncs every `.partial` file before it reads anything, except for empty files that no seal has touched. A file gets a whole replica's name only after it has been synced.

## Test

    cargo test --workspace --test store unsynced

## Cost

A start makes one sync for each partly drained or sealed replica in the log, sixteen at a time. This was not measured.

## Review

An independent review read the change to the start of a store, and ran the tests of the store. It found nothing, and wrote no attack of its own on this fix.

A second review took the start's sync out, and saw the two original tests fail. It then ran both stories with a sync that fails, which leaves the bytes in the page cache and on no disk.
Those two new tests pass with or without the start's sync, since a seal and a scrub read from the drive.

It read for anything else that a start trusts, and found nothing that can lose an acknowledged record.
A start syncs the disk's directory, `log` and `chunks` before it lists them, and a segment that has no index before it reads it. An unsynced index lacks only appends that were never confirmed.
An identity file or a manifest is synced before it gets its name. A coordinator syncs its directory and its last segment, and writes its last group again.
A start doesn't sync `quarantine`. So on a file system where a rename between directories isn't atomic, a crash and then a power cut could lose a replica that was just being moved there. The simulator has no such file system.
