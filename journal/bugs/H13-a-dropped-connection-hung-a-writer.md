# H13: A writer hung when its lease moved to the connection for floods

## How it showed

A quiet writer shared a lease with a flood. The lease was over a minute old when it moved to the connection for floods, and the quiet writer's next record was
never acknowledged, even after the lease had ended.

## Cause

The pool had let go of the old connection, so the lease's sender dropped the last handle on it. A request for the commit mark was still unanswered there.
Dropping a connection discarded the callbacks of such requests without running them, so the writer waited for that reply for ever.

## Fix

When the last handle is dropped, the connection's own task closes it, which fails every call that is still waiting. The writer then asks again.

## Test

`cargo test -p tallyfs-client --test appends connection_for_floods`.

## Cost

Speed was not measured. No format changed.

## Review

An independent review read the fix, and ran the tests of `appends`. It found no fault.
