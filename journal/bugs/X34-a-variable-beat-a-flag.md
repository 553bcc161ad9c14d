# X34: `TALLYFS_TOKEN` beat an explicit `--token-file`

## How it showed

An independent test that followed the manual found it. A command ran with an administrator's token though it named a reader's.

## Cause

A token came before a token's file, wherever each was given.

## Fix

The flag overrides the variable.

## Cost

None.

## Test

`test_a_token_file_on_the_command_line_overrides_the_variable` in `testing/interop/test_false_successes.py`.
