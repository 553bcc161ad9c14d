# Kafka's consumer groups

A group's membership is a state machine in the memory of one gateway, and its offsets are consumers in the catalog (T11).
The options below were weighed by reasoning, and only the chosen ones were built.

## The problem

Kafka keeps both membership and offsets in a replicated topic, and a group's coordinator is that partition's leader, so the log
fences an old coordinator. Our gateways store nothing, and each learns who the others are about once a second. So two gateways can
both believe that they have a group: briefly when one is added, and for any length of time when one is paused.

## Where membership lives

| Option | Cost |
|---|---|
| In the catalog | Every join and assignment is a log entry, and subscriptions of up to a megabyte go through Raft beside the seals |
| In the leader's memory | Every heartbeat reaches the leader, and each election rebalances every group |
| **In one gateway's memory** | When that gateway goes, its groups' members are told that they are unknown, and read again from their last commits. Kafka would keep their assignments |

Delivery is at least once in all three, so we took the one that costs the coordinators nothing.
That was wrong for a member that has committed nothing, so a stable group is now [copied to the catalog](bugs/W307-group-skips-when-its-gateway-changes.md) too.

## Fencing a rival gateway

The first plan was to open all of a group's consumers at each rebalance. That had three faults.

- Opening a consumer makes it at the file's beginning. A new group would have had an offset before its first commit, so
  `auto.offset.reset=latest`, which is the default, would have read the whole file. `OpenForGroup` makes one only with a place.
- The gateway would have had to parse assignments to learn the partitions, and a cooperative rebalance of 1,000 partitions would have taken 2,000 log entries.
  Within one gateway, generations already fence old members. So a consumer is opened once for each stay of the group on a gateway, when a member first fetches or commits that offset.
- It didn't stop a paused gateway from opening a consumer again, and so fencing its successor. The client library's retry on `Fenced` would have done just that.
  Now a gateway reads the epoch, then checks that its registration has never lapsed since it made the group, and then asks for the change under that epoch.
  If the successor opened the consumer before the read, the check fails. If it did so afterwards, the catalog refuses the change.

A gateway that is fenced forgets the group. That also makes `tallyfs consumer seek` work on a running group, which Kafka can't do.

While a gateway is being added, the old coordinator hears of it up to a second late, and can still take a commit then. That can
move an offset back, and so repeat records, but never forward past a record that no member has processed.

## Whose group it is

Kafka has access rules for groups' names, and our tokens have only paths. If the first token to use a name owned it, any token
could block another's group by taking the name, and two tenants couldn't both have a group called `etl`. So each token has its own
groups in a gateway, and two of them can meet only on a consumer of a file that both may read.

Any reader may run a native consumer, so a check in the gateway alone would have left the native protocol open. The catalog therefore reserves
a consumer that a group has made for that group's token. Two cases needed more:

- An administrator sets a new group's offsets before it first runs, as in any migration. Such a consumer goes to the first token that runs it.
- A token is replaced. Once the old one has been revoked or has expired, the next token to run the group takes its consumers over.

## Metadata

A commit carries a string. Refusing one would shut out franz-go, which always sends its member id, and dropping it would
break programs that keep state there. It is stored with the place, but only up to 255 bytes where Kafka takes 4,096,
since 1,024 commits share a log entry that a seal may have to wait behind.

## What real clients found

- A token whose scope is one topic can't list the root, so Kafka's tools showed it no topics and no lag. The gateway now asks the leader for the token's scope.
- A consumer whose topic's file was replaced went on at its old offset, and so skipped the new file's first records.
- A fetch from the middle of a batch sent the whole batch, under a header that counted only the wanted records. Our test of that case passed, since it used librdkafka,
  which ignores the count. Java's client failed on such a batch, and franz-go skipped records in silence, which made three of its own tests hang. The suite now has Java start in mid-batch too.

After that fix, franz-go's `TestGroupETL` ran twice, on an unoptimized build and a busy machine. On two cores at the lowest priority, its two cooperative cases failed,
because seven requests took over 10 s. On twelve cores it passed with no timeout. We take the first for starvation, but didn't prove that.

That guess was wrong: the same cases failed later on a release build, with commits timing out. A follower of an idle file keeps an `AwaitRuns` at the leader, and each set aside 288 KiB of its connection's 9 MiB for the reply.
So 32 idle partitions blocked all of a token's calls. With 1, 32 and 100 of them, the slowest of three commits took 0.01, 1 and 16 s. The reply now has at most 16 runs and takes 1 KiB, which by arithmetic moves that point to about 4,000.
Native followers by number had the same limit.
