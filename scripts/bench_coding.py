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
import statistics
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
        command = [*self.command, "bench", "--warmup", "1", *arguments.split()]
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

    def coded_bytes(self) -> int:
        return int(self.run("coding /cold")["coded_bytes"])

    def drive_bytes(self) -> list[int]:
        """How much the nodes have read from the drive, and how much they have written to it."""
        lines = [line for node in self.manifest["nodes"] for line in Path(f"/proc/{node['pid']}/io").open()]
        return [sum(int(it.split()[1]) for it in lines if it.startswith(key)) for key in ("read_bytes", "write_bytes")]


def time_reads(cluster: Cluster, hashes: dict[str, tuple[str, int]]) -> float:
    """The MB/s of the median of three passes."""
    times = []
    with ThreadPoolExecutor(len(hashes)) as pool:
        assert list(pool.map(cluster.hash_of, hashes)) == list(hashes.values()), "the files have changed"
        for _ in range(3):
            began = time.monotonic()
            list(pool.map(cluster.read, hashes))
            times.append(time.monotonic() - began)
    return sum(length for _, length in hashes.values()) / 1e6 / statistics.median(times)


def time_appends(cluster: Cluster, label: str, arguments: str) -> None:
    """Also reports how fast chunks were coded meanwhile, and what the servers asked of the drive."""
    began, coded_before, io_before = time.monotonic(), cluster.coded_bytes(), cluster.drive_bytes()
    report = json.loads(cluster.append(arguments))
    coded = cluster.coded_bytes() - coded_before
    read, written = (now - before for now, before in zip(cluster.drive_bytes(), io_before, strict=True))
    scale = 1e6 * (time.monotonic() - began)
    print("{}: {acked_mb_s:.0f} MB/s, p50 {p50_ms} ms, p99 {p99_ms} ms".format(label, **report))
    print(f"  MB/s meanwhile: {coded / scale:.0f} coded, {read / scale:.0f} read, {written / scale:.0f} written")


def measure(cluster: Cluster, rate: int, seconds: int) -> None:
    # The backlog outlasts the appends, even if it is coded at twice their rate.
    cluster.append(f"--rate {4 * rate} --seconds {seconds / 2} --writers 300 --files 4 --zipf 0 --keep --under /cold")
    listing = subprocess.check_output([*cluster.command, "ls", "-R", "/cold"], text=True)
    paths = [line for line in listing.split() if not line.endswith("/")]
    with ThreadPoolExecutor(len(paths)) as pool:
        hashes = dict(zip(paths, pool.map(cluster.hash_of, paths), strict=True))
    replicated = time_reads(cluster, hashes)
    print(f"replicated reads: {replicated:.0f} MB/s")

    load = f"--rate {rate} --seconds {seconds} --keep"
    time_appends(cluster, "appends alone", f"{load} --seed 2")
    began = time.monotonic()
    cluster.run("coding /cold --after 1s")
    time_appends(cluster, "appends beside coding", f"{load} --seed 3")
    while (info := cluster.run("coding /cold"))["bytes_to_code"] > 0:
        assert time.monotonic() < began + 180, f"coding hasn't finished: {info}"
        time.sleep(0.2)

    # The last replicas are being discarded.
    time.sleep(4)
    share = cluster.coded_bytes() / sum(length for _, length in hashes.values())
    print(f"space: {cluster.allocated_bytes('*.piece?') / cluster.coded_bytes():.3f} times, with {share:.0%} coded")
    servers = [node for node in cluster.manifest["nodes"] if node["rack"]]
    for state, killed in ("coded", []), ("degraded", servers[:3]):
        for server in killed:
            os.kill(server["pid"], signal.SIGKILL)
        speed = time_reads(cluster, hashes)
        print(f"{state} reads: {speed:.0f} MB/s, {speed / replicated:.0%} of replicated")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary")
    parser.add_argument("--rate", type=int, default=55, help="MB/s of appends")
    parser.add_argument("--seconds", type=int, default=15, help="how long each run of appends lasts")
    parser.add_argument("--chunk-size", default="64MiB")
    parser.add_argument("--unlimited", action="store_true", help="turn repair's budgets off")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="tallyfs-coding-", dir=".") as directory:
        shape = f"--servers 12 --racks 4 --coordinators 3 --repair-delay 1h --chunk-size {options.chunk_size}".split()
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
