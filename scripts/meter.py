#!/usr/bin/env python3
"""Measures where machines' time goes during a run of `tallyfs-lab load`.

`record` samples one machine each second. `summarize` gives, for each role and window, each figure on the middle machine, on the one at 90%,
and on the highest. testing/lab/README.md has an example.
"""

import argparse
import collections
import http.client
import json
import math
import os
import re
import socket
import ssl
import threading
import time
from collections.abc import Iterator
from pathlib import Path

Sample = dict[str, float]

CPU_STATES = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"]
SECTOR_BYTES = 512
LATENCY = "tallyfs_append_latency_seconds"
GROUP = "tallyfs_disk_group_seconds"
GROUP_WAIT = "tallyfs_disk_group_wait_seconds"
BATCH_PARTS = {
    "tallyfs_batch_wait_seconds": "An append's wait for its batch to be sent",
    "tallyfs_batch_own_sync_seconds": "From then to the primary's own sync",
    "tallyfs_batch_round_trip_seconds": "From then to a secondary's answer",
    "tallyfs_batch_slowest_seconds": "From then to the last of the three",
}
GROUP_WRITES = "tallyfs_disk_group_writes_total"
EXCHANGE = "exchange_seconds"
EXCHANGE_BYTES = 46 << 10  # The mean record of the main job.
EXCHANGE_BOUNDS = [0.001, 0.002, 0.003, 0.005, 0.0075, 0.01, 0.015, 0.025, 0.05, 0.1, 0.25, 1, math.inf]
EXCHANGE_PORT = 7900
COUNTS = (GROUP_WRITES, "process_open_fds", "tallyfs_lease_moves_total", "tallyfs_failovers_total")
REQUESTS = "tallyfs_coordinator_requests_total"
SCRAPED = (LATENCY, GROUP, GROUP_WAIT, REQUESTS, *BATCH_PARTS, *COUNTS)


def kernel_counters() -> Iterator[tuple[str, float]]:
    ticks = Path("/proc/stat").read_text().split()[1:]
    yield from ((state, float(count)) for state, count in zip(CPU_STATES, ticks, strict=False))
    for line in Path("/proc/net/dev").read_text().splitlines()[2:]:
        name, _, counts = line.partition(":")
        for key, column in ("received", 0), ("sent", 8), ("packets", 1):
            yield f"{key} {name.strip()}", float(counts.split()[column])
    for line in Path("/proc/diskstats").read_text().splitlines():
        words = line.split()
        for key, column in ("sectors", 9), ("busy_ms", 12):
            yield f"{key} {words[2]}", float(words[column])
    tcp = [line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line.startswith("Tcp:")]
    segments = dict(zip(*tcp, strict=True))
    yield from ((key, float(segments[key])) for key in ("ActiveOpens", "PassiveOpens", "RetransSegs"))


def process_counters() -> Iterator[tuple[str, float]]:
    for stat in Path("/proc").glob("[0-9]*/stat"):
        try:
            name, _, rest = stat.read_text().partition("(")[2].rpartition(")")
        except OSError:
            continue
        if name.startswith(("tallyfs", "exe")):
            yield f"process {stat.parent.name}", sum(map(float, rest.split()[11:13]))


def node_counters(port: int, credentials: str) -> Iterator[tuple[str, float]]:
    """The node is on this machine, so its certificate isn't checked."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    context.load_cert_chain(credentials)
    context.set_alpn_protocols(["http/1.1"])
    connection = http.client.HTTPSConnection("localhost", port, timeout=0.5, context=context)
    try:
        connection.request("GET", "/metrics")
        lines = connection.getresponse().read().decode().splitlines()
    except (OSError, http.client.HTTPException):
        return
    finally:
        connection.close()
    of_all_disks: Sample = collections.defaultdict(float)
    for name, _, value in (line.rpartition(" ") for line in lines if line.startswith(SCRAPED)):
        of_all_disks[re.sub(r'dir="[^"]*",?', "", name).replace(",}", "}").removesuffix("{}")] += float(value)
    yield from of_all_disks.items()


def answer_exchanges(listener: socket.socket) -> None:
    connection, _ = listener.accept()
    while connection.recv(EXCHANGE_BYTES, socket.MSG_WAITALL):
        connection.send(b"!")


def time_exchanges(peer: str, start_at: int, histogram: Sample) -> None:
    """What the network alone costs a record, under the run's load."""
    time.sleep(max(0, start_at - time.time()))
    connection = socket.create_connection((peer, EXCHANGE_PORT))
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    while True:
        began = time.monotonic()
        connection.sendall(bytes(EXCHANGE_BYTES))
        if not connection.recv(1):
            return
        took = time.monotonic() - began
        histogram[f"{EXCHANGE}_count"] += 1
        histogram[f"{EXCHANGE}_sum"] += took
        for bound in EXCHANGE_BOUNDS:
            histogram[f'{EXCHANGE}_bucket{{le="{bound}"}}'] += took <= bound
        time.sleep(0.05)


def record(options: argparse.Namespace) -> None:
    exchanges: Sample = collections.defaultdict(float)
    if options.peer:
        listener = socket.create_server(("", EXCHANGE_PORT))
        threading.Thread(target=answer_exchanges, args=[listener], daemon=True).start()
        threading.Thread(target=time_exchanges, args=[options.peer, options.start_at, exchanges], daemon=True).start()
    print(json.dumps({"role": options.role, "name": os.uname().nodename, "cores": os.cpu_count()}))
    for second in range(options.seconds + 1):
        time.sleep(max(0, options.start_at + second - time.time()))
        sample = {"at": time.time() - options.start_at, **dict(kernel_counters()), **dict(process_counters()), **exchanges}
        if options.port and second % 5 == 0:
            sample.update(node_counters(options.port, options.credentials))
        print(json.dumps({key: value for key, value in sample.items() if value}), flush=True)


def growth(samples: list[Sample]) -> Sample:
    """How much each counter grew, between the first and last samples that have it."""
    first: Sample = {}
    grown: Sample = collections.defaultdict(float)
    for sample in samples:
        for key, value in sample.items():
            grown[key] = value - first.setdefault(key, value)
    return grown


def latencies(grown: Sample, histogram: str, of: str) -> Sample:
    """A histogram's mean, and the upper edge of the bucket that holds its p99."""
    count = grown[f"{histogram}_count"]
    edges = [float(key.split('"')[1]) for key in grown if key.startswith(f"{histogram}_bucket") and grown[key] >= 0.99 * count]
    if not (count and edges):
        return {}
    return {f"{of}: mean, ms": 1e3 * grown[f"{histogram}_sum"] / count, f"{of}: p99 within, ms": 1e3 * min(edges)}


def figures(samples: list[Sample], interface: str) -> Sample:
    grown = growth(samples)
    seconds, ticks = grown["at"], sum(grown[state] for state in CPU_STATES)

    def matching(prefix: str) -> list[float]:
        return [value for key, value in grown.items() if key.startswith(prefix)] or [0]

    ours = sum(matching("process "))
    busy = ticks - grown["idle"] - grown["iowait"] - grown["steal"]
    return {
        "% of CPU in Tallyfs and its load": 100 * ours / ticks,
        "% of CPU in the kernel's own work and other programs": 100 * (busy - ours) / ticks,
        "% of CPU stolen by the host": 100 * grown["steal"] / ticks,
        "% of CPU idle, with a thread waiting for the disk": 100 * grown["iowait"] / ticks,
        "% of CPU idle otherwise": 100 * grown["idle"] / ticks,
        "% of the time that the disk was busy": max(matching("busy_ms ")) / seconds / 10,
        "MB/s written": max(matching("sectors ")) * SECTOR_BYTES / seconds / 1e6,
        "MB/s received": grown[f"received {interface}"] / seconds / 1e6,
        "MB/s sent": grown[f"sent {interface}"] / seconds / 1e6,
        "Packets received a second": grown[f"packets {interface}"] / seconds,
        "Connections accepted a second": grown["PassiveOpens"] / seconds,
        "Connections opened a second": grown["ActiveOpens"] / seconds,
        "Segments sent again a second": grown["RetransSegs"] / seconds,
        "Most descriptors": max(sample.get("process_open_fds", 0) for sample in samples),
        "The leader's requests a second": grown[REQUESTS] / seconds,
        "Leases ended a second": grown["tallyfs_lease_moves_total"] / seconds,
        "Of those, failovers": grown["tallyfs_failovers_total"] / seconds,
        **latencies(grown, LATENCY, "From a record's arrival at its primary to its acknowledgement"),
        **{key: value for name, of in BATCH_PARTS.items() for key, value in latencies(grown, name, of).items()},
        "Durable writes for each commit group": grown[GROUP_WRITES] / max(1, grown[f"{GROUP}_count"]),
        **latencies(grown, GROUP_WAIT, "The wait for a commit group"),
        **latencies(grown, GROUP, "A commit group"),
        **latencies(grown, EXCHANGE, "A plain exchange of 46 KiB"),
    }


def summarize(options: argparse.Namespace) -> None:
    machines = [[json.loads(line) for line in path.read_text().splitlines()] for path in options.files]
    for window in options.window:
        start, end = map(float, window.split("-"))
        for role in sorted({head["role"] for head, *_ in machines}):
            columns: dict[str, list[tuple[float, str]]] = collections.defaultdict(list)
            for head, *samples in machines:
                inside = [sample for sample in samples if start <= round(sample["at"]) <= end]
                if head["role"] == role and len(inside) > 1:
                    for name, value in figures(inside, options.interface).items():
                        columns[name].append((value, head["name"]))
            print(f"\n| {role}, {window} s | Half | 90% | The highest | Which is |\n|---|---|---|---|---|")
            for name, values in columns.items():
                values.sort()
                if values[-1][0]:
                    spread = (f"{values[math.ceil(share * len(values)) - 1][0]:.1f}" for share in (0.5, 0.9, 1))
                    print(f"| {name} | {' | '.join(spread)} | {values[-1][1]} |")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    recorder = commands.add_parser("record", help="print a sample of this machine each second")
    recorder.add_argument("--role", required=True, help="machines of one role are compared")
    recorder.add_argument("--start-at", type=int, required=True, help="as for `tallyfs-lab load`")
    recorder.add_argument("--seconds", type=int, required=True)
    recorder.add_argument("--port", type=int, help="also scrape the secured node at this port")
    recorder.add_argument("--credentials", default="monitor.pem")
    recorder.add_argument("--peer", help="time plain exchanges with this host, which must be the peer of no other")
    recorder.set_defaults(run=record)
    summary = commands.add_parser("summarize", help="print tables of what `record` printed")
    summary.add_argument("files", nargs="+", type=Path)
    summary.add_argument("--window", action="append", required=True, metavar="FROM-TO", help="in seconds")
    summary.add_argument("--interface", default="eth0")
    summary.set_defaults(run=summarize)
    options = parser.parse_args()
    options.run(options)


if __name__ == "__main__":
    main()
