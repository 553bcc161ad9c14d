# H895: A reader panicked once its first tokio runtime had ended

**Found by** an independent test of the clients.

**How it showed.** A blocking wrapper made a runtime for each call of `next`, and panicked with "called after complete".

**Cause.** A reader's stages keep tasks and timers between calls, and those end with their runtime.

**Fix.** A reader that finds itself on another runtime builds its stages again from its cursor, as it does at an amendment. Restarting each task would have left the timers. Three twins were found by reading, and have no test: polling a vanished `Task` panicked, the refresh of the coordinators' members never started again, and nor did a file token's renewal.

**Cost.** A reader loses its read-ahead at each change of runtime. A pool's batch isn't renewed once its runtime has ended, so after 30 s its commit may give `ClaimLapsed`.

**Test.** `a_reader_and_a_consumer_outlive_each_runtime_that_uses_them`.
