# Sharing the leader

**Chosen:** one fair queue (`rpc/src/fair_queue.rs`), which gives the next turn to the principal that has been charged least, and charges each turn the time that it really took.
A coordinator takes a turn for each poll of a client's task (`rpc/src/scheduler.rs`), for each command that a client's request proposes (`coordinator/src/service/proposals.rs`), and for each
long search. Chunkservers, operators and the leader's own work take none. As the Raft log fills, fewer commands get turns. The queue replaced a round-robin lock, and a separate limit on look-ups.
