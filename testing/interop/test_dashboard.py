"""The Grafana dashboard's queries, against a real Prometheus that scrapes a real cluster."""

import contextlib
import json
import math
import socket
import urllib.parse
import urllib.request

from harness import ROOT, TIMEOUT, eventually, running, tool


def test_every_query_of_the_dashboard_finds_figures(doomed, tmp_path):
    tool("prometheus", "--version")
    panels = json.loads((ROOT / "deploy/grafana-dashboard.json").read_text())["panels"]
    queries = [target["expr"].replace("$__rate_interval", "5m") for panel in panels for target in panel["targets"]]
    assert len(queries) > 20
    roles = ["coordinator", "chunkserver", "gateway"]
    jobs = [{"job_name": f"tallyfs-{role}", "static_configs": [{"targets": doomed.addrs_of(role)}]} for role in roles]
    (tmp_path / "prometheus.yml").write_text(json.dumps({"global": {"scrape_interval": "2s"}, "scrape_configs": jobs}))
    doomed.run("append", "/queues/jobs", input=b"first")
    doomed.run("consume", "worker", "/queues/jobs", "--", "cat")
    doomed.run("quota", "/queues", "--bytes", "1GB")

    def has_figures(query):
        doomed.gateway.post("/queues/jobs", b"more")
        doomed.gateway.get("/queues/jobs").read()
        url = f"http://{addr}/api/v1/query?{urllib.parse.urlencode({'query': query})}"
        with urllib.request.urlopen(url, timeout=TIMEOUT) as reply:
            return any(math.isfinite(float(series["value"][1])) for series in json.load(reply)["data"]["result"])

    def is_ready():
        with contextlib.suppress(OSError), urllib.request.urlopen(f"http://{addr}/-/ready", timeout=TIMEOUT):
            return True

    with socket.socket() as reserved:
        reserved.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reserved.bind(("127.0.0.1", 0))
        addr = "{}:{}".format(*reserved.getsockname())
        flags = ["--config.file=prometheus.yml", "--storage.tsdb.path=data", f"--web.listen-address={addr}"]
        with running(["prometheus", *flags], cwd=tmp_path):
            eventually("Prometheus is ready", is_ready)
            for query in queries:
                eventually(f"{query} has figures", lambda query=query: has_figures(query))
