# L215: A gateway that was cut off undid answered commits

**Found by** an independent test of Kafka's port.

**How it showed.** Offsets went back from 900,000 to about 30 when a cut healed.

**Cause.** The catalog fenced the old commit, and the gateway tried it again under its new tenure in the registry.

**Fix.** Every request about a group keeps the tenure that it arrived in, and gets `NOT_COORDINATOR` once that has ended. That alone left 5 of 12 groups going back on real processes, since a commit can also reach the gateway after the cut has healed. So a connection from before a lapse is closed if it sends a commit without a generation. Both rules cover deletions too. They don't cover the second in which two gateways both claim a group while one is being added.

**Cost.** A request that spans a lapse is retried by its client, and a client outside a group connects again after one.

**Test.** `a_commit_that_waited_while_its_gateway_was_cut_off_undoes_no_later_one`.
