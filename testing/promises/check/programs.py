"""Users' programs that need a process of their own. Usage: programs.py FUNCTION CLUSTER ARGUMENT..."""
import contextlib
import itertools
import json
import os
import random
import select
import signal
import sys
import time

import tallyfs
from load import name_of, payload


def is_told_to_end(seconds=0):
    return select.select([sys.stdin], [], [], seconds)[0]


def leave_unflushed(cluster, path):
    appender = tallyfs.connect(cluster, timeout=4 if path == "/lost" else 60).appender(path)
    appender.append(payload("w", 0, 100)).result()
    print(flush=True)
    input()
    for seq in range(1, 2000):
        appender.append(payload("w", seq, 100))


def be_interrupted(cluster, path, seed):
    """A timer raises KeyboardInterrupt, by Python's own handler of Ctrl-C. Each call that raises it is made again."""
    fs, rng, interrupted = tallyfs.connect(cluster), random.Random(seed), {"append": 0, "next": 0}
    appender = fs.appender(path)
    signal.signal(signal.SIGALRM, signal.default_int_handler)

    def persist(kind, function, *args):
        result = nothing = object()
        while result is nothing:
            try:
                signal.setitimer(signal.ITIMER_REAL, rng.uniform(1e-6, 3e-5))
                result = function(*args)
                while True:  # The signal has yet to come.
                    time.sleep(1e-5)
            except KeyboardInterrupt:
                interrupted[kind] += result is nothing
        return result
    print(flush=True)
    for sent in itertools.count():
        if is_told_to_end(0.001):
            break
        persist("append", appender.append, payload("w", sent, 200))
    appender.close()
    reader, got = fs.read(path), []
    while (record := persist("next", next, reader, None)) is not None:
        got.append(name_of(record.data)[1])
    print(json.dumps({"sent": sent, "read": got, "interrupted": interrupted}))


def fork_often(cluster, path):
    """Forks with records queued. Each child appends through its parent's appender."""
    fs, sent, children = tallyfs.connect(cluster), {"wparent": 1}, []
    appender = fs.appender(path)
    appender.append(payload("wparent", 0, 300)).result()
    reader = fs.read(path, follow=True)
    print(flush=True)
    while not is_told_to_end(0.3):
        for _ in range(20):
            ack = appender.append(payload("wparent", sent["wparent"], 300))
            sent["wparent"] += 1
        sent[name := f"wchild{len(children)}"] = 20
        if not (pid := os.fork()):
            appender.extend(payload(name, seq, 300) for seq in range(20))
            appender.flush()
            for use in (reader.__next__, ack.result):
                with contextlib.suppress(RuntimeError):
                    use()
                    os._exit(7)
            sys.exit(0) if len(children) % 2 else os._exit(0)
        children.append(pid)
    exits = [os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1]) for pid in children]
    appender.append(payload("wlast", 0, 300)).result()
    before = itertools.takewhile(lambda record: name_of(record.data)[0] != "wlast", reader)
    print(json.dumps({"sent": sent | {"wlast": 1}, "exits": exits, "read": 1 + sum(1 for _ in before)}))


def spark_session():
    import tallyfs.spark
    from pyspark.sql import SparkSession
    os.environ |= {"SPARK_LOCAL_IP": "127.0.0.1", "SPARK_LOCAL_HOSTNAME": "localhost", "PYSPARK_PYTHON": sys.executable}
    spark = SparkSession.builder.master("local[2]").config("spark.ui.enabled", False).getOrCreate()
    tallyfs.spark.register(spark)
    return spark


def spark_jobs(cluster, path):
    """Runs a job for each line of its input, and prints that job's records, or null if it failed."""
    spark = spark_session()
    for _ in sys.stdin:
        try:
            frame = spark.read.format("tallyfs").options(cluster=cluster, split_bytes=1 << 20, columns="data").load(path)
            print(json.dumps([name_of(bytes(row.data)) for row in frame.collect()]), flush=True)
        except Exception as error:
            print(error, file=sys.stderr)
            print("null", flush=True)


def spark_stream(cluster, path, mode):
    stream = spark_session().readStream.format("tallyfs").options(cluster=cluster, columns="data").load(path)
    trigger = {"availableNow": True} if mode == "finish" else {"processingTime": "1 second"}
    stream.writeStream.option("checkpointLocation", "checkpoint").trigger(**trigger).start("copy", "parquet").awaitTermination()
    print(json.dumps([name_of(bytes(row.data)) for row in stream.sparkSession.read.parquet("copy").collect()]))


if __name__ == "__main__":
    if os.environ.get("SPOIL"):
        import spoilers
        spoilers.spoil_program(sys.argv[1])
    globals()[sys.argv[1]](*sys.argv[2:])
