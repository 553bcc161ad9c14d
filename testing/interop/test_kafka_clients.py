"""Kafka's clients and tools on their default settings, with only a new address."""

import json
import os
import subprocess
import sys
from pathlib import Path

import pyarrow
import pytest
import tallyfs
from confluent_kafka import KafkaError, Producer, TopicPartition
from faulty_packs import upgraded_with_faulty_pack
from harness import TIMEOUT, Cluster, eventually, running, tool
from kafka_clients import JVM_FLAGS, consumer, create_topic, installed, java_tool, output_of, places, produce, take

LINES = [f"línea {number}".encode() for number in range(2000)]
TEXT = b"".join(line + b"\n" for line in LINES)
CODECS = ["none", "gzip", "snappy", "lz4", "zstd"]


@pytest.fixture(scope="module")
def cluster():
    """Its chunks take the batches of 1 MB that clients make by default."""
    with Cluster.start(chunk_size="8MiB") as cluster:
        cluster.settings = {"bootstrap.servers": cluster.kafka}
        yield cluster


def test_kafkas_own_tools_make_a_topic_fill_it_and_show_a_groups_lag_reach_zero(cluster):
    def run(name, *arguments, input=b""):
        return output_of(java_tool(name, "--bootstrap-server", cluster.kafka, *arguments), input).decode().splitlines()

    def groups(*arguments):
        return run("consumer.group.ConsumerGroupCommand", *arguments)

    def lags():
        rows = [line.split() for line in groups("--describe", "--group", "tools") if line]
        return [int(row[rows[0].index("LAG")]) for row in rows[1:]]

    run("TopicCommand", "--create", "--topic", "java", "--partitions", 3)
    assert "java" in run("TopicCommand", "--list")
    assert "PartitionCount: 3" in run("TopicCommand", "--describe", "--topic", "java")[0]
    run("ConsoleProducer", "--topic", "java", input=TEXT)
    groups("--reset-offsets", "--group", "tools", "--topic", "java", "--to-earliest", "--execute")
    assert sum(lags()) == len(LINES)

    read = run("consumer.ConsoleConsumer", "--topic", "java", "--group", "tools", "--max-messages", len(LINES))
    assert sorted(read) == sorted(TEXT.decode().splitlines())
    assert lags() == [lag for _, lag in places(cluster, "tools")] == [0, 0, 0]
    assert "tools" in groups("--list")
    groups("--delete", "--group", "tools")
    assert places(cluster, "tools") == []
    run("TopicCommand", "--delete", "--topic", "java")
    assert b"java" not in cluster.run("ls", "/queues")


def test_keys_headers_and_timestamps_survive_every_codec_and_each_record_is_at_its_acknowledged_offset(cluster):
    sent, offsets = [], []
    for nth, codec in enumerate(CODECS):
        records = [
            {"key": codec.encode(), "value": line, "headers": [("a", b"\xff"), ("a", None)], "timestamp": 10**12 + len(sent) + n}
            for n, line in enumerate([*LINES, b"", None, os.urandom(900_000)])
        ]
        settings = {**cluster.settings, "compression.type": codec, "enable.idempotence": nth % 2 == 1}
        offsets += [report.offset() for report in produce(settings, "codecs", records)]
        sent += records
    assert offsets == list(range(len(sent)))

    with consumer(cluster.settings, "codecs") as reader:
        reader.assign([TopicPartition("codecs", 0, 7)])
        read = take(reader, len(sent) - 7)
        assert [it.offset() for it in read] == offsets[7:]
        assert [
            {"key": it.key(), "value": it.value(), "headers": it.headers(), "timestamp": it.timestamp()[1]} for it in read
        ] == sent[7:]
        assert reader.get_watermark_offsets(TopicPartition("codecs", 0), TIMEOUT) == (0, len(sent))


def test_javas_consumer_starts_in_the_middle_of_a_batch(cluster):
    """Unlike librdkafka, it holds a batch to the count in its header."""
    produce({**cluster.settings, "linger.ms": 1000}, "middle", [{"value": line} for line in LINES])
    flags = ["--topic", "middle", "--partition", 0, "--offset", 7, "--max-messages", len(LINES) - 7]
    assert output_of(java_tool("consumer.ConsoleConsumer", "--bootstrap-server", cluster.kafka, *flags)).splitlines() == LINES[7:]


def test_kcat_and_the_command_line_share_a_file(cluster):
    kcat = ["kcat", "-q", "-b", cluster.kafka, "-t", "shared"]
    cluster.run("append", "/queues/shared", input=TEXT)
    for codec in CODECS:
        tool(*kcat, "-P", "-z", codec, input=TEXT.decode())
    cluster.run("append", "/queues/shared", "--compression", "zstd", input=TEXT)
    assert tool(*kcat, "-C", "-e").encode() == cluster.run("cat", "/queues/shared") == TEXT * 7
    assert tool(*kcat, "-C", "-e", "-o", "-500").encode().splitlines() == LINES[-500:]


def test_franz_go_reads_in_a_group_what_it_wrote(cluster):
    create_topic(cluster.settings, "go", 4)
    events = output_of([installed("franz"), cluster.kafka, "go", "go"], TEXT).splitlines()
    sent, read = (sorted(event[5:] for event in events if event.startswith(kind)) for kind in [b"sent", b"read"])
    assert len(sent) == len(LINES) and read == sent
    assert sum(place for place, _ in places(cluster, "go")) == len(LINES)


def test_rsyslog_delivers_a_real_log_byte_for_byte(cluster, tmp_path):
    rsyslog, log = installed("rsyslog"), Path("/var/log/dpkg.log").read_bytes() + TEXT
    (tmp_path / "log").write_bytes(log)
    (tmp_path / "rsyslog.conf").write_text(f"""
        global(workDirectory="{tmp_path}")
        module(load="imfile")
        module(load="omkafka")
        template(name="line" type="string" string="%rawmsg%")
        ruleset(name="ship") {{ action(type="omkafka" broker="{cluster.kafka}" topic="syslog" template="line") }}
        input(type="imfile" file="{tmp_path}/log" tag="log" ruleset="ship")
    """)
    modules = next(rsyslog.glob("usr/lib/*/rsyslog"))
    with running([rsyslog / "usr/sbin/rsyslogd", "-n", "-iNONE", "-M", modules, "-f", tmp_path / "rsyslog.conf"]):
        eventually("every line has come", lambda: len(cluster.lines("/queues/syslog")) >= log.count(b"\n"))
    assert cluster.run("cat", "/queues/syslog") == log


SPARK_JOB = """
import json, sys
from pyspark.sql import SparkSession

bootstrap, jars, flags = sys.argv[1:]
builder = SparkSession.builder.master("local[1]").config("spark.ui.enabled", "false")
spark = builder.config("spark.driver.extraClassPath", jars).config("spark.driver.extraJavaOptions", flags).getOrCreate()
options = {"kafka.bootstrap.servers": bootstrap, "subscribe": "spark", "startingOffsets": "earliest"}
stream = spark.readStream.format("kafka").options(**options, maxOffsetsPerTrigger=1500).load()
stream.writeStream.format("memory").queryName("streamed").trigger(availableNow=True).start().awaitTermination()
for frame in [spark.read.format("kafka").options(**options).load(), spark.table("streamed")]:
    print(json.dumps([[row.offset, row.value.decode()] for row in frame.collect()]))
"""


def test_sparks_kafka_source_reads_a_native_file_to_its_end(cluster, tmp_path, monkeypatch):
    for compression in ["none", "zstd"]:
        cluster.run("append", "/queues/spark", "--compression", compression, input=TEXT)
    jars = [str(jar) for pattern in ["*kafka*", "commons-pool2*"] for jar in installed("spark").glob(pattern)]
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("SPARK_LOCAL_IP", "127.0.0.1")
    output = output_of([sys.executable, "-c", SPARK_JOB, cluster.kafka, ":".join(jars), " ".join(JVM_FLAGS)])
    expected = [[number, line.decode()] for number, line in enumerate(LINES * 2)]
    assert [json.loads(line) for line in output.splitlines()] == [expected, expected]


@pytest.fixture
def with_faulty_pack():
    with upgraded_with_faulty_pack(Cluster) as (cluster, _):
        cluster.settings = {"bootstrap.servers": cluster.kafka}
        yield cluster


def test_each_client_stops_at_a_pack_that_cant_be_decoded_until_it_is_moved_past_it(with_faulty_pack):
    cluster = with_faulty_pack
    beyond = produce(cluster.settings, "faulty", [{"value": b"after"}])[0].offset()

    flags = ["--bootstrap-server", cluster.kafka, "--topic", "faulty", "--group", "faulty-java"]
    for argv, words in [
        (java_tool("consumer.ConsoleConsumer", *flags, "--from-beginning"), b"error code 87 while fetching at offset 1 "),
        (["kcat", "-b", cluster.kafka, "-t", "faulty", "-C", "-e"], b"failed to validate record"),
        ([installed("franz"), cluster.kafka, "faulty", "faulty-go"], b"INVALID_RECORD"),
    ]:
        stopped = subprocess.run(argv, input=b"two\nmore\n", capture_output=True, timeout=2 * TIMEOUT, check=False)
        assert words in stopped.stderr and b"after" not in stopped.stdout, stopped
    with consumer(cluster.settings, "faulty", "faulty") as member:
        before, stop = take(member, 2)
        assert (before.value(), stop.error().code()) == (b"before", KafkaError.INVALID_RECORD)
        member.seek(TopicPartition("faulty", 0, beyond))
        eventually("the consumer goes on", lambda: take(member, 1)[0].value() == b"after")
    output_of(java_tool("consumer.group.ConsumerGroupCommand", *flags, "--reset-offsets", "--to-offset", beyond, "--execute"))
    assert output_of(java_tool("consumer.ConsoleConsumer", *flags, "--max-messages", 1)) == b"after\n"


def test_a_consumer_with_an_offset_in_a_deleted_topic_gets_all_of_the_new_one_or_stops(cluster):
    cluster.run("append", "/queues/again", input=TEXT)
    kcat = ["kcat", "-q", "-b", cluster.kafka, "-t", "again", "-C", "-e", "-f", "%o\n", "-X", "auto.offset.reset=earliest", "-o"]
    assert tool(*kcat, "0", "-c", "2").split() == ["0", "1"]
    cluster.run("rm", "/queues/again")
    cluster.run("append", "/queues/again", input=TEXT)
    with consumer(cluster.settings, "again") as reader:
        eventually("the gateway has the new file", lambda: reader.get_watermark_offsets(TopicPartition("again", 0), TIMEOUT)[0])
    for offset in [str(len(LINES)), "0"]:
        assert tool(*kcat, offset).split() == [str(10**12 + number) for number in range(len(LINES))]
    with consumer(cluster.settings, "again") as reader:
        reader.assign([TopicPartition("again", 0, 2)])
        assert reader.poll(TIMEOUT).error().code() == KafkaError.INVALID_RECORD


def test_a_consumer_at_zero_reaches_the_end_of_an_empty_remade_topic(cluster):
    cluster.run("append", "/queues/emptied", input=b"old")
    kcat = ["kcat", "-q", "-b", cluster.kafka, "-t", "emptied", "-C", "-e", "-o", "0"]
    assert tool(*kcat).split() == ["old"]
    cluster.run("rm", "/queues/emptied")
    cluster.run("append", "/queues/emptied", input=b"")
    with consumer(cluster.settings | {"enable.partition.eof": True}, "emptied") as reader:
        eventually("the gateway has the new file", lambda: reader.get_watermark_offsets(TopicPartition("emptied", 0), TIMEOUT)[0])
        reader.assign([TopicPartition("emptied", 0, 0)])
        end = reader.poll(TIMEOUT)
        assert (end.error().code(), end.offset()) == (KafkaError._PARTITION_EOF, 10**12)
        cluster.run("append", "/queues/emptied", input=b"new")
        assert reader.poll(TIMEOUT).value() == b"new"


def test_an_idempotent_producer_follows_its_topic_through_a_rotation(cluster):
    producer = Producer({**cluster.settings, "enable.idempotence": True})
    cluster.run("append", "/next", input=b"first")
    producer.produce("rotated", b"old")
    assert producer.flush(TIMEOUT) == 0
    cluster.run("mv", "--yes", "/queues/rotated", "/previous", check=False)
    assert cluster.lines("/queues/rotated") == [b"old"]
    cluster.run("mv", "--end-topic", "/queues/rotated", "/previous")
    cluster.run("mv", "/next", "/queues/rotated")
    producer.produce("rotated", b"new")
    assert producer.flush(TIMEOUT) == 0
    assert [cluster.lines(path) for path in ["/previous", "/queues/rotated"]] == [[b"old"], [b"first", b"new"]]


def test_one_partition_of_several_is_removed_only_when_asked_twice(cluster):
    create_topic(cluster.settings, "halved", 4)
    for flags, count in [([], 4), (["--end-topic"], 3)]:
        cluster.run("rm", *flags, "/queues/halved/1", check=False)
        assert len(cluster.run("ls", "/queues/halved").splitlines()) == count


def test_python_ends_a_topic_only_when_asked_to(cluster):
    fs = tallyfs.connect(cluster.addrs)
    create_topic(cluster.settings, "ended", 2)
    produce(cluster.settings, "ended", [{"value": b"x", "partition": 0}])
    for change in [lambda **asked: fs.rm("/queues/ended/1", **asked), lambda **asked: fs.mv("/queues/ended", "/ended", **asked)]:
        with pytest.raises(tallyfs.Invalid, match="end_topic=True"):
            change()
        change(end_topic=True)
    assert [entry.name for entry in fs.ls("/ended")] == ["0"]


@pytest.mark.parametrize("codec", CODECS[1:])
def test_a_batch_that_is_too_large_uncompressed_gets_the_error_on_which_java_splits_it(cluster, codec):
    settings = {**cluster.settings, "compression.type": codec, "message.max.bytes": 32 << 20}
    [report] = produce(settings, "huge", [{"value": b"x" * (17 << 20)}])
    assert report.error().code() == KafkaError.MSG_SIZE_TOO_LARGE


def test_native_records_reach_a_consumer_uncompressed(cluster):
    cluster.run("append", "--compression", "zstd", "/queues/plain", input=TEXT)
    kcat = ["kcat", "-b", cluster.kafka, "-t", "plain", "-C", "-e", "-d", "fetch"]
    done = subprocess.run(kcat, capture_output=True, check=True, timeout=TIMEOUT)
    assert done.stdout == TEXT
    assert b"uncompressed)" in done.stderr and b"zstd)" not in done.stderr


def test_a_headers_name_may_be_any_bytes(cluster):
    kcat = ["kcat", "-q", "-b", cluster.kafka, "-t", "latin"]
    output_of([*kcat, "-P", "-H", os.fsdecode(b"caf\xe9=1")], b"value\n")
    assert output_of([*kcat, "-C", "-e", "-f", "%h %s"]) == b"caf\xe9=1 value"
    assert cluster.lines("/queues/latin") == [b"value"]


def test_unusual_timestamps_survive_a_copy_in_json(cluster):
    times = [1_700_000_000_123_456, -1, -86_400_000, 2**63 - 1, -(2**63), 1]
    for timestamp in times:
        produce(cluster.settings, "odd-times", [{"value": value, "timestamp": timestamp} for value in (b"x", b"")])
    cluster.run("append", "--format", "json", "/queues/odd-copy", input=cluster.run("cat", "--format", "json", "/queues/odd-times"))
    with consumer(cluster.settings, "odd-copy", "odd-copy") as member:
        copied = [(it.timestamp()[1], it.value()) for it in take(member, 2 * len(times))]
    assert copied == [(timestamp, value) for timestamp in times for value in (b"x", b"")]


def test_append_takes_back_records_that_only_kafkas_port_would_take_anew(cluster):
    sent = [
        {"value": b"before"},
        {"value": b"".join(b"row %d of a long page\n" % nth for nth in range(150_000))},
        {"value": b"x", "key": b"k" * 100_000, "headers": [("", b"nameless")]},
        {"value": b"after"},
    ]
    producer = Producer({**cluster.settings, "message.max.bytes": 10 << 20, "compression.type": "zstd"})
    for record in sent:
        producer.produce("pages", **record)
        assert producer.flush(TIMEOUT) == 0
    printed = cluster.run("cat", "--format", "json", "/queues/pages")
    cluster.run("append", "--format", "json", "/pages-copy", input=printed)
    fields = ["timestamp_ms", "key", "headers", "data"]
    originals, copies = (
        [[json.loads(line).get(name) for name in fields] for line in text.splitlines()]
        for text in [printed, cluster.run("cat", "--format", "json", "/pages-copy")]
    )
    assert len(originals) == len(sent) and copies == originals


def test_nulls_and_timestamps_reach_native_readers_and_survive_a_copy_in_json(cluster):
    sent = [
        {"key": b"k", "value": b"kept", "timestamp": 1_700_000_000_000, "headers": [("null", None), ("empty", b"")]},
        {"key": b"k", "value": None, "timestamp": 1_600_000_000_000, "headers": None},
        {"key": None, "value": b"", "timestamp": 1_700_000_000_001, "headers": None},
    ] * 50
    produce(cluster.settings, "tombstones", sent)
    cluster.run("append", "/queues/tombstones", input=b"native\n")
    cluster.run("append", "--format", "json", "/queues/copy", input=cluster.run("cat", "--format", "json", "/queues/tombstones"))
    with consumer(cluster.settings, "copy", "copy") as member:
        *copied, native = take(member, len(sent) + 1)
    assert [{"key": it.key(), "value": it.value(), "timestamp": it.timestamp()[1], "headers": it.headers()} for it in copied] == sent
    assert native.value() == b"native"
    fs = tallyfs.connect(cluster.addrs)
    assert [it.is_null for it in fs.read("/queues/copy")][:3] == [False, True, False]
    assert pyarrow.table(fs.scan("/queues/copy"))["data"].to_pylist()[:3] == [b"kept", None, b""]
