# Times that are ahead of the cluster's clock

Kafka's search by time asks for the first record whose own timestamp is at or after a time. Only the cluster's stamps are indexed, so in a partition of over 16 MiB the search began 3 s before that time.
Beside Kafka 4.4, in 19 MB, it passed a record that was stamped 10 s ahead, with no error.

| Option | Outcome |
|---|---|
| Index each chunk's latest timestamp | It is exact, but every seal, from a disk or a replica, would have to report it, and each row would grow |
| Have the fold of Kafka's batches report it | Native writers carry times too, in `append --format json`, and their files aren't folded |
| One greatest lead for each file, for good | One record in microseconds would make every later search read the whole file |
| **A period of use for each power of two** | Chosen (K8). A search goes back only into the periods in which a lead was used, and forgets one whose records have been trimmed |

None of the others was built. A writer learns the leader's time from its permit and follows it with its monotonic clock, since a gateway on the producer's machine has the same fast clock.
A client whose records are on time makes one call in the background every five minutes, for all its files, and logs nothing.

## No period is bounded by a clock

A period first ended a day after its last permit, and was forgotten once the records up to then were trimmed. A record that was stored later still, or under a permit from before the cluster's time went back, was passed.

| Option | Outcome |
|---|---|
| A deadline in the writer | A suspended machine's monotonic clock stands still, so it bounds nothing |
| Refusing times that are far ahead, as Kafka 4 does | It breaks programs that 0.3.0 served, and copies of what they stored |
| Never forgetting a lead | It is exact, but one record in microseconds slows every later search |
| **Declaring a long lead for a lease** | Chosen. A gateway's session keeps to one lease, so the lead is forgotten with that lease, whenever the record was stored |

A native writer changes lease by itself, so its leads are never forgotten. Only `append --format json` gives records times.
Permits now count from the settled time, which only an operator can take the cluster back over. `repair set-time-back` logs its step first, and searches for times up to the old one begin that much earlier in every file. After a step of years that makes them slow, and they may time out.
