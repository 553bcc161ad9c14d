# Catching up after a wait

**Chosen:** once readers have waited for a time *W*, the leader applies the file's rule *W* late, for the next *W*, and drops no more bytes than are appended. It alone decides that, and gives it up if space is short or an operator sets the rule. The rule is W8.

## The problem

Retention must not drop records just as their readers can at last reach them. Suspending it for five minutes did that, but [filled the disks](bugs/H1323-a-short-wait-suspended-retention.md).

## The options

These were reasoned against the existing stories, and only the last was built.

| Option | Outcome |
|---|---|
| Suspend for as long as the wait, with no minimum | It lost. The file grows during the wait and again after it, which is twice the space |
| Only apply the rule late | It lost. A chunk that was due before the wait goes the moment that its servers return, even in an idle file where keeping it costs nothing |
| Only drop as much as is appended | It lost. If writers waited too, their burst pushes out the sealed chunk before any reader has it |
| Have the log enforce the hold | It lost. Free space is known only to the leader. The log records only when the readers' time ends, for the next leader |
| Both limits, in the leader | Chosen |

## Below level 4

There the log itself refuses a rule's trims during the five minutes, and that can't change. So the leader logs them as requests. A request isn't checked against the rule when it is applied, and an operator might lengthen the rule just before it.
The leader therefore waits for the changes that are under way, checks the rule, and lets no other change begin until its entry is committed.

That log also doesn't say how long a short wait was. The leader uses what it saw, or after an election the age of the file's oldest chunk, before which no wait can have begun.

## Late writers

A longer hold would have hidden [a writer's failure](bugs/H1324-retention-passed-a-writers-bound.md) after a failover. Holding all of a file for a writer's minute of retries would have brought the full disks back, so the leader keeps only the failed lease's end, out of readers' sight.
