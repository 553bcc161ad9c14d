# L218: Under `--compression none`, numbered batches left out records of over 256 KiB

## How it showed

An independent test of the clients found it. A line of 300,000 bytes got 422, or 503 for ever if it was alone.

## Cause

A claim without packs means level 0's limit to every sender, and a gateway that didn't compress always claimed so.

## Fix

Once the cluster has packs, a batch with such a record is claimed with them. Senders of 0.2.0 read that claim in the same way, so it needs no new format.

## Cost

Those batches are compressed, whatever the gateway's setting.

## Test

`test_a_gateway_that_doesnt_compress_takes_large_records_in_numbered_batches` in `testing/interop/test_packs.py`.
