# A hunt in the transport

**Run:** bursts of opens and floods of new connections on real processes, and simulated cold starts over many seeds. They led to the fixes of [H29](bugs/H29-a-burst-of-opens.md), [H44](bugs/H44-failovers-in-a-cold-start.md)
and [X10](bugs/X10-a-flood-of-challenges.md), and found [H71](bugs/H71-starved-in-a-crowd.md).

**Only read:** the client's window and back-off, the dropping of requests whose caller has gone, the limits on connections, and the memory budgets. We saw no hang and no hole in them.

**Mended later:** a writer whose link was cut in the middle of a handshake waited 5.8 s ([H73](bugs/H73-a-cut-in-a-handshake.md)).
