"""What proxies and ordinary HTTP clients need of the gateway."""

import http.client
import json
import time

import pytest
import tallyfs

LARGE_BODY = (b"x" * 999 + b"\n") * 32_000


@pytest.mark.parametrize("connection", ["keep-alive", "close"])
@pytest.mark.parametrize(
    "method, target, headers, status",
    [
        ("POST", "/v1/files//a", {}, 400),
        ("POST", "/v1/files/a", {"Origin": "null"}, 403),
        ("POST", "/v2/files/a", {}, 404),
        ("PUT", "/v1/files/a", {}, 405),
    ],
)
def test_the_refusal_of_a_large_body_reaches_its_sender(cluster, method, target, headers, status, connection):
    assert cluster.gateway.request(method, target, LARGE_BODY, {**headers, "Connection": connection}).status == status


def test_a_sender_whose_body_outlasts_the_timeout_is_told_so_and_keeps_its_connection(cluster, path):
    def slow_body():
        yield b"first\n"
        time.sleep(2)
        yield LARGE_BODY

    with cluster.another_gateway("--timeout", "1s") as gateway:
        connection = gateway.connect()
        connection.request("POST", f"/v1/files{path}", slow_body())
        reply = connection.getresponse()
        assert reply.status == 503 and b"--timeout" in reply.read()
        connection.request("GET", "/health")
        assert connection.getresponse().status == 200


@pytest.mark.parametrize("cursors, stop", [("true", ""), ("false", ""), ("false", "&to_number=9")])
def test_a_quiet_json_tail_is_never_silent_for_long(cluster, path, cursors, stop):
    cluster.gateway.post(path, b"first")
    with cluster.another_gateway("--timeout", "2s") as gateway:
        # This is nginx's default limit on silence.
        connection = http.client.HTTPConnection(gateway.addr, timeout=60)
        connection.request("GET", f"/v1/files{path}?follow=true&format=json&cursors={cursors}{stop}")
        tail = connection.getresponse()
        text = b"".join(tail.read1() for _ in range(4))
        cluster.gateway.post(path, b"second")
        while b"c2Vjb25k" not in text:
            text += tail.readline()
    lines = [json.loads(line) for line in text.splitlines()]
    assert [line["data"] for line in lines if "cursor" not in line] == ["Zmlyc3Q=", "c2Vjb25k"]
    if cursors == "true":
        assert cluster.gateway.get(f"{path}?cursor={lines[-2]['cursor']}").read() == b"second\n"


@pytest.mark.parametrize("check", [b"OPTIONS /", b"OPTIONS /health", b"HEAD /health", b"GET /health"])
def test_a_load_balancers_health_check_passes(cluster, check):
    with cluster.gateway.socket() as peer:
        peer.sendall(check + b" HTTP/1.0\r\n\r\n")
        assert b" 200 " in peer.recv(1000)


def test_a_directory_is_listed_whole_if_it_is_named_with_a_slash(cluster, path):
    def listing(directory):
        return [json.loads(line) for line in cluster.gateway.get(f"{directory}/").read().splitlines()]

    fs, names = tallyfs.connect(cluster.addrs), [f"{number:0250}" for number in range(1100)]
    for name in names:
        fs.mkdir(f"{path}/{name}")
    cluster.gateway.post(f"{path}/file", b"")
    *directories, file = listing(path)
    assert directories == [{"name": name, "type": "directory"} for name in names]
    assert file == {"name": "file", "type": "file", "records": 0, "bytes": 0}
    assert listing(f"{path}/{names[0]}") == []
    assert {"name": "tests", "type": "directory"} in listing("")
    assert [cluster.gateway.get(path + rest).status for rest in ["?at=0", "/file/", "/missing/"]] == [409, 409, 404]
    assert cluster.gateway.request("GET", "/v1/files/", headers={"Origin": "null"}).status == 403
