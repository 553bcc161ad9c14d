# Fencing the requests that gateways relay

## The problem

A gateway's client that isn't idempotent gives up on a request, goes on through another gateway, and the first request acts later. Independent tests showed it with one pause, one cut, one slow link or one kill. A late `DeleteTopics` removed the topic's successor, and late batches gave `a b c b d`.
Each earlier guard covered one route: a connection that was closed after a lapse, for two kinds of request, and a reset of the connection to a silent primary.

A request can be held up on three legs: on its way to the gateway, in the gateway, and on its way from there. And a client can give up at any moment: at its own timeout, at a broken connection, or at once with `acks=0`.

## The options

All but the last two were only reasoned about.

| Option | Why it lost |
|---|---|
| An expiry alone, at the request's deadline, with the error sent only after it | It trusts the client to wait. One whose gateway is killed goes on at once, and so does one that gives up early. The deadline is 20 s or more away then |
| An expiry that ends with the gateway's registration | Appends must go on while the coordinators are away, and HTTP's gateways don't register |
| A short expiry, which the gateway renews while its client is connected | An overloaded primary or a slow link takes longer than any short expiry, so every append would be sent several times just when that hurts most. A gateway that is cut off doesn't see its client hang up either |
| A new connection's first batch waits out everybody else's expiries | Every `curl` would wait |
| The primary refuses whatever is older than the newest append, from anybody | Two busy gateways would refuse each other's appends all the time |
| A sequence number from each gateway | Gateways share no counter |
| Telling gateways apart by their connections, which was built first | A gateway moves a busy lease to another connection, and a long upload would then have overtaken itself |
| **A date, a deadline and a sender on each request** | Chosen |

## What was chosen (S25)

A gateway dates each request, and gives it a deadline. The date is when it was read, unless its connection was silent through a pause of the gateway or a lapse of its registration. It is then the start of that, for as long as TCP's back-off could still be holding the request.
One that is 3 s old on arrival is refused. Nothing of a request is sent after its deadline.

From level 4 the receiver checks too, since a request can wait in a kernel or a queue. Each reply gives the gateway a reading of the receiver's clock, and the gateway converts its times so that they err early. Only the clocks' rates matter, as with leases.

**A primary refuses an append if another gateway has brought records of the same sender since its date,** or a later append of the same gateway has. That is exact however soon the client gave up, and costs nothing while a link is only slow.
Senders that look alike, such as two shippers behind one address, would refuse each other. So a request under a second old is dated afresh and sent again, and after three such refusals its writer stops asking for that sender's order. It doesn't age while its primary keeps answering ([H1500](bugs/H1500-a-long-batch-was-always-overtaken.md)).
A primary knows nothing of earlier leases. So a request from before the lease is dropped if it is over a second old, and its client has hung up or its gateway has been away. One with `acks=0` gets 3 s, since nobody will send it again ([L1501](bugs/L1501-a-new-batch-with-acks-0-was-dropped.md)).

**A change is already bound to what its caller looked at (S22).** The bug was that the gateway looked late. It now sends a change only while the client must still have been waiting, so whatever the client does next supersedes it. That needs no new format.
librdkafka keeps its connection open after it has given up, so that time is 3 s from the date, or from the change ahead of it on the connection. The request travels in a task-local, so no handler can forget it.

Two older guards stay, since they are all that a cluster below level 4 has for an append that has left its gateway: connections for appends have no linger, which now goes for HTTP too, and a failed appender's successor keeps its writer id.

## What has no fix

**A request that is held up before it reaches a healthy gateway.** Take two runs. In one, a client sends `b`, a proxy or a cut holds it, the client sends `b` and `c` through another gateway, and the first `b` then arrives. In the other, the client sends `b` and `c` through that other gateway, and then a new batch, which happens to be `b`, through the first.
Every gateway and server gets the same bytes at the same times in both runs. The second must store the last batch, so the first stores it too. Only the client can tell them apart, by numbering its batches. A numbered batch that a proxy holds for over ten minutes is the same case, since numbers may be used again.

**A client that gives up on a change within 3 s, and keeps its connection open.** Until it hangs up, the gateway sees the same from a client that has given up as from one that is waiting. So any limit either refuses a waiting client's change, or makes an impatient one's. We chose the time after which Kafka's clients are sent to another gateway.

## What is left, though it might have a fix

- A batch's gateway is cut off from its client and from the primary, the file goes through two leases, and the gateway sends the batch to the second before its deadline and before it sees the hang-up. Kafka's port is safe from this after 3 s, by its lapse. A lease could inherit its predecessor's senders.
- A client gives up within a second, its gateway doesn't see the hang-up, and the batch reaches the primary within that second.
- A client has another address or id at each gateway, or shares them with a client that is busy at another gateway. It then has only the deadline.

## Cost

A native append has one more byte each way. A gateway's first append to a lease takes one more round trip, and each change one more to the leader.
A change fails if the leader is away for 3 s, and a quiet connection's first change after a lapse closes it. A batch that isn't idempotent may fail if it waits for a lease through a lapse, and the others in its HTTP appender then get 503 too.
For half a second after a gateway's pause of a second or more, HTTP's batches may get 503. So may one that has waited for over a second through a fault, if its shipper uses two gateways or shares an address. Batches with `acks=0` [can be dropped](bugs/L1502-acks-0-through-an-outage.md).
One client's producers that aren't idempotent share a lease of a wide topic.
