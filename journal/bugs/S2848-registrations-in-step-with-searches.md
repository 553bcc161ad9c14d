# Seed 2848: registrations never reached two of three live coordinators

**Found by** the simulator.

**How it showed.** After a power cut from which coordinators 0 and 2 of five never returned, the other three elected no leader. The run failed with "a writer is still busy".

**Cause.** A restarted coordinator goes on without the silent ones only after a chunkserver has reported to it (S18). A server that doesn't know of the newest level alternates
a search for the leader with a registration. The two share one rotation of the members, and each runs out of time at a silent member. So every search tried 3, 4 and 0, and every registration 1 and 2.

**Fix.** A search that has failed three times on the same members gives its turns back, so the next call tries those. Until then nothing changes, and the fix draws no random number.

**Cost.** In this case the election comes about 7 s later than if the first registration had reached every member.

**Tests.** Seed 2848, and `registrations_between_failed_searches_reach_every_member_whichever_are_silent`.
