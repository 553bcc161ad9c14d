# Followers as fronts

## The choice

A client sends its calls to one follower, which relays them. It closes the connection after 10 idle seconds. A crowd of consumers shares log entries.

## The problem

In [the run at full size](where-the-time-went-before-guides.md) the leader held a descriptor for each client, and refused any beyond 13,125. Each client asked it for the members every 5 s.
When the leader died, every client searched the other four for its successor, which made 8,000 handshakes a second and stalls of 4.6 s.

## How it works, and why

- **No message is new.** A client's first call is plain. A follower refuses it and names the leader, and the client sends it again as `Relayed` on the same connection. That costs a round trip where it used to cost a handshake, and 0.3.0's coordinators understand it.
- **The leader doesn't refuse clients,** as the design had it. A client may know only the leader's address, and a lone command would pay for a second handshake. The client leaves 100 ms later, once a follower has answered it.
- **A client pings its own front,** which answers without the leader. So only a silent front sends it to other members. It stays for 1.5 s with one that has no leader, which outlasts an election.
- **A follower's refusal of a token isn't final,** since it may be behind. It names the leader that the client named, and the client takes that one call there. Rights over a file are always left to the leader, since a follower hears of a new file up to 100 ms late.
- **Equal reads share a call only if it is sent after they arrive** (W5). Long polls aren't shared, since one could wait for the poll under way and then be held itself.
- **The relay's limits had been sized for a rare path.** A token had 4 MiB at each follower, which is 2,048 long polls, 14 `Locate` calls or one `ListFiles`. Now only calls whose clients have hung up count against that. Each waiting call also had a timer of 20 ms, and now they share one.
- **An idle client isn't wholly silent.** One that has met no chunkserver still asks for the members every 5 s, since nobody else could tell it of their replacements. Any other asks every ten minutes.
- **One call opens a writer that has a token,** where it took three. It also names three chunkservers, so that the client can fall silent before its first record. A missing file and an unfinalized cluster still take the separate calls.
  It brings no offers, since a file that is only opened would get a lease, and an offer would be stale by the first record.
- **Clients' reads don't wait for a shared quorum round,** as the design had them do for 10 ms. Reads that overlap already share one, and a fixed wait would hold a client that calls in a loop to 100 calls a second.
- **The rule for crowds stays,** which the design deleted. A client with two slow handshakes waits before a third, and nothing else bounds them when every coordinator is behind.

## What was measured

The stories in `fronts.rs` count these, in simulated time, with five coordinators.

| | Result |
|---|---|
| Connections that 30 busy clients have to the leader | None |
| New connections after the leader's death | Only the new leader's own clients open one each. No call takes 1.5 s |
| A follower is paused, is cut off, or can't call the leader | No call takes 0.6, 2 and 3 s. Before, such a fault cost clients nothing |
| Connections that an idle writer has to coordinators | None |
| 300 consumers of one file each commit once in a second | At most 50 entries and one `Tail`, and no commit takes 100 ms |

On real processes, with 250 idle workers at a gateway, three kills of the leader each stalled its appends for 0.8 s. Nine kills had taken 2.5 to 3.6 s each.

`large/one-file` at a scale of 0.25 has 3,000 clients, 56 servers and three coordinators. This is one run of each build, and only the old one was fully optimised, so compare only the counts.

| While clients are sending | Before | After |
|---|---|---|
| The leader's most descriptors, of which about 150 aren't clients' | 1,862 | 155 |
| Its packets a second | 1,600 to 3,300 | 400 to 2,000 |
| A follower's most descriptors | 18 | 713 |

**The goal for 50,000 clients wasn't measured.** `large/crowd-12000` ran twice, with a lightly optimised build, before chunkservers guided their clients, and on four cores that other tests were using.
For the first 16 s of one run, 300 clients started each second. The leader held 77 to 81 descriptors while the followers rose to about 1,000 each, and it took 4,100 to 4,800 packets a second.
Then the cores ran out, and **neither run recovered.** Most files never opened, each coordinator took 100 to 300 handshakes a second, and the leader held 800 to 1,900 descriptors. The old build wasn't run beside it.

## What was left

[Storms of handshakes](storms-of-handshakes.md) takes up the first and the last of these.

- A client that gets no answer from any follower tries the leader too, so a crowd that overloads the followers reaches it. The leader should shed handshakes while it has followers that work.
- Each relayed read still begins a quorum round unless one is about to begin. That is probably most of the leader's packets while clients start.
- Long polls aren't shared, and each consumer still asks for its own state every 2 s.

## What failed

- At first a client stayed with a follower that answered `InDoubt`, taking that for the leader's answer. A follower that dropped large packets then kept its clients for good.
- At first only a silent front was noticed within 400 ms. A call that was left to a paused leader took 1.4 s.

## Consumers

The leader remembers the highest count that each lease's primary has given, and asks again only beyond it. Entries of commits are spaced by 0.1 ms for each recent consumer over 32, up to 40 ms.
A fixed 50 ms would have held a lone consumer with a backlog to twenty batches a second. For the same reason, a consumer's fifth commit in quick succession ends the wait.

A pool's `ClaimRange` is a long poll that isn't read-only, so it held one of the 16 places that a client's window has after an election. It now takes none.
