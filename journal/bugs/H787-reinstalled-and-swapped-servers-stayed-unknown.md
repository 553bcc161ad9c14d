# H787: servers that had swapped addresses, or been reinstalled, counted as unknown after a restore

- **Found by** an independent test of the operator's tools.
- **How it showed.** After a backup, three pairs of servers swapped addresses, or three were forgotten, wiped and started at their old ones. After the restore all were up, but the open lease wasn't sealed until `server forget --unknown`.
- **Cause.** The second server of a swap takes a new number. It wasn't known as one that had moved, since its disks were by then listed with the first one's. A reinstalled server takes a new number too, and the restored catalog knows its address.
- **Fix.** At level 2, the catalog remembers the disks of a server whose address another has taken, and counts their return as a move. A catalog from the middle of a swap counts that server as unknown.
- **Cost.** A short list in the catalog.
- **Test.** `servers_that_swap_addresses_are_not_counted_as_having_joined`.

## What is left

A reinstalled server still counts, so with three of them the seal waits for the `server forget --unknown` that the alarm names. `a_reinstalled_server_is_recognised_after_a_restore` shows that.
Recognising it by its unknown disks alone isn't safe. A server whose disks were replaced without a `forget` shows the same, and was never counted. It would cancel out a server that is really missing, and the seal could then lack that one's records.
To tell them apart, each disk would have to record its server's number.
