# An appender with no task and no timer for each record

## The problem

One client must serve a lone writer that wants its answer in the fewest wake-ups, and a hundred writers that each keep one
small record in flight. A process may also hold 3,000 clients that share nothing. And each writer's order and outcomes must
stay honest through any failure.

## The choice

The task that appends a record writes it into the connection's queue. The connection's task runs a callback with the reply,
and that resolves the `Ack`. So a record wakes two tasks: the connection's, and the caller's. A task for each appender
would have been easier to write, and adds a wake-up each way. It was not built.

All of a client's writers on one file share a lock, a lease, a commit mark, a budget of bytes on the wire, and one supervising
task. That task sleeps while nothing is outstanding, and otherwise looks every 100 ms. So a record is given up on as much as
100 ms late, and no record sets a timer.

Three rules in `client/src/append/writer.rs` came from working through failures:

- **Answers take effect in the order of their requests.** At a hand-over, the refusal of a late request overtakes the
  acknowledgement of an early one. Starting again on the first refusal would duplicate records for no fault at all, and would
  put in doubt sends that were about to be refused.
- **Under a new lease, the old one's answers are ignored**, though an acknowledgement among them is true. Otherwise record 5
  could be acknowledged in the new lease, and then record 6 at a lower offset in the old.
- **After a failure, an empty request goes first.** It is the one that refreshes the commit mark. A dead primary isn't sent
  megabytes again and again, and a record appended during the outage stays certainly unsent, so it can be called refused.

## Figures

These were taken on tmpfs, on a 32-core machine whose load average was 60 to 100 from other work. Throughput varied twofold
between runs, so only the counts and the large ratios mean much.

| `tallyfs bench` | |
|---|---|
| Longest append at 50 MB/s from 500 writers, primary killed; paused | 24 ms; 374 ms (one run each) |
| The process's memory with 3,000 writers on 32 clients; on 3,000 | 132 MiB; 190 MiB, so about 20 KiB a client |

## Tried, and not kept: yielding before each write

With 3,000 writers of 1 KiB records on 32 clients, the process made nine write calls for every ten records. The likely cause
is that tokio runs a newly woken task next, so the connection writes one record before the other writers have had their turn.
One `yield_now` in `Outbox::drain_into`, on clients and servers alike, gave this in alternating runs:

| | As it is | Yielding |
|---|---|---|
| The client's write calls a record | 0.91, 0.93, 0.92 | 0.21, 0.23, 0.22 |
| The client's CPU, s/GB | 17.3, 17.5, 16.2 | 14.9, 17.2, 12.3 |
| Thousands of records a second | 61, 48, 88 | 51, 43, 85 |
| A lone 4 KiB append, p50 in ms | 0.35, 0.35 | 0.41, 0.44 |

It saves calls, but bought no throughput there, and it slows the lone append. Yielding only on a connection with many calls
waiting might keep the one without the other. That needs a quiet machine to judge.
