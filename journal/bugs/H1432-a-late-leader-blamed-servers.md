# H1432: A leader blamed servers for its own lateness

- **Found by** an independent test of the cluster at its limits, with [H1430](H1430-a-slow-leader-kept-leading.md).
- **How it showed.** Up to 2,455 new leases failed over as not taken up, and 97% of those were blamed on live servers.
- **Cause.** A server learns of a lease from a heartbeat's reply, and refuses the notification if that takes over 1 s. The leader took the refusal for the server's failure. It did the same when the server's heartbeat was waiting in its own queues.
- **Fix.** After that refusal the leader asks again, for as long as a lease lasts. A leader that is behind pings a new lease's servers before it calls one silent, and waits for any that answers.
- **Cost.** While the leader is behind, a server that answers it but can't call it holds up a new lease until its heartbeats count as missed, which is 3 s or more. A dead server's silence can take 300 ms longer to judge.
- **Test.** `a_leader_that_is_behind_does_not_blame_a_server_that_answers` failed on the old code.
