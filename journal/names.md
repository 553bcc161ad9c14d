# The field's own words

**Chosen:** the word that a GFS, Kafka or Raft engineer would grep for, even where it is longer, and no table of private words. [CONTRIBUTING.md](../CONTRIBUTING.md#style) has the rule.

**The problem.** A reading beside etcd/raft, Quinn and TigerBeetle counted 73 coined terms. `/// Raft's RequestVote.` stood above `struct Canvass`, "settle" and "doubt" each meant six things, and nothing
was called a timeout. The words were short and plain, and each had to be learned.

Older entries of this journal, and commits up to `6d43693`, use the old words. The commonest:

| Old | New | Old | New |
|---|---|---|---|
| seat | replica, or slot | steward, ward | lease task, lease state |
| witness, testimony | replica, its report | roster | server registry |
| view | heartbeat reply | accuse, complaint | report a failure |
| reign, decision | leader epoch, log position | benched | excluded |
| summary | chunk digest | mend, settled | finalize, finalized |
| pass, warrant | file token, authorization | stray, spare | orphan, excess replica |
| tuning, patience | config, timeout | outlet, sieve | sender, dedup reader |
| plant, probe | mutant, coverage mark | storm, calm | safety phase, liveness phase |

**Where the obvious word lost.**

- *Credential*, for what a request carries. `--credentials` already means a node's key and certificate, so it is an *authorization*, as in HTTP.
- *Maintenance*, for repair, retention and the trash. HDFS uses it for a server's planned absence, and so does our `server maintain`. They are *housekeeping*.
- *Config*, for a node's addresses and directories too. That would be two things, so they are its *start options*.
- `docs/` is sorted by reader, but the promises, the protocol, security and the measurements stay at its top, since every kind of reader is sent to them.

**What a script got wrong.** The words that cross crates were renamed by a script that knew Rust's tokens but not its meaning. The compiler caught all but three kinds of slip: a struct's field that
was also a JSON key, a log's field that a test matched on, and "nudge" in its ordinary sense. So the rest was done by reading.

**Did it work?** An independent reader was given only the paths and item names of the coordinator and the reader, and wrote down what each of 90 modules does. 86 were right, 3 partly right and 1 wrong, marked
generously against the modules' headers, and 15 were guesses. Those were renamed where a better name was found, and "command" was kept for log entries alone. Nobody has repeated the test since.

The write path's own words (flight, round, room, bundle, lane) are left for its replacement.

## One command

Nine scripts in two languages became `cargo xtask`, which depends on none of the product's crates, so that it runs while they don't compile. `scripts/bench` stays a script, since it has to compare commits that
have no `xtask`. The port is 1,360 lines for 650, mostly in the repair drills, which were terse in `jq`. In return it has `--help`, and needs neither `jq` nor Python 3.11.
