//! Installing the programs that tests and benchmarks need.

use std::path::Path;

use anyhow::Result;
use xshell::{Cmd, Shell, cmd};

use crate::workspace::Workspace;

pub const CARGO_SUBCOMMANDS: &str = "xtask/requirements.txt";
pub const INTEROP_REQUIREMENTS: &str = "testing/interop/requirements.txt";

/// Installs the programs that the stage `e2e` runs, and if asked, those that `interop` does.
pub fn for_tests(workspace: &Workspace, has_interop: bool) -> Result<()> {
    // Partitions are made with nftables, and the lab cuts the power to ext4 on loop devices.
    debian_packages(workspace, &["nftables", "iproute2", "e2fsprogs", "mount", "curl"]);
    if has_interop {
        debian_packages(workspace, &["chromium", "systemd", "syslog-ng-core", "syslog-ng-mod-http"]);
        prometheus(workspace);
        debian_kafka_clients(workspace);
        built_kafka_clients(workspace)?;
    }
    Ok(())
}

/// Installs the Debian packages that are missing, if that needs no password. Otherwise it warns and carries on: a test
/// whose program is missing is skipped loudly, or fails if `CI=true`.
pub fn debian_packages(Workspace { sh, .. }: &Workspace, packages: &[&str]) {
    let is_missing = |package: &&str| {
        let format = "${Status}";
        let status = cmd!(sh, "dpkg-query --show --showformat {format} {package}").ignore_stderr().read();
        !status.is_ok_and(|status| status.contains("ok installed"))
    };
    let missing: &Vec<_> = &packages.iter().copied().filter(is_missing).collect();
    if missing.is_empty() {
        return;
    }
    let apt_get = || match rustix::process::geteuid().is_root() {
        true => cmd!(sh, "env DEBIAN_FRONTEND=noninteractive apt-get -qq"),
        false => cmd!(sh, "sudo --non-interactive env DEBIAN_FRONTEND=noninteractive apt-get -qq"),
    };
    // --no-remove, because syslog-ng would otherwise replace a machine's own syslog daemon.
    let install = apt_get().args(["install", "--no-remove", "--no-install-recommends"]).args(missing);
    if apt_get().arg("update").run().and_then(|()| install.ignore_stdout().run()).is_err() {
        eprintln!("WARNING: some things can't run until you: sudo apt-get install {}", missing.join(" "));
    }
}

/// Installs a file of requirements into a virtual environment in `target/venv`, and puts that first on the path.
pub fn python_packages(workspace: &Workspace, requirements: &str) -> Result<()> {
    let (sh, venv) = (&workspace.sh, workspace.target.join("venv"));
    if !venv.join("bin/pip").exists() {
        if cmd!(sh, "python3 -c 'import ensurepip'").ignore_stderr().read().is_err() {
            debian_packages(workspace, &["python3-venv"]);
        }
        cmd!(sh, "python3 -m venv {venv}").run()?;
    }
    sh.set_var("PATH", format!("{}/bin:{}", venv.display(), std::env::var("PATH")?));
    sh.set_var("PIP_DISABLE_PIP_VERSION_CHECK", "1");
    Ok(pip(workspace, requirements).run()?)
}

/// The command that adds a file of requirements to the virtual environment of [`python_packages`].
pub fn pip<'a>(Workspace { sh, target, .. }: &'a Workspace, requirements: &str) -> Cmd<'a> {
    cmd!(sh, "{target}/venv/bin/pip install --quiet --requirement {requirements}")
}

/// The command that builds this checkout's Python package under a cargo `profile`, and installs it beside
/// [`INTEROP_REQUIREMENTS`].
pub fn wheel<'a>(Workspace { sh, target, .. }: &'a Workspace, profile: &str) -> Cmd<'a> {
    cmd!(sh, "{target}/venv/bin/pip install --quiet --no-build-isolation ./crates/python")
        .env("MATURIN_PEP517_ARGS", format!("--profile {profile} --locked"))
}

/// Unpacks `prometheus` and `promtool` into the virtual environment. Installing their package would start a server.
pub fn prometheus(Workspace { sh, target, .. }: &Workspace) {
    let unpack = || -> Result<()> {
        let unpacked = tempfile::tempdir()?;
        unpack_debian_packages(sh, &["prometheus"], unpacked.path())?;
        sh.copy_file(unpacked.path().join("usr/bin/prometheus"), target.join("venv/bin"))?;
        Ok(sh.copy_file(unpacked.path().join("usr/bin/promtool"), target.join("venv/bin"))?)
    };
    if cmd!(sh, "prometheus --version").ignore_stderr().read().is_err() && unpack().is_err() {
        eprintln!("WARNING: some tests can't run without Prometheus");
    }
}

/// Installs Kafka's clients from Debian. rsyslog is only unpacked, since its package would replace a machine's own syslog daemon.
pub fn debian_kafka_clients(workspace @ Workspace { sh, target, .. }: &Workspace) {
    debian_packages(workspace, &["kcat", "libestr0", "libfastjson4"]);
    if cmd!(sh, "mvn --version").ignore_stderr().read().is_err() {
        debian_packages(workspace, &["maven"]);
    }
    let rsyslog = target.join("kafka/rsyslog");
    if !rsyslog.exists() && unpack_debian_packages(sh, &["rsyslog", "rsyslog-kafka"], &rsyslog).is_err() {
        eprintln!("WARNING: some tests can't run without rsyslog");
    }
}

/// Puts Kafka's clients for Java and Go in `target/kafka`. One whose build tool is missing is left out, and its tests are
/// then skipped loudly.
fn built_kafka_clients(Workspace { sh, target, .. }: &Workspace) -> Result<()> {
    let sources = "testing/interop/kafka-clients";
    let copy = "org.apache.maven.plugins:maven-dependency-plugin:3.8.1:copy-dependencies";
    let jars = |name| {
        cmd!(sh, "mvn -B -q -f {sources}/{name}.pom.xml {copy} -DoutputDirectory={target}/kafka/{name}")
    };
    if cmd!(sh, "mvn --version").ignore_stderr().read().is_ok() {
        jars("tools").run()?;
        jars("spark").run()?;
    }
    if cmd!(sh, "go version").ignore_stderr().read().is_ok() {
        cmd!(sh, "go build -C {sources}/go -o {target}/kafka/franz").run()?;
    }
    Ok(())
}

fn unpack_debian_packages(sh: &Shell, packages: &[&str], into: &Path) -> Result<()> {
    let download = tempfile::tempdir()?;
    let _in_download = sh.push_dir(download.path());
    cmd!(sh, "apt-get download -qq {packages...}").ignore_stderr().run()?;
    sh.create_dir(into)?;
    sh.read_dir(".")?
        .iter()
        .try_for_each(|package| Ok(cmd!(sh, "dpkg-deb --extract {package} {into}").run()?))
}
