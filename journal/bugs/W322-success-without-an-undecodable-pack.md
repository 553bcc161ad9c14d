# W322: Scans, Spark and `cat` succeeded without a pack that couldn't be decoded

## How it showed

A review of the journal and the code found it. The only sign was a line on stderr, which for Spark is an executor's.

## Cause

[The design](../reading-packs-and-numbers.md#a-pack-that-cant-be-decoded) chose a warning, so that no writer could block its file's readers.

## Fix

They give every other record, and then fail, as the gateway did already. So do Python's `read` and `consume`. `allow_repeats`, or `--allow-gaps` for `consume`, accepts the gap.

## Cost

A faulty writer fails each job that covers its pack, until that is given the option.

## Test

The tests of "such a pack" in `testing/interop/test_packs.py`.
