# W380: Windows changed when most machines' clocks were set back together

## How it showed

It was left over from [W390](W390-a-slow-clock-empties-windows.md). An independent test of whole-system histories then found four more faults in the same rule (W540 to W543).

## Cause

The leader tried to decide which of two times was right, and acted on its guess. Clocks that are wrongly set back look just like clocks that were ahead and are put right.

## Fix

The time never goes back by itself over a *settled* time: one that a reader has resolved, or that a majority of all machines has shown. The catalog keeps it. Above it, a majority corrects the time in either direction.
While the clocks are behind it, the time runs on by the monotonic clock, and reads by time fail. The error gives both ways out: put the clocks right, or run `repair set-time-back`.

We considered three simpler rules:

- Never going back at all. A new leader logs entries before it has heard any vote, so one fast coordinator would need an operator.
- Settling only what has been read. A wrong step back would then move the records of every window that hadn't been read yet.
- Answering old windows while the clocks are behind. If the clocks are right, `--until now` is such a window, and would silently lack the new records.

When most clocks step forward together, they settle nothing for ten minutes, so that W391 needs no operator on a cluster of one machine.

A new leader that has heard no majority in two heartbeats is outvoted by most of the machines that it does hear, if those are at least three and their time is later. Appends need three servers, so one slow clock can't make their records seem older. Such a time settles nothing ([W620](W620-a-new-leader-believed-its-fast-clock.md)).

## Test

`a_window_keeps_its_records_when_every_machines_clock_steps_back`, `a_slow_leader_that_hears_no_majority_stamps_no_record_early` and `only_an_operator_takes_the_time_back_over_a_window_that_has_been_read`.

## Cost

A busy cluster logs one more entry every 10 s. If most clocks were ahead and are put right, reads by time fail for as long as the clocks were ahead by, or until an operator acts. They also fail under a slow leader while no majority can be heard.

## What is left

- Below level 2 there are no votes, and the leader's clock is believed. That level's heartbeats carry no time, and its format is frozen.
- If most of the running machines are slow by less than the outage before them, their time is followed, since nothing tells that from a shorter outage. Windows still meet and never change, but those records count as older than they are.
- Clocks that stay wrong until they have caught up with the settled time are believed. The records from that interval, which no window has given, then count as appended at that moment, and a token that expired in it works again.

## The outcome

Slow clocks after an outage look just like right clocks after a shorter one, so no system without an outside clock can tell them apart. The guide states the behaviour, and the story asserts it with no mark.
