# L400: a restore stayed at the backup's level

- **Found by** an independent test of the operator's tools.
- **How it showed.** A cluster was backed up at 0.1.0 and finalized, and every server got a new address. After `accept-loss` it was at level 0, so nothing was suspended. A revoked token read, and a lifted retention rule deleted 173 of 230 records.
- **Cause.** The leader asked only the addresses in the backup for their levels.
- **Fix.** It also asks each process that tries to register during the alarm.
- **Cost.** One call for each such process, while the catalog is below the newest level.
- **Test.** `accepting_a_loss_takes_the_level_of_servers_at_addresses_that_the_catalog_lacks`.

## What is left

If no server at all is running at `accept-loss --without-silent`, nothing shows the level, and the operator must finalize again. See [L401](L401-level-0-suspends-nothing.md).
