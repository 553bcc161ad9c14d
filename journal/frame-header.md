# The frame's header

**Chosen:** one fixed header of 48 bytes, where it was 36. It has room for a position, a pack of up to 4,096 records, a codec, keys and headers, payloads of up to
4 MiB, and a pad with a payload. Until those are built, each new field has one lawful value. [The format](../docs/reference/chunk-format.md#frames) has the layout.
The word that was kept for a position has since gone to [a keyed tag](bugs/W22-a-frame-hidden-in-a-record.md).

**The problem.** The disk's format was changing anyway, and two more changes were planned: one order for every file, and packed, compressed records. Each would have made
every stored chunk unreadable again. But a small record pays for every byte of the header. A lone record of 100 bytes now takes 148 bytes where it took 136, and one of 1 KiB takes 1.1% more.

## The options

These were reasoned about, and only the last was built.

| Option | Bytes | Why not |
|---|---|---|
| Only a resent record has the look-back bound, after its header | 40, or 48 | A header would have two lengths. The store, the secondaries and the readers all rely on a payload starting at a fixed place, and a record's size would change when it is resent |
| The bound is a chunk's index, since a look-back begins at the start of a chunk anyway | 44 | A reader also compares the exact bound with what it has already read, which spares it most look-backs |
| The count shares a word with a sequence of 52 bits, and the size before compression is left to zstd's own header | 44 | This was our first design. But `stat` is to give a file's bytes as they were appended, open chunks included. Chunkservers never look inside a payload, and a seal after a restart has nothing but the frames to go on, so that size must be in the header |
| **One word for the kind, the flags, both sizes and the count** | **48** | |

The header gives the records' size *as appended*, and not the size after decompression, which also counts each record's length field. The first is the one that
a server can't work out. It bounds the second, given the count, so a reader can still refuse a decompression bomb before it allocates anything. Both are a writer's claim, so
quotas must go on counting stored bytes.

## A pad's payload

A pad is to carry a sparse index from positions to offsets, and a list of the chunk's writers, which [makes a look-back cheap](limiting-look-backs.md). Its length and checksum fields are a record's,
so the header needs nothing more. Two things follow for whoever builds it:

- A reader knows a chunk's length, but not where its pad starts. So the payload must end with its own length, and *every* pad must then have one. If a bare pad stayed lawful, a
  reader would have to guess which kind it had, from bytes that include ids chosen by writers.
- The primary must keep room in the chunk for the payload as it grows, as it does now for the bare pad.
