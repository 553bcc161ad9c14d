# H931: A gateway of 0.2.0 refused an upgraded gateway's receipts

An independent test of [W790](W790-a-consumer-repeats-after-a-trim.md)'s fix found it, in a rolling upgrade. Every commit at the old gateway got 400.

## Cause and fix

That fix put a list of records in each receipt, at every level. The list is now left out until the upgrade is finalized. That costs nothing, since the catalog keeps no list before then.

## Test

The story `a_receipt_has_the_form_that_0_2_0_parses_until_the_upgrade_is_finalized` fails without the fix.
