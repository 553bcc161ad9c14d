"""Machines that stay away, or that appear twice. None of this may cost a record, or need more than the command that an alarm prints."""
import re
import time

from cluster import Cluster, Node, now, sh, spawn, until
from drills import one_by_one, read
from limits import copy_late_records
from load import Appender, Follower, identify, parse
from probes import fill, probe


def records(c, path, *args):
    """The exit code, and each record that came as (writer, seq)."""
    r = c.cli("cat", path, "--format", "json", "--timeout", "3s", *args)
    return r.rc, [tuple(identify(frame)[:2]) for frame in parse(r.out)]


def is_complete(got, writers):
    """It has all that these writers were acknowledged, once and in order, and nothing that they didn't send."""
    seqs = {writer: [seq for name, seq in got if name == writer.name] for writer in writers}
    return len(got) == sum(map(len, seqs.values())) and all(
        found == list(range(len(found))) and len(writer.acked) <= len(found) <= len(writer.sent) for writer, found in seqs.items())


@probe
def site_power_cut(p):
    """With `--third-disk-timeout`, it needs no operator."""
    cut_the_sites_power(p, ["--third-disk-timeout", "15s"])


@probe
def site_power_cut_on_defaults(p):
    """Appends need no operator. Readers do, which breaks two promises, but the command that the alarms print must suffice."""
    cut_the_sites_power(p, [])


def cut_the_sites_power(p, timeout):
    """Every node and half of the writers stop in mid-append, and the servers lose what they hadn't synced.
    The leader and one server stay dead. Later that server returns."""
    c = Cluster(p, 6, 5, disk="1g", ext4=True, coordinator_args=timeout)
    files = {f"/f{n}": [one_by_one(c, f"/f{n}", 1) for _ in range(2)] for n in range(8)}
    followers, stop = {path: Follower(c, path) for path in files}, []

    def write(writer):
        while not stop:
            writer.send(1000, 2).wait(0.2)
    threads = [spawn(write, writer) for writers in files.values() for writer in writers]
    time.sleep(5)
    leader, server = c.leader(), c.holders("/f0")[0]
    c.kill()
    stop.append(True)
    for writers in files.values():
        writers[0].process.kill()
    for node in c.servers:
        sh(f"cd {c.root}; D={node.name}; cp $D.img $D.cut && umount $D && mv $D.cut $D.img && mount -o loop $D.img $D")
    c.start([node for node in c.nodes if node not in (leader, server)])
    t0, case = now(), "after a power cut, the leader and one server stay dead"
    for path, writers in files.items():
        writers.append(Appender(c, path).send())
    appended = until(lambda: all(writers[-1].acked for writers in files.values()), 60)
    p.expect(13, appended, f"{case}. Some file has taken no append after {now() - t0:.0f} s")
    if not timeout:
        rc, got = records(c, "/f0")
        p.expect(26, rc == 3 and got, f"{case}. Before that server is forgotten, cat exits {rc} with {len(got)} records")
        printed = re.findall(r"`tallyfs (server forget [^`]*)`", str(c.json("status").get("alarms")))
        p.expect(70, printed == [f"server forget {server.addr}"], f"{case}. It is {server.addr}, and the alarms print {printed}")
        for promise in (12, 186):
            p.expect(promise, not printed, f"{case}. On the defaults, readers wait for an operator to run `server forget`")
        for command in printed:
            c.must(*command.split(), "--yes")
    readable = until(lambda: all(records(c, path)[0] == 0 for path in files), t0 + 60 - now(), 1)
    p.expect(12, readable, f"{case}. Some file can't be read after {now() - t0:.0f} s")
    for thread in threads:
        thread.join(30)
    carried_on = until(lambda: all(writers[1].wait(0) for writers in files.values()), t0 + 60 - now())
    p.expect(12, carried_on, f"{case}. A writer that lived through it still waits after {now() - t0:.0f} s")
    before = {path: records(c, path, "--cursor", path[1:]) for path in files}
    for path, (rc, got) in before.items():
        p.expect(2, rc != 0 or is_complete(got, files[path]), f"{case}. {path} has a gap, a repeat or a stray")
    server.start()
    until(lambda: c.json("status").get("servers_up") == 6, 30)
    time.sleep(10)
    leader.start()
    case = "after a power cut, the leader and one server return late"
    p.expect(17, until(lambda: c.clean() and c.cli("status").rc == 0, 90), f"{case}. The cluster is unhealthy after 90 s")
    deadline = now() + 120
    for path, writers in files.items():
        (rc, got), (resumed, rest), follower = records(c, path), records(c, path, "--cursor", path[1:]), followers[path]
        p.expect(2, rc == 0 and is_complete(got, writers), f"{case}. cat of {path} exits {rc}, or has a gap, a repeat or a stray")
        chain = before[path][1] + rest
        what = f"{case}. A cursor of {path} exits {resumed}, and has given {len(chain)} of {len(got)}"
        p.expect(29, resumed == 0 and is_complete(chain, writers) and sorted(chain) == sorted(got), what)
        rc = follower.wait(len(before[path][1]), deadline - now())
        what = f"{case}. A follower of {path} has {len(follower.got)} of {len(got)}, and its exit code is {rc}"
        p.expect(28, rc is None and is_complete(follower.got, writers), what)


@probe
def retention_at_a_seal(p):
    """A lease's three servers are away, so its readers wait. Meanwhile the file outgrows its retention rule."""
    c = Cluster(p, 6, 1)
    appender = one_by_one(c, "/f", 10)
    c.must("retention", "/f", "--size", "1MiB", "--yes")
    follower = Follower(c, "/f")
    assert read(c, "/f", "--cursor", "k") == (0, list(range(10))) and follower.wait(10, 30) is None
    c.kill(c.holders("/f"))
    assert appender.send(100_000, 60).wait()
    time.sleep(30)
    case = "a file outgrows its rule while a seal waits"
    p.expect(47, (start := c.json("stat", "/f")["start"]) == 0, f"{case}. It is trimmed to {start}, where no reader could get")
    c.start()
    p.expect(67, until(c.clean, 60), f"{case}. The cluster isn't clean 60 s after the servers return")
    time.sleep(5)
    rc, got = read(c, "/f", "--cursor", "k")
    p.expect(29, (rc, got) == (0, list(range(10, 70))), f"{case}. A cursor that was caught up exits {rc} with {len(got)} of 60")
    rc = follower.wait(70, 45)
    p.expect(28, is_complete(follower.got, [appender]), f"{case}. A follower has {len(follower.got)} of 70, and exit code {rc}")


@probe
def same_address(p):
    """A second server advertises a running one's address, with a copy of its disk or with an empty one."""
    for disk in ("a copy of its disk", "an empty disk"):
        c = Cluster(p, 4, 1)
        fill(c, "/old", 15)
        appender = one_by_one(c, "/f", 5, 100)
        original = c.holders("/f")[0]
        twin = Node(c, "twin", "chunkserver", [*original.args, "--advertise", original.addr])
        if "copy" in disk:
            twin.restore(original.image())
        twin.retire()
        twin.start()
        case, alarms = f"a second server has a running one's address, and {disk}", []
        for _ in range(20):
            p.expect(12, appender.send(100).wait(15), f"{case}. An append waits for 15 s")
            alarms += [line for line in c.json("status").get("alarms", []) if original.addr in str(line)]
            time.sleep(0.7)
        leases = len({record[4] // c.chunk_size for record in appender.sent if record[3]})
        took = bool(twin.holding([appender.head(seq) for seq in range(5, 25)]))
        what = f"{case}. 20 appends took {leases} leases, the twin has {'some' if took else 'none'}, and status said {alarms[-1:]}"
        p.expect(73, alarms and leases <= 3 and not took, what)
        twin.stop()
        p.expect(67, until(c.clean, 60), f"{case}. The cluster isn't clean 60 s after it has stopped")
        got = read(c, "/old"), read(c, "/f")
        p.expect(4, got == ((0, list(range(15))), (0, list(range(25)))), f"{case}. cat gives {got}")
        c.discard()


def clone_a_lease(p, count):
    """A lease's servers and its writer lose the rest of the network, where copies of some of them start at the same addresses."""
    c = Cluster(p, 6, 1)
    c.must("append", "/f")
    c.must("width", "/f", "--max", 1)
    stranded = Appender(c, "/f", host=c.add_host("w")[0])
    assert stranded.send(1000).wait()
    originals, clones = c.holders("/f"), []

    def attach(names, bridge):
        sh("; ".join(f"ip link set n{c.net}{name} master {bridge}" for name in names))
    sh("ip link add island type bridge; ip link set island up")
    attach(["w", *(node.name for node in originals)], "island")
    for node in originals[:count]:
        clones.append(clone := Node(c, f"{node.name}copy", "chunkserver", node.args))
        clone.ip, clone.addr, ip = node.ip, node.addr, f"ip -n n{c.net}{clone.name}"
        mac = f"$(ip -n n{c.net}{node.name} -br link show eth0 | awk '{{ print $3 }}')"
        sh(f"{ip} addr flush eth0; {ip} addr add {node.ip}/24 dev eth0; {ip} link set eth0 address {mac}")
        clone.restore(node.image())
    c.start(clones)
    other, end = Appender(c, "/f").send(1000), now() + 15
    while now() < end and stranded.send(1000).wait(3):
        time.sleep(0.2)
    stranded.process.kill()
    assert other.close() == 0 and len(stranded.acked) > 1, "one side had nothing acknowledged"
    case = f"{count} of a lease's running servers are cloned across a partition"
    late = sum(1 for _, _, t0, t1, _ in stranded.sent if t1 and t0 > other.sent[0][3])
    p.expect(23, not late, f"{case}. The old lease acknowledges {late} records that were sent after the new one's first")
    until(lambda: records(c, "/f")[0] == 0, 40, 1)
    rc, got = records(c, "/f")
    what = f"{len(stranded.acked) + 1} records were acknowledged"
    p.expect(26, rc == 3 or is_complete(got, [stranded, other]), f"{case}. {what}, and cat exits {rc} with {len(got)}")

    def is_beyond_clones():
        chunk, = (chunk for chunk in c.json("locate", "/f")["chunks"] if chunk["index"] == other.sent[0][4] // c.chunk_size)
        return set(chunk["replicas"]) - {clone.addr for clone in clones}
    if not is_beyond_clones():  # Only the clones have the new lease's record, so they can't all go at once.
        clones[0].stop()
        assert until(is_beyond_clones, 60), "the new lease's chunk wasn't copied"
    c.kill(clones)
    attach([clone.name for clone in clones], "island")
    attach([node.name for node in originals], f"br{c.net}")
    if rc == 0 and not is_complete(got, [stranded, other]):
        case += ", and the originals return"
        copied = {(stranded.name, seq) for seq in copy_late_records(p, c, case)}
        lacking = (stranded.acked | other.acked) - copied - set(records(c, "/f", "--allow-gaps")[1])
        p.expect(11, not lacking, f"{case}. {len(lacking)} acknowledged records are in neither the file nor its copies")
        return p.expect(135, (rc := records(c, "/f")[0]) == 1, f"{case} with records that the file lacks, and cat exits {rc}")
    until(lambda: c.clean() and is_complete(records(c, "/f")[1], [stranded, other]), 90, 1)
    (rc, got), status = records(c, "/f"), c.cli("status")
    what = f"{case}, and the originals return. {what}, cat exits {rc} with {len(got)}, and status says {status.out[-500:]}"
    p.expect(11, rc == 0 and is_complete(got, [stranded, other]), what)


@probe
def two_clones(p):
    clone_a_lease(p, 2)


@probe
def three_clones(p):
    clone_a_lease(p, 3)
