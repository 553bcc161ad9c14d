# A group's offset, from one rule

Independent tests found five ways for a Kafka group to pass a moved or remade topic's records in silence ([W1400](bugs/W1400-no-offset-in-a-topic-made-again.md), [W1401](bugs/W1401-a-group-passed-a-moved-topic.md)).
The gateway put its answer together from a cached file, three calls, and a flag on the name that later events cleared.

The leader now answers by the topic's name. A move leaves each group's offset in its note, and the group is stopped while the moved files had records beyond one of those. Only passing it or an operator removes it.

## What a move records

| Option | Outcome |
|---|---|
| Whether each group is behind | It isn't known at the move, since the last lease may have unreported records. Deciding when that settles would scan every note for each partition |
| For each name, the end of its last moved file | It needs a second unsettled slot for each name, and a mark in each note of what the group has passed |
| **Each group's offset, or the start that it is owed** | Chosen. It is level 3's field, so most of the rule works before finalizing. A rename of a topic scans the notes once |

Only the last was built. Level 3 recorded only groups that had a consumer in the file, and forgot an offset when a file brought another. `kafka_old_moves.rs` infers those from the order of log entries, and finalizing writes the result down.

## The model

`catalog::unread_offsets` applies every history of five steps to the real catalog: making, growing, appending, moving, moving back, moving one partition, swapping, deleting, undeleting, running, seeking and finalizing. `HISTORY_STEPS` raises the five.
A group must be stopped if a move took unread records, and may be stopped otherwise only in the cases that the guide lists. At level 4 the first rule held at once.
We had expected the inference to be complete at level 3 too. It failed in 110 of 21,653 histories of one file, and those that we read had a second move before the group ran.

## Telling a reset from a consumer

A commit with no generation comes either from an administrator, who means to move the group, or from a consumer that uses `assign` and hasn't heard of a seek ([W1402](bugs/W1402-a-commit-undid-a-seek.md)).

| Option | Outcome |
|---|---|
| Refuse if the gateway had the consumer open | A gateway forgets an idle group after two minutes, which is plain use on a quiet topic. It is all that level 3 can do |
| Excuse a client with the same address and id as one that has fetched the offset | librdkafka's consumers and admin clients share a default id |
| Excuse only the connection that has fetched it | A restarted consumer whose idle connection closes is refused for good, and so is one that another process tells where to begin |
| **Also excuse later connections, and any that describes the group** | Chosen. Kafka's tool describes a group before it resets it |

## What is left

- At level 3, a second move or a removal before the group runs can still hide the first move. A group whose topic is swapped for one that it has read may be stopped though it had read both. One that a seek has taken past a missing partition is stopped again if that returns.
- A full table of notes still drops the oldest. A move makes a dropped note again, but one that is dropped after the move takes its stop with it.
- A stale consumer that uses `assign` undoes a seek if it reconnects after some other client has fetched the offset.
