"""Probes of `du`, and of quotas on bytes."""
import random
import signal
import time

from cluster import Cluster, now, until
from features import Storm
from load import Appender
from outages import is_complete, records
from probes import probe


def du(c, path):
    return c.json("du", path, "-s")[0]


def wrong_totals(c):
    """Each directory whose totals aren't the sums of the files that are listed beneath it."""
    entries, wrong = c.json("ls", "-R", "-l", "/"), []
    for path in ["/", *(entry["path"] for entry in entries if entry["type"] == "directory")]:
        files = [entry for entry in entries if entry["type"] == "file" and entry["path"].startswith(path.rstrip("/") + "/")]
        got = du(c, path)
        due = {key: sum(file[key] for file in files) for key in ("records", "payload_bytes", "stored_bytes")}
        due |= {"files": len(files), "used_bytes": due["stored_bytes"] + got["held_bytes"] + got["trash_bytes"]}
        if got | due != got:
            wrong.append((got, due))
    return wrong


@probe
def totals(p):
    storm, rng = Storm(p), random.Random(p.seed)
    c, made = storm.c, set()

    def change(_):
        top, other = (f"/t{n}" for n in rng.sample(range(3), 2))
        folder, name = f"{top}/d{rng.randrange(2)}", f"f{rng.randrange(2)}"
        path = f"{folder}/{name}"
        Appender(c, path).send(100_000, rng.choice([1, 12, 25])).close()
        args = rng.choice([
            ("mv", path, f"{other}/{name}", "--yes"), ("mv", folder, f"{other}/m{rng.randrange(10**6)}", "--yes"),
            ("rm", path), ("rm", "-r", folder), ("undelete", f"{other}/d0/{name}"), ("rm", "--purge", path, "--yes"),
            ("trim", path, "--size", "1B", "--yes"), ("snapshot", "create", top, "s"), ("snapshot", "rm", top, "s", "--yes"),
        ])
        rc = c.cli(*args).rc
        assert rc != 2, f"{args} is a usage error"
        if rc == 0:
            made.add(args[0])
    storm.run(change)
    if not made >= {"mv", "rm", "trim", "snapshot"}:
        p.unchecked(105, f"only these changes were made: {made}")
    p.expect(105, until(lambda: not wrong_totals(c), 20), f"`du` and the sums of files differ: {wrong_totals(c)[:1]}")
    for top in ("/t0", "/t1", "/t2", "/d"):
        c.cli("rm", "-r", top)
    c.must("trash", "empty", "--yes")
    for top in ("/t0", "/t1", "/t2"):
        c.cli("snapshot", "rm", top, "s", "--yes")
    assert not c.json("snapshot", "list"), "a snapshot is left"
    p.expect(105, until(lambda: du(c, "/")["used_bytes"] == 0, 20), f"with everything deleted, `du` gives {du(c, '/')}")


def flood(c, path, seconds, meanwhile=lambda sent: None, **options):
    """Three writers send up to 1 MB/s between them, until all have been refused. Returns them, and their exit codes."""
    writers, end = [Appender(c, path, **options) for _ in range(3)], now() + seconds
    while now() < end and (running := [writer for writer in writers if writer.process.poll() is None]):
        for writer in running:
            writer.send(33_000).wait(2)
        meanwhile(33_000 * sum(len(writer.acked) for writer in writers))
        time.sleep(0.1)
    return writers, [writer.close() for writer in writers]


@probe
def byte_quota(p):
    """A fault comes just before each directory reaches its quota."""
    c = Cluster(p, 6, 3)
    for name, width, fault in (
        ("leader", ("--max", 1), lambda path: c.kill([c.leader()])),
        ("primary", ("--min", 3), lambda path: c.holders(path)[0].tell(signal.SIGSTOP)),
        ("lease", ("--max", 1), lambda path: c.cut(c.holders(path)[:1], c.coordinators)),
    ):
        path, faults = f"/{name}/below/f", [fault]
        c.must("append", path)
        c.must("width", path, *width)
        c.must("quota", f"/{name}", "--bytes", "4MB")

        def meanwhile(sent, faults=faults, path=path):
            if sent > 3_500_000 and faults:
                faults.pop()(path)
        writers, codes = flood(c, path, 60, meanwhile)
        acked = 33_048 * sum(len(writer.acked) for writer in writers)
        what = f"with a fault of the {name}, {acked} bytes were acknowledged under a quota of 4 MB, and the writers exit {codes}"
        p.expect(106, 3_700_000 < acked < 14_000_000 and set(codes) <= {1, 3, 5}, what)
        c.kill()
        c.heal()
        assert until(c.whole, 90)
        r, status = c.cli("append", path, stdin=b"refused\n"), c.http("POST", f"/v1/files/{name}/new", b"refused\n").status
        p.expect(106, r.rc and "quota" in r.err and r.t1 - r.t0 < 10 and status == 503, f"after a restart, {r} and {status}")
        rc, got = records(c, path)
        p.expect(106, rc == 0 and is_complete(got, writers), f"over its quota, cat {path} exits {rc}, or has a gap or a stray")
        p.expect(106, Appender(c, "/other").send().close() == 0, "a file outside the quota was refused")
        c.must("quota", f"/{name}", "--bytes", "none")
        is_open = until(lambda path=path: Appender(c, path).send().close() == 0, 10)
        p.expect(106, is_open, f"{path} takes nothing after its quota was lifted")


@probe
def token_quota(p):
    c = Cluster(p, 3, 3, secure=True)
    maker, guest = ({"TALLYFS_TOKEN": c.json("token", "create", "--rights", "append,read")["token"]} for _ in range(2))
    c.must("quota", "--bytes-per-token", "3MB")
    c.must("append", "/a/f", env=maker)
    c.must("mv", "/a/f", "/moved")
    writers, codes = flood(c, "/moved", 30, env=guest)
    p.expect(107, all(codes) and is_complete(records(c, "/moved")[1], writers), f"another token's flood exits {codes}")
    c.kill([c.leader()])
    c.start()
    assert until(c.whole, 60)
    got = [c.cli("append", f"/new{n}", stdin=b"x\n", env=env) for n, env in enumerate((maker, guest))]
    p.expect(107, got[0].rc and "quota" in got[0].err and got[1].rc == 0, f"new files of the maker and of the flooder get {got}")
    c.must("rm", "--purge", "/moved", "--yes")
    is_free = until(lambda: c.cli("append", "/new0", stdin=b"x\n", env=maker).rc == 0, 15)
    p.expect(107, is_free, "a token is still refused after its file was purged")
