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
        with fs.appender(path) as out:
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
        pytest.param(
            "ends = socket.socketpair(); ends[0].setblocking(False); signal.set_wakeup_fd(ends[0].fileno())",
            marks=pytest.mark.known_bug("W20", "timed out"),
        ),
    ],
    ids=["no wake-up descriptor", "its own wake-up descriptor"],
)
def test_a_programs_own_handler_gets_ctrl_c_in_a_stalled_scan(doomed, wake_up):
    handler = "signal.signal(signal.SIGINT, lambda *_: os._exit(42))"
    assert run_while_stalled(doomed, f"{handler}\n{wake_up}", "on_engine_threads()") == 42


def test_asyncio_gets_a_signal_that_comes_while_a_scan_looks_for_its_wake_up_descriptor(doomed):
    script = """
import asyncio, signal, sys, pyarrow, tallyfs
def send_signal(frame, event, function):
    if event == "c_return" and (frame.f_code.co_name, function.__name__) == ("_take_wakeup_fd_if_free", "extend"):
        sys.setprofile(None)
        signal.raise_signal(signal.SIGTERM)
async def main():
    stopped = asyncio.Event()
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, stopped.set)
    sys.setprofile(send_signal)
    pyarrow.table(tallyfs.connect().scan("/file"))
    assert sys.getprofile() is None, "no signal was sent"
    await asyncio.wait_for(stopped.wait(), 10)
signal.signal(signal.SIGINT, signal.default_int_handler)
asyncio.run(main())
"""
    doomed.run("append", "/file", input=b"record\n")
    environment = {**os.environ, "TALLYFS_CLUSTER": doomed.addrs}
    subprocess.run([sys.executable, "-c", script], env=environment, timeout=TIMEOUT, check=True)


@pytest.mark.known_bug("H90", "the signal was not passed on")
def test_a_signal_that_another_thread_reports_late_reaches_the_wake_up_descriptor():
    """Python's C handler reads which descriptor is set, and then writes to it. The script does the same, with a pause between."""
    script = """
import os, signal, tallyfs._interrupts
signal.signal(signal.SIGINT, signal.default_int_handler)
(told, own), set_wakeup_fd, chosen = os.pipe2(os.O_NONBLOCK), signal.set_wakeup_fd, []
set_wakeup_fd(own)
signal.set_wakeup_fd = lambda fd, **options: chosen.append(fd) or set_wakeup_fd(fd, **options)
tallyfs._interrupts.watch()
os.write(chosen[0], b"s")
os.write(own, b".")
print(os.read(told, 9).decode())
"""
    assert b"s" in subprocess.check_output([sys.executable, "-c", script], timeout=TIMEOUT), "the signal was not passed on"


W61 = pytest.mark.known_bug("W61", "interrupted appends are in the file")
BEFORE_3_11 = [W61] * (sys.version_info < (3, 11))


@pytest.mark.parametrize("hook", [pytest.param(hook, marks=W61) for hook in ["settrace", "setprofile"]])
def test_an_append_that_is_interrupted_under_a_debugger_has_queued_nothing(cluster, fs, path, hook):
    """The signal comes while a trace or profile function is being told that `append` is returning."""
    script = f"""
import signal, sys, tallyfs
def debugger(frame, event, _argument):
    if (frame.f_code.co_name, event) == ("append", "return"):
        signal.raise_signal(signal.SIGINT)
    return debugger
signal.signal(signal.SIGINT, signal.default_int_handler)
with tallyfs.connect().appender(sys.argv[1]) as out:
    ack = None
    try:
        sys.{hook}(debugger)
        ack = out.append("record")
    except KeyboardInterrupt:
        print("" if ack else "record")
"""
    expect_none_of_the_printed_records(cluster, fs, path, script)


def expect_none_of_the_printed_records(cluster, fs, path, script):
    environment = {**os.environ, "TALLYFS_CLUSTER": cluster.addrs}
    interrupted = subprocess.check_output([sys.executable, "-c", script, path], env=environment, timeout=TIMEOUT).split()
    stored = set(interrupted) & set(contents(fs, path))
    assert not stored, f"{len(stored)} of {len(interrupted)} interrupted appends are in the file"


@pytest.mark.parametrize(
    "call",
    [
        pytest.param("out.append(record)", id="method", marks=BEFORE_3_11),
        pytest.param("append(data=record)", id="bound_method", marks=BEFORE_3_11),
        pytest.param("partial(record)", id="through_native_code", marks=W61),
        pytest.param("out.append(*[record])", id="unpacked_arguments", marks=W61),
    ],
)
def test_an_interrupted_append_has_queued_nothing(cluster, fs, path, call):
    """About half of the signals come while `append` runs, and not before it."""
    script = f"""
import functools, itertools, signal, sys, tallyfs
def interrupt(*_):
    global is_appending
    if is_appending:
        is_appending = False
        raise KeyboardInterrupt
signal.signal(signal.SIGALRM, interrupt)
is_appending, records, interrupted = False, map(str, itertools.count()), []
with tallyfs.connect().appender(sys.argv[1]) as out:
    append, partial = out.append, functools.partial(out.append)
    signal.setitimer(signal.ITIMER_REAL, 0.001, 0.001)
    while len(interrupted) < 100:
        record = next(records)
        try:
            is_appending = True
            {call}
            is_appending = False
        except KeyboardInterrupt:
            interrupted.append(record)
    signal.setitimer(signal.ITIMER_REAL, 0)
print(*interrupted)
"""
    expect_none_of_the_printed_records(cluster, fs, path, script)


def test_ctrl_c_at_any_step_of_opening_a_scan_costs_a_program_neither_its_wake_up_descriptor_nor_a_signal():
    script = """
import itertools, os, signal, sys, tallyfs._interrupts
signal.signal(signal.SIGINT, signal.default_int_handler)
told, own = os.pipe2(os.O_NONBLOCK)
signal.set_wakeup_fd(own)
tallyfs._interrupts.watch()  # The first time has more steps.
def interrupt(_frame, event, _function):
    if event in ("call", "c_return") and next(steps) == step:
        signal.raise_signal(signal.SIGINT)
for step in itertools.count():
    steps = itertools.count()
    try:
        sys.setprofile(interrupt)
        tallyfs._interrupts.watch()
        steps = itertools.repeat(None)
        break
    except KeyboardInterrupt:
        assert signal.set_wakeup_fd(own) == own, f"the descriptor was lost at step {step}"
        assert os.read(told, 9) == bytes([signal.SIGINT])
sys.setprofile(None)
assert step > 5
"""
    subprocess.run([sys.executable, "-c", script], timeout=TIMEOUT, check=True)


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
