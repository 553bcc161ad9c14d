"""Tokens, authorities and certificates that change while a secured cluster serves, and the audit log."""
import contextlib
import re
import signal
import socket
import ssl
import time

from cluster import Cluster, sh, until
from load import Appender, name_of
from outages import is_complete
from probes import probe
from s3_port import S3
from servers import expect_all_records, steady_writers
from upgrades import roll


def holding(secret):
    return {"TALLYFS_TOKEN": secret, "TALLYFS_CREDENTIALS": None}


def with_file(path):
    return {"TALLYFS_TOKEN": None, "TALLYFS_CREDENTIALS": str(path)}


@contextlib.contextmanager
def writers_under(c, secret, everyone):
    usual, c.env = c.env, c.env | holding(secret)
    with steady_writers(c, ["/d/f"] * 3) as writers:
        c.env = usual
        assert until(lambda: all(writer.acked for writer in writers), 60), "nothing was acknowledged"
        everyone += writers
        yield


def post(c, secret):
    return c.http("POST", "/v1/files/d/posted", b"x", {"Authorization": f"Bearer {secret}"}).status


@probe
def renewed_tokens(p):
    """There is a fault between each renewal and its retirement, and again after that."""
    c, writers, consumed = Cluster(p, 6, 3, secure=True), [], []
    c.must("append", "/d/f")
    token = c.json("token", "create", "--rights", "read,append", "--path", "/d")
    secret, s3 = token["token"], S3(c)

    def survive(fault):
        fault()
        time.sleep(1)
        c.heal()
        assert until(c.whole, 90)

    def consume():
        r = c.cli("consume", "job", "/d/f", "--", "cat", env=holding(secret))
        p.expect(224, r.rc == 0, f"a token's own consumer exits {r.rc}: {r.err}")
        consumed.extend(map(name_of, r.out.split()))
    consume()
    for fault in (lambda: c.kill([c.leader()]), c.kill, lambda: c.cut([c.leader()], c.coordinators)):
        with writers_under(c, old := secret, writers):
            secret = c.json("token", "renew", token["id"])["token"]
            survive(fault)
            p.expect(224, (statuses := [post(c, old), post(c, secret)]) == [200, 200], f"the old and new secrets get {statuses}")
        with writers_under(c, secret, writers):
            late = Appender(c, "/d/late", env=holding(old))
            assert late.send().wait()
            c.must("token", "renew", token["id"], "--retire")
            p.expect(224, c.cli("ls", "/d", env=holding(old)).rc == 1, "the coordinators take a retired secret")
            time.sleep(5)
            p.expect(224, late.send().close() != 0 and len(late.acked) == 1, "a running writer appends 5 s after its secret was retired")
            survive(fault)
            p.expect(224, (statuses := [post(c, old), post(c, secret)]) == [401, 200], f"the retired and new secrets get {statuses}")
            consume()
    consume()
    expect_all_records(p, 224, c, writers, "through three renewals")
    p.expect(224, is_complete(consumed, writers), f"through three renewals, a consumer has a gap or a repeat in {len(consumed)} records")
    p.expect(224, c.cli("ls", "/", env=holding(secret)).rc == 1, "a renewed token reads beyond its path")
    key = re.search(rb"<Key>(.*?)</Key>", s3.ask("/now", secret, prefix="d/f.", **{"list-type": 2}).body)[1].decode()
    others = [c.json("token", "create", "--rights", *args)["token"] for args in (("append", "--path", "/d"), ("admin", "--path", "/e"))]
    for who, allowed in ((secret, True), (None, False), (old, False), *((other, False) for other in others)):
        statuses = [s3.ask(f"/now/{key}", who).status, s3.ask("/now", who, prefix="d/f.", **{"list-type": 2}).status]
        p.expect(221, all(status in ((200,) if allowed else (400, 401, 403)) for status in statuses), f"{allowed=}, and S3 gives {statuses}")
    c.must("token", "revoke", token["id"])
    p.expect(224, c.cli("token", "renew", token["id"]).rc == 1, "a revoked token can be renewed")


@probe
def replaced_authority(p):
    """The five steps of docs/security.md, with a leader and a primary killed halfway through each round of restarts."""
    c, writers = Cluster(p, 6, 3, secure=True), []
    c.must("append", "/d/f")
    token = c.json("token", "create", "--rights", "admin")
    sh(f"cp -r {c.root}/keys {c.root}/old")
    c.must("init", "--new-credentials", "next", "--replaces", "old/authority.pem", "--host", c.gateway.ip)

    def restart_from(directory):
        sh(f"cd {c.root / directory} && cp coordinator.pem chunkserver.pem gateway.pem {c.root}/keys")
        nodes = c.nodes[::2] + c.nodes[1::2]
        roll(c, c.binary, nodes[:5])
        c.kill([c.leader(), *c.holders("/d/f")[:1]])
        c.heal()
        assert until(c.whole, 90)
        roll(c, c.binary, nodes[5:])
    with writers_under(c, token["token"], writers):
        restart_from("next/transition")
    secret = c.json("token", "renew", token["id"], env=with_file("next/operator.pem"))["token"]
    c.env, c.token = c.env | holding(secret), secret
    with writers_under(c, secret, writers):
        restart_from("next")
        for whose, env in (("operator", with_file("old/operator.pem")), ("secret", holding(token["token"]))):
            p.expect(225, c.cli("ls", "/", "--timeout", "3s", env=env).rc != 0, f"the old authority's {whose} still works")
        c.must("token", "renew", token["id"], "--retire")
        c.must("token", "rotate-key")
        time.sleep(5)
        p.expect(225, (statuses := [post(c, token["token"]), post(c, secret)]) == [401, 200], f"the old and new secrets get {statuses}")
    expect_all_records(p, 225, c, writers, "through a change of authority")
    for directory, line, allowed in (("next", "backup a", True), ("old", "backup b", False), ("next", "cat /d/f", False),
                                     ("next", "token create --rights admin", False), ("next", "rm /d/f", False)):
        r = c.cli(*line.split(), env=with_file(f"{directory}/backup.pem"))
        p.expect(228, (r.rc == 0) == allowed, f"with the {directory} backup.pem, `{line}` exits {r.rc}: {r.err}")


@probe
def audit_log(p):
    """Each action has another leader, and the nodes are told to log nothing."""
    c = Cluster(p, 6, 3, secure=True)
    for node in c.coordinators:
        node.host = [*node.host, "env", "TALLYFS_LOG=off"]
    roll(c, c.binary, c.coordinators)
    ann, secrets = c.json("token", "create", "--rights", "admin", "--name", "ann"), []

    def logged():
        return "".join(path.read_text() for path in sorted(p.out.glob("*-c?.log")))

    def count(outcome):
        return sum(ann["id"] in line and f'outcome="{outcome}"' in line for line in logged().splitlines())
    with steady_writers(c, ["/busy"] * 2):
        c.must("append", "/f", stdin=b"a\n")
        c.must("consume", "job", "/f", "--", "cat")
        for line in ("mv /f /g", "retention /g --age 1h --yes", "snapshot create /g s", "consumer seek job /g --to-end", "consumer rm job /g",
                     "rm /g", "undelete /g", "token create --rights read", f"token renew {ann['id']}", "repair limit 50MB"):
            before = count("begun"), count("done")
            secrets += re.findall(rb'"token":"(.*?)"', c.must(*line.split(), "--json", env=holding(ann["token"])))
            found = until(lambda before=before: count("begun") > before[0] and count("done") > before[1], 10)
            p.expect(226, found, f"`{line}` was done, and the audit log doesn't say so")
            c.kill([c.leader()])
            c.heal()
            assert until(c.whole, 90)
    p.expect(226, secrets and not any(secret.decode() in logged() for secret in secrets), "the audit log has a secret")


@probe
def own_certificate(p):
    c = Cluster(p, 3, 1, secure=True)
    for name in ("first", "second"):
        sh(f"cd {c.root} && openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN={name}"
           f" -addext subjectAltName=IP:{c.gateway.ip} -keyout {name}.key -out {name}.crt 2>&1")

    def install(certificate, key):
        sh(f"cd {c.root} && cp {certificate}.crt own.crt && cp {key}.key own.key")

    def shows(name):
        """A client that trusts only that certificate can connect to every port."""
        context = ssl.create_default_context(cafile=c.root / f"{name}.crt")
        try:
            for port in (7400, 7413, 9092):
                with socket.create_connection((c.gateway.ip, port), 10) as connection:
                    context.wrap_socket(connection, server_hostname=c.gateway.ip).close()
        except OSError:
            return False
        return post(c, c.token) == 200
    install("first", "first")
    c.gateway.args += ["--tls-cert", c.root / "own.crt", "--tls-key", c.root / "own.key", "--kafka", f"{c.gateway.ip}:9092"]
    S3(c)
    p.expect(227, until(lambda: shows("first"), 10) and not shows("second"), "the gateway doesn't show its own certificate")
    for harm, case in ((lambda: install("second", "first"), "don't match"), ((c.root / "own.crt").unlink, "are unreadable")):
        harm()
        time.sleep(3)
        p.expect(227, shows("first"), f"while the files {case}, the last good pair isn't shown")
    install("second", "second")
    p.expect(227, until(lambda: shows("second"), 10), "a new pair isn't shown after 10 s")
    c.gateway.stop(signal.SIGKILL)
    c.heal()
    p.expect(227, until(lambda: shows("second"), 30), "after a restart, the new pair isn't shown")
