"""A secured cluster's gateway, with curl as the client, and Python with a token."""

import contextlib
import http.client
import json
import pickle
import ssl
import subprocess
import tempfile
from pathlib import Path

import pytest
import tallyfs
from harness import BINARY, TIMEOUT, Cluster, eventually


@pytest.fixture(scope="module")
def secured():
    with Cluster.start(flags=["--secure"]) as cluster:
        cluster.credentials = Path(cluster.nodes[0]["dir"]).parent / "credentials"
        yield cluster


def operate(cluster, *arguments):
    return cluster.run("--credentials", cluster.credentials / "operator.pem", *arguments)


def create(cluster, *options):
    return json.loads(operate(cluster, "token", "create", "--json", *options))


def curl(cluster, path, token=None, *options, scheme="https"):
    """The status and the body. The status is 0 if there was no answer."""
    argv = ["curl", "-s", "--noproxy", "*", "--path-as-is", "--cacert", cluster.credentials / "ca.pem", *options]
    argv += ["-H", f"Authorization: Bearer {token}"] if token else []
    argv += ["-w", "%{http_code}", f"{scheme}://{cluster.gateway.addr}/v1/files{path}"]
    output = subprocess.run(argv, stdout=subprocess.PIPE, timeout=TIMEOUT).stdout
    return int(output[-3:]), output[:-3]


def post(cluster, path, token=None, *options):
    return curl(cluster, path, token, "-H", "Content-Type: text/plain", "--data-binary", "line\n", *options)[0]


def test_the_gateway_refuses_every_bad_token_and_path_and_a_node_from_another_cluster(secured):
    good, revoked, expiring, scoped = (
        create(secured, "--rights", "read,append", *more) for more in [[], [], ["--expires", "1s"], ["--path", "/log"]]
    )
    assert post(secured, "/logs/web", revoked["token"]) == 200
    operate(secured, "token", "revoke", revoked["id"])
    eventually("a token expires", lambda: curl(secured, "/logs/web", expiring["token"])[0] != 200)
    text = good["token"]
    forged, foreign = (text[:at] + "AB"[text[at] == "A"] + text[at + 1 :] for at in [30, 80])

    for token in [None, "nonsense", revoked["token"], expiring["token"], forged, foreign]:
        assert (post(secured, "/logs/web", token), curl(secured, "/logs/web", token)[0]) == (401, 401)
    for path, status in [("/logs/web", 403), ("/log/../logs/web", 400), ("/log/%2e%2e/logs/web", 400)]:
        assert (post(secured, path, scoped["token"]), curl(secured, path, scoped["token"])[0]) == (status, status)
    assert post(secured, "/logs/web", create(secured, "--rights", "read")["token"]) == 403
    assert curl(secured, "/logs/web", create(secured, "--rights", "append")["token"])[0] == 403
    assert curl(secured, "/logs/web", text, scheme="http")[0] == 0
    assert post(secured, "/logs/web", None, "--cert", secured.credentials / "chunkserver.pem") == 401
    with tempfile.TemporaryDirectory() as directory:
        subprocess.run([BINARY, "init", "--new-credentials", f"{directory}/other"], check=True)
        assert post(secured, "/logs/web", text, "--cert", f"{directory}/other/coordinator.pem") == 0

    assert curl(secured, "/logs/web", text) == (200, b"line\n")


def test_the_sender_of_a_large_batch_is_told_that_its_token_is_no_good(secured):
    context = ssl.create_default_context(cafile=secured.credentials / "ca.pem")
    scoped = create(secured, "--rights", "read,append", "--path", "/mine")["token"]
    for token, status in [("nonsense", 401), (scoped, 403)]:
        connection = http.client.HTTPSConnection(secured.gateway.addr, context=context, timeout=TIMEOUT)
        headers = {"Authorization": f"Bearer {token}", "Content-Type": "text/plain"}
        connection.request("POST", "/v1/files/large", (b"x" * 999 + b"\n") * 32_000, headers)
        assert connection.getresponse().status == status
        assert curl(secured, "/", token)[0] == status


def test_only_a_token_that_may_append_gets_an_epoch_and_it_fences_no_other_tokens_producer(secured):
    def bearer(*options):
        return {"Authorization": f"Bearer {create(secured, *options)['token']}"}

    mine, other = (bearer("--rights", "append", "--path", "/epochs") for _ in range(2))
    with secured.another_gateway() as gateway:
        replies = [gateway.request("POST", "/v1/producers/p", headers=it) for it in [mine, other, bearer("--rights", "read"), {}]]
        assert [reply.status for reply in replies] == [200, 200, 403, 401]
        label = {"Tallyfs-Producer": "p", "Tallyfs-Sequence": "0", "Tallyfs-Epoch": str(json.loads(replies[0].text)["epoch"])}
        posts = [("/epochs/file", mine), ("/epochs/file", other), ("/elsewhere", mine)]
        assert [gateway.post(path, "line", headers={**label, **token}).status for path, token in posts] == [200, 409, 403]


def test_a_gateway_without_credentials_passes_tokens_on_and_has_no_rights_itself(secured):
    token = create(secured, "--rights", "append")["token"]
    with secured.another_gateway() as gateway:
        assert gateway.post("/beside", "line").status == 401
        assert gateway.post("/beside", "line", headers={"Authorization": f"Bearer {token}"}).status == 200


@pytest.mark.parametrize(
    "flags, request_line, rest, limit",
    [
        (["--max-body", "1MiB", "--memory", "4MiB"], "POST /v1/files/shared", "Content-Length: 99999\r\n\r\n" + "x" * 65536, "--memory"),
        (["--max-connections", "128"], "POST /v1/files/shared", "Content-Length: 9\r\n\r\n", "--max-connections"),
        (["--max-reads", "8"], "GET /v1/files/shared?follow=true", "\r\n", "--max-reads"),
    ],
    ids=["unfinished bodies", "bodies that never begin", "unread tails"],
)  # fmt: skip
def test_one_token_gets_only_its_share_of_a_gateway(secured, flags, request_line, rest, limit):
    hog, other = ({"Authorization": "Bearer " + create(secured, "--rights", "read,append")["token"]} for _ in range(2))
    with secured.another_gateway("--timeout", "10m", *flags) as gateway, contextlib.ExitStack() as sockets:

        def attempt(token):
            if request_line.startswith("GET"):
                return gateway.request("GET", "/v1/files/shared?last=1", headers=token)
            return gateway.post("/shared", b"x" * 65536, headers=token)

        def is_refused():
            head = f"{request_line} HTTP/1.1\r\nAuthorization: {hog['Authorization']}\r\n"
            sockets.enter_context(gateway.socket()).sendall((head + rest).encode())
            reply = attempt(hog)
            return reply.status == 429 and reply.text

        assert gateway.post("/shared", b"first", headers=other).status == 200
        refusal = next(filter(None, (is_refused() for _ in range(120))), "never refused")
        assert "this token has its share" in refusal and limit in refusal
        for _ in range(20):
            is_refused()
        assert attempt(other).status == 200
        sockets.close()
        eventually("the share is given back", lambda: attempt(hog).status == 200)


def test_python_takes_a_token(secured, monkeypatch):
    with pytest.raises(PermissionError):
        tallyfs.connect(secured.addrs)
    token = create(secured, "--rights", "read,append", "--path", "/python")["token"]
    fs = tallyfs.connect(secured.addrs, token=token)
    with fs.appender("/python/a") as out:
        out.append(b"one")
    with pytest.raises(tallyfs.Denied):
        fs.appender("/elsewhere")
    (split,) = fs.splits("/python/a")
    assert [record.data for record in pickle.loads(pickle.dumps(fs)).read(split)] == [b"one"]
    assert token not in repr(fs)
    monkeypatch.setenv("TALLYFS_TOKEN_FILE", str(secured.credentials / "admin.token"))
    tallyfs.connect(secured.addrs).appender("/elsewhere")


def test_python_does_not_quote_a_token_that_was_given_as_a_file(secured, monkeypatch):
    token = create(secured, "--rights", "read")["token"]
    monkeypatch.setenv("TALLYFS_TOKEN_FILE", token)
    with pytest.raises(tallyfs.Invalid) as raised:
        tallyfs.connect(secured.addrs)
    assert token not in str(raised.value)
