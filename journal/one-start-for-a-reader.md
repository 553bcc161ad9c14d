# One start for a reader

**Chosen:** a start is fixed when it is asked for, for all the files of a read. Whatever is missing after that is a gap. A start at the end goes by commit marks if they come within 50 ms, and otherwise by stamps (T14).

## The problem

A reader's start was settled piecemeal. A read from the beginning passed trims until its first frame ([W1340](bugs/W1340-an-unstarted-reader-passed-a-trim.md)). A start at the end took whichever commit mark or seal came first, however late ([W1341](bugs/W1341-a-start-at-the-end-skipped-records.md)).
W990 and W986 had each patched one case of that, and the first had caused the second.

## The options

None but the chosen one was built. The others were rejected by reasoning.

| Option | What is wrong with it |
|---|---|
| Start at the marks that the leader last heard | Those are a heartbeat old, so `tail -n 0` would print old records, and `latest` would lie below acknowledged ones |
| Have a primary give its mark as of a request's arrival, with no read barrier | It needs a new level. It does nothing for a reader that is cut off, or for a directory's thousandth file |
| Always go by stamps | Every start would rest on the clocks, and would read from a disk |
| Resolve the time as `--since` does | That waits 2 s, so that no later append can move the cut. No other read has to meet this one |
| Ask the leader for the time first | During an election that is as late as the marks. The client notes its own monotonic clock instead, and counts back from the leader's time once it needs to |

## Which way to err

Primaries' stamps err on the late side, by a heartbeat's journey, so the cut lies 25 ms after the asking. The leader's time is known only to within one call, and a resend's stamp only to its second.

A follower and a seek count a record in doubt as new, since a skip is worse than an older record. `latest` and a cursor at the end count it as old, since a job that ends there needs every acknowledged record.
A lease that is granted after the file's first list is new whatever its stamps say. That covers the resends of an ordinary failover.

## The limits

- In a wide file, `latest` still passes [a new record that is numbered before an old one](bugs/W1352-latest-in-a-wide-file.md).
- A start by stamps is as good as the stamps. A step of the cluster's time during the wait moves it by as much.
- A lease that has been skipped is passed only if the file's first list came within half a second. Otherwise it may have acknowledged new records, and the start waits for its seal.
- A read of the last records that doesn't follow still takes the marks whenever they come, since it owes the newest records and nothing after them.
