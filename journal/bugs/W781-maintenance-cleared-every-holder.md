# W781: `server maintain` said of all three of a chunk's holders that they could be stopped

- **Found by** an independent test of the operator's tools.
- **How it showed.** Three servers were maintained and stopped in turn, and a chunk became unavailable.
- **Cause.** The command waited only for the server's leases.
- **Fix.** While a server under maintenance is up, each replication scan also finds the servers that have a part of a chunk which can't be read without those under maintenance. The command waits until a scan that followed its server's last lease has cleared it. If other holders are down, repair copies the chunk. If all are up, the command names `server resume`.
- **Not chosen.** Refusing the change of mode would scan the table for each request, and would miss the chunks of open leases.
- **Cost.** The command waits for one scan. A scan passes over the table twice while such a server is up, which wasn't measured.
- **Test.** `maintenance_does_not_clear_the_last_of_a_chunks_holders_to_be_stopped`.
