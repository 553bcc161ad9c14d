# A client's word ends no leader's term, and a reader's ends no lease

**A client that can't reach the leader has a follower relay its calls. A reader that can't reach a primary has the leader ask for the commit mark.**
Only a writer can still have a lease moved, within limits for each file and each token.

## The problem

An independent check sent 100 calls a second to a follower, with a read token for an empty path, and the leader changed every 3 s: it took callers that were turned
away elsewhere for a sign that it was out of reach. A read token could also say that it couldn't reach a primary, and so end any lease that it could read.

| In the simulator, for 30 s | Before | After |
|---|---|---|
| Failovers by a read token, on 3 files | 27 | 0 |
| By an append token, on 60 files | 540 | Between 100 and 165, which the test requires |

On real processes, that check's minute of calls now brings no change of leader.

## The options

Only the relay was built. A leader can't tell a liar from a client with a bad network, so the others only set a price on the attack.

| | |
|---|---|
| Limit how often clients can depose a leader, or ask for many tokens | One hostile client still causes elections, and one token shared by 3,000 honest clients counts as one |
| Followers relay every call | Clients would stay wherever they first connected, and every call would cost two hops for good |
| A tunnel of bytes through the follower | No second check of rights is needed, but it takes two sockets at the follower for each client, before it has shown anything |
| **Relay when asked** | The client asks only once the leader has failed it and a follower still names that leader. It keeps probing the leader, and goes back when that answers |

The follower checks the caller's credentials, and passes on the token's id. The leader checks that token's rights again, since the follower's copy may be behind, and charges its
quotas. Relayed calls share one connection from each follower. At first a client that hung up freed its share of memory and left its calls queued there, which a review found. Now a token
may have 4 MiB of calls and their replies out, about 2,000 long polls, until they are answered. Several tokens together can still slow other relayed calls.
Servers aren't relayed, since the leader has to reach them too. Their calls take a certificate, and still make a leader give way.

A writer's records can't go through a coordinator, so its lease has to move. That stays a fence, not a hand-over, because after a hand-over a writer waits a second for the old
primary's answers. A token may move 100 leases at once, for a gateway that loses a rack, and then two a second. Callers with no token [have the same limit](tracing-the-labs-stalls.md), by address or role.

## Other ways in

| | |
|---|---|
| Filling a primary's table of writers | A hand-over for each 262,144 records or requests, of that file alone, with no blame. It is left unlimited: delaying the next lease would stall the file's honest writers |
| Reporting a commit mark | It counts only with [the primary's tag](bugs/L29-a-seal-from-one-old-image.md#fix), so it is true, and holds up no seal that has all that was committed |
| Removing files | It takes the admin right, and blames nobody |
| Overloading a disk | A flood can still make a replica slow, which its peers report, and that does count against the server. It has the back-off for lateness, and nothing more |
