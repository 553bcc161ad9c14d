# Which node answers

**Chosen:** each connection's first message names the node that the caller wants, and the wrong node acts on nothing more.

## The problem

An independent check restarted nodes on each other's IP addresses, with names that lagged by 2 s. A pool kept a connection under its name for as long as it stayed open, so the mistake never ended.
A minute later, three coordinators of five had left no leader, and two had left members that took no entries while `status` was healthy. Four chunkservers had left leases unsealed. An intact member was called
`disk-gone`, because another member had answered in its place. That one touches safety, since the survivors may act as proxies for a member that is gone.

## The options

These were compared by reasoning. Only the last was built.

| Option | Why it lost |
|---|---|
| Close connections after some age | The wrong node's answers would still count until then |
| Names in the certificates | All nodes of a kind share one certificate, and open clusters have none |
| A name in the hello | The hello's bytes are fixed, since release 0.1.0 has to read them |
| Send the question with the hello | A node that rejects the hello would close with unread bytes. The reset could destroy its explanation, such as "the cluster is secured" |
| Ask after the hello, and wait for the answer | It adds a round trip to every failover |
| Ask after the hello, and have the callee enforce the answer | Chosen. It adds two small messages and no wait, and a request to the wrong node is known not to have been acted on |

A user's `--cluster` may be an alias or a name for several nodes, so it need only lead to a coordinator. It is held to its name once the cluster has listed it as a member's address.
A node of release 0.1.0 refuses the question. Its `DiskGone` is then not believed, and the poll of statuses, which has always carried the address, decides. Such a chunkserver is still taken at its word.

## Two smaller faults

- **A name's addresses were tried in order, with no limit on each.** One machine that was off used up a whole timeout of 40 s. The next address is now tried after 100 ms. That wasn't enough for a frozen process, whose
  kernel still accepts, so an address whose connection ends without a byte goes to the back. Rotating at every connection would have ignored the resolver's preference.
- **A firewall forgot idle connections,** and the next append took 15 to 18 s and a dozen failovers. Callers now send TCP keepalives after 5 s. They cost no work in either process, and unlike a limit on idleness in the
  pool they also cover the connections that are held outside it. With 50,000 idle connections a node's kernel answers 10,000 a second. That cost wasn't measured.

## Tests

`cargo test --workspace --test stories network_faults` and `testing/interop/test_network_faults.py` failed before the fixes. The nemesis has the fault `StaleName`.
