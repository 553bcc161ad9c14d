"""Probes of the source for Spark, while nodes of every kind fail."""
import json
import os
import random
import signal
import time

from cluster import spawn, until
from features import PATHS, Storm
from probes import probe
from python_package import is_sound, program


def expect_once(p, promise, case, line, due):
    got = sorted((name or "", seq) for name, seq in json.loads(line or "null") or [])
    what = f"{case} has {len(got)} rows, {len(set(got))} distinct, and lacks {len(due - set(got))} of {len(due)}"
    p.expect(promise, is_sound(got, due), what)


def acked(storm):
    return set().union(*map(storm.acked, PATHS))


@probe
def spark_jobs(p):
    storm, finished = Storm(p), []
    driver = program(storm.c, "spark_jobs", "/d", bufsize=0)

    def job(may_fail):
        due = acked(storm)
        driver.stdin.write(b"\n")
        if (line := driver.stdout.readline()) != b"null\n" or not may_fail:
            expect_once(p, 121, "a job", line, due)
            finished.append(len(due))
    job(False)
    storm.run(lambda path: path == PATHS[0] and job(True))
    job(False)
    if len(finished) < 5:
        p.unchecked(121, f"only {len(finished) - 2} jobs finished during the faults")


@probe
def spark_stream(p):
    """The driver is killed each time that it has committed a batch and begun another."""
    storm, rng, kills = Storm(p), random.Random(p.seed), []
    c = storm.c

    def count(kind):
        return len(list(c.root.glob(f"checkpoint/{kind}/[0-9]*")))

    def run_and_kill():
        while not storm.over.is_set():
            before, driver = count("commits"), program(c, "spark_stream", "/d", "follow", start_new_session=True)
            until(lambda before=before, driver=driver: count("offsets") > count("commits") > before
                  or driver.poll() is not None or storm.over.is_set(), 120, 0.05)
            time.sleep(rng.uniform(0, 0.5))
            kills.append(count("commits") > before)
            if driver.poll() is None:
                os.killpg(driver.pid, signal.SIGKILL)
            driver.wait()
    thread = spawn(run_and_kill)
    until((c.root / "checkpoint").exists, 120)
    storm.run()
    thread.join()
    if not any(kills):
        p.unchecked(122, "no stream committed a batch before it was killed")
    line = program(c, "spark_stream", "/d", "finish").communicate(timeout=300)[0]
    expect_once(p, 122, f"after {len(kills)} kills, a stream's sink", line, acked(storm))
