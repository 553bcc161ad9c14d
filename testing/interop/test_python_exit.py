"""A Python program that exits with records queued has them saved, or fails."""

import os
import subprocess
import sys

import pytest
from harness import TIMEOUT

ENDINGS = {
    "the appender is kept": "out = write()",
    "the appender is dropped": "write()",
    "sys.exit": "out = write(); sys.exit(0)",
    "an exit function that predates the import": "at_exit.append(write)",
    **{f"a {method} worker": f"run_worker('{method}')" for method in ["fork", "forkserver", "spawn"]},
    "a worker's thread that outlives its target": "run_worker('fork', write_in_thread)",
    "such a thread, with an earlier appender": "run_worker('fork', lambda: write_in_thread(open_appender()))",
    "a worker forked while Ctrl-C is handled": "try: raise KeyboardInterrupt\n    except KeyboardInterrupt: run_worker('fork')",
    "after a Ctrl-C that a console caught": "import code; code.InteractiveInterpreter().runsource('raise KeyboardInterrupt'); write()",
}


def run(cluster, path, tmp_path, ending, timeout=TIMEOUT, victims=()):
    (tmp_path / "program.py").write_text(f"""
import atexit, multiprocessing, os, signal, sys, threading
at_exit = []
atexit.register(lambda: [work() for work in at_exit])
import tallyfs
def open_appender():
    return tallyfs.connect(timeout={timeout}).appender("{path}")
def write(out=None):
    out = out or open_appender()
    for pid in {list(victims)}:
        os.kill(pid, signal.SIGKILL)
    for number in range(1000):
        out.append(str(number))
    print("queued")
    return out
def write_in_thread(out=None):
    threading.Thread(target=lambda: threading.main_thread().join() or write(out)).start()
def run_worker(method, target=write):
    worker = multiprocessing.get_context(method).Process(target=target)
    worker.start()
    worker.join()
    sys.exit(worker.exitcode)
if __name__ == "__main__":
    {ending}
""")
    environment = {**os.environ, "TALLYFS_CLUSTER": cluster.addrs}
    argv = [sys.executable, tmp_path / "program.py"]
    return subprocess.run(argv, env=environment, timeout=TIMEOUT, capture_output=True, text=True, check=False)


def run_without_servers(cluster, path, tmp_path, ending):
    victims = [node["pid"] for node in cluster.nodes if node["role"] == "chunkserver"]
    return run(cluster, path, tmp_path, ending, timeout=3, victims=victims)


@pytest.mark.parametrize("ending", ENDINGS)
def test_queued_records_are_saved_at_exit(cluster, path, tmp_path, ending):
    ended = run(cluster, path, tmp_path, ENDINGS[ending])
    assert ended.returncode == 0, ended.stderr
    assert cluster.lines(path) == [b"%d" % number for number in range(1000)]


@pytest.mark.parametrize("ending", ENDINGS)
def test_a_program_fails_aloud_if_its_queued_records_cannot_be_saved(doomed, path, tmp_path, ending):
    ended = run_without_servers(doomed, path, tmp_path, ENDINGS[ending])
    assert (ended.returncode, ended.stdout) == (1, "queued\n")
    assert ended.stderr.count(f"not every record to {path} was saved") == 1


def test_a_failure_that_the_program_has_dealt_with_does_not_fail_its_exit(doomed, path, tmp_path):
    ending = "try: write().flush()\n    except tallyfs.Error: print('seen')"
    ended = run_without_servers(doomed, path, tmp_path, ending)
    assert (ended.returncode, ended.stdout, ended.stderr) == (0, "queued\nseen\n", "")


def test_a_program_that_ctrl_c_ends_does_not_wait_for_its_records(doomed, path, tmp_path):
    ended = run_without_servers(doomed, path, tmp_path, "write(); raise KeyboardInterrupt")
    assert ended.returncode != 0
    assert ended.stderr.endswith("KeyboardInterrupt\n")
