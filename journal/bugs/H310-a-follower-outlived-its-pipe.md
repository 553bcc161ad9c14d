# H310: `tail -f` outlived its pipe

## How it showed

An independent test that followed the manual found it. `tail -f | head -1` never ended on a quiet file.

## Cause

Without a cursor file, it noticed a closed stdout only at its next write.

## Fix

`cat` and `tail` poll stdout ten times a second while they wait.

## Cost

An idle follower wakes that often.

## Test

`test_a_follower_of_a_quiet_file_ends_when_its_reader_leaves` in `testing/interop/test_stdout.py`.
