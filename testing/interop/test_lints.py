"""Lints and type-checks the Python files that ruff.toml and mypy.ini list."""

import subprocess
import sys

import pytest
from harness import ROOT


@pytest.mark.parametrize("check", ["ruff check --no-cache", "ruff format --no-cache --diff", "mypy"])
def test_python_files_pass(check):
    subprocess.run([sys.executable, "-m", *check.split()], cwd=ROOT, check=True)
