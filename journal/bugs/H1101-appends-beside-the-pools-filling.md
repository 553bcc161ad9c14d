# H1101: A light load missed its p99 while a spinning disk filled its pool

- **How it showed.** On a modelled spinning disk that took 7 MB/s and [filled its pool of segments](../turns-on-a-spinning-disk.md) meanwhile, the p99 was 50.7 ms, where the target is 50.
- **Cause.** The filling wrote 256 KiB in every turn, so every group had to seek, and an append waited for 17 + 10 + 17 ms. A sync in the same turn added 8 more.
- **Fix.** Beside appends it writes 768 KiB at a time, and [waits for a quick group](../births.md#choosing-a-turn) as other short calls do. The p99 is 39 ms.
- **Test.** `a_light_load_has_the_pool_filled_beside_it` in `crates/store/tests/slow_spinning.rs`, with its limit unchanged.
