"""Servers that come back, join, or turn slow. None of this may need an operator."""
import contextlib
import signal
import statistics
import threading
import time

from cluster import Cluster, Node, now, sh, spawn, until
from drills import one_by_one
from load import Appender
from outages import is_complete, records
from probes import fill, probe


@contextlib.contextmanager
def steady_writers(c, paths, size=1000, gap=0.05):
    """One writer of each path sends a record at a time while the block runs."""
    over, writers = threading.Event(), [Appender(c, path) for path in paths]

    def write(writer):
        while not over.wait(gap):
            writer.send(size).wait(1)
        writer.rc = writer.close()
    threads = [spawn(write, writer) for writer in writers]
    yield writers
    over.set()
    for thread in threads:
        thread.join()


def expect_all_records(p, promise, c, writers, case):
    for path in {writer.path for writer in writers}:
        (rc, got), own = records(c, path), [writer for writer in writers if writer.path == path]
        sent, acked = sum(len(writer.sent) for writer in own), sum(len(writer.acked) for writer in own)
        what = f"{case}, {acked} of {sent} records of {path} are acknowledged, and cat exits {rc} with {len(got)}"
        p.expect(promise, rc == 0 and sent == acked and is_complete(got, own), what)


def places(c, path):
    return {chunk["handle"]: set(chunk["replicas"]) for chunk in c.json("locate", path)["chunks"] if not chunk["open"]}


def listed(c, node):
    return next((server for server in c.json("server", "list") if server["addr"] == node.addr), {})


def cold_files(c, count):
    """Files of four chunks, whose leases have ended."""
    writers = [fill(c, f"/cold{n}") for n in range(count)]
    assert until(lambda: c.json("status")["open_files"] == 0 and c.clean(), 180, 1), "the idle leases didn't end"
    return writers


@probe
def grace_period(p):
    """A server is away for 20 s of its two minutes, in four ways, beside appends to other files. Then it stays away."""
    c = Cluster(p, 6, 3, repair_delay="2m")
    cold = cold_files(c, 8)
    heads = {writer.head(seq) for writer in cold for seq in (5, 15, 25, 35)}
    # One search can miss a record that is just then moving from the log to its chunk's file.
    held = {node: node.holding(heads) | node.holding(heads) for node in c.servers}
    assert sum(map(len, held.values())) == 3 * len(heads), "the records weren't found on three disks each"
    away = max(held, key=lambda node: len(held[node]))
    for case, fault in (
        ("killed", away.stop),
        ("paused", lambda: away.tell(signal.SIGSTOP)),
        ("cut off", lambda: c.cut([away], [c, *(node for node in c.nodes if node is not away)])),
        ("killed with the leader", lambda: c.kill([away, c.leader()])),
    ):
        with steady_writers(c, [f"/{case}/{n}" for n in range(4)]) as writers:
            time.sleep(1)
            fault()
            end, fewest = now() + 20, 5
            while now() < end:
                fewest = min(fewest, c.json("status").get("servers_up") or 5)
                time.sleep(0.5)
            gained = {(node, head) for node in c.servers for head in node.holding(heads) - held[node]}
            c.heal()
            p.expect(67, until(c.clean, 90), f"a server was {case} for 20 s, and the cluster isn't clean 90 s later")
        gained |= {(node, head) for node in c.servers for head in node.holding(heads) - held[node]}
        what = f"a server was {case} for 20 s, and other disks gained {len(gained)} finished chunks"
        p.expect(113, not gained, f"{what}. At worst {fewest} of the 6 servers counted as up")
        expect_all_records(p, 113, c, writers, f"after a server was {case} for 20 s")
    away.stop()

    def is_replaced():
        return sum(len(node.holding(heads)) for node in c.servers if node is not away) == 3 * len(heads)
    p.expect(67, until(is_replaced, 180, 5), "a minute after a server's grace period, its chunks haven't all been copied")


@probe
def new_servers(p):
    """Each rack gains a third server, beside appends. The leader is killed as they begin to fill."""
    c = Cluster(p, 6, 3)
    cold, old = cold_files(c, 30), list(c.servers)

    def shares():
        sizes = {server["addr"]: server["replica_bytes"] for server in c.json("server", "list")}
        return [round(sizes.get(node.addr, 0) * 9 / max(1, sum(sizes.values())), 2) for node in c.servers[6:]]
    with steady_writers(c, [f"/hot{n}" for n in range(4)], 100) as writers:
        for n in range(3):
            c.servers.append(node := Node(c, f"new{n}", "chunkserver", ["--rack", f"rack{n}"]))
            sh(f"mount -t tmpfs -o size={c.disk} disk {node.dir}")
        c.start()
        until(lambda: any(shares()), 60, 0.05)
        c.kill([c.leader()])
        c.start()
        is_filled = until(lambda: min(shares()) >= 0.8, 120, 1)  # The guide says "about 90% of the mean".
        p.expect(115, is_filled, f"after two minutes, three new servers hold {shares()} of the mean")
    p.expect(67, until(c.clean, 90), "the cluster isn't clean after three servers joined")
    racks = [{c.node(addr).args[1] for addr in addrs} for writer in cold for addrs in places(c, writer.path).values()]
    p.expect(68, all(len(found) == 3 for found in racks), "after three servers joined, a chunk is in fewer than three racks")
    c.kill([node for node in c.servers if node.args[1] != old[0].args[1]])
    expect_all_records(p, 115, c, cold, "with the new servers filled and two racks down")
    c.start()
    assert until(c.whole, 90)
    expect_all_records(p, 115, c, writers, "after three servers joined")


@contextlib.contextmanager
def starved(node, stopped=0.06):
    """The node runs for 10 ms at a time, as if it were short of CPU."""
    over = threading.Event()

    def stutter():
        while not over.wait(0.01):
            node.tell(signal.SIGSTOP)
            time.sleep(stopped)
            node.tell(signal.SIGCONT)
    thread = spawn(stutter)
    yield
    over.set()
    thread.join()


@contextlib.contextmanager
def throttled(node):
    """The node can receive 750 KB a second."""
    link = f"dev n{node.cluster.net}{node.name} root"
    sh(f"tc qdisc add {link} tbf rate 6mbit burst 4k limit 2m")
    yield
    sh(f"tc qdisc del {link}")


@probe
def slow_server(p):
    for slowed in (starved, throttled):
        c = Cluster(p, 9, 3, chunk="8MiB")
        shed_work(p, c, slowed)
        c.discard()


def shed_work(p, c, slowed):
    paths, case, looks = [f"/f{n}" for n in range(12)], f"a server is {slowed.__name__}", []
    with steady_writers(c, paths, 20_000, 0.1) as writers:
        time.sleep(8)
        node = max(c.servers, key=lambda node: listed(c, node)["leases"])
        before = listed(c, node)["leases"]
        with slowed(node):
            t0 = now()
            while now() < t0 + 40:
                looks.append((now() - t0, listed(c, node).get("leases"), node.addr in c.json("status").get("slow_servers", [])))
                time.sleep(0.5)
        p.log("slow", case=case, before=before, looks=looks)
    leases = statistics.median(count for t, count, _ in looks if t > 15)  # It is tried again now and then.
    p.expect(116, leases <= before / 2, f"{case}. It had {before} leases, and from 15 s on it mostly has {leases}")
    p.expect(116, any(named for *_, named in looks), f"{case} for 40 s, and `status` never names it")
    expect_all_records(p, 116, c, writers, f"after {case}")


@probe
def cold_start(p):
    """150 writers start at once, while one server is short of CPU but never still for over 60 ms."""
    c = Cluster(p, 6, 3)
    with starved(c.servers[0]), steady_writers(c, [f"/f{n % 12}" for n in range(150)], gap=0.5) as writers:
        time.sleep(8)
    count = c.json("status")["failover_count"]
    p.expect(117, count == 0, f"a crowd started beside a slow server, and there were {count} failovers")
    expect_all_records(p, 12, c, writers, "after a crowd started beside a slow server")


@probe
def lone_holder(p):
    """A primary seals a chunk alone, with one unacknowledged record. It dies for good, and the other servers return."""
    c = Cluster(p, 4, 1)
    appender = one_by_one(c, "/f", 20)
    lone = c.holders("/f")[0]
    for node in (others := [node for node in c.servers if node is not lone]):
        node.tell(signal.SIGSTOP)
    until(lambda: all(node.is_still() for node in others), 1, 0.002)
    appender.send(1000)
    assert until(lambda: lone.holding([appender.head(20)]), 5, 0.01)
    appender.process.kill()
    c.kill(others)
    if not until(lambda: list(places(c, "/f").values()) == [{lone.addr}], 90):
        return p.unchecked(67, f"one server didn't seal the chunk alone: {places(c, '/f')}")
    lone.stop()
    c.start(others)
    is_repaired = until(lambda: list(places(c, "/f").values()) == [{node.addr for node in others}], 90)
    rc, got = records(c, "/f")
    what = f"90 s after the one holder of a new seal died, cat exits {rc} with {len(got)} of 20"
    p.expect(67, is_repaired, f"{what}, and the chunk isn't on the other three servers")
    p.expect(26, rc == 3 or is_complete(got, [appender]), what)
    c.must("server", "forget", lone.addr, "--yes")
    until(lambda: records(c, "/f")[0] == 0, 60)
    rc, got = records(c, "/f")
    p.expect(2, rc == 0 and is_complete(got, [appender]), f"with that holder forgotten, cat exits {rc} with {len(got)} of 20")
