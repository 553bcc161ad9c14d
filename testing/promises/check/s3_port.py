"""Lists and reads files through the S3 port while nodes fail. The requests are plain HTTP, since no signature is checked."""
import hashlib
import signal
import time
import types
import urllib.parse
from xml.etree import ElementTree

from cluster import until
from features import PATHS, Storm
from load import name_of
from outages import is_complete
from probes import probe


class S3:
    def __init__(self, c):
        self.c, self.port = c, types.SimpleNamespace(addr=f"{c.gateway.ip}:7413")
        c.gateway.stop(signal.SIGTERM)
        c.gateway.args += ["--s3", self.port.addr]
        c.start()
        assert until(c.whole, 60)

    def ask(self, path, token=None, method="GET", **query):
        headers = {"Authorization": None, "X-Amz-Security-Token": token}
        return self.c.http(method, f"{path}?{urllib.parse.urlencode(query)}".rstrip("?"), headers=headers, node=self.port, timeout=90)

    def page(self, bucket, prefix, after=None):
        """The status, each object's size by its key, and the token of the next page."""
        reply = self.ask(f"/{bucket}", prefix=prefix, **{"list-type": 2, "max-keys": 3}, **{"continuation-token": after} if after else {})
        if reply.status != 200:
            return reply.status, {}, None
        page = ElementTree.fromstring(reply.body)
        sizes = {item.findtext("{*}Key"): int(item.findtext("{*}Size")) for item in page.findall("{*}Contents")}
        return 200, sizes, page.findtext("{*}NextContinuationToken")

    def list(self, bucket, path):
        status, sizes, after = self.page(bucket, path[1:] + ".")
        while after:
            status, more, after = self.page(bucket, path[1:] + ".", after)
            sizes |= more
        return status, sizes


@probe
def s3_port(p):
    storm, digests = Storm(p), {}
    c, s3, finished, complete = storm.c, S3(storm.c), {path: set() for path in PATHS}, []

    def fetch(bucket, key, size):
        """The object's records, or None if the read failed aloud."""
        reply = s3.ask(f"/{bucket}/{key}")
        p.expect(220, reply.status in (200, 503, 0), f"{key} gets {reply.status}: {reply.body[:300]}")
        if reply.status != 200:
            return None
        seen = len(reply.body), hashlib.sha256(reply.body).digest()
        p.expect(219, seen[0] == size and digests.setdefault(key, seen) == seen, f"{key} was listed with {size} bytes, has {seen[0]}, or changed")
        return [name_of(line) for line in reply.body.split(b"\n")[:-1]]

    def scan(path):
        due, (status, sizes) = storm.acked(path), s3.list("now", path)
        p.expect(220, status in (200, 503, 0), f"a listing of {path} gets {status}")
        objects = [fetch("now", key, size) for key, size in sizes.items()]
        if status == 200 and None not in objects:
            complete.append(got := [key for records in objects for key in records])
            seqs = [[seq for name, seq in got if name == writer.name] for writer in storm.writers[path]]
            what = f"the objects of {path} have {len(got)} records, {len(set(got))} distinct, and lack {len(due - set(got))}"
            p.expect(218, due <= set(got) and len(got) == sum(map(len, seqs)) and all(s == list(range(len(s))) for s in seqs), what)
        time.sleep(1)

    def sync(path):
        for key, size in s3.list("finished", path)[1].items():
            if key not in finished[path] and fetch("finished", key, size) is not None:
                finished[path].add(key)
    storm.run(scan, sync)
    if len(complete) < 8 or not finished[PATHS[0]]:
        p.unchecked(218, f"only {len(complete)} scans were complete, and {len(finished[PATHS[0]])} objects finished")
    for path in PATHS:
        scan(path)
        p.expect(218, is_complete(complete[-1], storm.writers[path]), f"the last scan of {path} has a gap or a repeat")
        gone = finished[path] - set(s3.list("finished", path)[1])
        p.expect(219, not gone, f"keys have left the bucket `finished`, so a sync has their records twice: {gone}")
    for key, (size, _) in list(digests.items()):
        p.expect(219, fetch("now", key, size) is not None, f"{key} can no longer be read")
    _, first, after = s3.page("now", "d/narrow.")
    for method in ("PUT", "DELETE"):
        key, size = next(iter(first.items()))
        status = s3.ask(f"/now/{key}", method=method).status
        p.expect(221, status >= 400 and fetch("now", key, size), f"{method} gets {status}")
    c.must("rm", PATHS[0])
    p.expect(220, after and (status := s3.page("now", "d/narrow.", after)[0]) == 400, f"the next page of a removed file gets {status}")
    p.expect(220, b"NoSuchKey" in s3.ask(f"/now/{key}").body, "an object of a removed file isn't NoSuchKey")
