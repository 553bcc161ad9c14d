"""Numbers, keys, headers and directories, through the command line, Python and the gateway."""

import base64
import gzip
import json
import pickle
import time
import uuid
import zlib

import pyarrow
import pytest
import tallyfs
from harness import TIMEOUT

COUNT = 3000


@pytest.fixture(scope="module")
def fs(cluster):
    return tallyfs.connect(cluster.addrs, timeout=TIMEOUT)


@pytest.fixture(scope="module")
def wide(fs):
    """A wide file of several chunks, and its records in the order of their numbers."""
    path = f"/numbered/wide-{uuid.uuid4().hex}"  # A worker may come back to this module, on the same cluster.
    fs.appender(path).close()
    fs.set_width_limits(path, min=3)
    for writer in range(10):
        with fs.appender(path, producer=str(writer), compression="none") as out:
            for nth in range(COUNT // 10):
                out.append(f"{writer} {nth} ".ljust(1000, "x"))
    records = list(fs.read(path, number_order=True))
    assert [record.number for record in records] == list(range(COUNT))
    assert len({record.data for record in records}) == COUNT
    return path, [record.data for record in records]


def test_every_interface_gives_the_same_records_for_a_range_of_numbers(cluster, fs, wide, capfd):
    path, data = wide
    assert fs.numbers(path) == range(COUNT)
    assert [record.data for record in fs.read(path, from_number=7, to_number=2500)] == data[7:2500]
    table = pyarrow.table(fs.scan(path, from_number=7, to_number=2500))
    assert (table["number"].to_pylist(), table["data"].to_pylist()) == (list(range(7, 2500)), data[7:2500])
    splits = pickle.loads(pickle.dumps(fs.splits(path, 1, from_number=7)))
    assert len(splits) > 1 and (splits[0].from_number, splits[-1].to_number) == (7, COUNT)
    assert [record.data for split in splits for record in fs.read(split)] == data[7:]
    for command in ["cat", "tail"]:
        printed = cluster.run(command, path, "--from-number", "7", "--to-number", "2500")
        assert printed.splitlines() == data[7:2500] and "warning" not in capfd.readouterr().err
    lines = cluster.gateway.get(f"{path}?from_number=7&to_number=9&format=json").read().splitlines()
    assert [(it["number"], base64.b64decode(it["data"])) for it in map(json.loads, lines)] == [(7, data[7]), (8, data[8])]


def test_a_wide_file_has_last_records_and_cursors_in_the_order_of_numbers(cluster, fs, wide, tmp_path):
    path, data = wide
    assert cluster.run("tail", "-n", "5", "--order", "number", path).splitlines() == data[-5:]
    assert cluster.gateway.get(f"{path}?last=5&order=number").read().splitlines() == data[-5:]
    assert cluster.run("tail", path, "-n", "2", "--to-number", "10").splitlines() == data[8:10]
    cursor = tmp_path / "cursor"
    assert cluster.run("cat", path, "--to-number", "10", "--cursor", cursor).splitlines() == data[:10]
    assert pyarrow.table(fs.scan(path, cursor=cursor.read_text()))["data"].to_pylist() == data[10:]
    assert cluster.run("cat", path, "--cursor", cursor).splitlines() == data[10:]


def test_bad_numbers_get_clear_errors(cluster, fs, wide, capfd):
    path, _ = wide
    for bad in [{"from_number": -1}, {"to_number": "7"}, {"from_number": 2, "to_number": 1}, {"from_number": 0, "stop": 5}]:
        with pytest.raises(tallyfs.Invalid, match="number"):
            fs.read(path, **bad)
    for bad in [["--from-number", "x"], ["--from-number", "2", "--to-number", "1"], ["--from-number", "0", "--to", "5"]]:
        printed = cluster.run("cat", path, *bad, check=False)
        assert printed == b"" and "number" in capfd.readouterr().err
    for bad in ["from_number=-1", "from_number=2&to_number=1", "from_number=0&last=1", "order=number&from=0"]:
        assert cluster.gateway.get(f"{path}?{bad}").status == 400


def test_a_scan_of_a_directory_has_each_records_path_key_and_headers(fs, path):
    headers = [("trace", b"1"), ("trace", b"2")]
    for name in ["b/deep", "a"]:
        with fs.appender(f"{path}/{name}") as out:
            out.append("plain")
            out.append(name, key=b"k", headers=headers)
    plain, keyed = pickle.loads(pickle.dumps(list(fs.read(f"{path}/a"))))
    assert (plain.key, plain.headers, plain.number, keyed.key, keyed.headers) == (None, [], None, b"k", headers)
    assert [split.path for split in fs.splits(path)] == [f"{path}/a", f"{path}/b/deep"]
    assert pyarrow.table(fs.scan(path))["data"].to_pylist() == [b"plain", b"a", b"plain", b"b/deep"]
    rows = pyarrow.table(fs.scan(path, columns=["path", "number", "key", "headers"])).to_pylist()
    pairs = [{"key": name, "value": value} for name, value in headers]
    assert rows[1:3] == [
        {"path": f"{path}/a", "number": 1, "key": b"k", "headers": pairs},
        {"path": f"{path}/b/deep", "number": 0, "key": None, "headers": []},
    ]
    micros = pyarrow.table(fs.scan(path, columns=["time"]))["time"].cast("int64")[1].as_py()
    assert micros == round(keyed.time * 1e6) and abs(keyed.time - time.time()) < 600
    with pytest.raises(tallyfs.Invalid, match="no column"):
        fs.scan(path, columns=["value"])


def test_the_gateway_compresses_a_reply_and_holds_none_of_a_tail_back(cluster, wide):
    path, data = wide
    text = b"".join(line + b"\n" for line in data)

    def get(query, encoding):
        connection = cluster.gateway.connect()
        connection.request("GET", f"/v1/files{path}?{query}", headers={"Accept-Encoding": encoding})
        return connection.getresponse()

    def unzstd(body):
        return pyarrow.decompress(body, len(text), "zstd", asbytes=True)

    for encoding, decompress in [("gzip", gzip.decompress), ("zstd", unzstd)]:
        reply = get("order=number", encoding)
        body = reply.read()
        assert (reply.getheader("Content-Encoding"), decompress(body)) == (encoding, text)
        assert len(body) < len(text) / 10
    tail, decoder, received = get("order=number&last=1&follow=true", "gzip"), zlib.decompressobj(31), b""
    while not received.endswith(b"\n"):
        received += decoder.decompress(tail.read1())
    assert received == data[-1] + b"\n"


def test_the_column_number_changes_no_window_of_a_wide_file(cluster, path):
    fs = tallyfs.connect(cluster.addrs)
    writers = [fs.appender(path, producer=f"host-{nth}") for nth in range(8)]
    fs.set_width_limits(path, min=3)

    def write_and_note_the_time():
        for writer in writers * 10:
            writer.append("click").result()
        return time.time()

    def scan(*columns, **bounds):
        return sorted(pyarrow.table(fs.scan(path, columns=columns, **bounds)).to_pylist(), key=lambda row: row["offset"])

    first, second, _ = (write_and_note_the_time() for _ in range(3))
    numbers = {row["offset"]: row["number"] for row in scan("offset", "number")}
    for bounds in [dict(until=first), dict(since=first, until=second), dict(since=second)]:
        expected = [{**row, "number": numbers[row["offset"]]} for row in scan("offset", **bounds)]
        assert expected and scan("offset", "number", **bounds) == expected
