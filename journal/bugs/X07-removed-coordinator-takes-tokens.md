# X7: A removed coordinator still served a revoked token

## How it showed

Five seconds after a revocation, a coordinator that had been removed, and left running, answered that token on `/`, `/metrics` and `/api/files`, and listed a directory that had been made since.

## Cause

A coordinator checked a token over HTTP against its own catalog, which was frozen, and then asked the leader in its own name.

## Fix

On every route that takes a token, a coordinator answers 503 with the reason unless its own health is good. It then has the leader check the token, so a follower that is merely behind takes no revoked token either.
`/api/files` is asked in the token's name. `/health` still tells anyone why a member is unhealthy, and `monitor.pem` still gets its metrics and its page.

## Test

```sh
python -m pytest testing/interop -k 'was_removed or out_of_touch'
```

## Cost

Each HTTP request with a token costs a call to the leader. While there is no leader, a token gets neither the status page nor metrics from a coordinator.

## Review

An independent review ran the tests above, and read how each route checks a token. It found no fault, and ran no new attack.
