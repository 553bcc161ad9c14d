# Noticing that the coordinators have lost history

## The problem

If all the members are restored from a backup, they know nothing of later seals, and would cut or delete replicas that
hold acknowledged records. They also reuse log indices, so an index alone proves nothing. Each leader therefore commits a
random *reign*, servers remember the newest (index, reign) that they acted on, and a leader that is shown one outside its
history stops (S19).

## What was wrong at first

A script that restores the members just after a failover (`coordinators_restored_from_a_backup_stop_and_raise_an_alarm`)
got no alarm on its sixth seed. Reading the code for why turned up two holes, and both were closed together.

1. A reign was taken to last until the next one began. But an election puts entries of Raft's own in between, and a lost
   decision at one of those indices passed as the old reign's. A reign now ends at its last command.
2. A server remembered the decision in any order that it got. A restored leader that fenced or repaired before that
   server's first heartbeat overwrote the evidence, once its index had caught up. Now a server believes a reign only after
   that leader has answered a heartbeat. Until then it remembers none of its decisions, and cuts and deletes nothing for
   it. It still obeys a fence, which is always safe, so a failover just after an election doesn't wait.

## What is left

A restored leader can commit for up to a heartbeat before any server shows it the truth, and can serve stale reads for that
long. The alarm is in the leader's memory, not in the log, and lapses a minute after the last server stops raising it:
otherwise one bad message would stop a cluster for good. There is no command to accept the loss and carry on.
