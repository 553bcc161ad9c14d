"""What a stream keeps in Spark's checkpoint."""

from __future__ import annotations

from dataclasses import dataclass, field
from typing import Any

Json = dict[str, Any]
Places = dict[str, int]
"""A number in each file, by the file's id."""


@dataclass(frozen=True)
class Offset:
    """The end of a batch. It also says where the batch began, since Spark doesn't save the start of its first."""

    cluster: str | None = None
    """Every cluster gives out the same ids. It is None before the first file, and in a checkpoint of 0.2.0."""
    places: Places = field(default_factory=dict)
    """The next number in each file. A file that it lacks has come since the stream began."""
    starts: Places = field(default_factory=dict)
    """Where the batch begins, in each file of which it has any numbers."""
    known_trims: Places = field(default_factory=dict)
    """How far each file had been trimmed when the stream found it, until a batch begins beyond that."""
    next_move: int | None = None
    """Every file that an earlier move took out of the directory has a place. It is None while the cluster numbers no moves."""
    origins: Places = field(default_factory=dict)
    """The offset at which each trimmed file started when the stream found it. No batch has had a record below that."""
    paths: dict[str, str] = field(default_factory=dict)
    """The path of each file in the batch, so that a replay has the same rows, and the last of each file that has left."""
    since: str | None = None
    """The time that the option `since` stood for when the stream began. It applies to later files too."""

    @staticmethod
    def parse(saved: Json) -> Offset:
        def section(prefix: str) -> dict[str, Any]:
            ids = ((key.removeprefix(prefix), value) for key, value in saved.items() if key.startswith(prefix))
            return {id: number for id, number in ids if id.isdecimal()}

        return Offset(
            saved.get("cluster"),
            section(""),
            section("from "),
            section("trimmed "),
            saved.get("next move"),
            section("origin "),
            section("path "),
            saved.get("since"),
        )

    def to_json(self) -> Json:
        """Spark takes only a flat dictionary, and compares two as text."""
        sections = {"": self.places, "from ": self.starts, "trimmed ": self.known_trims, "origin ": self.origins}
        numbers = {prefix + id: number for prefix, places in sections.items() for id, number in sorted(places.items())}
        paths = {f"path {id}": path for id, path in sorted(self.paths.items())}
        others = {"cluster": self.cluster, "next move": self.next_move, "since": self.since}
        return {**numbers, **paths, **{key: value for key, value in others.items() if value is not None}}
