"""A real shipper, configured as docs/guide/gateway.md says."""

import os
import re
import shutil
import signal

import pytest
from harness import BINARY, ROOT, eventually, missing, running

LINES = 100_000


@pytest.fixture
def ship(tmp_path):
    """Starts syslog-ng on a log file, which it follows."""
    program = shutil.which("syslog-ng", path=f"{os.environ['PATH']}:/usr/sbin")
    if not program:
        missing("shipping needs Debian's syslog-ng-core and syslog-ng-mod-http")

    def start(gateway, log):
        config = re.search(r"```syslog-ng\n(.*?)```", (ROOT / "docs/guide/gateway.md").read_text(), re.S)[1]
        config = config.replace("/var/log/crawler.log", str(log)).replace("127.0.0.1:7480", gateway.addr)
        (tmp_path / "config").write_text(config.replace("/var/lib/syslog-ng", str(tmp_path)))
        files = [f"--{option}={tmp_path}/{option}" for option in ["persist-file", "pidfile", "control"]]
        return running([program, "--foreground", "--stderr", "--no-caps", f"--cfgfile={tmp_path}/config", *files])

    return start


def test_no_line_is_lost_when_the_primary_is_killed(doomed, ship, tmp_path):
    lines = [b"crawled https://example.com/%d" % number for number in range(LINES)]
    doomed.gateway.post("/logs/crawler", b"start")
    tail = doomed.gateway.get("/logs/crawler?follow=true")
    assert tail.readline() == b"start\n"
    with open(tmp_path / "log", "wb", buffering=0) as log:
        log.write(b"\n".join(lines[:90_000]) + b"\n")
        with ship(doomed.gateway, log.name):
            tailed = [tail.readline()]
            primary = doomed.replicas("/logs/crawler")[0]
            tailed += [tail.readline() for _ in range(10_000)]
            # It dies in the thick of a backlog. The last lines come after that, however slow this test is.
            doomed.signal(signal.SIGKILL, primary)
            log.write(b"\n".join(lines[90_000:]) + b"\n")
            eventually("the last line has arrived", lambda: lines[-1] in doomed.lines("/logs/crawler"))
    assert primary not in doomed.replicas("/logs/crawler")
    assert doomed.lines("/logs/crawler") == [b"start", *lines]
    tailed += [tail.readline() for _ in range(LINES - len(tailed))]
    assert b"".join(tailed).splitlines() == lines


def test_equal_lines_in_batches_of_their_own_are_all_stored(doomed, ship, tmp_path):
    with open(tmp_path / "log", "wb", buffering=0) as log, ship(doomed.gateway, log.name):
        for count in range(1, 6):
            log.write(b"same\n")
            eventually("the line has arrived", lambda: doomed.lines("/logs/crawler") == [b"same"] * count)


def test_an_oversized_line_neither_blocks_the_shipper_nor_takes_others_with_it(doomed, ship, tmp_path):
    lines = [b"line %d" % number for number in range(3000)]
    (tmp_path / "log").write_bytes(b"\n".join([*lines[:500], b"x" * 300_000, *lines[500:], b""]))
    with ship(doomed.gateway, tmp_path / "log"):
        eventually("the last line has arrived", lambda: lines[-1] in doomed.lines("/logs/crawler"))
    assert doomed.lines("/logs/crawler") == lines


def test_no_line_is_lost_when_the_log_is_rotated_while_the_gateway_is_down(doomed, ship, tmp_path):
    def wait_until_buffered(line):
        eventually("the shipper has read the log", lambda: any(line in it.read_bytes() for it in tmp_path.glob("*.rqf")))

    log, lines = tmp_path / "log", [b"line %d" % number for number in range(90_000)]
    with doomed.another_gateway() as gateway, ship(gateway, log) as shipper:
        gateway.process.kill()
        for day in range(3):
            if day:
                log.rename(tmp_path / f"log.{day}")
            log.write_bytes(b"\n".join(lines[day * 30_000 :][:30_000]) + b"\n")
            if day:
                shipper.send_signal(signal.SIGHUP)
            wait_until_buffered(lines[day * 30_000 + 29_999])
        with running([BINARY, "gateway", "--cluster", doomed.addrs, "--listen", gateway.addr]):
            eventually("the last line has arrived", lambda: lines[-1] in doomed.lines("/logs/crawler"))
    assert list(dict.fromkeys(doomed.lines("/logs/crawler"))) == lines
