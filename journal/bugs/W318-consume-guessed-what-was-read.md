# W318: `consume` committed batches that its command never read, and failed `tac`

## How it showed

An independent test that followed the manual found it. `a-misspelt-filter | sort` committed a whole queue, and `tac` could never commit.

## Cause

The batch was a file, and its last position was taken for the amount read. Position 0 was excused, for commands that open `/dev/stdin`.

## Fix

The batch is a pipe, and is committed only if that is empty once the command has ended. The last record goes in only after the others have been taken, which also shows a command that stops early behind a large buffer.
A separate process fills the pipe. With a thread, killing `consume` would give the command a short batch, which it might store under the whole batch's name.

## Cost

Each batch starts one more process. A command can't seek in its input, and one that reads nothing, such as `true`, now fails.
One that reads everything and ignores some of it can't be told from one that did its work. mawk does that with a small batch, since it fills its buffer before it looks at a line.

## Test

The tests of a command's reading in `testing/interop/test_consumers.py`.

## What an independent test of the fix found

Node.js's `fs.readFileSync(process.stdin.fd)` reads without blocking, and failed with EAGAIN while the last record was held back.
A batch that fits in a pipe of 1 MiB is now all there before the command starts, and needs no process. The byte before its last record is a packet, at which a read ends, so a command that stops early still shows.
A larger batch is fed as before, and such a reader still fails on it, as it does behind a shell's pipe. Nothing is committed then.
The tests are `test_a_command_may_read_its_batch_without_blocking` and `test_no_read_of_a_batch_runs_on_into_its_last_record`.
