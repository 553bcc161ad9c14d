"""Probes of erasure coding."""
import random
import threading
import time

from cluster import Cluster, flip_bit, spawn, until
from load import Appender, Follower, identify, parse
from outages import is_complete
from probe_faults import ProbeFaults
from probes import fill, probe


def coded(c, path):
    """The servers of each coded chunk, in the order of their pieces."""
    chunks = c.json("locate", path, "--timeout", "3s").get("chunks", [])
    return [[c.node(piece["server"]) for piece in sorted(chunk["pieces"], key=lambda piece: piece["number"])]
            for chunk in chunks if chunk["state"] == "coded"]


def is_converted(c, path):
    progress = c.json("coding", path)
    return progress.get("bytes_to_code") == progress.get("bytes_to_replicate") == 0


def cat(c, path, *args):
    """The exit code, and each record as (writer, seq, offset, number)."""
    r = c.cli("cat", path, "--format", "json", "--timeout", "15s", *args)
    return r.rc, [(*identify(frame), frame.get("number")) for frame in parse(r.out)]


class CodingFaults(ProbeFaults):
    def some(self, most):
        """Any server may be making pieces."""
        return super().some(most) if self.rng.random() < 0.5 else self.rng.sample(self.c.servers, most)


@probe
def coding_under_faults(p):
    """Chunks are coded as soon as they are full, and one file's rule is turned on and off, while nodes and disks fail."""
    c, over, seen = Cluster(p, 15, 5, chunk="1MiB"), threading.Event(), set()
    for path in ProbeFaults.FILES:
        c.must("append", path)
        c.must("width", path, *(("--min", 2) if path == "/wide" else ("--max", 1)))
        c.must("coding", path, "--after", "1s")
    writers = {path: [Appender(c, path) for _ in range(3)] for path in ProbeFaults.FILES}
    followers = {path: Follower(c, path) for path in writers}

    def write(writer):
        while not over.wait(0.15):
            writer.send(12_000).wait(1)
        p.expect(12, writer.close() == 0, "a writer to a file that is being coded failed")

    def check(path, codes):
        due = set().union(*(writer.acked for writer in writers[path]))
        rc, got = cat(c, path)
        by_writer = [[seq for name, seq, *_ in got if name == writer.name] for writer in writers[path]]
        in_order = all(name for name, *_ in got) and all(seqs == list(range(len(seqs))) for seqs in by_writer)
        lacks = due - {r[:2] for r in got}
        what = f"cat {path} exits {rc}, lacks {len(lacks)} of {len(due)}, and is {'' if in_order else 'not '}whole and in order"
        p.expect(108, rc in codes and in_order and (rc or not lacks), what)
        return got

    def read(path):
        while not over.wait(2):
            check(path, (0, 3, 4))
            if coded(c, path):
                seen.add(path)

    def toggle():
        while not over.wait(8):
            c.cli("coding", "/big", "--off")
            over.wait(4)
            c.cli("coding", "/big", "--after", "1s")
    threads = [spawn(write, writer) for group in writers.values() for writer in group]
    threads += [spawn(toggle), *(spawn(read, path) for path in writers)]
    until(lambda: seen, 30)
    faults = CodingFaults(p, c)
    faults.run(90, "kill rack pause leader kill_all cut_server storm wipe old_image loss_in_a_storm coordinator_disks".split())
    over.set()
    for thread in threads:
        thread.join()
    faults.recover(c.clean)
    if len(seen) < 2:
        p.unchecked(108, f"only {seen} were ever seen to have a coded chunk")
    for path, follower in followers.items():
        rc = follower.wait(len(check(path, (0,))), 30)
        p.expect(108, is_complete(follower.got, writers[path]), f"a follower of {path} has a gap or a repeat, and its exit is {rc}")
        stored = {tuple(identify(frame)) for frame in parse(c.must("cat", path, "--frames"))}
        moved = {(writer.name, seq, offset) for writer in writers[path] for seq, _, _, t1, offset in writer.sent if t1} - stored
        p.expect(108, not moved, f"{len(moved)} records of {path} aren't at their acknowledged offsets: {sorted(moved)[:3]}")


@probe
def coded_losses(p):
    """Chunks are of 8 MiB, so that each has more than one row of cells."""
    c, rng = Cluster(p, 12, 3, chunk="8MiB"), random.Random(p.seed)
    fill(c, "/f", 270)
    c.must("snapshot", "create", "/f", "before")
    time.sleep(3)
    before, size = cat(c, "/f", "--order", "number"), c.json("du", "/f", "-s")
    assert before[0] == 0 and len(before[1]) == 270
    c.must("coding", "/f", "--after", "1s")
    assert until(lambda: len(coded(c, "/f")) >= 3 and is_converted(c, "/f"), 90), "three chunks weren't coded"
    time.sleep(5)  # The replicas are discarded.

    def is_unchanged(promise, case, *args):
        got = cat(c, "/f", "--order", "number", *args)
        p.expect(promise, got == before, f"{case}, cat {args} exits {got[0]} with {len(got[1])} of 270 records")

    def rot(node):
        files = [file for file in node.dir.rglob("*.piece*") if file.stat().st_size > 100_000]
        assert sum(flip_bit(file, rng.randrange(file.stat().st_size)) for file in files), "no piece's file was found"
    for case, pick, harm in (
        ("three data pieces are wiped", lambda nodes: rng.sample(nodes[:6], 3), lambda node: node.wipe()),
        ("three servers' pieces rot", lambda nodes: rng.sample(nodes, 3), rot),
        ("a rack is wiped", lambda _: c.servers[rng.randrange(3)::3], lambda node: node.wipe()),
    ):
        replicated = [set(chunk["replicas"]) for chunk in c.json("locate", "/f")["chunks"] if chunk["state"] != "coded"]
        choices = (pick(coded(c, "/f")[0]) for _ in range(20))
        nodes = next(nodes for nodes in choices if not any(held <= {node.addr for node in nodes} for held in replicated))
        c.kill([*nodes, c.leader()])
        for node in nodes:
            harm(node)
        is_unchanged(109, f"{case}, and with those servers down")
        c.start()
        is_unchanged(109, f"{case}, and with those servers just back")
        p.expect(109, until(lambda: c.clean() and all(len(set(nodes)) == 9 for nodes in coded(c, "/f")), 90), f"{case}, for good")
        is_unchanged(109, f"after {case}")
    c.kill(coded(c, "/f")[1][:4])
    rc, got = cat(c, "/f", "--order", "number")
    p.expect(110, rc == 3 and got == before[1][:len(got)], f"with four pieces away, cat exits {rc} with {len(got)} of 270 records")
    p.expect(110, c.cli("status").rc == 3, "with four pieces away, `status` says that all is well")
    c.start()
    p.expect(109, until(c.clean, 90), "four servers have returned, and the cluster isn't whole")
    is_unchanged(108, "once coded", "--snapshot", "before")
    p.expect(108, (got := c.json("du", "/f", "-s")) == size, f"coding changed `du` from {size} to {got}")
    c.must("coding", "/f", "--off")
    c.kill([c.leader()])
    c.start()
    p.expect(108, until(lambda: is_converted(c, "/f") and not coded(c, "/f") and c.clean(), 90), "`--off` didn't restore replicas")
    c.kill(c.holders("/f", 0)[:2])
    is_unchanged(108, "back in replicas, with two of them down")
