# A leader that is starved of CPU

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
