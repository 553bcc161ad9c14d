# BH10: Idle partitions held up their token's commits and look-ups

**Found by** an independent reading of the journal.

**How it showed.** In a story with 6,144 idle feeds, a look-up took 8.2 s.

**Cause.** Each feed keeps a long poll with the leader, and about 4,000 fill a connection's window for replies.

**Fix.** A token's feeds are spread over up to eight clients, with 2,048 each. A program that runs as many numbered followers on one client of its own still has the limit.

**Cost.** More connections, for a token with over 2,048 feeds.

**Test.** `the_readers_of_thousands_of_idle_partitions_hold_up_no_look_up`.
