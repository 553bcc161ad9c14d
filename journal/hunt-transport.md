# A hunt in the transport

**Run:** bursts of opens and floods of new connections on real processes, and simulated cold starts over many seeds. They led to the fixes of [H29](bug-H29-a-burst-of-opens.md), [H44](bug-H44-failovers-in-a-cold-start.md)
and [X10](bug-X10-a-flood-of-challenges.md), and found [H71](bug-H71-starved-in-a-crowd.md).

**Only read:** the client's window and back-off, the dropping of requests whose caller has gone, the limits on connections, and the memory budgets. We saw no hang and no hole in them.

**Not mended:** a writer whose link is cut in the middle of a handshake [still waits 5.8 s](bug-H01-retries-buried-the-leader.md). It can't tell that from a server that is behind with handshakes, except by sending something.
A second connection would tell it, but those are what buried the servers in H1. TCP's own keepalives would cost the server's process nothing. They count in whole seconds, so they would bring the wait to about 2.5 s. That wasn't built.
