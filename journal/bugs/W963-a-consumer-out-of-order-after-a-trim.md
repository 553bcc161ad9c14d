# W963: A consumer gives a writer's records out of order after a trim

- **Found by** an independent test of clients' histories. It is open, and 0.2.0 has it too.
- **How it shows.** A failover stores some records twice, with the first copies on both sides of a chunk's end. `trim --before` drops the first of those chunks. A new consumer then gives 41 42 43 44 39 40 with no error, where `cat` stops with `OutOfOrder`.
- **Cause.** Consumers read with repeats allowed, so `classify` gives an unlisted resend without asking whether a later record of its writer has been given. And a trim to a named offset may cut among first copies, which retention avoids.
- **Options.** A lone consumer could stop as `cat` does, until it is run with `--allow-gaps`. That needs an error of its own, and the simulator's checker forbids such a stop today. Or a trim to an offset could refrain from such a cut. Neither has been tried.
- **Test.** `a_lone_consumer_keeps_a_writers_order_though_a_trim_cuts_among_first_copies` is marked.
