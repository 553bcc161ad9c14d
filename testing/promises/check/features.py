"""The promises that were added after the list was frozen: packs, numbers, times, consumers, snapshots and a separate log."""
import base64
import contextlib
import datetime
import itertools
import json
import random
import signal
import subprocess
import threading
import time

from cluster import Cluster, flip_bit, now, sh, spawn, until
from drills import LOUD, one_by_one, read
from frames import HEADER, headers
from load import Appender, identify, parse
from outages import is_complete, records
from probes import fill, probe

PATHS = ("/d/narrow", "/d/wide")


def keys(frames):
    return [tuple(identify(frame)[:2]) for frame in frames]


class Storm:
    """Four writers on a narrow file and four on a wide one, half of them compressed, while nodes of every kind fail."""

    def __init__(self, p):
        self.c = c = Cluster(p, 6, 3)
        self.over = threading.Event()
        for path, limit in zip(PATHS, (("--max", 1), ("--min", 3)), strict=True):
            c.must("append", path)
            c.must("width", path, *limit)
        self.writers = {path: [Appender(c, path, text=n < 2) for n in range(4)] for path in PATHS}

    def acked(self, path):
        return set().union(*(writer.acked for writer in self.writers[path]))

    def write(self, writer):
        rng = random.Random(writer.name)
        while not self.over.wait(0.15):
            writer.send(rng.choice([40, 1000, 3000]), rng.randint(1, 8)).wait(1)
        assert writer.close() == 0, "a writer failed"

    def repeat(self, step, path):
        while not self.over.wait(0.3):
            step(path)

    def run(self, *steps):
        """Calls each step with each path, again and again, until the faults are over. The cluster is then whole."""
        c = self.c
        threads = [spawn(self.write, writer) for path in PATHS for writer in self.writers[path]]
        threads += [spawn(self.repeat, step, path) for step in steps for path in PATHS]

        def wipe(nodes):
            c.kill(nodes)
            for node in nodes:
                node.wipe()
        for fault in (
            lambda: c.holders(PATHS[0])[-1].tell(signal.SIGSTOP),
            lambda: c.kill(c.holders(PATHS[1])[:1]),
            lambda: c.kill([c.leader(), *c.holders(PATHS[0])[:1]]),
            lambda: c.holders(PATHS[1])[-1].tell(signal.SIGSTOP),
            lambda: c.cut([c.leader()], c.coordinators),
            lambda: wipe(c.holders(PATHS[0])[:2]),
            c.kill,
        ):
            time.sleep(3)
            fault()
            time.sleep(2.5)
            c.heal()
            assert until(c.whole, 90), "the cluster isn't whole 90 s after a fault"
        time.sleep(3)
        self.over.set()
        for thread in threads:
            thread.join()


@probe
def largest_record(p):
    c = Cluster(p, 3, 1, chunk="64MiB")
    for text in (False, True):
        appender = Appender(c, path := f"/{text}", text=text).send(1 << 20).send((1 << 20) + 1).send()
        got = appender.close(), read(c, path)
        p.expect(91, got == (1, (0, [0, 2])), f"of a record of 1 MiB, one a byte longer and a short one, {got}")
        status = c.http("POST", f"/v1/files{path}.posted", b"\n".join(map(appender.record, range(3)))).status
        p.expect(91, (got := (status, read(c, f"{path}.posted"))) == (422, (0, [0, 2])), f"the same through the gateway: {got}")
    key, data = (base64.b64encode(field).decode() for field in (b"\0\xff", b"x" * 500))
    sent = [{"data": data, "key": key}, {"data": data}, {"data": data, "key": "", "headers": [["h", key], ["h", ""]]}]
    c.must("append", "/keyed", "--format", "json", stdin="\n".join(map(json.dumps, sent)).encode())
    got = parse(c.must("cat", "/keyed", "--format", "json"))
    got = [{name: r[name] for name in r.keys() & {"data", "key", "headers"}} for r in got]
    p.expect(91, got == sent, f"records with keys and headers come back as {got}")


@probe
def concurrent_posts(p):
    """Long batches of short lines come from one address at once, so that they share packs, while primaries fail."""
    c, over, told = Cluster(p, 6, 1, chunk="64MiB"), threading.Event(), {}
    c.must("append", "/f")
    c.must("width", "/f", "--max", 1)
    together = threading.Barrier(4, action=lambda: time.sleep(0.3))

    def post(name):
        with contextlib.suppress(threading.BrokenBarrierError):
            for batch in itertools.count():
                lines = [f"{name}.{batch}.{n}".encode() for n in range(4000)]
                body = b"\n".join(lines)
                together.wait()
                if (reply := c.http("POST", "/v1/files/f", body)).status == 200:
                    told.update(zip(lines, json.loads(reply.body)["offsets"], strict=True))
                if over.is_set():
                    together.abort()
    threads = [spawn(post, name) for name in range(4)]
    for number in (signal.SIGSTOP, signal.SIGKILL):
        time.sleep(4)
        primary = c.holders("/f")[0]
        primary.stop() if number == signal.SIGKILL else primary.tell(number)
        time.sleep(2)
        c.heal()
    over.set()
    for thread in threads:
        thread.join()
    assert until(c.whole, 90) and len(told) >= 48_000, f"only {len(told)} lines were acknowledged, or the cluster isn't whole"
    stored = {frame["offset"]: base64.b64decode(frame.get("data") or "") for frame in parse(c.must("cat", "/f", "--frames"))}
    wrong = [(line, offset, stored.get(offset)) for line, offset in told.items() if stored.get(offset) != line]
    p.expect(99, not wrong, f"{len(wrong)} of {len(told)} lines aren't at the offsets in their replies, such as {wrong[:3]}")


@probe
def rotten_packs(p):
    """As `rot_everywhere` and `last_copy_rots`, with five compressed packs of ten records."""
    for flips, wiped in [((1, 2, 4), 0), ((3, 4), 1), ((4,), 2), ((2, 2, 2), 0)]:
        c = Cluster(p, 3, 1)
        appender = Appender(c, "/f", "--linger", "500ms", text=True)
        assert all(appender.send(300, 10).wait() for _ in range(5))
        writer = parse(c.must("cat", "/f", "--format", "json"))[0]["writer"]
        c.kill(c.servers)
        for node, nth in zip(c.servers, flips, strict=False):
            found = [(path, at + (HEADER + h.length) // 2) for path, data in node.contents() for at, h in headers(data, {writer})
                     if (h.seq, h.records, h.codec) == (10 * nth, 10, 4)]
            if not sum(flip_bit(*place) for place in found):
                return p.unchecked(69, "ten records of text weren't found as one compressed pack")
        for node in c.servers[3 - wiped:]:
            node.wipe()
        c.start()
        is_intact = len(set(flips)) > 1
        clean, (rc, got), status = until(c.clean, 45 if is_intact else 10), read(c, "/f"), c.cli("status").rc
        what = f"packs {flips} rot, one a disk, and {wiped} disks are wiped. cat exits {rc} with {got}, and status {status}"
        if is_intact:
            p.expect(69, (rc, got) == (0, list(range(50))), what)
            p.expect(67, clean, what)
        else:
            p.expect(26, rc in LOUD or got == list(range(50)), what)
            p.expect(70, status == 3 or got == list(range(50)), what)
            p.expect(5, got == list(range(len(got))), what)
        c.discard()


@probe
def within_packs(p):
    """A compressed pack is stored twice, and reads start and stop at every record of both copies."""
    c = Cluster(p, 6, 1)
    for path in (f"/f{n}" for n in range(4)):
        appender = Appender(c, path, "--linger", "200ms", text=True)
        assert appender.send(300, 4).wait()
        c.holders(path)[2].tell(signal.SIGSTOP)
        assert appender.send(300, 4).wait()
        c.heal()
        assert appender.send(300, 4).close() == 0 and until(c.clean, 30)
        stored = [(seq, offset) for writer, seq, offset in map(identify, parse(c.must("cat", path, "--frames"))) if writer]
        if len(stored) > 12:
            break
    else:
        return p.unchecked(6, "four pauses stored no pack twice")
    for _, offset in stored:
        count = len({seq for seq, at in stored if at < offset})
        before, after = (0, list(range(count))), (0, list(range(count, 12)))
        got = read(c, path, "--to", offset, "--cursor", offset), read(c, path, "--from", offset)
        p.expect(27, got == (before, after), f"of {stored}, two ranges that meet at {offset} give {got}")
        p.expect(29, (got := read(c, path, "--cursor", offset)) == after, f"of {stored}, a cursor at {offset} gives {got}")
    for seq, *_, offset in appender.sent:
        p.expect(33, (got := read(c, path, "--at", offset)) == (0, [seq]), f"`cat --at` record {seq} gives {got}")
        got = [n for _, n in keys(parse(c.must("tail", path, "-n", 12 - seq, "--format", "json")))]
        p.expect(32, got == list(range(seq, 12)), f"of {stored}, `tail -n {12 - seq}` gives {got}")
    p.expect(33, (got := read(c, path, "--at", 4)) == (1, []), f"`cat --at` just past a pack's last record gives {got}")


@probe
def numbers(p):
    """A reader keeps only a number as its place."""
    storm = Storm(p)
    c, seen = storm.c, {path: [] for path in PATHS}

    def numbered(path, *args):
        r = c.cli("cat", path, "--format", "json", "--order", "number", *args)
        p.expect(92, r.rc in (0, 3, 4), f"a read of {path} with {args} exits {r.rc}: {r.err}")
        return [(frame["number"], *identify(frame)[:2]) for frame in parse(r.out)]

    def resume(path):
        seen[path] += numbered(path, "--from-number", seen[path][-1][0] + 1 if seen[path] else 0)
    storm.run(resume)
    for path in PATHS:
        resume(path)
        final = numbered(path)
        p.expect(92, is_complete([r[1:] for r in final], storm.writers[path]), f"by number, {path} has a gap or a repeat")
        p.expect(92, [r[0] for r in final] == sorted({r[0] for r in final}), f"the numbers of {path} don't rise")
        differences = sorted(set(seen[path]) ^ set(final))
        p.expect(92, seen[path] == final, f"a resuming reader of {path} and a later one differ in {differences[:6]}")
        got = numbered(path, "--from-number", final[101][0], "--to-number", final[-101][0])
        p.expect(92, got == final[101:-101], f"a range of {len(final) - 202} records of {path} gives {len(got)}")
    fill(c, "/f")
    assert until(lambda: c.cli("trim", "/f", "--before", c.chunk_size, "--yes") and c.json("stat", "/f")["start"], 20)
    got = read(c, "/f", "--from-number", 9), read(c, "/f", "--from-number", 10)
    p.expect(93, got == ((1, []), (0, list(range(10, 40)))), f"with ten records trimmed, reads from 9 and 10 give {got}")


@probe
def windows(p):
    """Windows of time that meet are read as soon as they end, and again after the faults."""
    storm = Storm(p)
    c, seen, bounds = storm.c, {}, {path: [("2020-01-01", 0)] for path in PATHS}

    def window(path, n):
        ends = [text for text, _ in bounds[path][n:n + 2]]
        r = c.cli("cat", path, "--format", "json", "--since", ends[0], *(f"--until={end}" for end in ends[1:]))
        p.expect(94, r.rc in (0, 3, 4), f"the window {ends} of {path} exits {r.rc}: {r.err}")
        return r.rc, keys(parse(r.out))

    def next_window(path):
        bounds[path].append((datetime.datetime.now(datetime.timezone.utc).strftime("%FT%T.%fZ"), now()))
        seen[path, len(bounds[path]) - 2] = window(path, len(bounds[path]) - 2)
    storm.run(next_window)
    for path, writers in storm.writers.items():
        final, times = [window(path, n) for n in range(len(bounds[path]))], [t for _, t in bounds[path]] + [now()]
        p.expect(94, is_complete([key for _, got in final for key in got], writers), f"{path}'s windows have a gap or a repeat")
        sent = {(writer.name, seq): (t0, t1) for writer in writers for seq, _, t0, t1, _ in writer.sent}
        for n, (_, got) in enumerate(final):
            rc, early = seen.get((path, n), (0, got))
            p.expect(94, rc != 0 or sorted(early) == sorted(got), f"window {n} of {path} gave {len(early)}, and later {len(got)}")
            strays = [key for key in got if sent[key][1] < times[n] - 3 or sent[key][0] > times[n + 1] + 3]
            p.expect(94, not strays, f"window {n} of {path} has {strays[:3]}, which are from over 3 s outside it")


def consume(p, c, path, *args, seconds=None, promise=95):
    """Runs a worker that saves each batch as a file, and kills it after that long. Returns the directory of those files."""
    (out := c.root / path[1:]).mkdir(parents=True, exist_ok=True)
    script = f"cat > {out}.$$ && sleep 0.1 && mv {out}.$$ {out}/$(date +%s%N)-$TALLYFS_FIRST_NUMBER"
    options = dict(stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL)
    with c.popen("consume", "job", path, "--format", "json", "--batch", 60, *args, "--", "sh", "-c", script, **options) as worker:
        until(lambda: worker.poll() is not None, seconds or 120, 0.05)
        worker.kill()
        rc, said = worker.wait(), worker.stderr.read()[-300:]
    p.expect(96 if "--shared" in args else promise, rc in ((-9, 3, 4, 5) if seconds else (0,)), f"consume {path} exits {rc}: {said}")
    return out


@probe
def single_consumer(p):
    storm, rng = Storm(p), random.Random(1)
    c = storm.c
    runs = []
    storm.run(lambda path: runs.append(consume(p, c, path, "--follow", seconds=rng.uniform(1, 6))))
    for path in PATHS:
        out = consume(p, c, path)
        got = [key for file in sorted(out.iterdir()) for key in keys(parse(file.read_bytes()))]
        once = list(dict.fromkeys(got))
        p.expect(95, is_complete(once, storm.writers[path]), f"a consumer of {path} has a gap, or a writer out of order")
        p.expect(95, (0, once) == records(c, path, "--order", "number"), f"a consumer of {path} is out of the numbers' order")
        what = f"{runs.count(out)} kills of a consumer of {path} repeat {len(got) - len(once)} records, in batches of 60"
        p.expect(95, len(got) - len(once) <= 60 * runs.count(out), what)
    old, new = (c.http("POST", f"/v1/consumers{PATHS[0]}?name=two&batch=3&wait=5", b"") for _ in range(2))
    statuses = [c.http("POST", f"/v1/batches/{reply.headers['Tallyfs-Receipt']}/commit", b"").status for reply in (old, new)]
    p.expect(95, old.body == new.body and statuses == [409, 204], f"after a takeover, the two commits get {statuses}")


@probe
def pool(p):
    storm, rng = Storm(p), random.Random(1)
    storm.run(*[lambda path: consume(p, storm.c, path, "--shared", "--follow", seconds=rng.uniform(2, 10))] * 3)
    for path in PATHS:
        batches = {}
        for file in consume(p, storm.c, path, "--shared").iterdir():
            first, got = int(file.name.split("-")[1]), keys(parse(file.read_bytes()))
            p.expect(96, batches.setdefault(first, got) == got, f"batch {first} of {path} came again with other records")
        got = [key for first in sorted(batches) for key in batches[first]]
        what = f"a pool's batches of {path} have {len(got)} records, {len(set(got))} distinct, of {len(storm.acked(path))}"
        p.expect(96, is_complete(got, storm.writers[path]), what)


@probe
def snapshots(p):
    storm = Storm(p)
    c, taken = storm.c, {}

    def take(path):
        name, due = f"s{now():.3f}", storm.acked(path)
        if (r := c.cli("snapshot", "create", "/d" if "wide" in path else path, name)).rc == 0:
            sent = {(writer.name, seq) for writer in storm.writers[path] for seq in range(len(writer.sent))}
            taken[path, name] = due, sent, c.cli("cat", path, "--format", "json", "--snapshot", name)
        p.expect(97, r.rc in (0, 3, 4, 5), f"`snapshot create` exits {r.rc}: {r.err}")
        time.sleep(3)
    storm.run(take)
    if len(taken) < 8:
        p.unchecked(97, f"only {len(taken)} snapshots were taken")
    c.must("trim", PATHS[0], "--size", "1B", "--yes")
    c.must("rm", "--purge", PATHS[1], "--yes")
    time.sleep(5)
    for (path, name), (due, sent, early) in taken.items():
        late = c.cli("cat", path, "--format", "json", "--snapshot", name)
        got, case = keys(parse(late.out)), f"after a trim or a purge, snapshot {name} of {path}"
        what = f"{case} exits {late.rc}, lacks {len(due - set(got))} and has {len(set(got) - sent)} from later: {late.err}"
        p.expect(97, late.rc == 0 and due <= set(got) <= sent, what)
        by_writer = [[seq for who, seq in got if who == writer.name] for writer in storm.writers[path]]
        p.expect(97, all(seqs == list(range(len(seqs))) for seqs in by_writer), f"{case} has a gap or a repeat")
        p.expect(97, early.rc in (3, 4) or early.out == late.out, f"{case} isn't what it was at first: {early.rc} {early.err}")


@probe
def separate_log(p):
    """Logs move to devices of their own and back. Meanwhile two of those devices are replaced, or go back in time, or all are."""
    for fate, count in (("wiped", 2), ("old images", 2), ("wiped", 3)):
        c = Cluster(p, 3, 1)
        appender, case = one_by_one(c, "/f", 10), f"{count} of the logs' devices are {fate}"
        c.kill(c.servers)
        for node in c.servers:
            sh(f"mkdir {node.dir}.ssd && mount -t tmpfs -o size=2g ssd {node.dir}.ssd")
            node.args += ["--log-dir", f"{node.dir}.ssd"]
        c.start()
        assert appender.send(1000).wait() and until(c.clean, 60) and appender.send(1000).wait()
        c.coordinators[0].tell(signal.SIGSTOP)  # No coordinator hears of the last records.
        for node in c.servers:
            node.tell(signal.SIGSTOP)
            until(node.is_still, 1, 0.002)
            sh(f"cp -a {node.dir}.ssd {node.dir}.old")
            node.tell(signal.SIGCONT)
        assert all(appender.send(1000).wait(8) for _ in range(8))
        appender.process.kill()
        c.kill()
        for node in c.servers[:count]:
            sh(f"find {node.dir}.ssd -mindepth 1 -delete" + f" && cp -a {node.dir}.old/. {node.dir}.ssd" * (fate != "wiped"))
        c.start()
        clean, (rc, got) = until(c.clean, 60 if count < 3 else 15), read(c, "/f")
        what = f"{case}. cat exits {rc} with {len(got)} of 20, and fsck is {'' if clean else 'not '}clean"
        if rc == 3 and got == list(range(len(got))):  # While a seal waits, only repeats let a reader past the commit mark.
            got = read(c, "/f", "--allow-repeats")[1]
        p.expect(98, got == list(range(20)) or count == 3 and rc in LOUD, f"{what}. In all, {len(got)} can be read")
        p.expect(67, clean and rc == 0 or count == 3, what)
        if clean:
            fill(c, "/f", 1, 100)
            c.kill(c.servers)
            for node in c.servers:
                del node.args[-2:]
            c.start()
            clean, got = until(c.clean, 60), read(c, "/f")
            p.expect(98, clean and got == (0, [*range(20), 0]), f"{case}, and the logs then move back. cat gives {got}")
        c.discard()


@probe
def refused_first_record(p):
    c = Cluster(p, 3, 1)
    for size in (c.chunk_size // 4 + 1, (1 << 20) + 1):
        rc = c.cli("append", f"/{size}", "--format", "raw", stdin=b"x" * size).rc
        status = c.http("POST", f"/v1/files/{size}.posted?oversized=refuse", b"x" * size).status
        left = [entry["path"] for entry in c.json("ls", "/") if str(size) in entry["path"]]
        p.expect(126, (rc, status, left) == (1, 413, []), f"first records of {size} bytes get {rc} and {status}, and leave {left}")
