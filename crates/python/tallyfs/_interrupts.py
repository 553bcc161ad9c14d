"""Ctrl-C while an engine is reading a scan. Only text passes through an Arrow stream, so the exception goes round it."""

import contextlib
import functools
import os
import signal
import sys
import threading
from types import FrameType
from typing import Any

from . import _native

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


def watch() -> float | None:
    """Has Python tell engines' threads of each signal, unless it is telling somebody else.

    Gives the seconds for which one goes on waiting for a batch after Ctrl-C, or None if Ctrl-C is to end no scan.
    """
    handler = signal.getsignal(signal.SIGINT)
    is_default = handler is signal.default_int_handler
    if not (is_default or (callable(handler) and is_main_thread())):
        return None
    with contextlib.suppress(ValueError):  # Only the main thread may ask.
        _take_wakeup_fd_if_free()
    return _DELAY if is_default else _OWN_HANDLER_DELAY


def _take_wakeup_fd_if_free() -> None:
    """Python tells of its descriptor only when it is replaced. So a spare one catches the signals that come meanwhile."""
    ours, (caught, spare) = _native.wakeup_fd(), _spare_pipe()
    _wakeup_fds.update((ours, spare))
    # A signal's handler may raise after any call, and the call's result is then lost. So native code stores this one.
    found: list[int] = []
    try:
        found.extend(map(functools.partial(signal.set_wakeup_fd, warn_on_full_buffer=False), [spare]))
    finally:
        if found:
            chosen = ours if found[0] == -1 or found[0] in _wakeup_fds else found[0]
            try:
                signal.set_wakeup_fd(chosen, warn_on_full_buffer=False)
            finally:
                with contextlib.suppress(BlockingIOError):
                    os.write(chosen, os.read(caught, 256))


def _spare_pipe() -> tuple[int, int]:
    if (pid := os.getpid()) not in _spare_pipes:
        _spare_pipes[pid] = os.pipe2(os.O_NONBLOCK | os.O_CLOEXEC)
    return _spare_pipes[pid]


def _stop_telling_the_parent() -> None:
    if _wakeup_fds and (other := signal.set_wakeup_fd(-1)) not in _wakeup_fds:
        signal.set_wakeup_fd(other)


_wakeup_fds: set[int] = set()
_spare_pipes: dict[int, tuple[int, int]] = {}
os.register_at_fork(after_in_child=_stop_telling_the_parent)
