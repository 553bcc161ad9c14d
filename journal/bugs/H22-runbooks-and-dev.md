# H22: Two runbooks could not be followed, and `dev` never returned after `member remove`

## How it showed

With three of five coordinators lost, each `member forget --accept-loss` said to forget another first. The rolling upgrade's `curl` never succeeded at a secured gateway. `dev` waited for a removed coordinator.

## Cause

`member forget` refused before it recorded anything. The guide gave `curl` no authority to trust. `dev` waited for the number of coordinators that it had planned.

## Fix

The member is forgotten first, and the last such command accepts the loss for all the forgotten members. The guide gives `--cacert` and a certified name. `dev` waits for no more coordinators than the cluster has.

## Test

```sh
python -m pytest testing/interop -k "forgotten_with_accept_loss or dev_comes_back"
cargo test --workspace --test simulated one_survivor_of_five
```

No test runs the guide's `curl`.

## Cost

None was found.

## Review

`member forget --accept-loss` exited 1 for all but the last member, though it had forgotten each. It now exits 0, and says that no loss is accepted yet and why. Its reply carries that reason.
With the old order of the two steps put back, `one_survivor_of_five…` fails. The guide's `curl` was not run.
