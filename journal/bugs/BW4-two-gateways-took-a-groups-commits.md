# BW4: A group's old gateway could undo a commit that its new one had answered

**Found by** an independent reading of the journal.

**How it showed.** In a story, a gateway returned and answered a commit of 3. The group's previous gateway hadn't heard of that yet, took a delayed commit of 2, and stored it.

**Cause.** Gateways learn of each other only when they renew their registrations.

**Fix.** A gateway that has just registered opens and changes no offset for 3 s, unless the leader knows of no other. By then each other gateway has either heard of it or lapsed.

**Cost.** The first commits after a gateway starts, or after a lapse, wait for up to 3 s. Heartbeats and joins don't.

**Test.** `a_gateway_that_has_not_heard_of_its_successor_undoes_no_commit_of_that_one`.
