"""The promises of docs/guide/consumers.md."""

import base64
import functools
import http.server
import json
import os
import random
import re
import signal
import subprocess
import sys
import threading
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
import tallyfs
from harness import BINARY, ROOT, TIMEOUT, Cluster, eventually, running

GUIDE = (ROOT / "docs/guide/consumers.md").read_text()


def fill(cluster, path, count):
    cluster.run("append", path, input=b"".join(b"%d\n" % number for number in range(count)))


def consume(cluster, path, *arguments):
    argv = [BINARY, "--cluster", cluster.addrs, "consume", "c", path, *arguments]
    return subprocess.run(argv, capture_output=True, text=True, timeout=TIMEOUT)


def shown(cluster, path):
    return json.loads(cluster.run("consumer", "show", "c", path, "--json"))


def test_the_guides_commands_print_what_their_comments_say(cluster, tmp_path):
    script = "\n".join(re.findall(r"```sh\n(.*?)```", GUIDE, re.S))
    script, checks = re.subn(r"^(.*?) +# (\d+)$", r'test "$(\1)" = \2', script, flags=re.M)
    environment = {**os.environ, "TALLYFS_CLUSTER": cluster.addrs, "GATEWAY": f"http://{cluster.gateway.addr}"}
    environment["PATH"] = f"{Path(BINARY).parent}:{environment['PATH']}"
    subprocess.run(["bash", "-exo", "pipefail", "-c", script], env=environment, cwd=tmp_path, check=True, timeout=TIMEOUT)
    listed = json.loads(cluster.run("consumer", "list", "/queues", "--json"))
    assert checks == 4
    assert [(it["name"], it["place"]) for it in listed] == [("archiver", 1000), ("mailer", 3), ("squares", 1000)]


def test_the_guides_crawler_fetches_each_page_once(cluster, tmp_path):
    for number in range(50):
        (tmp_path / str(number)).write_text(f"page {number}")
    handler = functools.partial(http.server.SimpleHTTPRequestHandler, directory=tmp_path)
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), handler) as site:
        threading.Thread(target=site.serve_forever, daemon=True).start()
        urls = [b"http://127.0.0.1:%d/%d" % (site.server_port, number) for number in range(51)]
        cluster.run("append", "/crawl/urls", input=b"\n".join(urls))
        argv = [sys.executable, "-c", re.search(r"```python\n(.*?)```", GUIDE, re.S)[1]]
        environment = {**os.environ, "TALLYFS_CLUSTER": cluster.addrs, "no_proxy": "127.0.0.1"}
        crawlers = [subprocess.Popen(argv, env=environment) for _ in range(3)]
        assert [crawler.wait(TIMEOUT) for crawler in crawlers] == [0] * 3
        site.shutdown()
    assert sorted(cluster.lines("/crawl/pages")) == sorted(b"%s page %d" % (url, nth) for nth, url in enumerate(urls[:50]))
    assert cluster.lines("/crawl/failed") == urls[50:]


def test_a_batch_is_committed_only_if_its_command_reads_it_and_succeeds(cluster, path):
    fill(cluster, path, 1000)
    for command, words in [
        (["awk", "NR == 3 { exit 1 }"], "exit status: 1"),
        (["sh", "-c", "kill -9 $$"], "signal: 9"),
        (["head", "-1"], "only part of its input"),
        (["head", "-1", "/dev/stdin"], "only part of its input"),
        ([sys.executable, "-c", "input()"], "only part of its input"),
        (["sh", "-c", "a-misspelt-filter | sort"], "only part of its input"),
        (["/no/such/program"], "can't run"),
    ]:
        failed = consume(cluster, path, "--", *command)
        assert failed.returncode == 1 and words in failed.stderr
    assert consume(cluster, path, "--batch", "400", "--", "wc", "-l", "/dev/stdin").stdout.split()[::2] == ["400", "400", "200"]
    assert consume(cluster, path, "--", "false").returncode == 0
    assert consume(cluster, path, "--batch", "0", "--", "cat").returncode == 2
    assert "no such file" in consume(cluster, path + "x", "--", "cat").stderr


def test_a_command_may_read_its_batch_in_any_order(cluster, path):
    cluster.run("append", path, input=b"GET /a/page/of/the/site HTTP/1.1 200\n" * 500)
    done = consume(cluster, path, "--", "tac")
    assert (done.returncode, len(done.stdout.splitlines()), shown(cluster, path)["place"]) == (0, 500, 500)


def test_a_command_may_read_its_batch_without_blocking(cluster, path):
    """Node.js does so in `fs.readFileSync(process.stdin.fd)`."""
    fill(cluster, path, 100_000)
    script = "import os; os.set_blocking(0, False); print(len(b''.join(iter(lambda: os.read(0, 65536), b'')).split()))"
    assert consume(cluster, path, "--batch", "99998", "--", sys.executable, "-c", script).stdout.split() == ["99998", "2"]


@pytest.mark.parametrize("count, length", [(2, 1), (2, 4095), (2, 4096), (300, 10_000)])
def test_no_read_of_a_batch_runs_on_into_its_last_record(cluster, path, count, length):
    cluster.run("append", path, input=(b"x" * length + b"\n") * count)
    script = f"import os\nleft = {(count - 1) * (length + 1)}\nwhile left > 0: left -= len(os.read(0, 1 << 22))"
    assert "only part of its input" in consume(cluster, path, "--", sys.executable, "-c", script).stderr
    assert consume(cluster, path, "--", "dd", "bs=7").stdout == ("x" * length + "\n") * count


def test_a_command_gets_all_of_its_batch_though_consume_is_killed(cluster, path):
    fill(cluster, path, 50_000)
    assert consume(cluster, path, "--batch", "50000", "--", "sh", "-c", "kill -9 $PPID; wc -l").stdout == "50000\n"


def test_the_lag_is_not_zero_just_after_an_append(cluster, path):
    fill(cluster, path, 1)
    for _ in range(5):
        assert consume(cluster, path, "--", "cat").returncode == 0
        assert shown(cluster, path)["lag_records"] == 0
        fill(cluster, path, 100)
        assert shown(cluster, path)["lag_records"] > 0


def test_a_record_with_a_newline_needs_a_format(cluster, path):
    cluster.run("append", path, "--format", "raw", input=b"two\nlines")
    assert "--format json" in consume(cluster, path, "--", "cat").stderr
    assert cluster.gateway.request("POST", f"/v1/consumers{path}?name=c").status == 400
    record = json.loads(consume(cluster, path, "--format", "json", "--", "cat").stdout)
    assert (record["number"], base64.b64decode(record["data"])) == (0, b"two\nlines")


def test_a_follower_finishes_its_batch_when_it_is_stopped_and_commits_nothing_once_it_is_replaced(cluster, path, tmp_path):
    for nth, is_replaced in enumerate([False, True]):
        fill(cluster, path, 1)
        command = f"cat; until test -e {nth}; do sleep 0.05; done"
        argv = [BINARY, "--cluster", cluster.addrs, "consume", "c", path, "--follow", "--", "sh", "-c", command]
        with running(argv, stdout=subprocess.PIPE, stderr=subprocess.PIPE, cwd=tmp_path) as follower:
            assert follower.stdout.readline() == b"0\n"
            if is_replaced:
                consume(cluster, path, "--", "false")
            else:
                follower.terminate()
            (tmp_path / str(nth)).touch()
            assert follower.wait(TIMEOUT) == is_replaced
            assert (b"another process" in follower.stderr.read()) == is_replaced
        assert shown(cluster, path)["place"] == 1


def test_python_consumes_lists_moves_and_removes(cluster, path):
    fs = tallyfs.connect(cluster.addrs)
    fill(cluster, path, 10)
    stale = next(fs.consumer("c", path, batch=4))
    batch = next(fs.consumer("c", path, batch=4))
    assert ([record.data for record in batch], len(batch), batch.first_number) == ([b"0", b"1", b"2", b"3"], 4, 0)
    with pytest.raises(tallyfs.Fenced):
        stale.commit()
    batch.commit()
    eventually("the lag is known", lambda: [(it.name, it.lag_records) for it in fs.consumers(path)] == [("c", 6)])
    assert fs.consumers(path)[0].lag_s > 0

    pool = fs.consumer("c", path, shared=True, batch=4)
    released = next(pool)
    released.release()
    assert [(batch.first_number, batch.commit()) for batch in pool] == [(4, None), (8, None)]
    with pytest.raises(tallyfs.ClaimLapsed):
        released.commit()
    assert [fs.seek_consumer("c", path, to) for to in [7, "beginning", "end", "1h"]] == [7, 0, 10, 0]
    for bad in [lambda: fs.seek_consumer("c", path, 11), lambda: fs.consumer(path, "c"), lambda: fs.consumer("c", path, batch=-1)]:
        with pytest.raises(tallyfs.Invalid):
            bad()
    fs.remove_consumer("c", path)
    with pytest.raises(tallyfs.NotFound):
        fs.remove_consumer("c", path)


def test_the_gateway_gives_commits_and_releases_batches(cluster, path):
    def post(target):
        return cluster.gateway.request("POST", target)

    def finish(batch, action):
        return post(f"/v1/batches/{batch.getheader('tallyfs-receipt')}/{action}").status

    fill(cluster, path, 4)
    stale, batch = [post(f"/v1/consumers{path}?name=c&batch=2") for _ in range(2)]
    assert [finish(stale, "commit"), finish(batch, "commit"), finish(batch, "commit")] == [409, 204, 204]
    assert post(f"/v1/batches/{batch.getheader('tallyfs-receipt').replace('-2-', '-4-')}/commit").status == 400
    pool = f"/v1/consumers{path}?name=c&shared=true"
    first = post(pool)
    assert (first.text.split(), post(pool).status) == (["2", "3"], 204)
    assert [finish(first, "renew"), finish(first, "release")] == [204, 204]
    second = post(pool)
    assert [finish(first, "renew"), finish(first, "commit"), finish(second, "commit")] == [409, 409, 204]
    threading.Timer(0.2, fill, [cluster, path, 1]).start()
    assert post(pool + "&wait=10").getheader("tallyfs-first-number") == "4"
    listed = json.loads(cluster.gateway.request("GET", f"/v1/consumers{path}").text)
    assert [(it["place"], it["unfinished_batches"]) for it in listed] == [(4, 1)]


def test_a_receipt_is_good_at_any_gateway_of_its_own_cluster_and_at_no_other(cluster, doomed, path):
    fill(cluster, path, 1)
    receipt = cluster.gateway.request("POST", f"/v1/consumers{path}?name=c").getheader("tallyfs-receipt")
    assert "another cluster" in doomed.gateway.request("POST", f"/v1/batches/{receipt}/commit").text
    with cluster.another_gateway() as gateway:
        assert gateway.request("POST", f"/v1/batches/{receipt}/commit").status == 204


def test_a_receipt_of_a_removed_file_gets_a_final_answer(cluster, path):
    fill(cluster, path, 1)
    receipt = cluster.gateway.request("POST", f"/v1/consumers{path}?name=c&shared=true").getheader("tallyfs-receipt")
    cluster.run("rm", path)
    for action in ["commit", "renew", "release"]:
        assert cluster.gateway.request("POST", f"/v1/batches/{receipt}/{action}").status == 404


def test_a_pools_batch_that_outgrows_the_gateways_memory_is_streamed(cluster, path):
    fill(cluster, path, 200_000)
    pages = "".join(f"{number:0>200000}\n" for number in range(1500))
    cluster.run("append", path, "--compression", "zstd", input=pages.encode())
    cluster.run("consumer", "seek", "c", path, "--to-number", "200000", "--create")
    eventually("the pages have numbers", lambda: shown(cluster, path)["lag_records"] == 1500)
    batch = cluster.gateway.request("POST", f"/v1/consumers{path}?name=c&shared=true&batch=1500")
    assert (batch.status, batch.text == pages) == (200, True)
    assert cluster.gateway.request("POST", f"/v1/batches/{batch.getheader('tallyfs-receipt')}/commit").status == 204


def test_a_pools_large_batch_has_a_length_so_that_http_1_0_can_get_it(cluster, path):
    fill(cluster, path, 60_000)
    pages = (b"x" * 30_000 + b"\n") * 500
    cluster.run("append", path, "--compression", "zstd", input=pages)
    cluster.run("consumer", "seek", "c", path, "--to-number", "60000", "--create")
    eventually("the pages have numbers", lambda: shown(cluster, path)["lag_records"] == 500)
    with cluster.gateway.socket() as peer, peer.makefile("rb") as reply:
        peer.sendall(f"POST /v1/consumers{path}?name=c&shared=true&batch=500 HTTP/1.0\r\nContent-Length: 0\r\n\r\n".encode())
        head, body = reply.read().split(b"\r\n\r\n", 1)
    assert b"content-length: %d" % len(pages) in head.splitlines()
    assert (head.split()[1], body == pages) == (b"200", True)


def test_keys_count_towards_the_size_of_a_batch(cluster, path):
    with tallyfs.connect(cluster.addrs).appender(path) as out:
        for _ in range(200):
            out.append(b"x", key=b"k" * (32 * 1024 - 1))
    assert len(cluster.gateway.request("POST", f"/v1/consumers{path}?name=c").text.split()) == 128


def test_the_metrics_show_a_consumer_that_retention_is_about_to_overtake(cluster, path):
    name = 'a "quoted" \\ name'
    cluster.run("append", path, input=(b"x" * 1000 + b"\n") * 900)
    cluster.run("consumer", "seek", name, path, "--to-beginning", "--create")
    cluster.run("retention", path, "--size", "1MB", "--yes")
    series = f'tallyfs_consumer_retention_used_ratio{{consumer={json.dumps(name)},path="{path}"}} 0.9'
    eventually("the metrics have it", lambda: series in urllib.request.urlopen(f"{cluster.http.rstrip('/')}/metrics").read().decode())


# Each line of its log is one write, so a kill leaves no half of one.
WORKER = """
import json, os, sys, time, tallyfs
name = sys.argv[1]
log = os.open(name, os.O_WRONLY | os.O_APPEND | os.O_CREAT)
asked = time.monotonic()
consumer = tallyfs.connect().consumer(name, "/q", shared=name == "pool", batch=20, follow=len(sys.argv) > 2)
print(flush=True)
for batch in consumer:
    records = [record.data.decode() for record in batch]
    os.write(log, json.dumps(["given", asked, records]).encode() + b"\\n")
    time.sleep(0.01)
    batch.commit()
    os.write(log, json.dumps(["committed", time.monotonic(), records]).encode() + b"\\n")
"""


def test_workers_that_are_killed_200_times_miss_nothing_while_a_wide_files_servers_and_the_leader_fail(tmp_path):
    with Cluster.start(servers=7, coordinators=3) as cluster:
        cluster.run("append", "/q", input=b"first")
        cluster.run("width", "/q", "--min", "3")
        environment = {**os.environ, "TALLYFS_CLUSTER": cluster.addrs}
        is_over, chance = threading.Event(), random.Random(1)

        def write(writer):
            with tallyfs.connect(cluster.addrs).appender("/q") as out:
                sent = []
                while not is_over.wait(0.01):
                    sent.append(f"{writer}-{len(sent)}")
                    out.append(sent[-1])
            return sent

        def start(*arguments):
            return subprocess.Popen([sys.executable, "-c", WORKER, *arguments], env=environment, cwd=tmp_path, stdout=subprocess.PIPE)

        def leader():
            return json.loads(cluster.run("status", "--json", check=False))["leader"]

        def primary():
            return eventually("the file has an open chunk", lambda: open_primaries(cluster, "/q"))[0]

        names = ["single"] * 2 + ["pool"] * 4
        workers = [start(name, "follow") for name in names]
        with ThreadPoolExecutor() as threads:
            writers = [threads.submit(write, writer) for writer in range(4)]
            try:
                for victim, fault in [(primary, signal.SIGSTOP), (leader, signal.SIGSTOP), (primary, signal.SIGKILL), (leader, signal.SIGKILL)]:
                    addr = victim()
                    cluster.signal(fault, addr)
                    for _ in range(50):
                        nth = chance.randrange(len(workers))
                        workers[nth].stdout.readline()
                        time.sleep(chance.uniform(0, 0.15))
                        workers[nth].kill()
                        workers[nth].communicate()
                        workers[nth] = start(names[nth], "follow")
                    if fault == signal.SIGSTOP:
                        cluster.signal(signal.SIGCONT, addr)
            finally:
                is_over.set()
                for worker in workers:
                    worker.kill()
                    worker.communicate()
        appended = {"first"}.union(*(writer.result() for writer in writers))

        for name in ["single", "pool"]:
            assert b"committed" in (tmp_path / name).read_bytes()
            with start(name) as last:
                assert last.wait(2 * TIMEOUT) == 0
            events = [json.loads(line) for line in (tmp_path / name).read_text().splitlines()]
            given, committed = (
                [(record, at) for kind, at, records in events if kind == wanted for record in records] for wanted in ["given", "committed"]
            )
            committed_at = dict(committed)
            assert {record for record, _ in given} == appended
            assert len(committed_at) == len(committed), "two workers committed one record"
            assert not [record for record, asked in given if committed_at.get(record, asked) < asked]
        eventually("the lags are 0", lambda: [it.lag_records for it in tallyfs.connect(cluster.addrs).consumers()] == [0, 0])


def open_primaries(cluster, path):
    return [chunk["primary"] for chunk in json.loads(cluster.run("locate", path, "--json"))["chunks"] if chunk["open"]]


def test_a_pools_batch_is_cut_short_where_the_files_records_have_grown():
    with Cluster.start(chunk_size="64MiB") as cluster:
        fill(cluster, "/grown", 50_000)
        cluster.run("append", "/grown", input=(b"x" * 999_999 + b"\n") * 170)
        ended = consume(cluster, "/grown", "--shared", "--batch", "100000", "--", "wc", "-l", "-c")
        lines, sizes = zip(*(map(int, line.split()) for line in ended.stdout.splitlines()), strict=True)
        assert ended.returncode == 0 and sum(lines) == 50_170
        assert max(sizes) < 82 << 20
