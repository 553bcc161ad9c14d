"""Both sides of each limit that is proven. Beyond one, a miss is reported by `limit`. On its near side, the promise must hold."""
import json
import os
import shlex
import signal
import time
from typing import Any

from cluster import Cluster, Node, until
from drills import LOUD, one_by_one, read
from load import Follower
from probes import fill, probe
from sequels import files_with, overwrite

KNOWN_AFTER = 8  # Seconds. The documents say that an image is known for one once it is about 3 s old.
TWENTY = list(range(20))


def stop_with_unreported_records(c, age):
    """Appends ten records, images their disks, waits, and appends ten of which no coordinator hears. Then everything stops."""
    appender = one_by_one(c, "/f", 10)
    lease = c.holders("/f")
    if not age:
        c.coordinators[0].tell(signal.SIGSTOP)
    images = {node: node.image() for node in lease}
    time.sleep(age)
    c.coordinators[0].tell(signal.SIGSTOP)
    assert all(appender.send(1000).wait(8) for _ in range(10))
    appender.process.kill()
    c.kill()
    return appender, lease, images


def copy_late_records(p: Any, c: Cluster, case: str) -> set[int]:
    """Waits for the alarms about late records, and does what they say. Returns the sequence numbers that were copied."""
    def alarms() -> list[str]:
        return [it for it in c.json("status").get("alarms", []) if "`tallyfs inspect " in it]

    p.expect(137, until(alarms, 60, 1) and c.cli("status").rc == 3, f"{case}. After 60 s, {c.cli('status').out[-600:]}")
    copied = set()
    while found := until(alarms, 5, 1):
        inspect, append = (shlex.split(part)[1:] for part in found[0].split("`")[1].split(" | "))
        c.must(*append, stdin=c.must(*inspect))
        copied |= set(read(c, append[1])[1])
        os.remove(inspect[1])
        assert until(lambda: found[0] not in alarms(), 60), "an alarm outlasts its file"
    return copied


def expect_late_records(p, c, case, appender, bring_back):
    """The file ends after ten of its twenty records. Readers pass that place, and then a disk returns with the rest."""
    fill(c, "/f", 1, 100)
    follower = Follower(c, "/f")
    assert read(c, "/f", "--cursor", "k") == (0, [*range(10), 0]) and follower.wait(11, 30) is None
    bring_back()

    copied = copy_late_records(p, c, case)
    p.expect(137, copied == set(range(10, 20)), f"{case}. The alarms' commands copy {copied}")
    p.expect(137, (got := read(c, "/f")) == (1, [*range(10)]), f"{case}. A new reader gets {got}")
    p.expect(137, (got := read(c, "/f", "--allow-gaps")) == (0, [*range(10), 0]), f"{case}. With `--allow-gaps`, cat gives {got}")
    status = c.http("GET", "/v1/files/f?cursor=" + (c.root / "k").read_text().strip()).status
    p.expect(59, status == 410, f"{case}. A cursor that had passed them gets {status}")
    for flags in ([], [], ["--allow-repeats"]):
        got = read(c, "/f", "--cursor", "k", *flags)
        p.expect(29, got == (1, []), f"{case}. With {flags}, a cursor that had passed them gives {got}")
    for flags in (["--allow-gaps"], []):
        got = read(c, "/f", "--cursor", "k", *flags)
        p.expect(29, got == (0, []), f"{case}. With {flags}, that cursor then gives {got}")
    healthy = until(lambda: c.clean() and c.cli("status").rc == 0, 60)
    p.expect(67, healthy, f"{case}. 60 s after the records were copied, {c.cli('status').out[-600:]}")
    rc = follower.wait(21, 120)
    p.expect(28, rc == 1 and "--allow-gaps" in follower.stderr.read_text(), f"{case}. After 120 s, a follower has {follower.got}: {rc}")
    follower.process.kill()


@probe
def returning_disk(p):
    """A chunk is sealed from an old image while two of its disks are away, and they return with acknowledged records."""
    c = Cluster(p, 3, 1)
    appender, (*away, third), images = stop_with_unreported_records(c, 0)
    third.restore(images[third])
    bring_back = seal_without(c, away)
    if (got := read(c, "/f")) != (0, list(range(10))):
        return p.unchecked(70, f"the chunk was to be sealed after ten records, but cat gives {got}")
    expect_late_records(p, c, "two disks return with ten acknowledged records that their seal lacks", appender, bring_back)


def seal_without(c, away):
    """Starts the cluster with empty disks in those servers. Returns a function that gives them their own again."""
    disks = {node: node.image() for node in away}
    for node in away:
        node.wipe()
    c.start()
    until(c.clean, 30)

    def bring_back():
        c.kill(away)
        for node, disk in disks.items():
            node.restore(disk)
        c.start()
    return bring_back


@probe
def returning_unacknowledged(p):
    """As `returning_disk`, but the one late record was never acknowledged. That is an alarm too, but stops no reader."""
    c = Cluster(p, 3, 1)
    appender, (*away, third) = one_by_one(c, "/f", 10), c.holders("/f")
    c.coordinators[0].tell(signal.SIGSTOP)
    third.tell(signal.SIGSTOP)
    until(third.is_still, 1, 0.002)
    appender.send(1000)
    assert until(lambda: away[0].holding([appender.head(10)]), 5, 0.01)
    appender.process.kill()
    c.kill()
    bring_back = seal_without(c, away)
    if (got := read(c, "/f", "--cursor", "k")) != (0, list(range(10))):
        return p.unchecked(70, f"the chunk was to be sealed after ten records, but cat gives {got}")
    bring_back()
    case = "two disks return with a record that was never acknowledged"
    p.expect(137, (copied := copy_late_records(p, c, case)) == {10}, f"{case}. The alarms' commands copy {copied}")
    is_healthy = until(lambda: c.cli("status").rc == c.cli("fsck").rc == 0, 60)
    p.expect(17, is_healthy, f"{case}, and the cluster stays unhealthy after that was copied")
    (rc, got), resumed = read(c, "/f"), read(c, "/f", "--cursor", "k")
    agree = (rc, got) == (0, TWENTY[:10]) and resumed == (0, [])
    p.expect(8, agree, f"{case}. A new reader gets {rc, got}, and one that had the first ten gets {resumed}")


def two_images(p, age, timeout=()):
    c = Cluster(p, 6, 1, coordinator_args=timeout)
    appender, (*imaged, third), images = stop_with_unreported_records(c, age)
    for node in imaged:
        node.restore(images[node])
    c.start([node for node in c.nodes if node is not third])
    until(lambda: read(c, "/f")[0] == 0, 50, 1)
    rc, got = read(c, "/f")
    case = f"two disks go back to images that are {age} s old while the third is away"
    p.expect(26, rc in LOUD, f"{case}. cat exits {rc} with {len(got)} of 20 acknowledged records")
    verified = read(c, "/f", "--allow-repeats")[1]
    what = f"{case}. Of the ten records that they have, cat gives {got}, and with `--allow-repeats` {verified}"
    may_stop_early = rc in LOUD and not age  # Only then has no heartbeat reported them all.
    p.expect(2, verified == TWENTY[:10] and got == verified[:len(got) if may_stop_early else 10], what)
    if rc == 0:
        return expect_late_records(p, c, f"{case}, and then it returns with ten more records", appender, c.start)
    c.start()
    p.expect(67, until(c.clean, 60), f"{case}. The cluster isn't clean 60 s after it returns")
    p.expect(2, (got := read(c, "/f")) == (0, TWENTY), f"{case}. After it returns, cat gives {got}")


@probe
def two_new_images(p):
    """If two disks go back to images from their last seconds while the third is away, readers get an error until it returns."""
    two_images(p, 0)


@probe
def two_images_with_timeout(p):
    """With `--third-disk-timeout`, fresh images hide records until the third disk returns. Older ones still don't."""
    for age in (0, KNOWN_AFTER):
        two_images(p, age, ["--third-disk-timeout", "15s"])


@probe
def two_old_images(p):
    two_images(p, KNOWN_AFTER)


def three_losses(p, age):
    for case in ("two disks are wiped, and the third is an image", "one log is erased from a record on, and two disks are images"):
        c = Cluster(p, 3, 1)
        appender, (*two, third), images = stop_with_unreported_records(c, age)
        for node in two:
            node.wipe() if "wiped" in case else node.restore(images[node])
        if "wiped" in case:
            third.restore(images[third])
        else:
            (path, at), = files_with(third, appender.head(10), "log")
            overwrite(path, at // 4096 * 4096, bytes(path.stat().st_size - at // 4096 * 4096))
        c.start()
        until(c.whole, 30)
        (rc, got), status = read(c, "/f"), c.cli("status").rc
        what = f"{case}, {age} s old: cat exits {rc} with {len(got)} of 20 acknowledged records, and status {status}"
        judge = p.expect if age else p.limit
        judge(26, rc in LOUD or got == TWENTY, what)
        judge(70, status == 3 or got == TWENTY, what)
        p.expect(26, rc in LOUD or got[:10] == TWENTY[:10], what)
        c.discard()


@probe
def three_new_losses(p):
    """After three losses there is an alarm, unless the images are about as new as the lease."""
    three_losses(p, 0)


@probe
def three_old_losses(p):
    three_losses(p, KNOWN_AFTER)


def lose_a_grant(p, witnesses):
    """Three of six servers see a file's only lease. The coordinators go back to before it, and that many of the three are up."""
    c = Cluster(p, 6, 3)
    seeing, blind = c.servers[:3], c.servers[3:]
    c.must("append", "/f")
    c.kill(blind)
    assert until(lambda: c.json("status").get("servers_up") == 3, 30)
    images = {node: node.image() for node in c.coordinators}
    fill(c, "/f", 1, 100)
    c.kill()
    for node, image in images.items():
        node.restore(image)
    c.start(seeing[:witnesses] + blind + c.coordinators)
    time.sleep(15)
    rc, got = read(c, "/f")
    case = f"the coordinators go back to before a lease, and {witnesses} of the servers that witnessed it are up"
    p.expect(26, rc in LOUD or got == [0], f"{case}. cat exits {rc} with {len(got)} of 1")

    def alarmed():
        return "lost history" in str(c.json("status").get("alarms"))

    def waiting():
        return "can't tell whether they have their newest data" in " ".join(c.json("status").get("alarms", []))
    p.expect(75, until(alarmed if witnesses else waiting, 15), f"{case}. There is no alarm")
    c.start(seeing[:1])
    p.expect(75, until(alarmed, 30), f"{case}. There is no alarm 30 s after one has started")
    p.expect(26, (got := read(c, "/f"))[0] in LOUD, f"{case}. After one has started, cat gives {got}")


@probe
def no_witness(p):
    """With no witness running, a reader gets every record or an error, and `status` says what the leader waits for."""
    lose_a_grant(p, 0)


@probe
def one_witness(p):
    lose_a_grant(p, 1)


@probe
def epochs(p):
    """A shipper restarts its numbering, and sends an equal batch. Without an epoch, nothing tells that from a retry."""
    c = Cluster(p, 4, 3)
    other = Node(c, "g2", "gateway")

    def post(path, epoch, sequence=0, node=None):
        headers = {"Tallyfs-Producer": path, "Tallyfs-Epoch": epoch and str(epoch), "Tallyfs-Sequence": str(sequence)}
        return c.http("POST", f"/v1/files/{path}", b"paid", headers, node=node)

    def count(path):
        return len(c.must("cat", f"/{path}").split())
    statuses = [post("bare", None).status for _ in range(2)]
    what = f"two runs of a shipper with no epoch send equal first batches, and get {statuses}."
    p.expect(55, statuses == [400, 400], what)
    given = []
    for fault in (lambda: None, c.gateway.stop, lambda: c.leader().stop(), lambda: c.kill([*c.nodes, other])):
        reply = c.http("POST", "/v1/producers/f", b"")
        p.expect(55, reply.status == 200, f"a request for an epoch gets {reply.status}: {reply.body[:200]}")
        if reply.status != 200:
            return
        epoch = json.loads(reply.body)["epoch"]
        first = post("f", epoch)
        fault()
        c.start([*c.nodes, other])
        assert until(lambda: c.whole() and c.http("GET", "/health", node=other).status == 200, 60)
        again, fenced = post("f", epoch, node=other), [post("f", old, 1).status for old in given]
        p.expect(55, epoch > max(given, default=0), f"epoch {epoch} is given after {given}")
        given.append(epoch)
        p.expect(58, (first.status, again.status, first.body) == (200, 200, again.body), f"{first[:2]} is retried: {again[:2]}")
        p.expect(56, set(fenced) <= {409}, f"new batches under older epochs get {fenced}")
        p.expect(56, (status := post("f", epoch + 10**6).status) == 410, f"an epoch that was never given gets {status}")
        p.expect(55, count("f") == len(given), f"{len(given)} epochs each sent an equal batch, and the file has {count('f')}")
