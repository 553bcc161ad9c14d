#!/usr/bin/env python3
"""Scripted checks of the documents' finer claims, each on a cluster of its own. Exits 0 if all held."""

import argparse
import gzip
import http.client
import json
import os
import random
import signal
import socket
import struct
import sys
import tempfile
import time
from contextlib import suppress
from pathlib import Path
from subprocess import PIPE, Popen

from clients import MAX_RECORD, noise
from cluster import Cluster, enter_own_network, wait_until

CHUNK = 1 << 20
LINES = b"".join(b"%06d%s\n" % (n, noise(b"%d" % n, 9994)) for n in range(500))
failures = []


def expect(claim, got, *allowed):
    if got not in allowed:
        failures.append(claim)
        print(f"FAILED {claim}: got {got!r:.300}, expected {allowed!r:.200}", flush=True)


def exits(c, code, *args, stdin=b""):
    done = c.run(*args, stdin=stdin)
    expect(f"exit code of {args!r:.120} ({done.stderr[-200:].decode().strip()})", done.returncode, code)
    return done.stdout


def request(c, method, target, body=None, **headers):
    connection = http.client.HTTPConnection(c.gateway.addr, timeout=60)
    connection.request(method, "/v1/files" + target, body, {k.replace("_", "-"): v for k, v in headers.items()})
    reply = connection.getresponse()
    return reply.status, reply.read()


def appender(c, path):
    """A function that appends one record by one long-lived writer, and says whether it was acknowledged."""
    process = Popen(c.argv("append", path, "--acks"), stdin=PIPE, stdout=PIPE, stderr=PIPE, bufsize=0)

    def append(record):
        with suppress(BrokenPipeError):
            process.stdin.write(record + b"\n")
        return bool(process.stdout.readline())
    return append


def bad_records(c, _rng):
    exits(c, 0, "append", "/max", "--format", "raw", stdin=b"x" * MAX_RECORD)
    exits(c, 1, "append", "/max", "--format", "raw", stdin=b"x" * (MAX_RECORD + 1))
    exits(c, 1, "append", "/max", "--format", "raw")
    expect("only the good record is stored", len(exits(c, 0, "cat", "/max", "--format", "raw")), MAX_RECORD)
    for path, bad, code in (("/empty", b"", 0), ("/long", b"x" * (MAX_RECORD + 1), 1)):
        exits(c, code, "append", path, stdin=b"a\n" + bad + b"\nb\n")
        expect("a blank or overlong line costs only itself", exits(c, 0, "cat", path), b"a\nb\n")
    exits(c, 1, "append", "/json", "--format", "json", stdin=b'{"data":"YQ=="}\n{"data":"!"}\n')
    exits(c, 0, "append", "/copy", "--format", "json", stdin=exits(c, 0, "cat", "/json", "--format", "json"))
    expect("append takes back what cat gives", exits(c, 0, "cat", "/copy"), b"a\n")
    for args in (["cat", "/none"], ["append", "/none", "--no-create"], ["append", "/max/x"], ["cat", "/", "--from", "0"]):
        exits(c, 1, *args, stdin=b"a\n")
    whole = b"a\n" + b"a\nb\n" + b"a\n" + b"a\nb\n" + b"x" * MAX_RECORD + b"\n"
    expect("a directory gives its files in order of path", exits(c, 0, "cat", "/"), whole)
    for args in (["cat", "/a/../b"], ["cat", ""], ["mkdir", "/" + "n" * 70000], ["cat", "/max", "--from", "-1"]):
        exits(c, 2, *args)
    for offset in (10**15, 2**63, 2**64 - 1):
        expect("nothing is beyond the end", exits(c, 0, "cat", "/max", "--from", offset), b"")
    with open("/dev/full", "wb") as full:
        expect("cat fails if its output does", Popen(c.argv("cat", "/json"), stdout=full, stderr=PIPE).wait(), 1)


def closed_acks(c, _rng):
    with tempfile.TemporaryFile() as source:
        source.write(LINES * 10)
        source.seek(0)
        process = Popen(c.argv("append", "/f", "--acks"), stdin=source, stdout=PIPE, stderr=PIPE)
        process.stdout.close()
        if process.wait() == 0:
            expect("append exits 0 only if all is stored", len(exits(c, 0, "cat", "/f")), len(LINES) * 10)


def gateway(c, _rng):
    text, big = {"Content_Type": "text/plain"}, b"x" * (MAX_RECORD + 1)
    packed = {"Content_Encoding": "gzip", **text}
    for status, target, body, headers in (
            (200, "/g", b"a\r\n\nb", text), (422, "/g", b"c\n" + big + b"\nd", text),
            (413, "/g?oversized=refuse", b"no\n" + big, text), (413, "/g", big, {}),
            (200, "/g", gzip.compress(b"e\n") + gzip.compress(b"f\n"), packed),
            (400, "/g", gzip.compress(b"no\n" * 99)[:-5], packed), (413, "/g", gzip.compress(b"n\n" * (40 << 20)), packed),
            (415, "/g", b"no", {"Content_Encoding": "br"}), (400, "/g", b"[1,2", {"Content_Type": "application/json"}),
            (200, "/g", b'[1.0, {"a" : 2}]', {"Content_Type": "application/json"}),
            (400, "/a/../g", b"no", {}), (400, "/a/%2e%2e/g", b"no", {}), (404, "/none?create=false", b"no", {})):
        expect(f"POST {target} {body[:20]}", request(c, "POST", target, body, **headers)[0], status)
    for rest in (b"Content-Length: 99\r\n\r\nno\n", b"Transfer-Encoding: chunked\r\n\r\n3\r\nno\n\r\n"):
        send(c.gateway, b"POST /v1/files/g HTTP/1.1\r\nHost: x\r\nContent-Type: text/plain\r\n" + rest)
    expect("refused bodies leave nothing", request(c, "GET", "/g"), (200, b'a\r\nb\nc\nd\ne\nf\n1.0\n{"a" : 2}\n'))
    producer = {"Tallyfs_Producer": "p", "Tallyfs_Sequence": "1", "Tallyfs_Sequence_Never_Restarts": "true"}
    for body in (b"one", b"one", b"two"):
        request(c, "POST", "/r", body, **producer)
    expect("only a true repeat is dropped", request(c, "GET", "/r"), (200, b"one\ntwo\n"))
    exits(c, 0, "rm", "/r")
    request(c, "POST", "/r", b"one", **producer)
    expect("a new file of the same name has no repeats", request(c, "GET", "/r"), (200, b"one\n"))


def crc32c(data):
    crc = 0xFFFFFFFF
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ 0x82F63B78 * (crc & 1)
    return crc ^ 0xFFFFFFFF


def send(node, data):
    with suppress(OSError), socket.create_connection(("127.0.0.1", node.port), timeout=0.02) as peer:
        peer.sendall(data)
        while peer.recv(65536):
            pass


def garbage(c, rng):
    """Noise on every port, and well-framed calls with nonsense in them to the methods that clients use."""
    exits(c, 0, "append", "/f", stdin=LINES)
    hello = b"TLFS" + struct.pack("<HBQ", 8, 0, 0)
    fields = [b"\0", b"\1", b"\1", b"\2", b"\x7f", b"\xff" * 4 + b"\x0f", b"\xff" * 9 + b"\1", b"\2/z"]
    for node in c.nodes:
        for prefix in (b"", hello, b"GET /", hello + b"\0" * 4 + b"\xff" * 8):
            send(node, prefix + rng.randbytes(5000))
    for node in [c.leader()] + c.holders("/f"):
        for _ in range(600):
            message, body = b"".join(rng.choices(fields, k=rng.randint(0, 7))), rng.randbytes(rng.choice([0, 0, 41]))
            method = (200 if node.role == "coordinator" else 300) + rng.randrange(6)
            call = struct.pack("<IIQH", len(message), len(body) | 2 << 24, 1, method) + message  # The top byte is the level.
            send(node, hello + struct.pack("<I", crc32c(call)) + call + body)
    expect("no node dies of bad input", [n.name for n in c.nodes if n.died()], [])
    exits(c, 0, "append", "/f", stdin=b"end\n")
    expect("bad input loses nothing", exits(c, 0, "cat", "/f") == LINES + b"end\n", True)


def names(c, _rng):
    first, second = appender(c, "/d/a"), appender(c, "/d/b")
    expect("both append", (first(b"a1"), second(b"b1")), (True, True))
    exits(c, 0, "tail", "--cursor", c.root / "cursor", "/d/b")
    exits(c, 1, "mv", "-n", "/d/a", "/d/b")
    exits(c, 0, "mv", "/d/a", "/d/b")
    expect("appenders follow a rename, and a replaced file takes nothing", (first(b"a2"), second(b"b2")), (True, False))
    exits(c, 1, "tail", "--cursor", c.root / "cursor", "/d/b")
    exits(c, 0, "undelete", "/d/b", "--to", "/old")
    expect("a replaced file is in the trash", exits(c, 0, "cat", "/old"), b"b1\n")
    expect("a directory can't move into itself", c.run("mv", "/d", "/d/e").returncode, 1, 2)
    exits(c, 1, "rm", "/d")
    exits(c, 0, "rm", "-r", "/d")
    expect("nothing is appended under a removed directory", first(b"a3"), False)
    exits(c, 0, "undelete", "/d/b")
    exits(c, 0, "append", "/d/b", stdin=b"a4\n")
    expect("undelete brings everything back", exits(c, 0, "cat", "/d/b"), b"a1\na2\na4\n")
    exits(c, 0, "rm", "--purge", "--yes", "/d/b")
    exits(c, 1, "undelete", "/d/b")


def trim(c, _rng):
    for path in ("/t", "/r/sized", "/r/kept"):
        exits(c, 0, "append", path, stdin=LINES)
    exits(c, 0, "retention", "/r/kept", "--forever")
    exits(c, 0, "retention", "/r", "--size", "2MiB", "--yes")
    time.sleep(4)
    after = exits(c, 0, "cat", "/t", "--from", 2 * CHUNK)
    exits(c, 0, "trim", "/t", "--yes", "--before", 2 * CHUNK + CHUNK // 2)
    expect("trim drops only whole chunks before the offset", exits(c, 0, "cat", "/t") == after, True)
    exits(c, 1, "cat", "/t", "--from", 5)
    expect("a trimmed offset is 410", request(c, "GET", "/t?from=5")[0], 410)
    kept = exits(c, 0, "cat", "/r/sized")
    expect("retention keeps at least its size", LINES.endswith(kept) and 2 * CHUNK <= len(kept) < len(LINES), True)
    expect("the nearer rule wins", exits(c, 0, "cat", "/r/kept") == LINES, True)
    exits(c, 0, "trim", "/t", "--yes", "--before", 2**60)
    exits(c, 0, "append", "/t", stdin=b"later\n")
    expect("a trim past the end spares later records", exits(c, 0, "cat", "/t")[-6:], b"later\n")


def rot_everywhere(c, _rng):
    """A chunk survives rot in all three replicas, and rot in one frame of all three is an error, not an end."""
    for path in ("/spread", "/same"):
        exits(c, 0, "append", path, stdin=LINES)
    time.sleep(3)
    c.await_drained()
    # A server keeps recent appends in memory, where rot can't reach them.
    crash(c.servers)
    c.start_all()
    expect("the servers are back", wait_until(lambda: c.run("fsck").returncode == 0, 60), True)
    for path, stride in (("/spread", 200_000), ("/same", 0)):
        chunk = c.query("locate", path)["chunks"][1]
        for i, addr in enumerate(chunk["replicas"]):
            with c.node_at(addr).open_replica(chunk, "r+b") as file:
                file.seek(100_000 + i * stride)
                file.write(b"rot")
    expect("rot is read around", exits(c, 0, "cat", "/spread") == LINES, True)
    expect("rot is mended", wait_until(lambda: c.run("fsck", "/spread").returncode == 0, 60), True)
    expect("rot is never served", LINES.startswith(exits(c, 3, "cat", "/same", "--timeout", "5s")), True)
    exits(c, 3, "fsck", "/same")


def silence_is_not_loss(c, _rng):
    """Two disks of an open lease are wiped and the third is away: reads fail, appends go on, and nothing is lost."""
    exits(c, 0, "append", "/f", stdin=b"one\n")
    away, *wiped = holders = c.holders("/f")
    crash(holders)
    for node in wiped:
        node.wipe()
        node.start()
    exits(c, 0, "append", "/f", stdin=b"two\n")
    exits(c, 3, "cat", "/f", "--timeout", "3s")
    exits(c, 3, "status")
    away.start()
    expect("all is back", exits(c, 0, "cat", "/f"), b"one\ntwo\n")


def crash(nodes):
    for node in nodes:
        node.pause()
    for node in nodes:
        node.stop()


def rot_in_open_chunk(c, _rng):
    """Everything stops just after an append, and each replica has one bad bit, in a frame of its own."""
    append, records = appender(c, "/f"), LINES.splitlines()[:90]
    append(records[0])
    holders = c.holders("/f")
    for node in c.coordinators:
        node.pause()
    expect("appends need no coordinator", all(map(append, records[1:])), True)
    crash(c.nodes)
    for i, node in enumerate(holders):
        record = records[10 + 20 * i]
        files = [file for file in node.data_files() if record in file.read_bytes()]
        expect("the record is on the disk", bool(files), True)
        for file in files:
            data = bytearray(file.read_bytes())
            data[data.index(record) + len(record) // 2] ^= 1
            file.write_bytes(data)
    c.start_all()
    done = c.run("cat", "/f")
    expect("an open chunk survives rot in all three", (done.returncode, done.stdout.count(b"\n")), (0, len(records)))


def lost_lease(c, _rng):
    """All three disks of an open lease are destroyed. That must show, and the file must be usable again."""
    exits(c, 0, "append", "/f", stdin=b"lost\n")
    holders = c.holders("/f")
    time.sleep(3)
    crash(holders)
    offset = json.loads(exits(c, 0, "append", "/f", "--acks", stdin=b"later\n"))["offset"]
    exits(c, 3, "fsck")
    for node in holders:
        exits(c, 0, "server", "forget", node.addr, "--yes")
    time.sleep(5)
    exits(c, 0, "trim", "/f", "--yes", "--before", offset)
    expect("records after a lost lease can be read", c.run("cat", "/f", "--timeout", "10s").stdout, b"later\n")


def empty_cursor(c, _rng):
    exits(c, 0, "append", "/f", stdin=b"x\n" * 30)
    (c.root / "cursor").touch()
    done = c.run("tail", "--cursor", c.root / "cursor", "/f")
    expect("an emptied cursor doesn't skip records silently", done.returncode != 0 or len(done.stdout) == 60, True)


def remove_again(c, _rng):
    """An `rm` times out while the file's servers are cut off. A second that succeeds must still stop the appends."""
    if not c.isolated:
        return print("skipped: it needs --partitions")
    for path, again in (("/a/f", ["-f", "/a/f"]), ("/b/f", ["-r", "/b"])):
        append = appender(c, path)
        append(b"before")
        c.block([pair for a in c.holders(path) for b in c.coordinators for pair in ((a, b), (b, a))])
        c.run("rm", path, "--timeout", "1s")
        exits(c, 0, "rm", *again)
        acked = append(b"after")
        expect(f"nothing is acknowledged after rm {again[0]} returns", acked, False)
        c.block([])
        wait_until(c.healthy, 60)
        exits(c, 0, "undelete", path)
        expect("what was acknowledged is in the trash", exits(c, 0, "cat", path), b"before\n" + b"after\n" * acked)


def snapshots(c, rng):
    """Enough names for snapshots, which two spoilt coordinators must be sent before they can stand in for others."""
    exits(c, 0, "append", "/f", stdin=LINES)
    deep = "/".join(["d" * 250] * 3)
    for batch in range(50):
        exits(c, 0, "mkdir", *(f"/many/{deep}/{batch}-{n}-{'n' * 200}" for n in range(400)))
    spoilt = rng.sample(c.coordinators, 2)
    crash(c.coordinators)
    spoilt[0].wipe()
    os.truncate(next(spoilt[1].dir.glob("layer-*")), 1000)
    c.start_all()
    expect("they rejoin", wait_until(c.healthy, 90), True)
    crash([n for n in c.coordinators if n not in spoilt][:2])
    expect("no name is lost", exits(c, 0, "ls", f"/many/{deep}").count(b"\n"), 20_000)
    expect("no record is lost", exits(c, 0, "cat", "/f") == LINES, True)


def operators(c, _rng):
    exits(c, 0, "append", "/f", stdin=LINES)
    exits(c, 1, "server", "forget", c.servers[0].addr, "--yes")
    exits(c, 1, "member", "forget", c.coordinators[0].addr, "--yes")
    c.run("init")
    for node in c.servers[:3]:
        exits(c, 0, "server", "drain", node.addr)
        node.stop()
        exits(c, 0, "server", "forget", node.addr, "--yes")
    expect("a drain leaves three servers", c.run("server", "drain", c.servers[3].addr).returncode, 1, 3)
    leader = c.leader()
    exits(c, 0, "member", "remove", leader.addr)
    leader.stop()
    leader.wipe()
    leader.start()
    exits(c, 0, "member", "add", leader.addr)
    for node in c.servers[3:5]:
        node.stop()
    expect("one server is enough to read", exits(c, 0, "cat", "/f") == LINES, True)
    exits(c, 3, "append", "/f", "--timeout", "3s", stdin=b"no\n")
    for node in c.coordinators:
        node.stop(signal.SIGTERM)
    exits(c, 4, "ls", "/")


PROBES = [bad_records, closed_acks, gateway, garbage, names, trim, rot_everywhere, silence_is_not_loss,
          rot_in_open_chunk, lost_lease, empty_cursor, remove_again, snapshots, operators]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--only", nargs="+", choices=[probe.__name__ for probe in PROBES])
    parser.add_argument("--partitions", action="store_true", help="needs root, nftables and iproute2")
    args = parser.parse_args()
    if args.partitions:
        enter_own_network()
    for probe in PROBES:
        if not args.only or probe.__name__ in args.only:
            print(probe.__name__, flush=True)
            with tempfile.TemporaryDirectory(prefix="tallyfs-probe-") as root:
                with Cluster(os.path.abspath(args.binary), Path(root), CHUNK, isolated=args.partitions) as cluster:
                    probe(cluster, random.Random(args.seed))
    return 1 if failures else 0


if __name__ == "__main__":
    sys.exit(main())
