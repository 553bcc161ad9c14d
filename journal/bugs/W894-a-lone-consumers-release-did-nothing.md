# W894: Releasing a lone consumer's batch did nothing

**Found by** an independent test of the clients.

**How it showed.** A loop released a batch and went on. Its next commit covered that batch, which never came again.

**Cause.** `release` only gave up a claim, and only a pool's batches have one.

**Fix.** Before its next batch, the consumer goes back to the first released one that the cluster doesn't have as committed. The records in its receipts go back too. Committing a later batch that was already given out still covers the released one, as `commit` says.

**Cost.** One query and a new reader for each release.

**Test.** `a_lone_consumers_released_batch_comes_again_unless_it_is_committed`.
