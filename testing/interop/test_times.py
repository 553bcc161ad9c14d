"""Reads by time, through the command line, Python and the gateway."""

import contextlib
import json
import pickle
import re
import subprocess
import time
from datetime import date, datetime, timedelta, timezone
from urllib.parse import quote

import pyarrow
import pytest
import stored_clusters
import tallyfs
from harness import BINARY, ROOT, TIMEOUT, Cluster, eventually

PATH = "/times/clicks"


@pytest.fixture(scope="module")
def fs(cluster):
    return tallyfs.connect(cluster.addrs, timeout=TIMEOUT)


@pytest.fixture(scope="module")
def periods(fs):
    """Four times, and the records that three writers of a wide file appended between each two."""
    with contextlib.suppress(tallyfs.NotFound):  # A worker may come back to this module, on the same cluster.
        fs.rm(PATH)
    fs.appender(PATH).close()
    fs.set_width_limits(PATH, min=3)
    times, records = [datetime.now(timezone.utc)], []
    for page in "abc":
        records.append([json.dumps({"page": page, "nth": f"{nth:04}", "rest": "x" * 3000}).encode() for nth in range(1500)])
        for writer in range(3):
            with fs.appender(PATH, producer=str(writer), compression="none") as out:
                for record in records[-1][writer::3]:
                    out.append(record)
        # A stamp may be ahead of this clock, by as long as a heartbeat took.
        last = max(pyarrow.table(fs.scan(PATH, number_order=True, columns=["time"]))["time"].to_pylist())
        times.append(last + timedelta(microseconds=1))
        time.sleep(max(0, times[-1].timestamp() + 0.1 - time.time()))
    return times, records


def run(cluster, *arguments):
    return subprocess.run([BINARY, "--cluster", cluster.addrs, *arguments], capture_output=True, timeout=TIMEOUT)


def test_every_interface_gives_just_the_records_of_a_window(cluster, fs, periods):
    times, records = periods
    for since, until, expected in zip(times[:-1], times[1:], records, strict=True):
        assert sorted(record.data for record in fs.read(PATH, since=since, until=until)) == expected
        assert sorted(pyarrow.table(fs.scan("/times", since=since, until=until))["data"].to_pylist()) == expected
        splits = pickle.loads(pickle.dumps(fs.splits(PATH, 1, since=since, until=until)))
        assert len(splits) > 1 and sorted(record.data for split in splits for record in fs.read(split)) == expected
        since, until = since.astimezone(timezone(timedelta(hours=2))).isoformat(), until.isoformat()
        for command in [["cat"], ["tail"], ["tail", "-f"]]:
            printed = run(cluster, *command, PATH, "--since", since, "--until", until)
            assert (sorted(printed.stdout.splitlines()), printed.stderr) == (expected, b"")
        assert sorted(cluster.gateway.get(f"{PATH}?since={quote(since)}&until={quote(until)}").read().splitlines()) == expected


def test_windows_in_the_order_of_numbers_meet_too(fs, periods):
    times, _ = periods
    windows = [fs.read(PATH, since=since, until=until, number_order=True) for since, until in zip(times, times[1:], strict=False)]
    assert [record.number for window in windows for record in window] == list(range(4500))


def test_a_time_can_be_given_in_any_of_pythons_ways(fs, periods):
    times, _ = periods
    for since in [times[2].astimezone().replace(tzinfo=None), times[2].timestamp(), str(times[2])]:
        assert len(list(fs.read(PATH, since=since))) == 1500
    for long_ago in ["2h", timedelta(hours=2), date(2020, 1, 1), "1900-01-01"]:
        assert (len(list(fs.read(PATH, since=long_ago))), list(fs.read(PATH, until=long_ago))) == (4500, [])
        assert fs.splits(PATH, until=long_ago) == []


def test_bad_times_get_clear_errors(cluster, fs, periods):
    for bad, words in [
        ({"since": "yesterday"}, "isn't a time"),
        ({"until": "2027-01-08T09:30:00"}, "offset"),
        ({"since": "1h", "until": "2h"}, "ends before it starts"),
        ({"until": "2999-01-01"}, "in the future"),
    ]:
        for call in [fs.read, fs.scan]:
            with pytest.raises(tallyfs.Invalid, match=words):
                call(PATH, **bad)
        failed = run(cluster, "cat", PATH, *(f"--{name}={text}" for name, text in bad.items()))
        assert failed.returncode in (1, 2) and not failed.stdout and words in failed.stderr.decode()
        reply = cluster.gateway.get(f"{PATH}?" + "&".join(f"{name}={text}" for name, text in bad.items()))
        assert reply.status == 400 and words in reply.read().decode()
    for bad in [{"since": [1]}, {"since": float("nan")}, {"since": "1h", "last": 1}]:
        with pytest.raises(tallyfs.Invalid, match="since"):
            fs.read(PATH, **bad)


def test_the_guides_nightly_job_counts_each_click_once(fs, periods):
    times, _ = periods
    job = re.search(r"## A nightly job.*?```python\n(.*?)```", (ROOT / "docs/guide/python.md").read_text(), re.S)[1]
    names = {"fs": fs}
    exec(job.replace("/queues/clicks", PATH), names)
    counts = [names["count_pages"](since, until) for since, until in zip(times, times[1:], strict=False)]
    assert counts == [[("a", 1500)], [("b", 1500)], [("c", 1500)]]


def test_a_trim_by_age_of_records_from_0_2_0_stops_no_later_window():
    age_s = 4
    with stored_clusters.started(Cluster, "record-with-no-time") as (cluster, _):
        fs = tallyfs.connect(cluster.addrs, timeout=TIMEOUT)
        eventually("the old lease has ended", lambda: fs.stat(PATH).width == 0)
        time.sleep(age_s + 2)
        with fs.appender(PATH) as out:
            out.append(b"new")
        cluster.run("trim", PATH, "--age", f"{age_s}s", "--yes", f"--timeout={TIMEOUT}s")
        now = time.time()
        assert [record.data for record in fs.read(PATH, since=now - age_s, until=now)] in ([b"new"], [])
