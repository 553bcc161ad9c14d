#!/usr/bin/env python3
"""Measures erasure coding on a fresh cluster of twelve servers: its pace beside appends, its space, and reads.

The same files are read as replicas, as pieces, and as pieces with three servers killed. Each state is first read once and
compared with the others by hash, which also brings it into the page cache.
"""

import argparse
import hashlib
import json
import os
import signal
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any


class Cluster:
    def __init__(self, binary: str, directory: Path) -> None:
        self.directory = directory
        deadline = time.monotonic() + 60
        while not (directory / "cluster.json").exists():
            assert time.monotonic() < deadline, "the cluster didn't start"
            time.sleep(0.1)
        self.manifest = json.loads((directory / "cluster.json").read_text())
        self.command = [binary, "--cluster", self.manifest["cluster"]]

    def run(self, arguments: str) -> Any:
        return json.loads(subprocess.check_output([*self.command, "--json", *arguments.split()]))

    def append(self, arguments: str) -> str:
        """Runs `bench`, which checks what it has written, and gives its report."""
        command = [*self.command, "bench", "--warmup", "1", "--writers", "300", *arguments.split()]
        return subprocess.check_output([*command, "--json"], text=True, stderr=subprocess.DEVNULL)

    def hash_of(self, path: str) -> tuple[str, int]:
        digest, length = hashlib.sha256(), 0
        with subprocess.Popen([*self.command, "cat", "--format", "raw", path], stdout=subprocess.PIPE) as cat:
            assert cat.stdout
            while block := cat.stdout.read(1 << 20):
                digest.update(block)
                length += len(block)
        assert cat.returncode == 0, f"{path} can't be read"
        return digest.hexdigest(), length

    def read(self, path: str) -> None:
        subprocess.run([*self.command, "cat", "--format", "raw", path], stdout=subprocess.DEVNULL, check=True)

    def allocated_bytes(self, pattern: str) -> int:
        return sum(path.stat().st_blocks * 512 for path in self.directory.rglob(pattern))


def time_reads(cluster: Cluster, state: str, hashes: dict[str, tuple[str, int]]) -> None:
    with ThreadPoolExecutor(len(hashes)) as pool:
        assert list(pool.map(cluster.hash_of, hashes)) == list(hashes.values()), f"{state} files differ"
        began = time.monotonic()
        list(pool.map(cluster.read, hashes))
    megabytes = sum(length for _, length in hashes.values()) / 1e6
    print(f"{state} reads: {megabytes / (time.monotonic() - began):.0f} MB/s")


def print_latency(label: str, report: str) -> None:
    print("{}: {acked_mb_s:.0f} MB/s, p50 {p50_ms} ms, p99 {p99_ms} ms".format(label, **json.loads(report)))


def measure(cluster: Cluster, rate: int, seconds: int) -> None:
    load = f"--rate {rate} --seconds {seconds}"
    cluster.append(f"{load} --files 4 --zipf 0 --keep --under /cold")
    listing = subprocess.check_output([*cluster.command, "ls", "-R", "/cold"], text=True)
    paths = [line for line in listing.split() if not line.endswith("/")]
    with ThreadPoolExecutor(len(paths)) as pool:
        hashes = dict(zip(paths, pool.map(cluster.hash_of, paths), strict=True))
        time_reads(cluster, "replicated", hashes)
        print_latency("appends alone", cluster.append(f"{load} --files 30 --seed 2"))

        beside = pool.submit(cluster.append, f"{load} --files 30 --seed 3")
        began, info = time.monotonic(), cluster.run("coding /cold --after 1s")
        while info["bytes_to_code"] > 0:
            assert time.monotonic() < began + 180, f"coding hasn't finished: {info}"
            time.sleep(0.2)
            info = cluster.run("coding /cold")
        elapsed = time.monotonic() - began
        print(f"coding: {info['coded_bytes'] / 1e6 / elapsed:.0f} MB/s for {elapsed:.1f} s")
        print_latency("appends beside coding", beside.result())

    time.sleep(10)
    info = cluster.run("coding /cold")
    share = info["coded_bytes"] / sum(length for _, length in hashes.values())
    print(f"space: {cluster.allocated_bytes('*.piece?') / info['coded_bytes']:.3f} times, with {share:.0%} coded")
    time_reads(cluster, "coded", hashes)
    for server in [node for node in cluster.manifest["nodes"] if node["rack"]][:3]:
        os.kill(server["pid"], signal.SIGKILL)
    time_reads(cluster, "degraded", hashes)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary")
    parser.add_argument("--rate", type=int, default=300, help="MB/s of appends")
    parser.add_argument("--seconds", type=int, default=10, help="how long each run of appends lasts")
    parser.add_argument("--unlimited", action="store_true", help="turn repair's budgets off")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="tallyfs-coding-", dir=".") as directory:
        shape = "--servers 12 --racks 4 --coordinators 3 --repair-delay 1h".split()
        with subprocess.Popen([options.binary, "dev", "--dir", directory, *shape], stdout=subprocess.DEVNULL) as dev:
            try:
                cluster = Cluster(options.binary, Path(directory))
                if options.unlimited:
                    cluster.run("repair limit --off")
                measure(cluster, options.rate, options.seconds)
            finally:
                dev.terminate()


if __name__ == "__main__":
    main()
