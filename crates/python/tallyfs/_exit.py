"""What the flush at exit needs to know from Python. The flush itself is in `src/exit.rs`."""

import atexit
import contextlib
import os
import sys
import threading

from . import _native

_FLUSHER_NAME = "tallyfs-exit"


@atexit.register
def _skip_flush_after_ctrl_c() -> None:
    """A program that Ctrl-C has ended fails anyway, and an unresponsive cluster may be why the user pressed it."""
    # Consoles and GUI toolkits also note the exceptions that they catch, but those never reach the outermost frame.
    traceback = getattr(sys, "last_traceback", None)
    has_ended_program = traceback is not None and traceback.tb_frame.f_back is None and not hasattr(sys, "ps1")
    if has_ended_program and isinstance(sys.last_value, KeyboardInterrupt):
        _native.skip_flush_at_exit()


def watch_worker() -> None:
    """Has this process flush as it ends, if it is a worker of `multiprocessing`. Those end with `os._exit`."""
    if util := sys.modules.get("multiprocessing.util"):

        def register(_: object) -> None:
            util.Finalize(None, _flush_worker, exitpriority=-100)

        register(None)
        # A worker that is still importing the main module has yet to clear its finalizers.
        util.register_after_fork(_flush_worker, register)
        # A thread may open the first appender after the finalizers have run.
        if util.is_exiting():
            _flush_worker()


def _flush_worker() -> None:
    """It flushes after Ctrl-C too, since a forked worker also sees the exception that its parent was handling."""
    if sys.modules["multiprocessing"].parent_process() is None:
        return
    # A worker runs its finalizers before it waits for its threads, and those may go on appending.
    if set(_awaited_threads()) - {threading.main_thread()}:
        threading.Thread(target=_flush_after_threads, name=_FLUSHER_NAME, daemon=False).start()
    else:
        _flush_or_fail()


def _awaited_threads() -> list[threading.Thread]:
    """The program's threads that must end before the process does."""
    return [it for it in threading.enumerate() if it.is_alive() and not it.daemon and it.name != _FLUSHER_NAME]


def _flush_after_threads() -> None:
    while threads := _awaited_threads():
        threads[0].join()
    _flush_or_fail()


def _flush_or_fail() -> None:
    with contextlib.suppress(KeyboardInterrupt):
        if _native.flush_all():
            return
    with contextlib.suppress(Exception):
        sys.stdout.flush()
    os._exit(1)
