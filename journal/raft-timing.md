# Quick elections on slow disks

## The problem

A dead leader must be replaced well within 1.5 s. Yet a busy machine's syncs take hundreds of milliseconds, which is as long
as any timeout that meets that goal.

## What openraft does

It waits out the leader's lease, which is the longest election timeout, and *then* a random timeout. So 250 to 450 ms means
that a follower campaigns after 700 to 900 ms of silence. Heartbeats go every 100 ms.

It awaits a vote, a truncation or a purge in its one core task, where heartbeats wait too. Our log queues the last two behind
the appends and returns at once, since nothing is promised on them. It also doesn't wait to record that a ballot has won, which takes two
syncs out of each election. Heartbeats and votes have their own connections.

## Elections that cut each other short

An election needs a sync at the candidate and then one at the voters. If those outlast the timeout, the next election starts
before this one ends, and pre-vote doesn't help, as there is no leader to be loyal to. Longer timeouts would slow every failover.

Instead a member times the sync of its vote, and neither asks for nor grants a pre-vote for three times that long (at most 2 s). On a
quick disk that is nothing. In the simulator, with syncs of 300 to 900 ms, ten seeds each see no election under load, and exactly
one new leader after a kill. Without the hold-off that test fails.

## A cut-off leader

openraft goes on calling itself leader, and would carry on in the same term once it is heard again. Then a proposal that
we had reported as in doubt could commit *after* later ones. So after 1 s without a quorum, the leader votes for a
ballot of the same term that is nobody's. That ends its term, and doesn't disturb a successor in the next.

## Figures

Five real coordinators on a 32-core VM with a load average of 50 to 60, debug build. From the signal until `tallyfs mkdir` returns, ten runs each:

| | Least | Median | Most |
|---|---|---|---|
| SIGKILL | 0.74 s | 0.83 s | 0.97 s |
| SIGTERM, which hands over | 0.01 s | 0.01 s | 0.08 s |

A reset connection could tell followers of a killed leader at once, but openraft has no way to end its lease early from
outside, other than a hand-over in the leader's name. That wasn't tried.
