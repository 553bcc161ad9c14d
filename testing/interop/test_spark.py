"""Real pyspark, with executors in processes of their own, against the package's data source."""

import contextlib
import os
import re
import signal
import subprocess
import sys
import threading
import time
from datetime import datetime, timezone

import pyarrow.parquet
import pyspark
import pytest
import tallyfs
import tallyfs.spark
from harness import ROOT, Cluster, eventually, running
from pyspark.errors import PySparkException
from pyspark.sql import SparkSession
from pyspark.sql.functions import col

SETTINGS = "--conf spark.ui.enabled=false --conf spark.sql.shuffle.partitions=2 --conf spark.ui.showConsoleProgress=false"
ENVIRONMENT = {
    "PYSPARK_PYTHON": sys.executable,
    "PYSPARK_SUBMIT_ARGS": f"--master local[2] {SETTINGS} pyspark-shell",
    "SPARK_HOME": pyspark.__path__[0],
    "SPARK_LOCAL_IP": "127.0.0.1",
    "SPARK_SCALA_VERSION": "2.13",
    "JAVA_TOOL_OPTIONS": "-XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=2",
}


def fill(fs, path, numbers):
    """A thousand of these records fill a chunk."""
    with fs.appender(path) as out:
        for number in numbers:
            out.append(os.urandom(1000), key=str(number), headers={"tens": str(number // 10)})


def keys(rows):
    return sorted(int(row.key) for row in rows)


def test_batch_jobs_and_streams_on_two_executors(doomed, monkeypatch, tmp_path):
    """Spark is slow to start, so one session serves all these checks."""
    for name, value in ENVIRONMENT.items():
        monkeypatch.setenv(name, value)
    with SparkSession.builder.master("local-cluster[2,1,1024]").getOrCreate() as spark:
        tallyfs.spark.register(spark)
        fs = tallyfs.connect(doomed.addrs)

        def load(path, **options):
            return spark.read.format("tallyfs").load(path, cluster=doomed.addrs, split_bytes=1 << 20, **options)

        def follow(path, checkpoint, **options):
            """The keys of each batch that is available now."""
            batches = []
            stream = spark.readStream.format("tallyfs").load(path, cluster=doomed.addrs, columns="key", **options)
            writer = stream.writeStream.option("checkpointLocation", str(tmp_path / checkpoint)).trigger(availableNow=True)
            writer.foreachBatch(lambda batch, _: batches.append(keys(batch.collect()))).start().awaitTermination()
            return batches

        check_columns_and_bounds(fs, load)
        check_times(fs, load)
        check_bad_input(load)
        check_streams(doomed, fs, follow)


def check_columns_and_bounds(fs, load):
    fill(fs, "/all/a", range(3000))
    fs.create_snapshot("/all", "early")
    fill(fs, "/all/below/b", range(3000, 3010))
    fill(fs, "/all/empty", [])
    rows = load("/all", columns="path, number, offset, writer, seq, time, stamp, key, headers, data").collect()
    records = [(path, record) for path in ["/all/a", "/all/below/b"] for record in fs.read(path, number_order=True)]
    assert len(records) == 3010
    for row, (path, record) in zip(sorted(rows), records, strict=True):
        assert (row.path, row.number, row.offset, row.seq) == (path, record.number, record.offset, record.seq)
        assert (row.writer % 2**64, row.key, row.headers, row.data) == (record.writer, record.key, record.headers, record.data)
        assert row.time.timestamp() == row.stamp.timestamp() == pytest.approx(record.time, abs=1e-5)
    assert keys(load("/all", snapshot="early", schema="key binary").collect()) == list(range(3000))
    assert keys(load("/all/a", from_number=990, to_number=2010).collect()) == list(range(990, 2010))
    assert load("/all/empty").count() == 0
    for number in range(40):
        fill(fs, f"/small/{number}", [number])
    small = load("/small/*[1-9]")
    assert (keys(small.collect()), small.rdd.getNumPartitions()) == ([it for it in range(40) if it % 10], 2)


def check_times(fs, load):
    fill(fs, "/timed", range(3000))
    time.sleep(3)  # A record within 2 s of a window's end may be in the next.
    middle = datetime.now(timezone.utc)
    fill(fs, "/timed", range(3000, 6000))
    whole, before, after = load("/timed"), load("/timed", until=middle), load("/timed", since=middle)
    assert keys(before.collect()) == list(range(3000))
    assert keys(after.collect()) == keys(whole.where(col("time") >= middle).collect()) == list(range(3000, 6000))
    assert keys(whole.collect()) == list(range(6000)), "another query's filter pruned this one"
    assert max(before.rdd.getNumPartitions(), after.rdd.getNumPartitions()) < whole.rdd.getNumPartitions()


def check_bad_input(load):
    for path, options, saying in [
        ("/missing", {}, "/missing"),
        ("/all", {"snice": "1h"}, "no option 'snice'"),
        ("/all", {"since": "teatime"}, "teatime"),
        ("/all", {"columns": "value"}, "no column 'value'"),
        ("/all", {"schema": "data string"}, "data is binary"),
        ("/all", {"batch_bytes": 1}, "takes no option batch_bytes"),
        ("/all/a", {"from_number": -1}, "whole number"),
    ]:
        with pytest.raises(PySparkException, match=saying):
            load(path, **options).count()


def check_streams(cluster, fs, follow):
    fill(fs, "/stream/a", range(3000))
    batches = follow("/stream", "whole", batch_bytes=1 << 20)
    assert len(batches) > 1 and sum(batches, []) == list(range(3000))

    since = datetime.now(timezone.utc).isoformat()
    fs.mv("/stream/a", "/stream/renamed")
    fill(fs, "/stream/renamed", [3000])
    fill(fs, "/stream/new/b", [3001])
    assert follow("/stream", "whole") == follow("/stream", "late", since=since) == [[3000, 3001]]

    fill(fs, "/stream/renamed", range(3002, 7000))
    cluster.run("trim", "/stream/renamed", "--before", str(5 << 20), "--yes")
    with pytest.raises(PySparkException, match="was trimmed .* allow_gaps"):
        follow("/stream", "whole")
    assert follow("/stream", "whole", allow_gaps=True) == [keys(fs.read("/stream/renamed"))]


COPY = """
import os, signal, sys, pyarrow.parquet, tallyfs.spark
from pyspark.sql import SparkSession

def save(batch, number):
    pyarrow.parquet.write_table(batch.toArrow(), f"copy/{number}.parquet")
    if number == 2 and sys.argv[1] == "die":
        os.rename("copy/2.parquet", "uncommitted.parquet")
        os.killpg(0, signal.SIGKILL)

spark = SparkSession.builder.getOrCreate()
tallyfs.spark.register(spark)
writer = spark.readStream.format("tallyfs").load("/wide").writeStream.option("checkpointLocation", "checkpoint")
if sys.argv[1] == "finish":
    writer.trigger(availableNow=True)
writer.foreachBatch(save).start().awaitTermination()
"""


def test_a_stream_that_is_killed_in_a_batch_gives_each_record_of_a_wide_file_once_though_a_primary_dies(tmp_path):
    with Cluster.start(servers=6) as cluster, contextlib.ExitStack() as writers:
        fs, sent, is_done = tallyfs.connect(cluster.addrs), [], threading.Event()
        fill(fs, "/wide", [])
        fs.set_width_limits("/wide", min=2)
        appenders = [writers.enter_context(fs.appender("/wide", producer=f"p{it}")) for it in range(16)]

        def append():
            while not is_done.wait(0.002):
                appenders[len(sent) % 16].append(b"%d" % len(sent))
                sent.append(len(sent))

        thread = threading.Thread(target=append, daemon=True)
        thread.start()
        (tmp_path / "copy").mkdir()
        options = dict(cwd=tmp_path, env={**os.environ, **ENVIRONMENT, "TALLYFS_CLUSTER": cluster.addrs})
        with running([sys.executable, "-c", COPY, "die"], start_new_session=True, **options) as query:
            eventually("the first batch is saved", lambda: any((tmp_path / "copy").iterdir()) or query.poll() is not None)
            cluster.signal(signal.SIGKILL, cluster.replicas("/wide")[0])
            assert query.wait() == -signal.SIGKILL
        is_done.set()
        thread.join()
        writers.close()
        subprocess.run([sys.executable, "-c", COPY, "finish"], check=True, **options)

    def saved(name):
        return sorted(map(int, pyarrow.parquet.read_table(tmp_path / name)["data"].to_pylist()))

    assert saved("uncommitted.parquet") == saved("copy/2.parquet") != []
    assert saved("copy") == sent


def test_the_guide_runs_as_it_is_printed(doomed, tmp_path):
    doomed.run("append", "/queues/clicks", input=b'{"page": "/home"}\n' * 7)
    examples = "\n".join(re.findall(r"```python\n(.*?)```", (ROOT / "docs/guide/spark.md").read_text(), re.S))
    environment = {**os.environ, **ENVIRONMENT, "TALLYFS_CLUSTER": doomed.addrs}
    assert b"|/home|    7|" in subprocess.check_output([sys.executable, "-c", examples], cwd=tmp_path, env=environment)
    assert pyarrow.parquet.read_table(tmp_path / "copy").num_rows == 7
