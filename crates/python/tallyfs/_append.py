"""`Appender.append`, which is written in Python so that Ctrl-C can't make it raise once it has queued its record (W61).

CPython runs signals' handlers when a call of native code returns, before the caller has the result. It runs none after an
operator, and from 3.11 on none when a Python function returns to the Python code that called it.
"""

from ._native import Ack, Appender


def append(self: Appender, data: bytes | bytearray | memoryview | str) -> Ack:
    """Queues a record, waiting only while the queue is full. If this raises, the record was not queued."""
    return self << data


Appender.append = append  # type: ignore[method-assign]
