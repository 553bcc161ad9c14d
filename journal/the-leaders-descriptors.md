# The leader's descriptors

**The goal of 150 can't be met with 144 servers.** Its point was that no client should hold one. None does, but each server costs four to six.

This is one count of the leader's sockets by their peers, on one machine with 24 servers, five coordinators, 1,020 clients and 100 consumers, and no retention. Which pool has which is read from the code.

| | With 24 servers | With 144, by arithmetic |
|---|---|---|
| Each server's own connection, for heartbeats and its clients' questions | 25 | 145 |
| To each server: one for leases' notifications and fences, one for repair and audits, and one for the commit marks that consumers' commits need | 73 | 433 |
| To the witnesses | 9 | 9 |
| Between the coordinators | 26 | 26 |
| Files, listeners and the runtime's own | 15 | 15 |
| **In all** | **148** | **628** |
| With retention, one more to each server whose last stamps a trim reads. After a failover, one more to each that a search lists frames from | Up to 48 more | Up to 288 more |

The runs on VMs had retention, and 158 to 166. Even two for each server would make 338 with 144.
We left the pools apart. Calls on one connection wait behind each other, so a fence could wait for a listing, and 900 descriptors are a twentieth of the 20,000 that those machines allow.
