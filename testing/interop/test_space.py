"""`du` and the quotas on bytes, through the command line, Python, the gateway and the metrics."""

import json
import subprocess
import urllib.request

import pytest
import tallyfs
from harness import BINARY, eventually
from operating import happens_within


def test_a_directory_shows_its_size_and_takes_no_more_than_its_quota(doomed):
    def ask(*arguments):
        return json.loads(doomed.run(*arguments, "--json"))

    def failure(*arguments):
        ended = subprocess.run([BINARY, "--cluster", doomed.addrs, *arguments], input="x", text=True, capture_output=True)
        return ended.returncode, ended.stderr

    for name, count in [("team/small", 1), ("team/deep/large", 3000), ("team/old", 1000), ("other/file", 1)]:
        doomed.run("append", f"/{name}", input=(b"x" * 1000 + b"\n") * count)
    eventually("every record is counted", lambda: ask("du")[0]["records"] == 4002)
    old = ask("stat", "/team/old")["stored_bytes"]
    doomed.run("rm", "/team/old")
    total, *entries = ask("du", "/team")
    assert [it["path"] for it in entries] == ["/team/deep", "/team/small"]
    assert (total["files"], total["payload_bytes"], total["trash_bytes"]) == (2, 3_001_000, old)
    assert total["used_bytes"] == old + sum(it["stored_bytes"] for it in entries)
    assert doomed.run("ls", "-l").splitlines()[-1].split()[0] == b"3,001"

    for arguments in ["/team --bytes 7", "/team --bytes 101%", "--bytes 1GB", "/team --names 5"]:
        assert failure("quota", *arguments.split())[0] == 2
    assert "no such file" in failure("quota", "/missing", "--bytes", "1GB")[1]
    assert ask("quota", "/team", "--bytes", "3500kB")[0]["quota_bytes"] == 3_500_000

    reason = "/team has reached its quota of 3500000 bytes"
    assert reason in failure("append", "/team/new")[1]
    reply = doomed.gateway.post("/team/new", b"x")
    assert reply.status == 503 and reason in reply.text, "a shipper must keep its records, and try again"
    with pytest.raises(tallyfs.Refused, match=reason), tallyfs.connect(doomed.addrs).appender("/team/new") as out:
        out.append(b"x")
    doomed.run("append", "/other/file", input=b"x")
    status = ask("status")
    assert status["healthy"] and any("/team" in notice and "refused" in notice for notice in status["notices"])
    assert ask("quota")["bytes"]["paths"][0]["path"] == "/team"
    metric = b'tallyfs_directory_quota_bytes{path="/team"} 3500000'
    eventually("the quota is a metric", lambda: metric in urllib.request.urlopen(f"{doomed.http}/metrics").read())

    doomed.run("trash", "empty", "--yes")
    eventually("the trash is purged", lambda: ask("du", "-s", "/team")[0]["trash_bytes"] == 0)
    doomed.run("append", "/team/new", input=b"at last")
    assert doomed.lines("/team/new") == [b"at last"]
    doomed.run("quota", "/team", "--bytes", "10%")
    eventually("the capacity is known", lambda: ask("quota", "/team")[0]["quota_bytes"])
    assert ask("quota", "/team", "--bytes", "none")[0]["quota_bytes"] is None


def test_a_new_quota_stops_a_quiet_file_that_has_a_lease(cluster, path):
    fs = tallyfs.connect(cluster.addrs)
    cluster.run("append", f"{path}/log", input=b"x" * 100_000)
    eventually("it is counted", lambda: fs.stat(f"{path}/log").records)
    cluster.run("quota", path, "--bytes", "10kB")
    assert happens_within(20, lambda: fs.stat(f"{path}/log").width == 0), "the lease was left to lapse"
    assert cluster.gateway.post(f"{path}/log", b"x").status == 503


def test_python_gives_a_directorys_totals(cluster, path):
    fs = tallyfs.connect(cluster.addrs)
    cluster.run("append", f"{path}/logs/web", input=b"line\n" * 1000)
    eventually("they are counted", lambda: fs.stat(f"{path}/logs/web").records == 1000)
    assert [(it.records, it.size) for it in [fs.stat(path), *fs.ls(path)]] == [(1000, 4000)] * 2
