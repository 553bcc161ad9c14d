"""The promises of docs/guide/python.md, with the package as `pip` installed it."""

import multiprocessing
import os
import pickle
import re
import signal
import subprocess
import sys
import threading
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path

import duckdb
import polars
import pyarrow
import pytest
import tallyfs
from harness import TIMEOUT, ROOT, Cluster, eventually, running


@pytest.fixture
def fs(cluster):
    return tallyfs.connect(cluster.addrs, timeout=TIMEOUT)


def contents(fs, source, **options):
    return [record.data for record in fs.read(source, **options)]


def test_records_come_back_at_their_offsets_from_any_starting_point(fs, path):
    with fs.appender(path) as out:
        acks = [out.append(data) for data in [b"a", "é", bytearray(b"c"), memoryview(b"d-d")[::2]]]
    assert all(ack.done() for ack in acks)
    offsets, data = [ack.result() for ack in acks], [b"a", "é".encode(), b"c", b"dd"]
    assert [(record.offset, record.data) for record in fs.read(path, follow=False)] == list(zip(offsets, data))
    assert contents(fs, path, start=offsets[1], stop=offsets[3]) == data[1:3]
    assert contents(fs, path, last=1) == data[3:]
    reader = fs.read(path)
    assert pickle.loads(pickle.dumps(next(reader))) == fs.read_at(path, offsets[0])
    assert contents(fs, path, cursor=reader.cursor) == data[1:]


def test_extend_keeps_the_order_and_whatever_came_before_a_bad_record(fs, path):
    many = [b"%d" % number for number in range(50_000)]
    with fs.appender(path) as out:
        held = out.append("first")
        out.extend(iter(many))
        pytest.raises(tallyfs.Invalid, out.extend, ["kept", b"", "never"])
        pytest.raises(TypeError, out.extend, "one record")
        out.append("last")
    pytest.raises(ValueError, out.extend, ["closed"])
    assert held.result() == 0 and contents(fs, path) == [b"first", *many, b"kept", b"last"]


def test_the_namespace_and_its_errors(fs, path):
    fs.mkdir(f"{path}/directory")
    with fs.appender(f"{path}/a") as out:
        for bad in [b"", bytes((256 << 10) + 1)]:
            pytest.raises(tallyfs.Invalid, out.append, bad)
        pytest.raises(TypeError, out.append, 5)
    pytest.raises(ValueError, out.append, b"closed")
    fs.mv(f"{path}/a", f"{path}/b")
    assert [(entry.name, entry.is_directory) for entry in fs.ls(path)] == [("b", False), ("directory", True)]
    assert pyarrow.table(fs.scan(f"{path}/b")).num_rows == 0
    pytest.raises(FileNotFoundError, fs.appender, f"{path}/a", create=False)
    pytest.raises(ValueError, fs.read, "/a/../b")
    fs.rm(path, recursive=True)
    pytest.raises(tallyfs.NotFound, fs.stat, path)
    pytest.raises(tallyfs.Unreachable, tallyfs.connect, "127.0.0.1:1", timeout=0.1)


def test_a_removal_by_id_spares_a_file_that_has_taken_the_name(fs, path):
    fs.appender(path).close()
    old = fs.stat(path)
    fs.mv(path, path + ".1")
    fs.appender(path).close()
    with pytest.raises(tallyfs.NotFound, match="replaced"):
        fs.rm(path, id=old.id)
    fs.rm(path, id=fs.stat(path).id)


def test_width_limits_are_set_and_a_wide_file_has_no_end(fs, path):
    fs.mkdir(path)
    assert fs.width_limits(path) == tallyfs.WidthLimits(1, None, None)
    fs.set_width_limits(path, min=2, max=3)
    with fs.appender(f"{path}/web") as out:
        out.append(b"one")
    assert fs.width_limits(f"{path}/web") == tallyfs.WidthLimits(2, 3, path)
    assert fs.stat(f"{path}/web").width == 2
    pytest.raises(tallyfs.AmbiguousOffset, lambda: fs.stat(f"{path}/web").stop)

    for limits in [{"max": 0}, {"min": -1}, {"max": 65}, {"min": 3, "max": 2}]:
        with pytest.raises(tallyfs.Invalid):
            fs.set_width_limits(path, **limits)
    fs.set_width_limits(path, max=1)
    assert fs.stat(f"{path}/web").width <= 1
    fs.clear_width_limits(path)
    assert fs.width_limits(path).set_on is None


def test_leaving_the_block_raises_if_a_record_was_not_acknowledged(doomed, path):
    out = tallyfs.connect(doomed.addrs, timeout=3).appender(path)
    out.append(b"first").result()
    with doomed.paused(*doomed.addrs_of("chunkserver")), pytest.raises(tallyfs.Unknown), out:
        ack = out.append(b"second")
        pytest.raises(TimeoutError, ack.result, timeout=0.01)
    pytest.raises(tallyfs.Unknown, ack.result)


def test_no_record_follows_one_that_has_failed(doomed, path):
    fs = tallyfs.connect(doomed.addrs, timeout=TIMEOUT)
    out = tallyfs.connect(doomed.addrs, timeout=3).appender(path)
    with doomed.paused(*doomed.addrs_of("chunkserver")):
        pytest.raises((tallyfs.Refused, tallyfs.Unknown), out.append(b"first").result)
    with pytest.raises(tallyfs.AppenderFailed, match="open a new appender"):
        out.append(b"after a gap")
    fs.appender(path).append(b"new").result()
    assert set(contents(fs, path)) - {b"first"} == {b"new"}


def test_mv_drops_no_records_without_consent(cluster, fs, path):
    fs.mkdir(f"{path}/short")
    cluster.run("retention", f"{path}/short", "--size", "1MB", "--yes")
    for name, count in [("small", 1), ("large", 5000)]:
        with fs.appender(f"{path}/{name}") as out:
            for _ in range(count):
                out.append(os.urandom(1000))
    fs.mv(f"{path}/small", f"{path}/short/small")
    with pytest.raises(tallyfs.Invalid, match="allow_drop=True"):
        fs.mv(f"{path}/large", f"{path}/short/large")
    assert len(contents(fs, f"{path}/large")) == 5000
    fs.mv(f"{path}/large", f"{path}/short/large", allow_drop=True)
    assert [entry.name for entry in fs.ls(f"{path}/short")] == ["large", "small"]


def test_threads_share_an_appender_while_another_waits_on_a_tail(fs, path):
    with fs.appender(path) as out, ThreadPoolExecutor(9) as pool:
        tail = pool.submit(lambda: [record.offset for _, record in zip(range(400), fs.read(path, follow=True))])
        offsets = list(pool.map(lambda number: out.append(str(number)).result(), range(400)))
        assert tail.result(TIMEOUT) == sorted(offsets)


@pytest.fixture(scope="module")
def failed_over():
    """A file of the numbers below 30,000, in which a failover has left some twice."""
    with Cluster.start(servers=5) as cluster:
        fs, path = tallyfs.connect(cluster.addrs, timeout=TIMEOUT), "/numbers"
        with fs.appender(path, compression="none") as out:
            for number in range(10_000):
                out.append(b"%0100d" % number)
            out.flush()
            # The other two store what follows, but can't acknowledge it, so it is sent again under the next lease.
            secondary = cluster.replicas(path)[1]
            with cluster.paused(secondary):
                for number in range(10_000, 30_000):
                    out.append(b"%0100d" % number)
                out.flush()
        frames = list(fs.read(path, frames=True))
        first = {frame.seq: frame.offset for frame in frames if frame.kind == "record"}
        duplicates = [frame for frame in frames if frame.kind == "duplicate"]
        assert any(first[frame.seq] >> 20 != frame.offset >> 20 for frame in duplicates), "none crosses a split"
        yield fs, path


@pytest.mark.parametrize("method", ["fork", "spawn"])
def test_a_process_pool_over_splits_sees_each_record_once(failed_over, method):
    fs, path = failed_over
    splits = fs.splits(path, target_bytes=1)
    assert len(splits) >= 4
    with ProcessPoolExecutor(4, multiprocessing.get_context(method)) as pool:
        parts = pool.map(contents, [fs] * len(splits), splits, timeout=TIMEOUT)
        assert [int(data) for part in parts for data in part] == list(range(30_000))


def test_duckdb_polars_and_pyarrow_query_a_scan(failed_over):
    fs, path = failed_over
    batches, expected = fs.scan(path), (30_000, sum(range(30_000)))
    assert duckdb.sql("SELECT count(*), sum(decode(data)::INT) FROM batches").fetchall() == [expected]
    assert duckdb.sql("SELECT count(*) FROM batches a JOIN batches b ON a.seq = b.seq + 1").fetchall() == [(29_999,)]
    number = polars.col("data").cast(polars.String).cast(polars.Int64)
    assert polars.DataFrame(batches).select(polars.len(), number.sum()).row(0) == expected
    fields = ["offset", "writer", "seq", "data"]
    records = [{field: getattr(record, field) for field in fields} for record in fs.read(path)]
    assert pyarrow.table(batches).to_pylist() == records
    assert sum(pyarrow.table(fs.scan(split)).num_rows for split in fs.splits(path, 1)) == 30_000
    lenient = [fs.scan(path, allow_repeats=True), *(fs.scan(split, allow_repeats=True) for split in fs.splits(path, 1))]
    assert sum(pyarrow.table(each).num_rows for each in lenient) == 60_000
    assert sum(1 for split in fs.splits(path, 1) for _ in fs.read(split, allow_repeats=True)) == 30_000


def test_a_scan_is_of_the_file_as_it_was_and_fails_rather_than_ending_early(fs, path):
    with fs.appender(path) as out:
        out.append(b"before").result()
        batches = fs.scan(path)
        out.append(b"after")
    assert pyarrow.table(batches)["data"].to_pylist() == [b"before"]
    fs.rm(path)
    for engine in [pyarrow.table, polars.DataFrame, lambda batches: duckdb.sql("FROM batches").fetchall()]:
        with pytest.raises(Exception, match="removed"):
            engine(batches)


def test_children_forked_under_load_are_writers_of_their_own(fs, path):
    def child(name):
        pytest.raises(RuntimeError, next, reader)
        pytest.raises(RuntimeError, ack.result)
        with out:
            for _ in range(100):
                out.append(name)
        assert contents(fs, path).count(name) == 100

    def parent():
        count = 0
        while not stop.is_set():
            [out.append(b"parent") for _ in range(20)][-1].result()
            count += 20
        return count

    stop, names = threading.Event(), [b"child %d" % number for number in range(20)]
    with fs.appender(path) as out, ThreadPoolExecutor() as pool:
        ack, reader, load = out.append(b"first"), fs.read(path, follow=True), pool.submit(parent)
        children = [multiprocessing.get_context("fork").Process(target=child, args=[name], daemon=True) for name in names]
        for step in [lambda child: child.start(), lambda child: child.join(TIMEOUT)]:
            list(map(step, children))
        stop.set()
    assert [child.exitcode for child in children] == [0] * 20
    records = list(fs.read(path))
    assert next(reader) == records[0]
    assert [record.data for record in records if record.data not in names][0] == b"first"
    assert (len(records), len({record.writer for record in records})) == (1 + load.result() + 2000, 21)


@pytest.mark.parametrize(
    "wait",
    [
        "next(tail)",
        "out.append(b'a').result()",
        "with out: out.append(b'a')",
        "with out: [out.append(bytes(1 << 18)) for _ in range(1000)]",
        "pyarrow.table(batches)",
        "polars.DataFrame(batches)",
        "[batch for batch in pyarrow.RecordBatchReader.from_stream(batches)]",
    ],
)
def test_ctrl_c_ends_any_wait(doomed, wait):
    script = f"""
import signal, sys, polars, pyarrow, tallyfs
signal.signal(signal.SIGINT, signal.default_int_handler)
fs = tallyfs.connect(timeout=float("inf"))
out = fs.appender("/file")
out.append(b"a").result()
tail, batches = fs.read("/file", follow=True, last=0), fs.scan("/file")
input("ready\\n")
print("waiting", flush=True)
{wait}
"""
    options = dict(stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE, env={"TALLYFS_CLUSTER": doomed.addrs})
    with running([sys.executable, "-c", script], **options) as python:
        assert python.stdout.readline() == b"ready\n"
        with doomed.paused(*doomed.addrs_of("chunkserver")):
            os.write(python.stdin.fileno(), b"\n")
            assert python.stdout.readline() == b"waiting\n"
            eventually("it sleeps", lambda: ") S " in Path(f"/proc/{python.pid}/stat").read_text())
            python.send_signal(signal.SIGINT)
            assert python.wait(TIMEOUT) == -signal.SIGINT
            assert python.stderr.read().rstrip().endswith(b"KeyboardInterrupt")


DUCKDB_INTERRUPTED = "RuntimeError('Query interrupted')"


@pytest.mark.parametrize(
    "query",
    [
        "pyarrow.table(batches)",
        "polars.DataFrame(batches)",
        "polars.scan_arrow_c_stream(batches).collect()",
        "pyarrow.dataset.Scanner.from_batches(pyarrow.RecordBatchReader.from_stream(batches)).to_table()",
        "duckdb.sql('SELECT count(*) FROM batches').fetchall()",
        "duckdb.connect(config=dict(threads=1)).sql('SELECT count(*) FROM batches').fetchall()",
        "sys.settrace(tracer := lambda *_: None); pyarrow.table(batches)",
    ],
)
def test_ctrl_c_ends_a_stalled_query_once_and_its_clean_up_runs(doomed, query):
    """DuckDB reads on the main thread in some runs and on its own in others, so each program is interrupted six times.

    In the second kind of run it sees the signal before the stream does. With one thread it has no such excuse.
    """
    script = f"""
import os, signal, sys, threading, duckdb, polars, pyarrow.dataset, tallyfs
signal.signal(signal.SIGINT, signal.default_int_handler)
batches, events, tracer = tallyfs.connect(timeout=float("inf")).scan("/file"), [], None
note = lambda event: events.append(event)
{query}  # An engine imports more at its first query.
input("ready\\n")
for _ in range(6):
    threading.Timer(1, os.kill, [os.getpid(), signal.SIGINT]).start()
    try:
        try:
            {query}
        except Exception as error:
            if {query.startswith("duckdb.sql")} and repr(error) == "{DUCKDB_INTERRUPTED}":
                raise KeyboardInterrupt
            note(repr(error))
        finally:
            note("cleaned up")
    except KeyboardInterrupt:
        note("interrupted")
assert (events, sys.gettrace()) == (["cleaned up", "interrupted"] * 6, tracer), events
"""
    doomed.run("append", "/file", input=b"record\n")
    options = dict(stdin=subprocess.PIPE, stdout=subprocess.PIPE, env={"TALLYFS_CLUSTER": doomed.addrs})
    with running([sys.executable, "-c", script], **options) as python:
        assert python.stdout.readline() == b"ready\n"
        with doomed.paused(*doomed.addrs_of("chunkserver")):
            os.write(python.stdin.fileno(), b"\n")
            assert python.wait(TIMEOUT) == 0, "it swallowed Ctrl-C, or skipped its clean-up"


def run_while_stalled(cluster, before, stalled):
    """Runs a program with a scan, `batches`. Its second part runs with the chunkservers paused, and gets Ctrl-C after a second."""
    script = f"""
import os, signal, socket, sys, threading, pyarrow.dataset, tallyfs
signal.signal(signal.SIGINT, signal.default_int_handler)
batches, events = tallyfs.connect(timeout=float("inf")).scan("/file"), []
on_engine_threads = lambda: pyarrow.dataset.Scanner.from_batches(pyarrow.RecordBatchReader.from_stream(batches)).to_table()
{before}
on_engine_threads()
input("ready\\n")
threading.Timer(1, os.kill, [os.getpid(), signal.SIGINT]).start()
{stalled}
"""
    cluster.run("append", "/file", input=b"record\n")
    options = dict(stdin=subprocess.PIPE, stdout=subprocess.PIPE, env={**os.environ, "TALLYFS_CLUSTER": cluster.addrs})
    with running([sys.executable, "-c", script], **options) as python:
        assert python.stdout.readline() == b"ready\n"
        with cluster.paused(*cluster.addrs_of("chunkserver")):
            os.write(python.stdin.fileno(), b"\n")
            return python.wait(30)


def test_ctrl_c_in_a_scan_is_not_swallowed_under_a_debugger_and_leaves_it_running(doomed):
    program = """
def debugger(frame, event, _):
    if frame.f_code.co_name == "query" and event == "line":
        events.append(frame.f_lineno - frame.f_code.co_firstlineno)
    return debugger
def query():
    try:
        pyarrow.table(batches)
    except Exception:
        sys.exit("swallowed")
    except KeyboardInterrupt:
        return sys.gettrace()
sys.settrace(debugger)
assert query() is debugger and events[-1] == 6, events
"""
    assert run_while_stalled(doomed, "", program) == 0


@pytest.mark.parametrize(
    "wake_up",
    [
        "",
        "ends = socket.socketpair(); ends[0].setblocking(False); signal.set_wakeup_fd(ends[0].fileno())",
        "on_engine_threads(); import polars; polars.DataFrame(batches)",
    ],
    ids=["no wake-up descriptor", "its own wake-up descriptor", "another library's handler in between"],
)
def test_a_programs_own_handler_gets_ctrl_c_in_a_stalled_scan(doomed, wake_up):
    handler = "signal.signal(signal.SIGINT, lambda *_: os._exit(42))"
    assert run_while_stalled(doomed, f"{handler}\n{wake_up}", "on_engine_threads()") == 42


def test_a_scan_never_touches_the_wake_up_descriptor_and_asyncio_gets_every_signal(cluster, path):
    script = """
import asyncio, signal, sys, pyarrow, tallyfs
async def main():
    signals, set_wakeup_fd = asyncio.Queue(), signal.set_wakeup_fd
    for number in [signal.SIGINT, signal.SIGTERM]:
        asyncio.get_running_loop().add_signal_handler(number, signals.put_nowait, number)
    signal.set_wakeup_fd = lambda *_, **__: sys.exit("the wake-up descriptor was replaced")
    batches, sent = tallyfs.connect().scan(sys.argv[1]), []
    def send_signals(*_):
        for number in [signal.SIGINT, signal.SIGTERM]:
            signal.raise_signal(number)
            sent.append(number)
    sys.setprofile(send_signals)
    streams = [batches.__arrow_c_stream__(), batches.__arrow_c_stream__()]
    sys.setprofile(None)
    signal.set_wakeup_fd = set_wakeup_fd
    assert len(sent) > 20 and [await asyncio.wait_for(signals.get(), 60) for _ in sent] == sent
asyncio.run(main())
"""
    cluster.run("append", path, input=b"record\n")
    environment = {**os.environ, "TALLYFS_CLUSTER": cluster.addrs}
    subprocess.run([sys.executable, "-c", script, path], env=environment, timeout=TIMEOUT, check=True)


def test_a_stalled_scan_on_the_main_thread_goes_on_after_a_ctrl_c_that_the_program_has_dealt_with(doomed):
    program = """
reader = pyarrow.RecordBatchReader.from_stream(batches)
try:
    reader.read_next_batch()
except KeyboardInterrupt:
    threading.Timer(2, os._exit, [42]).start()
    try:
        reader.read_next_batch()
    finally:
        os._exit(1)
"""
    assert run_while_stalled(doomed, "", program) == 42


def test_duckdb_answers_ctrl_c_with_its_own_error_in_a_query_that_has_no_scan():
    """The control for what the test above excuses."""
    script = """
import os, signal, threading, duckdb
signal.signal(signal.SIGINT, signal.default_int_handler)
query = duckdb.connect(config=dict(threads=1)).sql("SELECT sum(hash(range)) FROM range(1000000000000000)")
threading.Timer(1, os.kill, [os.getpid(), signal.SIGINT]).start()
try:
    query.fetchall()
except Exception as error:
    print(repr(error), flush=True)
os._exit(0)
"""
    assert subprocess.run([sys.executable, "-c", script], capture_output=True, text=True, timeout=TIMEOUT).stdout.strip() == DUCKDB_INTERRUPTED


def test_the_documented_examples_run_and_the_types_are_true(doomed, tmp_path):
    examples = re.findall(r"```python\n(.*?)```", (ROOT / "docs/guide/python.md").read_text(), re.S)
    (tmp_path / "examples.py").write_text("\n".join(examples))
    environment = {**os.environ, "TALLYFS_CLUSTER": doomed.addrs}
    for arguments in ["examples.py", "-m mypy --strict -p tallyfs", "-m mypy.stubtest tallyfs"]:
        subprocess.run([sys.executable, *arguments.split()], cwd=tmp_path, env=environment, check=True)
