"""Distributed Kafka Connect on its defaults. testing/peers/kafka-ecosystem runs Streams and MirrorMaker."""

import contextlib
import json
import signal
import socket
import urllib.request

from harness import TIMEOUT, Cluster, eventually, running
from kafka_clients import JVM_FLAGS, installed, write_properties
from test_kafka_faults import kafka_gateway, slowly


def test_connect_keeps_its_connectors_and_their_offsets_through_a_gateways_death_and_a_restart(tmp_path):
    source, sink, lines = tmp_path / "source", tmp_path / "sink", []
    sink.touch()
    with socket.create_server(("127.0.0.1", 0)) as reserved:
        rest = "http://{}:{}".format(*reserved.getsockname())

    def copy_more():
        more = [f"line {len(lines) + nth}\n" for nth in range(1000)]
        lines.extend(more)
        with source.open("a") as file:
            file.writelines(more)
        eventually("the sink has the last line", slowly(lambda: lines[-1] in sink.read_text()), 2 * TIMEOUT)

    def put(name, config):
        request = urllib.request.Request(f"{rest}/connectors/{name}/config", json.dumps(config).encode(), method="PUT")
        request.add_header("Content-Type", "application/json")
        with contextlib.suppress(OSError):
            return urllib.request.urlopen(request, timeout=TIMEOUT).status

    with Cluster.start() as cluster, kafka_gateway(cluster) as second:
        cluster.run("mkdir", "/queues")
        cluster.run("append", "/queues/lines")
        cluster.run("retention", "/queues/lines", "--forever")
        cluster.run("retention", "/queues", "--age", "1s", "--yes")
        settings = {"bootstrap.servers": f"{cluster.kafka},{second}", "group.id": "connect", "listeners": rest}
        settings |= {f"{it}.converter": "org.apache.kafka.connect.storage.StringConverter" for it in ["key", "value"]}
        settings |= {f"{it}.storage.topic": f"connect-{it}" for it in ["config", "offset", "status"]}
        # Otherwise it spends most of its start on scanning the class path.
        settings["plugin.discovery"] = "service_load"
        worker = ["java", *JVM_FLAGS, "-Xmx512m", "-Dorg.slf4j.simpleLogger.defaultLogLevel=error", "-cp", f"{installed('tools')}/*"]
        worker += ["org.apache.kafka.connect.cli.ConnectDistributed", write_properties(tmp_path / "worker", settings)]
        with running(worker) as first:
            config = {"connector.class": "FileStreamSource", "file": str(source), "topic": "lines"}
            eventually("the worker takes a connector", slowly(lambda: put("in", config)), 2 * TIMEOUT)
            config = {"connector.class": "FileStreamSink", "file": str(sink), "topics": "lines"}
            eventually("the worker takes another", slowly(lambda: put("out", config)))
            copy_more()
            cluster.signal(signal.SIGKILL, *cluster.addrs_of("gateway"))
            copy_more()
            first.terminate()
            first.wait(TIMEOUT)
        with running(worker):
            copy_more()
        assert sink.read_text() == "".join(lines)
        assert json.loads(cluster.run("stat", "/queues/connect-offset", "--json"))["compacted"]
