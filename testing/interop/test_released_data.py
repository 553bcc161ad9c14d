"""This build, started on the killed cluster that each release has left in `releases/`."""

import base64
import json
import os
import shutil
import subprocess
from functools import partial
from pathlib import Path

import make_released_directories as directories
import make_released_failovers as failovers
import pytest
import wire
from confluent_kafka import Consumer
from harness import BINARY, TIMEOUT, Cluster, eventually, missing
from released import COORDINATORS, GATEWAY, SERVERS, ReleasedCluster

ARCHIVES = sorted((Path(__file__).parent / "releases").glob("*.tar.xz"))
assert ARCHIVES
NEWEST_DISK_FORMAT = 5 + wire.LEVEL
# Only releases before 0.4.0 reopened a seal, or let a trim part a resend from its first copy.
REOPENED = "/features/reopened"
TRIMMED_FIRST_COPY = "/queues/first-copy-trimmed"


@pytest.fixture(params=ARCHIVES, ids=lambda archive: archive.name)
def released(request, tmp_path):
    subprocess.run(["tar", "--extract", "--file", request.param, "--directory", tmp_path], check=True)
    with ReleasedCluster.open(BINARY, tmp_path) as cluster:
        yield cluster
        for log in sorted((tmp_path / "logs").iterdir()):
            print(f"--- {log.name}\n{log.read_text()[-3000:]}")
    shutil.rmtree(tmp_path)


@pytest.fixture
def expected(released):
    return json.loads((released.dir / "expected.json").read_text())


def read(cluster, path, *options):
    found = cluster.json_lines("cat", path, "--format", "json", *options)
    return [[record["offset"], base64.b64decode(record["data"]).decode()] for record in found]


def by_writer(records):
    """A wide file keeps only each writer's order. The sort is stable, so it hides no change to that."""
    return sorted(records, key=lambda record: record[1].split()[0])


def assert_same_records(path, found, wanted):
    is_same = by_writer(found) == by_writer(wanted) if path.startswith("/wide/") else found == wanted
    assert is_same, f"the {len(found)} records read from {path} aren't the {len(wanted)} that were acknowledged"


def has_fields(found, wanted):
    return wanted.items() <= found.items()


def check_names_and_rules(cluster, expected):
    assert [[it["path"], it.get("id"), it["created"]] for it in cluster.json("ls", "--recursive")] == expected["names"]
    quotas = {what: [it["quota"], it["per_token"]] for what, it in cluster.json("quota").items()}
    unlimited = {"bytes": [None, None]}
    found, wanted = unlimited | quotas, unlimited | expected["quotas"]
    # The quotas on bytes are a share of the disks, whose size is this machine's.
    for it in [found, wanted]:
        it["bytes"] = [limit is None for limit in it["bytes"]]
    assert found == wanted, "an upgrade adds no limit"
    for query, wanted in expected["queries"].items():
        assert has_fields(cluster.json(*query.split()), wanted), query


def check_tokens(cluster, expected):
    listed = {token["name"]: token for token in cluster.json("token", "list")}
    assert all(has_fields(listed[token["name"]], token) for token in expected["good_tokens"])

    def attempt(token, *arguments):
        return cluster.attempt(*arguments, "--token", expected["tokens"][token], input="by token\n")

    assert attempt("writer", "append", "/queues/by token").returncode == 0
    assert attempt("reader", "cat", "/queues/by token").stdout == "by token\n"
    assert attempt("admin", "token", "list").returncode == 0
    if "renewed writer" in expected["tokens"]:
        assert attempt("renewed writer", "append", "/queues/by renewed token").returncode == 0
    assert "allow" in attempt("reader", "append", "/queues/by token").stderr
    assert "allow" in attempt("reader", "cat", "/wide/clicks").stderr
    refused = attempt("revoked", "cat", "/queues/by token")
    assert (refused.returncode, refused.stdout) == (1, "") and "token" in refused.stderr


def undelete_trash(cluster, expected):
    assert [[it["path"], it["removed"]] for it in cluster.json("trash", "list")] == expected["trash"]
    for path, _ in expected["trash"]:
        if "reads" in expected:
            cluster.run("undelete", path)
            continue
        # Releases before 0.3.0 didn't record the rules that a file had, and its directory has a limit.
        refused = cluster.attempt("undelete", path, "--timeout", "100s")
        assert refused.returncode == 2 and "would keep only" in refused.stderr and "--yes" in refused.stderr, refused
        assert path in [it["path"] for it in cluster.json("trash", "list")]
        cluster.run("undelete", path, "--yes")


def check_retried_batches(cluster, expected):
    for batch in expected["batches"]:
        answer = cluster.post_batch(expected["tokens"]["writer"], batch["path"], batch["sequence"], batch["lines"])
        assert answer == (batch["offsets"], True)


def check_records_and_cursors(cluster, expected, reports_a_loss=False):
    for path, records in expected["records"].items():
        assert_same_records(path, read(cluster, path), records)
    for path in expected["duplicated"]:
        assert "duplicate" in [frame["kind"] for frame in cluster.json_lines("cat", path, "--frames")]
    for name, cursor in expected["cursors"].items():
        copy = shutil.copy(cluster.dir / "cursors" / name, cluster.dir / "cursor")
        unread = expected["records"][cursor["path"]][cursor["records_read"] :]
        options = ["--cursor", copy]
        if reports_a_loss:
            ended = cluster.attempt("cat", cursor["path"], *options)
            assert (ended.returncode, ended.stdout) == (1, "") and "accepted a loss" in ended.stderr
            options.append("--allow-gaps")
        assert_same_records(cursor["path"], read(cluster, cursor["path"], *options), unread)
        assert read(cluster, cursor["path"], "--cursor", copy) == []


def append_to_every_file(cluster, expected):
    for path, records in expected["records"].items():
        line = f"new{len(records)} record"
        [ack] = cluster.json_lines("append", path, "--acks", "--no-create", input=line)
        records.append([ack["offset"], line])


def check_replicas(cluster):
    cluster.run("repair", "status", "--wait")
    assert cluster.json("fsck")["clean"]
    cluster.await_health()


def check_directory_readers(cluster, stored):
    cat = ["cat", directories.SPOOL, "--cursor"]
    for owed in [sorted(stored["unread"]), []]:
        assert sorted(cluster.run(*cat, cluster.dir / "cursors/spool").splitlines()) == owed
        for run in directories.CONSUMERS:
            ended = cluster.attempt("consume", *run, "--timeout", "100s", "--", "cat")
            assert (ended.returncode, sorted(ended.stdout.splitlines())) == (0, owed), ended.stderr
    snapshot = ["--snapshot", directories.SNAPSHOT]
    assert cluster.run(*cat, cluster.dir / "cursors/spool in a snapshot", *snapshot) == ""
    assert cluster.run("cat", directories.SPOOL, *snapshot).splitlines() == stored["snapshot"]


def check_ended_topic(cluster, token, stored):
    assert cluster.run("cat", "/archive/ended").splitlines() == stored["old"]
    read_as_group = partial(failovers.read_as_group, cluster, token, path=directories.ENDED_TOPIC)
    assert read_as_group("caught-up", count=5) == [[10**12 + at, line[:12]] for at, line in enumerate(stored["new"])]
    assert {"POLICY_VIOLATION" in text for _, text in read_as_group("behind", count=1)} == {True}
    compacted = f"/queues/{directories.COMPACTED_TOPIC}"
    assert cluster.run("cat", compacted).splitlines() == stored["compacted"]
    assert "keeps everything" in cluster.run("retention", f"{compacted}/0")


def check_features(cluster, expected):
    stored = expected["features"]
    assert cluster.run("cat", "/features/packed").splitlines() == stored["packs"]
    assert {it["key"] for it in cluster.json_lines("cat", "/features/packed", "--format", "json")} == {"aw=="}
    assert cluster.run("cat", "/features/pinned", "--snapshot", "kept").splitlines() == stored["snapshot"]
    assert cluster.coded_chunks("/features/coded") >= 2
    for name, *options in [["single"], ["pool", "--shared"]]:
        ended = cluster.attempt("consume", name, "/features/consumed", *options, "--timeout", "100s", "--", "cat")
        assert (ended.returncode, sorted(ended.stdout.splitlines())) == (0, sorted(stored["consumers"]))

    if "missed" in stored:
        cat = ["cat", REOPENED, "--cursor", cluster.dir / "cursors/reopened"]
        ended = cluster.attempt(*cat, "--timeout", "100s")
        assert (ended.returncode, ended.stdout) == (1, "") and "between offsets" in ended.stderr
        assert cluster.run(*cat, "--allow-repeats").splitlines() == stored["missed"]
    if "directory_readers" in stored:
        check_directory_readers(cluster, stored["directory_readers"])
        check_ended_topic(cluster, expected["tokens"]["admin"], stored["ended_topic"])

    assert cluster.run("cat", "/queues/topic").splitlines() == stored["kafka"]
    group = Consumer(cluster.kafka_settings(expected["tokens"]["admin"]) | {"group.id": "group"})
    group.subscribe(["topic"])
    found = [(it.offset(), it.key(), it.headers(), it.timestamp()[1], it.value()) for it in group.consume(20, TIMEOUT)]
    group.close()
    sent = [(at, b"k", [("h", b"v")], 1_700_000_000_000, line.encode()) for at, line in enumerate(stored["kafka"])]
    assert found == sent[30:]


def may_fail(read, error):
    """Whether the changelog has a read fail, which the release that stored the file answered."""
    is_cursor_across_a_change = read.get("cursor") in ["past a cut", "reopened"]
    is_doubtful_resend = TRIMMED_FIRST_COPY in read["argv"] and "is a repeat" in error
    return is_cursor_across_a_change or is_doubtful_resend


def check_recorded_reads(cluster, expected):
    wrong = []
    for read in expected["reads"]:
        (records, error), wanted = failovers.run_read(cluster, read), read["records"]
        if error:
            is_right = records == wanted[: len(records)] and (read["error"] or may_fail(read, error))
        else:
            is_right = records == wanted and not read["error"]
        if not is_right:
            wrong.append(f"{read['argv']} {read.get('cursor')}: {records[-9:]} {error!r}, not {wanted[-9:]} {read['error']!r}")
    for name, path, wanted in expected["group_reads"]:
        read_as_group = partial(failovers.read_as_group, cluster, expected["tokens"]["admin"], name, path)
        start = None
        if path == TRIMMED_FIRST_COPY:
            # Both groups stand at the resend, and only one has had its first copy.
            [resend, _], *wanted = wanted
            if not all(at == resend and "INVALID_RECORD" in text for at, text in read_as_group(1) or [(None, "")]):
                wrong.append(f"{name} on {path} isn't stopped at {resend}")
            start = resend + 1
        found = read_as_group(len(wanted), start)
        if found != wanted:
            wrong.append(f"{name} on {path}: {found}, not {wanted}")
    assert not wrong, "\n".join(wrong)


def check_everything(cluster, expected):
    check_names_and_rules(cluster, expected)
    if "reads" in expected:
        check_recorded_reads(cluster, expected)
    if "features" in expected:
        check_features(cluster, expected)
    undelete_trash(cluster, expected)
    check_records_and_cursors(cluster, expected)
    check_retried_batches(cluster, expected)
    check_tokens(cluster, expected)
    append_to_every_file(cluster, expected)
    check_records_and_cursors(cluster, expected)
    check_replicas(cluster)


def test_all_that_a_release_stored_is_read_back_and_appended_to(released, expected):
    released.start(*released.nodes)
    check_everything(released, expected)


def disk_formats(cluster):
    return {identity.read_bytes()[8] for identity in cluster.dir.glob("nodes/*/*/identity")}


def finalize(cluster):
    assert not cluster.json("upgrade", "status")["finalized"]
    cluster.run("upgrade", "finalize", "--yes")


@pytest.mark.parametrize("has_snapshot", [False, True], ids=["killed at once", "killed after a snapshot"])
def test_all_that_a_release_stored_is_read_back_after_finalizing_and_a_restart(released, expected, has_snapshot):
    released.start(*released.nodes)
    finalize(released)
    if has_snapshot:
        released.force_snapshot()
    released.kill(*released.nodes)
    released.start(*released.nodes)
    check_everything(released, expected)
    assert released.json("upgrade", "status")["finalized"]
    # In 0.3.0's archive the reopened file's numbers leap further, and the recorded reads have each of them.
    for path in expected["records"].keys() - ({REOPENED} if "reads" in expected else set()):
        eventually(f"each record of {path} has a number", lambda path=path: is_numbered(released, path))
        # 0.1.0's records are numbered from 0 at the upgrade. Later ones had their numbers before they were trimmed.
        is_from_zero = "features" not in expected or path != "/queues/trimmed"
        assert (released.json("stat", path)["first_number"] == 0) == is_from_zero


def is_numbered(cluster, path):
    stored = sum(frame["kind"] != "pad" for frame in cluster.json_lines("cat", path, "--frames"))
    info = cluster.json("stat", path)
    # A reopened seal leaps over one number (T5).
    stored += path == "/features/reopened"
    # Nobody follows the wide files, so the record that has just been appended to each may be waiting for another lease.
    return stored - (info["width"] > 1) <= info["next_number"] - info["first_number"] <= stored


@pytest.mark.parametrize(
    ("source", "upgrade"),
    [("backup", "unfinalized"), ("backup", "finalized"), ("backup", "killed at once"), ("directory", "unfinalized")],
)
def test_lost_coordinators_are_restored_from_what_a_release_saved(released, expected, source, upgrade):
    if upgrade != "unfinalized":
        released.start(*released.nodes)
        released.await_health()
        finalize(released)
        if upgrade == "finalized":
            eventually("every disk's format has risen", lambda: disk_formats(released) == {NEWEST_DISK_FORMAT})
        released.kill(*released.nodes)
    # If no disk has saved the new level, it is lost with the coordinators, like any other change since the backup.
    is_finalized = NEWEST_DISK_FORMAT in disk_formats(released)
    assert has_fields(released.json("restore", released.dir / "backup"), expected["backup"])
    first, *others = [released.dirs_of(addr)[0] for addr in COORDINATORS]
    first.rename(released.dir / "directory")
    for directory in others:
        shutil.rmtree(directory)
    released.run("restore", released.dir / source, "--dir", first, "--advertise", COORDINATORS[0])
    released.start(*released.nodes)
    released.run("accept-loss", "--yes")
    assert released.json("upgrade", "status")["finalized"] == is_finalized
    assert "--resume tokens" in released.attempt("ls", "--token", expected["tokens"]["admin"]).stderr
    for suspended in ["tokens", "retention", "trash"] + ["groups"] * is_finalized:
        released.run("accept-loss", "--resume", suspended, "--yes")

    undelete_trash(released, expected)
    if source == "backup":
        # The leases that were open at the backup are kept whole, so only a file that was made later is lost.
        expected["records"] = {path: expected["records"][path] for path in expected["files_at_backup"]}
    check_tokens(released, expected)
    append_to_every_file(released, expected)
    check_records_and_cursors(released, expected, reports_a_loss=True)
    check_replicas(released)


def release_0_3_0():
    if "TALLYFS_RELEASES" not in os.environ:
        missing("TALLYFS_RELEASES isn't set")
    return Path(os.environ["TALLYFS_RELEASES"], "tallyfs-0.3.0")


@pytest.mark.parametrize("released", ARCHIVES[:2], ids=["0.1.0", "0.2.0"], indirect=True)
def test_no_node_or_client_joins_a_cluster_that_runs_at_an_old_level_until_that_is_finalized(released, expected):
    coordinator, server = COORDINATORS[0], SERVERS[0]
    released.binary = release_0_3_0()
    released.start(*released.nodes)
    released.await_health()
    level, formats = released.json("upgrade", "status")["level"], disk_formats(released)
    released.kill(coordinator, server)

    released.binary = BINARY
    released.start(coordinator, server)
    assert released.processes[coordinator].wait(TIMEOUT) == 1
    for addr in [coordinator, server]:
        eventually("it has said why", lambda addr=addr: "stop every node" in released.log_of(addr).read_text())
    refused = released.attempt("ls", "--timeout", "2s")
    assert refused.returncode != 0 and "stop every node" in refused.stderr, refused

    released.binary = release_0_3_0()
    assert (released.json("upgrade", "status")["level"], disk_formats(released)) == (level, formats)
    released.start(coordinator)
    eventually("it is finalized", lambda: released.attempt("upgrade", "finalize", "--yes").returncode == 0)
    released.binary = BINARY
    released.await_health()
    undelete_trash(released, expected)
    check_records_and_cursors(released, expected)


@pytest.mark.parametrize("released", ARCHIVES[:2], ids=["0.1.0", "0.2.0"], indirect=True)
def test_a_cluster_that_is_started_at_an_old_level_after_a_new_coordinator_stays_at_that_level(released, expected):
    coordinator, formats = COORDINATORS[0], disk_formats(released)
    released.start(coordinator)
    eventually("it is listening", lambda: "is listening" in released.log_of(coordinator).read_text())

    released.binary = release_0_3_0()
    released.start(*(node for node in released.nodes if node != coordinator))
    eventually("it has stopped", lambda: released.processes[coordinator].poll() is not None)
    assert released.processes[coordinator].returncode == 1
    assert "stop every node" in released.log_of(coordinator).read_text()

    released.start(coordinator)
    released.await_health()
    assert not released.json("upgrade", "status")["finalized"]
    assert disk_formats(released) == formats
    undelete_trash(released, expected)
    check_records_and_cursors(released, expected)


@pytest.mark.parametrize("released", ARCHIVES[:1], ids=["0.1.0"], indirect=True)
def test_a_migrated_cluster_has_the_features_of_level_2_before_it_is_finalized(released):
    released.start(*released.nodes)
    released.await_health()
    token = released.json("token", "create", "--rights", "append")["token"]
    (authority,) = released.dir.rglob("ca.pem")
    curl = ["curl", "-sS", "--noproxy", "*", "--cacert", authority, "-H", f"Authorization: Bearer {token}", "-X", "POST"]
    curl.append(f"https://{GATEWAY}/v1/producers/shipper")
    assert has_fields(released.json("upgrade", "status"), {"level": 2, "finalized": False})
    assert json.loads(subprocess.check_output(curl)).keys() == {"epoch"}


def test_a_numbered_batch_with_an_oversized_line_is_recognised_after_its_gateways_upgrade():
    with Cluster.start(servers=3, binary=release_0_3_0()) as cluster, cluster.another_gateway() as upgraded:
        label = {"Tallyfs-Producer": "till", "Tallyfs-Sequence": "0", "Tallyfs-Sequence-Never-Restarts": "true"}
        first, retry = (it.post("/f", b"paid\n" + b"z" * (2 << 20), headers=label) for it in [cluster.gateway, upgraded])
        assert (retry.json["offsets"], retry.headers["Tallyfs-Repeat"]) == (first.json["offsets"], "true")
