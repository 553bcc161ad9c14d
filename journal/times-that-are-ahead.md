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

A record is still passed if it is stamped over a day after its permit was given and is then still ahead, or if the cluster's clock is set back while a permit runs.
