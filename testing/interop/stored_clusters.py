"""Directories of `tallyfs dev` that hold what only 0.2.0 wrote. `make_stored_clusters.py` made them, and says what each has."""

import contextlib
import json
import subprocess
import tempfile
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from fixed_addresses import sole_use_of

STORED = Path(__file__).parent / "stored"


@contextlib.contextmanager
def started(kind: Any, name: str) -> Iterator[tuple[Any, Path]]:
    """This build, running as a cluster of this class, and its directory."""
    with tempfile.TemporaryDirectory(prefix="tallyfs-test-") as directory:
        subprocess.run(["tar", "--extract", "--file", STORED / f"{name}.tar.xz", "--directory", directory], check=True)
        first_port = json.loads(Path(directory, "plan.json").read_text())["first_port"]
        with sole_use_of("127.0.0.1", first_port), kind.start(servers=3, directory=directory) as cluster:
            yield cluster, Path(directory)
