"""Readers and consumers of a directory whose files come and go, and dead letters."""
import itertools
import random
import signal
import time

from cluster import Cluster, spawn, until
from features import PATHS, Storm, consume, keys
from load import Appender, name_of, parse
from outages import is_complete
from probes import fill, probe
from servers import steady_writers

PASSING = (3, 4, 5)


class Resumed:
    """One reader that is run again and again from a cursor."""

    def __init__(self, c, cursor):
        self.c, self.args, self.got, self.errors = c, ("/d", "--cursor", cursor, "--format", "json"), [], []
        self.cat()

    def note(self, rc, out, err):
        self.got += keys(parse(out))
        if rc not in (0, *PASSING):
            self.errors.append(f"exit {rc}: {err}")
        return rc

    def cat(self, *args):
        return self.note(*self.c.cli("cat", *self.args, *args)[:3])

    def follow(self, seconds):
        with self.c.popen("tail", "-f", *self.args) as tail:
            spawn(lambda: (time.sleep(seconds), tail.terminate()))
            out, err = tail.communicate(timeout=seconds + 120)
        self.note(0 if tail.returncode == -signal.SIGTERM and not out else tail.returncode, out, err[-300:])


@probe
def directory_readers(p):
    """Files are made in /d, and every second one is moved away at once, often between two looks of a reader."""
    storm, rng, count = Storm(p), random.Random(p.seed), itertools.count()
    c, stayed, moved = storm.c, [], []
    c.must("mkdir", "/archive")
    batch, follower, out = Resumed(c, "batch"), Resumed(c, "follower"), consume(p, c, "/d", promise=216)

    def rotate():
        writer = Appender(c, f"/d/new{(n := next(count))}").send(300, 5)
        assert writer.close() == 0, "a writer of a new file failed"
        if n % 2:
            assert until(lambda: c.cli("mv", writer.path, f"/archive/{n}").rc == 0 or c.cli("stat", f"/archive/{n}").rc == 0, 90)
        (moved if n % 2 else stayed).append(writer)
    steps = (rotate, batch.cat, lambda: follower.follow(rng.uniform(2, 9)),
             lambda: consume(p, c, "/d", "--follow", seconds=rng.uniform(2, 9), promise=216))
    storm.run(*[lambda path, step=step: path == PATHS[0] and step() for step in steps])
    stayed += [writer for writers in storm.writers.values() for writer in writers]
    names = {writer.name for writer in moved}
    for name, reader in (("`cat --cursor`", batch), ("`tail -f --cursor`", follower)):
        p.expect(213, reader.cat() == 0 and not reader.errors, f"{name} of a directory failed: {reader.errors[:2]}")
        for promise, writers in ((213, stayed), (214, moved)):
            got = [key for key in reader.got if (key[0] in names) == (writers is moved)]
            what = f"{name} gives {len(got)} records, {len(set(got))} distinct, of {sum(len(writer.acked) for writer in writers)}"
            p.expect(promise, writers and is_complete(got, writers), what)
    for path, writers in (("/d", stayed), ("/*/[0-9]*", moved), ("/d/wid?", storm.writers[PATHS[1]])):
        p.expect(213, is_complete(keys(parse(c.must("cat", path, "--format", "json"))), writers), f"`cat {path}` has a gap or a repeat")
    consume(p, c, "/d", promise=216)
    got = list(dict.fromkeys(key for file in sorted(out.iterdir()) for key in keys(parse(file.read_bytes()))))
    p.expect(216, is_complete(got, stayed + moved), f"a directory's consumer has {len(got)} records, and the reader {len(batch.got)}")


@probe
def removed_files(p):
    """A file comes and goes while its readers aren't running, and then the cluster has a fault."""
    c, count = Cluster(p, 6, 3), itertools.count()
    c.must("append", "/d/busy")
    reader = Resumed(c, "cursor")

    def job(*args):
        return c.cli("consume", "job", "/d", *args, "--", "cat")

    def wipe_the_leader():
        c.kill([leader := c.leader()])
        leader.wipe()

    def replace(path):
        c.must("append", "/empty")
        c.must("mv", "/empty", path)
    removals = {"removed": lambda path: c.must("rm", path), "purged": lambda path: c.must("rm", "--purge", path, "--yes"), "replaced": replace}
    with steady_writers(c, ["/d/busy"] * 2) as writers:
        for (how, remove), fault in itertools.product(removals.items(), (wipe_the_leader, c.kill)):
            assert job().rc == 0 and reader.cat() == 0, reader.errors
            writer, case = fill(c, f"/d/{next(count)}", 5, 300), f"a file is {how}, and then comes `{fault.__name__}`"
            remove(writer.path)
            fault()
            c.heal()
            assert until(c.whole, 90)
            for attempt in (1, 2):
                p.expect(215, (rc := reader.cat()) == 1, f"{case}. Read {attempt} from an older cursor exits {rc}")
                p.expect(216, (r := job()).rc == 1, f"{case}. Run {attempt} of its consumer exits {r.rc}: {r.err}")
            if how == "removed":
                c.must("undelete", writer.path)
                p.expect(215, reader.cat() == 0 and writer.acked <= set(reader.got), f"{case}. Undeleted, it isn't read: {reader.errors[-1:]}")
                p.expect(216, (r := job()).rc == 0 and writer.record(4) in r.out, f"{case}. Undeleted, it isn't consumed: {r.err}")
            else:
                p.expect(215, reader.cat("--allow-gaps") == 0 and reader.cat() == 0, f"{case}. --allow-gaps doesn't pass it")
                p.expect(216, job("--allow-gaps").rc == 0 and job().rc == 0, f"{case}. --allow-gaps doesn't take its consumer past it")
    reader.cat()
    got = [key for key in reader.got if key[0] in {writer.name for writer in writers}]
    p.expect(213, is_complete(got, writers), "a reader that stopped at removals has a gap or a repeat in the file that stayed")


@probe
def dead_letters(p):
    """The command fails for each record whose number ends in 113. The narrow file has one worker, and the wide one a pool."""
    storm, rng = Storm(p), random.Random(p.seed)
    c = storm.c

    def work(path, seconds=None):
        (out := c.root / path[1:]).mkdir(parents=True, exist_ok=True)
        script = rf"cat > {out}.$$ && ! LC_ALL=C grep -aq '^<[wt][0-9]*\.[0-9]*113\.' {out}.$$ && mv {out}.$$ {out}/$(date +%s%N)"
        args = ["--shared"] * (path == PATHS[1]) + ["--follow"] * bool(seconds) + ["--dead-letter", f"/dead{path}", "--batch", 100]
        r = c.cli("consume", "job", path, *args, "--", "sh", "-c", script, limit=seconds or 240)
        p.expect(217, r.rc in (("hang", *PASSING) if seconds else (0,)), f"consume {path} exits {r.rc}: {r.err}")
        return out
    storm.run(lambda path: work(path, rng.uniform(3, 12)))
    for path in PATHS:
        done = {name_of(line) for file in work(path).iterdir() for line in file.read_bytes().split(b"\n")[:-1]}
        dead, acked = set(keys(parse(c.cli("cat", f"/dead{path}", "--format", "json").out))), storm.acked(path)
        bad = {key for key in acked if key[1] % 1000 == 113}
        p.expect(217, bad and dead == bad, f"the dead letters of {path} are {sorted(dead)[:9]}, and should be {sorted(bad)[:9]}")
        p.expect(217, done == acked - bad, f"what was done in {path} differs from its good records in {list(done ^ (acked - bad))[:4]}")
