# L1290: All three replicas went into one rack, and `status` said healthy

- **Found by** an independent test of the cluster at its limits. Two racks of three were full, every new chunk went to the third, and its death made those files unreadable.
- **Cause.** Placement counted servers with space, and repair counted only the racks that accepted copies. So one rack was "as many as there are".
- **Fix.** If only one of the racks that are up has room, the cluster is full. Spread is reported against `Catalog::racks`, which counts racks that are down or full too. Chunks and leases in one rack are a warning in `status`,
  a problem in `fsck`, and stuck in `repair status` while no other rack can take them. Chunks in two racks of three are a notice. All of it is the leader's own decision, so it needs no level.
- **Not chosen.** Refusing appends while the other racks are *down* would break the promise that writers keep going. Queueing such chunks for repair would make `repair status --wait` wait for a dead rack.
- **Cost.** A cluster with one large rack is full sooner. While any chunk is in too few racks, the leader scans its table as often as it does for an under-replicated one. `fsck` can't check racks with a token that may not list the servers, and says so.
- **Tests.** `a_cluster_in_which_only_one_rack_has_room_is_full`, `writers_go_on_in_one_rack_while_the_others_are_down_and_status_says_so_until_the_chunks_are_spread`, and `fsck_reports_chunks_that_are_in_one_rack_of_several`.
