# L217: One odd log record lost its OTLP batch, and some logs were dropped with a success

## How it showed

Independent tests against public reports and specifications found it. A cut emoji or a Latin-1 key gave 400 for 500 records, `instrumentationLibraryLogs` gave 200 and stored nothing, and a request of 107 KB gave 413.

## Cause

Any record's error failed the request, which exporters don't retry. Unknown fields were ignored even where they held the logs. Each record's copy of its resource counted as part of the body.

## Fix

Every string is mended to U+FFFD. What still can't be decoded is counted in a partial success, and so is an unknown field that stands in place of a list. Older names and protobuf's spellings are understood. Only `--memory` bounds the copies, and failures are a `Status`.

## Cost

A small request can take as much of `--memory` as a large one. One whose copies exceed a token's share of that, which is 256 MiB by default, still gets 413.

## Test

`testing/interop/test_otlp.py`.

## What an independent test of the fix found

The Latin-1 keys "größe" and "grüße" were mended alike, and one value was lost under a plain 200. The later key now gets a number, such as `~2`. The test is `test_keys_that_are_mended_alike_keep_their_values`.

A `severityNumber` that was given by its name, as protobuf's JSON printers do, had its record rejected. The names are now understood. The test is `test_a_severity_number_may_be_given_by_its_name`.
