"""Ctrl-C while an engine is reading a scan. Only text passes through an Arrow stream, so the exception goes round it."""

import contextlib
import os
import signal
import sys
from types import FrameType
from typing import Any

from . import _native


def raise_at_call(error: BaseException) -> None:
    """Has `error` replace the exception with which the engine's call is about to fail. The stream calls this.

    A trace function's exception replaces the one that it is told of, before any handler runs, and ends the tracing.
    A debugger's tracing would end too, so under one the engine's exception stays.
    """

    def trace(frame: FrameType, event: str, argument: Any) -> None:
        raise error

    if (caller := sys._getframe().f_back) and sys.gettrace() is None:
        caller.f_trace = trace
        sys.settrace(lambda *_: None)


def watch() -> bool:
    """Has Python tell engines' threads of each signal, unless it is telling somebody else. Says whether Ctrl-C is to end a scan."""
    if signal.getsignal(signal.SIGINT) is not signal.default_int_handler:
        return False
    with contextlib.suppress(ValueError):  # Only the main thread may ask.
        ours = _native.wakeup_fd()
        other = signal.set_wakeup_fd(ours, warn_on_full_buffer=False)
        if other != -1 and other not in _wakeup_fds:
            signal.set_wakeup_fd(other)
        _wakeup_fds.add(ours)
    return True


def _stop_telling_the_parent() -> None:
    if _wakeup_fds and (other := signal.set_wakeup_fd(-1)) not in _wakeup_fds:
        signal.set_wakeup_fd(other)


_wakeup_fds: set[int] = set()
os.register_at_fork(after_in_child=_stop_telling_the_parent)
