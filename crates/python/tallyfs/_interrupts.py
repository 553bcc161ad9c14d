"""Ctrl-C while an engine is reading a scan. Only text passes through an Arrow stream, so the exception goes round it."""

import dis
import functools
import signal
import sys
import threading
from types import FrameType
from typing import Any

# The only instructions whose result a signal handler's exception can replace. `src/receipt.rs` uses them.
CALL_OPCODES = frozenset(code for name, code in dis.opmap.items() if name.startswith(("CALL", "PRECALL")))

# An engine that looks for Ctrl-C itself is to find that first, and not the stream's failure.
_DELAY = 0.5
# A program's own handler can't run while the engine holds the main thread. It may want the query to finish, so a failover
# has time to pass.
_OWN_HANDLER_DELAY = 5.0


class _Raiser(functools.partial[Any]):
    """A frame's trace function, which puts back what it replaced when Python drops it.

    It is a `partial`, so that it has no frame of its own, through which the exception's traceback would keep it.
    """

    replaced: tuple[FrameType, Any, Any]

    def __del__(self) -> None:
        frame, frame_tracer, tracer = self.replaced
        frame.f_trace = frame_tracer
        sys.settrace(tracer)


def _raise(error: BaseException, *_event: Any) -> None:
    raise error


def raise_at_call(error: BaseException) -> None:
    """Has `error` replace the exception with which the engine's call is about to fail. The stream calls this.

    A trace function's exception replaces the one that it is told of, before any handler runs. Python then ends the tracing
    and drops that function, which is when a debugger's tracing is put back.
    """
    if (caller := sys._getframe().f_back) and not isinstance(caller.f_trace, _Raiser):
        raiser = _Raiser(_raise, error)
        raiser.replaced = (caller, caller.f_trace, sys.gettrace())
        caller.f_trace = raiser
        sys.settrace(lambda *_: None)


def is_main_thread() -> bool:
    return threading.get_ident() == threading.main_thread().ident


def delay() -> float | None:
    """The seconds for which an engine's thread goes on waiting for a batch after Ctrl-C, or None if that is to end no scan."""
    handler = signal.getsignal(signal.SIGINT)
    if handler is signal.default_int_handler:
        return _DELAY
    return _OWN_HANDLER_DELAY if callable(handler) and is_main_thread() else None


def main_thread_frame() -> FrameType | None:
    return sys._current_frames().get(threading.main_thread().ident or 0)
