# X50: A token that was revoked while the leader's clock was slow kept appending

## How it showed

An independent test revoked a token while the leader's clock was slow. The token went on appending.

## Cause

Chunkservers hear of a revocation for 15 minutes by the time of day. Once the clock was put right the revocation seemed old, while a file token from before the step had yet to expire.

## Fix

Tokens go by the cluster's time of day, which a slow leader doesn't move (W390). Whenever that time does go back, the leader replaces the signing key. That also ends the file tokens that were issued while the clock was ahead. A leader that stops within a quarter of a second of the step may leave the old key.

## Test

`a_revocation_holds_when_clocks_that_were_slow_are_put_right` failed without the fix.

## Cost

After a step back, every client fetches new file tokens.
