# W984: Two reads that met at a cursor missed or repeated a record that was cut

- **Found by** an independent check of recorded histories.
- **How it showed.** A seal from one disk showed a record in flight. That disk was lost, a second seal cut the record, and its writer resent it. A read up to a reader's cursor and a read from it then both lacked the record. With the cursor of `tail -n 0`, both had it.
- **Cause.** A read up to a cursor used only the cursor's position. It ignored which records the cursor lists as given, and it gave records that could still be cut, though no cursor would carry them.
- **Fix.** Such a read waits until the records that the cursor lists are finalized, and the part of its range that the cursor's reader never read.
  We first waited for the whole range, and an independent test showed that one dead server of three then stopped every such read. It fails with `CutBeforeStop` if the cursor lists a record in its range that is no longer there.
- **Test.** The two stories of reads up to a cursor in `cut_records.rs`.
- **Cost.** The read looks up its range's layout once more, and waits for a provisional seal. It can fail though the resent copy lies within its range, if that was its writer's last record.
