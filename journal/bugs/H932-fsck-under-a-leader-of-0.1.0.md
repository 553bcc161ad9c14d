# H932: `fsck` failed while the leader ran 0.1.0

An independent check of the promises found it. `fsck` exited 1 with "this node doesn't answer method 790".

## Cause and fix

Before it checked the trash, `fsck` asked for the cluster's level with a request that 0.1.0 lacks. It now goes by the level that the leader's earlier replies have announced, at no cost.

## Test

The probe `mixed_releases` in `testing/promises/check` fails without the fix, with 0.1.0 as `--previous`.
