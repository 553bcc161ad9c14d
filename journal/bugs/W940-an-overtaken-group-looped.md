# W940: A Kafka group that a trim had overtaken was reset at every start

**Found by** an independent test of the clients and connectors.

**How it showed.** A trim of a wide file overtook a group on `earliest`. It got `OFFSET_OUT_OF_RANGE`, was reset, read on and committed. At each later start among the gaps it got the error again, and read its committed records again.

**Cause.** The fix of [W881](W881-kafka-missed-what-a-trim-left.md) refuses a fetch from the offset of an overtaken group. Only a commit that takes a new epoch ends that state, and only one that went back took one.

**Fix.** Once a reader has been given an overtaken offset, the group's next commit of another offset takes a new epoch.
Ending the state at any commit would be simpler. But a member may commit records that it fetched before the trim, and stop, and its group would then never be told.

**Cost.** Fetching an offset in a trimmed file takes one more request. A member that is told while it runs, and has passed its old offset again by its next commit, is told once more if it restarts among the gaps. The group's gateway doesn't see its fetches.
A tool that fetches the group's offsets counts as a reader, so a group that commits after that, and then restarts, may not be told.

**Test.** `a_group_that_has_been_told_goes_on_from_its_next_commit`.

## The outcome

In 0.4.0 every offset below the log's start is out of range for everybody, so the fix and its cost are gone. See [trims that change no answer](../trims-that-change-no-answer.md).
