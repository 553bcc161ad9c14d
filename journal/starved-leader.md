# A leader that is starved of CPU

This describes the first rule. [The last section](#keeping-up-and-not-a-fifth-of-a-core) has the one that replaced it in 0.5.0.

What was chosen: a leader whose timers run late measures how much CPU time its process can get, by computing flat out for up to a second. If that is under
a fifth of a core, it has the other members do the same, and transfers leadership to one that gets over four times as much.
The code is [`starvation.rs`](../crates/consensus/src/starvation.rs).

The problem is that Raft keeps a leader for as long as its quorum answers. At 31 steps in each 100 ms, a simulated leader kept its term and answered five look-ups a second,
and [about one seed in several thousand](standing-faults-and-hostile-clients.md#fresh-seeds-and-one-that-failed) ran out of time in the liveness phase.

Only the last option was built. The others fail by reasoning.

| Sign of starvation | Verdict |
|---|---|
| Late timers, or slow answers | A flood of requests causes both, so a client could cause elections |
| The same, compared with the followers' | Followers are idle, and look well even when every machine has the same small quota. Leadership would go round for ever |
| The time that a fixed piece of work takes on each member | The leader's shares the CPU with its load, so a flood would still move it |
| The CPU time that the whole process gets while it wants more | Load can only raise it. Members with equal quotas measure the same |

[`starved_coordinators.rs`](../testing/sim/tests/stories/starved_coordinators.rs) has both sides. 2,000 look-ups through a starved leader now finish within the test's 120 s. Three members
that all get 7.5% of a core keep their leader through 90 s of look-ups, though it makes the comparison.

The first version transferred leadership only to a follower that had answered a heartbeat sent in the last 250 ms, as other transfers do. A starved leader reads replies later than that,
so in three seeds of 113,000 (2310326, 2902217 and 3108295) it passed over every successor for two minutes. A member's answer to the comparison now shows that it is up.

The cost is at most 250 ms of CPU time in each 25 s, and only on a leader whose timers are late. The simulator counts a step as 50 µs of CPU time for this, and for nothing else.
It doesn't see a member whose CPU is merely slow, or one that is short of memory.

## A starved front

Since clients call through a follower, a starved follower slows its own clients. `a_starved_follower_does_not_hold_up_look_ups` showed that once its seed picked that follower: 1,580 look-ups in 120 s,
and none slower than 100 ms, so the front never counted as silent. The story now always begins there.

| Option | Verdict |
|---|---|
| The follower measures its CPU as the leader does, and refuses to relay | Not built. Each client that picks it would wait out its patience of 1.5 s, and one that can reach no other member would get nothing |
| The client times its calls | Not built. A slow leader looks the same |
| The client times its routine checks, which the front answers by itself | Chosen. After four slow ones in a row it times another follower, and moves if that is four times as quick. The wait doubles after each comparison, so a crowd or a distant client makes few handshakes |

It hasn't been measured on real processes.

## Keeping up, and not a fifth of a core

A leader with 23% of its time stayed through a collapse ([H1430](bugs/H1430-a-slow-leader-kept-leading.md)). Now a leader is behind if a quarter of its probes in 1.5 s are 10 ms late. It then asks one follower at a time to compute
flat out for 0.4 s. If one gets half as much again as the leader has been using, both measure at once, twice, and a follower that wins both times takes over.

Only the chosen options were built. The others fail by reasoning.

| Option | Verdict |
|---|---|
| Drop the threshold, and go on measuring one core | A leader that is stopped half of the time on three cores gets over one core, and ties with every follower |
| Spin several tasks | Their threads may be waiting for the catalog's locks, so a flood would lower the leader's share and pass the lead round |
| Spin up to four threads of their own | Chosen. A leader that gets 2.7 cores or more never hands over, whatever it needs |
| Measure all followers at once | Those on one machine compete, and the whole quorum is slowed |
| An advantage below 1.5 | An idle member begins with a whole quota, which adds up to a quarter over four periods |
| Always wait 20 s after a search that found nobody | Starvation that began then would go unseen. The wait ends if the leader catches up, or its use of CPU falls by a third |
| Bar a slow member from the next election | It may have the only log that can win. So for a minute it stands only after 2.25 s with no leader. A transfer can still choose it, and it then hands over again |

A follower of 0.4.0 reports at most one core, so it takes over only from a leader with under two thirds of one.

These are single runs of an unoptimised build, with five coordinators on two cores. All but the first had no load.

| The fault | A new leader after |
|---|---|
| The leader runs for 23% of the time, under 100 light writers | 3.3 s |
| It runs for 50% of the time, twice | 3.3 and 2.3 s |
| It runs for 25% of the time | 2.3 s |
| The same, beside two followers of 0.4.0 | 2.7 s |
| It shares a core with eight busy loops | 2.2 s |
| All run for 50% of the time, for 25 s | No election |
| All share their cores with 16 busy loops, for 30 s | No election |

[Under 10,000 clients](cost-of-the-0.5.0-fixes.md#a-slow-leader-and-a-racks-death), a release build had a new leader after 2.7 to 3.4 s, and 0.4.0 after 8.4 to 17.1 s. Those runs didn't measure the rate of appends.
