"""The options of a read, which Spark gives as text."""

from __future__ import annotations

from collections.abc import Callable, Mapping
from dataclasses import dataclass, field
from typing import Any

from .. import FileSystem, connect
from ..errors import Invalid


def _count(text: str) -> int:
    if not text.isdecimal():
        raise ValueError("it must be a whole number")
    return int(text)


def _size(text: str) -> int:
    if _count(text) == 0:
        raise ValueError("it must be at least 1")
    return int(text)


def _flag(text: str) -> bool:
    if text.lower() not in ("true", "false"):
        raise ValueError("it must be true or false")
    return text.lower() == "true"


def _names(text: str) -> tuple[str, ...]:
    return tuple(name.strip() for name in text.split(","))


_PARSERS: dict[str, Callable[[str], Any]] = {
    "path": str,
    "cluster": str,
    "token": str,
    "timeout": float,
    "columns": _names,
    "split_bytes": _size,
    "since": str,
    "until": str,
    "from_number": _count,
    "to_number": _count,
    "snapshot": str,
    "allow_repeats": _flag,
    "allow_gaps": _flag,
    "batch_bytes": _size,
}


@dataclass(frozen=True)
class Options:
    path: str
    cluster: str | None = None
    token: str | None = field(default=None, repr=False)
    timeout: float | None = None
    columns: tuple[str, ...] = ("offset", "writer", "seq", "time", "key", "data")
    split_bytes: int = 64 << 20
    since: str | None = None
    until: str | None = None
    from_number: int | None = None
    to_number: int | None = None
    snapshot: str | None = None
    allow_repeats: bool = False
    allow_gaps: bool = False
    batch_bytes: int | None = None

    @staticmethod
    def parse(texts: Mapping[str, str]) -> Options:
        if "path" not in texts:
            raise Invalid("give load() the path of one file, directory or pattern")
        values = {}
        for name, text in texts.items():
            if name not in _PARSERS:
                raise Invalid(f"there is no option {name!r}; there are {', '.join(_PARSERS)}")
            try:
                values[name] = _PARSERS[name](text)
            except ValueError as error:
                raise Invalid(f"the option {name} can't be {text!r}: {error}") from None
        return Options(**values)

    def refuse(self, kind: str, *names: str) -> None:
        """Raises if any of these options was given, since that kind of read would ignore it."""
        for name in names:
            if getattr(self, name) is not getattr(Options, name):
                raise Invalid(f"{kind} takes no option {name}")

    def connect(self) -> FileSystem:
        return connect(self.cluster, timeout=self.timeout, token=self.token).at_snapshot(self.snapshot)
