"""An operator accepts a loss. That may cost nothing else, and no reader may pass the gap without an error."""
import re
import signal
import time

from cluster import Cluster, flip_bit, sh, until
from drills import LOUD, one_by_one, read
from frames import HEADER, headers
from load import Appender, parse
from probes import fill, probe


def restore(c):
    """Destroys every coordinator, and starts again from the backup in `catalog`."""
    c.kill(c.coordinators)
    for node in c.coordinators:
        node.wipe()
    c.must("restore", "catalog", "--dir", c.coordinators[0].dir, "--advertise", c.coordinators[0].addr)
    c.start()


def accept_loss(c):
    return until(lambda: c.cli("accept-loss", "--yes").rc == 0, 60, 2)


def resume(c, *kinds):
    for kind in kinds or ("tokens", "retention", "trash"):
        c.must("accept-loss", "--resume", kind, "--yes", env={"TALLYFS_TOKEN": None})


def give_up_a_frame(p, case, reported=False):
    c = Cluster(p, 3, 1)
    appender = one_by_one(c, "/f", 3)
    if not reported:
        c.coordinators[0].tell(signal.SIGSTOP)
    image = c.servers[1].image()
    assert all(appender.send(1000).wait(8) for _ in range(17))
    time.sleep(3 * reported)
    c.kill()
    appender.process.kill()
    assert all(node.flip(appender.head(3), -30 if "header" in case else 500) for node in c.servers)
    if "image" in case:
        c.servers[0].wipe()
        c.servers[1].restore(image)
    c.start()
    whole, given = give_up_when_told(c)
    plain, rest = read(c, "/f"), read(c, "/f", "--allow-gaps")
    what = f"of 20 acknowledged records, number 3 is lost as {case}. After {given}"
    p.expect(70, given, f"{what}, no alarm has named a command")
    p.expect(67, whole, f"{what}, the cluster isn't whole in 60 s")
    p.expect(26, plain == (1, [0, 1, 2]), f"{what}, cat gives {plain}")
    for promise in (4, 114):
        p.expect(promise, rest == (0, [n for n in range(20) if n != 3]), f"{what}, `cat --allow-gaps` gives {rest}")
    c.discard()


@probe
def giving_up(p):
    """An operator gives up on one rotten frame of an open chunk, by the command that the alarm names."""
    give_up_a_frame(p, "its payload rots on all three disks")
    give_up_a_frame(p, "its header rots on all three disks")
    give_up_a_frame(p, "it rots beside a wiped disk and an old image")
    give_up_a_frame(p, "its payload rots on all three disks, after its commit was reported", reported=True)


def expect_one_error(p, c):
    """The cursor `k` is from before the loss, and three records have been appended to /f since."""
    for attempt in ("first", "second"):
        got = read(c, "/f", "--cursor", "k")
        p.expect(26, got == (1, []), f"the {attempt} read from a cursor that is older than `accept-loss` gives {got}")
    status = c.http("GET", "/v1/files/f?cursor=" + (c.root / "k").read_text().strip()).status
    p.expect(59, status == 410, f"a cursor that is older than `accept-loss` gets {status}")
    got = read(c, "/f", "--cursor", "k", "--allow-gaps")
    p.expect(79, got == (0, [0, 1, 2]), f"a saved cursor that allows repeats gives {got}")
    fill(c, "/f", 2, 100)
    p.expect(79, (got := read(c, "/f", "--cursor", "k")) == (0, [0, 1]), f"once past the gap, a saved cursor gives {got}")


@probe
def backup(p):
    c = Cluster(p, 4, 3)
    fill(c, "/f")
    c.must("cat", "/f", "--cursor", "k")
    c.must("backup", "catalog")
    fill(c, "/later", 5)
    (c.root / "short").write_bytes((c.root / "catalog").read_bytes()[:-1])
    (c.root / "spare").write_bytes((c.root / "k").read_bytes())
    tells = c.cli("restore", "catalog").rc == 0 and c.cli("restore", "short").rc != 0
    p.expect(79, tells, "restore can't tell a whole backup from one cut short")
    restore(c)
    p.expect(79, accept_loss(c) and until(c.clean, 60), "not clean after a restore")
    p.expect(79, (got := read(c, "/f")) == (0, list(range(40))), f"after a restore: {got}")
    fill(c, "/f", 3)
    got = read(c, "/f", "--cursor", "spare")
    p.limit(79, got == (0, [0, 1, 2]), f"by choice, a saved cursor carries on only with `--allow-gaps`. Without, it gives {got}")
    expect_one_error(p, c)
    resume(c)
    p.expect(79, until(lambda: c.cli("status").rc == 0, 30), "unhealthy 30 s after everything was resumed")


@probe
def deleted_quarantine(p):
    """`quarantine/` is deleted under running servers, and a restore then gives them replicas to set aside."""
    c = Cluster(p, 4, 1)
    fill(c, "/f")
    c.must("cat", "/f", "--cursor", "k")
    c.must("backup", "catalog")
    fill(c, "/later")
    for node in c.servers:
        sh(f"rm -r {node.dir}/quarantine")
    restore(c)
    p.expect(79, accept_loss(c), "`accept-loss` fails after a restore")
    if not until(lambda: any(list(node.dir.glob("quarantine/*")) for node in c.servers), 60):
        p.unchecked(67, "no replica was set aside in 60 s")
    p.expect(67, until(c.clean, 60), "with `quarantine/` deleted, the cluster isn't clean 60 s after a restore")
    p.expect(12, Appender(c, "/f").send(100, 3).wait(15), "with `quarantine/` deleted, an append waits for 15 s")
    p.expect(79, (got := read(c, "/f")) == (0, [*range(40), 0, 1, 2]), f"with `quarantine/` deleted, cat gives {got}")
    expect_one_error(p, c)


@probe
def suspensions(p):
    """After a backup, a token is revoked, a rule is lifted and a file is undeleted. A restore undoes all three."""
    c = Cluster(p, 3, 1, secure=True)
    revoked = c.json("token", "create", "--rights", "admin")
    fill(c, "/kept")
    fill(c, "/binned", 3)
    c.must("rm", "/binned")
    c.must("retention", "/kept", "--age", "30s", "--yes")
    c.must("backup", "catalog", env={"TALLYFS_TOKEN": None})
    c.must("retention", "/kept", "--forever")
    c.must("undelete", "/binned")
    c.must("token", "revoke", revoked["id"])
    assert read(c, "/kept") == (0, list(range(40))), "the rule dropped records before it could be lifted"
    restore(c)
    c.env["TALLYFS_TOKEN"] = None
    p.expect(79, accept_loss(c), "`accept-loss` fails after a restore")
    c.token = c.env["TALLYFS_TOKEN"] = c.json("token", "create", "--rights", "admin")["token"]
    for when in ("after `accept-loss`", "after `accept-loss` and a restart"):
        r = c.cli("mkdir", "/x", "--timeout", "5s", env={"TALLYFS_TOKEN": revoked["token"], "TALLYFS_CREDENTIALS": None})
        status = c.http("GET", "/v1/files/kept", headers={"Authorization": "Bearer " + revoked["token"]}).status
        p.expect(86, r.rc != 0 and status != 200, f"{when}, a revoked token's mkdir exits {r.rc}, and its GET has {status}")
        time.sleep(25)
        rc, got = read(c, "/kept")
        p.expect(47, (rc, got) == (0, list(range(40))), f"{when}, cat exits {rc} with {len(got)} of 40 that were kept for ever")
        p.expect(76, c.cli("status").rc == 3, f"{when}, status doesn't say that anything is suspended")
        c.kill(c.coordinators)
        c.start()
        until(c.whole, 30)
    said = str(c.json("status").get("alarms"))  # The trash's day can't be waited out.
    p.expect(42, "trash" in said, f"status doesn't say that the old trash is suspended, but {said}")
    c.must("retention", "/kept", "--forever")
    c.must("undelete", "/binned")
    c.must("token", "revoke", revoked["id"])
    resume(c)
    p.expect(79, until(lambda: c.cli("status").rc == 0, 30), "unhealthy 30 s after everything was resumed")
    got = read(c, "/kept"), read(c, "/binned")
    p.expect(79, got == ((0, list(range(40))), (0, [0, 1, 2])), f"with the lost changes made again, cat gives {got}")


@probe
def forever_undone(p):
    """`retention --forever` is confirmed, and no lease is granted afterwards. Every coordinator then goes back to before it."""
    c = Cluster(p, 3, 3)
    heads = set(map(fill(c, "/f").head, range(40)))
    c.must("retention", "/f", "--age", "30s", "--yes")
    time.sleep(2)
    images = {node: node.image() for node in c.coordinators}
    c.must("retention", "/f", "--forever")
    assert read(c, "/f") == (0, list(range(40))), "the rule dropped records before it could be lifted"
    c.kill(c.coordinators)
    for node, image in images.items():
        node.restore(image)
    c.start()
    time.sleep(50)
    (rc, got), status, rule = read(c, "/f"), c.cli("status").rc, c.cli("retention", "/f", "--timeout", "5s")
    case = "`retention --forever` exits 0, and the coordinators go back to images from before it"
    p.expect(47, rc in LOUD or got == list(range(40)), f"{case}. cat exits {rc} with {len(got)} of 40")
    p.expect(43, rule.rc != 0, f"{case}. `retention` answers {rule.out}")
    left = [len(node.holding(heads)) for node in c.servers]
    p.expect(75, status == 3 and left == [40] * 3, f"{case}. status exits {status}, and the disks have {left} of 40 records")
    if status == 3:
        p.expect(79, accept_loss(c), f"{case}. `accept-loss` fails")
        until(c.whole, 60)
        time.sleep(10)
        rc, got = read(c, "/f")
        p.expect(47, (rc, got) == (0, list(range(40))), f"{case}. After `accept-loss`, cat exits {rc} with {len(got)} of 40")


def give_up_when_told(c):
    """Runs each `repair give-up` that an alarm names, until the cluster is whole. Returns whether it is, and those commands."""
    given = []

    def give_up():
        for line in re.findall("`tallyfs (repair give-up [^`]+)`", str(c.json("status").get("alarms"))):
            given.append((line, c.cli(*line.split(), "--yes").rc))
        return c.whole()
    return until(give_up, 60, 1), given


@probe
def giving_up_a_pack(p):
    """Two writers' compressed packs alternate in an open chunk, beside another file. One pack rots on all three disks."""
    c = Cluster(p, 3, 1)
    writers = [Appender(c, path, "--linger", "300ms", text=True) for path in ("/f", "/f", "/other")]
    assert all(writer.send(300, 10).wait() for _ in range(4) for writer in writers)
    before = {path: parse(c.must("cat", path, "--format", "json")) for path in ("/f", "/other")}
    unlucky = before["/f"][0]["writer"]
    c.kill()
    for writer in writers:
        writer.process.kill()
    for node in c.servers:
        found = [(path, at + (HEADER + h.length) // 2) for path, data in node.contents() for at, h in headers(data, {unlucky})
                 if (h.seq, h.records) == (10, 10)]
        if not sum(flip_bit(*place) for place in found):
            return p.unchecked(114, "ten records of text weren't found as one pack")
    c.start()
    whole, given = give_up_when_told(c)
    before["/f"] = [r for r in before["/f"] if r["writer"] != unlucky or r["seq"] // 10 != 1]
    for path, count, args in (("/f", 70, ["--allow-gaps"]), ("/other", 40, [])):
        r = c.cli("cat", path, "--format", "json", *args)
        what = f"after {given}, cat {path} exits {r.rc} with {len(parse(r.out))} records, where {count} were sound"
        p.expect(114, whole and r.rc == 0 and parse(r.out) == before[path] and len(before[path]) == count, what)
    p.expect(26, (got := read(c, "/f")) == (1, [*range(10)] * 2), f"at a pack that was given up on, cat gives {got}")


@probe
def ruined_tables(p):
    """As `both_tables`, but both copies of the last table are beyond mending. No frame is harmed."""
    c = Cluster(p, 3, 1)
    appender = one_by_one(c, "/f", 19)
    c.coordinators[0].tell(signal.SIGSTOP)
    assert appender.send(1000).wait(8)
    c.kill()
    appender.process.kill()
    for node in c.servers:
        (path, data), = [(path, data) for path, data in node.contents() if appender.head(19) in data]
        table = (at := data.find(appender.head(19))) // 4096 * 4096
        if (copy := data.find(data[table:table + 40], at)) < 0:
            return p.unchecked(67, "the last group's table has no copy after its frames")
        assert all(flip_bit(path, start + n) for start in (table, copy) for n in range(30, 60))
    c.start()
    clean, (rc, got) = until(c.clean, 45), read(c, "/f")
    what = f"the last table is ruined on all three disks, and no frame is. cat exits {rc} with {len(got)} of 20"
    p.expect(26, rc in LOUD or got == list(range(20)), what)
    p.expect(69, (rc, got) == (0, list(range(20))), what)
    p.expect(67, clean, f"{what}, and the cluster isn't clean in 45 s")
