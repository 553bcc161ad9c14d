#!/usr/bin/env python3
"""Shows that the judge can fail: spoils a clean history in one way after another, and expects each to be caught."""

import json
import sys
from pathlib import Path

from judge import FRAME_HEADER, by_type, judge, least_stored


def swap_neighbours(records):
    i = next(i for i, r in enumerate(records) if records[i + 1][1].split(".")[0] == r[1].split(".")[0])
    records[i:i + 2] = records[i + 1], records[i]


def false_refusal(e):
    ack = next(ack for ack in e["ack"] if ack["name"].startswith("w"))
    next(end for end in e["exit"] if ack["name"].startswith(end["writer"] + "."))["code"] = 3
    ack["type"] = "forgotten"


def stale_read(e):
    next(r for r in e["read"] if r["complete"] and len(r["records"]) > 200)["records"].clear()


def pack_across_chunks(e):
    """Two records in one pack, which ends beyond its chunk, though either would fit alone."""
    final = e["final"][0]
    _, name, length, _ = max((frame for frame in final["frames"] if frame[1]), key=lambda frame: frame[2])
    offset = final["chunk_size"] * 2**30 - FRAME_HEADER - least_stored(name, length) - 1
    final["frames"] += [[offset + nth, name, length, "duplicate"] for nth in range(2)]


DOCTORS = [
    ("durable", lambda e: e["final"][0]["records"].pop(0)),
    ("at-offset", lambda e: e["ack"][0].update(offset=1)),
    ("whole", lambda e: e["tail"][0]["records"].append([1, None, 5, "record"])),
    ("whole", pack_across_chunks),
    ("once", lambda e: e["final"][0]["records"].append(e["final"][0]["records"][0])),
    ("order", lambda e: swap_neighbours(e["final"][0]["records"])),
    ("same-bytes", lambda e: e["tail"][0]["records"][5].__setitem__(0, 0)),
    ("one-primary", lambda e: e["ack"][-1].update(offset=1)),
    ("splits", lambda e: e["final"][0]["splits"].pop()),
    ("fresh", stale_read),
    ("tail", lambda e: e["tail"][0]["records"].pop(0)),
    ("replicas", lambda e: next(iter(e["final"][0]["replicas"].values())).append("other")),
    ("exit-codes", lambda e: e["exit"][0].update(code=0, sent=10**6)),
    ("refused", false_refusal),
    ("namespace", lambda e: e["name"][0].update(code=0, seen=e["name"][0]["before"])),
    ("removed", lambda e: e["removed"][0].update(acked_after=True)),
]


def main(path):
    text, missed = Path(path).read_text(), 0
    already = set(judge(json.loads(text)))
    for rule, doctor in DOCTORS:
        history = json.loads(text)
        doctor(by_type(history))
        caught = any(found[0] == rule and found not in already for found in judge(history))
        print("caught" if caught else "MISSED", rule)
        missed += not caught
    return 1 if missed else 0


if __name__ == "__main__":
    sys.exit(main(sys.argv[1]) if len(sys.argv) == 2 else "usage: doctor.py HISTORY.json")
