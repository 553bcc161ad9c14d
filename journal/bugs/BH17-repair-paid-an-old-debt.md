# BH17: Repair stood still after its limit had been lowered and raised

**Found by** a test of the operator's tools, in which repair copied nothing for 12 s after its limit went from 1 B/s to 1 MB/s.

**Cause.** A budget's debt was kept in bytes. A scrub that a high limit had just allowed left a debt of a fraction of a second, which became many seconds at the new limit. The unit test shows that mechanism. The first run wasn't repeated.

**Fix.** When the limit falls, a debt shrinks with it, so that it ends when it would have.

**Cost.** Work that began under the old limit isn't made up for under the new one.

**Test.** `work_that_was_allowed_just_before_the_limit_fell…`, which fails without the fix.
