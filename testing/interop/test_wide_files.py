"""The gateway's reads and the Python package, on a file with several leases."""

import json
import pickle
import subprocess
import warnings

import duckdb
import pyarrow
import pytest
import tallyfs
from harness import TIMEOUT, running, tool


class WideFile:
    """A file with a writer in each of two leases. Each of the writers that it took to find those has appended b"first"."""

    def __init__(self, cluster, path):
        self.cluster, self.path = cluster, path
        self.fs = tallyfs.connect(cluster.addrs, timeout=TIMEOUT)
        self.fs.appender(path).close()
        cluster.run("width", path, "--min", "2", "--max", "2")
        writers = {}
        while not writers or max(writers) - min(writers) < 2**19:
            writer = self.fs.appender(path, compression="none")
            writers[writer.append(b"first").result()] = writer
        self.low, self.high, self.first = writers[min(writers)], writers[max(writers)], [b"first"] * len(writers)

    def append_high_then_low(self):
        """The newer record gets the lower offset."""
        high, low = self.high.append(b"high").result(), self.low.append(b"low").result()
        assert low < high
        return high, low

    def narrow(self):
        self.cluster.run("width", self.path, "--min", "1", "--max", "1")

    def get(self, query):
        return self.cluster.gateway.request("GET", f"/v1/files{self.path}?{query}")

    def cursor(self, query=""):
        """The last line of a reply with cursors."""
        return json.loads(self.get(f"format=json&cursors=true&{query}").text.splitlines()[-1])["cursor"]

    def read(self, **options):
        return [record.data for record in self.fs.read(self.path, **options)]


@pytest.fixture
def wide(cluster, path):
    return WideFile(cluster, path)


def test_the_gateway_reads_from_cursor_to_cursor(wide):
    start = wide.cursor()
    assert wide.get(f"cursor={start}").text == ""
    start = wide.cursor(f"cursor={start}")
    wide.append_high_then_low()
    stop = wide.cursor("last=0")
    wide.low.append(b"later").result()
    assert wide.get(f"cursor={start}&to_cursor={stop}").text == "low\nhigh\n"
    assert wide.get(f"cursor={stop}").text == "later\n"
    assert wide.read(cursor=stop) == [b"later"]


def test_the_gateway_refuses_a_bare_offset_and_says_what_to_use(wide):
    high, low = wide.append_high_then_low()
    for query in [f"from={high}", f"to={high}", f"from={high}&follow=true", f"from={high}&follow=true&order=offset"]:
        refusal = wide.get(query)
        assert refusal.status == 400 and "cursors=true" in refusal.text and "seek" not in refusal.text
    assert wide.get(f"from={high}&seek=true").text == "high\n"
    assert wide.get(f"from={low}&to={low + 1}&seek=true").text == "low\n"
    for query in ["seek=true", "order=offset", "follow=true&order=time", "to=1&to_cursor=x", "cusor=x"]:
        assert wide.get(query).status == 400, query


def test_the_gateway_gives_the_one_record_at_an_acknowledged_offset(wide):
    high, low = wide.append_high_then_low()
    assert [wide.get(f"at={high}").text, wide.get(f"at={low}&format=raw").text] == ["high\n", "low"]
    assert json.loads(wide.get(f"at={low}&format=json").text)["offset"] == low
    for offset in [low + 1, low + 2**20, high + 2**40]:
        refusal = wide.get(f"at={offset}")
        assert refusal.status == 404 and f"no record starts at offset {offset}" in refusal.text
    for other in ["from=0", "to=1", "last=1", "follow=true", "format=json&cursors=true"]:
        assert wide.get(f"at={low}&{other}").status == 400, other


def test_reads_warn_that_offsets_are_not_in_order_of_time_unless_they_resume_from_a_cursor(wide):
    assert "order of time" in wide.get("last=999").headers["Tallyfs-Warning"]
    for read in [wide.fs.read, wide.fs.scan, wide.fs.splits]:
        with pytest.warns(tallyfs.WideFileWarning, match="order of time"):
            read(wide.path)

    cursor, narrow = wide.cursor(), wide.path + "-narrow"
    wide.fs.appender(narrow).close()
    assert "Tallyfs-Warning" not in wide.get(f"cursor={cursor}").headers
    assert "Tallyfs-Warning" not in wide.cluster.gateway.request("GET", f"/v1/files{narrow}").headers
    with warnings.catch_warnings():
        warnings.simplefilter("error")
        for read in [wide.fs.read, wide.fs.scan]:
            read(wide.path, cursor=cursor)
            read(narrow)


def test_the_last_records_are_refused_where_nobody_can_know_which_are_the_newest(wide):
    wide.append_high_then_low()
    refusal = wide.get("last=1")
    assert refusal.status == 400 and "last=0" in refusal.text
    with pytest.raises(tallyfs.AmbiguousOffset, match="newest"):
        wide.read(last=1)
    wide.narrow()
    wide.low.append(b"newest").result()
    assert wide.get("last=1").text == "newest\n"


def test_python_does_not_take_the_end_of_a_wide_file_for_no_bound(wide):
    with pytest.raises(tallyfs.AmbiguousOffset, match="cursor"):
        wide.read(start=0, stop=wide.fs.stat(wide.path).stop)


def test_curl_follows_every_lease_and_resumes_from_the_last_cursor_that_it_printed(wide):
    tool("curl", "--version")

    def follow(start, appends):
        """Has curl see each append through, and gives the offsets that it printed and its last cursor."""
        url = f"http://{wide.cluster.gateway.addr}/v1/files{wide.path}?follow=true&format=json&cursors=true&{start}"
        with running(["curl", "--silent", "--no-buffer", "--max-time", TIMEOUT, url], stdout=subprocess.PIPE) as curl:
            lines, offsets = map(json.loads, curl.stdout), []

            def next_cursor():
                while "cursor" not in (line := next(lines)):
                    offsets.append(line["offset"])
                return line["cursor"]

            cursor = next_cursor()
            for append in appends:
                offset = append()
                while offset not in offsets:
                    cursor = next_cursor()
            return offsets, cursor

    appends = [lambda writer=writer: writer.append(b"live").result() for writer in (wide.high, wide.low)]
    (higher, lower), cursor = follow("last=0", appends)
    assert lower < higher
    missed = wide.append_high_then_low()
    offsets, _ = follow(f"cursor={cursor}", [lambda offset=offset: offset for offset in missed])
    assert sorted(offsets) == sorted(missed)


def test_followers_in_offset_order_get_rising_offsets(wide):
    high, low = wide.append_high_then_low()
    reply = wide.cluster.gateway.get(f"{wide.path}?follow=true&order=offset&from={low}&seek=true&format=json")
    reader = wide.fs.read(wide.path, follow=True, offset_order=True, start=low, seek=True)
    streams = [(json.loads(line)["offset"] for line in reply), (record.offset for record in reader)]
    assert [next(stream) for stream in streams] == [low, low]
    last = wide.low.append(b"last").result()
    wide.narrow()
    for stream in streams:
        assert next(stream) == last
        while next(stream) != high:
            pass


def test_python_resumes_from_a_cursor_and_refuses_a_bare_offset(wide):
    reader = wide.fs.read(wide.path, follow=True)
    assert [next(reader).data for _ in wide.first] == wide.first
    start = reader.cursor
    high, low = wide.append_high_then_low()
    assert {next(reader).offset, next(reader).offset} == {high, low}
    wide.low.append(b"later").result()
    assert wide.read(cursor=start, stop_cursor=reader.cursor) == [b"low", b"high"]
    assert wide.read(cursor=reader.cursor) == [b"later"]
    assert [wide.fs.read_at(wide.path, offset).data for offset in (high, low)] == [b"high", b"low"]

    for bound in ["start", "stop"]:
        with pytest.raises(tallyfs.AmbiguousOffset, match="cursor") as refusal:
            wide.read(**{bound: high})
        assert "seek" not in str(refusal.value)
    assert wide.read(start=high, seek=True) == [b"high"]
    for options in [dict(seek=True), dict(offset_order=True), dict(stop=1, stop_cursor=start)]:
        with pytest.raises(tallyfs.Invalid):
            wide.read(**options)


def test_splits_and_scans_cover_every_lease_once_and_nothing_later(wide):
    acks = [writer.append(b"%06d" % number * 20_000) for number in range(30) for writer in (wide.low, wide.high)]
    offsets = {ack.result() for ack in acks}
    whole = [record.offset for record in wide.fs.read(wide.path)]
    assert offsets <= set(whole) and len(whole) == len(offsets) + len(wide.first)
    splits, batches = pickle.loads(pickle.dumps((wide.fs.splits(wide.path, 2**20), wide.fs.scan(wide.path))))
    wide.append_high_then_low()
    assert len(splits) >= 6
    assert [record.offset for split in splits for record in wide.fs.read(split)] == whole
    assert pyarrow.table(batches)["offset"].to_pylist() == whole
    assert duckdb.sql("SELECT count(*) FROM batches").fetchall() == [(len(whole),)]


def test_each_scan_from_a_cursor_covers_what_is_new(wide):
    def scan(cursor):
        batches = pickle.loads(pickle.dumps(wide.fs.scan(wide.path, cursor=cursor)))
        return lambda: pyarrow.table(batches)["data"].to_pylist(), batches.cursor

    first, cursor = scan(wide.fs.read(wide.path).cursor)
    wide.append_high_then_low()
    second, cursor = scan(cursor)
    wide.low.append(b"before").result()
    wide.narrow()
    wide.high.append(b"after").result()
    third, cursor = scan(cursor)
    nothing, _ = scan(cursor)
    assert [first(), second(), third(), nothing()] == [wide.first, [b"low", b"high"], [b"before", b"after"], []]
    wide.fs.appender(wide.path + "-other").close()
    with pytest.raises(tallyfs.Invalid, match="another file"):
        wide.fs.scan(wide.path + "-other", cursor=cursor)


def test_a_shippers_batches_stay_in_order_across_restarts_of_its_gateway(wide):
    """Other writers keep both leases in use, and the follower starts while they are open."""
    batches = [b"batch %d" % number for number in range(12)]
    for batch in batches:
        with wide.cluster.another_gateway() as gateway:
            assert gateway.post(wide.path, batch, headers={"Tallyfs-Producer": "till"}).status == 200
        wide.low.append(b"other").result(), wide.high.append(b"other").result()
    assert [data for data in wide.read() if data in batches] == batches
    followed = (record.data for record in wide.fs.read(wide.path, follow=True) if record.data in batches)
    assert [next(followed) for _ in batches] == batches


def test_a_shippers_batches_stay_in_order_through_two_gateways(wide):
    """A load balancer sends the batches to each gateway in turn."""
    with wide.cluster.another_gateway() as one, wide.cluster.another_gateway() as other:
        for shipper in (f"till-{number}" for number in range(100)):
            batches = [f"{shipper} {number}".encode() for number in range(4)]
            for batch, gateway in zip(batches, [one, other] * 2):
                assert gateway.post(wide.path, batch, headers={"Tallyfs-Producer": shipper}).status == 200
            stored = [data for data in wide.read() if data in batches]
            assert stored == batches, f"the batches were read as {stored}"


def test_successive_runs_of_append_are_read_in_order_and_named_ones_spread(cluster, path):
    cluster.run("append", path)
    cluster.run("width", path, "--min", "4")
    lines = [b"%d" % number for number in range(20)]
    for line in lines:
        cluster.run("append", path, input=line)
    assert cluster.lines(path) == lines
    acks = [cluster.run("append", path, "--acks", "--producer", line.decode(), input=line) for line in lines]
    assert len({json.loads(ack)["offset"] >> 20 for ack in acks}) > 1
