"""The steps of `make_released_cluster.py` for readers of directories and for topics that have ended. Each returns what a test expects."""

from typing import TYPE_CHECKING, Any

from confluent_kafka import Consumer, Producer
from confluent_kafka.admin import AdminClient
from confluent_kafka.cimpl import NewTopic
from harness import TIMEOUT

if TYPE_CHECKING:
    from make_released_cluster import Maker

SPOOL = "/spool"
CONSUMERS = [["sweeper", SPOOL], ["sweepers", SPOOL, "--shared", "--batch", "7"]]
SNAPSHOT = "halfway"
ENDED_TOPIC = "ended"
COMPACTED_TOPIC = "compacted"


def directory_readers(maker: "Maker") -> dict[str, list[str]]:
    """A cursor, a consumer, a pool and a snapshot's cursor, after whose last runs files have grown, come and gone."""
    cluster = maker.cluster

    def append(name: str) -> list[str]:
        lines = maker.new_lines(10, 40)
        cluster.run("append", f"{SPOOL}/{name}", input="\n".join(lines))
        return lines

    def read_all(owed: list[str]) -> None:
        assert sorted(cluster.run("cat", SPOOL, "--cursor", cluster.dir / "cursors/spool").splitlines()) == sorted(owed)
        for run in CONSUMERS:
            assert sorted(cluster.attempt("consume", *run, "--", "cat").stdout.splitlines()) == sorted(owed)

    cluster.run("mkdir", "/archive")
    first = [line for name in ["finished", "growing", "idle", "rotated"] for line in append(name)]
    read_all(first)
    cluster.run("snapshot", "create", SPOOL, SNAPSHOT)
    in_snapshot = ["cat", SPOOL, "--snapshot", SNAPSHOT, "--cursor", cluster.dir / "cursors/spool in a snapshot"]
    assert cluster.run(*in_snapshot).splitlines() == first
    last = append("finished")
    cluster.run("mv", f"{SPOOL}/finished", "/archive/finished")
    read_all(last)

    unread = [line for name in ["growing", "rotated", "unseen", "new"] for line in append(name)]
    for name in ["rotated", "unseen"]:
        cluster.run("mv", f"{SPOOL}/{name}", f"/archive/{name}")
    return {"unread": unread, "snapshot": first}


def ended_topic(maker: "Maker") -> dict[str, Any]:
    """A topic that was moved away while one group had read all of it and another had not, and the next topic of its name."""
    cluster, settings = maker.cluster, maker.cluster.kafka_settings(maker.tokens["admin"])

    def produce(topic: str, count: int) -> list[str]:
        lines, producer = maker.new_lines(count, 40), Producer(settings | {"enable.idempotence": True})
        for line in lines:
            producer.produce(topic, line, key="k")
        assert producer.flush(TIMEOUT) == 0
        return lines

    old = produce(ENDED_TOPIC, 20)
    for name, count in [("behind", 10), ("caught-up", 20)]:
        group = Consumer(settings | {"group.id": name, "auto.offset.reset": "earliest", "enable.auto.commit": False})
        group.subscribe([ENDED_TOPIC])
        group.commit(message=group.consume(count, TIMEOUT)[count - 1], asynchronous=False)
        group.close()
    cluster.run("mv", f"/queues/{ENDED_TOPIC}", "/archive/ended", "--end-topic", "--yes")
    admin = AdminClient(settings)
    topics = [NewTopic(ENDED_TOPIC, 1), NewTopic(COMPACTED_TOPIC, 2, config={"cleanup.policy": "compact"})]
    for made in admin.create_topics(topics).values():
        made.result(TIMEOUT)
    return {"old": old, "new": produce(ENDED_TOPIC, 5), "compacted": produce(COMPACTED_TOPIC, 5)}
