"""What `cat` and `tail` make of whoever reads their output. Node.js gives its children sockets, where others give pipes."""

import os
import select
import socket
import time

import pytest
from harness import BINARY, TIMEOUT, running

CHANNELS = {"pipe": os.pipe, "socket": lambda: [end.detach() for end in socket.socketpair()]}


@pytest.mark.parametrize("channel", CHANNELS)
@pytest.mark.parametrize("count, taken", [(1000, 0), (1000, 600), (1000, 1000), (100_000, 50_000)])
def test_a_cursor_never_passes_unread_output(cluster, path, tmp_path, channel, count, taken):
    cluster.run("append", path, input=b"".join(b"%09d\n" % number for number in range(count)))
    ours, theirs = CHANNELS[channel]()
    command = ["cat", path, "--cursor", tmp_path / "place"]
    with running([BINARY, "--cluster", cluster.addrs, *command], stdout=theirs) as cat:
        os.close(theirs)
        select.select([ours], [], [], TIMEOUT)
        wanted = 10 * taken
        while wanted:
            wanted -= len(os.read(ours, wanted))
        time.sleep(0.5)  # It saves its place ten times a second.
        os.close(ours)
        assert cat.wait(TIMEOUT) == 0
    left = len(cluster.run(*command).splitlines())
    repeats_max = 30_000 if channel == "socket" and taken < count else 0
    assert count - taken <= left <= count - taken + repeats_max


@pytest.mark.parametrize("channel", CHANNELS)
def test_a_follower_of_a_quiet_file_ends_when_its_reader_leaves(cluster, path, channel):
    cluster.run("append", path, input=b"done\n")
    ours, theirs = CHANNELS[channel]()
    with running([BINARY, "--cluster", cluster.addrs, "tail", "-f", path], stdout=theirs) as tail:
        os.close(theirs)
        assert os.read(ours, 5) == b"done\n"
        os.close(ours)
        assert tail.wait(TIMEOUT) == 0
