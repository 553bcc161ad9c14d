"""The configs of topics and brokers, and what is refused as unsupported."""

import json
import subprocess
import time

import pytest
from confluent_kafka import KafkaError, KafkaException, Producer, TopicPartition
from confluent_kafka.admin import AdminClient, AlterConfigOpType, ConfigEntry, ConfigResource, NewPartitions, NewTopic, OffsetSpec
from harness import TIMEOUT
from kafka_clients import java_tool, output_of, produce, write_properties


def own_configs(admin, topic):
    [described] = admin.describe_configs([ConfigResource("topic", topic)]).values()
    return {name: it.value for name, it in described.result(TIMEOUT).items() if not it.is_default}


def alter(admin, topic, configs):
    entries = [
        ConfigEntry(name, value, incremental_operation=AlterConfigOpType.SET if value else AlterConfigOpType.DELETE)
        for name, value in configs.items()
    ]
    [altered] = admin.incremental_alter_configs([ConfigResource("topic", topic, incremental_configs=entries)]).values()
    return altered.exception(TIMEOUT)


@pytest.mark.filterwarnings("ignore:alter_configs")
def test_configs_that_only_tune_kafkas_storage_are_kept_beside_retention(cluster):
    admin = AdminClient({"bootstrap.servers": cluster.kafka})
    configs = {"retention.ms": "604800000", "segment.bytes": "268435456", "compression.type": "lz4"}
    admin.create_topics([NewTopic("tuned", 1, config=configs)])["tuned"].result(TIMEOUT)
    assert own_configs(admin, "tuned") == configs
    admin.create_partitions([NewPartitions("tuned", 2)])["tuned"].result(TIMEOUT)

    assert alter(admin, "tuned", {"segment.ms": "60000", "compression.type": None}) is None
    configs = {"retention.ms": "604800000", "segment.bytes": "268435456", "segment.ms": "60000"}
    for name, value, words in [
        ("segment.ms", "soon", "whole number"),
        ("leader.replication.throttled.replicas", "0:1," * 600, "at most 2048 bytes"),
        ("message.timestamp.type", "LogAppendTime", "unsupported"),
        ("remote.storage.enable", "true", "unsupported"),
    ]:
        error = alter(admin, "tuned", {"retention.ms": "1", name: value}).args[0]
        assert error.code() == KafkaError.INVALID_CONFIG and words in error.str()
    assert own_configs(admin, "tuned") == configs

    [replaced] = admin.alter_configs([ConfigResource("topic", "tuned", set_config={"flush.ms": "5"})]).values()
    replaced.result(TIMEOUT)
    assert own_configs(admin, "tuned") == {"flush.ms": "5"}
    admin.delete_topics(["tuned"])["tuned"].result(TIMEOUT)
    admin.create_topics([NewTopic("tuned", 1)])["tuned"].result(TIMEOUT)
    assert own_configs(admin, "tuned") == {}


def test_kafkas_own_tool_sets_the_expiry_of_producers(doomed):
    tool = java_tool("ConfigCommand", "--bootstrap-server", doomed.kafka, "--entity-type", "brokers", "--entity-default")
    output_of([*tool, "--alter", "--add-config", "producer.id.expiration.ms=3600000"])
    assert b"producer.id.expiration.ms=3600000" in output_of([*tool, "--describe"])
    refused = subprocess.run([*tool, "--alter", "--add-config", "producer.id.expiration.ms=1"], capture_output=True, timeout=TIMEOUT)
    assert refused.returncode != 0 and b"from 900000" in refused.stderr


def test_transactions_and_a_deadline_for_compaction_are_refused_as_unsupported(cluster, tmp_path):
    settings = {"bootstrap.servers": cluster.kafka, "transactional.id": "t"}
    with pytest.raises(KafkaException, match="transactions are unsupported") as refused:
        Producer(settings).init_transactions(TIMEOUT)
    assert refused.value.args[0].fatal()
    flags = ["--topic", "t", "--num-records", 1, "--record-size", 1, "--throughput", -1, "--bootstrap-server", cluster.kafka]
    flags += ["--command-config", write_properties(tmp_path / "properties", settings)]
    java = subprocess.run(java_tool("ProducerPerformance", *flags), capture_output=True, timeout=TIMEOUT)
    assert java.returncode != 0 and b"transactions are unsupported" in java.stderr

    admin = AdminClient({"bootstrap.servers": cluster.kafka})
    creation = admin.create_topics([NewTopic("compacted", 1, config={"cleanup.policy": "compact", "max.compaction.lag.ms": "1"})])["compacted"]
    error = creation.exception(TIMEOUT).args[0]
    assert error.code() == KafkaError.INVALID_CONFIG and "unsupported" in error.str()


def test_a_topic_refuses_the_batches_that_its_configs_forbid(cluster):
    settings = {"bootstrap.servers": cluster.kafka}
    admin = AdminClient(settings)
    configs = {"cleanup.policy": "compact", "max.message.bytes": "1000", "message.timestamp.after.max.ms": "3600000"}
    admin.create_topics([NewTopic("strict", 1, config=configs)])["strict"].result(TIMEOUT)
    assert own_configs(admin, "strict") == configs
    for record, expected in [
        ({"key": "k", "value": None}, None),
        ({"value": "v"}, KafkaError.INVALID_RECORD),
        ({"key": "k", "value": "v" * 1000}, KafkaError.MSG_SIZE_TOO_LARGE),
        ({"key": "k", "timestamp": int(time.time() + 7200) * 1000}, KafkaError.INVALID_TIMESTAMP),
    ]:
        [report] = produce(settings, "strict", [record])
        assert (report.error() and report.error().code()) == expected
    assert b"no space is freed" in cluster.run("stat", "/queues/strict")


def test_tools_see_three_replicas_a_topics_size_its_highest_time_and_no_acls(cluster):
    settings = {"bootstrap.servers": cluster.kafka}
    produce(settings, "described", [{"value": "v", "timestamp": time_ms} for time_ms in [5, 9, 9, 7]])
    admin = AdminClient(settings)
    [highest] = admin.list_offsets({TopicPartition("described", 0): OffsetSpec.max_timestamp()}).values()
    assert (highest.result(TIMEOUT).offset, highest.result().timestamp) == (1, 9)

    def run(tool, *flags):
        return subprocess.run(java_tool(tool, "--bootstrap-server", cluster.kafka, *flags), capture_output=True, timeout=TIMEOUT)

    assert b"ReplicationFactor: 3" in run("TopicCommand", "--describe", "--topic", "described").stdout
    [broker] = json.loads(run("LogDirsCommand", "--describe", "--topic-list", "described").stdout.splitlines()[-1])["brokers"]
    [partition] = broker["logDirs"][0]["partitions"]
    assert partition["size"] == json.loads(cluster.run("stat", "/queues/described", "--json"))["stored_bytes"]
    listed = run("AclCommand", "--list")
    assert b"Tallyfs has no ACLs" in listed.stdout + listed.stderr
