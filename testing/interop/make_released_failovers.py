"""The steps of `make_released_cluster.py` that leave a file's history hard to read, and what the release then reads from it.

Each step checks in the stored frames that it has left what it says.
"""

import base64
import json
import shutil
import signal
import subprocess
from functools import partial
from typing import TYPE_CHECKING, Any

from confluent_kafka import Consumer, TopicPartition
from harness import TIMEOUT, eventually, running
from released import SERVERS, ReleasedCluster

if TYPE_CHECKING:
    from make_released_cluster import Maker

ENDS_WITH_DUPLICATE = "/queues/last-resent"
TWICE_RESENT = "/queues/twice-resent"
SEALED_AGAIN = "/queues/sealed-again"
WIDE = "/wide/clicks"
RESENT = [ENDS_WITH_DUPLICATE, TWICE_RESENT]
PATHS = [*RESENT, SEALED_AGAIN, WIDE]


def frames_of(cluster: ReleasedCluster, path: str) -> list[dict[str, Any]]:
    return [it for it in cluster.json_lines("cat", path, "--frames", "--allow-repeats") if it["kind"] != "pad"]


def kinds_of(cluster: ReleasedCluster, path: str) -> list[str]:
    return [it["kind"] for it in frames_of(cluster, path)]


def mark_places(maker: "Maker", path: str) -> None:
    """Leaves a consumer, a Kafka group and a snapshot where the file now ends."""
    cluster, count = maker.cluster, len(maker.records[path])
    assert len(cluster.attempt("consume", "midway", path, "--timeout", "100s", "--", "cat").stdout.splitlines()) == count
    settings = {"group.id": "midway-group", "auto.offset.reset": "earliest", "enable.auto.commit": False}
    group = Consumer(cluster.kafka_settings(maker.tokens["admin"]) | settings)
    group.subscribe([path.removeprefix("/queues/")])
    group.commit(message=group.consume(count, TIMEOUT)[count - 1], asynchronous=False)
    group.close()
    cluster.run("snapshot", "create", path, "midway")


def resends(maker: "Maker") -> None:
    cluster = maker.cluster
    for path in RESENT:
        maker.append_twice(path, between=partial(mark_places, maker, path))
    assert kinds_of(cluster, ENDS_WITH_DUPLICATE) == ["record", "record", "duplicate"]

    maker.append(TWICE_RESENT, 2)
    maker.append_twice(TWICE_RESENT, cursor="between later copies")
    maker.append(TWICE_RESENT, 2)
    cluster.run("snapshot", "create", TWICE_RESENT, "whole")
    assert kinds_of(cluster, TWICE_RESENT).count("duplicate") == 2


def second_seal(maker: "Maker") -> None:
    """A reader gets a record that only the primary has. That disk is lost, so a second seal cuts the record, and it is resent."""
    cluster, path, lines = maker.cluster, SEALED_AGAIN, maker.new_lines(2, 40)
    argv = cluster.command("append", path, "--acks", "--timeout", "300s")
    with running(argv, stdin=subprocess.PIPE, stdout=subprocess.PIPE, encoding="utf-8", bufsize=1) as writer:
        assert writer.stdin and writer.stdout
        writer.stdin.write(lines[0] + "\n")
        writer.stdout.readline()
        primary = cluster.json("locate", path)["chunks"][0]["primary"]
        others = [addr for addr in SERVERS if addr != primary]
        for addr in others:
            cluster.processes[addr].send_signal(signal.SIGSTOP)
        writer.stdin.write(lines[1] + "\n")
        eventually("the primary has the record", lambda: cluster.has_logged(primary, lines[1]))
        cluster.kill(*others)
        # These reads end with an error, at the next lease, whose servers are down.
        cat = ["cat", path, "--allow-repeats", "--timeout", "2s"]
        eventually("the first seal is read", lambda: cluster.attempt(*cat).stdout.splitlines() == lines)
        printed = cluster.attempt(*cat, "--format", "json", "--cursor", cluster.dir / "cursors/past a cut").stdout
        cut = json.loads(printed.splitlines()[1])
        cluster.kill(primary)
        shutil.rmtree(cluster.home_of(primary))
        cluster.start(*SERVERS)
        writer.stdout.readline()
    cluster.await_health()
    maker.append(path, 2)
    frames = frames_of(cluster, path)
    assert cut["offset"] not in [it["offset"] for it in frames] and [it["data"] for it in frames].count(cut["data"]) == 1


def reads_to_try(cluster: ReleasedCluster, cursors: dict[str, str]) -> list[dict[str, Any]]:
    """Each has a command's arguments, and perhaps the name of a cursor to run it on."""
    commands: list[list[object]] = []
    for path in PATHS:
        numbered = cluster.json_lines("cat", path, "--order", "number", "--format", "json", "--allow-repeats")
        frames = frames_of(cluster, path)
        if path == WIDE:
            frames, numbered = [it for it in frames if it["kind"] == "duplicate"], numbered[::300]
        commands += [["cat", path], ["cat", path, "--order", "number"], ["tail", path, "-n", 1], ["tail", path, "-n", 3]]
        commands += [["cat", path, option, it["offset"], "--seek"] for it in frames for option in ["--from", "--to"]]
        commands += [["cat", path, "--at", it["offset"]] for it in frames]
        commands += [["cat", path, "--from-number", it["number"] + 1] for it in numbered]
    commands += [["cat", path, "--snapshot", "midway"] for path in RESENT]
    commands += [["cat", TWICE_RESENT, "--snapshot", "whole"]]
    reads: list[dict[str, Any]] = [{"argv": [*argv, "--format", "json"]} for argv in commands]
    reads += [{"argv": ["cat", path, "--format", "json"], "cursor": name} for name, path in cursors.items()]
    consume = [["consume", name, path] for path in RESENT for name in ["midway", "new"]]
    return reads + [{"argv": [*argv, "--format", "json", "--", "cat"]} for argv in consume]


def run_read(cluster: ReleasedCluster, read: dict[str, Any]) -> tuple[list[list[Any]], str]:
    """The offset, the number and the first words of each record that a read prints, and its error if it fails."""
    options = ["--timeout", "100s"]
    if "cursor" in read:
        shutil.copy(cluster.dir / "cursors" / read["cursor"], cursor := cluster.dir / "cursor")
        options += ["--cursor", str(cursor)]
    ended = cluster.attempt(*read["argv"][:2], *options, *read["argv"][2:])
    records = [json.loads(line) for line in ended.stdout.splitlines()]
    printed = [[it["offset"], it.get("number"), base64.b64decode(it["data"]).decode()[:12]] for it in records]
    return printed, ended.stderr if ended.returncode else ""


def read_as_group(cluster: ReleasedCluster, token: str, name: str, path: str, count: int, start: int | None = None) -> list[list[Any]]:
    """The offsets and first words that a Kafka group gets, until it has `count` and has then had nothing more for a while."""
    settings = {"group.id": name, "auto.offset.reset": "earliest", "enable.auto.commit": False}
    group = Consumer(cluster.kafka_settings(token) | settings)
    topic = path.removeprefix("/queues/")
    if start is None:
        group.subscribe([topic])
    else:
        group.assign([TopicPartition(topic, 0, start)])
    found: list[Any] = []

    def has_joined() -> bool:
        found.extend(group.consume(99, 0.1))
        return bool(group.assignment())

    eventually("the group has its partition", has_joined)
    found += group.consume(count - len(found), TIMEOUT) if count > len(found) else []
    found += group.consume(99, 2)
    group.close()
    return [[it.offset(), str(it.error() or it.value().decode()[:12])] for it in found]


def record_reads(cluster: ReleasedCluster, cursors: dict[str, str], token: str) -> dict[str, Any]:
    reads = reads_to_try(cluster, cursors)
    for read in reads:
        read["records"], read["error"] = run_read(cluster, read)
    groups = [(name, path) for path in RESENT for name in ["midway-group", "new-group"]] + [("new-group", SEALED_AGAIN)]
    return {"reads": reads, "group_reads": [[*it, read_as_group(cluster, token, *it, 0)] for it in groups]}
