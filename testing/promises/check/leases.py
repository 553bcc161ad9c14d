"""Leases that change by plan, or outlast their coordinators, and writers that are told to stop."""
import os
import random
import signal
import time

from cluster import Cluster, now, spawn, until
from load import Appender, Follower, identify, name_of, parse, payload
from outages import is_complete, records
from probes import fill, probe
from servers import expect_all_records, steady_writers


def change_leases(p, path, c, rng, meanwhile):
    """Twelve writers and a follower use a file that is widened, narrowed and drained. Returns the writers."""
    c.must("append", path)
    follower = Follower(c, path)

    def drain():
        node = (c.holders(path) or c.servers)[0]
        c.cli("server", "drain", node.addr)
        assert until(lambda: c.cli("server", "resume", node.addr).rc == 0, 60)
    with steady_writers(c, [path] * 12) as writers:
        for change in [lambda: c.cli("width", path, "--min", 3, "--max", 3), drain, lambda: c.cli("width", path, "--min", 1, "--max", 1), drain] * 2:
            time.sleep(rng.uniform(0.5, 2))
            nodes, thread = [c.leader(), *c.holders(path)], spawn(change)
            meanwhile(nodes)
            thread.join()
    assert until(c.whole, 90)
    expect_all_records(p, 229, c, writers, "through planned changes of lease")
    follower.wait(sum(len(writer.acked) for writer in writers), 60)
    p.expect(229, is_complete(follower.got, writers), f"a follower of {path} has a gap or a repeat in {len(follower.got)} records")
    return writers


@probe
def planned_changes(p):
    c, rng = Cluster(p, 6, 3, secure=True), random.Random(p.seed)
    writers, status = change_leases(p, "/calm", c, rng, lambda nodes: None), c.json("status")
    if status["failover_count"] or status["lease_move_count"] < 4:
        p.unchecked(229, f"with no fault, there were {status['failover_count']} failovers and {status['lease_move_count']} moves")
    else:
        stored = {tuple(identify(frame)) for frame in parse(c.must("cat", "/calm", "--format", "json"))}
        acked = {(writer.name, seq, offset) for writer in writers for seq, _, _, _, offset in writer.sent}
        time.sleep(3)  # The counts of `stat` can lag by a second.
        count = c.json("stat", "/calm")["records"]
        p.expect(229, stored == acked and count == len(acked), f"{len(acked)} records are stored as {count}, {len(acked - stored)} elsewhere")

    def strike(nodes):
        """A fault lands in the change."""
        time.sleep(rng.uniform(0, 0.15))
        node = rng.choice(nodes)
        node.stop() if rng.random() < 0.5 else node.tell(signal.SIGSTOP)
        time.sleep(2)
        c.heal()
    change_leases(p, "/struck", c, rng, strike)


@probe
def leaderless_leases(p):
    """Every coordinator restarts, and for 25 s they can't elect a leader. Then a file is removed while its servers are cut off."""
    for secure in (False, True):
        c = Cluster(p, 6, 3, secure=secure)
        with steady_writers(c, ["/kept", "/kept", "/removed"]) as writers:
            assert until(lambda writers=writers: all(len(writer.acked) > 20 for writer in writers), 60)
            holders, failovers = c.holders("/removed"), c.json("status")["failover_count"]
            c.kill(c.coordinators)
            for node in c.coordinators:
                c.cut([node], [other for other in c.coordinators if other is not node])
            c.start()
            time.sleep(20)
            counts = [len(writer.acked) for writer in writers]
            time.sleep(5)
            stuck = [writer.path for writer, count in zip(writers, counts, strict=True) if len(writer.acked) == count]
            p.expect(230, not stuck, f"with {secure=} and {failovers} earlier failovers, the writers of {stuck} stop for want of a leader")
            c.heal()
            assert until(lambda c=c: c.cli("ls", "/").rc == 0, 90)
            c.cut(holders, c.coordinators)
            removal = c.cli("rm", "/removed", "--timeout", "60s")
            time.sleep(3)
            c.heal()
            assert until(c.whole, 90)
        late = [seq for seq, _, sent, acked, _ in writers[2].sent if acked and sent > removal.t1]
        p.expect(41, removal.rc != 0 or not late, f"records {late[:3]} were appended after `rm`, under a lease that had outlasted a restart")
        if removal.rc == 0:
            c.must("undelete", "/removed")
        p.expect(230, is_complete(records(c, "/removed")[1], writers[2:]), "the file that was cut off lacks acknowledged records")
        expect_all_records(p, 230, c, writers[:2], "through a restart of every coordinator")
        c.discard()


@probe
def stopped_append(p):
    """`append` gets a signal in a failover. What it stored, and what it left in the pipe, must together be its input."""
    c = Cluster(p, 6, 3)
    for number in (signal.SIGTERM, signal.SIGINT) * 2:
        path, (reading, writing), sent = f"/f{now()}", os.pipe(), []
        append = c.popen("append", path, stdin=reading)

        def feed(writing=writing, append=append, sent=sent):
            while append.poll() is None:
                os.write(writing, payload("w", len(sent), 60) + b"\n")
                sent.append(("w", len(sent)))
                time.sleep(0.01)
            os.close(writing)
        spawn(feed)
        assert until(lambda path=path: records(c, path)[1], 60)
        c.holders(path)[0].tell(signal.SIGSTOP)
        time.sleep(0.1)
        append.send_signal(number)
        append.wait(90)
        with open(reading, "rb") as pipe:
            left = [name_of(line) for line in pipe.read().split()]
        c.heal()
        assert until(c.whole, 90)
        stored = records(c, path)[1]
        p.expect(231, stored + left == sent, f"of {len(sent)} lines, {len(stored)} are stored and {len(left)} left: {append.stderr.read()}")


@probe
def last_records_of_three(p):
    """In a cluster of three, a dead server leaves a seal with no third replica."""
    for slot in range(3):
        c = Cluster(p, 3, 1)
        writer = fill(c, "/f", 30, 1000)
        time.sleep(3)
        c.kill([c.holders("/f")[slot]])
        time.sleep(5)
        for line in ("cat /f --order number", "consume job /f -- cat"):
            r = c.cli(*line.split())
            got = [name_of(record) for record in r.out.split()]
            p.expect(232, r.rc == 0 and is_complete(got, [writer]), f"with server {slot} dead, `{line}` exits {r.rc} with {len(got)}: {r.err}")
        c.discard()


@probe
def rot_in_an_unacknowledged_frame(p):
    """Every node stops while only the primary has the last frame, which then rots. The other two disks are sound."""
    c = Cluster(p, 3, 1)
    writer = Appender(c, "/f").send(9000, 10)
    assert writer.wait()
    time.sleep(2)
    primary, *secondaries = c.holders("/f")
    for node in c.coordinators + secondaries:
        node.tell(signal.SIGSTOP)
        until(node.is_still, 1, 0.002)
    writer.send(9000)
    assert until(lambda: primary.holding([writer.head(10)]), 10), "the primary didn't write the frame"
    time.sleep(0.1)
    c.kill()
    writer.process.kill()
    assert primary.flip(writer.head(10), 500)
    c.start()
    is_whole, (rc, got) = until(c.whole, 40), records(c, "/f")
    what = f"an unacknowledged frame rots on the only disk that has it. cat exits {rc} with {len(got)} of 10 acknowledged records"
    p.expect(26, rc != 0 or is_complete(got, [writer]), what)
    p.expect(67, is_whole and rc == 0, f"{what}, and the seal waits for an operator")
