# X32: One faulty pack stops a partition's Kafka consumers

**Found by** an independent reading of the journal.

**How it showed.** A writer that speaks the native protocol appends a pack that has a good checksum and can't be decoded. Each consumer gets `INVALID_RECORD` there until it is moved.

**Cause.** Primaries don't decode packs, and a fetch can't both report a gap and pass it.

**Fix.** None yet. Passing the pack in silence was the first design, and [was a wrong answer](../kafka-port.md#a-consumer-stops-at-a-loss). Failing only a connection's first fetch would still stop a client that restarts at the error.
A fix must have primaries decode each pack before they take it, which puts decompression of up to 16 MiB on the append path.

**Test.** `test_one_writers_faulty_pack_stops_no_consumer` is marked.
