"""A call that Ctrl-C makes raise has had no effect, and one that has returned has had its whole effect."""

import os
import subprocess
import sys

import pytest
import tallyfs
from harness import TIMEOUT, eventually, running

PRELUDE = """
import functools, itertools, signal, sys, time, tallyfs
fs, path, is_armed, Interrupt = tallyfs.connect(), sys.argv[1], False, KeyboardInterrupt
def interrupt(*_):
    global is_armed
    if is_armed:
        is_armed = False
        raise Interrupt
def debugger(*_):
    return debugger
def start_interrupting():
    signal.signal(signal.SIGALRM, interrupt)
    signal.setitimer(signal.ITIMER_REAL, 0.001, 0.001)
def stop_interrupting():
    signal.setitimer(signal.ITIMER_REAL, 0)
    sys.settrace(None)
    sys.setprofile(None)
def stored():
    return [record.data.decode() for record in fs.read(path)]
"""

HOOKS = {
    "plain": "pass",
    "an ordinary exception": "Interrupt = TimeoutError",
    "settrace": "sys.settrace(debugger); sys._getframe().f_trace = debugger",
    "setprofile": "sys.setprofile(debugger)",
}


def run(cluster, path, script):
    environment = {**os.environ, "TALLYFS_CLUSTER": cluster.addrs}
    subprocess.run([sys.executable, "-c", PRELUDE + script, path], env=environment, timeout=TIMEOUT, check=True)


@pytest.mark.parametrize("hook", HOOKS)
@pytest.mark.parametrize(
    "call",
    ["out.append(record)", "append(data=record)", "partial(record)", "out.append(*[record])", "next(map(append, [record]))"],
)
def test_the_file_has_exactly_the_records_whose_append_returned(cluster, path, call, hook):
    script = f"""
records, returned, interrupted = map(str, itertools.count()), [], []
with fs.appender(path) as out:
    append, partial = out.append, functools.partial(out.append)
    start_interrupting()
    while len(interrupted) < 200:
        record, ack = next(records), None
        {HOOKS[hook]}
        try:
            is_armed = True
            ack = {call}
            is_armed = False
        except Interrupt:
            pass
        (returned if ack else interrupted).append(record)
    stop_interrupting()
assert stored() == returned, f"{{len(set(stored()) & set(interrupted))}} interrupted appends are in the file"
"""
    run(cluster, path, script)


@pytest.mark.parametrize("call", ["out.append(record)", "append(data=record)", "partial(record)", "out.append(*[record])"])
def test_an_interrupted_append_whose_ack_is_not_kept_has_queued_nothing(cluster, path, call):
    script = f"""
records, returned, interrupted = map(str, itertools.count()), [], []
with fs.appender(path) as out:
    append, partial = out.append, functools.partial(out.append)
    start_interrupting()
    while len(interrupted) < 200:
        record = next(records)
        try:
            is_armed = True
            {call}
            is_armed = False
            returned.append(record)
        except Interrupt:
            interrupted.append(record)
    stop_interrupting()
assert stored() == returned
"""
    run(cluster, path, script)


def test_an_append_that_is_interrupted_as_a_profiler_sees_it_return_has_queued_nothing(cluster, path):
    script = """
def profiler(_frame, event, function):
    if event == "c_return" and function.__name__ == "append":
        signal.raise_signal(signal.SIGINT)
signal.signal(signal.SIGINT, signal.default_int_handler)
with fs.appender(path) as out:
    try:
        sys.setprofile(profiler)
        out.append("record")
        sys.exit("it wasn't interrupted")
    except KeyboardInterrupt:
        pass
assert stored() == []
"""
    run(cluster, path, script)


def test_ctrl_c_at_any_step_of_opening_a_scan_costs_a_program_neither_its_wake_up_descriptor_nor_a_signal(cluster, path):
    script = """
import os
signal.signal(signal.SIGINT, signal.default_int_handler)
told, own = os.pipe2(os.O_NONBLOCK)
signal.set_wakeup_fd(own)
batches = fs.scan(path)
batches.__arrow_c_stream__()  # The first time has more steps.
def press(_frame, event, _function):
    if event in ("call", "c_return") and next(steps) == step:
        signal.raise_signal(signal.SIGINT)
for step in itertools.count():
    steps = itertools.count()
    try:
        sys.setprofile(press)
        batches.__arrow_c_stream__()
        taken, steps = steps, itertools.repeat(None)
        break
    except KeyboardInterrupt:
        assert signal.set_wakeup_fd(own) == own, f"the descriptor was lost at step {step}"
        assert os.read(told, 9) == bytes([signal.SIGINT])
sys.setprofile(None)
assert next(taken) == step > 5, "a Ctrl-C was swallowed"
"""
    cluster.run("append", path, input=b"record")
    run(cluster, path, script)


@pytest.mark.parametrize("hook", HOOKS)
def test_an_interrupted_next_takes_no_record_and_leaves_the_cursor_before_it(cluster, path, hook):
    script = f"""
interrupted = 0
start_interrupting()
while interrupted < 200:
    reader, count = fs.read(path), 0
    while count < 1000 and interrupted < 200:
        record = None
        {HOOKS[hook]}
        try:
            is_armed = True
            record = next(reader)
            is_armed = False
        except Interrupt:
            interrupted += 1
        if record:
            assert int(record.data) == count, "a record was skipped"
            count += 1
        elif interrupted % 4 == 0:
            assert int(next(fs.read(path, cursor=reader.cursor)).data) == count, "the cursor passed a record"
stop_interrupting()
"""
    cluster.run("append", path, input=b"\n".join(b"%d" % number for number in range(1000)))
    run(cluster, path, script)


def test_an_append_that_a_slow_profiler_interrupts_has_no_effect(cluster, path):
    script = """
def slow_profiler(_frame, event, function):
    if event == "c_return" and function.__name__ == "append":
        time.sleep(1)
        raise KeyboardInterrupt
with fs.appender(path) as out:
    try:
        sys.setprofile(slow_profiler)
        out.append("record")
        sys.exit("it wasn't interrupted")
    except KeyboardInterrupt:
        out.flush()
        assert stored() == []
        assert out.append("record").result() == 0
    assert out.append("record").result() > 0
assert stored() == ["record"] * 2
"""
    run(cluster, path, script)


def stored_after_a_signal(cluster, path, handler, appender="out"):
    """The signal comes in the same instruction as the append, so its handler runs just as that returns."""
    script = f"""
import _thread
def handler(*_):
    {handler}
signal.signal(signal.SIGINT, handler)
out = fs.appender(path)
try:
    kept = next(zip(map({appender}.append, ["record"]), map(_thread.interrupt_main, [signal.SIGINT])))
except KeyboardInterrupt:
    out.append("next").result()
else:
    while not stored():
        time.sleep(0.02)
"""
    run(cluster, path, script)
    return [record.data for record in tallyfs.connect(cluster.addrs).read(path)]


@pytest.mark.parametrize("appender", ["out", "fs.appender(path)"])
def test_an_append_has_no_effect_however_long_a_handler_takes_to_raise(cluster, path, appender):
    assert stored_after_a_signal(cluster, path, "time.sleep(1); raise KeyboardInterrupt", appender) == [b"next"]


def test_a_record_is_sent_unasked_once_a_slow_handler_has_returned(cluster, path):
    assert stored_after_a_signal(cluster, path, "time.sleep(1)") == [b"record"]


IN_A_THREAD = "import threading; thread = threading.Thread(target=out.flush); thread.start(); thread.join()"


@pytest.mark.parametrize("flush", ["out.flush()", IN_A_THREAD])
def test_an_append_has_no_effect_if_a_handler_flushes_and_then_raises(cluster, path, flush):
    stored = stored_after_a_signal(cluster, path, f"{flush}; raise KeyboardInterrupt")
    assert stored == [b"next"], "an append that raised was stored"


def test_an_append_has_no_effect_if_a_handler_appends_and_then_raises(cluster, path):
    stored = stored_after_a_signal(cluster, path, "out.append('stopping').result(); raise KeyboardInterrupt")
    assert stored == [b"stopping", b"next"]


def test_a_record_is_sent_if_a_handler_closes_its_appender_and_returns(cluster, path):
    assert stored_after_a_signal(cluster, path, "out.close()") == [b"record"]


@pytest.mark.parametrize("error", ["ValueError", "SystemExit", "KeyboardInterrupt"])
@pytest.mark.parametrize(
    "statement",
    [
        "list(map(out.append, source()))",
        "[out.append('1'), fail()]",
        "[f('1') for f in [out.append, fail]]",
        "[*map(out.append, source())]",
        "[list(map(out.append, lines)) for lines in [(line for line in '1'), map(fail, '1')]]",
        "[f('1') for f in [out.append, functools.partial(fail)]]",
        "{*map(out.append, source())}",
        "print(0, *map(out.append, source()))",
        "for _ in zip(map(out.append, '1'), map(fail, '1')): pass",
    ],
)
@pytest.mark.parametrize("hook", ["pass", "sys.setprofile(debugger)", "import cProfile; cProfile.Profile().enable()"])
def test_a_later_exception_withdraws_no_record(cluster, path, statement, error, hook):
    script = f"""
def fail(*_):
    raise {error}
def source():
    yield "1"
    fail()
with fs.appender(path) as out:
    {hook}
    try:
        {statement}
    except {error}:
        pass
assert stored() == ["1"]
"""
    run(cluster, path, script)


@pytest.mark.parametrize("event", ["call", "c_call", "return"])
def test_ctrl_c_in_a_profiler_that_is_watching_the_source_withdraws_no_record(cluster, path, event):
    script = f"""
def clean(line):
    return line.strip()
def profiler(frame, event, _):
    if event == "{event}" and frame.f_locals.get("line") == "2":
        raise KeyboardInterrupt
with fs.appender(path) as out:
    try:
        sys.setprofile(profiler)
        list(map(out.append, map(clean, "12")))
        sys.exit("it wasn't interrupted")
    except KeyboardInterrupt:
        pass
assert stored() == ["1"]
"""
    run(cluster, path, script)


@pytest.mark.parametrize("headers", ["{'host': 'a'}", "[('host', 'a')]"])
def test_an_append_with_headers_swallows_no_interrupt(cluster, path, headers):
    script = f"""
def append_until_interrupted():
    while is_armed:
        out.append("x", headers={headers})
with fs.appender(path) as out:
    start_interrupting()
    for _ in range(1000):
        try:
            is_armed = True
            append_until_interrupted()
            sys.exit("an interrupt was swallowed")
        except Interrupt:
            pass
    stop_interrupting()
"""
    run(cluster, path, script)


def test_a_record_is_sent_while_native_code_waits_for_the_next(cluster, path):
    argv = [sys.executable, "-c", PRELUDE + "list(map(fs.appender(path).append, sys.stdin.buffer))", path]
    with running(argv, stdin=subprocess.PIPE, env={"TALLYFS_CLUSTER": cluster.addrs}) as python:
        os.write(python.stdin.fileno(), b"line\n")
        eventually("it is in the file", lambda: b"line" in cluster.lines(path))
