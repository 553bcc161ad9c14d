# W321: After one lost disk, a reader that resumed by offset repeated a record

## How it showed

In an independent test of whole-system histories, `cat` gave a record from a provisional seal, whose one holder was then wiped. `cat --from LAST+1` gave the resent copy, and exited with 0.

## Cause

A bare offset can't say which records its reader had, and the offsets that a second seal cut looked like any other gap.

## Fix

At level 2 the catalog keeps those offsets. A reader that starts just after one takes it for the last that was delivered, and stops with `MayRepeat` at a resend whose first copy may have been there. It can't drop the right records, since no disk has the frames any more. A cursor can.

The find suggested that bounded reads wait for the seal to be final. Then a cluster with one server left couldn't be read, though that has every acknowledged record.

## Test

`a_reader_that_resumes_after_a_record_which_a_second_seal_cut_is_told_of_the_repeat` got the record again without the fix.

## Cost

A range in the file's entry for each such seal, and a field in layouts.

## The first script

The finder's script took the new error, that a record may be a repeat, for a failed set-up. A later independent test corrected it. The corrected form passes with the fix, and fails on 0.2.0.
