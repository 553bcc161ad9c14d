# H762: A gateway that was cut off kept librdkafka's producers

**Found by** an independent test of the clients and connectors.

**How it showed.** A producer stayed for over five minutes, and records expired, while another gateway was sound. With 0.2.0 it moved after 92 s.

**Cause.** A batch in doubt gets `REQUEST_TIMED_OUT`, which librdkafka retries without asking for metadata. A gateway hung up only once the leader had confirmed its withdrawal.

**Fix.** If a batch times out while the gateway is out of touch and knows another gateway, the connection's next batch closes it. Hanging up on everyone during a lapse would stop producers that get through while the coordinators are down, and on a secured cluster they couldn't log in again.

**Cost.** The producer still waits for one request's timeout, which is 30 s by default.

**Test.** `a_gateway_that_is_cut_off_hangs_up_on_a_producer_whose_batch_has_timed_out`.
