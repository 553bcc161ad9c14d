"""The status page, in headless Chromium. Set TALLYFS_SCREENSHOTS to a directory to keep pictures of it."""

import contextlib
import json
import os
import re
import shutil
import signal
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import TIMEOUT, Cluster, eventually, missing
from playwright.sync_api import expect, sync_playwright

expect.set_options(timeout=TIMEOUT * 1000)


@pytest.fixture
def page():
    """Fails the test if the page throws, or asks for anything that isn't the coordinator's."""
    chromium = shutil.which("chromium") or shutil.which("google-chrome") or missing("Chromium isn't installed")
    with sync_playwright() as playwright:
        page, mishaps = playwright.chromium.launch(executable_path=chromium).new_page(), []
        page.set_viewport_size({"width": 1280, "height": 900})
        page.on("pageerror", lambda error: mishaps.append(error))
        page.on("dialog", lambda dialog: mishaps.append(dialog))
        page.on("console", lambda line: "Content Security Policy" in line.text and mishaps.append(line.text))
        page.on("request", lambda request: "//127.0.0.1:" in request.url or mishaps.append(request.url))
        yield page
        assert mishaps == []


def photograph(page, name):
    if directory := os.environ.get("TALLYFS_SCREENSHOTS"):
        page.screenshot(path=f"{directory}/{name}.png", full_page=True)


def status(cluster):
    return json.loads(cluster.run("status", "--json", check=False))


@contextlib.contextmanager
def load(cluster):
    """About 3 MB/s over five files, all of which must be acknowledged."""

    def write(path, kilobytes):
        while not done.wait(0.05):
            assert cluster.gateway.post(path, (b"x" * 999 + b"\n") * kilobytes).status == 200

    files = {"/queues/clicks": 70, "/queues/pages": 40, "/logs/crawler": 25, "/queues/orders": 10, "/logs/audit": 5}
    with ThreadPoolExecutor(len(files)) as pool:
        done = threading.Event()
        writers = pool.map(write, files, files.values())
        try:
            yield
        finally:
            done.set()
        list(writers)


def test_a_followers_page_shows_a_killed_server_and_then_its_repair(page):
    with Cluster.start(servers=9, coordinators=3, flags=["--repair-delay", "2s"]) as cluster:
        with load(cluster):
            follower = next(addr for addr in cluster.addrs_of("coordinator") if addr != status(cluster)["leader"])
            page.goto(f"http://{follower}/")
            expect(page.locator("#health h2")).to_have_text("Healthy")
            expect(page.locator(".server.good")).to_have_count(9)
            expect(page.locator("#busiest a")).to_have_count(5)
            expect(page.locator("#latency .curve.second").first).to_be_attached()
            eventually("there is much to repair", lambda: status(cluster)["chunks"] > 60)
            photograph(page, "healthy")

            cluster.run("repair", "limit", "0")
            victim = cluster.replicas("/queues/clicks")[0]
            cluster.signal(signal.SIGKILL, victim)
            expect(page.locator(f".server.bad[data-addr='{victim}']")).to_contain_text("down for")
            expect(page.locator("#health h2")).to_have_text("Degraded")
            expect(page.locator("#failovers tr", has_text=victim).first).to_contain_text(re.compile("broke|missed|silent"))
            expect(page.locator("#repair")).to_contain_text(re.compile(r"Repairing: \d+ chunks to go"))
            photograph(page, "killed")

            cluster.run("repair", "limit", "3MB")
            expect(page.locator("#repair .bar div")).to_have_attribute("style", re.compile(r"width: ([3-9]\d|100)%"))
            photograph(page, "repairing")
            cluster.run("repair", "limit", "--off")
            expect(page.locator("#repair .headline")).to_have_text("Nothing to repair")
            expect(page.locator("#health h2")).to_have_text("Healthy")
            expect(page.locator("#health")).to_contain_text(victim)
            photograph(page, "repaired")


def test_the_page_follows_an_election_and_says_when_there_is_no_leader(page):
    with Cluster.start(servers=3, coordinators=3) as cluster:
        first = status(cluster)["leader"]
        ours, other = (addr for addr in cluster.addrs_of("coordinator") if addr != first)
        page.goto(f"http://{ours}/")
        cluster.signal(signal.SIGKILL, first)
        expect(page.locator("#members .row", has_text=first)).to_contain_text("unreachable")
        expect(page.locator("#members")).to_contain_text("leader")
        cluster.signal(signal.SIGKILL, other)
        expect(page.locator("#health h2")).to_have_text("No leader")
        photograph(page, "no-leader")
        cluster.signal(signal.SIGKILL, ours)
        expect(page.locator("#health h2")).to_have_text("Out of touch")


def test_the_page_tags_open_and_wide_files(page):
    with Cluster.start(servers=3, coordinators=1) as cluster:
        cluster.run("mkdir", "/wide")
        cluster.run("width", "/wide", "--min", "3")
        for path in ["/narrow", "/wide/web"]:
            cluster.run("append", path, input=(b"x" * 100_000 + b"\n") * 10)
        page.goto(f"{cluster.http}/#path=/wide")
        expect(page.locator("#files .tag")).to_have_text(["3 wide"])
        expect(page.locator("#busiest .tag")).to_have_text(["3 wide"])
        expect(page.locator("main")).to_contain_text("2 open files, 1 wide")
        page.locator("#trail").get_by_role("link", name="root").click()
        expect(page.locator("#files .tag")).to_have_text(["open"])


def test_hostile_names_are_only_ever_text_and_can_be_browsed(page, cluster):
    names = ["<img src=x onerror=alert(1)>", "\"'><script>alert(1)<", "a&after=b#c?d%2e+ e", "gpj.\u202eexe", "w" * 250]
    for name in names:
        cluster.run("append", f"/hostile/{name}/{name}", input=b"record\n")
    for name in names:
        page.goto(f"{cluster.http}/#path=/hostile")
        shown = name.replace("\u202e", r"\u{202e}")
        page.locator("#files").get_by_role("link", name=shown).click()
        expect(page.locator("#trail a").last).to_have_text(shown)
        expect(page.locator("#files td bdi")).to_have_text([shown])
    assert page.locator("main img, main script").count() == 0
    assert page.evaluate("() => document.documentElement.scrollWidth <= innerWidth")
    photograph(page, "hostile")


def test_the_page_shows_a_consumers_lag(page, cluster, path):
    cluster.run("append", path, input=b"x\n" * 5000)
    cluster.run("consumer", "seek", "<b>idle</b>", path, "--to-number", "1", "--create")
    page.goto(cluster.http)
    expect(page.locator("#consumers tr", has_text="<b>idle</b>")).to_contain_text("4,999 records")
    photograph(page, "consumers")


def test_the_page_shows_each_nodes_version_and_a_directorys_size(page, cluster):
    cluster.run("append", "/sized/logs/a", input=b"x\n" * 1000)
    cluster.run("append", "/sized/logs/deeper/b", input=b"x\n" * 234)
    page.goto(f"{cluster.http}/#path=/sized")
    cells = page.locator("#files tr", has_text="logs/").locator("td")
    expect(cells.nth(1)).to_contain_text("1.2")
    expect(cells.nth(2)).to_have_text("1,234")
    version = cluster.run("--version").decode().split()[1]
    expect(page.locator(".server").first).to_contain_text(f"version {version}")
    expect(page.locator("#members")).to_contain_text(version)


def test_a_large_directory_comes_a_page_at_a_time(page, cluster):
    for number in range(130):
        assert cluster.gateway.post(f"/many/{number:03}", b"record\n").status == 200
    page.goto(f"{cluster.http}/#path=/many")
    expect(page.locator("#files td bdi")).to_have_count(100)
    page.get_by_role("link", name="Next page").click()
    expect(page.locator("#files td bdi")).to_have_text([str(number) for number in range(100, 130)])


def test_a_thousand_servers_fit_on_the_page_and_one_can_be_found(page, cluster):
    """The servers are made up, in the image of a real one. Only the page is on trial."""

    def multiply(route):
        overview = route.fetch().json()
        real = overview["servers"][0]
        down = lambda number: 90 if 120 <= number < 160 else None
        overview["servers"] = [
            {**real, "addr": f"s{number}:7410", "rack": f"rack{number // 40}", "silent_s": down(number)} for number in range(1000)
        ]
        route.fulfill(json=overview)

    page.route("**/api/overview", multiply)
    page.goto(cluster.http)
    expect(page.locator(".server")).to_have_count(1000)
    expect(page.locator(".server.bad")).to_have_count(40)
    expect(page.locator("#attention")).to_contain_text("s120:7410")
    assert page.locator("#racks").evaluate("(racks) => racks.scrollHeight <= racks.clientHeight")
    photograph(page, "thousand")
    page.locator("#search").fill("s777:")
    expect(page.locator(".server")).to_have_count(1)
    page.unroute_all(behavior="ignoreErrors")
