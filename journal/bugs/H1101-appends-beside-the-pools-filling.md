# H1101: A light load misses its p99 while a spinning disk fills its pool (open)

- **How it shows.** On a modelled spinning disk that takes 7 MB/s and [fills its pool of segments](../turns-on-a-spinning-disk.md) meanwhile, the p99 is 50.7 ms, where the target is 50.
- **Cause.** It hasn't been traced.
- **Test.** `a_light_load_has_the_pool_filled_beside_it` in `crates/store/tests/slow_spinning.rs` is marked, and keeps its limit.
