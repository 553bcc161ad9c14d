"""Nodes in network and mount namespaces of their own, where a test controls the names and the firewall."""

import contextlib
import json
import os
import shutil
import signal
import subprocess

from harness import BINARY, TIMEOUT, eventually, missing, running


class PrivateNetwork:
    def __init__(self, directory, stack):
        has_tools = all(shutil.which(tool) for tool in ("nft", "ip", "nsenter"))
        if not has_tools or os.geteuid() or subprocess.call(["unshare", "--net", "--mount", "true"]):
            missing("faults of the network need root, nftables and iproute2")
        self.directory, self.stack, self.nodes = directory, stack, {}
        self.env = {"RESOLV_MULTI": "on"}
        self.security = lambda role: ["--insecure"]

        # This process keeps the namespaces until its input closes, and says when it is in them.
        argv = ["unshare", "--net", "--mount", "sh", "-c", "echo; exec cat"]
        keeper = stack.enter_context(running(argv, stdin=subprocess.PIPE, stdout=subprocess.PIPE))
        assert keeper.stdout.readline()
        self.inside = ["nsenter", "--target", str(keeper.pid), "--net", "--mount"]
        self.publish({})
        (directory / "nsswitch.conf").write_text("passwd: files\ngroup: files\nhosts: files\n")
        for name in ("hosts", "nsswitch.conf"):
            self.shell(f"mount --bind '{directory / name}' /etc/{name}")
        self.shell("ip link set lo up")

    @classmethod
    @contextlib.contextmanager
    def create(cls, directory):
        with contextlib.ExitStack() as stack:
            stack.callback(shutil.rmtree, directory)
            yield cls(directory, stack)

    def shell(self, command):
        argv = [*self.inside, "sh", "-c", command]
        return subprocess.run(argv, check=True, text=True, stdout=subprocess.PIPE, timeout=TIMEOUT).stdout

    def publish(self, names_by_ip):
        lines = [f"{ip} {name}\n" for ip, name in {"127.0.0.1": "localhost", **names_by_ip}.items()]
        (self.directory / "hosts").write_text("".join(lines))

    def firewall(self, rule):
        self.shell("nft 'add table inet test; add chain inet test in { type filter hook input priority 0; }'")
        self.shell(f"nft 'add rule inet test in {rule}'")

    def start(self, name, listen, *flags):
        """Starts a coordinator if the name begins with a c, and otherwise a chunkserver in a rack of its own."""
        role, rack = ("coordinator", []) if name.startswith("c") else ("chunkserver", ["--rack", name])
        argv = [BINARY, role, "--dir", self.directory / name, "--listen", listen, *rack, *self.security(role), *flags]
        self.nodes[name] = self.stack.enter_context(running([*self.inside, *argv], env=self.env))
        return self.nodes[name]

    def stop(self, name, how=signal.SIGKILL):
        self.nodes[name].send_signal(how)
        self.nodes.pop(name).wait(TIMEOUT)

    def run(self, *arguments, input="", check=True):
        argv, env = [*self.inside, BINARY, *arguments], {**os.environ, **self.env}
        ended = subprocess.run(argv, env=env, input=input, text=True, capture_output=True, timeout=TIMEOUT, check=False)
        assert not check or ended.returncode == 0, ended.stdout + ended.stderr
        return ended

    def status(self):
        return json.loads(self.run("status", "--json", check=False).stdout or "{}")

    def until_healthy(self):
        eventually("the cluster is healthy", lambda: self.run("status", check=False).returncode == 0)

    def start_server(self, number):
        self.start(f"s{number}", f"127.0.0.1:{7410 + number}")

    def start_cluster(self, servers, coordinators=("127.0.0.1:7400",), init=()):
        self.env["TALLYFS_CLUSTER"] = ",".join(coordinators)
        for number, addr in enumerate(coordinators):
            self.start(f"c{number}", addr)
        self.run("init", *init)
        for number in range(servers):
            self.start_server(number)
        eventually("every server has joined", lambda: self.run("server", "list").stdout.count(":741") == servers)
        self.until_healthy()
