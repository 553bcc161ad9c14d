"""The build backend that puts the `tallyfs` command in the Python package's wheel.

Maturin builds either a program or an extension module, so this runs it once for each.
"""

import subprocess
import tempfile
import zipfile
from collections.abc import Mapping
from pathlib import Path
from typing import Any

import maturin
from maturin import get_requires_for_build_wheel

__all__ = ["build_wheel", "get_requires_for_build_wheel"]

COMMAND = Path("target/wheel-data/scripts/tallyfs")


def build_wheel(
    wheel_directory: str, config_settings: Mapping[str, Any] | None = None, metadata_directory: str | None = None
) -> str:
    with tempfile.TemporaryDirectory() as directory:
        build = ["maturin", "build", "--manifest-path", "crates/tallyfs/Cargo.toml", "--release"]
        options = maturin.get_maturin_pep517_args(config_settings) or ["--locked", "--compatibility", "linux"]
        subprocess.run([*build, "--out", directory, *options], check=True)
        (built,) = Path(directory).iterdir()
        with zipfile.ZipFile(built) as wheel:
            (name,) = (name for name in wheel.namelist() if name.endswith("/scripts/tallyfs"))
            COMMAND.parent.mkdir(parents=True, exist_ok=True)
            COMMAND.write_bytes(wheel.read(name))
    COMMAND.chmod(0o755)
    return str(maturin.build_wheel(wheel_directory, config_settings, metadata_directory))
