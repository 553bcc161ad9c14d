# W763: ListOffsets gave a moved file's end

**Found by** an independent test of the clients and connectors.

**How it showed.** For up to a second after `mv` had returned, it gave 7 for a topic of 20 records.

**Cause.** It used the gateway's cache of names.

**Fix.** Each request looks its topics up at the leader.

**Cost.** One more call to the leader for each topic of a request.

**Test.** `the_end_is_the_new_files_as_soon_as_a_move_has_returned`.
