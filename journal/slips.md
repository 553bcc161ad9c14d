# Slips at the command line

A time needs its unit. A command that gives data up asks the coordinator for a dry run, shows it, and asks. A cursor is saved only up to
what has left the pipe. `append` and the gateway share one line splitter. The options below were reasoned about, and not built.

## Units

An independent check typed `retention /logs --age 7`, meaning days, and lost 93,279 records in 3 s. A bare time is now refused, even 0,
which elsewhere often means "for ever". So is a bare size in `trim`, `retention` and `repair limit`. Offsets, chunk sizes and the gateway's
limits may still be bare, since a slip there is refused or does no harm.

Two things stay in seconds. The load options of `bench` are shared with the scripts that drive other systems and older commits, and
destroy nothing. Python's `timeout=` is a float of seconds, as everywhere in Python.

## What would go

| Option | Why not |
|---|---|
| The command works it out from `ls` and `locate` | Ages go by the cluster's uptime, which a client can't see, and the rule would be written twice |
| The coordinator counts with a read-only loop | A second copy of the rules for skipped leases and open chunks |
| **The coordinator drops from a clone of the catalog, and counts** | Chosen. It is the code that will run. It stops at 65,536 chunks, and one count runs at a time |

Going through the other commands found five more ways to lose data unasked: `mv` or `undelete` into a directory with a rule, `trash empty`
(whose path defaults to `/`) and `rm --purge`, `backup` over any file, and `dev --dir` over somebody's `cluster.json`. A move asks only when
the limits change and something would go at once, so that rotating a log inside one directory never stops a script.

The dry run and the change are two requests. Chunks that are finished between them go too, if the rule says so.

## Naming the file by id

`trim --cursor` checked the cursor against the file, asked, and then trimmed by path. A file that was rotated into the name while the question waited lost 80 of its
100 unread records. `retention`, `mv`, `undelete`, `rm --purge` and `trash empty` had the same gap, and a retry of a trim or a rule had it with no question at all.
Each such request now carries the id that its caller found, beside the path, and the log entry acts on that id or on nothing.

| Option | Why not |
|---|---|
| Look again after the answer | It only narrows the gap |
| Send the id alone, and follow the file to its new name | Rights go by path, and the user agreed to a path. A refusal costs one more command |
| An optional id, for callers that ask first | A request that is held up in the network has the same gap, and the next caller would forget the id |
| Empty the trash up to the time of the listing | It saves sending the keys, but a purge would be the one request that destroys what it doesn't name |

The price is a look-up before each `rm` and `mv`, and that of two programs which replace one name at the same moment, one may be told to try again.
A rule on a directory still applies to files that arrive there later, as it is meant to.

## A cursor behind a pipe

`tail -f --cursor c | worker` saved its place once records were written, and a pipe holds 64 KiB. When the worker died, the same check lost
1,990 of 2,000 records. `tail` now notes a cursor at each record's end, and saves the newest one before what `FIONREAD` says is unread.
Linux goes on counting a pipe's contents after its reader has gone, so the last save is exact too. The cost is that `tail` has to wait for the
pipe to drain before it exits. What the worker has read and not dealt with can't be seen from here, and the help says so.

## Lines

`append` stopped at a blank or overlong line, and the gateway went on. Both now go on, and say so. A blank line takes no index, since the
gateway's `offsets` never had one for it, and `null` there already means a loss. A `\r` is kept: stripping it would be tidier for CRLF logs,
but `cat` would no longer give back the bytes that went in.

## Secrets

`--token-file TOKEN` printed the token in its error. So did `--credentials`, `--cluster`, a path, `--config`, `--cursor` and `--help`, each
by its own route. Everything that the command says on stderr now passes one filter, which knows tokens and keys by how they begin.
