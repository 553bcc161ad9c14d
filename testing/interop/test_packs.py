"""Compression, keys, headers and large records through each interface, and OpenTelemetry's logs."""

import base64
import http.client
import json
import os
import subprocess
import sys
import zlib
from urllib.parse import urlencode

import pyarrow
import pytest
import tallyfs
import wire
from faulty_packs import upgraded_with_faulty_pack
from harness import TIMEOUT, Cluster, eventually

LINES = [
    b'10.0.%d.%d - - "GET /products/%d HTTP/1.1" 200 "-" "Mozilla/5.0 (X11; Linux x86_64)"' % (n % 3, n % 7, n % 50)
    for n in range(5000)
]
TEXT = b"\n".join(LINES) + b"\n"
LARGEST = 1 << 20


@pytest.fixture(scope="module")
def cluster():
    """Its chunks have room for the largest record, and its writers have their default compression."""
    with pytest.MonkeyPatch.context() as patch:
        patch.delenv("TALLYFS_COMPRESSION")
        with Cluster.start(servers=3, chunk_size="4MiB") as cluster:
            yield cluster


@pytest.fixture
def fs(cluster):
    return tallyfs.connect(cluster.addrs, timeout=TIMEOUT)


def shrinkage(cluster, path):
    def counted():
        stat = json.loads(cluster.run("stat", path, "--json"))
        return stat["records"] >= len(LINES) and stat

    stat = eventually("a heartbeat has reported the records", counted)
    assert (stat["records"], stat["payload_bytes"]) == (len(LINES), len(TEXT) - len(LINES))
    return stat["payload_bytes"] / stat["stored_bytes"]


def encode(data):
    return base64.b64encode(data).decode()


def test_every_interface_compresses_unless_told_not_to(cluster, fs, path):
    cluster.run("append", f"{path}/command", input=TEXT)
    cluster.run("append", f"{path}/command-none", "--compression", "none", input=TEXT)
    cluster.gateway.post(f"{path}/gateway", TEXT)
    numbered = {"Tallyfs-Producer": "p", "Tallyfs-Sequence": "1", "Tallyfs-Sequence-Never-Restarts": "true"}
    with cluster.another_gateway() as other:
        replies = [gateway.post(f"{path}/numbered", TEXT, headers=numbered).json for gateway in [cluster.gateway, other]]
    assert replies == [{"offsets": [record.offset for record in fs.read(f"{path}/numbered")]}] * 2
    for name, options in [("python", {}), ("python-none", {"compression": "none", "linger": 60})]:
        with fs.appender(f"{path}/{name}", **options) as out:
            acks = list(map(out.append, LINES))
        assert fs.read_at(f"{path}/{name}", acks[777].result()).data == LINES[777]
    for name in ["command", "command-none", "gateway", "numbered", "python", "python-none"]:
        assert cluster.lines(f"{path}/{name}") == LINES
        least, most = (0.85, 1) if name.endswith("none") else (6, 100)
        assert least < shrinkage(cluster, f"{path}/{name}") < most, name


def test_every_interface_takes_keys_headers_and_the_largest_record(cluster, fs, path):
    large = os.urandom(LARGEST)
    given = {"data": encode(large), "key": encode(b"\xff"), "headers": {"trace": encode(b"1")}}
    cluster.run("append", path, "--format", "json", "--key", "other", input=f'{json.dumps(given)}\n{{"data": "YQ=="}}'.encode())
    query = urlencode({"key": "é", "headers": '{"trace": "2"}'})
    assert cluster.gateway.post(f"{path}?{query}", large, "application/octet-stream").status == 200
    for key in ["k", "k", "another"]:
        cluster.gateway.post(f"{path}?key={key}", b"b", headers={"Tallyfs-Producer": "p", "Tallyfs-Sequence": "1", "Tallyfs-Sequence-Never-Restarts": "true"})
    assert cluster.gateway.post(path, large + b"x", "application/octet-stream").status == 413
    for bad in ["[]", '{"": "x"}']:
        assert cluster.gateway.post(f"{path}?{urlencode({'headers': bad})}", b"x").status == 400
    latin_1 = cluster.gateway.post(f"{path}?key=M%F6ller", b"x")
    assert latin_1.status == 400 and "UTF-8" in str(latin_1.json)
    with fs.appender(path) as out:
        out.append(large, key=b"", headers={"trace": "3"})
        out.append("c", headers=[("via", b"a"), ("via", b"b")])
        pytest.raises(tallyfs.Invalid, out.append, large + b"x")
        pytest.raises(tallyfs.Invalid, out.append, "x", key=bytes(1 << 16))
        pytest.raises(tallyfs.Invalid, out.append, "x", headers={"": "x"})
        pytest.raises(TypeError, out.append, "x", headers={"trace": 3})
    expected = [
        (b"\xff", [("trace", b"1")], large),
        (b"other", [], b"a"),
        ("é".encode(), [("trace", b"2")], large),
        (b"k", [], b"b"),
        (b"another", [], b"b"),
        (b"", [("trace", b"3")], large),
        (None, [("via", b"a"), ("via", b"b")], b"c"),
    ]
    cluster.run("append", f"{path}-copy", "--format", "json", input=cluster.run("cat", path, "--format", "json"))
    for file in [path, f"{path}-copy"]:
        assert [(record.key, record.headers, record.data) for record in fs.read(file)] == expected


def test_the_gateway_takes_whole_bodies_in_zstd_and_deflate(cluster, path):
    def zstd(data):
        return pyarrow.compress(data, "zstd", asbytes=True)

    def post(coding, body):
        return cluster.gateway.post(path, body, headers={"Content-Encoding": coding}).status

    bodies = [("zstd", zstd(TEXT[:9]) + zstd(TEXT[9:])), ("deflate", zlib.compress(TEXT)), ("deflate", zlib.compress(TEXT)[2:-4])]
    for coding, body in bodies:
        assert [post(coding, it) for it in [body[:-1], body[: len(body) // 2], body + b"more", body]] == [400, 400, 400, 200]
    assert post("zstd", zstd(b"a\n" * (1 << 20)) * 2000) == 413
    assert cluster.lines(path) == LINES * len(bodies)


def test_a_gateway_that_doesnt_compress_takes_large_records_in_numbered_batches(cluster, path):
    records, label = [b"a", b"x" * 300_000, b"b"], {"Tallyfs-Producer": "p", "Tallyfs-Sequence": "1", "Tallyfs-Sequence-Never-Restarts": "true"}
    with cluster.another_gateway("--compression", "none") as plain, cluster.another_gateway("--compression", "zstd") as packing:
        first, retry = (gateway.post(path, b"\n".join(records), headers=label) for gateway in [plain, packing])
    assert (first.status, retry.json, retry.headers["Tallyfs-Repeat"]) == (200, first.json, "true")
    assert cluster.lines(path) == records


EXPORTER = """
from opentelemetry._logs import SeverityNumber
from opentelemetry.exporter.otlp.proto.http._log_exporter import OTLPLogExporter
from opentelemetry.sdk._logs import LoggerProvider
from opentelemetry.sdk._logs.export import BatchLogRecordProcessor
from opentelemetry.trace import NonRecordingSpan, SpanContext, use_span

provider = LoggerProvider()
provider.add_log_record_processor(BatchLogRecordProcessor(OTLPLogExporter()))
logger = provider.get_logger("fetcher", "1.2")
with use_span(NonRecordingSpan(SpanContext(0xAB, 0xCD, is_remote=False))):
    logger.emit(
        timestamp=1_800_000_000_000_000_001,
        observed_timestamp=1_800_000_001_000_000_000,
        severity_number=SeverityNumber.WARN,
        severity_text="WARN",
        body="slow é",
        attributes={"tries": -3, "seconds": 1.5, "cached": False, "hosts": ["a", "b"]},
    )
logger.emit(body="x" * (2 << 20))
logger.emit(body={"raw": b"\\xff"})
provider.shutdown()
"""
EXPORTED = {
    "time": "2027-01-15T08:00:00.000000001Z",
    "observed_time": "2027-01-15T08:00:01.000000000Z",
    "severity": "WARN",
    "severity_number": 13,
    "body": "slow é",
    "attributes": {"tries": -3, "seconds": 1.5, "cached": False, "hosts": ["a", "b"]},
    "trace_id": "ab".zfill(32),
    "span_id": "cd".zfill(16),
    "scope": {"name": "fetcher", "version": "1.2"},
}


def test_opentelemetrys_own_exporter_gets_a_record_for_each_log(cluster, path):
    for endpoint, compression, file in [("", "none", "/logs/otel"), (f"/v1/otlp{path}", "gzip", path)]:
        settings = {
            "OTEL_EXPORTER_OTLP_ENDPOINT": f"http://{cluster.gateway.addr}{endpoint}",
            "OTEL_EXPORTER_OTLP_COMPRESSION": compression,
            "OTEL_SERVICE_NAME": "crawler",
        }
        subprocess.run([sys.executable, "-c", EXPORTER], env=settings, check=True, timeout=TIMEOUT)
        first, last = map(json.loads, cluster.lines(file))
        assert first.pop("resource")["service.name"] == "crawler"
        assert (first, last["body"]) == (EXPORTED, {"raw": "/w=="})


def test_logs_in_json_give_the_same_records(cluster, path):
    def post(body, kind="application/json", suffix="/v1/logs"):
        return cluster.gateway.request("POST", f"/v1/otlp{path}{suffix}", body, {"Content-Type": kind})

    values = {
        "tries": {"intValue": "-3"},
        "seconds": {"doubleValue": 1.5},
        "cached": {"boolValue": False},
        "hosts": {"arrayValue": {"values": [{"stringValue": "a"}, {"stringValue": "b"}]}},
    }
    log = {
        "timeUnixNano": "1800000000000000001",
        "observedTimeUnixNano": 1_800_000_001_000_000_000,
        "severityNumber": 13,
        "severityText": "WARN",
        "body": {"stringValue": "slow é"},
        "attributes": [{"key": key, "value": value} for key, value in values.items()],
        "traceId": "AB".zfill(32),
        "spanId": "CD".zfill(16),
        "flags": None,
        "aFieldOfTheFuture": 1,
    }
    logs = [log, {"body": {"stringValue": "x" * LARGEST}}]
    body = json.dumps({"resourceLogs": [{"scopeLogs": [{"logRecords": logs, "scope": EXPORTED["scope"]}]}]})
    refusals = [
        post(body[:-1]),
        post('{"a": 1}'),
        post(b"\n\x05\x12", "application/x-protobuf"),
        post(body, "text/plain"),
        post(body, suffix="/v1/traces"),
    ]
    assert [reply.status for reply in refusals] == [400, 400, 400, 415, 404]
    reply = post(body)
    assert (reply.status, json.loads(reply.text)["partialSuccess"]["rejectedLogRecords"]) == (200, "1")
    assert list(map(json.loads, cluster.lines(path))) == [EXPORTED]


@pytest.fixture
def with_faulty_pack():
    """A cluster and a token. Its `/file` has a pack that can't be decoded, between two records."""
    with upgraded_with_faulty_pack(wire.Secured) as (cluster, token):
        cluster.run("append", "/file", input=b"after")
        yield cluster, token


def test_every_reply_of_the_gateway_tells_of_a_pack_that_cant_be_decoded(with_faulty_pack):
    cluster, token = with_faulty_pack

    def get(query):
        connection = http.client.HTTPSConnection(cluster.gateway.addr, context=cluster.tls, timeout=TIMEOUT)
        connection.request("GET", f"/v1/files/file?{query}", headers={"Authorization": f"Bearer {token}"})
        return connection.getresponse()

    assert ["skipped" in json.loads(line) for line in get("format=json")] == [False, True, False]
    for query in ["format=lines", "format=lines&follow=true"]:
        with pytest.raises(http.client.IncompleteRead) as cut:
            get(query).read()
        assert cut.value.partial == b"before\nafter\n"


@pytest.mark.parametrize(
    "command, consent",
    [
        ("cat /file {flag}", "--allow-gaps"),
        ("cat /file {flag} --cursor {directory}/place{flag}", "--allow-gaps"),
        ("consume job{flag} /file {flag} -- cat", "--allow-gaps"),
    ],
)
def test_a_command_gives_the_other_records_and_then_fails_for_such_a_pack(with_faulty_pack, tmp_path, command, consent):
    cluster, _ = with_faulty_pack
    with pytest.raises(subprocess.CalledProcessError) as failed:
        cluster.run(*command.format(flag="", directory=tmp_path).split())
    assert (failed.value.returncode, failed.value.stdout) == (1, b"before\nafter\n")
    assert cluster.run(*command.format(flag=consent, directory=tmp_path).split()) == b"before\nafter\n"


def test_python_gives_the_other_records_and_then_raises_for_such_a_pack(with_faulty_pack):
    cluster, token = with_faulty_pack
    fs, records = tallyfs.connect(cluster.addrs, token=token), []
    with pytest.raises(pyarrow.ArrowException, match="stored wrongly"):
        pyarrow.table(fs.scan("/file"))
    with pytest.raises(tallyfs.Error, match="stored wrongly"):
        records.extend(record.data for record in fs.read("/file"))
    assert pyarrow.table(fs.scan("/file", allow_gaps=True))["data"].to_pylist() == records == [b"before", b"after"]


def test_python_tells_a_null_header_from_an_empty_one(cluster, fs, path):
    cluster.run("append", path, "--format", "json", input=b'{"data": "YQ==", "headers": [["null", null], ["empty", ""]]}')
    assert [record.headers for record in fs.read(path)] == [[("null", None), ("empty", b"")]]
