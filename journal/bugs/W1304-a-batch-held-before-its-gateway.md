# W1304: A request that is held up before it reaches its gateway can act after later ones

- **Found by** reasoning about [W1301](W1301-a-late-batch.md).
- **How it shows.** A proxy, or a cut between only the client and its gateway, holds a batch that has no number. The client goes on through another gateway, and the file reads `a b c b`.
- **Cause.** The gateway has seen no fault, and dates the request when it arrives.
- **Fix.** [None is possible](../fencing-relayed-requests.md#what-has-no-fix). That page also lists the narrower cases that are left.
- **Test.** `a_batch_that_was_held_up_before_it_reached_its_gateway_…` is expected to fail.
