# H740: A server with a slow disk fenced its leases after a long pause

**Found by** a review of the journal, which had the fix but hadn't run it against the stories of pauses.

**Cause.** A failure detector's timeout follows its recent slow replies. That memory went on decaying while the detector's own process was paused, so it resumed with too short a timeout.

**Fix.** A pause that comes while a reply is awaited doesn't count towards the decay.

**Cost.** A process that resumes takes as long to notice a failure as it would have before its pause.

**Test.** The last case of `the_timeout_follows_recent_replies_and_leaves_out_our_own_pauses`.
