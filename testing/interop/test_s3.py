"""The promises of docs/guide/s3.md, with real clients. Each gets dummy keys, a loopback endpoint, and no look-ups of metadata."""

import http.client
import json
import os
import random
import signal
import threading

import boto3
import polars
import pyarrow.dataset
import pyarrow.fs
import pytest
import wire
from botocore.config import Config
from botocore.exceptions import BotoCoreError, ClientError
from harness import TIMEOUT, Gateway, eventually

os.environ |= {"AWS_EC2_METADATA_DISABLED": "true", "AWS_CONFIG_FILE": os.devnull, "AWS_SHARED_CREDENTIALS_FILE": os.devnull}


def connect(cluster, token=None, **options):
    config = Config(s3={"addressing_style": "path"}, retries={"total_max_attempts": 1}, proxies={}, read_timeout=TIMEOUT)
    keys = {"aws_access_key_id": "any", "aws_secret_access_key": "any", "aws_session_token": token}
    return boto3.client("s3", endpoint_url=cluster.s3, region_name="us-east-1", config=config, **keys, **options)


def pages(s3, prefix, bucket="now", **options):
    return s3.get_paginator("list_objects_v2").paginate(Bucket=bucket, Prefix=prefix.removeprefix("/"), **options)


def listed(s3, prefix, **options):
    return [it for page in pages(s3, prefix, **options) for it in page.get("Contents", [])]


def get(s3, entry, **options):
    return s3.get_object(Bucket="now", Key=entry["Key"], **options)["Body"].read()


def refusal(call, *arguments, **options):
    with pytest.raises(ClientError) as raised:
        call(*arguments, **options)
    return raised.value.response["Error"]["Code"], raised.value.response["Error"]["Message"]


def lines(count, first=0):
    return b"".join(b'{"n": %d, "text": "%s"}\n' % (n, b"x" * (n % 200)) for n in range(first, first + count))


def test_boto3_gets_what_cat_gives_by_pages_and_by_ranges(cluster, path):
    s3, names = connect(cluster), ["a", "a-b", "sub/c d+é&<.log"]
    for nth, name in enumerate(names):
        cluster.run("append", f"{path}/{name}", input=lines(20_000, nth * 20_000))
    entries = listed(s3, f"{path}/")
    keys = [it["Key"] for it in entries]
    assert keys == sorted(keys, key=str.encode) and len(keys) > 6
    assert entries == listed(s3, f"{path}/", PaginationConfig={"PageSize": 2})
    assert entries[3:] == listed(s3, f"{path}/", StartAfter=keys[2])
    assert entries == s3.list_objects(Bucket="now", Prefix=f"{path[1:]}/")["Contents"]
    for name in names:
        assert b"".join(get(s3, it) for it in listed(s3, f"{path}/{name}.")) == cluster.run("cat", f"{path}/{name}")
    (shallow,) = pages(s3, f"{path}/", Delimiter="/")
    assert shallow["CommonPrefixes"] == [{"Prefix": f"{path[1:]}/sub/"}]
    assert shallow["Contents"] == [it for it in entries if "/sub/" not in it["Key"]]

    for entry in entries:
        whole, head = get(s3, entry, IfMatch=entry["ETag"]), s3.head_object(Bucket="now", Key=entry["Key"])
        assert (len(whole), head["ContentLength"], head["ETag"], head["LastModified"]) == (*[entry["Size"]] * 2, entry["ETag"], entry["LastModified"])
        first, last = sorted(random.randrange(len(whole)) for _ in range(2))
        for asked, part in [(f"{first}-{last}", whole[first : last + 1]), (f"{first}-", whole[first:]), ("-7", whole[-7:]), ("0-9999999", whole)]:
            assert get(s3, entry, Range=f"bytes={asked}") == part, asked
    assert refusal(get, s3, entry, Range=f"bytes={len(whole)}-")[0] == "InvalidRange"
    assert refusal(get, s3, entry, IfMatch='"other"')[0] == "PreconditionFailed"


def test_engines_read_a_directory_of_keyed_and_compressed_json(cluster, path):
    cluster.run("append", f"{path}/keyed", "--key", "k", input=lines(15_000))
    cluster.run("append", f"{path}/packed", "--compression", "zstd", input=lines(50_000, 15_000))
    arrow = pyarrow.fs.S3FileSystem(access_key="any", secret_key="any", region="us-east-1", endpoint_override=cluster.s3)
    table = pyarrow.dataset.dataset(f"now{path}", filesystem=arrow, format="json").to_table()
    assert sorted(table["n"].to_pylist()) == list(range(65_000))
    options = {"aws_access_key_id": "any", "aws_secret_access_key": "any", "aws_region": "us-east-1", "aws_endpoint_url": cluster.s3}
    frame = polars.scan_ndjson(f"s3://now{path}/*.txt", storage_options=options | {"aws_allow_http": "true"}, credential_provider=None)
    assert frame.collect()["n"].to_list() == list(range(65_000))


def test_a_key_keeps_its_bytes_while_its_chunk_grows_and_only_finished_chunks_are_finished(cluster, path):
    s3 = connect(cluster)
    cluster.run("append", path, input=lines(12_000))
    before = listed(s3, f"{path}.")
    contents = [get(s3, it) for it in before]
    cluster.run("append", path, input=b"more\n")
    assert [get(s3, it, IfMatch=it["ETag"]) for it in before] == contents
    assert listed(s3, f"{path}.")[-1]["Size"] == before[-1]["Size"] + 5
    assert listed(s3, f"{path}.", StartAfter=before[-1]["Key"]) == listed(s3, f"{path}.")[-1:]
    eventually("the first chunk is recorded", lambda: listed(s3, f"{path}.", bucket="finished") == before[:1])
    beyond = before[-1]["Key"].replace(f"{before[-1]['Size']:012}.txt", f"{before[-1]['Size'] + 6:012}.txt")
    as_if_lost = beyond[: -len("000000000000.txt")] + "000000000000.txt"
    assert [refusal(get, s3, {"Key": key})[0] for key in (beyond, as_if_lost)] == ["NoSuchKey"] * 2

    cluster.run("trim", path, "--before", str(1 << 20), "--yes")
    assert refusal(get, s3, before[0])[0] == "NoSuchKey" and len(listed(s3, f"{path}.")) == len(before) - 1
    cluster.run("mv", path, f"{path}-moved")
    cluster.run("append", path, input=lines(12_000))
    assert refusal(get, s3, before[-1])[0] == "NoSuchKey"


@pytest.mark.parametrize("delimiter", ["", "/"])
def test_a_listing_fails_if_a_file_is_renamed_between_its_pages_but_not_if_one_is_made(cluster, path, delimiter):
    s3 = connect(cluster)
    for name in "bcd":
        cluster.run("append", f"{path}/{name}", input=b"x\n")
    listing = iter(pages(s3, f"{path}/", Delimiter=delimiter, PaginationConfig={"PageSize": 1}))
    next(listing)
    cluster.run("append", f"{path}/a", input=b"x\n")
    assert "/c." in next(listing)["Contents"][0]["Key"]
    cluster.run("mv", f"{path}/d", f"{path}/0")
    assert "between two pages" in refusal(next, listing)[1]


def test_a_listing_fails_if_a_trim_between_its_pages_would_leave_a_hole(cluster, path):
    s3 = connect(cluster)
    cluster.run("append", path, input=lines(30_000))
    keys = [it["Key"] for it in listed(s3, f"{path}.")]
    eventually("three chunks are recorded", lambda: len(listed(s3, f"{path}.", bucket="finished")) >= 3)
    listing = iter(pages(s3, f"{path}.", PaginationConfig={"PageSize": 1}))
    next(listing)
    cluster.run("trim", path, "--before", str(1 << 20), "--yes")
    assert next(listing)["Contents"][0]["Key"] == keys[1]
    cluster.run("trim", path, "--before", str(3 << 20), "--yes")
    assert "trimmed between two pages" in refusal(next, listing)[1]


def test_a_listing_fails_if_a_file_is_trimmed_before_its_turn_but_not_if_that_was_before_it_began(cluster, path):
    s3 = connect(cluster)
    cluster.run("append", f"{path}/a", input=b"x\n")
    cluster.run("append", f"{path}/b", input=lines(30_000))
    eventually("three chunks are recorded", lambda: len(listed(s3, f"{path}/b.", bucket="finished")) >= 3)
    cluster.run("trim", f"{path}/b", "--before", str(1 << 20), "--yes")
    assert listed(s3, f"{path}/", PaginationConfig={"PageSize": 1}) == listed(s3, f"{path}/")
    listing = iter(pages(s3, f"{path}/", PaginationConfig={"PageSize": 1}))
    next(listing)
    cluster.run("trim", f"{path}/b", "--before", str(2 << 20), "--yes")
    assert "trimmed between two pages" in refusal(list, listing)[1]


def test_a_page_that_ends_in_an_open_chunk_leaves_no_hole_and_start_after_is_only_text(cluster, path):
    s3 = connect(cluster)
    for name in "ab":
        cluster.run("append", f"{path}/{name}", input=b"x\n")
    listing = iter(pages(s3, f"{path}/", PaginationConfig={"PageSize": 1}))
    (first,) = next(listing)["Contents"]
    cluster.run("append", f"{path}/a", input=lines(30_000))
    assert [it for page in listing for it in page["Contents"]] == listed(s3, f"{path}/b.")
    assert listed(s3, f"{path}/", StartAfter=first["Key"]) == listed(s3, f"{path}/")


def test_the_guides_pattern_for_one_file_takes_no_other(cluster, path):
    for name in ["clicks", "clicks.1", "clicks.dead"]:
        cluster.run("append", f"{path}/{name}", input=lines(3))
    options = {"aws_endpoint_url": cluster.s3, "aws_access_key_id": "any", "aws_secret_access_key": "any", "aws_region": "us-east-1"}
    pattern = f"s3://now{path}/clicks.{10 * '[0-9]'}-*.txt"
    assert polars.scan_ndjson(pattern, storage_options=options | {"aws_allow_http": "true"}, credential_provider=None).collect().height == 3


def test_conditions_on_time_hold_and_an_object_is_its_only_part(cluster, path):
    s3 = connect(cluster)
    cluster.run("append", path, input=b"x\n")
    (entry,) = listed(s3, f"{path}.")
    time, earlier = entry["LastModified"], entry["LastModified"].replace(year=2000)
    for options in [{"IfUnmodifiedSince": time}, {"IfModifiedSince": earlier}, {"IfMatch": entry["ETag"], "IfUnmodifiedSince": earlier}, {"PartNumber": 1}]:
        assert get(s3, entry, **options) == b"x\n", options
    assert refusal(get, s3, entry, IfUnmodifiedSince=earlier)[0] == "PreconditionFailed"
    assert refusal(get, s3, entry, IfModifiedSince=time)[0] == "304"
    assert refusal(get, s3, entry, PartNumber=2)[0] == "InvalidRange"


def test_what_is_unsupported_or_cant_be_a_line_is_refused_and_never_served_short(cluster, path):
    s3 = connect(cluster)
    cluster.run("append", path, input=lines(4000))
    cluster.run("append", path, "--format", "raw", input=b"two\nlines")
    (entry,) = listed(s3, f"{path}.")
    with pytest.raises(BotoCoreError, match="IncompleteRead|incomplete"):
        get(s3, entry)
    assert "isn't JSON" in refusal(get, s3, entry, Range="bytes=-3")[1]

    assert [it["Name"] for it in s3.list_buckets()["Buckets"]] == ["finished", "now"]
    s3.head_bucket(Bucket="now")
    assert listed(s3, "/nothing/here") == []
    assert refusal(s3.list_objects_v2, Bucket="other")[0] == "NoSuchBucket"
    for call, options in [
        (s3.put_object, {"Key": "k", "Body": b"x"}),
        (s3.delete_object, {"Key": entry["Key"]}),
        (s3.get_object, {"Key": entry["Key"], "VersionId": "1"}),
        (s3.list_objects, {"Marker": "a"}),
        (s3.list_objects_v2, {"Delimiter": "-"}),
        (s3.list_object_versions, {}),
    ]:
        assert refusal(call, Bucket="now", **options)[0] == "NotImplemented", options
    port = Gateway(cluster.s3.removeprefix("http://"))
    assert port.request("GET", s3.generate_presigned_url("get_object", {"Bucket": "now", "Key": entry["Key"]}).removeprefix(cluster.s3)).status == 501
    assert port.request("GET", "/now", headers={"Host": "rebound.example.com"}).status == http.client.FORBIDDEN


def test_a_secured_cluster_lists_every_acknowledged_record_once_while_primaries_die():
    with wire.Secured.start(servers=6) as cluster:
        made, stop, acknowledged = cluster.token("read", "/logs"), threading.Event(), []
        ca = str(cluster.credentials / "ca.pem")
        s3 = connect(cluster, made["token"], verify=ca)
        cluster.run("append", "/logs/a", input=lines(1))
        cluster.run("width", "/logs/a", "--min", "2")

        def write():
            while not stop.is_set():
                cluster.run("append", "/logs/a", input=lines(2000, 1 + 2000 * len(acknowledged)))
                acknowledged.append(2000)

        (writer := threading.Thread(target=write)).start()
        try:
            for _ in range(2):
                seen = len(acknowledged)
                eventually("more is appended", lambda seen=seen: len(acknowledged) > seen + 2)
                cluster.signal(signal.SIGKILL, cluster.replicas("/logs/a")[0])
                owed = 1 + sum(acknowledged)
                numbers = [json.loads(line)["n"] for it in listed(s3, "/logs/") for line in get(s3, it).splitlines()]
                assert len(numbers) == len(set(numbers)) and set(range(owed)) <= set(numbers)
        finally:
            stop.set()
            writer.join()
        entries = listed(s3, "/logs/")
        assert b"".join(get(s3, it) for it in entries) == cluster.run("cat", "/logs/a")

        assert refusal(listed, s3, "/")[0] == "AccessDenied"
        assert "session token" in refusal(listed, connect(cluster, verify=ca), "/logs/")[1]
        cluster.run("token", "revoke", made["id"])
        assert refusal(get, s3, entries[0])[0] == "AccessDenied"
