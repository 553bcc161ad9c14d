"""Metrics, as Prometheus's own tool judges them, health and logs."""

import json
import re
import signal
import subprocess
import urllib.error
import urllib.request

from harness import BINARY, TIMEOUT, ROOT, Cluster, eventually, running, tool

ALERTS = ROOT / "deploy/alerts.yml"


def get(addr, path):
    try:
        with urllib.request.urlopen(f"http://{addr}{path}", timeout=TIMEOUT) as response:
            return response.status, response.read().decode()
    except urllib.error.HTTPError as refusal:
        return refusal.code, refusal.read().decode()


def total(cluster, series):
    """Summed over every node, and over any labels that `series` leaves out."""
    lines = [line for node in cluster.nodes for line in get(node["addr"], "/metrics")[1].splitlines()]
    return sum(float(line.split()[-1]) for line in lines if line.startswith((f"{series} ", series + "{")))


def test_promtool_accepts_every_nodes_metrics_and_they_hold_all_that_the_rules_use():
    with Cluster.start(coordinators=3) as cluster:
        assert cluster.gateway.post("/a-private-name", b"one\n").status == 200
        scrapes = [get(node["addr"], "/metrics")[1] for node in cluster.nodes]
    for scrape in scrapes:
        assert "tallyfs_node_info" in scrape and "a-private-name" not in scrape
        assert tool("promtool", "check", "metrics", input=scrape) == ""
    names = lambda text: set(re.findall(r"\btallyfs_\w+", text))
    assert names(ALERTS.read_text()) <= names("".join(scrapes))


def test_promtool_accepts_the_rules_and_the_guide_covers_each():
    tool("promtool", "check", "rules", ALERTS)
    tool("promtool", "test", "rules", ROOT / "testing/interop/alerts.test.yml")
    tool("promtool", "check", "config", "--syntax-only", ROOT / "deploy/prometheus.yml")
    guide = (ROOT / "docs/guide/operations.md").read_text()
    assert re.findall(r"alert: (\w+)", ALERTS.read_text()) == re.findall(r"^### (Tallyfs\w+)", guide, re.MULTILINE)


def test_metrics_count_each_record_once(doomed):
    doomed.run("append", "/counted", input=b"12345\n" * 1000)
    eventually("all are counted", lambda: total(doomed, "tallyfs_append_latency_seconds_count") == 1000)
    assert total(doomed, "tallyfs_append_bytes_total") == 5000
    eventually("the file has its size", lambda: json.loads(doomed.run("stat", "/counted", "--json"))["records"] == 1000)
    stored = json.loads(doomed.run("stat", "/counted", "--json"))["stored_bytes"]
    eventually("three logs are drained", lambda: total(doomed, "tallyfs_disk_drained_bytes_total") == 3 * stored)
    groups = total(doomed, "tallyfs_disk_group_seconds_count")
    assert 3 <= groups <= total(doomed, "tallyfs_disk_group_wait_seconds_count")
    batches = total(doomed, "tallyfs_batch_slowest_seconds_count")
    assert 1 <= batches == total(doomed, "tallyfs_batch_own_sync_seconds_count")
    assert total(doomed, "tallyfs_batch_round_trip_seconds_count") == 2 * batches
    assert total(doomed, "tallyfs_batch_wait_seconds_count") >= 1
    assert groups < total(doomed, "tallyfs_disk_group_writes_total")
    eventually("and freed", lambda: total(doomed, "tallyfs_disk_log_bytes") == 0)
    doomed.run("cat", "/counted")
    assert total(doomed, "tallyfs_disk_read_bytes_total") >= stored
    assert total(doomed, "tallyfs_coordinator_leader") == 1
    assert total(doomed, 'tallyfs_servers{state="up"}') == 4


def test_a_server_is_healthy_only_while_it_is_in_touch(doomed):
    eventually("all are healthy", lambda: all(get(node["addr"], "/health") == (200, "ok\n") for node in doomed.nodes))
    server = doomed.addrs_of("chunkserver")[0]
    with doomed.paused(*doomed.addrs_of("coordinator")):
        eventually("it notices", lambda: get(server, "/health") == (503, "it is out of touch with the coordinator\n"))
    eventually("it recovers", lambda: get(server, "/health")[0] == 200)


def test_a_log_can_be_json_and_says_nothing_while_all_is_well(doomed, tmp_path):
    argv = [BINARY, "chunkserver", "--cluster", doomed.addrs, "--dir", tmp_path, "--listen", "127.0.0.1:0"]
    with running([*argv, "--log-format", "json"], stderr=subprocess.PIPE) as server:
        greeting = json.loads(server.stderr.readline())
        assert greeting["level"] == "INFO"
        eventually("it has joined", lambda: get(greeting["addr"], "/health")[0] == 200)
        get(greeting["addr"], "/metrics")
        server.send_signal(signal.SIGTERM)
        assert [json.loads(line)["message"] for line in server.stderr] == ["stopping"]
        assert server.wait() == 0
