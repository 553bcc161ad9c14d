"""Installs each file that `cargo xtask dist` has made, away from the checkout, and runs the demo from it."""

import os
import subprocess
import sys
from pathlib import Path

from harness import ROOT, tool

DIST = Path(os.environ.get("CARGO_TARGET_DIR", ROOT / "target"), "dist")


def the(pattern):
    (found,) = DIST.glob(pattern)
    return found


def check_demo(binary, directory):
    environment = {"PATH": "/usr/bin:/bin", "HOME": str(directory), "TMPDIR": str(directory)}
    printed = subprocess.check_output([binary, "demo"], cwd=directory, env=environment, stderr=subprocess.STDOUT, text=True)
    assert "acknowledged records verified" in printed


def test_the_wheel_gives_both_the_package_and_the_command(doomed, tmp_path):
    tool(sys.executable, "-m", "venv", tmp_path)
    tool(tmp_path / "bin/pip", "install", "--no-index", the("*-abi3-manylinux_2_28_*.whl"))
    doomed.run("append", "/file", input=b"hello")
    script = f"import tallyfs; print(next(tallyfs.connect({doomed.addrs!r}).read('/file')).data)"
    assert tool(tmp_path / "bin/python", "-I", "-c", script) == "b'hello'\n"
    check_demo(tmp_path / "bin/tallyfs", tmp_path)


def test_the_tarball_has_a_stripped_binary_and_the_units(tmp_path):
    tool("tar", "--extract", "--file", the("*.tar.gz"), "--strip-components", "1", "--directory", tmp_path)
    assert ".symtab" not in tool("readelf", "--sections", tmp_path / "tallyfs")
    assert sorted(os.listdir(tmp_path / "deploy")) == sorted(os.listdir(ROOT / "deploy"))
    check_demo(tmp_path / "tallyfs", tmp_path)


def test_the_debian_package_makes_the_user_that_its_units_run_as(tmp_path, monkeypatch):
    monkeypatch.setenv("PATH", f"{os.environ['PATH']}:/usr/sbin:/sbin")
    (tmp_path / "etc").mkdir()
    elsewhere = ["--root", tmp_path, "--log", os.devnull, "--force-depends,not-root,script-chrootless"]
    tool("dpkg", *elsewhere, "--install", the("*.deb"))
    assert "tallyfs:" in (tmp_path / "etc/passwd").read_text()
    unit = (tmp_path / "usr/lib/systemd/system/tallyfs-chunkserver.service").read_text()
    assert "User=tallyfs\nExecStart=/usr/bin/tallyfs " in unit
    check_demo(tmp_path / "usr/bin/tallyfs", tmp_path)
