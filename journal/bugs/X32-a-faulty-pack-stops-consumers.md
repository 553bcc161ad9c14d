# X32: One faulty pack stops a partition's Kafka consumers

**Found by** an independent reading of the journal.

**How it showed.** A writer that speaks the native protocol appends a pack that has a good checksum and can't be decoded. Each consumer gets `INVALID_RECORD` there until it is moved.

**Cause.** Primaries didn't decode packs, and a fetch can't both report a gap and pass it.

**Fix.** A primary decodes each pack with the readers' own code before it takes the append, at every level. An append that may expand to over 32 times its size, or to over 4 MiB, is decoded a pack at a time on other threads. There are four, of which one sender gets two, and only its own connection waits.

Passing the pack in silence was the first design, and [was a wrong answer](../kafka-port.md#a-consumer-stops-at-a-loss). Failing only a connection's first fetch would still stop a client that restarts at the error.

**Cost.** The primary copies, decompresses and walks each pack once. That wasn't measured. Consumers still stop at a pack that 0.2.0 stored.

**Test.** `test_one_writers_faulty_pack_stops_no_consumer`, and the test in `pack_checker.rs`.
