# H350: A gateway that reached no chunkserver kept its clients

**Found by** an independent test of Kafka's port.

**How it showed.** A consumer and a producer got nothing for 50 s, though another gateway was sound.

**Cause.** A gateway stayed in the registry for as long as it reached the leader.

**Fix.** From level 2, each registration names a running chunkserver. The gateway pings the one that last answered, or else that one. After twelve failures in a row it leaves the registry, if another gateway is there, and closes connections that produce or fetch. It returns at the first answer. A gateway that reaches only some servers stays.

**Cost.** Two pings a second for each gateway.

**Test.** `a_gateway_that_reaches_no_chunkserver_leaves_the_metadata`.
