# L190: A worker's thread outlived the flush at exit

An independent reading found this.

## Cause

A worker of `multiprocessing` flushed its appenders in a finalizer. In Python 3.11 a worker runs its finalizers when its target returns, then waits for its threads, and then calls `os._exit`.
So the records that such a thread had queued were dropped, and the worker exited 0. None of them had been acknowledged.

## Fix

If the worker has threads to wait for, the flush runs in one more thread, which joins the others first. It is started too if the first appender is opened after the finalizers have run.
Joining them in the finalizer itself would hang, since a `ThreadPoolExecutor`'s threads end only once the main thread begins to wait.

## Test

    pytest testing/interop/test_python_exit.py -k thread
