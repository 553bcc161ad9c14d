# H1430: A leader that couldn't keep up kept leading

- **Found by** an independent test of the cluster at its limits.
- **How it showed.** A leader that ran for 23% of the time, under a load that needed 90% of a core, stayed. A rack's death then kept appends below half their rate for 8 to 30 s, until an accidental election. In one run the leader lost its quorum and was elected again 0.6 s later.
- **Cause.** It handed over only below a fifth of one core, whatever its work needed, and it looked only once in 25 s. Nothing kept it from standing again.
- **Fix.** A leader that has been late for 1.5 s hands over to a member that can get half as much CPU again. A member that was late when its term ended lets the others stand first. [The decision](../starved-leader.md#keeping-up-and-not-a-fifth-of-a-core) has the details.
- **Under load.** With 10,000 clients, another member led after 2.7 to 3.4 s, against 8.4 to 17.1 s in 0.4.0. [Those runs](../cost-of-the-0.5.0-fixes.md#a-slow-leader-and-a-racks-death) didn't measure the rate of appends.
- **Cost.** While a leader is late, each follower in turn computes on up to four cores for 0.4 s. That is once in 20 s if the lateness is steady, and up to once in about 4 s if it comes and goes. Load can now move the lead to a member with clearly more CPU, though never back. An election that only the slow member can win takes about 1.5 s longer.
- **Test.** `a_leader_with_a_half_or_a_quarter_of_the_cpu_that_it_needs_hands_over_within_five_seconds` and `a_member_that_left_for_slowness_does_not_win_the_next_election` failed on the old code.
