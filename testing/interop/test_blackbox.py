"""The black-box checks, which know only the binary. `blackbox/README.md` says how to make longer runs."""

import os
import shutil
import subprocess
import sys

import pytest
from harness import BINARY, ROOT, missing

BLACKBOX = ROOT / "testing/blackbox"
sys.path.append(str(BLACKBOX))

from probes import PROBES, remove_again  # noqa: E402


def partitions():
    if not shutil.which("nft") or not shutil.which("ip") or os.geteuid() or subprocess.call(["unshare", "--net", "true"]):
        missing("cutting the network needs root, nftables and iproute2")
    return ["--partitions"]


@pytest.fixture(autouse=True)
def default_compression(monkeypatch):
    monkeypatch.delenv("TALLYFS_COMPRESSION")


@pytest.mark.parametrize("probe", PROBES, ids=lambda probe: probe.__name__)
def test_a_claim_of_the_documents_holds(probe):
    flags = ["--only", probe.__name__, *(partitions() if probe is remove_again else [])]
    subprocess.run([sys.executable, BLACKBOX / "probes.py", BINARY, *flags], check=True)


def test_a_history_of_load_and_faults_is_clean_and_a_doctored_one_is_not(tmp_path):
    run = [BLACKBOX / "run.py", BINARY, "--seed", "1", "--duration", "30", "--out", tmp_path]
    subprocess.run([sys.executable, *run], check=True)
    subprocess.run([sys.executable, BLACKBOX / "doctor.py", tmp_path / "history.json"], check=True)
