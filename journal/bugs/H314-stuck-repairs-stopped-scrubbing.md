# H314: stuck repairs stopped all scrubbing

**Found by** an independent test of space and repair.

**How it showed.** With 24,000 chunks that had no server to go to, nothing was scrubbed.

**Cause.** Scrubbing, and each lower priority, waited while a queue had any chunk. A cycle takes out 512, and each scan put them back.

**Fix.** A queue holds up nothing if the last pass over it found chunks that are stuck, and none that started a job or waited for a disk or for budget.

**Cost.** If a few chunks can be copied among many that can't, lower priorities may use the budget until a pass reaches them.

**Test.** `chunks_that_have_nowhere_to_go_do_not_stop_scrubbing`, in `testing/sim/tests/stories/space.rs`.
