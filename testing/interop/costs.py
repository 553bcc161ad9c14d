"""Gives the same jobs to the Rust client, the Python package and the gateway. Run it with cargo xtask bench edges.

Each appends to one new file and reads it back, counting the records. CPU is that of the process that holds the
client: the Rust program, this one, or the gateway. The figures are medians of rounds that take turns.
"""

import argparse
import os
import statistics
import subprocess
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pyarrow
import tallyfs
from harness import BINARY, Cluster

# (name, records, bytes). A lone writer waits for each record before it sends the next.
WORKLOADS = [("append", 1_000_000, 100), ("append", 10_000, 16 << 10), ("lone", 2_000, 100)]
BODY_BYTES, CONNECTIONS = 1 << 20, 4


def timed(cpu_seconds, work):
    cpu, start = cpu_seconds(), time.perf_counter()
    work()
    return time.perf_counter() - start, cpu_seconds() - cpu


def rust(cluster, job, path, records, size):
    for step in [job, "read"]:
        argv = [Path(BINARY).parent / "examples/plain", cluster.addrs, step, path, str(records), str(size)]
        with subprocess.Popen(argv, stdout=subprocess.PIPE) as program:
            seconds, (_, _, usage) = float(program.stdout.read()), os.wait4(program.pid, 0)
        yield step, (seconds, usage.ru_utime + usage.ru_stime)


def python(cluster, job, path, records, size):
    fs, record = tallyfs.connect(cluster.addrs), b"x" * size

    def append():
        with fs.appender(path) as out:
            for _ in range(records):
                ack = out.append(record)
                if job == "lone":
                    ack.result()

    def read():
        assert sum(1 for _ in fs.read(path)) == records

    def scan():
        assert sum(batch.num_rows for batch in pyarrow.RecordBatchReader.from_stream(fs.scan(path))) == records

    for step, work in [(job, append), ("read", read), ("scan", scan)]:
        yield step, timed(time.process_time, work)


def gateway(cluster, job, path, records, size):
    each, connections = (1, 1) if job == "lone" else (BODY_BYTES // size, CONNECTIONS)
    counts = [min(each, records - first) for first in range(0, records, each)]
    bodies = {count: (b"x" * size + b"\n") * count for count in set(counts)}
    pid = next(node["pid"] for node in cluster.nodes if node["role"] == "gateway")

    def cpu_seconds():
        fields = Path(f"/proc/{pid}/stat").read_text().rsplit(") ", 1)[1].split()
        return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")

    def post(counts):
        connection = cluster.gateway.connect()
        for count in counts:
            connection.request("POST", f"/v1/files{path}", bodies[count], {"Content-Type": "text/plain"})
            reply = connection.getresponse()
            assert reply.read() and reply.status == 200

    def append():
        with ThreadPoolExecutor(connections) as pool:
            list(pool.map(post, [counts[first::connections] for first in range(connections)]))

    def read():
        reply = cluster.gateway.get(path)
        assert sum(map(len, iter(lambda: reply.read1(1 << 20), b""))) == records * (size + 1)

    for step, work in [(job, append), ("read", read)]:
        yield step, timed(cpu_seconds, work)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--dir", help="where the data goes, and so the disk measured: about 2.5 GB a round")
    parser.add_argument("--rounds", type=int, default=5)
    options, samples = parser.parse_args(), defaultdict(list)
    for _ in range(options.rounds):
        with Cluster.start(servers=3, chunk_size="64MiB", under=options.dir) as cluster:
            for job, records, size in WORKLOADS:
                for door in [rust, python, gateway]:
                    for step, sample in door(cluster, job, f"/{door.__name__}/{job}{size}", records, size):
                        if step == job or job != "lone":
                            samples[step, size, records, door.__name__].append(sample)

    print("| Job | Record | Through | Records a second (range) | MB/s | CPU µs a record |\n|---|---|---|---|---|---|")
    for (step, size, records, door), taken in sorted(samples.items(), key=lambda item: item[0][:2]):
        rates = sorted(records / seconds for seconds, _ in taken)
        rate, cpu = statistics.median(rates), statistics.median(cpu for _, cpu in taken) / records * 1e6
        spread = f"{rates[0]:,.0f} to {rates[-1]:,.0f}"
        print(f"| {step} | {size:,} B | {door} | {rate:,.0f} ({spread}) | {rate * size / 1e6:,.1f} | {cpu:.2f} |")


if __name__ == "__main__":
    main()
