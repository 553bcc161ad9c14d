# Certificates and the audit log

A review of 0.3.0 found that `ca.pem` could vouch for any site, that backups kept `operator.pem` online, that a gateway refused a company's certificate,
that a new authority needed a stop, and that nothing said who had removed a topic. No stored format changed for any of these.

## A narrow `ca.pem`

| Option | Outcome |
|---|---|
| Put name constraints on the one authority | Tokens hold its fingerprint, so a new name would need new tokens, and existing clusters would gain nothing |
| A second authority for HTTPS, as the review proposed | Every node with a web page needs two keys, and existing clusters need new files on each |
| **A second certificate for the same name and key, with constraints** | Chosen. It verifies the certificates that nodes already have, so a cluster from 0.3.0 gets one with no restart |

The constraints are on a trusted certificate, and OpenSSL enforces those, which a test checks. Java's library is known not to. Only an intermediate authority whose root key has been
destroyed would bind every library, and that could never take a new name. A kind of name that the constraints don't mention is allowed, so with no address among the hosts, all addresses are excluded.

## A role for backups

A role that only takes backups would have been an empty gesture, since a backup held the key that signs file tokens. Its holder could have read any file, and could have fetched the next key after a rotation.
So a backup now leaves that key out. A leader already draws one when the catalog has none. The key that makes writer ids must stay, since it never changes.

## Replacing the authority

A token pins one authority, and its clients can't all change at once. So for a while each node has to satisfy both kinds of client.

| Option | Outcome |
|---|---|
| Two certificates on each node, chosen by a hint in the handshake | Three rolls, and curl sends no hint |
| **The old authority signs the new one's key** | Chosen. One chain satisfies both, and it takes two rolls |

Both authorities have the same name, so the cross certificate is self-issued, and doesn't count against the old one's path length of zero. The chain is sent with the path to the old authority first,
since OpenSSL takes the first that it finds. Clients of 0.3.0 accept no intermediate certificate, so they must be upgraded first. During the first roll the nodes have two node keys, which costs some handshakes their priority.

## The audit log

It is the leader's ordinary log, under its own target. Which requests are logged follows from the access that they need, so a new one is covered without a list. Only moving, removing and giving a consumer are named, since their owner needs just `read`.
A log in the catalog would survive crashes, but needs a format, a bound and a command, and operators ship logs elsewhere anyway. Requests that lack the right are left out, since any token could flood the log with them.

## The abort at exit

One secured `append` in 277 had aborted after its last message. AWS-LC seeds each thread's generator from a global one, which measures the processor's jitter. A destructor frees that at exit,
and a thread that draws its first random bytes afterwards calls `abort`. A command that gives up on its cluster exits while its threads are still connecting.

A program that exits while new threads draw random bytes aborted in 12 runs of 100. Built with `AWS_LC_SYS_NO_JITTER_ENTROPY`, the library seeds from the kernel. We took that for the cure, but 9 runs in 7,200 still aborted.
A second destructor locks every generator for good, and a thread that makes its own afterwards tries to lock that twice.

So `crates/tls/src/exit.rs` makes each thread's first draw ahead of its first handshake. An exit waits for those draws, and later handshakes on other threads fail. None of 7,200 runs then aborted, and the variable now only saves time.
`crates/tls/tests/exit.rs` lingers after the destructors, and without the fix it aborted in 30 runs of 30. Calling `_exit` would have mended only the command, and not Python.

## Hashes that are stored

The ids of a machine and of a listener came from Rust's `DefaultHasher`, and the catalog stores them. The review proposed BLAKE3, but the first restart of a rolling upgrade compares an id of 0.3.0's with a new one.
So the same SipHash now comes from a library, over bytes that are spelled out, and a test holds it to the values that the old code gives.
