"""Probes of the Python package, which must be installed from the same commit as the binary."""
import collections
import concurrent.futures
import json
import pathlib
import pickle
import random
import signal
import subprocess
import sys
import time
import warnings

import pyarrow
import tallyfs
from cluster import Cluster, spawn, until
from drills import read
from features import PATHS, Storm
from load import name_of, payload
from outages import is_complete, records
from probes import probe

PASSING = (tallyfs.Unhealthy, tallyfs.Unreachable)
warnings.simplefilter("ignore", tallyfs.WideFileWarning)


def by_writer(got):
    seqs = collections.defaultdict(list)
    for name, seq in got:
        seqs[name].append(seq)
    return seqs


def is_sound(got, due):
    """It has all that is due, and each writer's records from the first, whole, once and in order."""
    return due <= set(got) and all(name and seqs == list(range(len(seqs))) for name, seqs in by_writer(got).items())


def program(c, name, *args, **options):
    """Starts one of the functions of programs.py."""
    argv = [sys.executable, "-B", pathlib.Path(__file__).with_name("programs.py"), name, c.addrs, *map(str, args)]
    with open(c.out / f"{name}.log", "a") as log:
        return subprocess.Popen(argv, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=log, cwd=c.root, **options)


@probe
def python_readers(p):
    storm = Storm(p)
    fs, finished = tallyfs.connect(storm.c.addrs), collections.Counter()
    cursors = {(how, path): fs.read(path).cursor for path in PATHS for how in ("read", "scan")}
    resumed, followed = collections.defaultdict(list), collections.defaultdict(list)

    def names(reader):
        return [name_of(record.data) for record in reader]

    def rows(scan):
        return list(map(name_of, pyarrow.table(scan)["data"].to_pylist()))

    def by_splits(path, **options):
        splits = pickle.loads(pickle.dumps(fs.splits(path, 1, **options)))
        finished["most splits"] = max(finished["most splits"], len(splits))
        return sum(reversed([names(fs.read(split)) for split in reversed(splits)]), [])
    ways = {"splits": (34, by_splits), "splits by number": (34, lambda path: by_splits(path, number_order=True)),
            "a reader": (64, lambda path: names(fs.read(path))), "a scan": (64, lambda path: rows(fs.scan(path)))}

    def read_all(path, excused=(*PASSING, pyarrow.ArrowException, OSError)):
        for how, (promise, function) in ways.items():
            due = storm.acked(path)
            try:
                got = function(path)
            except excused as error:
                p.log("raised", how=how, error=repr(error))
                continue
            finished[how] += 1
            what = f"{how} of {path} gave {len(got)} records, {len(set(got))} distinct, and lacked {len(due - set(got))}"
            p.expect(promise, is_sound(got, due), what)

    def resume(path):
        try:
            for record in (reader := fs.read(path, cursor=cursors["read", path])):
                resumed["read", path].append(name_of(record.data))
                cursors["read", path] = reader.cursor
            resumed["scan", path] += rows(scan := fs.scan(path, cursor=cursors["scan", path]))
            cursors["scan", path] = scan.cursor
        except (*PASSING, pyarrow.ArrowException, OSError) as error:
            p.log("raised", how="a cursor", error=repr(error))

    def follow(path):
        for record in fs.read(path, follow=True):
            followed[path].append(name_of(record.data))
    for path in PATHS:
        spawn(follow, path)
    storm.run(read_all, resume)
    for path, writers in storm.writers.items():
        read_all(path, ())
        resume(path)
        until(lambda path=path: len(followed[path]) >= len(storm.acked(path)), 30)
        for how, got in (("cursors", resumed["read", path]), ("scans", resumed["scan", path]), ("a follower", followed[path])):
            p.expect(64, is_complete(got, writers), f"{how} gave {len(got)} records of the {len(storm.acked(path))} of {path}")
    if min(finished[how] for how in ways) < 8 or finished["most splits"] < 4:
        p.unchecked(34, f"too few reads finished: {finished}")


@probe
def python_appenders(p):
    """Two threads share each appender while nodes fail."""
    storm, told = Storm(p), collections.defaultdict(dict)
    fs = tallyfs.connect(storm.c.addrs)
    appenders = {path: fs.appender(path) for path in PATHS}

    def writing(name, by_flush):
        sent = collections.Counter()

        def step(path):
            batch = [payload(name, sent[path] + n, size) for n, size in enumerate([40, 300, 300, 9000, 40])]
            sent[path] += len(batch)
            acks = list(map(appenders[path].append, batch))
            if by_flush:
                appenders[path].flush()
                p.expect(63, all(ack.done() for ack in acks), "`flush` returned before each record had its outcome")
            told[path].update({data: ack.result() for data, ack in zip(batch, acks, strict=True)})
        return step
    storm.run(writing("wthread", True), writing("tthread", False))
    for path in PATHS:
        rc, got = records(storm.c, path)
        p.expect(65, rc == 0 and is_sound(got, set(map(name_of, told[path]))), f"threads' records of {path} have a gap or a repeat")
        wrong = [offset for data, offset in told[path].items() if fs.read_at(path, offset).data != data]
        p.expect(63, not wrong, f"{len(wrong)} of {len(told[path])} results aren't their records' offsets in {path}")


def outcome(function, *args):
    """The name of what it raised, or None."""
    try:
        function(*args)
    except (tallyfs.Error, TimeoutError) as error:
        return type(error).__name__


@probe
def python_failures(p):
    c = Cluster(p, 3, 1)
    fs = tallyfs.connect(c.addrs, timeout=4)
    appender = fs.appender("/f")
    appender.append(payload("w", 0, 100)).result()
    leaving = program(c, "leave_unflushed", "/lost")
    leaving.stdout.readline()
    c.servers[0].tell(signal.SIGSTOP)
    until(c.servers[0].is_still, 1, 0.002)
    acks = [appender.append(payload("w", seq, 100)) for seq in (1, 2, 3)]
    got = [outcome(acks[0].result, 0.1), *(outcome(ack.result) for ack in acks)]
    p.expect(63, got[0] == "TimeoutError" and set(got[1:]) <= {"Refused", "Unknown"}, f"on two servers, results raise {got}")
    ends = [outcome(appender.append, b"after"), outcome(appender.flush), outcome(appender.__exit__, None, None, None)]
    p.expect(63, ends[0] == "AppenderFailed" and all(ends), f"after a failure, `append`, `flush` and `with` raise {ends}")
    leaving.communicate(b"\n", 60)
    p.expect(123, leaving.returncode == 1, f"a program whose queued records failed exits {leaving.returncode}")
    refused = outcome(lambda: fs.appender("/g").append(payload("w", 0, 100)).result())
    c.heal()
    assert until(c.whole, 60)
    rc, stored = read(c, "/f")
    is_true = rc == 0 and stored == list(range(len(stored))) and 0 < len(stored) <= 1 + got.count("Unknown")
    p.expect(63, is_true and (refused == "Unknown" or not read(c, "/g")[1]), f"after {got} and {refused}, cat gives {rc, stored}")
    leaving = program(c, "leave_unflushed", "/kept")
    leaving.communicate(b"\n", 60)
    rc, stored = read(c, "/kept")
    what = f"a program exits {leaving.returncode} with 2,000 records queued, and {len(stored)} are stored"
    p.expect(123, leaving.returncode == 0 and stored == list(range(2000)), what)


@probe
def stuck_file(p):
    """One file's appender is full, since its servers are paused. The same client's other files must go on."""
    c = Cluster(p, 9, 1)
    fs = tallyfs.connect(c.addrs)
    stuck = fs.appender("/stuck")
    stuck.append(payload("w", 0, 100)).result()
    for node in (nodes := c.holders("/stuck")):
        c.cut([node], [c])
    other = next(appender for n in range(99) if outcome((appender := fs.appender(f"/f{n}")).append(b"x").result, 1) is None)
    c.coordinators[0].tell(signal.SIGSTOP)  # So the stuck file's lease can't be moved.
    thread = spawn(stuck.extend, [payload("w", seq, 200_000) for seq in range(1, 200)])
    time.sleep(1)
    raised = [outcome(other.append(b"x").result, 2) for _ in range(3)]
    if not thread.is_alive():
        p.unchecked(24, f"40 MB didn't fill an appender that can't reach {[node.name for node in nodes]}")
    p.expect(24, not any(raised), f"beside a full appender, another file's appends raise {raised}")
    c.heal()
    thread.join()
    stuck.flush()
    rc, got = read(c, "/stuck")
    p.expect(24, (rc, got) == (0, list(range(200))), f"after a flush of 200 records with no acks, cat exits {rc} with {len(got)}")


def primaries_fail(c, path, process):
    """Pauses and kills the file's primary, and then tells the program to end. Returns the JSON that it prints."""
    for number in (signal.SIGSTOP, signal.SIGKILL, signal.SIGSTOP):
        time.sleep(2)
        primary = c.holders(path)[0]
        primary.stop() if number == signal.SIGKILL else primary.tell(number)
        time.sleep(2)
        c.heal()
    return json.loads(process.communicate(b"\n", 120)[0])


@probe
def python_interrupts(p):
    c = Cluster(p, 6, 1, chunk="8MiB")
    process = program(c, "be_interrupted", "/f", p.seed)
    process.stdout.readline()
    said = primaries_fail(c, "/f", process)
    if min(said["interrupted"].values()) < 20:
        p.unchecked(65, f"too few calls were interrupted: {said['interrupted']}")
    rc, got = read(c, "/f")
    what = f"of {said['sent']} records, those whose `append` was interrupted were sent again. cat exits {rc} with {len(got)}"
    p.expect(65, (rc, got) == (0, list(range(said["sent"]))), what)
    p.expect(65, said["read"] == got, f"a reader that was interrupted gave {len(said['read'])} of {len(got)} records")
    p.log("interrupts", **said["interrupted"])


@probe
def python_forks(p):
    c = Cluster(p, 6, 1)
    process = program(c, "fork_often", "/f")
    process.stdout.readline()
    said = primaries_fail(c, "/f", process)
    rc, got = records(c, "/f")
    due = {name: list(range(count)) for name, count in said["sent"].items()}
    p.expect(66, set(said["exits"]) == {0}, f"forked children exit {said['exits']}, where 7 means that a reader or an ack worked")
    p.expect(66, rc == 0 and by_writer(got) == due, f"{len(due)} processes sent {sum(said['sent'].values())}, and cat has {len(got)}")
    p.expect(66, said["read"] == len(got), f"the parent's reader gave {said['read']} of {len(got)} records")


@probe
def many_writers(p):
    """3,000 writers of 30 clients share 300 files, a few of which have most of them. A rack dies, and then the leader."""
    c, rng = Cluster(p, 9, 3, chunk="4MiB"), random.Random(p.seed)
    clients = [tallyfs.connect(c.addrs) for _ in range(30)]
    paths = [f"/q/{n}" for n in [*range(300), *rng.choices(range(300), [1 / (n + 1) for n in range(300)], k=2700)]]
    with concurrent.futures.ThreadPoolExecutor(16) as pool:
        appenders = list(pool.map(lambda n: clients[n % 30].appender(paths[n]), range(3000)))
    faults = {2: lambda: c.kill(c.servers[::3]), 4: lambda: c.kill([c.leader()]), 6: c.heal,
              8: lambda: c.holders("/q/0")[0].tell(signal.SIGSTOP), 10: c.heal}
    for seq in range(12):
        for n, appender in enumerate(appenders):
            appender.append(payload(f"w{n}", seq, 256_000 if rng.random() < 0.002 else 1000))
            if n == 1500 and seq in faults:
                faults[seq]()
        time.sleep(1)
    raised = collections.Counter(outcome(appender.close) for appender in appenders)
    p.expect(127, set(raised) == {None}, f"3,000 writers end with {raised}")
    assert until(c.whole, 90)
    got = by_writer(((path, name), seq) for path in set(paths) for name, seq in (name_of(r.data) for r in clients[0].read(path)))
    due = {(path, f"w{n}"): list(range(12)) for n, path in enumerate(paths)}
    p.expect(127, got == due, f"3,000 writers sent 36,000 records, and their files have {sum(map(len, got.values()))}, or others")
