# L13: `mv FILE /missing/` made a file

## How it showed

With no directory `/archive`, `mv /monday /archive/` and `mv /tuesday /archive/` both exited 0. The second sent the first file to the trash unannounced, where it expired after a day.

## Cause

A path loses its last slash when it is parsed, so `mv` took the directory's name for a file's.

## Fix

The command keeps the slash. A file is then moved only into a directory that exists, and a file at that path is never replaced. A directory may still be renamed to such a path, as on Unix.
`Client::rename`, and so Python's `mv`, refuse such a path for a file. `undelete --to DIR/` puts what it brings back in that directory.

## Test

    python -m pytest testing/interop -k moves_into_a_directory
    cargo test -p tallyfs --test e2e ends_with_a_slash
    cargo test -p tallyfs-client --test cluster ends_with_a_slash

## Cost

A script that relied on the slash being ignored now fails, or for `undelete` gets another path. No format changed.

## Review

An independent review read `mv`, `undelete` and `Destination`, ran the tests above, and found nothing.
