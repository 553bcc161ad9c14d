"""Type-checks the Python files that mypy.ini lists. test_python.py does the same for the package that ships."""

import subprocess
import sys

from harness import ROOT


def test_python_files_pass_mypy():
    subprocess.run([sys.executable, "-m", "mypy"], cwd=ROOT, check=True)
