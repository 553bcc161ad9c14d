"""The files in deploy/, and a secured cluster that is built from them, watched, and restored."""

import base64
import contextlib
import http.client
import json
import os
import re
import shutil
import socket
import ssl
import subprocess

import pytest
from harness import BINARY, TIMEOUT, ROOT, eventually, running, tool


def test_systemd_accepts_the_units(tmp_path):
    for unit in (ROOT / "deploy").glob("tallyfs-*"):
        (tmp_path / unit.name).write_text(unit.read_text().replace("/usr/local/bin/tallyfs", BINARY))
    assert tool("systemd-analyze", "verify", *tmp_path.iterdir()) == ""


@pytest.mark.parametrize("shell", ["bash", "zsh", "fish"])
def test_completions_know_the_commands(shell):
    assert "accept-loss" in tool(BINARY, "completions", shell)


def test_bash_completes_a_command():
    script = f"source <({BINARY} completions bash); COMP_WORDS=(tallyfs und); COMP_CWORD=1"
    assert tool("bash", "-c", f"{script}; _tallyfs tallyfs und tallyfs; echo ${{COMPREPLY[@]}}") == "undelete\n"


class Site:
    """The example configurations, with nothing changed but addresses and the root directory."""

    def __init__(self, root, stack):
        self.root, self.stack, self.processes = root, stack, {}
        self.nodes = [(role, self.reserve()) for role in ["coordinator", "gateway"] + ["chunkserver"] * 3]
        self.coordinator, self.gateway, self.server = (addr for _, addr in self.nodes[:3])
        tool(BINARY, "init", "--new-credentials", root / "keys")

    def reserve(self):
        reserved = self.stack.enter_context(socket.socket())
        reserved.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reserved.bind(("127.0.0.1", 0))
        return "{}:{}".format(*reserved.getsockname())

    def start(self, role, addr, *flags):
        text = (ROOT / f"deploy/{role}.toml").read_text()
        text = re.sub(r"(?m)^cluster = .*", f'cluster = ["{self.coordinator}"]', text)
        text = re.sub(r"(?m)^(listen|advertise) = .*", rf'\1 = "{addr}"', text)
        text = re.sub(r'"/(var/lib|srv)/tallyfs', f'"{self.root}/{addr}', text.replace("/etc/tallyfs", f"{self.root}/keys"))
        (config := self.root / f"{addr}.toml").write_text(text)
        log = self.stack.enter_context(open(self.root / f"{addr}.log", "a"))
        self.stack.callback(lambda: print((self.root / f"{addr}.log").read_text()))
        self.processes[addr] = self.stack.enter_context(running([BINARY, role, "--config", config, *flags], stderr=log))

    def restart(self, role, addr, *flags):
        self.processes[addr].terminate()
        self.processes[addr].wait()
        self.start(role, addr, *flags)

    def run(self, *arguments, input=""):
        operator = {"TALLYFS_CLUSTER": self.coordinator, "TALLYFS_CREDENTIALS": str(self.root / "keys/operator.pem")}
        options = {"env": os.environ | operator, "text": True, "check": True, "timeout": TIMEOUT}
        return subprocess.run([BINARY, *arguments], input=input, stdout=subprocess.PIPE, **options).stdout

    def status_of(self, addr, path, certificate=None, authorization=None):
        role = next(role for role, at in self.nodes if at == addr)
        context = ssl.create_default_context(cafile=self.root / "keys/ca.pem")
        if certificate:
            context.load_cert_chain(self.root / f"keys/{certificate}.pem")
        with contextlib.closing(http.client.HTTPConnection(addr, timeout=TIMEOUT)) as connection:
            connection.connect()
            connection.sock = context.wrap_socket(connection.sock, server_hostname=f"{role}.tallyfs.invalid")
            connection.request("GET", path, headers={"Authorization": authorization} if authorization else {})
            return connection.getresponse().status


@pytest.fixture
def site(tmp_path):
    with contextlib.ExitStack() as stack:
        site = Site(tmp_path, stack)
        for node in site.nodes:
            site.start(*node)
        site.run("init")
        site.run("append", "/log", input="before\n")
        yield site


def test_only_an_observer_sees_a_secured_clusters_metrics_and_page(site):
    token = lambda *flags: site.run("token", "create", "--rights", "read", *flags).strip()
    whole, narrow = token(), token("--path", "/log")
    password = "Basic " + base64.b64encode(f"anyone:{whole}".encode()).decode()
    guarded = [(addr, "/metrics") for addr in (site.coordinator, site.gateway, site.server)]
    guarded += [(site.coordinator, path) for path in ("/", "/api/overview", "/api/files?path=/")]
    for addr, path in guarded:
        eventually("it is healthy", lambda: site.status_of(addr, "/health") == 200)
        assert site.status_of(addr, path, certificate="monitor") == (403 if "/files" in path else 200)
        assert site.status_of(addr, path) == 401
        assert site.status_of(addr, path, certificate="gateway") in (401, 403)
        assert site.status_of(addr, path, authorization=f"Bearer {narrow}") in (401, 403)
        assert site.status_of(addr, path, authorization=f"Bearer {whole}") == (401 if addr == site.server else 200)
    assert site.status_of(site.coordinator, "/", authorization=password) == 200

    plain = http.client.HTTPConnection(site.coordinator, timeout=TIMEOUT)
    plain.request("GET", "/api/overview", headers={"Authorization": password})
    assert plain.getresponse().status == 401


def test_a_secured_cluster_is_backed_up_and_restored(site):
    backup, directory = site.root / "catalog", site.root / site.coordinator
    assert json.loads(site.run("backup", backup, "--json", "--credentials", site.root / "keys/backup.pem"))["files"] == 1
    assert backup.stat().st_mode & 0o077 == 0
    site.processes[site.coordinator].kill()
    site.processes[site.coordinator].wait()
    shutil.rmtree(directory)

    site.run("restore", backup, "--dir", directory, "--advertise", site.coordinator)
    site.start("coordinator", site.coordinator)
    site.run("accept-loss", "--yes", "--timeout", "1m")
    site.run("append", "/log", input="after\n")
    assert site.run("cat", "/log") == "before\nafter\n"
