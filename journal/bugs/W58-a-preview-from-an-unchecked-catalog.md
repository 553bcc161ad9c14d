# W58: A preview was answered from a catalog that no chunkserver had checked

## How it showed

Every coordinator restarted on an old image while the chunkservers were down. Readers were refused, but the preview of a retention rule was answered from the old catalog, which knew of none of the file's records.

## Cause

A preview says what a file holds, but didn't wait for the check of the history as a reader does ([W21](W21-false-end-with-three-servers-down.md)).

## Fix

It waits for that check.

## Test

    cargo test --workspace --test rolled_back_coordinators until_some_server

Its assertion about the preview failed before the fix.

## Cost

After every coordinator has restarted, a command that shows a preview needs a chunkserver to be up.

## What is left

A backup is still taken unchecked, since an operator needs one while the servers are down. Settings, tokens and the trash now wait ([W73](W73-changes-on-an-unchecked-history.md)). A backup doesn't replace a newer one.

## Review

An independent review read the change. It found no fault, and ran no new attack.

A second independent review asked for previews of a rule, a rename and a trim every 50 ms on old images, while none to six of the chunkservers returned one by one, with and without the coordinators restarting in turn. None was answered in any of the 14 runs.
