"""One run: a cluster, a process for each share of the writers and each kind of reader, and rounds of faults."""

import contextlib
import multiprocessing
import random
import shutil
import threading
import time
import traceback
from collections.abc import Callable, MutableSequence
from functools import partial
from pathlib import Path
from typing import cast

import tallyfs
from harness import TIMEOUT, Cluster, eventually
from operating import Operator, happens_within

from . import faults, readers, writers
from .workload import DIRECTORY, Ledger, Outcome, Workload

SERVERS = 9
WRITER_PROCESSES = 2
RETENTION = "20s"
FAULT_GAP_S = 4
# Readers go on for this long after the last record, in case one comes again.
LINGER_S = 3
# No rate that Python reaches would widen a file, as the main job's does to its busiest.
WIDE_FILES = 2
WIDTH = 3

_processes = multiprocessing.get_context("fork")


class Clients:
    """The clients' processes, and what they share."""

    def __init__(self, cluster: Cluster, workload: Workload) -> None:
        self.cluster = cluster
        self.workload = workload
        self.counts = cast(MutableSequence[int], _processes.RawArray("q", len(workload.rates)))
        self.writers_open = _processes.Barrier(WRITER_PROCESSES + 1)
        self.load_over = _processes.Event()
        self.counts_final = _processes.Event()
        self.outcomes: multiprocessing.Queue[Outcome] = _processes.Queue()

    def start(self, name: str, work: Callable[[], Outcome]) -> None:
        def report() -> None:
            try:
                self.outcomes.put(work())
            except Exception:
                self.outcomes.put(Outcome(name, problems=[traceback.format_exc()]))

        _processes.Process(target=report, name=name, daemon=True).start()

    def write(self, share: int) -> Outcome:
        ids = range(share, len(self.counts), WRITER_PROCESSES)
        opened = {writer: writers.open_writer(self.cluster, self.workload, writer) for writer in ids}
        self.writers_open.wait(TIMEOUT)
        return writers.write(self.workload, opened, self.counts, self.load_over.is_set)

    def read(self, kind: readers.Kind) -> Outcome:
        ledger = Ledger(kind.__name__, self.workload)

        def note_stop(loop: readers.Loop) -> None:
            try:
                loop()
                cause = "its records ended"
            except Exception:
                cause = traceback.format_exc()
            ledger.outcome.problems.append(f"{time.strftime('%X')} a reader stopped: {cause}")

        with contextlib.ExitStack() as stack:
            for loop in kind(self.cluster, ledger, stack):
                threading.Thread(target=note_stop, args=[loop], daemon=True).start()
            self.counts_final.wait()
            happens_within(TIMEOUT / 2, lambda: ledger.has_reached(self.counts))
            time.sleep(LINGER_S)
            outcome = ledger.close(self.counts)
            # Leaving the block ends Java's tool, which isn't a stop.
            ledger.outcome = Outcome(kind.__name__)
        return outcome

    def finish(self) -> list[Outcome]:
        self.load_over.set()
        try:
            outcomes = [self.outcomes.get(timeout=2 * TIMEOUT) for _ in range(WRITER_PROCESSES)]
        finally:
            self.counts_final.set()
        return outcomes + [self.outcomes.get(timeout=TIMEOUT) for _ in readers.KINDS]


def run(workload: Workload, rounds: int, logs_to: Path | None = None) -> list[Outcome]:
    with Operator.of_new_cluster(servers=SERVERS, coordinators=5, chunk_size="64MiB") as operator:
        fs = tallyfs.connect(operator.cluster.addrs)
        for path in workload.paths:
            fs.appender(path).close()
        for path in workload.paths[:WIDE_FILES]:
            fs.set_width_limits(path, min=WIDTH)
        operator.run("retention", DIRECTORY, "--age", RETENTION, "--yes")

        def trimmed_files() -> int:
            return sum(entry.start > 0 for entry in fs.ls(DIRECTORY))

        clients = Clients(operator.cluster, workload)
        for kind in readers.KINDS:
            clients.start(kind.__name__, partial(clients.read, kind))
        for share in range(WRITER_PROCESSES):
            clients.start("writers", partial(clients.write, share))
        try:
            clients.writers_open.wait(TIMEOUT)
            rng = random.Random(workload.seed)
            for fault in [fault for _ in range(rounds) for fault in faults.one_round(operator, workload, rng)]:
                time.sleep(FAULT_GAP_S)
                fault.run()
            time.sleep(FAULT_GAP_S)
            print(f"Retention has trimmed {eventually('retention trims', trimmed_files)} of {len(workload.paths)} files.")
        finally:
            outcomes = clients.finish()
            if logs_to:
                shutil.copytree(operator.dir / "logs", logs_to, dirs_exist_ok=True)
        return [*outcomes, Outcome("nodes", problems=operator.dead_nodes())]
