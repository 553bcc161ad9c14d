# L1501: A healthy gateway dropped a new batch with `acks=0`

- **Found by** an independent test of [the fences](../fencing-relayed-requests.md). No release had it, and no acknowledged record was lost.
- **How it showed.** The coordinators were down for 8 s. A quiet producer sent a record 4 s after the cluster was well again, and that was never stored. At level 3, a gateway's pause of 1.3 s was enough to drop what had waited.
- **Cause.** The batch was dated back to the outage, since its connection had been silent. No lease was that old, so it was dropped for being over a second old. Any other producer would have sent it again.
- **Fix.** Where no primary can vouch for such a batch, it is dropped only once it has waited at its gateway for 3 s, through a pause or otherwise. A primary still refuses one that has been overtaken.
- **Test.** `a_new_batch_that_awaits_no_answer_is_stored_after_an_outage_…` and `a_batch_that_awaits_no_answer_is_stored_after_a_pause_…`.
- **Cost.** One that a cut held before its gateway can be stored late if its file has a new lease, or the upgrade isn't finalized, as in 0.4.0. That is [W1304](W1304-a-batch-held-before-its-gateway.md).
