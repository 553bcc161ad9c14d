# Packs

**Chosen:** a writer puts its records in packs of up to 256 KiB, in Kafka's record encoding, and compresses each with zstd at level 1. A pack closes when it is full, after 20 ms, or as soon as somebody awaits it.
[The format](../docs/reference/chunk-format.md#packs) and [the rules for users](../docs/guide/client.md#packs) are in the docs.

## The problem

On real logs, Tallyfs took 5 to 22 times the space of Kafka with zstd. It compressed nothing, and added a header of 48 bytes to every line. Each record also cost a checksum, a tag and an entry in the primary's table, on three servers.

## The size of a pack

The logs are the first few thousand lines of three in github.com/elastic/examples (Apache-2.0). The pages are 121 WARC responses from a crawl of Python's and PostgreSQL's manuals. One more, of 2.6 MB, is over the limit of a record, and was refused.

| Sample | As appended | Stored, with packs of 64 KiB | Of 256 KiB | A model of Kafka, 16 KiB | 128 KiB |
|---|---|---|---|---|---|
| Apache | 575,624 | 96,109 (5.99 times) | 81,522 (7.06) | 121,805 | 86,933 |
| nginx | 401,222 | 37,112 (10.8) | 34,727 (11.6) | 45,321 | 38,703 |
| nginx, in JSON | 467,491 | 28,898 (16.2) | 25,749 (18.2) | 38,898 | 28,167 |
| Pages | 4,014,061 | not run | 633,133 (6.34) | 777,156 | 656,605 |

Ours are `stored_bytes` after `tallyfs append`. **Kafka itself wasn't run.** The model encodes its batches, and compresses them with zstd at level 3. Its default batch is 16 KiB, but a producer counts that by an estimate of the compressed size, so the second column allows for that.

The first guess was 64 KiB, which just missed the goal of six times on the Apache log. The price of 256 KiB is that a read of one record decompresses four times as much. Small chunks get smaller packs, so that they still fill.

## When a pack closes

Only a writer can pack, since it alone can resend the same bytes. So it has to hold records, and a fixed linger would add 20 ms to every lone append.

An ack is a future, so the writer knows when somebody is waiting: all of a pack's acks share one future, and its first poll closes the pack. With that rule alone, a gateway with a thousand small requests at once would make a thousand packs of one record.
So an awaited pack stays open while its writer has 16 frames unanswered, which is when it would only have waited in the queue.

`tallyfs append` awaits every ack to report failures, though nobody is waiting for them. So it sets an explicit linger, unless it has `--acks`.

## Bytes that don't compress

Giving zstd the main job's random records would cost a pass over each, and a copy into a pack. Instead the writer counts the different values among 512 sampled bytes. Random bytes have 221, give or take 5, and text has under 100.
A record of 8 KiB or more that fails this test goes in a plain frame, as it always did. The test misses random bytes that repeat, which stay uncompressed.

## Where the first design changed

- **A stamped resend was to keep its bound as a chunk index.** Decoding that needs the chunk size, which the store and `inspect` don't have. It keeps 26 significant bits instead, which is exact below 64 MiB, and finer than a chunk up to 4 PiB.
- **The digest was to hold the appended size.** It holds the bytes that packing saved. That is zero for every old chunk, so no old row or log entry needs another meaning. It costs each row 8 bytes, or 376 MB for 47 million chunks.
- **Retention was to count stored bytes.** Those include headers, so a file of short, unpacked records would have kept fewer than before. Each chunk counts for the smaller of its stored and its appended size.
- **A record was to be at most a quarter of its chunk.** That would have lowered the limit for chunks under 1 MiB, so it is never less than before.
- **Numbered batches (S23) can span the finalizing.** A retry that packed what the first sender hadn't, or that took a line over the old limit, would give other records the same sequence numbers. So the first claim says whether the part is packed, and the first part's claim sets the limit.
  A later zstd that compresses differently would break S23 in the same way during an upgrade. A test pins its output, and such a change needs a new level.

## What a record costs

These are CPU seconds for a million records of 100 bytes, cut from the Apache log, over three runs each. The machine was overloaded, and the old and the new weren't run alternately, so they are a rough guide, and no rate was measured.

| Interface | Before: client or gateway | Three servers | After: client or gateway | Three servers |
|---|---|---|---|---|
| `tallyfs append` | 1.84 to 1.90 | 1.87 to 2.12 | 0.64 to 0.69 | 0.50 to 0.55 |
| HTTP, in bodies of 1 MB | 0.87 to 1.06 | 1.82 to 2.32 | 0.88 to 0.93 | 0.93 to 1.03 |
| Python | not run | not run | 1.31 to 1.68 | 0.72 to 0.94 |

zstd is nearly half of what `append` now spends, and about a quarter of Python's. It runs on the appending thread. The next things to try are to compress a full pack on another thread, and to spare Python and the gateway a reading of the clock for each record.
`scripts/bench lines` keeps a future and a latency for each record, which costs its client 4 µs a record, so it can't show what writers that don't wait can reach.

The decoder's fuzzer ran 504,075 inputs in four minutes, and found nothing.
