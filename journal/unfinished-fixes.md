# Unfinished fixes

These commits are in the history, and were taken out again or never applied. Cherry-pick them to go on.

| Commits | Have | Lack |
|---|---|---|
| 68f02295, e160a448, dc365d0d | Level 2, a rolling upgrade from each release, and seeds that begin at level 1 | 18 tests fail, as below |
| 0dfd2407 | The steps that make 0.2.0's stored cluster | `append_twice` times out, probably because it doesn't look in a separate log |
| 170ae57e | Jobs and streams by file id, and X30 | X30 needs level 2. A reader can still be first to take an ownerless consumer, and an owner can commit past the end |
| 19aef322 | L201 to L205, and part of L200 | L201, L203 and L204 need level 2. No test was seen to fail without its fix |
| d800b86f, 345ba7e7 | W306, W308, W310, W314, L215, and parts of L214, W307 and W309 | A full run of the suite. They need no new format |
| 46435605 | L209 | It has never been run |
| fc1bfa06 | The rule for L208 and W300, and part of W301 | 25 tests fail, and one never ends |

## What failed with level 2

- Seeds found appends that never got an answer, and the rolling upgrade from 0.2.0 got "this server doesn't hold that lease" for 20 s.
  Each failing seed that was looked at began at level 1. The cause isn't traced.
- Six Python tests timed out. They write the wire format themselves, and `testing/interop/wire.py` names level 1, as does `testing/blackbox/probes.py`.
- The new request `Supports` has no flood in the lab, and two tests of floods failed.
- Three stories, two tests of consensus and the scenario `restart_with_open_chunks` failed, and aren't traced. The extra request changes every simulated
  run's timing, so some of these may be older bugs.
