"""Every interface reads a directory or a pattern, and `consume` sets bad records aside."""

import base64
import json
import os
import signal
import subprocess

import pyarrow
import pytest
import tallyfs
from harness import BINARY, TIMEOUT, eventually, running


@pytest.fixture
def day(cluster, path):
    for name, lines in [("10.log", b"c\nd\n"), ("09.log", b"a\nb\n"), ("notes", b"e\n")]:
        cluster.run("append", f"{path}/{name}", input=lines)
    return path


def attempt(cluster, *arguments, **options):
    argv = [BINARY, "--cluster", cluster.addrs, *arguments]
    return subprocess.run(argv, capture_output=True, text=True, timeout=TIMEOUT, **options)


@pytest.mark.parametrize(("rest", "expected"), [("", "abcde"), ("/*.log", "abcd"), ("/1[0-9].*", "cd")])
def test_every_interface_gives_the_same_records(cluster, day, rest, expected):
    path, records, fs = day + rest, [letter.encode() for letter in expected], tallyfs.connect(cluster.addrs)
    assert cluster.lines(path) == records
    assert cluster.run("tail", path).split() == records
    assert cluster.run("cat", path, "--since", "1h", "--order", "number").split() == records
    assert cluster.run("consume", "c", path, "--", "cat").split() == records
    assert cluster.run("consume", "c", path, "--", "cat") == b""
    assert cluster.gateway.get(path).read().split() == records
    assert [record.data for record in fs.read(path)] == records
    assert pyarrow.table(fs.scan(path))["data"].to_pylist() == records

    as_json = cluster.run("cat", path, "--json")
    assert cluster.gateway.get(f"{path}?format=json").read() == as_json
    reader = fs.read(path)
    assert [json.loads(line)["path"] for line in as_json.splitlines()] == [reader.path for _ in reader]
    assert json.loads(as_json.splitlines()[0])["path"].endswith(".log")


def test_no_match_and_bounds_of_one_file_are_refused(cluster, day):
    for arguments, words in [([f"{day}/*.txt"], "no such file"), ([day, "--from-number", "1"], "its own offsets and numbers")]:
        ended = attempt(cluster, "cat", *arguments)
        assert ended.returncode == 1 and words in ended.stderr and not ended.stdout
    assert [cluster.gateway.get(day + rest).status for rest in ["/*.txt", "?from=0"]] == [404, 400]


def test_a_directorys_cursor_is_the_same_in_every_interface(cluster, day, tmp_path):
    cursor = tmp_path / "cursor"
    assert cluster.run("cat", day, "--cursor", cursor) == b"a\nb\nc\nd\ne\n"
    cluster.run("append", f"{day}/09.log", input=b"f\n")
    cluster.run("append", f"{day}/11.log", input=b"g\n")
    text = cursor.read_text().strip()
    assert [record.data for record in tallyfs.connect(cluster.addrs).read(day, cursor=text)] == [b"f", b"g"]
    *lines, last = map(json.loads, cluster.gateway.get(f"{day}?format=json&cursors=true&cursor={text}").read().splitlines())
    assert [base64.b64decode(line["data"]) for line in lines if "data" in line] == [b"f", b"g"]
    assert cluster.gateway.get(f"{day}?cursor={last['cursor']}").read() == b""
    cluster.run("append", f"{day}/notes", input=b"unread\n")
    cluster.run("rm", f"{day}/notes")
    ended = attempt(cluster, "cat", day, "--cursor", cursor)
    assert (ended.returncode, ended.stdout) == (1, "") and "a file has been removed" in ended.stderr
    ended = attempt(cluster, "cat", day, "--cursor", cursor, "--allow-gaps")
    assert (ended.returncode, ended.stdout) == (0, "f\ng\n") and "a file that has gone" in ended.stderr


def test_followers_take_up_new_files(cluster, day):
    consume = ["consume", "c", day, "--follow", "--", "sh", "-c", "sed s,^,$TALLYFS_PATH:,"]
    with (
        running([BINARY, "--cluster", cluster.addrs, "tail", "-f", day], stdout=subprocess.PIPE) as tail,
        running([BINARY, "--cluster", cluster.addrs, *consume], stdout=subprocess.PIPE) as consumer,
    ):
        streams = [tail.stdout, consumer.stdout, cluster.gateway.get(f"{day}?follow=true")]
        for stream in streams:
            assert sorted(stream.readline()[-2] for _ in range(5)) == list(b"abcde")
        cluster.run("append", f"{day}/11.log", input=b"f\n")
        assert [stream.readline() for stream in streams] == [b"f\n", f"{day}/11.log:f\n".encode(), b"f\n"]
        streams[2].close()
        consumer.terminate()
        assert consumer.wait(TIMEOUT) == 0


@pytest.mark.parametrize("flags", [[], ["--shared"]])
def test_only_the_records_that_fail_alone_become_dead_letters(cluster, path, tmp_path, flags):
    numbers, dead = [str(number) for number in range(1000)], f"{path}.dead"
    cluster.run("append", path, "--key", "k", input="\n".join(numbers).encode())
    # 7 fails only until it has been alone twice.
    script = """cat > in; [ $(wc -l < in) = 1 ] && cat in >> alone
        grep -qx -e 123 -e 124 -e 999 in && exit 1
        grep -qx 7 in && [ $(grep -cx 7 alone) -lt 2 ] && exit 1
        cp in out.$TALLYFS_FIRST_NUMBER"""
    (tmp_path / "alone").touch()
    ended = attempt(cluster, "consume", "c", path, *flags, "--dead-letter", dead, "--max-attempts", "2", "--", "sh", "-c", script, cwd=tmp_path)
    assert ended.returncode == 0 and "record 123 failed (exit status: 1) on attempt 2" in ended.stderr
    outputs = sorted(tmp_path.glob("out.*"), key=lambda it: int(it.suffix[1:]))
    assert "".join(map(type(tmp_path).read_text, outputs)).split() == [it for it in numbers if it not in ("123", "124", "999")]
    letters = [json.loads(line) for line in cluster.run("cat", dead, "--json").splitlines()]
    assert [(base64.b64decode(it["key"]), base64.b64decode(it["data"])) for it in letters] == [(b"k", b"123"), (b"k", b"124"), (b"k", b"999")]
    assert (tmp_path / "alone").read_text().split().count("999") == 2
    assert cluster.run("consume", "c", path, *flags, "--", "cat") == b""


def test_no_record_is_blamed_for_a_stop_or_a_wrong_command(cluster, day, tmp_path):
    dead = f"{day}.dead"
    consume = ["consume", "c", day, "--batch", "1", "--max-attempts", "1", "--dead-letter"]
    assert attempt(cluster, *consume, f"{day}/dead", "--", "false").returncode == 2
    for command in ["true", "/nonexistent"]:
        assert attempt(cluster, *consume, dead, "--", command).returncode == 1
    argv = [BINARY, "--cluster", cluster.addrs, *consume, dead, "--", "sh", "-c", "touch begun; sleep 100"]
    with running(argv, cwd=tmp_path, start_new_session=True) as consumer:
        eventually("the command has begun", (tmp_path / "begun").exists)
        os.killpg(consumer.pid, signal.SIGTERM)
        assert consumer.wait(TIMEOUT) == 1
    assert cluster.run("cat", dead) == b""
    assert cluster.run("consume", "c", day, "--", "cat") == b"a\nb\nc\nd\ne\n"


def test_output_that_is_named_by_file_and_number_survives_a_rotation(cluster, path, tmp_path):
    script = "cat > $TALLYFS_FILE_ID-$TALLYFS_FIRST_NUMBER"
    for day in "ab":
        cluster.run("append", path, input=day.encode())
        assert attempt(cluster, "consume", "c", path, "--shared", "--", "sh", "-c", script, cwd=tmp_path).returncode == 0
        cluster.run("mv", path, f"{path}.{day}")
    assert sorted(it.read_text() for it in tmp_path.glob("*-0")) == ["a\n", "b\n"]


def test_each_dead_letter_goes_to_the_file_that_has_the_path_then(cluster, path):
    dead = f"{path}.dead"
    cluster.run("append", path, input=b"a\nb\n")
    script = f'[ "$(cat)" = b ] && {BINARY} --cluster {cluster.addrs} mv {dead} {dead}.old; exit 1'
    cluster.run("consume", "c", path, "--batch", "1", "--max-attempts", "1", "--dead-letter", dead, "--", "sh", "-c", script)
    assert (cluster.lines(f"{dead}.old"), cluster.lines(dead)) == ([b"a"], [b"b"])


def test_a_long_cursor_comes_seldom_and_goes_back_in_a_url_or_a_body(cluster, path):
    fs = tallyfs.connect(cluster.addrs)
    for number in range(300):
        with fs.appender(f"{path}/{number}") as out:
            out.append(b"a")
    lines = [json.loads(line) for line in cluster.gateway.get(f"{path}?format=json&cursors=true").read().splitlines()]
    cursor = lines[-1]["cursor"]
    assert sum("data" in line for line in lines) == 300 and len(lines) < 450 and len(cursor) < 6000
    cluster.run("append", f"{path}/7", input=b"b\n")
    assert cluster.gateway.get(f"{path}?cursor={cursor}").read() == b"b\n"
    connection = cluster.gateway.connect()
    connection.request("GET", f"/v1/files{path}?cursor=body", cursor)
    assert connection.getresponse().read() == b"b\n"


def test_python_consumes_a_directory_and_says_why_it_cannot_scan_one_from_a_cursor(cluster, day):
    fs = tallyfs.connect(cluster.addrs)
    batches = [(batch.file_id, batch.records[0].data) for batch in fs.consumer("c", f"{day}/*.log")]
    assert batches == [(fs.stat(f"{day}/09.log").id, b"a"), (fs.stat(f"{day}/10.log").id, b"c")]
    with pytest.raises(tallyfs.Invalid, match="one file only"):
        fs.scan(day, cursor=fs.read(day).cursor)
