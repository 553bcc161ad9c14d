"""Odd requests in OTLP: one log record never costs its neighbours, and no full success covers one that was left out."""

import contextlib
import json
import random

import pytest
from google.protobuf.json_format import MessageToJson
from google.rpc.status_pb2 import Status
from opentelemetry.proto.collector.logs.v1.logs_service_pb2 import ExportLogsServiceRequest, ExportLogsServiceResponse

PROTOBUF = "application/x-protobuf"
GOOD = {"body": {"stringValue": "good"}}


def post(cluster, path, body, kind="application/json"):
    with contextlib.closing(cluster.gateway.connect()) as connection:
        connection.request("POST", f"/v1/otlp{path}/v1/logs", body, {"Content-Type": kind})
        reply = connection.getresponse()
        assert reply.headers["Content-Type"] == kind
        return reply.status, reply.read() if kind == PROTOBUF else json.load(reply)


def stored(cluster, path):
    return [json.loads(line) for line in cluster.lines(path)]


def resource(*logs, **more):
    return {"scopeLogs": [{"logRecords": logs}], **more}


def request(*resources, **more):
    return json.dumps({"resourceLogs": resources, **more})


def test_half_of_a_surrogate_pair_and_a_stray_byte_are_replaced(cluster, path):
    texts = ["a\ud83d", "\ude00b", "\ud83d\U0001f600", "\\ud83d", "\\\ud83d\n", "caf#"]
    body = request(resource(*({"body": {"stringValue": text}} for text in texts))).encode().replace(b"#", b"\xe9")
    assert post(cluster, path, body) == (200, {})
    expected = ["a\ufffd", "\ufffdb", "\ufffd\U0001f600", "\\ud83d", "\\\ufffd\n", "caf\ufffd"]
    assert [log["body"] for log in stored(cluster, path)] == expected


def test_no_string_in_protobuf_has_to_be_utf8(cluster, path):
    log = {"severity_text": "a#", "event_name": "b#", "attributes": [{"key": "c#"}]}
    scopes = [{"scope": {"name": "d#", "version": "e#"}, "log_records": [log]}]
    body = ExportLogsServiceRequest(resource_logs=[{"scope_logs": scopes}]).SerializeToString()
    assert post(cluster, path, body.replace(b"#", b"\xe9"), PROTOBUF) == (200, b"")
    assert cluster.run("cat", path).decode().count("\ufffd") == 5


@pytest.mark.parametrize("kind", [PROTOBUF, "application/json"])
def test_keys_that_are_mended_alike_keep_their_values(cluster, path, kind):
    pairs = [{"key": key, "value": {"int_value": number}} for number, key in enumerate(["a#", "a%", "a\ufffd~2"])]
    message = ExportLogsServiceRequest(resource_logs=[{"scope_logs": [{"log_records": [{"attributes": pairs}]}]}])
    body = message.SerializeToString() if kind == PROTOBUF else MessageToJson(message).encode()
    assert post(cluster, path, body.replace(b"a#", b"a\xf6").replace(b"a%", b"a\xfc"), kind)[0] == 200
    assert stored(cluster, path)[0]["attributes"] == {"a\ufffd": 0, "a\ufffd~2": 1, "a\ufffd~2~3": 2}


def test_a_severity_number_may_be_given_by_its_name(cluster, path):
    logs = [{"severity_number": number} for number in range(1, 25)]
    body = MessageToJson(ExportLogsServiceRequest(resource_logs=[{"scope_logs": [{"log_records": logs}]}]))
    assert "SEVERITY_NUMBER_INFO" in body and post(cluster, path, body) == (200, {})
    assert [log["severity_number"] for log in stored(cluster, path)] == list(range(1, 25))


def nested(depth):
    return {"kvlistValue": {"values": [{"key": "k", "value": nested(depth - 1)}]}} if depth else {}


@pytest.mark.parametrize(
    "bad",
    [
        resource({"body": nested(40)}),
        resource({"timeUnixNano": "noon"}),
        resource({"message": "not OTLP"}),
        resource(GOOD, resource={"attributes": 5}),
        {"scopes": [{"logRecords": [GOOD]}]},
        {"scopeLogs": [{"records": [GOOD]}]},
    ],
)
def test_what_cant_be_decoded_is_reported_and_costs_no_neighbour(cluster, path, bad):
    assert post(cluster, path, request(bad))[0] == 400
    status, reply = post(cluster, path, request(resource(GOOD), bad, resource(GOOD)))
    assert (status, reply["partialSuccess"]["rejectedLogRecords"]) == (200, "1")
    assert stored(cluster, path) == [{"body": "good"}] * 2


def test_protobuf_gets_a_partial_success_or_a_status(cluster, path):
    def body(*texts):
        scopes = [{"log_records": [{"body": {"string_value": text}} for text in texts]}]
        whole = ExportLogsServiceRequest(resource_logs=[{"scope_logs": scopes}]).SerializeToString()
        return whole.replace(b"\x03bad", b"\x09bad")

    status, reply = post(cluster, path, body("bad", "good"), PROTOBUF)
    assert (status, ExportLogsServiceResponse.FromString(reply).partial_success.rejected_log_records) == (200, 1)
    status, reply = post(cluster, path, body("bad"), PROTOBUF)
    assert status == 400 and "OTLP" in Status.FromString(reply).message
    assert stored(cluster, path) == [{"body": "good"}]


def test_older_and_later_exporters_logs_are_stored_once(cluster, path):
    old = {"instrumentationLibraryLogs": [{"logs": [GOOD]}]}
    later = resource({"body": {"laterValue": 1, "stringValue": "good"}}, {"body": {"laterValue": 1}})
    assert post(cluster, path, request(old, resource(GOOD, **old), later, laterField={})) == (200, {})
    assert [log["body"] for log in stored(cluster, path)] == ["good"] * 3 + [{"laterValue": 1}]


def test_json_from_protobufs_own_printer_gives_the_same_record(cluster, path):
    log = {"body": {"string_value": "a"}, "trace_id": bytes(range(16)), "span_id": bytes(range(8)), "time_unix_nano": 7}
    message = ExportLogsServiceRequest(resource_logs=[{"scope_logs": [{"log_records": [log]}]}])
    post(cluster, path, message.SerializeToString(), PROTOBUF)
    post(cluster, path, MessageToJson(message, preserving_proto_field_name=True))
    first, second = stored(cluster, path)
    assert first == second


def test_copies_of_a_resource_dont_count_as_the_body(cluster, path):
    attributes = [{"key": "process.command_line", "value": {"stringValue": "x" * 10_000}}]
    body = request(resource(*[GOOD] * 200, resource={"attributes": attributes}))
    with cluster.another_gateway("--max-body", "1MiB") as gateway:
        assert gateway.request("POST", f"/v1/otlp{path}/v1/logs", body, {"Content-Type": "application/json"}).status == 200
    assert len(stored(cluster, path)) == 200


def test_doubles_in_json_are_stored_exactly(cluster, path):
    draw = random.Random(1)
    doubles = [draw.uniform(0, 1000) for _ in range(1000)]
    post(cluster, path, request(resource(*({"body": {"doubleValue": double}} for double in doubles))))
    assert [log["body"] for log in stored(cluster, path)] == doubles
