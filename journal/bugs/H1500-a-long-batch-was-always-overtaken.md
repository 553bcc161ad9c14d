# H1500: A long batch got 503 at every try if another shipper shared its address

- **Found by** an independent test of [the fences](../fencing-relayed-requests.md). No release had it.
- **How it showed.** Two shippers at one address used two gateways, with no fault. One sent a line every 1.3 s. The other's batch of 10 MB took 4 s to append, got 503 in six tries of six, and left some of its records each time. Release 0.4.0 gave 200.
- **Cause.** An overtaken request was dated afresh only if it was under a second old, and the time that it spent waiting its turn counted.
- **Fix.** A request doesn't age while its primary answers its gateway at least once a second. A cut, a pause or a hang-up still ends one that is overtaken.
- **Test.** `a_long_batch_is_stored_though_a_sender_that_looks_alike_uses_another_gateway_meanwhile`.
- **Cost.** If a client gives up on such a batch and its gateway doesn't see the hang-up, the rest can be stored after the client's later batches. That took giving up within a second before.
