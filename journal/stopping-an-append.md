# Stopping an `append`, and the times that it is given

## A stop

SIGTERM or Ctrl-C killed `append` at once. In six runs of six, 20 to 120 lines had left the pipe and were never stored, so each restart of a service lost some.

| Option | Outcome |
|---|---|
| Store the whole lines that have been read, and exit | A read usually ends within a line. That line's start is lost, and the next run stores its rest as a record |
| Store the unfinished line too | It makes two torn records of one line |
| Read on to the end of the input | A stop would never end behind `tail -f` |
| **Read a byte at a time to the line's end, for at most 2 s** | Chosen. Every byte is stored, still in the pipe, or named in an error |

Ctrl-C also kills the program that writes the pipe, often within a line. So after a signal, the end of the input doesn't finish a line. The handler itself sets the flag, since a task could hear of the signal after the reading thread had seen that end.

That only narrowed the race, since the handler ran on another thread. Now one thread alone takes these signals, and at the end of the input the reader waits for that thread to answer, which it does only after any pending handler.
Linux signals a group's processes one by one, so the writer could still die first. The reader therefore first makes a call that waits for the kernel's lock on the list of processes. That part rests on reading the kernel's design, and no test can provoke it.

Waiting a moment for a signal at every unfinished end would have slowed each `printf x | tallyfs append`. A writer that is killed by itself, before `append` is, still has its unfinished line stored, as at any end of the input.

The command then ends by the signal, as it did before. Status 0 would let `append < file && rm file` remove unread lines, and status 1 would make a service manager report every stop as a failure.

The same six runs now lose nothing.

## Times in JSON

A line's `timestamp_ms` was kept only if `cat` had printed it, and its `time` never. Both are now stored as the producer's time, and a value that isn't a time is refused.
Windows of time still go by the append, since selecting by a producer's time needs an index that no chunk has.

`test_append_ignores_a_users_own_field_named_timestamp_ms` asserted the old behaviour. `a_time_in_a_line_of_json_is_kept_as_the_producers` replaces it.

## Records of over 1 MiB

Kafka's port takes a record of nearly 16 MiB if its batch compresses to fit a frame, so `cat | append` couldn't copy every file. A line that `cat` printed with a producer's time now gets a pack of its own, at zstd's level 1 or, if that is too large, level 19.

## A drain that rested for too long

The simulator's seed 1 left a replica in the log for over two minutes after hours of read errors had passed. The rest after a failed drain grows to ten times the try, and that try had been slow.
A cap on the rest would have given a bad sector a fixed share of the drive. Instead, the rest ends once the replica has been verified. Only that seed has shown it, and it has no scripted test.
