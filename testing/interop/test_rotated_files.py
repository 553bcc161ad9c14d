"""Jobs and streams go by a file's id. The streams here are driven as Spark drives them, one call at a time."""

import json
import multiprocessing
import os
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pyarrow
import pytest
import tallyfs
from harness import Cluster
from operating import Operator
from pyspark.sql.streaming.datasource import ReadAllAvailable
from tallyfs.spark import TallyfsDataSource


@pytest.fixture
def fs(cluster):
    return tallyfs.connect(cluster.addrs)


def fill(fs, path, numbers, size=1):
    with fs.appender(path) as out:
        for number in numbers:
            out.append(os.urandom(size), key=str(number))


def keys(fs, splits):
    return sorted(int(record.key) for split in splits for record in fs.read(split))


def stream(cluster, path, **options):
    source = TallyfsDataSource({"path": path, "cluster": cluster.addrs, **options})
    return source.streamReader(source.schema())


def plan(reader, start=None):
    reader.prepareForTriggerAvailableNow()
    return reader.latestOffset(start or reader.initialOffset(), ReadAllAvailable())


def batch(reader, start, end):
    return keys(reader.fs, [split for part in reader.partitions(start or reader.initialOffset(), end) for split in part.value])


def test_a_job_has_a_file_that_is_rotated_while_it_is_planned(fs, path):
    """The first 32 files wait 2 s for the window to close, and the last has its turn after that."""
    for number in range(33):
        fill(fs, f"{path}/{number:02}", [number])
    with ThreadPoolExecutor() as pool:
        splits = pool.submit(fs.splits, path, until="now")
        time.sleep(0.5)
        fs.mv(f"{path}/32", f"{path}/32.old")
        fill(fs, f"{path}/32", [])
        assert keys(fs, splits.result()) == list(range(33))


def test_a_job_over_a_directorys_snapshot_has_no_nearer_one_of_that_name(fs, path):
    fill(fs, f"{path}/a", range(5))
    fs.create_snapshot(f"{path}/a", "nightly")
    fill(fs, f"{path}/a", range(5, 20))
    with pytest.raises(tallyfs.Invalid, match="overlaps"):
        fs.create_snapshot(path, "nightly")
    fs.remove_snapshot(f"{path}/a", "nightly")
    fs.create_snapshot(path, "nightly")
    for number_order in [False, True]:
        assert keys(fs, fs.splits(path, snapshot="nightly", number_order=number_order)) == list(range(20))


def test_only_a_scan_from_a_cursor_has_one_and_it_follows_a_rename(fs, path):
    fill(fs, path, range(5))
    with pytest.raises(tallyfs.Invalid, match="began at a cursor"):
        _ = fs.scan(path, cursor=None).cursor
    scan = fs.scan(path, cursor=fs.read(path).cursor)
    fs.mv(path, f"{path}.old")
    fill(fs, path, [9])
    assert pyarrow.table(scan).num_rows == 5


def test_a_batch_has_a_file_that_is_rotated_after_the_listing(cluster, fs, path, monkeypatch):
    fill(fs, f"{path}/app", range(5))
    reader = stream(cluster, path)
    end, split = plan(reader), reader._splits

    def rotate_and_split(*arguments):
        fs.mv(f"{path}/app", f"{path}/app.1")
        fill(fs, f"{path}/app", [])
        return split(*arguments)

    monkeypatch.setattr(reader, "_splits", rotate_and_split)
    assert batch(reader, None, end) == list(range(5))


def test_a_stream_follows_a_file_out_of_its_directory_until_it_is_removed(cluster, fs, path):
    fill(fs, f"{path}/app", range(5))
    first = plan(stream(cluster, path))
    fill(fs, f"{path}/app", [5])
    fs.mv(f"{path}/app", f"{path}.old")
    fill(fs, f"{path}/app", [6])
    reader = stream(cluster, path)
    second = plan(reader, first)
    assert batch(reader, first, second) == [5, 6]
    fs.rm(f"{path}.old")
    assert plan(reader, second) == second
    assert batch(reader, second, second) == []
    with pytest.raises(tallyfs.NotFound, match="allow_gaps"):
        batch(reader, first, second)


def test_a_stream_of_one_file_fails_at_a_rotation_and_goes_on_from_its_directory(cluster, fs, path):
    app = f"{path}/app"
    fill(fs, app, range(5))
    first = plan(stream(cluster, app))
    for number in [5, 6]:
        fill(fs, app, [number])
        fs.mv(app, f"{app}.{number}")
    fill(fs, app, [7])
    with pytest.raises(tallyfs.NotFound, match="has been rotated"):
        plan(stream(cluster, app), first)
    for reader in [stream(cluster, path), stream(cluster, app, allow_gaps="true")]:
        assert batch(reader, first, plan(reader, first)) == [5, 6, 7]


def test_a_stream_of_a_pattern_has_a_file_that_matched_only_between_two_triggers(cluster, fs, path):
    fill(fs, f"{path}/a.log", [0])
    first = plan(stream(cluster, f"{path}/*.log"))
    for number, name in enumerate(["b.log", "c.txt"], 1):
        fill(fs, f"{path}/{name}", [number])
        fs.mv(f"{path}/{name}", f"{path}/{name}.1")
    reader = stream(cluster, f"{path}/*.log")
    assert batch(reader, first, plan(reader, first)) == [1]


def test_a_stream_of_one_file_fails_at_a_rotation_that_has_replaced_its_old_file(cluster, fs, path):
    fill(fs, path, [0])
    first = plan(stream(cluster, path))
    for number in [1, 2]:
        fs.mv(path, f"{path}.1", replace=True)
        fill(fs, path, [number])
    with pytest.raises(tallyfs.NotFound, match="has been rotated"):
        plan(stream(cluster, path), first)


def test_a_stream_goes_on_once_a_file_that_it_has_read_is_archived_beyond_its_token():
    with Cluster.start(flags=["--secure"]) as cluster:
        operator = Path(cluster.nodes[0]["dir"]).parent / "credentials/operator.pem"
        create = ["--credentials", operator, "token", "create", "--json", "--rights", "read", "--path"]
        narrow, wide = (json.loads(cluster.run(*create, path))["token"] for path in ["/logs", "/"])
        fs = tallyfs.connect(cluster.addrs, token=operator.with_name("admin.token").read_text().strip())
        fill(fs, "/logs/monday", [0])
        first = plan(stream(cluster, "/logs", token=narrow))
        fs.mv("/logs/monday", "/archived")
        fill(fs, "/logs/tuesday", [1])
        for token in [wide, narrow]:
            reader = stream(cluster, "/logs", token=token)
            assert batch(reader, first, plan(reader, first)) == [1]
        fill(fs, "/archived", [2])
        with pytest.raises(tallyfs.Denied, match="may have unread records"):
            plan(stream(cluster, "/logs", token=narrow), first)


def test_a_moved_file_isnt_taken_for_removed_while_the_loaded_path_is_missing(cluster, fs, path, monkeypatch):
    fill(fs, f"{path}/app", [0])
    reader = stream(cluster, path)
    first, listing = plan(reader), reader._at_path
    fs.mv(f"{path}/app", f"{path}.app")
    fill(fs, f"{path}.app", [1])
    reader.prepareForTriggerAvailableNow()
    with monkeypatch.context() as patch:
        patch.setattr(reader, "_at_path", lambda offset: (listing(offset), fs.rm(path))[0])
        second = reader.latestOffset(first, ReadAllAvailable())
    fs.mkdir(path)
    assert batch(reader, first, second) == [1]


def test_a_first_batch_is_replayed_as_it_was_or_fails(cluster, fs, path):
    fill(fs, path, range(4000), size=1000)
    end = plan(stream(cluster, path, since="1h"))
    assert batch(stream(cluster, path, since="now"), None, end) == list(range(4000))
    end = plan(stream(cluster, path))
    cluster.run("trim", path, "--before", str(2 << 20), "--yes")
    with pytest.raises(tallyfs.Trimmed):
        batch(stream(cluster, path), None, end)
    reader = stream(cluster, path)
    assert batch(reader, None, plan(reader)) == keys(fs, [path])


def test_a_checkpoint_from_another_cluster_is_refused(cluster, doomed, fs, path):
    fill(tallyfs.connect(doomed.addrs), path, range(5))
    fill(fs, path, range(10))
    foreign, reader = plan(stream(doomed, path)), stream(cluster, path)
    with pytest.raises(tallyfs.Invalid, match="is for cluster"):
        plan(reader, foreign)
    with pytest.raises(tallyfs.Invalid, match="is for cluster"):
        batch(reader, None, foreign)


def test_a_checkpoint_with_only_places_goes_on_unless_it_is_beyond_the_end(cluster, fs, path):
    fill(fs, path, range(10))
    reader, id = stream(cluster, path), str(fs.stat(path).id)
    assert batch(reader, None, {id: 3}) == [0, 1, 2]
    assert batch(reader, {id: 3}, {id: 7}) == [3, 4, 5, 6]
    assert batch(reader, {id: 7}, plan(reader, {id: 7})) == [7, 8, 9]
    with pytest.raises(tallyfs.Invalid, match="beyond its end"):
        plan(reader, {id: 11})


def test_a_stream_has_a_wide_file_numbered(cluster, fs, path):
    fill(fs, path, [])
    fs.set_width_limits(path, min=2)
    for number in range(16):
        with fs.appender(path, producer=f"p{number}") as out:
            out.append("x", key=str(number))
    reader = stream(cluster, path)
    before_a_lease_ends = time.monotonic() + 30
    while batch(reader, None, reader.latestOffset({}, ReadAllAvailable())) != list(range(16)):
        assert time.monotonic() < before_a_lease_ends
        time.sleep(0.1)


def test_a_new_stream_since_a_time_has_what_a_trim_has_left_of_a_wide_file_and_an_older_one_fails(cluster, fs, path):
    fill(fs, path, [])
    fs.set_width_limits(path, min=2)
    for number in range(32):
        with fs.appender(path, producer=f"p{number}") as out:
            out.append(os.urandom(200_000), key=str(number))
        fs.numbers(path)
    older = stream(cluster, path, since="1h")
    start = older.initialOffset()
    cluster.run("trim", path, "--seek", "--before", str(2 << 20), "--force", "--yes")
    left = sorted(int(it.key) for it in fs.read(path))
    assert left[-1] - left[0] >= len(left), "the trim left no gap"
    reader = stream(cluster, path, since="1h")
    assert batch(stream(cluster, path, since="1h"), None, plan(reader)) == left
    assert keys(fs, fs.splits(path, since="1h", number_order=True)) == left
    with pytest.raises(tallyfs.Trimmed):
        batch(older, start, plan(older, start))


@pytest.mark.parametrize("options", [{}, {"since": "1h"}])
def test_a_replayed_batch_fails_after_a_second_trim_that_takes_only_numbers_below_those_of_the_first(cluster, fs, path, options):
    fill(fs, path, [])
    fs.set_width_limits(path, min=2, max=2)
    writers = [fs.appender(path, producer=f"p{number}") for number in range(32)]
    offsets = [writer.append("x", key="0").result() for writer in writers]
    quiet, busy = (writers[offsets.index(edge(offsets))] for edge in (min, max))
    large = [busy.append(os.urandom(200_000), key=str(number)).result() for number in range(1, 20)]
    fs.numbers(path)
    quiet.append("x", key="20").result()
    fs.numbers(path)
    for writer in writers:
        writer.close()
    fs.set_width_limits(path, min=1, max=1)

    def trim(offset):
        cluster.run("trim", path, "--seek", "--before", str(offset >> 20 << 20), "--force", "--yes")
        return sorted(int(it.key) for it in fs.read(path))

    left = trim(large[0])
    reader = stream(cluster, path, **options)
    start = reader.initialOffset()
    end = plan(reader, start)
    assert batch(stream(cluster, path, **options), start, end) == left
    fewer = trim(large[12])
    assert 0 < len(fewer) < len(left)
    with pytest.raises(tallyfs.Trimmed, match="allow_gaps"):
        batch(stream(cluster, path, **options), start, end)
    assert batch(stream(cluster, path, allow_gaps="true", **options), start, end) == fewer


@pytest.mark.parametrize("moved", ["/in/logs/day/app", "/in/logs/day", "/in/logs", "/in"])
def test_a_stream_has_files_that_came_and_went_between_two_triggers(cluster, fs, path, moved):
    loaded = f"{path}/in/logs"
    fill(fs, f"{loaded}/before", [0])
    fs.mv(f"{loaded}/before", f"{path}/before")
    first = plan(stream(cluster, loaded))
    for number in [1, 2]:
        fill(fs, f"{loaded}/day/app", [number])
        fill(fs, f"{path}/in/beside", [9])
        fs.mv(path + moved, f"{path}/archive.{number}")
    fs.mkdir(loaded)
    reader = stream(cluster, loaded)
    second = plan(reader, first)
    assert batch(stream(cluster, loaded), first, second) == [1, 2]
    assert plan(reader, second) == second


@pytest.mark.parametrize("earlier_moves", [0, 1])
def test_a_stream_has_the_files_that_came_and_went_after_a_restore(earlier_moves):
    with Operator.of_new_cluster() as operator:
        cluster = operator.cluster

        def archive(numbers):
            fs = tallyfs.connect(cluster.addrs)
            fs.mkdir("/in")
            for number in numbers:
                fill(fs, "/in/app", [number])
                fs.mv("/in/app", f"/archive.{number}")

        archive(range(earlier_moves))
        backup = operator.back_up()
        archive([1])
        first = plan(stream(cluster, "/in"))
        operator.lose_coordinators_and_restore(backup)
        with pytest.raises(tallyfs.NotFound, match="no longer knows"):
            plan(stream(cluster, "/in"), first)
        first = plan(stream(cluster, "/in", allow_gaps="true"), first)
        archive([2, 3])
        reader = stream(cluster, "/in")
        assert batch(reader, first, plan(reader, first)) == [2, 3]


def test_a_directory_that_has_left_a_stream_counts_with_the_files_that_it_had_then(cluster, fs, path):
    fs.mkdir(f"{path}/logs")
    first = plan(stream(cluster, f"{path}/logs"))
    fill(fs, f"{path}/logs/day/app", [1])
    fill(fs, f"{path}/stranger", [9])
    for old, new in [("logs/day", "day"), ("day/app", "app"), ("stranger", "day/app")]:
        fs.mv(f"{path}/{old}", f"{path}/{new}")
    reader = stream(cluster, f"{path}/logs")
    assert batch(reader, first, plan(reader, first)) == [1]


@pytest.mark.parametrize("removed", ["old", "old/logs", "old/logs/day", "old/logs/day/host"])
def test_a_stream_has_a_file_that_was_moved_twice_though_its_old_directories_are_removed(cluster, fs, path, removed):
    loaded = f"{path}/in/logs"
    fs.mkdir(loaded)
    first = plan(stream(cluster, loaded))
    fill(fs, f"{loaded}/day/host/app", [1])
    fill(fs, f"{path}/in/beside/app", [9])
    for old, new in [("in", "old"), ("old/logs/day/host/app", "app"), ("old/beside/app", "stranger")]:
        fs.mv(f"{path}/{old}", f"{path}/{new}")
    fs.rm(f"{path}/{removed}", recursive=True)
    fs.mkdir(loaded)
    reader = stream(cluster, loaded)
    assert batch(reader, first, plan(reader, first)) == [1]


@pytest.mark.parametrize("was_found", [False, True])
def test_a_stream_stops_at_a_file_that_was_removed_with_records_that_no_batch_had(cluster, fs, path, was_found, capsys):
    fill(fs, f"{path}/read", [0])
    if was_found:
        fill(fs, f"{path}/day/app", [1])
    reader = stream(cluster, path)
    first = plan(reader)
    fill(fs, f"{path}/empty", [])
    for name in ["read", "empty"]:
        fs.rm(f"{path}/{name}")
    assert plan(reader, first) == first
    fill(fs, f"{path}/day/app", [2])
    fs.rm(f"{path}/day", recursive=True)
    for stopped in [reader, reader, stream(cluster, path)]:
        with pytest.raises(tallyfs.NotFound, match=r"has been removed.*allow_gaps"):
            plan(stopped, first)
    mended = plan(stream(cluster, path, allow_gaps="true"), first)
    assert capsys.readouterr().err.count("has been removed") == 1
    assert plan(stream(cluster, path), mended) == mended


def test_a_stream_fails_if_the_cluster_doesnt_know_the_moves_since_its_checkpoint(cluster, fs, path):
    fill(fs, f"{path}/app", [0])
    lost = plan(stream(cluster, path)) | {"next move": 10**9}
    with pytest.raises(tallyfs.NotFound, match="allow_gaps"):
        plan(stream(cluster, path), lost)
    mended = plan(stream(cluster, path, allow_gaps="true"), lost)
    assert plan(stream(cluster, path), mended) == mended


@pytest.mark.filterwarnings("ignore:.*fork")
def test_a_forked_appender_follows_its_file(fs, path):
    with fs.appender(path) as out:
        fs.mv(path, f"{path}.old")
        fill(fs, path, [])
        child = multiprocessing.get_context("fork").Process(target=lambda: out.append("x", key="1").result())
        child.start()
        child.join()
    assert (child.exitcode, keys(fs, [f"{path}.old"]), keys(fs, [path])) == (0, [1], [])


@pytest.mark.parametrize("moved", ["/orders/current", "/orders"])
def test_a_numbered_batchs_retry_follows_its_file(cluster, fs, path, moved):
    def post(name, sequence):
        label = {"Tallyfs-Producer": "till", "Tallyfs-Sequence": sequence, "Tallyfs-Sequence-Never-Restarts": "true"}
        reply = cluster.gateway.post(f"{path}{name}?key={sequence}", (b"x" * 200_000 + b"\n") * 8, headers=label)
        return reply.json["offsets"], reply.headers["Tallyfs-Repeat"]

    offsets, _ = post("/orders/current", "0")
    fs.mv(path + moved, f"{path}/old")
    assert post("/orders/current", "0") == (offsets, "true")
    assert post("/orders/current", "1")[1] is post("/copy", "0")[1] is None
    stored = [keys(fs, fs.splits(path + name)) for name in ["/old", "/orders", "/copy"]]
    assert stored == [[0] * 8, [1] * 8, [0] * 8]


def test_a_stream_fails_at_a_new_file_that_was_trimmed_before_it_was_found(cluster, fs, path):
    fill(fs, f"{path}/old", [0])
    reader = stream(cluster, path)
    first = plan(reader)
    fill(fs, f"{path}/new", range(30), size=100_000)
    cluster.run("trim", f"{path}/new", "--before", str(2 << 20), "--yes")
    with pytest.raises(tallyfs.Trimmed):
        batch(reader, first, plan(reader, first))


def test_a_stream_fails_at_a_file_that_is_removed_unread_just_after_it_was_listed(cluster, fs, path, monkeypatch):
    for name in ["busy", "removed"]:
        fill(fs, f"{path}/{name}", [0])
    reader = stream(cluster, path)
    first, listing = plan(stream(cluster, path)), reader._at_path
    for name in ["busy", "removed"]:
        fill(fs, f"{path}/{name}", [1])
    monkeypatch.setattr(reader, "_at_path", lambda offset: (listing(offset), fs.rm(f"{path}/removed"))[0])
    with pytest.raises(tallyfs.NotFound, match="has been removed"):
        reader.latestOffset(first, ReadAllAvailable())


def test_a_stream_of_a_pattern_outlasts_its_only_match_and_names_that_by_its_last_path(cluster, fs, path):
    fill(fs, f"{path}/app.log", [0])
    reader = stream(cluster, f"{path}/*.log")
    offset = plan(reader)
    fs.mv(f"{path}/app.log", f"{path}/app.log.1")
    for number in [1, 2]:
        fill(fs, f"{path}/app.log.1", [number])
        start, offset = offset, plan(reader, offset)
        assert batch(reader, start, offset) == [number]
        assert {split.path for part in reader.partitions(start, offset) for split in part.value} == {f"{path}/app.log"}


def test_a_streams_since_applies_to_a_file_that_is_moved_in_later(cluster, fs, path):
    fs.mkdir(f"{path}/in")
    fill(fs, f"{path}/staged", [0])
    time.sleep(3)
    reader = stream(cluster, f"{path}/in", since="0s")
    first = plan(reader)
    fill(fs, f"{path}/staged", [1])
    fs.mv(f"{path}/staged", f"{path}/in/app")
    assert batch(reader, first, plan(reader, first)) == [1]
