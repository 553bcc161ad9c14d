"""Makes the killed cluster that a release commits, so that every later commit is tested on that release's data.

    python testing/interop/make_released_cluster.py BINARY testing/interop/releases/VERSION.tar.xz

Besides the nodes' directories, the archive has their keys, a backup, cursors, and `expected.json`. The records in that file
are those that were sent, at the offsets that were acknowledged, so they don't depend on any release's reader. Since 0.3.0
it also has what the release read, from every start, in the files of `make_released_failovers.py`.

Its certificates last until the year 4096, and one token for 99 years. The trash, retention and numbered batches are
timed by the cluster's uptime, which stands still while it is stopped.

A release that stores something new adds a step to `make_released_features.py`.
"""

import json
import os
import shutil
import signal
import subprocess
import sys
import tarfile
import tempfile
from collections.abc import Callable
from pathlib import Path
from typing import Any

import make_released_directories as directories
import make_released_failovers as failovers
import make_released_features as features
from harness import eventually, running
from released import COORDINATORS, HOST, SERVERS, ReleasedCluster

# These commands' output must be the same in every later release, apart from new fields.
QUERIES = ["retention /queues", "retention /queues/plain", "width /wide", "repair limit"]


class Maker:
    def __init__(self, cluster: ReleasedCluster) -> None:
        self.cluster = cluster
        # Each file's offsets and records, in the order of their acknowledgement.
        self.records: dict[str, list[tuple[int, str]]] = {}
        self.cursors: dict[str, dict[str, Any]] = {}
        self.tokens: dict[str, str] = {}
        self.batches: list[dict[str, Any]] = []
        self.hard_cursors: dict[str, str] = {}
        self.writers = 0

    def new_lines(self, count: int, width: int) -> list[str]:
        """The records of a new writer. Each begins with that writer's name, and no two are equal."""
        self.writers += 1
        return [f"w{self.writers} {number} é ".ljust(width + number % 7, "x") for number in range(count)]

    def acknowledged(self, path: str, offsets: list[int], lines: list[str]) -> None:
        self.records.setdefault(path, []).extend(zip(offsets, lines, strict=True))

    def append(self, path: str, count: int, width: int = 40, token: str | None = None) -> None:
        lines = self.new_lines(count, width)
        login = ["--token", self.tokens[token]] if token else []
        options = ["--acks", "--producer", f"w{self.writers}", *login]
        acks = self.cluster.json_lines("append", path, *options, input="\n".join(lines))
        self.acknowledged(path, [ack["offset"] for ack in acks], lines)

    def save_cursor(self, name: str, path: str) -> None:
        read = self.cluster.run("cat", path, "--cursor", self.cluster.dir / "cursors" / name).splitlines()
        assert len(read) == len(self.records[path])
        self.cursors[name] = {"path": path, "records_read": len(read)}

    def make_tokens(self) -> None:
        for name, options in [
            ("admin", "--rights admin"),
            ("writer", "--rights append --path /queues --expires 99y"),
            ("reader", "--rights read --path /queues"),
            ("revoked", "--rights admin"),
        ]:
            made = self.cluster.json("token", "create", "--name", name, *options.split())
            self.tokens[name] = made["token"]
        self.cluster.run("token", "revoke", made["id"])
        self.cluster.run("token", "rotate-key")
        [writer] = [it["id"] for it in self.cluster.json("token", "list") if it["name"] == "writer"]
        self.tokens["renewed writer"] = self.cluster.json("token", "renew", writer)["token"]

    def make_rules(self) -> None:
        self.cluster.run("mkdir", "/queues", "/wide", "/empty/directory")
        self.cluster.run("retention", "/queues", "--age", "7d", "--size", "1GB", "--yes")
        self.cluster.run("width", "/wide", "--min", 3, "--max", 4)
        self.cluster.run("quota", "--names", 100_000, "--chunks-per-token", 5_000)
        self.cluster.run("repair", "limit", "--server", "77MB")

    def make_plain_files(self) -> None:
        self.append("/queues/plain", 1500, width=1000, token="writer")
        self.save_cursor("plain", "/queues/plain")
        self.append("/queues/plain", 6, width=260_000)
        self.cluster.run("retention", "/queues/plain", "--forever")

        self.append("/queues/trimmed", 25, width=100_000)
        self.cluster.run("trim", "/queues/trimmed", "--before", 1 << 20, "--resend-window", "0s", "--yes")
        self.records["/queues/trimmed"] = [it for it in self.records["/queues/trimmed"] if it[0] >= 1 << 20]

        self.append("/queues/first name", 10)
        self.cluster.run("mv", "/queues/first name", "/queues/renamed ü")
        self.records["/queues/renamed ü"] = self.records.pop("/queues/first name")

    def append_twice(self, path: str, cursor: str = "between copies", between: Callable[[], None] = lambda: None) -> None:
        """Stores a record twice, and saves a cursor between its two copies.

        A frozen secondary keeps the record from being acknowledged, but the failover's seal keeps it. Its writer is frozen
        until the cursor has been saved, and then sends it again.
        """
        lines = self.new_lines(2, 40)
        argv = self.cluster.command("append", path, "--acks", "--timeout", "100s")
        with running(argv, stdin=subprocess.PIPE, stdout=subprocess.PIPE, encoding="utf-8", bufsize=1) as writer:
            writer.stdin.write(lines[0] + "\n")
            first = json.loads(writer.stdout.readline())["offset"]
            chunk = next(it for it in self.cluster.json("locate", path)["chunks"] if it["index"] == first >> 20)
            secondary = self.cluster.processes[next(it for it in chunk["replicas"] if it != chunk["primary"])]
            count = self.cluster.json("status")["failover_count"]

            secondary.send_signal(signal.SIGSTOP)
            writer.stdin.write(lines[1] + "\n")
            eventually("the primary has the record", lambda: self.cluster.has_logged(chunk["primary"], lines[1]))
            writer.send_signal(signal.SIGSTOP)
            eventually(
                "the lease has failed over",
                lambda: json.loads(self.cluster.attempt("status", "--json").stdout)["failover_count"] > count,
            )
            secondary.send_signal(signal.SIGCONT)
            # A reader gives the first copy, which follows the writer's first record and its header of 48 bytes.
            self.acknowledged(path, [first, first + 48 + len(lines[0].encode())], lines)
            self.save_cursor(f"{cursor} in {Path(path).name}", path)
            between()
            writer.send_signal(signal.SIGCONT)
            second = json.loads(writer.stdout.readline())["offset"]

        frames = self.cluster.json_lines("cat", path, "--frames")
        assert second in [frame["offset"] for frame in frames if frame["kind"] == "duplicate"]
        self.cluster.await_health()

    def make_wide_file(self) -> None:
        for _ in range(12):
            self.append("/wide/clicks", 20)
        self.save_cursor("wide", "/wide/clicks")
        before = len(self.records["/wide/clicks"])
        for _ in range(12):
            self.append("/wide/clicks", 20)
        offsets = [offset for offset, _ in self.records["/wide/clicks"]]
        assert min(offsets[before:]) < max(offsets[:before]), "no later record lies below the cursor"
        self.append_twice("/wide/clicks")

    def make_trash(self, path: str) -> None:
        self.append(path, 30)
        self.cluster.run("rm", path)

    def make_batch(self) -> None:
        sequence = len(self.batches)
        lines = self.new_lines(3, 40)
        offsets, _ = self.cluster.post_batch(self.tokens["writer"], "/queues/orders", sequence, lines)
        self.acknowledged("/queues/orders", offsets, lines)
        self.batches.append({"path": "/queues/orders", "sequence": sequence, "lines": lines, "offsets": offsets})

    def make(self) -> dict[str, Any]:
        cluster = self.cluster
        (cluster.dir / "cursors").mkdir()
        subprocess.run([cluster.binary, "init", "--new-credentials", cluster.dir / "keys", "--host", HOST], check=True)
        cluster.start(*cluster.nodes)
        cluster.run("init", "--chunk-size", "1MiB")
        cluster.await_health()

        failovers.second_seal(self)
        self.make_tokens()
        self.make_rules()
        failovers.resends(self)
        # What is read from these files is recorded, and not compared with what was sent.
        hard = [*failovers.RESENT, failovers.SEALED_AGAIN]
        self.hard_cursors = {name: it["path"] for name, it in self.cursors.items() if it["path"] in hard}
        self.cursors = {name: it for name, it in self.cursors.items() if it["path"] not in hard}
        self.records = {path: it for path, it in self.records.items() if path not in hard}
        self.make_plain_files()
        eventually("the logs are drained", lambda: not any(cluster.dir.glob("nodes/*/*/chunks/*.partial")))
        self.append_twice("/queues/resent")
        cluster.force_snapshot()
        self.make_wide_file()
        features.coded_chunks(self)
        steps = [features.packs, features.consumers, features.snapshot, directories.directory_readers]
        stored = {step.__name__: step(self) for step in steps}
        self.make_trash("/queues/removed early")
        self.make_batch()
        cluster.force_snapshot()

        # From here on, the coordinators have each change only in their logs.
        snapshot = (cluster.dirs_of(COORDINATORS[0])[0] / "snapshot").read_bytes()
        self.make_trash("/queues/removed late")
        stored |= {"kafka": features.kafka(self), "ended_topic": directories.ended_topic(self)}
        self.make_batch()
        self.append("/queues/open", 50)
        self.save_cursor("open", "/queues/open")
        backup = cluster.json("backup", cluster.dir / "backup")
        files_at_backup = list(self.records)

        self.append("/queues/after the backup", 10)
        expected = {
            "queries": {query: cluster.json(*query.split()) for query in QUERIES},
            "quotas": {what: [it["quota"], it["per_token"]] for what, it in cluster.json("quota").items()},
            "names": [[it["path"], it.get("id"), it["created"]] for it in cluster.json("ls", "--recursive")],
            "trash": [[it["path"], it["removed"]] for it in cluster.json("trash", "list")],
            "good_tokens": [it for it in cluster.json("token", "list") if it["state"] == "good"],
            "features": stored,
            "duplicated": ["/queues/resent", "/wide/clicks"],
        }
        for _ in range(6):
            self.append("/wide/clicks", 20)
        assert cluster.json("stat", "/wide/clicks")["width"] >= 3
        self.append("/queues/open", 50)
        cluster.kill(*cluster.nodes)

        assert (cluster.dirs_of(COORDINATORS[0])[0] / "snapshot").read_bytes() == snapshot
        self.check_disks()
        return expected | {
            "records": self.records,
            "cursors": self.cursors,
            "tokens": self.tokens,
            "batches": self.batches,
            "backup": backup,
            "files_at_backup": files_at_backup,
        }

    def check_disks(self) -> None:
        disks = [self.cluster.json("inspect", disk) for addr in SERVERS for disk in self.cluster.dirs_of(addr)]
        replicas = [replica for disk in disks for replica in disk["chunks"]]
        drained = [it for it in replicas if not it["logged_bytes"]]
        unfinished = [it for it in replicas if it["logged_bytes"] and not it["padded"]]
        print(f"Of {len(replicas)} replicas, {len(drained)} are drained, and {len(unfinished)} unpadded and in a log.")
        assert drained and unfinished


def anonymous(entry: tarfile.TarInfo) -> tarfile.TarInfo:
    entry.uid = entry.gid = 0
    entry.uname = entry.gname = ""
    return entry


def main(binary: str, archive: str) -> None:
    # The steps count on records that fill chunks.
    os.environ["TALLYFS_COMPRESSION"] = "none"
    with tempfile.TemporaryDirectory() as directory:
        stored, copy = Path(directory, "stored"), Path(directory, "copy")
        stored.mkdir()
        with ReleasedCluster.open(binary, stored) as cluster:
            maker = Maker(cluster)
            expected = maker.make()
        # Reading moves consumers, so the release reads a copy.
        shutil.copytree(stored, copy, ignore=lambda parent, _: ["logs"] if Path(parent) == stored else [])
        cursors = maker.hard_cursors | {"past a cut": failovers.SEALED_AGAIN}
        with ReleasedCluster.open(binary, copy) as cluster:
            cluster.start(*cluster.nodes)
            cluster.await_health()
            expected |= failovers.record_reads(cluster, cursors, maker.tokens["admin"])
        (stored / "expected.json").write_text(json.dumps(expected, indent=1))
        with tarfile.open(archive, "x:xz") as tar:
            for name in ["expected.json", "keys", "backup", "cursors", "nodes"]:
                tar.add(stored / name, name, filter=anonymous)


if __name__ == "__main__":
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    main(*sys.argv[1:])
