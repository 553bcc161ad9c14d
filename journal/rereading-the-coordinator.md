# Rereading the coordinator

After it had been restructured, someone who wrote none of it read it from end to end against [the protocol](../docs/protocol.md). Each of
these was found by reading, and has a test that failed before its fix. None had been reported by a simulator seed.

| Fault | What it could cost | Now |
|---|---|---|
| A server that registered with *another server's* disk had its own marked as destroyed. Machines that swap addresses at a restart do just that | A seal with no live replica went ahead without that disk (S10). With one more disk wiped and the third on an old image, which is only two losses, records acknowledged since the last heartbeat would be cut off. That follows from the rules; the test shows only the wrong mark | A disk that has moved replaces nothing, and the missing one is absent. If it really was replaced, an operator has to forget it. Repair doesn't wait for that |
| A restarted replica was asked once in a leader epoch | The alarm says to bring the servers back with their data. Doing so changed nothing until the next election | Its word is withdrawn when it restarts again, and it is asked again |
| An audit trusted a disk once its missing replicas were struck off, and only then looked into those that it had listed short | A whole spare was deleted on the strength of a short replica, which left two good copies where there had been three | The short ones come first |
| The survey skipped its scan unless a lease was in *one* rack | A lease in two racks of three left chunks uncounted for up to 30 s, while `repair status` said "done" | It scans while any lease is in fewer racks than it could be |
| Applying a grant asserted that its replicas were on three servers. For a moment after a disk has moved, the server registry has it on both | A committed entry that stops every member, at every start. The window is microseconds, and the test makes the command by hand | It is refused, like any command that has been overtaken |

One document was wrong too. It said that no promise rests on the server registry, but a lease is taken to run out from when the server registry last heard its primary (S3).

**Not changed.** A server that starts on an empty directory by mistake, say with its disk unmounted, still has that disk counted as destroyed until
it is back. Nothing tells that from a replaced disk.
