# L203: Drained servers went on to take pieces

- **Found by** an independent test of upgrades and drains.
- **How it showed.** A chunk was unreadable once the drained racks were stopped.
- **Cause.** A job kept its targets, and the catalog took their receipts.
- **Fix.** At level 2 a complete chunk takes no new holder on a draining disk.
- **Cost.** The job is done again. A chunk whose listed holders are all down adopts a replica on a draining disk only once one is forgotten, or the drain is ended.
- **Test.** `a_job_that_ends_after_its_target_was_drained_is_refused`.
