# W326: OTLP's JSON changed one double in nine

## How it showed

Three independent tests found it. 449.49106478873813 was stored as 449.4910647887382.

## Cause

serde_json parses floats exactly only with its feature `float_roundtrip`.

## Fix

The workspace turns that feature on.

## Cost

Doubles in JSON take longer to parse. It wasn't measured.

## Test

`test_doubles_in_json_are_stored_exactly` in `testing/interop/test_otlp.py`.
