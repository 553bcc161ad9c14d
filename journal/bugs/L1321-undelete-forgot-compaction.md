# L1321: `undelete` put a compacted topic's partition under retention without asking

## How it showed

An independent test of the operator's tools removed a compacted topic from a directory that had a rule, and undeleted one partition. The command asked nothing, and the rule later dropped all 1,000 records.

## Cause

Rules were combined in four places: for retention, for the trash, and twice for previews. The one for the trash didn't know that compaction keeps everything.

## Fix

`Kept`, in `catalog/src/housekeeping/kept.rs`, is now the only thing that combines rules and policies. A preview compares what each file beneath its node last kept with what it would keep.
So `undelete` asks at every level. From level 4 it also gives a partition whose topic has been replaced a rule that keeps everything.

`mv` had the same fault, and a wider one: it asked only if records would go at once, so it could put new ones under a short age in silence. It now asks about any lower limit on age, and about any limit on leaving a compacted topic.
It still moves a small file under a limit on size without asking. That takes none of the records that it brings, and programs count on it.

## Test

```sh
cargo retest --test coordinator catalog::kept
```

A property test runs random commands at levels 3 and 4, and fails if a file comes to keep less by one that didn't ask. The mutant is `forget-compaction-in-the-trash`.

## Cost

A script that moves files under a lower limit on age needs `--yes`.
