"""Times Spark on a file, and on the same records in local Parquet. Run it with cargo xtask bench spark.

Each job counts the records and sums their CRCs, and its answer is checked. The two sources take turns.
"""

import argparse
import os
import sys
import tempfile
import time
import zlib
from concurrent.futures import ProcessPoolExecutor

import pyspark
import tallyfs
import tallyfs.spark
from harness import Cluster
from pyspark.sql import DataFrame, SparkSession

WRITERS = 8


def append(fs: tallyfs.FileSystem, path: str, count: int, size: int) -> int:
    """Appends random records, and returns the sum of their CRCs."""
    total = 0
    with fs.appender(path) as out:
        for _ in range(count):
            record = os.urandom(size)
            out.append(record)
            total += zlib.crc32(record)
    return total


def seconds_to_hash(frame: DataFrame, expected: tuple[int, int]) -> float:
    start = time.perf_counter()
    assert frame.selectExpr("count(*)", "sum(crc32(data))").collect() == [expected]
    return time.perf_counter() - start


def compare(spark: SparkSession, total_bytes: int, size: int, rounds: int) -> None:
    with Cluster.start(servers=6, chunk_size="64MiB") as cluster, tempfile.TemporaryDirectory() as parquet:
        fs, count = tallyfs.connect(cluster.addrs), total_bytes // size // WRITERS
        with ProcessPoolExecutor(WRITERS) as pool:
            sums = [pool.submit(append, fs, "/file", count, size) for _ in range(WRITERS)]
        expected = (count * WRITERS, sum(it.result() for it in sums))

        def load() -> DataFrame:
            return spark.read.format("tallyfs").load("/file", cluster=cluster.addrs, columns="data")

        load().write.parquet(parquet, mode="overwrite")
        os.sync()
        for _ in range(rounds):
            ours, theirs = (total_bytes / 1e6 / seconds_to_hash(it, expected) for it in [load(), spark.read.parquet(parquet)])
            print(f"{total_bytes / 1e9:g} GB in records of {size} bytes: Tallyfs {ours:.0f} MB/s, Parquet {theirs:.0f} MB/s")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--gb", type=float, default=10)
    parser.add_argument("--sizes", type=int, nargs="+", default=[1000])
    parser.add_argument("--rounds", type=int, default=3)
    options = parser.parse_args()
    home = pyspark.__path__[0]
    os.environ.update(PYSPARK_PYTHON=sys.executable, SPARK_HOME=home, SPARK_LOCAL_IP="127.0.0.1", SPARK_SCALA_VERSION="2.13")
    builder = SparkSession.builder.master("local-cluster[4,4,4096]").config("spark.executor.memory", "4g")
    with builder.config("spark.ui.enabled", False).config("spark.ui.showConsoleProgress", False).getOrCreate() as spark:
        tallyfs.spark.register(spark)
        for size in options.sizes:
            compare(spark, int(options.gb * 1e9), size, options.rounds)


if __name__ == "__main__":
    main()
