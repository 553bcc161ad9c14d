# L5: The guide's syslog-ng configuration dropped whole batches

## How it showed

A log of 2,000 lines of 128 KB was shipped with the configuration in the gateway's guide, and none was stored. Also, the last piece of a line of over 1 MiB was stored as a record.

## Cause

The configuration limited a batch to 1,000 lines but not in bytes, so a backlog of long lines passed `--max-body`. The gateway answered 413, which the configuration mapped to `drop`.
syslog-ng cuts a line at `log-msg-size`, and the last piece looks like any other line.

## Fix

The configuration limits a batch to 8 MiB, and retries for ever on 413, and on a proxy's 408 and 504. It keeps a line that is too long for a record in a local file, so that no
batch gets 413 for holding only such lines. `log-msg-size` is 128 MiB. It is the only configuration of a shipper that the guides print.

## Test

```sh
python -m pytest testing/interop -k syslog_ng
```

The tests take the configuration from the guide, and ship records of 256 KiB, and lines of up to 80 MiB.

## Cost

syslog-ng measures each line, and may hold a line of up to 128 MiB in memory. That was not measured.

## What is left

syslog-ng still cuts a line of over 128 MiB, and the gateway can't tell its last piece from a line. The guide says so.

## Review

An independent review ran the four newer cases with the guide's old configuration, and all four failed. With the present one they pass.
