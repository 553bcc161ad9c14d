# W1322: One verdict hid records from a file that lacked their first copies

## How it showed

An independent test of upgrades took a snapshot on 0.3.0 after a failover, and let retention drop the failed lease. After `upgrade finalize`, the file and a later snapshot went from 8,610 records to 8,600, with no error.
Another had a writer go through seven failovers in a row. Retention then hid about 70 records that had been acknowledged above the file's start.

## Cause

A frame is judged once, among all the chunks that the file and its snapshots have. Every reader skipped a dead frame, even if its own file or snapshot started above the earlier copy. Trims before level 3 part copies in that way, and so did a forced trim, and any trim that had gone back twice without finding a clean place.

## Fix

The stored verdicts are unchanged, so clusters that are finalized get their records back (V7).

- **A frame from before level 3** becomes doubtful as the leader serves it, if its copy is below the asker's start. That is what it would have been with no snapshot, and it holds for every interface, and for clients of 0.4.0.
- **A later frame** was judged before any trim parted it from its copy. It stays dead, and a reader that can't have had the copy gives it once it finds that gone.
- **Retention** goes back over 64 failed leases before it parts any copies, unless space is short, and `status` says so after a minute.

We first made every parted frame doubtful. Two stories then failed: a consumer that had had the first copy was stopped, where it used to skip the second, and so was every Kafka consumer. An S3 object would also have changed its bytes under one key.

After `trim --force`, or a trim amid a row of failovers, Kafka's consumers and S3's objects therefore still lack such a record, which the operator asked to drop.

## Test

```sh
cargo retest --test stories -- verdicts::views trimmed_first_copies
```

The mutants are `one-verdict-for-every-view`, `skip-a-parted-frame` and `impatient-retention`.

## Cost

A file whose every lease fails keeps more until that ends. A reader that resumes may stop with `MayRepeat` at a frame from before level 3, as it does where there is no snapshot.
