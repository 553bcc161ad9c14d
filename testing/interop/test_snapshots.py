"""Snapshots, through the command line, Python and the gateway."""

import json
import pickle
import re
import shlex
import subprocess
from pathlib import Path

import pyarrow
import pytest
import tallyfs
from harness import BINARY, TIMEOUT, eventually

GUIDE = Path(__file__).parents[2] / "docs/guide/snapshots.md"


@pytest.fixture(scope="module")
def fs(cluster):
    return tallyfs.connect(cluster.addrs, timeout=TIMEOUT)


def attempt(cluster, *arguments):
    return subprocess.run([BINARY, "--cluster", cluster.addrs, *arguments], input=b"", capture_output=True, timeout=TIMEOUT)


def append(fs, path, records, producer=None):
    with fs.appender(path, producer=producer, compression="none") as out:
        for record in records:
            out.append(record)


def test_every_interface_reads_a_snapshot_of_a_directory_that_has_been_purged(cluster, fs):
    narrow, wide = "/kept/narrow", "/kept/deep/wide"
    data = [f"{nth} ".encode().ljust(1000, b"x") for nth in range(1500)]
    append(fs, narrow, data)
    append(fs, wide, [])
    fs.set_width_limits(wide, min=3)
    for writer in range(6):
        append(fs, wide, data[writer:600:6], producer=str(writer))
    taken = fs.create_snapshot("/kept", "before")
    assert (taken.files, taken.records, taken.held_bytes) == (2, 2100, 0)
    by_number = [record.data for record in fs.read(wide, number_order=True)]
    append(fs, narrow, ["later"])
    assert [record.data for record in fs.read(narrow, from_number=fs.at_snapshot("before").stat(narrow).next_number)] == [b"later"]
    cluster.run("rm", "-r", "--purge", "--yes", "/kept")
    append(fs, narrow, ["another file"])

    assert cluster.run("cat", narrow, "--snapshot", "before").splitlines() == data
    assert cluster.run("tail", "-n", "2", narrow, "--snapshot", "before").splitlines() == data[-2:]
    assert cluster.gateway.get(f"{wide}?snapshot=before&from_number=7").read().splitlines() == by_number[7:]
    assert [record.data for record in fs.read(wide, number_order=True, snapshot="before")] == by_number
    assert [record.data for record in fs.read(narrow, since="1h", snapshot="before")] == data
    assert list(fs.read(wide, since=taken.created + 2, snapshot="before")) == []
    splits = fs.splits(narrow, 1, snapshot="before")
    assert len(splits) == 2 and [record.data for split in splits for record in fs.read(split)] == data
    scan = pickle.loads(pickle.dumps(fs.scan("/kept", number_order=True, snapshot="before")))
    assert pyarrow.table(scan)["data"].to_pylist() == by_number + data

    eventually("all of it is held back", lambda: fs.snapshots("/kept")[0].held_bytes == taken.stored_bytes)
    refused = attempt(cluster, "snapshot", "rm", "/kept", "before")
    assert refused.returncode != 0 and b"--yes" in refused.stderr
    fs.remove_snapshot("/kept", "before")
    assert json.loads(cluster.run("snapshot", "list", "/kept", "--json")) == []


def test_the_guides_commands_run_and_mistakes_get_clear_errors(cluster, fs):
    append(fs, "/snapshot-guide/clicks", ["one"])
    script = re.search(r"```sh\n(.*?)```", GUIDE.read_text(), re.DOTALL)[1].replace("/queues", "/snapshot-guide")
    create, *reads, remove = [shlex.split(line)[1:] for line in script.splitlines()]
    cluster.run(*create)
    for command, shown in zip(reads, [b"one", b"/snapshot-guide/clicks", b"nightly"], strict=True):
        assert shown in cluster.run(*command)
    append(fs, "/snapshot-guide/clicks", ["two"])
    append(fs, "/snapshot-guide/later", ["three"])
    assert cluster.run("cat", "/snapshot-guide", "--snapshot", "nightly") == b"one\n"
    for command, message in [
        (create, "already has a snapshot named nightly"),
        (["cat", "/snapshot-guide/clicks", "--snapshot", "weekly"], "no snapshot named weekly"),
        (["cat", "/snapshot-guide/other", "--snapshot", "nightly"], "no such file"),
        (["cat", "/snapshot-guide", "--at", "0", "--snapshot", "nightly"], "is a directory"),
        (["tail", "-f", "/snapshot-guide/clicks", "--snapshot", "nightly"], "can't be followed"),
        (["snapshot", "rm", "/snapshot-guide/clicks", "nightly"], "has no snapshot named nightly"),
    ]:
        failed = attempt(cluster, *command)
        assert failed.returncode == 1 and message in failed.stderr.decode(), command
    for change in [lambda it: it.appender("/snapshot-guide/clicks"), lambda it: it.rm("/snapshot-guide/clicks")]:
        with pytest.raises(tallyfs.Invalid, match="a snapshot can't be"):
            change(fs.at_snapshot("nightly"))
    cluster.run(*remove)
