# Fuzzing

**Chosen:** libFuzzer through `libfuzzer-sys`, on stable Rust with no sanitizer, and with coverage counters in our own crates only. Values are drawn
through serde, and bytes are valid ones with edits. [docs/internals/testing.md](../docs/internals/testing.md#fuzzing) describes the nine targets.

## The first runs

The machine was busy throughout (a load of 45 to 180 on 32 cores), and the fuzzers ran at the lowest priority. **They fell short of the 30 core-minutes each
that were planned**, and the time is spread over several commits, of both the code and the targets. The second column is the part since the catalog got its
limits on paths. Only the last few minutes were on code with relays. [The later runs](#the-later-runs) closed the gap.

| Target | CPU minutes | Since the limits | Executions | Lines reached, after 10 to 18 of those minutes |
|---|---|---|---|---|
| `messages` | 27.0 | 18.6 | 12,223,252 | `wire.rs` 68%, before it was taught the handshake's magic |
| `frames` | 27.8 | 19.3 | 20,698,733 | `frame.rs` 100%, `duplicates.rs` 88% |
| `text` | 27.3 | 18.9 | 2,225,706 | paths and authorizations 85%, certificates 78%, cursors 73%, units 75%, lines 100% |
| `catalog` | 26.9 | 19.1 | 274,816 | `catalog/` 89% |
| `store` | 26.6 | 18.4 | 1,627,254 | opening, verifying and replaying 83% |
| `raft_storage` | 31.5 | 26.0 | 5,484,164 | `storage/` 83%, the catalog's parts 97% |
| `requests` | 34.0 | 25.0 | 98,170 | the leader 84%, the chunkserver 84%, `rpc` 79% |
| `reader` | 28.3 | 19.8 | 97,999 | `client/src/read/` 85% |
| `gateway` | 29.4 | 20.6 | 838,905 | its handlers 88% |

Lines were counted by running each corpus under `-Cinstrument-coverage`. Executions include loading the corpus at each restart. `catalog`, `requests`
and `reader` were still finding new coverage at the end.

## The later runs

Each target then ran for 32 minutes at `6d43693`, with about 83% of a core, and for 7 more at `417e2a8`. That is about 33 core-minutes each, and 60 with the first runs. `store` failed after
25 minutes, and so ran for 8 more once that was fixed, and then for the 7. The two commits differ by renames, by that fix, and by one that has a seal ask for audits.

| | `messages` | `frames` | `text` | `catalog` | `store` | `raft_storage` | `requests` | `reader` | `gateway` |
|---|---|---|---|---|---|---|---|---|---|
| Executions, thousands | 16,623 | 25,030 | 1,977 | 316 | 2,474 | 6,265 | 101 | 87 | 974 |

## What they found

Nothing is open. The first came from `store`, and the others from `raft_storage`.

- **A journal entry with a right checksum and a position near 4 GiB overflowed in the replay**, which would have stopped the server at every start. Such an entry is now refused where it is decoded.
  Its input is in `testing/fuzz/regressions`.
- **A backup whose checksums are right could ask for up to 64 GiB.** The chunk table sizes an array by the disk numbers in its rows, and restoring took those on
  trust. Now disks must be numbered in sequence, and rows may name only those. Test: `a_snapshot_that_names_a_disk_that_never_registered_is_refused`.
- **A coordinator that had lost its log, but not its snapshot, led again in a term that it had used.** Its vote had gone with the log. openraft asserts
  against that only in a debug build, so it was the replay under `cargo test` that failed, and not the fuzzer, whose dependencies are built for release.
  Now the vote is raised to the snapshot's ballot. Test: `a_member_that_has_lost_its_log_knows_the_term_from_its_snapshot`.

## Would it have found the deep path?

In 15503e8, moves could build a path of any length, and 32 failovers then made a part too large for a snapshot. On a catalog that still had that bug, `catalog`
broke the invariant that every file has a valid path after about 4,900 executions and 15 s of CPU, from an empty corpus. That is the cause. It can't reach
the assertion itself, which takes more than its 100 steps.

That was one run, after several that missed it, of up to 22,000 executions each, and the target was changed with this bug in mind: it came to draw paths of
the greatest length, the first name of a known path, more renames, and shorter inputs.

## What was tried

- **Tracing comparisons**, as cargo-fuzz does. It took 62% of `catalog`'s time and 30% of `store`'s. It helps to guess magic numbers, which inputs that start
  out valid don't need. Dropped.
- **libFuzzer's entropic schedule**, its default. With 40,000 features, `requests` spent over 90% of a sample in libFuzzer's own bookkeeping, and fell to
  11 executions a second. It is off.
- **An empty catalog to start from.** After 20,000 executions no chunk had ever been trimmed or purged, and 80% of the lines were reached. It now starts from a
  catalog with a lease at each stage. What is left is mostly queries that no command makes, and limits such as 10,000 tokens.
- **A raw handshake.** The fuzzer never guessed the four bytes of magic. Only the report of lines showed that.
- **Deriving `Arbitrary`** wasn't tried: it would put a feature and a derive on every shipped type, and know nothing of which ids exist.
- **cargo-fuzz** wasn't needed. It would pass a few flags to every crate, where `cargo xtask fuzz` passes them to ours.
