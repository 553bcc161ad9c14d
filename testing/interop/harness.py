"""Real `tallyfs dev` clusters, for tests that drive them with other people's programs."""

import contextlib
import http.client
import json
import os
import shutil
import signal
import socket
import subprocess
import tempfile
import time
from pathlib import Path

import pytest

ROOT = Path(__file__).resolve().parents[2]
# Tests fill chunks and disks with repeated text, which has to take its full size. Their records are still packed.
os.environ["TALLYFS_COMPRESSION"] = "none"
BINARY = os.environ.get("TALLYFS_BINARY", str(ROOT / "target/debug/tallyfs"))
TIMEOUT = 120  # Only a failing test waits this long.


def eventually(what, attempt, timeout=TIMEOUT):
    deadline = time.monotonic() + timeout
    while not (found := attempt()):
        assert time.monotonic() < deadline, f"gave up waiting until {what}"
        time.sleep(0.02)
    return found


def missing(what):
    """Skips a test that can't run on this machine, unless that would hide it from CI."""
    (pytest.fail if os.environ.get("CI") == "true" else pytest.skip)(f"NOT TESTED: {what}")


def tool(*argv, input=None):
    """The output of somebody else's program, which must succeed."""
    if not shutil.which(argv[0]):
        missing(f"{argv[0]} isn't installed")
    ended = subprocess.run(argv, input=input, text=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    assert ended.returncode == 0, ended.stdout
    return ended.stdout


@contextlib.contextmanager
def running(argv, **options):
    """A process that ends with the block. A `tallyfs` one also dies with this process."""
    environment = {**os.environ, "TALLYFS_LAUNCHER": str(os.getpid()), **options.pop("env", {})}
    with subprocess.Popen([str(word) for word in argv], env=environment, **options) as process:
        try:
            yield process
        finally:
            process.kill()


class Gateway:
    def __init__(self, addr, process=None):
        self.addr, self.process = addr, process

    def connect(self):
        return http.client.HTTPConnection(self.addr, timeout=TIMEOUT)

    def socket(self):
        return socket.create_connection(self.addr.rsplit(":", 1), timeout=TIMEOUT)

    def listens(self):
        with contextlib.suppress(OSError), self.socket():
            return True

    def get(self, path):
        connection = self.connect()
        connection.request("GET", f"/v1/files{path}")
        return connection.getresponse()

    def request(self, method, target, body=None, headers={}):
        """Gives the response, with its body as `.text`."""
        with contextlib.closing(self.connect()) as connection:
            connection.request(method, target, body, headers)
            response = connection.getresponse()
            response.text = response.read().decode()
            return response

    def post(self, path, body, kind="text/plain", headers={}):
        """Gives the response, with its body parsed as `.json`."""
        response = self.request("POST", f"/v1/files{path}", body, {"Content-Type": kind, **headers})
        response.json = json.loads(response.text)
        return response


def is_stopped(pid):
    try:
        return all(stat.read_text().rpartition(")")[2].split()[0] == "T" for stat in Path(f"/proc/{pid}/task").glob("*/stat"))
    except OSError:  # A thread ended meanwhile.
        return False


class Cluster:
    # The command that `run` runs. A test of an earlier release gives that release's.
    client = BINARY

    def __init__(self, manifest):
        self.addrs, self.http, self.nodes = manifest["cluster"], manifest["http"], manifest["nodes"]
        self.gateway = Gateway(manifest["gateway"].partition("://")[2])
        self.kafka, self.s3 = manifest.get("kafka"), manifest.get("s3")

    @classmethod
    @contextlib.contextmanager
    def start(cls, servers=4, coordinators=1, chunk_size="1MiB", under=None, flags=(), binary=BINARY, directory=None):
        with tempfile.TemporaryDirectory(prefix="tallyfs-test-", dir=under) as temporary:
            directory = directory or temporary
            Path(directory, "cluster.json").unlink(missing_ok=True)
            shape = ["--servers", servers, "--coordinators", coordinators, "--chunk-size", chunk_size]
            with running([binary, "dev", "--dir", directory, *shape, *flags]) as dev:
                manifest = Path(directory, "cluster.json")
                eventually("the cluster is ready", lambda: manifest.exists() or dev.poll() is not None)
                yield cls(json.loads(manifest.read_text()))
                dev.terminate()
                dev.wait()

    @contextlib.contextmanager
    def another_gateway(self, *flags, **options):
        with socket.socket() as reserved:
            reserved.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            reserved.bind(("127.0.0.1", 0))
            addr = "{}:{}".format(*reserved.getsockname())
            with running([BINARY, "gateway", "--cluster", self.addrs, "--listen", addr, *flags], **options) as process:
                gateway = Gateway(addr, process)
                eventually("the gateway listens", gateway.listens)
                yield gateway

    def run(self, *arguments, input=b"", check=True):
        argv = [self.client, "--cluster", self.addrs, *arguments]
        return subprocess.run(argv, input=input, stdout=subprocess.PIPE, check=check, timeout=TIMEOUT).stdout

    def lines(self, path):
        """A file's records, or none if it doesn't exist."""
        return self.run("cat", path, check=False).split(b"\n")[:-1]

    def replicas(self, path):
        """The servers that hold a file's open chunk, the primary first."""
        chunk = [chunk for chunk in json.loads(self.run("locate", path, "--json"))["chunks"] if chunk["open"]][-1]
        return sorted(chunk["replicas"], key=lambda addr: addr != chunk["primary"])

    def addrs_of(self, role):
        return [node["addr"] for node in self.nodes if node["role"] == role]

    def signal(self, number, *addrs):
        for node in self.nodes:
            if node["addr"] in addrs:
                os.kill(node["pid"], number)

    @contextlib.contextmanager
    def paused(self, *addrs):
        self.signal(signal.SIGSTOP, *addrs)
        try:
            # The signal takes effect only once a thread is scheduled to take it, and the others run on until then.
            pids = [node["pid"] for node in self.nodes if node["addr"] in addrs]
            eventually("every thread has stopped", lambda: all(map(is_stopped, pids)))
            yield
        finally:
            self.signal(signal.SIGCONT, *addrs)
