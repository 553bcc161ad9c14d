"""Checks a history against the promises. Each violation is (rule, details)."""

import re
from bisect import bisect_left
from collections import Counter, defaultdict

FRAME_HEADER = 48


def is_compressible(name):
    """One writer in five sends hexadecimal digits, which shrink by half at best. The others send random bytes."""
    return name.split(".")[0].endswith(("0", "5"))


def least_stored(name, length):
    """The least that a record can take in a frame. Its head, which gives its name and size, may be compressed away."""
    random_bytes = length - len(f"{name} {length} ")
    return random_bytes // 2 if is_compressible(name) else random_bytes


def least_ends(frames):
    """By offset, the least that each frame can reach. Records at consecutive offsets share a pack, so their sizes add up."""
    ends = {}
    for offset, name, length, _ in sorted(frames, key=lambda frame: frame[0]):
        ends[offset] = ends.get(offset - 1, offset + FRAME_HEADER) + (least_stored(name, length) if name else 0)
    return ends


def by_type(history):
    events = defaultdict(list)
    for event in history:
        events[event["type"]].append(event)
    return events


def judge(history):
    events = by_type(history)
    acks = {ack["name"]: ack for ack in events["ack"]}
    for event in events["stuck"]:
        yield "recovers", event["why"]
    for final in events["final"]:
        path = final["path"]
        sends = {send["name"]: send for send in events["send"] if send["path"] == path}
        file = File(final, sends, {name: ack for name, ack in acks.items() if name in sends})
        yield from file.check_stored()
        yield from file.check_one_primary()
        for kind, check in (("read", file.check_read), ("tail", file.check_tail)):
            for event in events[kind]:
                if event["path"] == path:
                    yield from check(event)
    yield from check_outcomes(events, acks)
    yield from check_names(events)


class File:
    def __init__(self, final, sends, acks):
        self.final, self.path, self.sends, self.acks = final, final["path"], sends, acks
        self.frames = {offset: name for offset, name, _, kind in final["frames"] if kind != "pad"}
        self.least_ends = least_ends(final["frames"])
        self.records = [(offset, name) for offset, name, *_ in final["records"]]
        self.first_copy = {name: offset for offset, name in reversed(self.records)}

    def check_stored(self):
        final, size = self.final, self.final["chunk_size"]
        if final["code"]:
            yield "durable", f"{self.path} can't be read: {final['error']}"
        yield from self.check_stream("the last read", final["records"])
        if final["splits"] != final["records"]:
            yield "splits", f"{self.path}: its ranges together differ from the whole"
        for name, ack in self.acks.items():
            if name not in self.first_copy:
                yield "durable", f"{self.path}: {name}, acknowledged at {ack['offset']}, is missing"
            elif self.frames.get(ack["offset"]) != name:
                yield "at-offset", f"{self.path}: {name} isn't at {ack['offset']}"
        seen = set()
        for offset, name, _, kind in final["frames"]:
            if kind == "pad":
                continue
            if name not in self.sends or self.least_ends[offset] > (offset // size + 1) * size:
                yield "whole", f"{self.path}: the frame at {offset} is torn, foreign or across chunks"
            if (kind == "duplicate") != (name in seen):
                yield "once", f"{self.path}: {name} at {offset} is wrongly marked {kind}"
            seen.add(name)
        for handle, digests in final["replicas"].items():
            if len(digests) < 3 or len(set(digests)) > 1:
                yield "replicas", f"{self.path}: chunk {handle} has copies {digests}"

    def check_one_primary(self):
        """Two primaries would give one offset twice, or put a later append before an earlier, finished one."""
        timeline = [(ack["time"], True, name) for name, ack in self.acks.items()]
        timeline += [(self.sends[name]["time"], False, name) for name in self.acks]
        highest = -1
        for _, finished, name in sorted(timeline):
            offset = self.acks[name]["offset"]
            if finished:
                highest = max(highest, offset)
            elif offset <= highest:
                yield "one-primary", f"{self.path}: {name} got {offset}, though sent after {highest} was acknowledged"
        for offset, count in Counter(ack["offset"] for ack in self.acks.values()).items():
            if count > 1:
                yield "one-primary", f"{self.path}: {offset} was acknowledged {count} times"

    def check_stream(self, who, records, may_repeat=False):
        """Whole records, each once, in its writer's order, and the same as every other reader has there."""
        seen, latest = set(), {}
        for offset, name, *_ in records:
            where = f"{self.path}: {who} has {name} at {offset}"
            if name not in self.sends:
                yield "whole", f"{where}, which nobody sent"
                continue
            if self.frames.get(offset, name) != name:
                yield "same-bytes", f"{where}, and the file has {self.frames[offset]}"
            if name in seen:
                if not may_repeat:
                    yield "once", f"{where} again"
                continue
            seen.add(name)
            writer, number = name.split(".")
            if int(number) < latest.get(writer, -1):
                yield "order", f"{where}, after number {latest[writer]}"
            latest[writer] = int(number)

    def stopped_after_a_cut(self, read):
        """A read that starts past a second seal's cut stops at a resend whose first copy the cut may have taken."""
        last, size = read["start"] - 1, self.final["chunk_size"]
        named = re.search(r"offset (\d+) is a repeat: it was resent", read["error"])
        if read["code"] != 1 or not named or int(named[1]) <= last:
            return False
        name = self.frames.get(int(named[1]))
        if self.first_copy.get(name) != int(named[1]):
            return False
        sent = self.sends[name]["time"]
        floor = max((ack["offset"] for ack in self.acks.values() if ack["time"] < sent), default=0)
        padded = {offset // size for offset, _, _, kind in self.final["frames"] if kind == "pad"}
        unpassed = {offset // size for offset, end in self.least_ends.items() if end > last}
        return bool(set(self.final["resealed"]) & set(range(floor // size, last // size + 1)) - padded - unpassed)

    def check_read(self, read):
        """A read has all that was acknowledged before it began, as far as it got; to the end, if it succeeded."""
        who = f"the read of {read['start']}..{read['stop']} at {read['began']:.2f}"
        yield from self.check_stream(who, read["records"])
        if read["code"] not in (None, 0, 3, 4) and not self.stopped_after_a_cut(read):
            yield "exit-codes", f"{self.path}: {who} exited with {read['code']}: {read['error']}"
        stop = read["stop"] or float("inf")
        if any(not read["start"] <= record[0] < stop for record in read["records"]):
            yield "range", f"{self.path}: {who} went outside it"
        if not read["complete"]:
            stop = read["records"][-1][0] if read["records"] else 0
        got = {record[1] for record in read["records"]}
        for offset, name in self.records[bisect_left(self.records, (read["start"],)):bisect_left(self.records, (stop,))]:
            if name not in got and name in self.acks and self.acks[name]["time"] < read["began"]:
                yield "fresh", f"{self.path}: {who} lacks {name} at {offset}"

    def check_tail(self, tail):
        yield from self.check_stream(tail["who"], tail["records"], tail["may_repeat"])
        missing = self.acks.keys() - {record[1] for record in tail["records"]}
        if missing:
            yield "tail", f"{self.path}: {tail['who']} lacks {len(missing)} records, such as {min(missing)}"


def check_outcomes(events, acks):
    """Success means every record was acknowledged, and a refusal that nothing more was stored."""
    acked = Counter(name.split(".")[0] for name in acks)
    unacked = {r[1].split(".")[0] for final in events["final"] for r in final["records"] if r[1] and r[1] not in acks}
    for end in events["exit"]:
        if end["code"] not in (0, 3, 4, 5) or end["code"] == 0 and acked[end["writer"]] != end["sent"]:
            yield "exit-codes", f"{end}, with {acked[end['writer']]} acknowledged"
        if end["code"] != 5 and end["writer"] in unacked:
            yield "refused", f"{end}, yet records of it that weren't acknowledged are in the file"
    for post in events["post"]:
        if post["status"] not in (None, 200, 429, 503) or post["status"] == 200 and acked[post["writer"]] != post["sent"]:
            yield "exit-codes", f"{post}, with {acked[post['writer']]} acknowledged"
        if post["status"] == 429 and post["writer"] in unacked:
            yield "refused", f"{post}, yet it is in the file"


def check_names(events):
    for change in events["name"]:
        before, after = change["before"], change["after"]
        allowed = {0: [after], 3: [before], 4: [before], 5: [before, after]}.get(change["code"])
        if not allowed or change["seen"] not in allowed + [None]:
            yield "namespace", str(change)
    for removal in events["removed"]:
        if removal["acked_after"]:
            yield "removed", f"{removal['folder']}: an append was acknowledged after rm returned"
