# W1301: A batch that its sender had given up on was stored after later ones

- **Found by** independent tests of the known bugs and of the clients.
- **How it showed.** A producer without idempotence, or a shipper without numbers, got `a b c b d`. One cut, pause, slow link or kill was enough. A numbered batch did the same after a pause of ten minutes.
- **Cause.** Nothing fenced an append. A request's deadline counted from when its gateway read it, and only the gateway checked it.
- **Fix.** [Each has a date, a deadline and a sender](../fencing-relayed-requests.md), which the primary checks from level 4.
- **Why no seed found it.** The simulated network dropped what was in flight when a connection without linger closed, and what had arrived before a reset. It now delivers both. And the simulator's producers never went on after giving up. They do now.
- **Test.** The stories in `late_requests.rs` with their mutants, and `test_a_batch_that_waited_at_a_paused_gateway_…` for HTTP.
- **Cost.** See the design.
