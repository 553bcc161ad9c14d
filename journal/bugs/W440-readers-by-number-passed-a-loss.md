# W440: Readers by number, and new consumers, passed a loss in silence

## How it showed

An independent test restored a backup, and forgot the three servers of a file's only lease. `cat` failed, but `cat --order number` and a new `consume` exited 0 with none of its 300 records.
Looking for twins found two that need no restore: giving up on a file's first record, and giving up on any record of a wide file that had no number yet.
The same test saw `stat` give a count that lacked acknowledged records, for as long as their seal waited.

## Cause

A reader by number learns of a loss only from a leap. New readers began at the first stored number, which can lie beyond the leap. And a give-up leapt only if it withdrew a number.

## Fix

While a file has a destroyed lease or a void that hasn't been trimmed, its first number is the start of the leap before its first record (`Catalog::file_numbers`). Every give-up leaps.
`stat` and `ls` say when a file's figures await a seal.

## Test

In `testing/sim/tests/stories/leaps.rs`, the two named `new_readers_stop_at_…` and `a_reader_by_number_stops_at_a_void_whose_record_never_had_a_number` failed without the fix.
`a_count_that_lacks_acknowledged_records_says_that_it_awaits_a_seal` uses the new field.

## Cost

`first_number` can name no record. A Kafka consumer that starts at the earliest offset stops there, as it does at any other loss.

## Trims, lost history and directories

The first fix admitted three more cases, and stories then showed each.

- **A trim took the leap and left the loss.** A leap is made where the numbering has got to. That can be far before the lost record, in a wide file and also in a lease whose last chunks were never reported.
  From level 2 a trim keeps one of the newest leaps for each lease that still has a loss, and the file's first number is no later than those. Nothing new is stored. The test is `a_trim_that_passes_a_leap_but_not_its_loss_leaves_new_readers_stopped`.
- **A read from a time within a lost history began beyond its leap.** [W600](W600-a-window-passed-a-given-up-record.md) has the fix.
- **A directory's totals didn't say that a seal was awaited.** They do now. That costs each `stat` or listing of a directory a walk up from every lease that awaits a seal.

## Kafka's consumers

- **The earliest offset** was never below a trimmed number, so a trim that passed a leap hid its loss. It is now a native reader's first number, which is no later than that leap ([W881](W881-kafka-missed-what-a-trim-left.md)).
- **A search by time** read past every leap. It now fails with `INVALID_RECORD` if a leap that stops readers lies between the number at which a native consumer would start and its answer, and the gateway logs the offset to go on from.
  The search begins 3 s early, so a time that shortly follows a loss fails too. Answering with the leap's start was rejected: older records can follow a leap, so a job that took the answer for its end would lack them with no error.

The two stories in `hidden_losses/windows.rs` whose names begin with `kafka` failed without the fix.

## What is left

Below level 2 only readers from the beginning of an untrimmed file, or from a time, are mended, since a consumer's first place and a leap are results of log entries.

A read that starts at a bare number between a leap and its loss isn't told. It can't be told apart from a reader that was stopped at the leap, and goes on as the error says.
Both send the same number, and one that resumes page by page sends every number after it, so any refusal would stop that reader again and again. Neither lacks a record that ever had one of its numbers.
A second leap at the loss itself would tell the first. That wasn't built, since every reader would then stop twice for one loss, and the number that `Leapt` gives would no longer get it past.
The marked test is `a_read_from_a_bare_number_between_a_leap_and_its_loss_is_told`. A read of a wide file's last records isn't told either, if the loss is at a lower offset than the first of them.

## Outcome

From level 3 the leap is made at the loss itself, and a read of a wide file's last records fails for a loss in any lease beside its first record's. A leap from an earlier level stays where it is. See [seals that never change](../seals-that-never-change.md#losses-as-ranges).

A read by number now answers for a loss if it has the last record before it, and fails with `Lost` as it opens unless it will come to a leap (`numbered/hidden_losses.rs`). That covers an early leap, and the late leap of a seal that proves short.
We had rejected this because it stops a reader that goes on by bare numbers again. But that stop is true, and `--allow-gaps` passes it. A cursor, and the number that `Leapt` gives, aren't stopped again.
Stopping at the loss itself lost: no number is free there, so the way on would have skipped a good record.

A consumer isn't checked, since it comes to every leap from its place, but moving it to such a number fails. **A Kafka client that seeks there by itself is still not told.** Its fetch is the same as that of a group which was told, moved on and reconnected, and Kafka can't allow gaps, so a stop would force that group to skip good records. [Kafka tells it nothing either](../compacted-topics.md#what-no-request-can-tell).

The tests are `a_read_from_a_number_between_a_leap_and_its_loss_is_told` and `a_read_by_number_that_crosses_a_seal_which_has_proved_short…`.
