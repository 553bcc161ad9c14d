# H18: A Python program hung at exit after a partial scan

## How it showed

`pyarrow.dataset.Scanner.from_batches(…).head(1)` on a scan printed its answer and never exited, in ten runs of ten.

## Cause

Arrow's read-ahead thread took the GIL to wait for the next batch. Python parks a thread that asks for the GIL during its shutdown, and Arrow's exit handler waits for that thread.

## Fix

A thread that Python doesn't know waits for a batch without the GIL. Python's own threads wait as before, so they still release the GIL and see Ctrl-C.

## Test

```sh
python -m pytest testing/interop -k part_of_a_scan
```

## Cost

The error that ends a scan has the client's text without the name of a Python exception before it. The package has one `unsafe` call, to ask whether Python knows the thread.
