"""The configs of topics and brokers, and what is refused as unsupported."""

import subprocess

import pytest
from confluent_kafka import KafkaError, KafkaException, Producer
from confluent_kafka.admin import AdminClient, AlterConfigOpType, ConfigEntry, ConfigResource, NewPartitions, NewTopic
from harness import TIMEOUT
from kafka_clients import java_tool, output_of, write_properties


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
        ("max.message.bytes", "1000", "unsupported"),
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


def test_transactions_and_compaction_are_refused_as_unsupported(cluster, tmp_path):
    settings = {"bootstrap.servers": cluster.kafka, "transactional.id": "t"}
    with pytest.raises(KafkaException, match="transactions are unsupported") as refused:
        Producer(settings).init_transactions(TIMEOUT)
    assert refused.value.args[0].fatal()
    flags = ["--topic", "t", "--num-records", 1, "--record-size", 1, "--throughput", -1, "--bootstrap-server", cluster.kafka]
    flags += ["--command-config", write_properties(tmp_path / "properties", settings)]
    java = subprocess.run(java_tool("ProducerPerformance", *flags), capture_output=True, timeout=TIMEOUT)
    assert java.returncode != 0 and b"transactions are unsupported" in java.stderr

    admin = AdminClient({"bootstrap.servers": cluster.kafka})
    creation = admin.create_topics([NewTopic("compacted", 1, config={"cleanup.policy": "compact"})])["compacted"]
    error = creation.exception(TIMEOUT).args[0]
    assert error.code() == KafkaError.INVALID_CONFIG and "unsupported" in error.str()
