"""Writers that choose their own ids and sequence numbers, by docs/reference/wire-format.md."""
import base64
import io
import socket
import ssl
import struct

from cluster import Cluster, until
from drills import one_by_one
from frames import crc32c
from load import identify, parse, payload
from probes import fill, probe

FIND_RECORDS, APPEND, GET_FILE_TOKEN = 211, 300, 763
ABSENT = 1


def varints(*values):
    out = bytearray()
    for value in values:
        while value > 127:
            out.append(value & 127 | 128)
            value >>= 7
        out.append(value)
    return bytes(out)


def varint(stream):
    byte = stream.read(1)[0]
    return byte if byte < 128 else byte & 127 | varint(stream) << 7


def call(node, method, message, data=b""):
    """The reply's message, or None if the request is refused."""
    hello, tls = b"TLFS\10\0\0" + bytes(8), ssl._create_unverified_context()
    with tls.wrap_socket(socket.create_connection((node.ip, 7400), 30)) as connection, connection.makefile("rb") as replies:
        connection.sendall(hello)
        replies.read(len(hello))
        fields = struct.pack("<IIQH", len(message), len(data) | 3 << 24, 1, method) + message
        connection.sendall(struct.pack("<I", crc32c(fields)) + fields + data)
        reply = replies.read(struct.unpack("<4xI14x", replies.read(22))[0])
        return None if reply[0] else reply[1:]


class Holder:
    """The holder of a new token that may append."""

    def __init__(self, c):
        raw = base64.urlsafe_b64decode(c.json("token", "create", "--rights", "read,append")["token"][5:] + "==")
        self.c, self.key = c, varints(int.from_bytes(raw[:8], "big")) + raw[8:40]

    def lease(self, path: str) -> tuple[int, int, str]:
        """The file's id, and the version and primary of its open lease."""
        chunk = self.c.json("locate", path)["chunks"][-1]
        file, version, _ = map(int, chunk["handle"].split("-"))
        return file, version, chunk["primary"]

    def resend(self, path: str, writer: int, seq: int, data: bytes) -> bool:
        """It claims to have first sent the record at the file's start. If that is too late, it asks the leader, as a client does."""
        if self.append(path, writer, seq, data, bound=0):
            return True
        message = varints(*self.lease(path)[:2], writer, 1, seq, 1, crc32c(data), 0) + b"\0" + self.key
        findings = io.BytesIO(until(lambda: (call(self.c.leader(), FIND_RECORDS, message) or b"").lstrip(b"\0"), 30))
        return findings.read(2) == varints(1, ABSENT) and self.append(path, writer, seq, data, bound=varint(findings))

    def append(self, path, writer, seq, data, bound=None):
        """A record that has a bound is marked as resent."""
        file, version, primary = self.lease(path)
        reply = io.BytesIO(call(self.c.leader(), GET_FILE_TOKEN, self.key + varints(file) + b"\0" + self.key))
        varint(reply), varint(reply), reply.read(1), varint(reply), varint(reply), reply.read(32), varint(reply)
        kind = 1 if bound is None else 2
        frame = struct.pack("<5Q2I", kind | len(data) << 8 | len(data) << 30, writer, seq, 0, bound or 0, crc32c(data), 0) + data
        message = varints(file, version, writer, seq) + b"\1" + reply.getvalue()[:reply.tell()]
        return call(self.c.node(primary), APPEND, message, frame) is not None


def new_lease(c, appender):
    c.holders(appender.path)[0].stop()
    assert appender.send().wait()
    c.start()
    assert until(c.whole, 60) and appender.send().wait()


def seqs_by_name(c, *args):
    r, got = c.cli("cat", "/f", "--format", "json", *args), {}
    for name, seq, _ in map(identify, parse(r.out)):
        got.setdefault(name, []).append(seq)
    return r.rc, got


@probe
def borrowed_ids(p):
    """One token writes under the id that another sends, and under the ids that are in the file, before their owners do."""
    c = Cluster(p, 6, 1, secure=True)
    honest, owner, borrower = one_by_one(c, "/f", 1), Holder(c), Holder(c)
    assert owner.append("/f", 77, 0, payload("wowner", 0, 100)), "the wire format has changed"
    ids = [77, *(int(frame["writer"], 16) for frame in parse(c.must("cat", "/f", "--format", "json")))]
    for seq in (1, 2, 3):
        new_lease(c, honest)
        taken = [borrower.append("/f", writer, n, payload("wborrower", n, 100)) for writer in ids for n in range(seq, 12)]
        if not any(taken):
            p.unchecked(88, "no record under a borrowed id was taken")
        is_taken = owner.resend("/f", 77, seq, payload("wowner", seq, 100)) and honest.send().wait()
        p.expect(88, is_taken, "a writer was refused after another token used its id")
    for args in ((), ("--order", "number")):
        rc, got = seqs_by_name(c, *args)
        is_whole = got.get("wowner") == [0, 1, 2, 3] and got.get(honest.name) == list(range(len(honest.sent)))
        p.expect(88, rc == 0 and is_whole, f"after another token used two writers' ids, cat {args} exits {rc} with {got}")


@probe
def backward_numbers(p):
    """A writer appends its record 5 to a trimmed file, and under the next lease claims to resend its record 2."""
    c = Cluster(p, 6, 1, secure=True)
    honest, faulty = one_by_one(c, "/f", 1), Holder(c)
    fill(c, "/f", 15)
    assert faulty.append("/f", 77, 5, payload("wfaulty", 5, 100)), "the wire format has changed"
    new_lease(c, honest)
    if not faulty.append("/f", 77, 2, payload("wfaulty", 2, 100), bound=0):
        return p.unchecked(89, "the false resend wasn't stored, though its lease's window should have been open")
    assert honest.send().wait()
    c.must("trim", "/f", "--before", c.chunk_size, "--yes")
    if c.json("stat", "/f")["start"] < c.chunk_size:
        return p.unchecked(89, "the trim kept the chunk that the false resend points back to")
    rc, got = seqs_by_name(c)
    p.expect(89, (rc, got.get(honest.name)) == (0, [1, 2, 3]), f"one writer's numbers go backwards, and cat exits {rc}")
    rc, got = seqs_by_name(c, "--allow-repeats")
    p.expect(88, (rc, got.get(honest.name)) == (0, [1, 2, 3]), f"after that, `cat --allow-repeats` exits {rc} with {got}")
