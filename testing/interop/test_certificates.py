"""What a security review asks of a secured cluster: narrow trust, a company's certificate, a new authority and an audit log."""

import contextlib
import functools
import json
import shutil
import socket
import ssl
import subprocess
import threading

import pytest
import test_deployment
from confluent_kafka import Producer
from harness import BINARY, TIMEOUT, eventually, running, tool

site = test_deployment.site


def shown(addr, ca, name):
    """The certificate that a node shows, or None if it isn't listening or isn't to be trusted."""
    context = ssl.create_default_context(cafile=ca)
    with contextlib.suppress(OSError), socket.create_connection(addr.rsplit(":", 1), timeout=TIMEOUT) as plain:
        with context.wrap_socket(plain, server_hostname=name) as private:
            return private.getpeercert()


def company_certificate(directory, name):
    """Makes an RSA certificate for localhost, under an authority that is in company.crt."""
    new = ["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes"]
    key, authority = directory / "company.key", directory / "company.crt"
    if not authority.exists():
        tool(*new, "-subj", "/CN=Company", "-addext", "keyUsage=keyCertSign", "-keyout", key, "-out", authority)
    extensions = ["-addext", "subjectAltName=DNS:localhost", "-addext", "basicConstraints=CA:false"]
    files = ["-keyout", directory / f"{name}.key", "-out", directory / f"{name}.crt"]
    tool(*new, "-CA", authority, "-CAkey", key, "-subj", f"/CN={name}", *extensions, *files)


@pytest.mark.parametrize("hosts", [[], ["logs.example.com", "10.0.0.7"]])
def test_ca_pem_vouches_only_for_the_clusters_own_names(tmp_path, hosts):
    keys = tmp_path / "keys"
    tool(BINARY, "init", "--new-credentials", keys, *(f"--host={host}" for host in hosts))

    def certify(*words):
        return tool(BINARY, "certify", *words, "--authority", keys / "authority.pem")

    certify("ca", "--host", "bank.example.org", "--out", tmp_path / "wider.pem")

    def vouches(ca, host):
        return subprocess.run(["openssl", "verify", "-purpose", "sslserver", "-CAfile", ca, tmp_path / host]).returncode == 0

    for host in ["logs.example.com", "a.logs.example.com", "10.0.0.7", "bank.example.org", "example.com", "10.0.0.8", "::1"]:
        certify("gateway", "--host", host, "--out", tmp_path / host)
        assert vouches(keys / "ca.pem", host) == (host.removeprefix("a.") in hosts), host
        assert vouches(tmp_path / "wider.pem", host) == (host == "bank.example.org"), host


def test_a_gateway_shows_a_companys_certificate_on_both_ports_and_reloads_it(site):
    root, kafka = site.root, site.reserve()
    for name in ["first", "second"]:
        company_certificate(root, name)
    own = ["--tls-cert", shutil.copy(root / "first.crt", root / "own.crt"), "--tls-key", shutil.copy(root / "first.key", root / "own.key")]
    advertised = kafka.replace("127.0.0.1", "localhost")
    site.restart("gateway", site.gateway, *own, "--kafka", kafka, "--kafka-advertise", advertised)

    def holder(addr):
        return (shown(addr, root / "company.crt", "localhost") or {}).get("subject", [[["", ""]]])[0][0][1]

    eventually("it shows the company's", lambda: holder(site.gateway) == holder(kafka) == "first")
    assert site.status_of(site.gateway, "/metrics", certificate="monitor") == 200

    token = site.run("token", "create", "--rights", "read,append").strip()
    sasl = {"security.protocol": "SASL_SSL", "sasl.mechanism": "PLAIN", "sasl.username": "x", "sasl.password": token}
    producer = Producer({**sasl, "bootstrap.servers": advertised, "ssl.ca.location": str(root / "company.crt")})
    shutil.copy(root / "second.crt", root / "own.crt")
    eventually("it complains", lambda: "the key isn't that of" in (root / f"{site.gateway}.log").read_text())
    assert holder(site.gateway) == "first"
    shutil.copy(root / "second.key", root / "own.key")
    eventually("it shows the new one", lambda: holder(site.gateway) == holder(kafka) == "second")
    producer.produce("orders", b"x")
    assert producer.flush(TIMEOUT) == 0 and site.run("cat", "/queues/orders") == "x\n"

    for flags, why in [(["--tls-cert", root / "first.crt"], "no key"), ([*own[:3], root / "first.key"], "the key isn't")]:
        argv = [BINARY, "gateway", "--listen", site.reserve(), "--cluster", site.coordinator, "--credentials", root / "keys/gateway.pem"]
        ended = subprocess.run([*argv, *flags], capture_output=True, text=True, timeout=TIMEOUT)
        assert ended.returncode == 2 and why in ended.stderr


@contextlib.contextmanager
def appending(site, token, path):
    """One `append` runs throughout the block, and must store each of its lines once."""
    stop, lines = threading.Event(), []
    argv = [BINARY, "append", path, "--cluster", site.coordinator, "--token", token, "--timeout", f"{TIMEOUT}s"]
    with running(argv, stdin=subprocess.PIPE, text=True) as append:

        def feed():
            while not stop.wait(0.01):
                lines.append(f"{len(lines)}\n")
                print(lines[-1], end="", file=append.stdin, flush=True)
            append.stdin.close()

        (feeder := threading.Thread(target=feed)).start()
        try:
            yield
        finally:
            stop.set()
            feeder.join()
        assert append.wait(TIMEOUT) == 0
    assert site.run("cat", path, "--token", token) == "".join(lines)


def test_the_authority_is_replaced_one_node_at_a_time_while_clients_append(site):
    old, new = site.root / "keys", site.root / "next"
    site.nodes.append(("chunkserver", site.reserve()))
    site.start(*site.nodes[-1])
    made = json.loads(site.run("token", "create", "--rights", "read,append", "--json"))
    tool(BINARY, "init", "--new-credentials", new, "--replaces", old / "authority.pem")
    as_new = ["--credentials", new / "operator.pem"]

    def roll(directory):
        # A chunkserver goes first, so that each kind of node calls, and is called by, one of the other step.
        for role, addr in [site.nodes[2], *site.nodes[:2], *site.nodes[3:]]:
            site.restart(role, addr, "--credentials", directory / f"{role}.pem")
            eventually("it is back", functools.partial(shown, addr, new / "ca.pem", f"{role}.tallyfs.invalid"))
            site.run("append", "/log", "--token", token, "--timeout", f"{TIMEOUT}s", input=f"{addr}\n")

    token = made["token"]
    with appending(site, token, "/first"):
        roll(new / "transition")
    token = site.run("token", "renew", made["id"], *as_new).strip()
    # Both tokens work at the gateway, and so does the old ca.pem, which `status_of` trusts.
    assert [site.status_of(site.gateway, "/v1/files/log", authorization=f"Bearer {it}") for it in (made["token"], token)] == [200, 200]
    assert site.status_of(site.server, "/metrics", certificate="monitor") == 200
    with appending(site, token, "/second"):
        roll(new)
    assert len(site.run("cat", "/log", *as_new).split()) == 1 + 2 * len(site.nodes)

    assert not shown(site.gateway, old / "ca.pem", "gateway.tallyfs.invalid")
    shutil.copy(new / "ca.pem", old / "ca.pem")
    assert site.status_of(site.gateway, "/v1/files/log", authorization=f"Bearer {made['token']}") == 401
    with pytest.raises(OSError):
        site.status_of(site.server, "/metrics", certificate="monitor")


def test_administrative_actions_are_logged_with_their_token(site):
    site.restart("coordinator", site.coordinator, "--log-format", "json")
    made = json.loads(site.run("token", "create", "--rights", "admin", "--name", "ann", "--json"))
    for command in ["cat /log", "append /other", "quota", "consume c /log -- cat", "consumer rm c /log", "mv /log /moved", "rm /moved"]:
        site.run("--token", made["token"], *command.split(), input="x\n")
    with pytest.raises(subprocess.CalledProcessError):
        site.run("member", "remove", site.coordinator, "--token", made["token"])
    site.run("backup", site.root / "catalog", "--credentials", site.root / "keys/backup.pem")

    def ended():
        text = (site.root / f"{site.coordinator}.log").read_text()
        lines = [json.loads(line) for line in text.split("\n")[:-1] if '"target":"audit"' in line]
        return [line for line in lines if line["outcome"] != "begun"]

    eventually("the backup is logged", lambda: any("Backup" in line["request"] for line in ended()))
    ann = f"token {made['id']}"
    assert [(line["by"], line["request"].split()[0], line["outcome"].split(":")[0]) for line in ended()] == [
        ("the operator's credentials", "CreateToken", "done"),
        (ann, "ChangeConsumer", "done"),
        (ann, "Rename", "done"),
        (ann, "Remove", "done"),
        (ann, "OverMembers", "refused"),
        ("the backup's credentials", "BeginBackup", "done"),
    ]
    assert ended()[3]["name"] == "ann" and "/moved" in ended()[3]["request"]
    assert made["token"] not in (site.root / f"{site.coordinator}.log").read_text()
