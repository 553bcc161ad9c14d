"""The load. Every client writes what it sent and what it got into the history, and judges nothing."""

import base64
import hashlib
import http.client
import itertools
import json
import random
import re
import signal
import subprocess
import threading
import time
from subprocess import DEVNULL, PIPE

from judge import is_compressible

FILES = ["/q/hot", "/q/warm", "/q/cold"]
MAX_RECORD = 256 * 1024
now = time.monotonic


def noise(seed, size):
    """Bytes that can't be compressed, with no line break among them."""
    return hashlib.shake_128(seed).digest(size).replace(b"\n", b"n").replace(b"\r", b"r")


def payload(name, size):
    """A record that names itself, so that any copy of it can be verified alone."""
    head = f"{name} {size} ".encode()
    if not is_compressible(name):
        return head + noise(head, size - len(head))
    return head + hashlib.shake_128(head).hexdigest(size // 2).encode()[:size - len(head)]


def parse(line):
    """A line of `--format json` as [offset, name, size, kind]. The name is None unless the bytes are right."""
    frame = json.loads(line)
    data = base64.b64decode(frame.get("data") or "")
    try:
        name, size, _ = data.decode("latin-1").split(" ", 2)
        name = name if len(data) == int(size) and data == payload(name, len(data)) else None
    except ValueError:
        name = None
    return [frame["offset"], name, len(data), frame.get("kind", "record")]


def parse_all(output):
    return [parse(line) for line in output.splitlines(keepends=True) if line.endswith(b"\n")]


def spawn(target, *args):
    thread = threading.Thread(target=target, args=args, daemon=True)
    thread.start()
    return thread


class Load:
    def __init__(self, cluster, history, seed, writers):
        self.cluster, self.history, self.seed, self.writers = cluster, history, seed, writers
        self.stopping, self.stopping_tails = threading.Event(), threading.Event()
        self.newest = dict.fromkeys(FILES, 0)
        self.ids = itertools.count()
        self.clients, self.tails = [], []

    def note(self, kind, **fields):
        self.history.append({"type": kind, "time": now(), **fields})

    def start(self):
        for path in FILES:
            self.post(path, f"first{next(self.ids)}", [64])
        jobs = [(self.appender, path) for path in [FILES[0]] * self.writers + [FILES[1]] * 3 + [FILES[2]]]
        jobs += [(client, path) for client in (self.shipper, self.reader) for path in FILES + FILES[:1]]
        jobs += [(self.renamer, "/ns")] * 2
        self.clients = [spawn(self.repeat, job, path, f"{self.seed}/{i}") for i, (job, path) in enumerate(jobs)]
        self.tails = [spawn(self.tail, path, None) for path in FILES]
        self.tails += [spawn(self.tail, FILES[0], signal.SIGTERM), spawn(self.tail, FILES[1], signal.SIGKILL)]
        self.tails += [spawn(self.http_tail, FILES[0])]

    def stop(self):
        for event, threads, grace in ((self.stopping, self.clients, 8), (self.stopping_tails, self.tails, 0)):
            event.set()
            deadline = now() + 120
            for thread in threads:
                thread.join(max(0, deadline - now()))
                if thread.is_alive():
                    self.note("stuck", why="a client never finished")
            time.sleep(grace)

    def repeat(self, job, path, seed):
        rng = random.Random(seed)
        while not self.stopping.wait(rng.uniform(0.05, 0.4)):
            job(path, rng)

    @staticmethod
    def size(rng):
        draw = rng.random()
        return MAX_RECORD if draw < 0.001 else rng.randint(40, 100_000 if draw < 0.01 else 600)

    def acked(self, path, name, offset):
        self.note("ack", name=name, offset=offset)
        self.newest[path] = max(self.newest[path], offset)

    def appender(self, path, rng):
        """One `append --acks`. Some are impatient, so that refusals and unknown outcomes happen."""
        writer, sent = f"w{next(self.ids)}", 0
        argv = self.cluster.argv("append", path, "--acks", "--timeout", rng.choice(["2s", "60s", "60s"]))
        process = subprocess.Popen(argv, stdin=PIPE, stdout=PIPE, stderr=PIPE)

        def collect():
            for ack in map(json.loads, process.stdout):
                self.acked(path, f"{writer}.{ack['index']}", ack["offset"])

        collector, end = spawn(collect), now() + rng.uniform(3, 40)
        try:
            with process.stdin:
                while now() < end and not self.stopping.wait(rng.uniform(0, self.writers / 80)):
                    for _ in range(rng.randint(1, 5)):
                        name, sent = f"{writer}.{sent}", sent + 1
                        self.note("send", path=path, name=name)
                        process.stdin.write(payload(name, self.size(rng)) + b"\n")
                    process.stdin.flush()
        except BrokenPipeError:
            pass
        error = process.stderr.read().decode()
        collector.join()
        self.note("exit", writer=writer, code=process.wait(), sent=sent, error=error[-300:])

    def shipper(self, path, rng):
        self.post(path, f"h{next(self.ids)}", [self.size(rng) for _ in range(rng.randint(1, 12))])

    def post(self, path, batch, sizes):
        names = [f"{batch}.{i}" for i in range(len(sizes))]
        for name in names:
            self.note("send", path=path, name=name)
        connection = http.client.HTTPConnection(self.cluster.gateway.addr, timeout=100)
        try:
            body = b"\n".join(map(payload, names, sizes))
            connection.request("POST", f"/v1/files{path}", body, {"Content-Type": "text/plain"})
            reply = connection.getresponse()
            status, offsets = reply.status, json.loads(reply.read()).get("offsets", [])
        except (OSError, http.client.HTTPException):
            status, offsets = None, []
        finally:
            connection.close()
        for name, offset in zip(names, offsets):
            self.acked(path, name, offset)
        self.note("post", writer=batch, status=status, sent=len(names))

    def get(self, path, query, timeout):
        """The body so far, and whether it ended properly."""
        connection, body = http.client.HTTPConnection(self.cluster.gateway.addr, timeout=timeout), bytearray()
        try:
            connection.request("GET", f"/v1/files{path}?format=json&{query}")
            reply = connection.getresponse()
            while reply.status == 200 and (piece := reply.read1()):
                body += piece
            return bytes(body), reply.status == 200
        except (OSError, http.client.HTTPException):
            return bytes(body), False
        finally:
            connection.close()

    def reader(self, path, rng):
        """Reads the newest records, or a range anywhere, by the command line or the gateway."""
        start, stop = max(0, self.newest[path] - rng.choice([0, 5_000, 200_000])), None
        if rng.random() < 0.4:
            start = rng.randint(0, self.newest[path])
            stop = start + rng.randint(1, 2 * self.cluster.chunk_size)
        began, code, error = now(), None, ""
        if rng.random() < 0.3:
            output, complete = self.get(path, f"from={start}" + (f"&to={stop}" if stop else ""), 60)
        else:
            done = self.cluster.run("cat", path, "--format", "json", "--timeout", "5s", "--from", start,
                                    *(["--to", stop] if stop else []))
            output, code, complete = done.stdout, done.returncode, done.returncode == 0
            error = done.stderr.decode()
        self.note("read", path=path, began=began, start=start, stop=stop, complete=complete, code=code, error=error,
                  records=parse_all(output))

    def tail(self, path, interrupt):
        """`tail -f` from the start. With a signal, it is ended every few seconds and resumes from its cursor."""
        records, last = [], False
        cursor = ["--cursor", self.cluster.root / f"cursor-{interrupt}"] if interrupt else []
        argv = self.cluster.argv("tail", "-f", "-n", 10**9, "--format", "json", *cursor, path)
        while not last:
            process = subprocess.Popen(argv, stdout=PIPE, stderr=DEVNULL)
            collector = spawn(lambda: records.extend(parse(line) for line in process.stdout if line.endswith(b"\n")))
            last = self.stopping_tails.wait(3 if interrupt else None)
            if last:
                time.sleep(3)
            if not interrupt and process.poll() is not None:
                self.note("stuck", why=f"tail -f {path} exited with {process.returncode}")
            process.send_signal(interrupt or signal.SIGTERM)
            collector.join()
            process.wait()
        who = f"a tail resumed after {interrupt.name}" if interrupt else "an unbroken tail"
        self.note("tail", path=path, who=who, may_repeat=interrupt == signal.SIGKILL, records=records)

    def http_tail(self, path):
        records, last = [], False
        while not last:
            last = self.stopping_tails.wait(0.2)
            query = f"follow=true&from={records[-1][0] + 1 if records else 0}"
            records += parse_all(self.get(path, query, 4)[0])
        self.note("tail", path=path, who="a tail over HTTP", may_repeat=False, records=records)

    def renamer(self, parent, _rng):
        """Renames, removes and restores a file under its appender, and lists the directory after each step."""
        folder = f"{parent}/{next(self.ids)}"
        with subprocess.Popen(self.cluster.argv("append", f"{folder}/a", "--acks", "--timeout", "5s"),
                              stdin=PIPE, stdout=PIPE, stderr=DEVNULL, bufsize=0) as process:
            def append():
                try:
                    process.stdin.write(b"x\n")
                except BrokenPipeError:
                    return False
                return bool(process.stdout.readline())

            if not append():
                return
            before = ["a"]
            for step, after in ((["mv", f"{folder}/a", f"{folder}/b"], ["b"]), (["rm", f"{folder}/b"], []),
                                (["undelete", f"{folder}/b"], ["b"])):
                done = self.cluster.run(*step, "--timeout", "4s")
                if step[0] == "rm" and done.returncode == 0:
                    self.note("removed", folder=folder, acked_after=append())
                listing = self.cluster.query("ls", folder)
                self.note("name", step=step, code=done.returncode, error=done.stderr.decode()[-300:], before=before,
                          after=after, seen=listing and [entry["name"] for entry in listing])
                if done.returncode:
                    return
                before = after

    def read_back(self):
        """The last word on each file: its records, its frames, and its replicas' files."""
        reads = {path: [self.cluster.run("cat", path, "--format", "json", *more) for more in ([], ["--frames"])]
                 for path in FILES}
        self.cluster.await_drained()
        for path, (records, frames) in reads.items():
            chunks = (self.cluster.query("locate", path) or {"chunks": []})["chunks"]
            # A hand-over may have padded the last chunk since, and the padding goes through the logs.
            self.cluster.await_drained()
            every_frame = parse_all(frames.stdout)
            self.note("final", path=path, code=records.returncode or frames.returncode, error=records.stderr.decode(),
                      chunk_size=self.cluster.chunk_size, records=parse_all(records.stdout),
                      frames=every_frame, splits=self.read_splits(path, every_frame), resealed=self.resealed(chunks),
                      replicas={c["handle"]: self.digests(c) for c in chunks if c["length"]})

    def resealed(self, chunks):
        """The indices at which a leader has logged a second seal or a reopening of the file that has these chunks."""
        files = {chunk["handle"].split("-")[0] for chunk in chunks}
        logs = "".join(node.log.read_text(errors="replace") for node in self.cluster.coordinators)
        handles = re.findall(r"(?:is sealed again|a seal was reopened).*handle=(\d+)-\d+-(\d+)", logs)
        return sorted({int(index) for file, index in handles if file in files})

    def read_splits(self, path, frames):
        """The whole file again, in ranges that begin at duplicates, so that each reader has to look back."""
        duplicates = [offset for offset, _, _, kind in frames if kind == "duplicate"]
        cuts = [0] + duplicates[::len(duplicates) // 40 + 1] + [2**62]
        return [record for start, stop in zip(cuts, cuts[1:]) for record in self.read_split(path, start, stop)]

    def read_split(self, path, start, stop):
        """A range that stops is judged like any read, and is then read again as one that resumes nothing."""
        began, cat = now(), ["cat", path, "--format", "json", "--from", start, "--to", stop]
        done = self.cluster.run(*cat)
        if done.returncode == 1:
            self.note("read", path=path, began=began, start=start, stop=stop, complete=False, code=1,
                      error=done.stderr.decode(), records=parse_all(done.stdout))
            done = self.cluster.run(*cat, "--seek")
        return parse_all(done.stdout)

    def digests(self, chunk):
        """Digests of a chunk's current files, on whichever disks have one: repair may be moving it."""
        found = []
        for server in self.cluster.servers:
            try:
                with server.open_replica(chunk, "rb") as file:
                    data = file.read()
            except FileNotFoundError:
                continue
            found.append(hashlib.sha1(data[:chunk["length"]]).hexdigest())
        return found
