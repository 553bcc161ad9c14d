# A Rust client inside a Python process

Python programs fork without warning (`multiprocessing` does by default before 3.14), expect Ctrl-C to work, and hand data to engines that
call back from their own threads.

## Fork

A child inherits a runtime with no threads, sockets that the parent is still using, and its parent's writer id. Using the id would
reuse sequence numbers (S8). Even dropping the client is harmful: it would take the parent's sockets out of the epoll set that the
two share. So everything native is tagged with the process that made it, and a child neither touches nor drops it, but makes its own.

That leaves the locks. `parking_lot` keeps waiting threads in one table for the whole process, so a thread that is queued on a lock
at the fork would leave a stale entry for the child's new locks to trip over. The options, reasoned about and not measured:

| Option | |
|---|---|
| Release the GIL and `block_on`, with a pool of workers | The usual way. Any of those threads may be queued on a lock at the fork |
| Stop all threads in an at-fork hook | Needs a gate around every call, and makes every fork wait for it |
| **One worker, and Python's threads poll only while they hold the GIL** | The forking thread has the GIL, so at most one thread is in the client, and nobody is queued |

Only sleeping releases the GIL, so an append that finds room never gives it up. The price is that a process uses about two cores at
most, and that a reader's polling runs under the GIL. `scan` builds its batches on the worker instead.

## Ctrl-C in a scan

An Arrow C stream can return only an error number and text. The first version returned "interrupted" and raised the signal again, so
that Python would get a real `KeyboardInterrupt` when it next ran. With nothing catching the engine's exception, the next thing to
look for signals was the traceback printer, which died with `lost sys.stderr` and a dump of object addresses. Now the engine's own
exception carries the word `KeyboardInterrupt`. The catch is that `except Exception` around a query swallows that Ctrl-C.

## Arrow

`scan` returns something that opens a new stream each time it is asked, over a range fixed beforehand, so that an engine can look at
the schema first, or join the file with itself. It uses `arrow-array` and `arrow-schema` rather than our own unsafe C structs. They
and pyo3 are behind a feature that only `pip install` turns on, so building or testing the workspace compiles none of them.
