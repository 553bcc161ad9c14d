"""Every kind of reader at once, while files are rotated, moved and trimmed, and nodes fail."""

import contextlib
import itertools
import time
from dataclasses import replace
from functools import partial

import pytest
import tallyfs
import tallyfs.spark
from every_reader import native, over_http
from every_reader.crowd import Crowd, Reader
from every_reader.judge import is_overtaken, violations
from every_reader.logs import WIDTHS, Logs
from harness import TIMEOUT, eventually
from operating import Operator
from pyspark.sql import SparkSession
from tallyfs.spark._offsets import Offset
from test_spark import ENVIRONMENT

pytestmark = pytest.mark.filterwarnings("ignore::tallyfs.WideFileWarning")


def readers(crowd, steady_gateway, checkpoints):
    """The cluster's own gateway gets killed. Consumers use another, since a batch that dies with one waits for 30 s."""
    cluster = crowd.logs.operator.cluster
    options = {"cluster": cluster.addrs, "timeout": str(TIMEOUT), "columns": "data"}
    yield Reader("scan", native.scan, crowd)
    for kind, read in {
        "splits": native.splits,
        "splits by number": partial(native.splits, number_order=True),
        "Spark job": partial(native.spark_job, options=options),
        "Spark stream": partial(native.spark_stream, options=options, checkpoints=checkpoints),
    }.items():
        yield Reader(kind, read, crowd, is_ordered=False)
    for file in WIDTHS:
        for kind, read in {
            "cursor": native.cursor,
            "follower": native.follower,
            "window": native.window,
            "HTTP cursor": partial(over_http.cursor, gateway=cluster.gateway),
            "HTTP follower": partial(over_http.cursor, gateway=cluster.gateway, follow=True),
            "HTTP window": partial(over_http.window, gateway=cluster.gateway),
        }.items():
            yield Reader(kind, read, crowd, file)
        for way, read in {"native": native.consumer, "HTTP": partial(over_http.consumer, gateway=steady_gateway)}.items():
            yield Reader(f"{way} consumer", read, crowd, file)
            yield Reader(f"{way} pool", partial(read, shared=True), crowd, file, is_ordered=False)


def fail_every_lease(operator, logs):
    """A paused secondary leaves records stored twice. Gives a plan for each file, to trim it between the copies."""
    earlier = {file: logs.newest(file) for file in WIDTHS}
    for file in WIDTHS:
        with operator.cluster.paused(logs.replicas(file)[-1]):
            logs.await_packs(5)
    with operator.dead(*operator.servers):
        time.sleep(0.5)
    return {file: logs.plan_trim(file, earlier[file]) for file in WIDTHS}


def trim(logs, plans):
    for file, plan in plans.items():
        logs.trim(file, *plan)


def disturb(operator, logs, crowd):
    crowd.catch_up()
    with logs.busy():
        logs.rotate()
        plans = fail_every_lease(operator, logs)
    with operator.dead(logs.replicas("narrow")[0]):
        crowd.catch_up()

    # These trims are behind every reader that keeps a place, so none of those may stop with `Trimmed`.
    with logs.busy():
        trim(logs, plans)
        leader = eventually("there is a leader", lambda: operator.json("status").get("leader"))
        with operator.dead(leader, *operator.cluster.addrs_of("gateway")):
            logs.rotate()

    # Between each reader's plan, or its saved place, and its next read, files are rotated, and two come and go.
    with crowd.held(crowd.readers), logs.busy():
        logs.rotate()
        logs.rotate()
    crowd.catch_up()

    # A trim overtakes every reader, and two more race with those that begin again.
    with crowd.held(crowd.readers), logs.busy():
        trim(logs, fail_every_lease(operator, logs))
    for _ in range(2):
        with logs.busy():
            trim(logs, fail_every_lease(operator, logs))

    for file in WIDTHS:
        with logs.busy(), operator.dead(logs.replicas(file)[0]):
            logs.rotate()
            logs.await_packs(5)


def check_that_the_judge_catches_planted_faults(history, reading):
    given = reading.given
    never_trimmed = [id for id in given if history.acks[id].time > history.trims[-1].ended]
    for id in [never_trimmed[0], never_trimmed[-1]]:
        skipping = replace(reading, given=[other for other in given if other != id])
        assert list(violations(history, skipping)) == [f"skipped {id}"]
        assert list(violations(history, replace(reading, given=[*given, id]))) == [f"repeated {id}"]


def test_each_reader_gives_every_record_once_or_fails_aloud(monkeypatch, tmp_path):
    for name, value in ENVIRONMENT.items():
        monkeypatch.setenv(name, value)
    with (
        Operator.of_new_cluster(servers=5, coordinators=3) as operator,
        operator.cluster.another_gateway("--timeout", f"{TIMEOUT}s") as steady_gateway,
        SparkSession.builder.master("local[2]").getOrCreate() as spark,
        contextlib.ExitStack() as until_read,
    ):
        tallyfs.spark.register(spark)
        logs = Logs(operator)
        crowd = Crowd(logs)
        crowd.readers += readers(crowd, steady_gateway, tmp_path)
        with logs.changing():
            logs.await_packs(1)
            until_read.enter_context(crowd.reading())
            disturb(operator, logs, crowd)
        crowd.catch_up()

    found = [
        f"{reader} {violation}"
        for reader in crowd.readers
        for reading in reader.readings
        for violation in itertools.islice(violations(logs.history, reading), 3)
    ]
    assert not found, "\n".join(found)
    for reader in crowd.readers:
        last = max(reader.readings, key=lambda reading: reading.covers)
        assert len(last.given) >= 1000, f"{reader} gave too little"
        check_that_the_judge_catches_planted_faults(logs.history, last)
        # A follower reads ahead while it is held, so the trim may not overtake it.
        if "follower" not in reader.kind:
            assert any(is_overtaken(reading.failure or "") for reading in reader.readings), f"no trim stopped {reader}"


def store_a_record_twice(cluster):
    """Gives a file's path, and a function that trims its first copy."""
    fs, paths = tallyfs.connect(cluster.addrs), map("/queue{}".format, itertools.count())

    def store_twice():
        with fs.appender(path := next(paths)) as out:
            out.append(b"first").result()
            with cluster.paused(cluster.replicas(path)[-1]):
                offset = out.append(b"resent").result()
        copies = [frame.data for frame in fs.read(path, frames=True) if frame.kind != "pad"]
        return copies == [b"first", b"resent", b"resent"] and (path, offset)

    def trim_first_copy():
        cluster.run("trim", path, "--before", str(second_copy), "--yes")
        assert fs.stat(path).start == 0, "an ordinary trim took the first copy"
        cluster.run("trim", path, "--before", str(second_copy), "--force", "--yes")
        return fs.stat(path).start

    path, second_copy = eventually("a record is stored twice", store_twice)
    return path, partial(eventually, "the first copy is trimmed", trim_first_copy)


@pytest.mark.parametrize("shared", [False, True])
def test_a_consumer_gives_a_resent_record_once_though_its_first_copy_is_trimmed(doomed, shared):
    fs, given = tallyfs.connect(doomed.addrs), []
    path, trim_first_copy = store_a_record_twice(doomed)

    def consume(batches):
        for batch in itertools.islice(fs.consumer("worker", path, shared=shared, batch=1), batches):
            batch.commit()
            given.extend(record.data for record in batch)

    consume(2)
    trim_first_copy()
    consume(None)
    assert given == [b"first", b"resent"]


def test_a_stream_gives_a_resent_record_once_though_its_first_copy_is_trimmed(doomed):
    path, trim_first_copy = store_a_record_twice(doomed)
    source = tallyfs.spark.TallyfsDataSource({"cluster": doomed.addrs, "path": path, "columns": "data"})
    stream = source.streamReader(source.schema())

    def batch_after(start):
        def reaching_the_end():
            end = stream.latestOffset(start, stream.getDefaultReadLimit())
            return list(Offset.parse(end).places.values()) == [3] and end

        end = eventually("both copies have numbers", reaching_the_end)
        return end, [
            data for part in stream.partitions(start, end) for rows in stream.read(part) for data in rows["data"].to_pylist()
        ]

    end, given = batch_after(stream.initialOffset())
    assert given == [b"first", b"resent"]
    between_copies = replace(Offset.parse(end), places=dict.fromkeys(Offset.parse(end).places, 2))
    trim_first_copy()
    assert batch_after(between_copies.to_json())[1] == []
    # A new stream can't have had the first copy, so it is owed the second.
    assert batch_after(stream.initialOffset())[1] == [b"resent"]
    assert [record.data for record in tallyfs.connect(doomed.addrs).read(path, allow_repeats=True)] == [b"resent"]
