"""What the command line, Python and the gateway tell readers of a late disk, an accepted loss and a wait for a seal."""

import contextlib
import http.client
import json
import os
import re
import shlex
import shutil
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pyarrow
import pytest
import tallyfs
from harness import BINARY, TIMEOUT, Gateway, eventually, running, tool
from operating import Operator

PATH = "/queue"


class Consumers:
    """One consumer through each interface, all of which have read the whole file."""

    def __init__(self, operator, records):
        self.operator, self.fs = operator, tallyfs.connect(operator.cluster.addrs, timeout=TIMEOUT)
        self.cat = ["cat", PATH, "--timeout", "1m", "--cursor", operator.dir / "cursor"]
        assert operator.run(*self.cat).split() == records
        reader = self.fs.read(PATH)
        assert [record.data for record in reader] == records
        self.cursor = reader.cursor

    def get(self, query=""):
        return self.operator.cluster.gateway.request("GET", f"/v1/files{PATH}?cursor={self.cursor}{query}")

    def expect_a_loss(self, start, caplog):
        """Each fails even if it allows repeats, and goes on if it allows gaps, naming the range."""
        words, warning = rf"between offsets {start} and \d+, .* gaps allowed", rf"passed offsets {start} to \d+, "
        for allow_repeats in [False, True]:
            ended = self.operator.attempt(*self.cat, *["--allow-repeats"] * allow_repeats)
            assert (ended.returncode, ended.stdout) == (1, b"") and re.search(words, ended.stderr.decode())
            with pytest.raises(tallyfs.Lost, match=words):
                next(self.fs.read(PATH, cursor=self.cursor, allow_repeats=allow_repeats))
            reply = self.get("&allow_repeats=true" * allow_repeats)
            assert reply.status == 410 and re.search(words, reply.text)

        ended = self.operator.attempt(*self.cat, "--allow-gaps")
        assert (ended.returncode, ended.stdout) == (0, b"") and re.search(warning, ended.stderr.decode())
        assert self.operator.run(*self.cat) == b""
        reader = self.fs.read(PATH, cursor=self.cursor, allow_gaps=True)
        assert list(reader) == [] and re.search(warning, caplog.text)
        assert list(self.fs.read(PATH, cursor=reader.cursor)) == []
        lines = [json.loads(line) for line in self.get("&allow_gaps=true&format=json&cursors=true").text.splitlines()]
        assert any(re.search(warning, line.get("gap", "")) for line in lines)
        self.cursor = lines[-1]["cursor"]
        reply = self.get()
        assert (reply.status, reply.text) == (200, "")


def test_consumers_are_told_of_a_late_disks_records_and_the_alarms_command_copies_them(caplog, capfd):
    with Operator.of_new_cluster(servers=3) as operator:
        out = tallyfs.connect(operator.cluster.addrs).appender(PATH)
        out.append(b"a").result()
        old, *late = [operator.node(addr)["dir"] for addr in operator.servers]
        with operator.cluster.paused(*operator.coordinators):
            tool("cp", "-a", old, f"{old}.image")
            offsets = [out.append(record, key=b"key").result() for record in [b"b", b"c"]]
            operator.cluster.signal(signal.SIGSTOP, *operator.servers)
            operator.stop(*operator.coordinators, *operator.servers)
            shutil.rmtree(old)
            shutil.move(f"{old}.image", old)
            for directory in late:
                shutil.move(directory, f"{directory}.unmounted")
            operator.start(*operator.coordinators, *operator.servers)
        operator.run("append", PATH, input=b"z\n")
        consumers = Consumers(operator, [b"a", b"z"])

        operator.destroy(operator.servers[1])
        shutil.move(f"{late[0]}.unmounted", late[0])
        operator.start(operator.servers[1])
        [alarm] = eventually("an alarm", lambda: [it for it in operator.json("status").get("alarms", []) if "`tallyfs inspect" in it])
        assert operator.attempt("status").returncode == 3
        command, fs = alarm.split("`")[1], consumers.fs
        environment = os.environ | {"TALLYFS_CLUSTER": operator.cluster.addrs}
        subprocess.run(["bash", "-o", "pipefail", "-c", command.replace("tallyfs ", f"{BINARY} ")], env=environment, check=True)
        words = shlex.split(command)
        assert [(it.key, it.data) for it in fs.read(words[words.index("append") + 1])] == [(b"key", b"b"), (b"key", b"c")]
        os.remove(words[2])
        eventually("the alarm ends", lambda: operator.attempt("status").returncode == 0)

        consumers.expect_a_loss(offsets[0], caplog)
        s3 = Gateway(operator.cluster.s3.removeprefix("http://"))
        lost, left = (s3.request("GET", f"/now/{key}") for key in re.findall("<Key>(queue\\.\\d.*?)</Key>", s3.request("GET", "/now").text))
        assert (lost.status, left.text) == (400, "z\n") and f"between offsets {offsets[0]} and" in lost.text
        assert pyarrow.table(fs.scan(PATH, allow_gaps=True))["data"].to_pylist() == [b"a", b"z"]
        assert f"passed offsets {offsets[0]} to " in capfd.readouterr().err
        assert [it.data for batch in fs.consumer("job", PATH, allow_gaps=True) for it in batch] == [b"a", b"z"]
        assert "passed numbers " in caplog.text


def test_a_reply_of_lines_names_a_gap_in_its_headers_or_fails_at_it():
    with Operator.of_new_cluster(servers=3) as operator:
        # These fill a chunk, whose numbers come before the loss.
        early = b"".join(os.urandom(100_000).hex().encode() + b"\n" for _ in range(60))
        operator.run("append", PATH, input=early)
        cursor = Consumers(operator, early.split()).cursor
        eventually("they have numbers", lambda: operator.json("stat", PATH)["next_number"] == 60)
        operator.lose_coordinators_and_restore(operator.back_up())
        operator.run("append", PATH, "--timeout", "1m", input=b"b\n")
        eventually("a new reader gets no error", lambda: operator.attempt("cat", PATH).returncode == 0)
        gateway = operator.cluster.gateway
        named = gateway.get(f"{PATH}?cursor={cursor}&allow_gaps=true")
        assert "passed offsets" in named.headers["tallyfs-gap"] and named.read() == b"b\n"
        with pytest.raises(http.client.IncompleteRead) as cut_off:
            gateway.get(f"{PATH}?order=number&allow_gaps=true").read()
        assert cut_off.value.partial and early.startswith(cut_off.value.partial)


def test_consumers_are_told_once_of_an_accepted_loss_even_if_no_record_follows(caplog):
    with Operator.of_new_cluster(servers=3) as operator:
        operator.run("append", PATH, input=b"a\n")
        consumers, backup = Consumers(operator, [b"a"]), operator.back_up()
        operator.lose_coordinators_and_restore(backup)
        eventually("a new reader gets no error", lambda: operator.attempt("cat", PATH).returncode == 0)
        consumers.expect_a_loss(r"\d+", caplog)


def test_followers_say_that_they_are_waiting_for_a_seal_to_find_their_start(caplog):
    with ThreadPoolExecutor() as pool, Operator.of_new_cluster(servers=3) as operator:
        operator.run("append", PATH, input=b"a\n")
        operator.stop(*operator.servers)
        fs = tallyfs.connect(operator.cluster.addrs, timeout=TIMEOUT)
        record = pool.submit(lambda: next(fs.read(PATH, since="1h", follow=True)))
        argv = [BINARY, "--cluster", operator.cluster.addrs, "tail", "-f", PATH]
        with contextlib.ExitStack() as stack:
            try:
                eventually("Python says so", lambda: "waiting for a seal" in caplog.text)
                tail = stack.enter_context(running(argv, stdout=subprocess.PIPE, stderr=subprocess.PIPE))
                assert b"waiting for a seal" in pool.submit(tail.stderr.readline).result(TIMEOUT)
            finally:
                operator.start(*operator.servers)
                assert record.result(TIMEOUT).data == b"a"
            assert tail.stdout.readline() == b"a\n"


def test_tail_of_a_wide_file_whose_last_records_are_unknown_has_what_came_while_it_waited_for_a_seal():
    with ThreadPoolExecutor() as pool, Operator.of_new_cluster(servers=6) as operator:
        fs = tallyfs.connect(operator.cluster.addrs, timeout=TIMEOUT)
        operator.run("append", PATH, input=b"")
        fs.set_width_limits(PATH, min=2, max=2)
        for number in range(16):
            with fs.appender(PATH, producer=f"p{number}") as out:
                out.append(b"old")
        stopped = operator.cluster.replicas(PATH)
        operator.stop(*stopped)
        argv = [BINARY, "--cluster", operator.cluster.addrs, "tail", "-f", PATH]
        with running(argv, stdout=subprocess.PIPE, stderr=subprocess.PIPE) as tail:
            try:
                assert pool.submit(tail.stderr.readline).result(TIMEOUT), "a warning shows that it has started"
                operator.run("append", PATH, input=b"meanwhile\n")
            finally:
                operator.start(*stopped)
            assert pool.submit(next, (line for line in tail.stdout if line != b"old\n")).result(TIMEOUT) == b"meanwhile\n"


def test_followers_say_that_they_are_waiting_for_a_seal_and_then_go_on(caplog):
    with ThreadPoolExecutor() as pool, Operator.of_new_cluster(servers=3) as operator:
        operator.run("append", PATH, input=b"a\n")
        follower = tallyfs.connect(operator.cluster.addrs).read(PATH, follow=True)
        operator.stop(*operator.servers)
        argv = [BINARY, "--cluster", operator.cluster.addrs, "tail", "-f", "--from", "0", PATH]
        with (
            running(argv, stdout=subprocess.PIPE, stderr=subprocess.PIPE) as tail,
            contextlib.closing(operator.cluster.gateway.connect()) as connection,
        ):
            record = pool.submit(next, follower)
            try:
                connection.request("GET", f"/v1/files{PATH}?follow=true&format=json&cursors=true")
                lines = map(json.loads, connection.getresponse())
                assert "past offset 0" in eventually("the gateway says so", lambda: next(lines).get("waiting"))
                assert b"waiting for a seal" in pool.submit(tail.stderr.readline).result(TIMEOUT)
                eventually("Python says so", lambda: "waiting for a seal" in caplog.text)
            finally:
                operator.start(*operator.servers)
                assert record.result(TIMEOUT).data == b"a"
            assert tail.stdout.readline() == b"a\n"
            assert eventually("the gateway goes on", lambda: next(lines).get("data")) == "YQ=="
