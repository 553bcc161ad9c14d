# W400: Maintenance or a new address undid a drain

- **Found by** an independent test of the operator's tools.
- **How it showed.** Drained servers went back into service with no `server resume`, and took leases and replicas.
- **Cause.** A maintenance overwrote the server's mode, and ended by putting it in service. The mode belonged to an address, and a disk that moved lost its own drain.
- **Fix.** The leader refuses to maintain a draining server, at every level. At level 2 a draining server that takes a new address is still draining, and a draining disk that joins another server drains by itself.
- **Cost.** A script that maintains every server must pass over the draining ones. A drained disk that is put to use in another server needs `server resume`, unless it was forgotten first.
- **Tests.** `maintenance_does_not_call_off_a_drain` and `a_drain_follows_its_disks_to_other_addresses`.
