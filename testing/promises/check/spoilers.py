"""Defects that `--spoil` plants under the probes, to show that they can fail. Each stands for a product that breaks a promise."""
import atexit
import os
import re
import sys

import credentials
import faulty_writers
import kafka_compaction
import kafka_topics
import pyarrow
import servers
import tallyfs
from cluster import Cluster

TRIED = set()


def around(owner, name, wrapper):
    """Replaces a function by `wrapper`, which is given the original before its arguments."""
    original = getattr(owner, name)
    setattr(owner, name, lambda *args, **options: wrapper(original, *args, **options))


class Proxy:
    def __init__(self, inner, **methods):
        self.__dict__ |= methods | {"inner": inner}

    def __getattr__(self, name):
        return getattr(self.inner, name)


def change_appenders(methods):
    around(tallyfs.FileSystem, "appender", lambda make, *args: Proxy(inner := make(*args), **methods(inner)))


def no_grace_period():
    around(Cluster, "__init__", lambda make, *args, **options: make(*args, **options | {"repair_delay": "3s"}))


def no_rebalancing():
    around(servers, "cold_files", lambda fill, c, count: (fill(c, count), c.must("repair", "limit", "0B"))[0])


def nowhere_to_move():
    around(Cluster, "__init__", lambda make, c, p, _, *args, **options: make(c, p, 3, *args, **options))
    around(Cluster, "json", lambda ask, c, *args, **options:
           ask(c, *args, **options) | {"slow_servers": []} if args[0] == "status" else ask(c, *args, **options))


def silence():
    around(servers, "starved", lambda starve, node: starve(node, 1.5))


def cat_drops_a_record():
    def run(cli, c, *args, **options):
        r = cli(c, *args, **options)
        return r._replace(out=b"".join(r.out.splitlines(True)[:-1])) if args[0] == "cat" else r
    around(Cluster, "cli", run)


def moved_files_go_unread():
    def run(cli, c, *args, **options):
        r = cli(c, *args, **options)
        return r._replace(out=re.sub(rb'(?m)^.*"/(archive/|d/new\d*[13579]").*\n', b"", r.out)) if args[0] == "cat" else r
    around(Cluster, "cli", run)


def gaps_pass_in_silence():
    def run(cli, c, *args, **options):
        is_strict = args[0] in ("cat", "consume") and "--allow-gaps" not in args
        return cli(c, args[0], *["--allow-gaps"] * is_strict, *args[1:], **options)
    around(Cluster, "cli", run)


def objects_drop_a_record():
    def ask(http, c, method, path, *args, **options):
        reply = http(c, method, path, *args, **options)
        return reply._replace(body=reply.body.partition(b"\n")[2]) if path.endswith(".txt") else reply
    around(Cluster, "http", ask)


def nothing_is_retired():
    around(Cluster, "must", lambda must, c, *args, **options: "--retire" in args or must(c, *args, **options))


def actions_have_another_name():
    around(credentials, "holding", lambda *_: {})


def change_shell_commands(old, new):
    return lambda: around(credentials, "sh", lambda sh, command: sh(command.replace(old, new)))


def compaction_deletes():
    around(kafka_compaction, "NewTopic", lambda make, *args, config: make(*args, config=config | {"cleanup.policy": "compact,delete"}))


def leaderless_coordinators_say_nothing():
    around(Cluster, "cut", lambda cut, c, these, those: cut(c, these, those + c.servers * (these[0] in c.coordinators)))


def one_id_for_all_tokens():
    holders = []
    around(faulty_writers, "Holder", lambda make, c: holders.append(make(c)) or holders[0])


def readers_end_early():
    around(tallyfs.FileSystem, "splits", lambda split, *args, **options: split(*args, **options)[:-1])
    around(pyarrow, "table", lambda make, scan: make(scan)[:-1])


def stray_records():
    """The acknowledgement is of another record, and a flush waits for nothing."""
    change_appenders(lambda inner: {"append": lambda data: (inner.append(data), inner.append(b"stray"))[1], "flush": lambda: None})


def silent_failures():
    change_appenders(lambda inner: {"flush": lambda: None})


def all_files_stick():
    def extend(inner, records):
        for node in Cluster.made[0].servers:
            Cluster.made[0].cut([node], Cluster.made)
        inner.extend(records)
    change_appenders(lambda inner: {"extend": lambda records: extend(inner, records)})


def consumers_skip():
    around(kafka_topics, "Consumer", lambda make, config: Proxy(inner := make(config), consume=lambda *args: inner.consume(*args)[1:]))


def offsets_restart():
    """Every file's offsets begin at 0 for a consumer."""
    def consume(inner, *args):
        return [Proxy(message, offset=lambda message=message: message.offset() % 10**12) for message in inner.consume(*args)]
    around(kafka_topics, "Consumer", lambda make, config: Proxy(inner := make(config), consume=lambda *args: consume(inner, *args)))


def append_unless_interrupted(appender, data):
    """Repeating an interrupted append does nothing, though the record may not have been queued."""
    if data not in TRIED:
        TRIED.add(data)
        appender.append(data)


def spoil_program(name):
    """Called in the process of one of programs.py."""
    if name == "leave_unflushed":
        atexit.register(os._exit, 0)
    elif name == "be_interrupted":
        change_appenders(lambda inner: {"append": lambda data: append_unless_interrupted(inner, data)})
    elif name == "fork_often":
        change_appenders(lambda inner: {"extend": lambda records: None})
    else:  # Spark overlooks one file of the directory.
        sys.argv[3] += "/narrow"


# For each probe, its defect, and the promises that it must then find broken. None leaves it to `spoil_program`.
DEFECTS = {
    "grace_period": (no_grace_period, {113}), "new_servers": (no_rebalancing, {115}), "slow_server": (nowhere_to_move, {116}),
    "cold_start": (silence, {117}), "giving_up": (cat_drops_a_record, {114}), "giving_up_a_pack": (cat_drops_a_record, {114}),
    "rolling_upgrade": (cat_drops_a_record, {118, 119}), "mixed_releases": (cat_drops_a_record, {118, 120}),
    "stored_by_previous": (cat_drops_a_record, {120}), "borrowed_ids": (one_id_for_all_tokens, {88}),
    "python_readers": (readers_end_early, {34, 64}), "python_appenders": (stray_records, {63, 65}),
    "python_failures": (silent_failures, {63, 123}), "stuck_file": (all_files_stick, {24}), "python_interrupts": (None, {65}),
    "python_forks": (None, {66}), "many_writers": (stray_records, {127}), "spark_jobs": (None, {121}),
    "spark_stream": (None, {122}), "kafka_partitions": (consumers_skip, {125}), "kafka_reused_names": (offsets_restart, {124}),
    "agreeing_readers": (readers_end_early, {129}), "directory_readers": (moved_files_go_unread, {213, 214}),
    "removed_files": (gaps_pass_in_silence, {215, 216}), "dead_letters": (cat_drops_a_record, {217}),
    "s3_port": (objects_drop_a_record, {218, 219}), "kafka_compacted": (compaction_deletes, {222}),
    "renewed_tokens": (nothing_is_retired, {224}), "replaced_authority": (change_shell_commands("next &&", "next/transition &&"), {225}),
    "audit_log": (actions_have_another_name, {226}), "own_certificate": (change_shell_commands("cp second.key", "cp first.key"), {227}),
    "planned_changes": (cat_drops_a_record, {229}), "leaderless_leases": (leaderless_coordinators_say_nothing, {230}),
    "stopped_append": (cat_drops_a_record, {231}), "last_records_of_three": (cat_drops_a_record, {232}),
}


def spoil(part):
    os.environ["SPOIL"] = "1"
    if defect := DEFECTS[part.name][0]:
        defect()


def report(parts, events):
    """Says which defects were caught, and returns whether any was missed."""
    missed = False
    for part in parts:
        failures = {e["promise"]: e["what"] for e in reversed(events) if e["type"] == "probe" and e["probe"] == part and not e["ok"]}
        for promise in sorted(DEFECTS[part][1]):
            print(f"{'caught' if promise in failures else 'MISSED'} {promise:>3} {part}: {failures.get(promise, '')}"[:200])
            missed |= promise not in failures
    return missed
