# H306: A dead worker's batch never reached an HTTP worker that used `wait`

## How it showed

In an independent test of whole-system histories, a worker polled an idle pool with `wait=5`, and after 130 s still lacked a dead worker's batch.

## Cause

A request's last long poll ended just after the gateway had dropped it, and took the lapsed batch for 30 s. The gateway's release had come earlier, and been refused. The next lapse fell at the same phase.

## Fix

A poll that has waited claims nothing, and its worker asks again. The leader also remembers the last 1,024 releases, so a claim that its release overtook lapses at once.

## Test

`a_dead_workers_batch_reaches_one_that_asks_as_a_gateway_does` failed without the fix.

## Cost

One more round trip for a batch that a worker had to wait for.
