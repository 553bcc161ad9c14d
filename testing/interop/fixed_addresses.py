"""Stored clusters can run only at the addresses that they had, so they take turns or get networks of their own."""

import contextlib
import ctypes
import fcntl
import socket
import struct
import time
from collections.abc import Iterator

from harness import TIMEOUT

CLONE_NEWNET = 0x40000000
SIOCSIFFLAGS = 0x8914
IFF_UP = 1


@contextlib.contextmanager
def own_network_if_root() -> Iterator[None]:
    """Gives a loopback of its own to this thread, and to the threads and processes that it starts in the block.

    The block can't use a cluster that was started before it, nor the package `tallyfs`, whose threads serve the whole process.
    """
    libc = ctypes.CDLL(None)
    with open("/proc/thread-self/ns/net") as earlier:
        if libc.unshare(CLONE_NEWNET) != 0:
            yield
            return
        try:
            with socket.socket() as control:
                fcntl.ioctl(control, SIOCSIFFLAGS, struct.pack("16sH22x", b"lo", IFF_UP))
            yield
        finally:
            assert libc.setns(earlier.fileno(), CLONE_NEWNET) == 0


@contextlib.contextmanager
def sole_use_of(host: str, first_port: int) -> Iterator[None]:
    """Takes turns, even across checkouts. The lock is the port before a cluster's, since it is shared as the addresses are."""
    deadline = time.monotonic() + 10 * TIMEOUT
    with socket.socket() as lock:
        while True:
            try:
                lock.bind((host, first_port - 1))
                break
            except OSError:
                assert time.monotonic() < deadline, f"something else keeps {host}:{first_port - 1}"
                time.sleep(0.1)
        yield
