# H307: A pool's large batch got 429 for ever, and a removed file's commit 503

## How it showed

An independent test of the clients put pages of 600 KB after 100,000 short records. The pool's batch had 300 MB, and the gateway refused it each time. An independent test of the public interfaces committed a batch of a removed file, and got 503 each time.

## Cause

A range is sized by the file's average record and keeps its bounds, and the gateway held all of it in memory. `Removed` became 503 since a retry by path finds the new file, but a receipt names the old one.

## Fix

The gateway holds 8 MiB of a batch, and streams the rest. Shrinking the range instead would break the promise that a batch keeps its bounds. A receipt of a removed file gets 404. Native workers still hold a whole batch in memory.

## Test

`test_a_pools_batch_that_outgrows_the_gateways_memory_is_streamed` and `test_a_receipt_of_a_removed_file_gets_a_final_answer` fail on 1542b66d.

## Cost

The rest of such a batch is read twice, so that a newline, a trim or an undecodable pack is known before the status is sent. The gateway's `--timeout` limits a stall of that first pass, and not its length.

## What an independent test of the fix found

By HTTP/1.0, which nginx uses by default, a streamed batch got 505 each time, since it had no length by which to tell a broken reply. The first pass now counts the bytes, and every batch has a `Content-Length`.
The cost is that the rest is also formatted twice. The test is `test_a_pools_large_batch_has_a_length_so_that_http_1_0_can_get_it`.
