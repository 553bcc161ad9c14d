"""The Python package's promises, from several threads, while nodes are killed and paused."""

import contextlib
import itertools
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pyarrow
import pytest
import tallyfs
from harness import TIMEOUT, eventually
from operating import Operator

PATH = "/queue"
pytestmark = pytest.mark.filterwarnings("ignore::tallyfs.WideFileWarning")


def strike(operator):
    """Each fault lasts longer than the impatient client's timeout."""
    leader = lambda: [eventually("there is a leader", lambda: operator.json("status").get("leader"))]
    replicas = lambda: eventually("it has a lease", lambda: [it for it in operator.json("locate", PATH).get("chunks", []) if it["open"]])[-1]["replicas"]
    for victims in [lambda: replicas()[:1], leader, lambda: replicas()[1:], lambda: operator.servers]:
        with operator.cluster.paused(*victims()):
            time.sleep(1.5)
        time.sleep(0.5)
        operator.stop(*(killed := victims()))
        time.sleep(1.5)
        operator.start(*killed)
        eventually("it takes appends", lambda: operator.attempt("append", "/probe", input=b"x").returncode == 0)


class Lane:
    """The appenders that two threads share, one after another, and the records that each took."""

    def __init__(self, fs, name):
        self.open = lambda: fs.appender(PATH, producer=name)
        self.out = self.open()
        self.records = {self.out: []}
        self.replacing = threading.Lock()

    def append(self, record):
        while True:
            out = self.out
            with contextlib.suppress(tallyfs.AppenderFailed):
                ack = out.append(record)
                self.records[out].append(record)
                return ack
            with self.replacing, contextlib.suppress(tallyfs.Unhealthy, tallyfs.Unreachable):
                if out is self.out:
                    self.records[new := self.open()] = []
                    self.out = new


def write(out, name, is_over):
    """Appends numbered records in bursts, and gives each one's offset or the class of its failure."""
    outcomes, numbers = {}, itertools.count()
    while not is_over.wait(0.02):
        records = [(b"%d %d " % (name, next(numbers)) + random.randbytes(5000).replace(b"\n", b" "))[: random.choice([20, 20, 5000])] for _ in range(5)]
        for record, ack in [(record, out.append(record)) for record in records]:
            try:
                outcomes[record] = ack.result(TIMEOUT)
            except (tallyfs.Refused, tallyfs.Unknown) as error:
                outcomes[record] = type(error)
    return outcomes


def consume(step):
    """Resumes from cursor to cursor until the last record. A step that fails is made again."""
    records, cursor = [], None
    while b"last" not in records:
        with contextlib.suppress(tallyfs.Unhealthy, tallyfs.Unreachable):
            more, cursor = step(cursor)
            records += more
        time.sleep(0.05)
    return records


@pytest.mark.parametrize("width", [1, 3])
def test_outcomes_are_true_and_every_way_of_reading_gives_each_record_once(width):
    with Operator.of_new_cluster(servers=5, coordinators=3) as operator:
        patient, impatient = (tallyfs.connect(operator.cluster.addrs, timeout=timeout) for timeout in [TIMEOUT, 1])
        patient.set_width_limits("/", min=width, max=width)
        appenders, is_over = list(map(Lane, [patient, patient, impatient, impatient], "abcd")), threading.Event()
        beginning = patient.read(PATH).cursor

        def read(cursor):
            reader = impatient.read(PATH, cursor=cursor or beginning)
            return [record.data for record in reader], reader.cursor

        def scan(cursor):
            batches = patient.scan(PATH, cursor=cursor or beginning)
            return pyarrow.table(batches)["data"].to_pylist(), batches.cursor

        def follow(cursor):
            reader, records = patient.read(PATH, cursor=cursor or beginning, follow=True), []
            while len(records) < 100 and b"last" not in records:
                records.append(next(reader).data)
            return records, reader.cursor

        pool = ThreadPoolExecutor(11)
        consumers = [pool.submit(consume, step) for step in [read, scan, follow]]
        writers = [pool.submit(write, out, name, is_over) for name, out in enumerate(appenders * 2)]
        try:
            strike(operator)
        finally:
            is_over.set()
            by_writer = [writer.result() for writer in writers]
            patient.set_width_limits("/", max=1)
            patient.appender(PATH).append(b"last").result()

        outcomes = {record: outcome for own in by_writer for record, outcome in own.items()}
        acknowledged = {record for record, outcome in outcomes.items() if isinstance(outcome, int)}
        in_doubt = {record for record, outcome in outcomes.items() if outcome is tallyfs.Unknown}
        assert in_doubt, "no fault outlasted a timeout"
        taken = {out: own for lane in appenders for out, own in lane.records.items()}
        for out, own in taken.items():
            has_failed = not acknowledged >= set(own)
            with pytest.raises((tallyfs.Refused, tallyfs.Unknown)) if has_failed else contextlib.nullcontext():
                out.close()
        whole = [record.data for record in patient.read(PATH)]
        splits = [record.data for split in patient.splits(PATH, 1) for record in patient.read(split)]
        for records in [whole, splits, *(consumer.result(TIMEOUT) for consumer in consumers)]:
            assert acknowledged <= set(records) <= acknowledged | in_doubt | {b"last"}
            assert len(set(records)) == len(records)
            # A thread's acknowledged records are in order across its appenders, and all its records within each.
            for name, group in itertools.product(range(len(writers)), [acknowledged, *map(set, taken.values())]):
                appended = [record for record in by_writer[name] if record in group]
                found = [record for record in records if record in group and record in by_writer[name]]
                assert found == appended[: len(found)]
        stored = {frame.offset: frame.data for frame in patient.read(PATH, frames=True)}
        assert all(stored[outcomes[record]] == record for record in acknowledged)
