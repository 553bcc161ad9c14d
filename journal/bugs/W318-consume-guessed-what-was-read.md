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
