"""A cluster of the previous release is upgraded as the guide says, while it serves. These need `--previous`."""
import collections
import contextlib
import signal
import time

from accepted_losses import accept_loss, restore
from cluster import Cluster, Result, until
from drills import read
from load import Follower, identify, parse
from outages import is_complete
from probe_faults import ProbeFaults
from probes import fill, probe
from servers import expect_all_records, steady_writers

PROBES = ["rolling_upgrade", "mixed_releases", "stored_by_previous", "agreeing_readers"]
OPERATOR = {"TALLYFS_TOKEN": None}


def old_cluster(p, *args, **options):
    """Its nodes and its clients run the previous release."""
    c = Cluster(p, *args, binary=p.previous, **options)
    for node in c.nodes:
        node.binary = p.previous
    return c


@contextlib.contextmanager
def clients_of(c, binary):
    usual, c.binary = c.binary, binary
    yield
    c.binary = usual


def roll(c, binary, nodes=None):
    for node in nodes or c.nodes:
        node.stop(signal.SIGTERM)
        node.binary = binary
        node.start()
        assert until(lambda node=node: c.http("GET", "/health", node=node).status == 200, 60), f"{node.name} isn't healthy"
        time.sleep(0.5)


def use_new_formats(c: Cluster) -> list[Result]:
    """Runs commands that need the level above the cluster's."""
    fill(c, "/spare", 1)
    return [c.cli("trim", "/spare", "--before", 0, "--force", "--yes")]


@probe
def rolling_upgrade(p):
    """Forward, back and forward again, under writers of both releases. The new ones go on through the finalizing."""
    c, paths = old_cluster(p), [f"/f{n % 3}" for n in range(6)]
    with contextlib.ExitStack() as old_clients:
        old = old_clients.enter_context(steady_writers(c, paths))
        c.binary = p.binary
        with steady_writers(c, paths) as new:
            time.sleep(2)
            follower = Follower(c, "/f0")
            roll(c, p.binary)
            r = use_new_formats(c)
            p.expect(119, all(it.rc and "finalize" in it.err for it in r), f"before finalizing, new formats get {r}")
            roll(c, p.previous)
            roll(c, p.binary, [node for node in c.nodes if node is not c.servers[0]])
            r = c.cli("upgrade", "finalize", "--yes")
            p.expect(119, r.rc and c.servers[0].addr in r.err, f"with one old server, finalizing exits {r.rc}: {r.err}")
            roll(c, p.binary, c.servers[:1])
            old_clients.close()
            c.must("upgrade", "finalize", "--yes")
            time.sleep(5)
    expect_all_records(p, 118, c, old + new, "after an upgrade, a return and another upgrade")
    frames = [frame for path in set(paths) for frame in parse(c.must("cat", path, "--frames")) if frame["kind"] != "pad"]
    slow = {(w.name, seq) for w in old + new for seq, _, t0, t1, _ in w.sent if not t1 or t1 - t0 > 1}
    twice = {key for key, count in collections.Counter(tuple(identify(frame)[:2]) for frame in frames).items() if count > 1}
    p.expect(118, twice <= slow, f"{len(twice - slow)} records that were acknowledged within a second are stored twice")
    own = [writer for writer in old + new if writer.path == "/f0"]
    rc = follower.wait(sum(len(writer.acked) for writer in own), 30)
    p.expect(118, is_complete(follower.got, own), f"a follower has a gap or a repeat after an upgrade, and its exit is {rc}")
    with clients_of(c, p.previous):
        r = c.cli("cat", "/f0", "--timeout", "5s"), c.cli("append", "/f0", "--timeout", "5s", stdin=b"old\n")
    p.expect(119, all(it.rc and "upgrade" in it.err and not it.out for it in r), f"after finalizing, old clients get {r}"[:600])
    for node in (c.servers[0], c.coordinators[0]):
        node.stop(signal.SIGTERM)
        node.binary, node.may_end = p.previous, True
        node.start()
        p.expect(119, until(lambda node=node: not node.running(), 15), f"after finalizing, an old {node.role} opens its directory")
        roll(c, p.binary, [node])
    p.expect(67, until(c.clean, 90), "the cluster isn't clean after an upgrade")
    expect_all_records(p, 119, c, old + new, "after old programs were refused")


@probe
def mixed_releases(p):
    """Random faults while every other node is upgraded, and again just after a finalizing that the leader's death cuts into."""
    c, paths = old_cluster(p), ProbeFaults.FILES * 2
    for path in ProbeFaults.FILES:
        c.must("append", path)
        c.must("width", path, *(("--min", 2) if path == "/wide" else ("--max", 1)))
    faults = ProbeFaults(p, c)
    with contextlib.ExitStack() as old_clients:
        old = old_clients.enter_context(steady_writers(c, paths, 3000))
        c.binary = p.binary
        followers = {path: Follower(c, path) for path in ProbeFaults.FILES}
        with steady_writers(c, paths, 3000) as new:
            roll(c, p.binary, c.nodes[::2])
            faults.run(60, "kill pause leader kill_all cut_server cut_leader cut_link wipe old_image".split())
            faults.recover(c.whole)
            roll(c, p.binary, c.nodes[1::2])
            old_clients.close()
            leader, finalizing = c.leader(), c.popen("upgrade", "finalize", "--yes")
            until(lambda: finalizing.poll() is not None, faults.rng.choice([0.02, 0.05, 5]), 0.002)
            c.kill([leader, *faults.some(1)])
            c.start()
            p.expect(119, until(lambda: c.cli("upgrade", "finalize", "--yes").rc == 0, 60), "finalizing can't be repeated")
            faults.run(15, ["kill_all", "wipe", "pause"])
    faults.recover(c.clean)
    expect_all_records(p, 118, c, old + new, "after faults among nodes of two releases")
    for path, follower in followers.items():
        own = [writer for writer in old + new if writer.path == path]
        rc = follower.wait(sum(len(writer.acked) for writer in own), 30)
        p.expect(118, is_complete(follower.got, own), f"a follower of {path} has a gap or a repeat, and its exit is {rc}")
        got = [tuple(identify(frame)[:2]) for frame in parse(c.cli("cat", path, "--order", "number", "--format", "json").out)]
        p.expect(120, is_complete(got, own), f"by number, {path} has a gap or a repeat after an upgrade")


@probe
def stored_by_previous(p):
    """The previous release makes records, a cursor, a token, trash and a backup, and is then killed for good."""
    c = old_cluster(p, 4, 3, secure=True)
    first = fill(c, "/f")
    c.must("cat", "/f", "--to", first.sent[25][4], "--cursor", "k")
    fill(c, "/binned", 3)
    c.must("rm", "/binned")
    c.must("backup", "catalog", env=OPERATOR)
    c.kill()
    c.binary = p.binary
    for node in c.nodes:
        node.binary = p.binary
    c.start()
    assert until(c.whole, 90)
    c.must("upgrade", "finalize", "--yes", env=OPERATOR)
    c.must("undelete", "/binned")
    got = read(c, "/f"), read(c, "/f", "--cursor", "k"), read(c, "/binned")
    due = (0, list(range(40))), (0, list(range(25, 40))), (0, [0, 1, 2])
    p.expect(120, got == due, f"an old file, an old cursor and a file from the old trash give {got}")
    r = c.cli("cat", "/f", "--at", first.sent[33][4], env={"TALLYFS_CREDENTIALS": None})
    p.expect(120, r.out == first.record(33) + b"\n", f"an old token's read at an old offset exits {r.rc}: {r.err}")
    restore(c)
    c.env |= OPERATOR
    is_restored, got = accept_loss(c) and until(c.clean, 60), read(c, "/f")
    p.expect(120, is_restored and got == due[0], f"after an old backup is restored, cat gives {got}")
