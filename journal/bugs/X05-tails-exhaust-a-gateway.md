# X5: One token's tails exhausted a gateway's memory

## How it showed

A token wrote one byte under each of a million writer ids, and then a resent record that looked back over them all. Each of its tails from there held about 180 MiB of the gateway, and it may have 128.

## Cause

Each reader has a table of writers, which a look-back may grow to two million entries. The gateway counted reads, and not their bytes.

## Fix

A client may be given a budget, to which each reader charges its table, and the table of each look-back, beyond the first MiB of each. The gateway gives each token's client that token's share of `--memory`.
When the share refuses, the read fails: with 503 before its first record, and with a cut connection after. No table is made smaller, so no repeat gets through.

## Test

```sh
python -m pytest testing/interop -k a_tail_holds
```

## Cost

A token's large tables take from the share that its appends use. With the default `--memory`, a token can't read through a gateway past a look-back over more than about 450,000 writers. Measuring a table visits about two entries for each frame read. The effect on speed was not measured.

## What is left

A table is charged after each batch of frames, so it can be briefly ahead of its charge by one doubling.

## Review

An independent review ran the tests above, and read where tables are charged, and where the charges are given back. It found no fault, and ran no new attack.
