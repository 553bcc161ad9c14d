"""Scripted faults and requests behind the bugs that were found after the first rounds of fixes. Each names its bug."""
import collections, http.client, itertools, os, pathlib, random, select, signal, socket, time
from cluster import Cluster, Node, now, sh, spawn, until
from drills import LOUD, expect_no_hidden_loss, one_by_one, read
from load import BIG, Appender, identify, parse, payload
from probes import fill, probe


def files_with(node, needle, directory):
    """Each file under that directory of a server's disk that has these bytes, and where."""
    return [(path, data.find(needle)) for path, data in node.contents() if path.parent.name == directory and needle in data]


def overwrite(path, position, data):
    with open(path, "r+b", buffering=0) as file:
        os.pwrite(file.fileno(), data, position)


@probe
def lost_ends(p):
    """L33, L40 and L54. One disk loses the last of 20 records without a bad checksum. If the other two are wiped, that must be loud. If not, it must be mended."""
    sector = lambda position: position // 512 * 512
    cut = lambda path, at: os.truncate(path, at - header)
    harms = [("open log", "has two zeroed sectors 4,096 bytes apart", lambda path, at: [overwrite(path, sector(at + 500) + d, bytes(512)) for d in (0, 4096)]),
             ("open log", "is zeros from the last record's block on", lambda path, at: overwrite(path, at // 4096 * 4096, bytes(path.stat().st_size - at // 4096 * 4096))),
             ("open log", "is cut before the last frame", cut), ("open log", "is cut before the last record's block", lambda path, at: os.truncate(path, at // 4096 * 4096)),
             ("indexed log", "is cut before the last frame", cut), ("drained file", "is cut before the last frame", cut), ("drained file", "is gone", lambda path, at: path.unlink())]
    for (where, how, harm), wiped in [(case, 2) for case in harms] + [(harms[n], 0) for n in (1, 4, 5)]:
        c = Cluster(p, 3, 1, chunk="64MiB", disk="400m")
        other, appender, last = one_by_one(c, "/other", 1), one_by_one(c, "/f", 19), c.servers[2]
        header = appender.sent[1][4] - appender.sent[0][4] - 1000
        c.coordinators[0].tell(signal.SIGSTOP)  # No coordinator hears of the last record.
        assert appender.send(1000).wait(8)
        logged, drained = (lambda directory=directory: files_with(last, appender.head(19), directory) for directory in ("log", "chunks"))
        indexed = lambda: any(path.with_suffix(".index").exists() for path, _ in logged())
        if where == "indexed log":  # Appends to another file close the segment, and put its drain off.
            other.send(BIG, 20).wait(8), until(lambda: other.send(1000).wait(1) and indexed(), 5, 0.05)
        elif where == "drained file":
            until(lambda: drained() and not logged(), 30)
        c.kill(), appender.process.kill(), other.process.kill()
        state = "open log" if logged() and not indexed() else "indexed log" if logged() else "drained file"
        if state != where or len(logged() + drained()) != 1:
            p.unchecked(70, f"the last record was to be only in the {where}, but is in {logged() + drained()}"), c.discard()
            continue
        harm(*(logged() + drained())[0]), [node.wipe() for node in c.servers[:wiped]]
        case = f"{wiped} disks are wiped, and on the third the {where} {how}"
        if wiped:
            expect_no_hidden_loss(p, c, case)
            continue
        c.start()
        p.expect(67, until(c.clean, 60), f"{case}: not clean in 60 s")
        p.expect(2, (got := read(c, "/f")) == (0, list(range(20))), f"{case}: cat gives {got}"), c.discard()


@probe
def retried_batches(p):
    """W33. Shippers send each numbered batch to one gateway after another until it gets 200, and often to two at once, while nodes of every kind fail."""
    c = Cluster(p, 6, 3)
    gateways, stop = [c.gateway, Node(c, "g2", "gateway"), Node(c, "g3", "gateway")], []
    acked, retries = collections.defaultdict(list), []
    c.start(gateways), c.must("append", "/narrow"), c.must("width", "/narrow", "--max", 1), c.must("append", "/wide"), c.must("width", "/wide", "--min", 3)
    assert until(lambda: all(c.http("GET", "/health", node=node).status == 200 for node in gateways), 10)

    def shipper(name, path):
        rng = random.Random(name)
        for n in itertools.takewhile(lambda _: not stop, itertools.count()):
            count, size = (25, 100_000) if rng.random() < 0.02 else (rng.randint(1, 5), 30)  # The larger takes several requests to a primary.
            body = b"\n".join((b"%d.%d.%d " % (name, n, i) + payload("wt"[name >= 4], 100 * n + i, size))[:size] for i in range(count))
            headers = {"Tallyfs-Producer": f"p{name}", "Tallyfs-Sequence": str(n), "Tallyfs-Sequence-Never-Restarts": "true"}
            post = lambda node, body=body, headers=headers: c.http("POST", f"/v1/files{path}", body, headers, node=node, timeout=3).status == 200
            twin = rng.random() < 0.2 and spawn(post, rng.choice(gateways))
            assert until(lambda: post(rng.choice(gateways)) or retries.append(n), 90, 0.05), "a batch got no 200 in 90 s"
            acked[name] += [(n, i) for i in range(count)]
            twin and twin.join(), time.sleep(0.03)
    paths = ["/narrow", "/wide"] * 3
    threads = [spawn(shipper, name, path) for name, path in enumerate(paths)]
    pause = lambda node: node.tell(signal.SIGSTOP)
    for fault in [gateways[1].stop, lambda: pause(gateways[2]), lambda: c.leader().stop(), lambda: c.holders("/narrow")[0].stop(),
                  lambda: (pause(c.holders("/narrow")[-1]), time.sleep(0.1), c.kill(gateways[:2])), lambda: c.cut(gateways[:1], c.coordinators),
                  lambda: c.cut(gateways[1:2], c.servers, both_ways=False), lambda: c.kill(c.nodes + gateways[1:])]:
        time.sleep(1.5), fault(), time.sleep(4), c.heal(), c.start(gateways), [node.tell(signal.SIGCONT) for node in gateways], until(c.whole, 30)
    stop.append(True), [thread.join() for thread in threads], time.sleep(3)
    if len(retries) < 20 or min(len(acked[name]) for name in range(len(paths))) < 50:
        p.unchecked(58, f"there were {len(retries)} retries, and {[len(records) for records in acked.values()]} records were acknowledged")
    stored = {path: [tuple(map(int, line.split()[0].split(b"."))) for line in c.must("cat", path).splitlines()] for path in set(paths)}
    for name, path in enumerate(paths):
        got = [record[1:] for record in stored[path] if record[0] == name]
        what = f"after {len(retries)} retries in all, shipper {name} had 200 for {len(acked[name])} records of {path}. {len(got)} are read, {len(set(got))} of them distinct"
        p.expect(58, len(got) == len(set(got)), what), p.expect(55, list(dict.fromkeys(got)) == acked[name], what)


@probe
def last_across_seals(p):
    """W49. `tail -n` runs again and again while records are resent, and while the seals over their first copies become final."""
    c = Cluster(p, 6, 1)
    c.must("append", "/f"), c.must("width", "/f", "--max", 1)
    writers, reads, stop = [one_by_one(c, "/f", 5) for _ in range(2)], [], []

    def tail(count):
        while not stop:
            r = c.cli("tail", "-n", count, "/f", "--format", "json", "--timeout", "5s")
            reads.append((count, r.rc, [tuple(identify(frame)[:2]) for frame in parse(r.out)]))
    threads = [spawn(tail, count) for count in (2, 3, 4, 5)]
    for turn in range(12):
        c.holders("/f")[1 + turn % 2].tell(signal.SIGSTOP)
        for writer in writers + writers[:1]:
            writer.send(1000), time.sleep(0.02)
        assert all(writer.wait() for writer in writers)
        time.sleep(0.3), c.heal(), until(c.whole, 30), [writer.send(1000).wait() for writer in writers]
    stop.append(True), [thread.join() for thread in threads]
    frames = [tuple(identify(frame)[:2]) for frame in parse(c.must("cat", "/f", "--frames")) if frame["kind"] != "pad"]
    ended = [(count, got) for count, rc, got in reads if rc == 0]
    if len(frames) == len(set(frames)) or len(ended) < 50:
        p.unchecked(32, f"{len(frames) - len(set(frames))} records were stored twice, and {len(ended)} of {len(reads)} reads exited 0")
    for count, got in ended:
        by_writer = [[seq for name, seq in got if name == writer.name] for writer in writers]
        p.expect(32, len(set(got)) == len(got) == count, f"`tail -n {count}` exits 0 with {got}")
        p.expect(19, all(seqs == sorted(seqs) for seqs in by_writer), f"`tail -n {count}` exits 0 with {got}")


@probe
def last_with_a_resend(p):
    """W49. `tail -n` counts a resend whose first copy has a provisional seal. Its output is blocked until that seal is final."""
    c = Cluster(p, 6, 1, chunk="64MiB", repair_delay="60s")
    for path in (f"/f{n}" for n in range(5)):
        late, other = one_by_one(c, path, 1), one_by_one(c, path, 1)
        lease = c.holders(path)
        for node in c.servers:  # The lease's servers reach no other, so no third copy can be made, and the next lease avoids them.
            node in lease or c.cut([node], lease)
        lease[2].tell(signal.SIGSTOP), late.send(1000), time.sleep(0.05), late.process.send_signal(signal.SIGSTOP)
        assert other.send(1000).wait() and other.send(BIG, 60).wait()
        late.process.send_signal(signal.SIGCONT)
        assert late.wait()
        with c.popen("tail", "-n", 50, path, "--format", "json") as tail:
            select.select([tail.stdout], [], [], 10)
            provisional = c.json("repair", "status")["provisional_seals"]
            c.heal(), until(c.whole, 30)
            got = [identify(frame)[:2] for frame in parse(tail.stdout.read())]
        frames = [identify(frame)[:2] for frame in parse(c.must("cat", path, "--frames"))]
        p.expect(32, tail.returncode in LOUD or (tail.returncode, len(got)) == (0, 50), f"`tail -n 50` exits {tail.returncode} with {len(got)} of 63 records")
        if provisional and frames.count([late.name, 1]) == 2 and frames[-1] == [late.name, 1]:
            return
    p.unchecked(32, f"five pauses never left a resend last, with its first copy provisional. The last had {provisional} such seals, and {frames[:5]} … {frames[-2:]}")


def roll_back(p):
    """A cluster whose coordinators have all gone back to before /new and the second half of /f, and have raised their alarm."""
    c = Cluster(p, 3, 3)
    fill(c, "/f", 1, 100), time.sleep(2)
    images = [node.image() for node in c.coordinators]
    c.servers[0].stop(signal.SIGTERM), c.start(), until(c.clean, 30), fill(c, "/f", 1, 100), fill(c, "/new", 1, 100), time.sleep(2), c.kill(c.coordinators)
    [node.restore(image) for node, image in zip(c.coordinators, images)], c.start()
    assert until(lambda: "lost history" in str(c.json("status").get("alarms")), 30), "no alarm was raised"
    return c


def expect_no_old_answer(p, c, case):
    rc, got = read(c, "/f")
    p.expect(26, rc in LOUD or len(got) == 2, f"{case}. cat exits {rc} with {len(got)} of 2")
    for line in ("ls /", "stat /new", "cat /new"):
        r = c.cli(*line.split(), "--timeout", "5s")
        p.expect(75, r.rc == 3 or r.rc == 0 and b"new" in r.out, f"{case}. `{line}` exits {r.rc} with {r.out[:100]} {r.err}")


@probe
def silent_witnesses(p):
    """W56. The chunkservers that showed that history was lost are stopped, for longer than a stray report is remembered."""
    c = roll_back(p)
    c.kill(c.servers), time.sleep(75)
    expect_no_old_answer(p, c, case := "history is lost, and the chunkservers have been stopped for 75 s")
    p.expect(75, (r := c.cli("mkdir", "/x", "--timeout", "5s")).rc != 0, f"{case}. mkdir exits {r.rc}")
    c.kill(c.coordinators), c.start(c.coordinators), time.sleep(10)
    expect_no_old_answer(p, c, f"{case}, and then the coordinators restart"), c.discard()
    c = Cluster(p, 3, 3)
    fill(c, "/f", 3, 100), c.kill(), c.start(c.coordinators), time.sleep(8), c.start(c.servers[:1])
    p.expect(13, until(lambda: c.cli("ls", "/", "--timeout", "3s").rc == 0, 30), "with no history lost, all restart but two chunkservers, and `ls` fails for 30 s")


@probe
def accept_in_an_election(p):
    """W57. The leader is killed while `accept-loss` waits for the old leases, and the servers are slow to find the next."""
    c = roll_back(p)
    leader = c.leader()
    with c.popen("accept-loss", "--yes", "--timeout", "60s") as accepting:
        time.sleep(1)
        if accepting.poll() is not None:
            return p.unchecked(43, f"`accept-loss` exited {accepting.returncode} within a second, before the leader could be killed")
        [node.tell(signal.SIGSTOP) for node in c.servers], leader.stop(), time.sleep(6), c.heal()
        said = accepting.communicate()
    time.sleep(5)
    works = lambda: c.cli("mkdir", "/x", "--timeout", "10s").rc == 0
    p.expect(43, accepting.returncode != 0 or works(), f"`accept-loss` met an election, and exited 0 with {said}, but the cluster is still stopped")
    accepting.returncode == 0 or p.expect(79, c.cli("accept-loss", "--yes", "--timeout", "60s").rc == 0 and works(), "a second `accept-loss` didn't start the cluster")


@probe
def growing(p):
    """H66. One coordinator becomes five, and the newcomers can't catch up: their links lose every long packet."""
    c = Cluster(p, 3, 1)
    appender, newcomers = one_by_one(c, "/f", 1), [Node(c, f"new{i}", "coordinator") for i in range(4)]
    for n in range(30):
        c.must("mkdir", f"/{n:0200}")
    for node in newcomers:
        c.ruled.add(node), node.start()
        sh(" ".join(node.host) + " nft -f -", "table ip cut { chain i { type filter hook input priority 0; meta length > 1200 drop; }\n}\n")
    assert until(lambda: all(c.http("GET", "/health", node=node).status for node in newcomers), 10)
    codes = [c.cli("member", "add", node.addr, "--timeout", "4s").rc for node in newcomers]
    if (listed := c.cli("member", "list").out).count(b"learner") < 3:
        p.unchecked(74, f"`member add` exited {codes}, and left fewer than three learners: {listed}")
    case = f"four coordinators that can't catch up are added to one, which exits {codes}"
    p.expect(74, (r := c.cli("mkdir", "/d", "--timeout", "10s")).rc == 0, f"{case}. mkdir exits {r.rc}: {r.err}")
    time.sleep(12), p.expect(12, appender.send().wait(15), f"{case}. An append then waits for 15 s")
    c.coordinators += newcomers
    c.heal(), [c.cli("member", "add", node.addr, "--timeout", "30s") for node in newcomers]
    p.expect(74, until(c.whole, 60), f"{case}. With their links mended, the five aren't whole in 60 s")


@probe
def all_replaced(p):
    """H67. Every coordinator is replaced at a new address, as fast as the commands allow, under a writer and a follower."""
    c = Cluster(p, 4, 3)
    new = [Node(c, f"new{i}", "coordinator") for i in range(3)]
    c.start(new), until(lambda: all(c.http("GET", "/health", node=node).status for node in new), 10)
    appender = Appender(c, "/f", "--timeout", "30s")
    assert appender.send().wait()
    follower, followed = c.popen("tail", "-f", "/f"), []
    spawn(lambda: [followed.append(line) for line in follower.stdout]), until(lambda: followed, 10, 0.01)
    clients = [appender.process, follower]
    [client.send_signal(signal.SIGSTOP) for client in clients]  # This stands for the seconds between two of their looks at the members.
    c.addrs = c.env["TALLYFS_CLUSTER"] = ",".join(node.addr for node in c.coordinators + new)
    for old, node in zip(c.coordinators, new):
        c.must("member", "add", node.addr), old.retire(), c.must("member", "remove", old.addr), old.stop()
    c.coordinators = new
    c.addrs = c.env["TALLYFS_CLUSTER"] = ",".join(node.addr for node in new)
    [client.send_signal(signal.SIGCONT) for client in clients]
    case = "every coordinator is replaced while a writer and a follower are paused"
    p.expect(74, until(c.whole, 30), f"{case}, and the servers don't find the new ones")
    c.holders("/f")[0].stop()
    p.expect(12, appender.send().wait(45), f"{case}. With its primary killed, the writer exits {appender.close()}")
    fill(c, "/f", 1, 100)
    p.expect(28, until(lambda: len(followed) > len(appender.acked), 45), f"{case}. With its primary killed, the follower has {len(followed)} records after 45 s")


@probe
def removed_member(p):
    """X14. A coordinator is removed and left running, and a token is then revoked."""
    c = Cluster(p, 3, 3, secure=True)
    token, leader = c.json("token", "create", "--rights", "admin"), c.leader()
    removed = next(node for node in c.coordinators if node is not leader)
    ask = lambda line: c.cli(*line.split(), "--cluster", removed.addr, "--timeout", "5s", env={"TALLYFS_TOKEN": token["token"], "TALLYFS_CREDENTIALS": None})
    lines = ("member list", "status", "ls /", "server list", "token list")
    assert until(lambda: all(ask(line).rc == 0 for line in lines), 20), "a follower refuses a good token"
    removed.retire(), c.must("member", "remove", removed.addr), time.sleep(2), c.must("token", "revoke", token["id"]), time.sleep(3)
    for line in lines:
        p.expect(86, (r := ask(line)).rc != 0 and not r.out, f"through a removed coordinator, `{line}` with a revoked token exits {r.rc} with {r.out[:100]}")


@probe
def stale_replica(p):
    """The only running server of a sealed chunk has an old image, which ends before the chunk does."""
    for _ in range(3):  # A slow copy makes a failover, and then the image has the whole of its chunk.
        c = Cluster(p, 3, 1)
        appender, stale = one_by_one(c, "/f", 10), c.servers[0]
        image = stale.image()
        assert appender.send(1000, 10).wait() and appender.close() == 0
        if appender.sent[-1][4] < c.chunk_size:
            break
        c.discard()
    else:
        return p.unchecked(9, "three times, a failover ended the chunk before its twentieth record")
    c.servers[1].stop(signal.SIGTERM), c.start(), until(c.clean, 30), c.kill(c.servers), stale.restore(image), stale.start()
    assert until(lambda: c.json("status")["servers_up"] == 1, 20)
    p.expect(9, (got := read(c, "/f")) == (3, []), f"with only a stale replica up, cat gives {got}")
    p.expect(9, (r := c.cli("cat", "/f", "--at", appender.sent[2][4], "--timeout", "8s")).rc == 3, f"with only a stale replica up, `cat --at` exits {r.rc}")
    c.start(), p.expect(17, until(c.clean, 60) and read(c, "/f") == (0, list(range(20))), "the stale replica wasn't replaced")


@probe
def clone_in_a_pause(p):
    """L20. A copy of a disk first starts while the original is paused."""
    c = Cluster(p, 4, 1)
    fill(c, "/f", 5)
    original, clone = c.holders("/f")[0], Node(c, "clone", "chunkserver")
    clone.restore(original.image()), original.tell(signal.SIGSTOP), time.sleep(5), clone.start(), time.sleep(5), c.heal(), time.sleep(5)
    states = {s["addr"]: s["state"] for s in c.json("server", "list")}
    what = f"a clone starts while its original is paused for 10 s. The clone is then {states.get(clone.addr)}, and the original {states.get(original.addr)}"
    p.expect(73, states.get(original.addr) == states[c.servers[c.servers.index(original) - 1].addr] != states.get(clone.addr), what)


@probe
def busy_last(p):
    """W53. `tail -n` and `last=` read a busy file through failovers, with and without following. 50 of its records are over 8 MiB."""
    c = Cluster(p, 6, 3, chunk="4MiB")
    c.must("append", "/f"), c.must("width", "/f", "--max", 1)
    writers, reads, stop = {writer.name: writer for writer in (one_by_one(c, "/f", 20, 200_000) for _ in range(3))}, [], []

    def write(writer):
        while not stop:
            writer.send(200_000, 2).wait(), time.sleep(0.25)

    def name(line):
        writer, seq, _ = line[1:line.index(b">")].decode().split(".")
        assert line == writers[writer].record(int(seq)) + b"\n", f"a torn record: {line[:40]}"
        return writer, int(seq)

    def take(lines, most):
        return [name(line) for line in itertools.islice(lines, most) if line.endswith(b"\n")]

    def by_cli(count, follows):
        with c.popen("tail", "-n", count, "/f", *["-f"] * follows) as tail:
            got = take(tail.stdout, count + 5)
            if len(got) == count + 5:
                return tail.kill() or 0, got, ""
            return tail.wait(), got, tail.stderr.read()[-200:]

    def by_http(count, follows):
        got = []
        try:
            with c.request("GET", f"/v1/files/f?last={count}" + "&follow=true" * follows) as response:
                if response.status != 200:
                    return 3 if response.status in (429, 503) else response.status, got, response.read()
                got = take(response if follows else response.read().splitlines(True), count + 5)
                return 3 * (follows and len(got) < count + 5), got, ""
        except (OSError, http.client.HTTPException) as error:
            return 3, got, repr(error)

    def ask(how, count, follows):
        while not stop:
            reads.append((f"{how.__name__}, {'following' if follows else 'reading'} the last {count}", count, follows, now(), *how(count, follows), now())), time.sleep(0.4)
    threads = [spawn(write, writer) for writer in writers.values()]
    readers = [spawn(ask, *case) for case in itertools.product((by_cli, by_http), (4, 50), (False, True))]
    time.sleep(6)
    calm_until, pause = now(), lambda node: node.tell(signal.SIGSTOP)
    for fault in [lambda: c.holders("/f")[0].stop(), lambda: pause(c.holders("/f")[-1]), lambda: pause(c.holders("/f")[0]), lambda: c.leader().stop(),
                  lambda: c.kill(c.holders("/f")[:2]), lambda: c.cut(c.holders("/f")[-1:], c.servers)] * 2:
        fault(), time.sleep(2), c.heal(), until(c.whole, 30), time.sleep(0.5)
    stop.append(True), [thread.join() for thread in threads]
    for _ in itertools.takewhile(lambda _: any(reader.is_alive() for reader in readers), range(300)):  # Followers wait for five more.
        [writer.send(200_000).wait() for writer in writers.values()], time.sleep(0.2)
    p.expect(28, not any(reader.is_alive() for reader in readers), "a reader of the last records is stuck a minute after the last fault")
    sent = {(writer.name, seq): (t0, t1 or 1e18) for writer in writers.values() for seq, _, t0, t1, _ in writer.sent}
    for what, count, follows, t0, rc, got, said, t1 in reads:
        p.expect(32 if t1 < calm_until else 51, rc == 0 or rc in (3, 4) and t1 > calm_until, f"{what} ends with {rc}: {said}")
        by_writer = [[seq for who, seq in got if who == writer] for writer in writers]
        p.expect(32, all(b == a + 1 for seqs in by_writer for a, b in itertools.pairwise(seqs)), f"{what} has a gap or a repeat: {got}")
        if rc == 0:
            oldest = min((sent[key][1] for key in got), default=0)
            missing = [key for key, times in sent.items() if oldest < times[0] and times[1] < t0 and key not in got[:count]]
            p.expect(32, len(got) == count + 5 * follows and not missing, f"{what} gives {len(got)} records, and not the newer {missing}")
    if len(ended := collections.Counter(r[0] for r in reads if r[4] == 0)) < 8 or min(ended.values()) < 5:
        p.unchecked(32, f"too few reads ended well: {ended}")


@probe
def broken_handshakes(p):
    """H73. New writers' connections to their primary are accepted, and then their link is cut, or the primary is paused."""
    for secure, fault, count in itertools.product((False, True), ("cut", "paused"), (1, 20)):
        c = Cluster(p, 6, 1, secure=secure, disk="400m")
        first, primary = fill(c, "/f", 1, 100), c.holders("/f")[0]
        c.ruled.add(primary)  # Only the first packet of a connection gets through, which holds each writer in its handshake.
        nft = lambda rules: sh(" ".join(primary.host) + " nft -f -", rules)
        nft(f"table ip hold {{ chain i {{ type filter hook input priority 0; ip saddr {c.ip} tcp flags & syn == 0 drop; }}\n}}\n")
        writers = [Appender(c, "/f").send() for _ in range(count)]
        established = f" {socket.inet_aton(primary.ip)[::-1].hex().upper()}:{7400:04X} 01 "
        if not until(lambda: established in pathlib.Path("/proc/net/tcp").read_text(), 10, 0.002):
            p.unchecked(81, "no writer connected to the primary")
        c.cut([primary], [c]) if fault == "cut" else (primary.tell(signal.SIGSTOP), nft("delete table ip hold\n"))
        t0, case = now(), f"the primary is {fault} during the handshakes of {count} writers, with{'' if secure else 'out'} TLS"
        p.expect(12, all(writer.wait(30) for writer in writers), f"{case}, and one waits for 30 s")
        p.expect(81, now() - t0 < 5, f"{case}, and the last is acknowledged after {now() - t0:.1f} s")
        c.heal(), [writer.close() for writer in writers]
        got = sorted(identify(frame)[0] for frame in parse(c.must("cat", "/f", "--format", "json")))
        p.expect(6, got == sorted(writer.name for writer in [first, *writers]), f"{case}, and cat gives the records of {got}"), c.discard()
