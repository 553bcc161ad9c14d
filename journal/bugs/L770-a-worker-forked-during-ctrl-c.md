# L770: A Python worker that was forked while Ctrl-C was handled lost its records

- **Found by** an independent test of the clients and connectors.
- **How it showed.** Workers that were started inside `except KeyboardInterrupt:` exited 0, and stored none of their 400 records.
- **Cause.** The flush at exit was skipped if `sys.exc_info()` had a `KeyboardInterrupt`, and a forked child inherits its parent's. Its twin was `sys.last_value`, which consoles and GUI toolkits also set for an exception that they catch.
- **Fix.** A worker always flushes. A main program skips the flush only if the interrupt left its outermost frame, so that it fails anyway.
- **Cost.** A worker that Ctrl-C ends waits for its records, until its timeout or a second Ctrl-C.
- **Test.** The last two endings in `testing/interop/test_python_exit.py`.
