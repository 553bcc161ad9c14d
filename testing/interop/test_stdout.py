"""What `cat` and `tail` make of whoever reads their output. Node.js gives its children sockets, where others give pipes."""

import os
import select
import socket
import subprocess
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
    # It saves nothing while a write is blocked, and a socket doesn't say afterwards how much had been read.
    repeats_max = taken if channel == "socket" and taken < count else 0
    assert count - taken <= left <= count - taken + repeats_max


@pytest.mark.parametrize("channel", CHANNELS)
def test_a_cursor_moves_on_while_its_output_is_read(cluster, path, tmp_path, channel):
    count, place = 20_000, tmp_path / "place"
    command = ["cat", path, "--cursor", place]
    cluster.run("append", path, input=b"first\n")
    cluster.run(*command)
    first_place = place.read_text()
    cluster.run("append", path, input=b"".join(b"%0999d\n" % number for number in range(count)))
    ours, theirs = CHANNELS[channel]()
    with running([BINARY, "--cluster", cluster.addrs, *command], stdout=theirs) as cat:
        os.close(theirs)
        taken_bytes = 0
        while place.read_text() == first_place:
            taken_bytes += len(os.read(ours, 16_000))
            assert taken_bytes < 1000 * count // 2, "the cursor hasn't moved"
            time.sleep(0.02)
        os.close(ours)
        assert cat.wait(TIMEOUT) == 0
    assert count - taken_bytes // 1000 <= len(cluster.run(*command).splitlines()) < count


@pytest.mark.parametrize("channel", CHANNELS)
def test_a_follower_of_a_quiet_file_ends_when_its_reader_leaves(cluster, path, channel):
    cluster.run("append", path, input=b"done\n")
    ours, theirs = CHANNELS[channel]()
    with running([BINARY, "--cluster", cluster.addrs, "tail", "-f", path], stdout=theirs) as tail:
        os.close(theirs)
        assert os.read(ours, 5) == b"done\n"
        os.close(ours)
        assert tail.wait(TIMEOUT) == 0


@pytest.mark.parametrize("has_cursor", [False, True])
@pytest.mark.parametrize("command, count", [(["cat"], 20_000), (["tail", "-f"], 1)])
def test_a_reset_of_a_network_connection_is_a_failure(cluster, path, tmp_path, command, count, has_cursor):
    cluster.run("append", path, input=(b"x" * 999 + b"\n") * count)
    argv = [BINARY, "--cluster", cluster.addrs, *command, path] + ["--cursor", tmp_path / "place"] * has_cursor
    with (
        socket.create_server(("127.0.0.1", 0)) as listener,
        socket.create_connection(listener.getsockname()) as theirs,
        running(argv, stdout=theirs, stderr=subprocess.PIPE) as printer,
    ):
        with listener.accept()[0] as ours:
            assert ours.recv(1) == b"x"
        assert printer.wait(TIMEOUT) == 1
        assert b"can't write to stdout" in printer.stderr.read()


def datagrams():
    return [end.detach() for end in socket.socketpair(type=socket.SOCK_DGRAM)]


@pytest.mark.parametrize("channel", [os.openpty, datagrams])
def test_no_cursor_is_saved_where_unread_output_cant_be_counted(cluster, path, tmp_path, channel):
    cluster.run("append", path, input=b"unread\n")
    cat, place = [BINARY, "--cluster", cluster.addrs, "cat", path], tmp_path / "place"
    ours, theirs = channel()
    with open(ours, "rb"), open(theirs, "wb") as stdout:
        refused = subprocess.run([*cat, "--cursor", place], stdout=stdout, stderr=subprocess.PIPE, timeout=TIMEOUT, check=False)
        assert cluster.run("cat", path, "--cursor", place) == b"unread\n"
        assert refused.returncode == 1 and b"a pipe or a file" in refused.stderr
        subprocess.run([*cat, "--to-cursor", place], stdout=stdout, timeout=TIMEOUT, check=True)
