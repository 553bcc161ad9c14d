"""The promises of docs/guide/gateway.md."""

import base64
import contextlib
import gzip
import http.client
import json
import os
import re
import resource
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import pytest
from harness import BINARY, TIMEOUT, ROOT, Cluster, Gateway, eventually, is_stopped, running
from operating import Operator

LIMIT = 256 << 10
GZIP = {"Content-Encoding": "gzip"}


def stored(gateway, path):
    records = map(json.loads, gateway.get(f"{path}?format=json").read().splitlines())
    return [(record["offset"], base64.b64decode(record["data"])) for record in records]


def append_memory(gateway):
    return float(re.search(r"append_memory_bytes (\d\S*)", gateway.request("GET", "/metrics").text)[1])


def numbered(sequence, producer="crawler-7"):
    return {"Tallyfs-Producer": producer, "Tallyfs-Sequence": str(sequence), "Tallyfs-Sequence-Never-Restarts": "true"}


@pytest.mark.parametrize(
    "kind, body, records",
    [
        ("text/plain; charset=utf-8", b"a\n\nb\r\n\xff", [b"a", b"b\r", b"\xff"]),
        ("Application/X-NDJSON", b'{"a":1}\n{"a":2}\n', [b'{"a":1}', b'{"a":2}']),
        ("application/json", b' [{"a": "],"}, 1.10 ,[]]\n', [b'{"a": "],"}', b"1.10", b"[]"]),
        ("application/json", b'{"a":\n1}', [b'{"a":\n1}']),
        ("application/json", b"[]", []),
        ("application/json", b'{"a":1}\n', [b'{"a":1}\n']),
        ("application/json", b'\xef\xbb\xbf[{"a":1},{"a":2}]', [b'{"a":1}', b'{"a":2}']),
        ("application/json", b'\xef\xbb\xbf{"a":1}', [b'{"a":1}']),
        ("application/json", b'{"a":1}\n{"a":2}\r\n\n{"a":\n3}{"a":4}\n', [b'{"a":1}', b'{"a":2}', b'{"a":\n3}', b'{"a":4}']),
        pytest.param("application/json", b'{"a":1}\n' * 40_000, [b'{"a":1}'] * 40_000, id="more lines than fit in a record"),
        ("application/jsonlines", b"[1]\n[2]\n", [b"[1]", b"[2]"]),
        ("text/plain", b"", []),
        ("application/octet-stream", b"a\nb\n", [b"a\nb\n"]),
        pytest.param("application/octet-stream", bytes(LIMIT), [bytes(LIMIT)], id="largest"),
    ],
)
@pytest.mark.parametrize("zipped", [False, True])
def test_the_content_type_says_what_the_records_are(cluster, path, kind, body, records, zipped):
    if zipped:
        body = gzip.compress(body[:3]) + gzip.compress(body[3:])
    reply = cluster.gateway.post(path, body, kind, GZIP if zipped else {})
    assert reply.status == 200
    assert stored(cluster.gateway, path) == list(zip(reply.json["offsets"], records, strict=True))


def test_a_body_larger_than_a_chunk_keeps_its_order(cluster, path):
    lines = [b"%099d" % number for number in range(100_000)]
    offsets = cluster.gateway.post(path, b"\n".join(lines)).json["offsets"]
    assert stored(cluster.gateway, path) == list(zip(offsets, lines, strict=True))
    assert cluster.gateway.get(f"{path}?from={offsets[70_000]}&to={offsets[70_002]}").read().split() == lines[70_000:70_002]
    assert cluster.gateway.get(f"{path}?last=1&format=raw").read() == lines[-1]


@pytest.mark.parametrize(
    "status, body, kind, headers",
    [
        (400, b"[1, 2", "application/json", {}),
        (400, b"[1] 2", "application/json", {}),
        (400, b'{"a":1},{"a":2}', "application/json", {}),
        (400, b'{"a":1}\n{"a":', "application/json", {}),
        (400, b'\x1e{"a":1}\n\x1e{"a":2}\n', "application/json", {}),
        (400, "[1, 2]".encode("utf-16"), "application/json", {}),
        (400, "[1, 2]".encode("utf-16-be"), "application/json", {}),
        (400, gzip.compress(b"[1, 2]", mtime=0), "application/json", {}),
        (400, b"", "application/octet-stream", {}),
        (400, gzip.compress(b"a\nb\n", mtime=0)[:-2], "text/plain", GZIP),
        (400, b"a", "text/plain", {"Tallyfs-Sequence": "1"}),
        (400, b"a", "text/plain", {"Tallyfs-Producer": ""}),
        (400, b"a", "text/plain", numbered(-1)),
        (415, b"a", "text/plain", {"Content-Encoding": "br"}),
        pytest.param(413, bytes((1 << 20) + 1), "application/octet-stream", {}, id="large record"),
        pytest.param(413, b"a\n" * (33 << 20), "text/plain", {}, id="large body"),
        pytest.param(413, iter([b"a\n" * (1 << 20)] * 40), "text/plain", {}, id="large chunked body"),
        pytest.param(413, gzip.compress(b"a\n" * (1 << 20)) * 2000, "text/plain", GZIP, id="bomb"),
    ],
)
def test_a_bad_body_appends_nothing(cluster, path, status, body, kind, headers):
    reply = cluster.gateway.post(path, body, kind, headers)
    assert (reply.status, bool(reply.json["error"])) == (status, True)
    assert cluster.gateway.get(path).status == 404, "it left a file"


def test_a_body_that_breaks_off_appends_nothing(cluster, path):
    with cluster.gateway.socket() as peer:
        peer.sendall(b"POST /v1/files%s HTTP/1.1\r\nContent-Type: text/plain\r\nContent-Length: 9\r\n\r\na\nb" % path.encode())
        peer.shutdown(1)
        assert b" 200 " not in peer.recv(1000)
    assert cluster.lines(path) == []


@pytest.mark.parametrize("path", ["/a/../b", "/a/%2e%2e/b", "/a%2f..%2fb", "/..", "/a//b", "/a%00", "/%ff"])
def test_a_bad_path_is_refused(cluster, path):
    assert cluster.gateway.post(path, b"a").status == 400
    assert cluster.gateway.get(path).status == 400


def test_a_missing_file_and_a_directory_have_their_own_codes(cluster, path):
    assert cluster.gateway.get(path).status == 404
    assert cluster.gateway.post(f"{path}?create=false", b"a").status == 404
    assert cluster.gateway.post(f"{path}/below", b"a").status == 200
    assert cluster.gateway.post(path, b"a").status == 409


def test_an_oversized_line_costs_only_itself_unless_asked(cluster, path):
    body = b"before\n" + b"x" * (LIMIT + 1) + b"\nafter\n"
    assert cluster.gateway.post(f"{path}?oversized=refuse", body).status == 413
    assert cluster.lines(path) == []
    reply = cluster.gateway.post(path, body)
    before, oversized, after = reply.json["offsets"]
    assert (reply.status, oversized) == (422, None)
    assert stored(cluster.gateway, path) == [(before, b"before"), (after, b"after")]


def test_the_command_line_and_the_gateway_make_the_same_records_and_count_what_they_skip(cluster, path):
    body = b"\na\r\n\r\n\n \n" + b"x" * LIMIT + b"\n" + b"y" * (LIMIT + 1) + b"\n\n\xff\0last"
    acks = cluster.run("append", f"{path}/cli", "--acks", input=body, check=False)
    with cluster.another_gateway() as gateway:
        reply = gateway.post(f"{path}/http", body).json
        assert gateway.post(f"{path}/more", b"a\n\n").json == {"offsets": [0], "skipped": {"blank": 1, "oversized": 0}}
        metrics = gateway.request("GET", "/metrics").text
    assert cluster.lines(f"{path}/cli") == [b"a\r", b"\r", b" ", b"x" * LIMIT, b"\xff\0last"]
    assert cluster.lines(f"{path}/http") == cluster.lines(f"{path}/cli")
    stored_indexes = [index for index, offset in enumerate(reply["offsets"]) if offset is not None]
    assert [json.loads(ack)["index"] for ack in acks.splitlines()] == stored_indexes == [0, 1, 2, 3, 5]
    assert reply["skipped"] == {"blank": 3, "oversized": 1}
    assert re.findall(r'gateway_skipped_total\{reason="(\w+)"\} (\d+)', metrics) == [("blank", "4"), ("oversized", "1")]


@pytest.mark.parametrize(
    "method, target, saying",
    [
        ("GET", "{file}?snice=1h", "`follow`"),
        ("GET", "{file}?form=json", "`format`"),
        ("GET", "{file}?format=csv", "`lines`"),
        ("GET", "{file}?follow=maybe", "follow"),
        ("GET", "{file}?from=1&from=2", "from"),
        ("GET", "{file}?from=9&to=1", "beyond"),
        ("POST", "{file}?creat=false", "`create`"),
        ("POST", "{file}?format=json", "`oversized`"),
        ("GET", "/metrics?name=x", "no parameters"),
        ("GET", "/health?deep=true", "no parameters"),
    ],
)
def test_a_parameter_that_cant_be_honoured_is_refused(cluster, path, method, target, saying):
    cluster.gateway.post(path, b"first")
    body = bytes(8 << 20) if method == "POST" else None
    reply = cluster.gateway.request(method, target.format(file=f"/v1/files{path}"), body)
    assert reply.status == 400 and saying in reply.text
    assert cluster.lines(path) == [b"first"]


@pytest.mark.parametrize(
    "headers, status",
    [
        ({"Origin": "http://evil.example"}, 403),
        ({"Origin": "null"}, 403),
        ({"Host": "localhost:7480", "Origin": "http://localhost:3000"}, 403),
        ({"Host": "evil.example:7480"}, 403),
        ({"Host": "127.0.0.1.evil.example", "Origin": "http://127.0.0.1.evil.example"}, 403),
        ({"Host": "localhost:7480", "Origin": "http://localhost:7480"}, 200),
        ({"Host": "[::1]:7480"}, 200),
        ({"Host": "node7"}, 200),
    ],
)
def test_without_credentials_another_sites_page_gets_nothing(cluster, path, headers, status):
    cluster.gateway.post(path, b"first")
    assert cluster.gateway.post(path, b"second", headers=headers).status == status
    assert cluster.gateway.request("GET", f"/v1/files{path}", headers=headers).status == status
    assert len(cluster.lines(path)) == (2 if status == 200 else 1)
    coordinator = Gateway(cluster.addrs_of("coordinator")[0])
    for target in ["/", "/api/overview", "/api/files?path=/"]:
        assert coordinator.request("GET", target, headers=headers).status == status


@pytest.mark.parametrize("allowed", ["Logs.example.com", "*"])
def test_a_gateway_can_be_told_its_name(cluster, path, allowed):
    with cluster.another_gateway("--allow-host", allowed) as gateway:
        assert gateway.post(path, b"a", headers={"Host": "logs.example.com:80"}).status == 200
        assert gateway.post(path, b"a", headers={"Origin": "http://evil.example"}).status == 403


@pytest.mark.parametrize("removal", ["rm", "mv"])
def test_a_file_that_was_removed_in_mid_append_is_served_as_soon_as_it_is_back(cluster, path, removal):
    def ship():
        while (reply := cluster.gateway.post(f"{path}?create=false", b"a line\n" * 20_000)).status == 200:
            if removed:
                break
        return reply.status != 200 and "removed" in reply.json["error"]

    def remove_in_mid_append():
        removed.clear()
        cluster.gateway.post(f"{path}.new", b"new")
        with ThreadPoolExecutor(4) as pool:
            shippers = [pool.submit(ship) for _ in range(4)]
            removed.append(cluster.run(*(["rm", path] if removal == "rm" else ["mv", f"{path}.new", path])))
        if removal == "mv":
            cluster.run("mv", path, f"{path}.new")
        cluster.run("undelete", path)
        return any(shipper.result() for shipper in shippers)

    removed = []
    cluster.gateway.post(path, b"first")
    eventually("an append meets the removal", remove_in_mid_append)
    assert cluster.gateway.post(path, b"again").status == 200
    assert cluster.gateway.get(f"{path}?last=1").read() == b"again\n"


def test_the_timeout_covers_the_wait_behind_other_requests_and_a_slow_body(doomed, path):
    with doomed.another_gateway("--timeout", "2s") as gateway, ThreadPoolExecutor(8) as pool, gateway.socket() as peer:
        assert gateway.post(path, b"first").status == 200
        with doomed.paused(*doomed.addrs_of("chunkserver")):
            began = time.monotonic()
            peer.sendall(b"POST /v1/files%s HTTP/1.1\r\nContent-Length: 9\r\n\r\nslow" % path.encode())
            # A file's appender takes 16 MiB at a time. If each of these waited its turn, the last would take 24 s.
            replies = list(pool.map(lambda _: gateway.post(path, (b"x" * 99_999 + b"\n") * 240), range(8)))
            assert b" 503 " in peer.recv(1000)
            assert time.monotonic() - began < 15
            assert {reply.status for reply in replies} == {503}
            assert all("--timeout of 2s" in reply.json["error"] for reply in replies)
            eventually("their memory is given back", lambda: append_memory(gateway) == 0)


def test_a_reply_that_is_not_read_still_counts_as_memory(cluster, path):
    with cluster.another_gateway("--timeout", "2m") as gateway:
        with gateway.socket() as peer:
            head = b"POST /v1/files%s HTTP/1.1\r\nContent-Type: text/plain\r\nContent-Length: %d\r\n\r\n"
            peer.sendall(head % (path.encode(), 3 << 20) + b"a\n" * (3 << 19))
            assert peer.recv(12) == b"HTTP/1.1 200"
            assert append_memory(gateway) > 12 << 20, "the offsets alone take that much"
        eventually("it is given back", lambda: append_memory(gateway) == 0)


def test_a_post_goes_to_the_file_that_has_the_name_now(cluster, path):
    cluster.gateway.post(path, b"old")
    cluster.run("mv", path, f"{path}.1")
    cluster.gateway.post(path, b"new")
    assert (cluster.lines(f"{path}.1"), cluster.lines(path)) == ([b"old"], [b"new"])


def test_a_numbered_batch_is_appended_once_however_its_retries_overlap(cluster, path):
    with ThreadPoolExecutor(8) as pool:
        replies = list(pool.map(lambda _: cluster.gateway.post(path, b"a\nb", headers=numbered(1)), range(16)))
    assert cluster.lines(path) == [b"a", b"b"]
    assert all(reply.json == replies[0].json for reply in replies)
    assert [reply.getheader("Tallyfs-Repeat") for reply in replies].count("true") == 15


def test_a_numbered_batch_is_appended_once_through_two_gateways(cluster, path):
    with cluster.another_gateway() as other:
        for gateway in [cluster.gateway, other]:
            assert gateway.post(path, b"paid", headers=numbered(1)).status == 200
    assert cluster.lines(path) == [b"paid"], "it was stored twice"


def test_batches_that_share_packs_each_get_their_own_offsets(cluster, path):
    def post(shipper):
        lines = [b"%d %d" % (shipper, nth) for nth in range(20_000)]
        reply = cluster.gateway.post(path, b"\n".join(lines))
        return zip(json.loads(reply.text)["offsets"], lines, strict=True)

    with ThreadPoolExecutor(8) as pool:
        told = [pair for pairs in pool.map(post, range(8)) for pair in pairs]
    assert len(set(told) - set(stored(cluster.gateway, path))) == 0, "records aren't at the offsets that were given"


def test_a_repeat_at_another_gateway_gets_the_first_offsets_after_a_change_of_leader(path):
    lines = [b"%099999d" % number for number in range(50)] + [b"x" * (LIMIT + 1), b"last"]
    post = lambda gateway: gateway.post(path, b"\n".join(lines), headers=numbered(1))
    with Cluster.start(coordinators=3) as cluster, cluster.another_gateway() as other:
        first = post(cluster.gateway)
        with cluster.paused(json.loads(cluster.run("status", "--json", check=False))["leader"]):
            again = post(other)
        assert (again.status, again.json, again.getheader("Tallyfs-Repeat")) == (422, first.json, "true")
        assert cluster.lines(path) == lines[:-2] + [b"last"]


def test_a_numbered_batch_is_read_once_if_its_gateway_is_killed_while_it_is_in_doubt(path):
    with Cluster.start(servers=3) as cluster, cluster.another_gateway("--timeout", "1s") as first:
        eventually("there is a lease", lambda: first.post(path, b"first").status == 200)
        with cluster.paused(cluster.replicas(path)[1]):
            assert first.post(path, b"paid", headers=numbered(1)).status == 503
            first.process.kill()
        eventually("the retry is acknowledged", lambda: cluster.gateway.post(path, b"paid", headers=numbered(1)).status == 200)
        assert cluster.lines(path) == [b"first", b"paid"]


def test_a_new_numbered_batch_is_no_resend_to_a_reader_whose_past_is_trimmed(cluster, path):
    for number in range(3):
        offsets = cluster.gateway.post(path, (b"x" * 99_999 + b"\n") * 50, headers=numbered(number)).json["offsets"]
    cursor = json.loads(cluster.gateway.get(f"{path}?format=json&cursors=true").read().splitlines()[-1])["cursor"]
    cluster.run("trim", path, "--before", str(offsets[0]), "--yes")
    assert cluster.gateway.post(path, b"new", headers=numbered(0, "another")).status == 200
    assert cluster.gateway.get(f"{path}?cursor={cursor}").read() == b"new\n"


def start_run(gateway, name):
    """Gives the headers for each batch number of a new run of the producer."""
    epoch = json.loads(gateway.request("POST", f"/v1/producers/{name}").text)["epoch"]
    return lambda sequence: {**numbered(sequence, name), "Tallyfs-Epoch": str(epoch)}


def test_a_shipper_that_restarts_its_numbering_loses_no_batch_and_is_refused_if_it_has_no_epoch(cluster, path):
    for _ in range(2):
        run = start_run(cluster.gateway, path)
        replies = [cluster.gateway.post(path, b"with an epoch", headers=run(0)) for _ in range(2)]
        assert [(reply.status, reply.getheader("Tallyfs-Repeat")) for reply in replies] == [(200, None), (200, "true")]
    # Without one, a second run sends the very bytes that a retry would.
    refused = cluster.gateway.post(path, b"without", headers={"Tallyfs-Producer": path, "Tallyfs-Sequence": "0"})
    assert refused.status == 400 and "Tallyfs-Epoch" in refused.json["error"]
    assert cluster.lines(path) == [b"with an epoch"] * 2


@pytest.mark.parametrize("becomes_a_directory", [False, True])
def test_a_stored_batchs_retry_is_answered_though_its_path_has_no_file(cluster, path, becomes_a_directory):
    cluster.run("append", f"{path}/orders", input=b"earlier\n")
    run = start_run(cluster.gateway, path)
    post = lambda sequence: cluster.gateway.post(f"{path}/orders?create=false", b"paid", headers=run(sequence))
    first = post(0)
    cluster.run("mv", f"{path}/orders", f"{path}/orders.1")
    if becomes_a_directory:
        cluster.run("mkdir", f"{path}/orders")
    retry = post(0)
    assert (retry.status, retry.json) == (200, first.json)
    assert post(1).status == (409 if becomes_a_directory else 404)
    assert cluster.lines(f"{path}/orders.1") == [b"earlier", b"paid"]


def test_a_batch_that_waited_at_a_paused_gateway_is_not_stored_after_its_retry_and_a_later_one(cluster, path):
    with cluster.another_gateway() as paused, ThreadPoolExecutor(1) as pool:
        assert paused.post(path, b"a").status == 200
        paused.process.send_signal(signal.SIGSTOP)
        try:
            late = pool.submit(paused.post, path, b"b")
            assert not wait([late], timeout=3).done
            assert [cluster.gateway.post(path, it).status for it in [b"b", b"c"]] == [200, 200]
        finally:
            paused.process.send_signal(signal.SIGCONT)
        assert late.result().status == 503
        eventually("the gateway takes a batch", lambda: paused.post(path, b"d").status == 200)
    assert cluster.lines(path) == [b"a", b"b", b"c", b"d"]


def test_an_older_run_gets_its_retries_answered_and_appends_nothing_new(cluster, path):
    def post(body, headers):
        return cluster.gateway.post(path, body, headers=headers)

    old = start_run(cluster.gateway, path)
    first = post(b"old", old(0))
    with cluster.another_gateway() as other:
        new = start_run(other, path)
    assert post(b"old", old(0)).json == first.json
    fenced = post(b"twin", old(1))
    assert fenced.status == 409 and "newer epoch" in fenced.json["error"]
    assert post(b"new", new(0)).status == 200
    for wrong, status in [({"Tallyfs-Epoch": str(2**60)}, 410), ({"Tallyfs-Producer": "nobody"}, 410), ({"Tallyfs-Epoch": "x"}, 400)]:
        assert post(b"wrong", {**new(1), **wrong}).status == status
    assert post(b"wrong", {"Tallyfs-Producer": path, "Tallyfs-Epoch": "1"}).status == 400
    assert cluster.gateway.request("POST", f"/v1/producers/{path}", headers={"Origin": "null"}).status == 403
    assert cluster.lines(path) == [b"old", b"new"]


def test_equal_batches_are_all_appended_without_a_sequence_and_counted_as_repeats_under_one(cluster, path):
    with cluster.another_gateway() as gateway:
        for body, headers in [(b"named", {"Tallyfs-Producer": "p"}), (b"numbered", numbered(0))]:
            assert [gateway.post(path, body, headers=headers).status for _ in range(5)] == [200] * 5
        assert re.search(r"gateway_repeats_total (\d+)", gateway.request("GET", "/metrics").text)[1] == "4"
    assert cluster.lines(path) == [b"named"] * 5 + [b"numbered"]


def test_a_steady_shipper_keeps_its_writer_while_more_files_come_and_go_than_the_gateway_keeps(doomed):
    def ship(batch):
        for name in "abcdefgh":
            assert doomed.gateway.post("/queue", f"{name} {batch}", headers=numbered(batch, name)).status == 200

    doomed.run("width", "/", "--min", "4")
    with ThreadPoolExecutor(32) as pool:
        for hour in range(33):
            ship(hour)
            assert set(pool.map(lambda n: doomed.gateway.post(f"/{hour}/{n}", b"").status, range(256))) == {200}
            doomed.run("rm", "-r", f"/{hour}")
    ship(33)
    records = [json.loads(line) for line in doomed.gateway.get("/queue?format=json").read().splitlines()]
    for name in "abcdefgh":
        own = [(it["writer"], base64.b64decode(it["data"]).decode()) for it in records]
        own = [(writer, data) for writer, data in own if data[0] == name]
        assert own == [(own[0][0], f"{name} {batch}") for batch in range(34)]


def test_only_the_same_batch_for_the_same_file_counts_as_a_repeat(cluster, path):
    for body, headers in [(b"a", numbered(5)), (b"b", numbered(5)), (b"a", numbered(4)), (b"a", numbered(5, "other"))]:
        cluster.gateway.post(path, body, headers=headers)
    assert cluster.lines(path) == [b"a", b"b", b"a", b"a"]
    cluster.run("rm", path)
    cluster.gateway.post(path, b"a", headers=numbered(5))
    assert cluster.lines(path) == [b"a"]


def test_an_outage_is_503_and_the_retry_is_appended(doomed, path):
    with doomed.another_gateway("--timeout", "1s") as gateway:
        for role in ["chunkserver", "coordinator"]:
            post = lambda: gateway.post(path, role.encode(), headers=numbered(1))
            with doomed.paused(*doomed.addrs_of(role)):
                reply = post()
            assert (reply.status, reply.getheader("Retry-After")) == (503, "1")
            eventually("the retry is acknowledged", lambda: post().status == 200)
            assert role.encode() in doomed.lines(path)


@pytest.mark.parametrize("megabytes", [0, 20], ids=["in doubt", "partly queued"])
def test_a_numbered_batch_is_appended_once_however_many_503s_it_gets(path, megabytes):
    """Two replicas store what the third can't acknowledge, and there is no other server to go on with."""
    lines = [b"paid"] + [b"%099999d" % number for number in range(10 * megabytes)]
    with Cluster.start(servers=3) as cluster, cluster.another_gateway("--timeout", "1s") as gateway:
        post = lambda: gateway.post(path, b"\n".join(lines), headers=numbered(1)).status
        eventually("there is a lease", lambda: gateway.post(path, b"first").status == 200)
        with cluster.paused(cluster.replicas(path)[1]):
            assert [post() for _ in range(4)] == [503] * 4
        eventually("a retry is acknowledged", lambda: post() == 200)
        assert [line[-5:] for line in cluster.lines(path) if line != b"first"] == [line[-5:] for line in lines]


def test_a_batch_that_a_gateway_could_not_send_is_not_appended_after_its_503(path):
    """A load balancer takes the retry to another gateway. The last batch waits for whatever the first gateway still holds."""
    with Operator.of_new_cluster(servers=3) as operator, operator.cluster.another_gateway("--timeout", "1s") as first:
        second, (server, *_) = operator.cluster.gateway, operator.cluster.addrs_of("chunkserver")
        operator.stop(server)
        eventually("its death is noticed", lambda: operator.attempt("status").returncode == 3)
        assert first.post(path, b"1", headers=numbered(1)).status == 503
        operator.start(server)
        for gateway, number in [(second, 1), (second, 2), (first, 3)]:
            eventually("it is acknowledged", lambda: gateway.post(path, str(number), headers=numbered(number)).status == 200)
        assert operator.cluster.lines(path) == [b"1", b"2", b"3"]


def test_no_part_of_a_batch_that_got_503_follows_the_shippers_next(path):
    """The first batch is too large to be queued whole, and the shipper gives up on it."""
    lines = [b"%099999d" % number for number in range(300)]
    with Cluster.start(servers=3) as cluster, cluster.another_gateway("--timeout", "1s") as gateway:
        post = lambda body, number: gateway.post(path, body, headers=numbered(number)).status
        eventually("there is a lease", lambda: post(b"first", 0) == 200)
        with cluster.paused(cluster.replicas(path)[1]):
            assert (post(b"\n".join(lines), 1), post(b"next", 2)) == (503, 503)
        for body, number in [(b"next", 2), (b"last", 3)]:
            eventually("it is acknowledged", lambda: post(body, number) == 200)
        stored = [line[-5:] for line in cluster.lines(path)]
        assert stored == [b"first"] + [line[-5:] for line in lines[: len(stored) - 3]] + [b"next", b"last"]


def test_a_repeat_is_still_one_after_two_of_its_servers_are_forgotten_or_its_chunk_is_trimmed(path):
    with Operator.of_new_cluster(servers=6) as operator:
        post = lambda: operator.cluster.gateway.post(path, b"paid", headers=numbered(1))
        assert post().status == 200
        operator.destroy(*(holders := operator.holders(path)[:2]))
        for holder in holders:
            operator.run("server", "forget", holder, "--yes")
        (later,) = eventually("it takes appends", lambda: operator.cluster.gateway.post(path, b"later").json.get("offsets"))
        assert post().getheader("Tallyfs-Repeat") == "true"
        operator.run("trim", path, "--before", str(later), "--yes")
        assert post().getheader("Tallyfs-Repeat") == "true"
        assert operator.cluster.lines(path) == [b"later"]


def test_a_crowd_is_told_to_wait_rather_than_given_memory(doomed, path, tmp_path):
    (tmp_path / "gateway.toml").write_text('max-body = "4MiB"\nmemory = 16777216\nthreads = 2')
    body = (b"x" * 1023 + b"\n") * 4096
    with doomed.another_gateway("--config", tmp_path / "gateway.toml") as gateway, ThreadPoolExecutor(128) as pool:
        with doomed.paused(*doomed.addrs_of("chunkserver")):
            posts = [pool.submit(gateway.post, path, body) for _ in range(128)]
            eventually("most are turned away", lambda: sum(post.done() for post in posts) >= 124)
        statuses = [post.result().status for post in posts]
        assert set(statuses) <= {200, 429} and statuses.count(429) >= 124
        peak_kib = re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{gateway.process.pid}/status").read_text())[1]
        assert int(peak_kib) < 128 << 10, "512 MiB was offered"
        assert gateway.post(path, body).status == 200
    assert len(doomed.lines(path)) == 4096 * (statuses.count(200) + 1)


@pytest.mark.parametrize("flags, open_files", [(["--max-connections", "8"], 1024), ([], 256)])
def test_silent_sockets_shut_out_no_client(cluster, path, flags, open_files):
    def limit():
        resource.setrlimit(resource.RLIMIT_NOFILE, (open_files, open_files))

    with cluster.another_gateway(*flags, preexec_fn=limit) as gateway, contextlib.ExitStack() as sockets:
        for _ in range(400):
            sockets.enter_context(gateway.socket())
        # A silent socket is closed after 75 s in any case, so the client must be answered before that.
        client = http.client.HTTPConnection(gateway.addr, timeout=60)
        client.request("POST", f"/v1/files{path}", b"honest")
        assert client.getresponse().status == 200


def test_a_tail_gets_each_record_as_it_comes_and_gives_its_turn_back(cluster, path):
    cluster.gateway.post(path, b"first")
    with cluster.another_gateway("--max-reads", "1") as gateway:
        tail = gateway.get(f"{path}?from=0&follow=true")
        assert tail.readline() == b"first\n"
        gateway.post(path, b"second")
        assert tail.readline() == b"second\n"
        assert gateway.get(path).status == 429
        tail.close()
        eventually("the turn is free", lambda: gateway.get(path).status == 200)


def test_a_read_resumes_from_its_last_cursor(cluster, path):
    cluster.gateway.post(path, b"first")
    *records, place = map(json.loads, cluster.gateway.get(f"{path}?format=json&cursors=true").read().splitlines())
    assert len(records) == 1
    cluster.gateway.post(path, b"second")
    assert cluster.gateway.get(f"{path}?cursor={place['cursor']}").read() == b"second\n"
    assert cluster.gateway.get(f"{path}?cursor={place['cursor']}0").status == 400


def has_logged(server, data):
    return any(data in segment.read_bytes() for segment in Path(server["dir"]).glob("log/*"))


@contextlib.contextmanager
def record_in_doubt(path):
    """A file of three servers, of which one has died, and the other two have stored b"in doubt". Its writer is paused until the block resumes it.

    The primary restarts before the seal, so nobody knows that the record was never acknowledged.
    """
    with Operator.of_new_cluster(servers=3) as operator:
        argv = [BINARY, "--cluster", operator.cluster.addrs, "append", path, "--acks", "--timeout", "5m"]
        writer = operator.stack.enter_context(running(argv, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0))
        writer.stdin.write(b"first\n")
        assert writer.stdout.readline()
        *holders, third = operator.cluster.replicas(path)
        assert operator.cluster.lines(path) == [b"first"]
        with operator.cluster.paused(*operator.coordinators):
            operator.cluster.signal(signal.SIGSTOP, third)
            eventually("it has stopped", lambda: is_stopped(operator.node(third)["pid"]))
            writer.stdin.write(b"in doubt\n")
            eventually("two have stored it", lambda: all(has_logged(operator.node(addr), b"in doubt") for addr in holders))
            writer.send_signal(signal.SIGSTOP)
            operator.stop(holders[0], third)
        operator.start(holders[0])
        eventually("the lease is sealed with it", lambda: b"in doubt" in operator.attempt("cat", path, "--allow-repeats", "--timeout", "1s").stdout)

        def resume_writer():
            writer.send_signal(signal.SIGCONT)
            assert writer.stdout.readline()

        try:
            yield operator, holders, third, resume_writer
        finally:
            writer.kill()


def follow(gateway, target, quiet_seconds):
    """The offset and data of what a JSON tail gives, until it has been silent for a time."""
    connection, records = http.client.HTTPConnection(gateway.addr, timeout=quiet_seconds), []
    with contextlib.closing(connection), contextlib.suppress(TimeoutError):
        connection.request("GET", f"/v1/files{target}&follow=true&format=json")
        for record in map(json.loads, connection.getresponse()):
            records.append((record["offset"], base64.b64decode(record["data"])))
    return records


def test_a_tail_that_resumes_from_an_offset_repeats_nothing_from_a_chunk_that_shrank(path):
    """The tail that allows repeats is the control. The other waits for longer than any timeout."""
    with record_in_doubt(path) as (operator, holders, third, resume_writer):
        gateway = operator.cluster.gateway
        tails = {"": follow(gateway, f"{path}?from=0", 13)}
        tails["&allow_repeats=true"] = follow(gateway, f"{path}?from=0&allow_repeats=true", 5)
        operator.destroy(*holders)
        operator.start(*holders, third)
        resume_writer()
        assert gateway.post(path, b"last").status == 200
        for flags, records in tails.items():
            lines = gateway.get(f"{path}?from={records[-1][0] + 1 if records else 0}&follow=true{flags}")
            given = [data for _, data in records] + [line.strip() for line in iter(lines.readline, b"last\n")]
            assert given == [b"first"] + [b"in doubt"] * (2 if flags else 1)


def test_a_tail_that_resumes_from_an_offset_gets_no_late_resend_of_a_trimmed_record(path):
    with record_in_doubt(path) as (operator, _, third, resume_writer):
        gateway = operator.cluster.gateway
        operator.start(third)
        assert (other := gateway.post(path, b"other")).status == 200
        resume_writer()
        assert gateway.post(path, b"last").status == 200
        resume = f"{path}?from={other.json['offsets'][0] + 1}&follow=true"
        assert gateway.get(resume).readline() == b"last\n"
        operator.run("trim", path, "--before", str(other.json["offsets"][0]), "--yes")
        assert gateway.get(resume).readline() == b"last\n"
        assert gateway.get(f"{resume}&allow_repeats=true").readline() == b"last\n"


def test_a_read_that_fails_midway_does_not_look_complete(doomed, path):
    doomed.run("append", path, input=(b"x" * 65535 + b"\n") * 1024)
    with doomed.another_gateway("--timeout", "3s") as gateway:
        reply = gateway.get(path)
        assert reply.status == 200
        doomed.signal(signal.SIGKILL, *doomed.addrs_of("chunkserver"))
        with pytest.raises((http.client.IncompleteRead, ConnectionError)):
            reply.read()


def test_sigterm_answers_the_append_under_way_and_cuts_tails(cluster, path):
    cluster.gateway.post(path, b"first")
    with cluster.another_gateway() as gateway, gateway.socket() as peer:
        tail = gateway.get(f"{path}?follow=true")
        peer.sendall(b"POST /v1/files%s HTTP/1.1\r\nContent-Length: 4\r\nExpect: 100-continue\r\n\r\n" % path.encode())
        assert b" 100 " in peer.recv(1000)
        gateway.process.terminate()
        with pytest.raises(http.client.IncompleteRead):
            tail.read()
        peer.sendall(b"last")
        assert b" 200 " in peer.recv(1000)
        assert gateway.process.wait(TIMEOUT) == 0
    assert cluster.lines(path) == [b"first", b"last"]


@pytest.mark.parametrize("page", ["docs/guide/gateway.md", "README.md"])
def test_the_documented_curl_lines_work(doomed, page):
    """Runs each line of a code block that uses curl, and compares what `console` blocks show after it."""
    text = (ROOT / page).read_text() if (ROOT / page).exists() else ""
    environment = {**os.environ, "TALLYFS_CLUSTER": doomed.addrs}
    environment["PATH"] = f"{Path(BINARY).parent}:{environment['PATH']}"
    environment["GATEWAY"] = f"http://{doomed.gateway.addr}"
    examples = []
    for language, block in re.findall(r"```(console|sh|bash)\n(.*?)```", text, re.S):
        if language == "console":
            examples += [example.split("\n", 1) for example in re.split(r"^\$ ", block, flags=re.M)[1:]]
        else:
            examples += [(line, None) for line in block.replace("\\\n", "").splitlines()]
    examples = [example for example in examples if re.search(r"\bcurl .*/v1/", example[0])]
    assert examples
    epoch = None
    for command, shown in examples:
        command = re.sub(r"(127\.0\.0\.1|localhost):\d+", doomed.gateway.addr, command)
        command = re.sub(r"Tallyfs-Epoch: \d+", f"Tallyfs-Epoch: {epoch}", command)
        is_tail = "follow=true" in command
        script = 'curl() { command curl --fail %s "$@"; }; %s' % ("--max-time 3" * is_tail, command)
        ended = subprocess.run(["bash", "-o", "pipefail", "-c", script], env=environment, capture_output=True, text=True)
        assert ended.returncode == (28 if is_tail else 0), (command, ended.stderr)
        if "/v1/producers/" in command:
            epoch = json.loads(ended.stdout)["epoch"]
        if shown is not None:
            vague = lambda text: re.sub(r'"writer":"\w+"|(?<="time":")[^"]+|(?<="epoch":)\d+', "", text).split()
            assert vague(ended.stdout) == vague(shown), command


def test_a_large_count_of_last_records_is_exact_and_takes_no_memory():
    def peak_mib(gateway):
        return int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{gateway.process.pid}/status").read_text())[1]) >> 10

    with Cluster.start(chunk_size="64MiB") as cluster, cluster.another_gateway() as gateway:
        lines = [b"%d\n" % nth for nth in range(2_000_000)]
        cluster.run("append", "/clicks", input=b"".join(lines))
        for count in [4096, 4097]:
            assert gateway.get(f"/clicks?last={count}").read() == b"".join(lines[-count:])
        before = peak_mib(gateway)
        assert gateway.get("/clicks?last=1999999").readline() == lines[1]
        assert peak_mib(gateway) - before < 40
