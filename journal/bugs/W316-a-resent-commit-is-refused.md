# W316: A resent commit was told that its batch had gone to another worker

## How it showed

An independent test of whole-system histories lost the answer to a pool's commit over HTTP. The resend got 409, though the first try had committed the batch. A worker that believed it and dropped its output would lose those records.

## Cause

The catalog kept nothing for a finished range, and answered `ClaimLapsed` for any range below one that had changed hands, where it only didn't know. A native `Batch` remembers its own doubt, but a gateway keeps nothing between requests. A lone consumer had the same fault: its resend got `Fenced` once another had opened the name.

## Fix

At level 2 a pool remembers the last claim of its latest 256 ranges that changed hands, and a lone consumer how far its last 8 committing epochs had got. Beyond that the answer is `CommitterForgotten`, which is 410 over HTTP and `Unknown` from a `Batch`. A seek, a removal, or turning a pool into a lone consumer still gives `Fenced` to any older receipt.

## Test

`a_resent_commit_is_never_told_that_its_batch_went_to_another_worker` got `ClaimLapsed` without the fix. `a_lone_consumers_resent_commit_is_confirmed_after_another_has_taken_its_name` has the twin. The model keeps one takeover, so that it also forgets some.

## Cost

Two fields at level 2. A pool counts as up to 32 more names against its quota, and remembers fewer ranges at that quota.
