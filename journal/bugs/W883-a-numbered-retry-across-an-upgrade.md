# W883: A numbered batch with an oversized line was stored again after its gateway's upgrade

**Found by** an independent test of the clients and connectors.

**How it showed.** The batch went to a gateway of 0.2.0, and its retry to a new one. Its other records were appended twice.

**Cause.** Release 0.2.0 names a batch by a hash of all its records. The gateway had since come to drop the oversized ones first.

**Fix.** It hashes them all again.

**Cost.** An oversized record stays in memory until its batch is answered.

**Test.** `test_a_numbered_batch_with_an_oversized_line_is_recognised_after_its_gateways_upgrade`.
