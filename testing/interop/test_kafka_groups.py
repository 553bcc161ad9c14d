"""Consumer groups as librdkafka sees them, and Kafka's clients on a secured cluster."""

import contextlib
import json
from pathlib import Path

import pytest
from confluent_kafka import OFFSET_INVALID, KafkaError, KafkaException, TopicPartition
from confluent_kafka.admin import AdminClient
from harness import TIMEOUT, Cluster, eventually
from kafka_clients import consumer, create_topic, java_tool, output_of, places, produce, take, write_properties


@pytest.fixture
def settings(cluster):
    return {"bootstrap.servers": cluster.kafka}


def refusal(action):
    with pytest.raises(KafkaException) as refused:
        action()
    return refused.value.args[0].code()


def commit(member, topic, offset, *metadata):
    member.commit(offsets=[TopicPartition(topic, 0, offset, *metadata)], asynchronous=False)


def until_balanced(members, partition_count):
    def is_balanced():
        for member in members:
            assert member.poll(0) is None
        shares = [[it.partition for it in member.assignment()] for member in members]
        return sorted(sum(shares, [])) == list(range(partition_count)) and len(set(map(len, shares))) == 1

    eventually(f"{len(members)} members have equal shares", is_balanced)


@pytest.mark.parametrize("assignor", ["range", "cooperative-sticky"])
def test_many_members_share_the_partitions_as_they_come_and_go(settings, assignor):
    create_topic(settings, assignor, 24)
    own = {**settings, "partition.assignment.strategy": assignor, "heartbeat.interval.ms": 200}
    admin = AdminClient(settings)
    with contextlib.ExitStack() as staying:
        members = [staying.enter_context(consumer(own, assignor, assignor)) for _ in range(4)]
        until_balanced(members, 24)
        with contextlib.ExitStack() as leaving:
            until_balanced(members + [leaving.enter_context(consumer(own, assignor, assignor)) for _ in range(8)], 24)
        until_balanced(members, 24)
        group = admin.describe_consumer_groups([assignor])[assignor].result(TIMEOUT)
        assert (group.partition_assignor, [len(it.assignment.topic_partitions) for it in group.members]) == (assignor, [6] * 4)
        assert refusal(admin.delete_consumer_groups([assignor])[assignor].result) == KafkaError.NON_EMPTY_GROUP


def test_an_offset_exists_from_its_first_commit_keeps_its_metadata_and_may_go_back(cluster, settings):
    cluster.run("append", "/queues/offsets", input=b"line\n" * 10)
    with consumer(settings, "offsets") as outsider:

        def committed():
            return [(it.offset, it.metadata) for it in outsider.committed([TopicPartition("offsets", 0)], TIMEOUT)]

        assert (committed(), places(cluster, "offsets")) == ([(OFFSET_INVALID, None)], [])
        for offset, metadata in [(4, "first"), (10, "é" * 127), (2, "back")]:
            commit(outsider, "offsets", offset, metadata)
            assert committed() == [(offset, metadata)]
        assert refusal(lambda: commit(outsider, "offsets", 3, "x" * 256)) == KafkaError.OFFSET_METADATA_TOO_LARGE
        assert refusal(lambda: commit(outsider, "offsets", 2**62)) == KafkaError.POLICY_VIOLATION

        assert cluster.run("consume", "offsets", "/queues/offsets", "--", "cat") == b"line\n" * 8
        assert committed() == [(10, None)]
        commit(outsider, "offsets", 9)
        assert committed() == [(9, None)]


def test_a_seek_from_the_command_line_moves_a_running_group(cluster, settings):
    cluster.run("append", "/queues/moved", input=b"line\n" * 10)
    with consumer({**settings, "enable.auto.commit": False}, "moved", "moved") as member:
        member.commit(take(member, 10)[-1], asynchronous=False)
        cluster.run("consumer", "seek", "moved", "/queues/moved", "--to-number", "3")
        assert refusal(lambda: commit(member, "moved", 10)) == KafkaError.UNKNOWN_MEMBER_ID
        assert take(member, 1)[0].offset() == 3


def test_tokens_go_by_sasl_over_tls_keep_to_their_scopes_and_cannot_disturb_each_others_groups(tmp_path):
    with Cluster.start(flags=["--secure"]) as cluster:
        keys = Path(cluster.nodes[0]["dir"]).parent / "credentials"
        as_operator = ["--credentials", keys / "operator.pem"]
        sasl = {"bootstrap.servers": cluster.kafka, "security.protocol": "SASL_SSL", "sasl.mechanism": "PLAIN"}

        def with_token(rights, path):
            made = json.loads(cluster.run(*as_operator, "token", "create", "--json", "--rights", rights, "--path", path))
            return {**sasl, "ssl.ca.location": str(keys / "ca.pem"), "sasl.username": made["id"], "sasl.password": made["token"]}

        def send(settings, topic):
            error = produce(settings, topic, [{"value": b"from librdkafka"}])[0].error()
            return error and error.code()

        def member_count(settings):
            admin = AdminClient(settings)
            return len(admin.describe_consumer_groups(["etl"])["etl"].result(TIMEOUT).members)

        ours, rival = with_token("read,append", "/queues/orders"), with_token("read", "/queues")
        login = f'org.apache.kafka.common.security.plain.PlainLoginModule required username="token" password="{ours["sasl.password"]}";'
        java = {**sasl, "ssl.truststore.type": "PEM", "ssl.truststore.location": keys / "ca.pem", "sasl.jaas.config": login}
        flags = ["--bootstrap-server", cluster.kafka, "--command-config", write_properties(tmp_path / "properties", java)]
        output_of(java_tool("ConsoleProducer", *flags, "--topic", "orders"), b"from Java\n")
        assert send(ours, "payroll") == send(rival, "orders") == KafkaError.TOPIC_AUTHORIZATION_FAILED

        errors = []
        stranger = AdminClient({**ours, "sasl.password": "nonsense", "error_cb": lambda error: errors.append(error.code())})
        eventually("a made-up token is refused", lambda: stranger.poll(0.1) and KafkaError._AUTHENTICATION in errors)

        with consumer({**ours, "enable.auto.commit": False}, "etl", "orders") as member:
            assert take(member, 1)[0].value() == b"from Java"
            commit(member, "orders", 1)
            with consumer(rival, "etl") as outsider:
                assert refusal(lambda: commit(outsider, "orders", 0)) == KafkaError.GROUP_AUTHORIZATION_FAILED
            assert [member_count(it) for it in [ours, rival, with_token("read", "/queues/orders")]] == [1, 1, 0]
            with consumer(rival, "etl", "orders") as intruder:
                assert take(intruder, 1)[0].error().code() == KafkaError.GROUP_AUTHORIZATION_FAILED
            topics_admin = AdminClient(with_token("read,admin", "/queues/orders"))
            assert refusal(topics_admin.delete_consumer_groups(["etl"])["etl"].result) == KafkaError.NON_EMPTY_GROUP
            assert send(ours, "orders") is None
            assert take(member, 1)[0].value() == b"from librdkafka"
            commit(member, "orders", 1)

        admin = AdminClient(rival)
        assert refusal(admin.delete_consumer_groups(["etl"])["etl"].result) == KafkaError.GROUP_AUTHORIZATION_FAILED
        admin = AdminClient(ours)
        assert list(admin.list_topics(timeout=TIMEOUT).topics) == ["orders"]
        assert [it.group_id for it in admin.list_consumer_groups().result(TIMEOUT).valid] == ["etl"]

        cluster.run(*as_operator, "token", "revoke", ours["sasl.username"])
        with consumer(rival, "etl", "orders") as intruder:
            assert take(intruder, 1)[0].error().code() == KafkaError.GROUP_AUTHORIZATION_FAILED
        cluster.run(*as_operator, "consumer", "give", "etl", "/", "--to", rival["sasl.username"])
        with consumer(rival, "etl", "orders") as heir:
            assert take(heir, 1)[0].offset() == 1


def test_librdkafka_parses_the_metadata_of_many_topics_with_short_names():
    names = [f"t{nth}" for nth in range(20)]
    with Cluster.start() as cluster:
        for name in names:
            cluster.run("append", f"/queues/{name}", input=b"x")
        admin = AdminClient({"bootstrap.servers": cluster.kafka})
        assert sorted(admin.list_topics(timeout=TIMEOUT).topics) == sorted(names)
