//! Installing the programs that tests and benchmarks need.

use anyhow::Result;
use xshell::{Cmd, cmd};

use crate::workspace::Workspace;

pub const CARGO_SUBCOMMANDS: &str = "xtask/requirements.txt";
pub const INTEROP_REQUIREMENTS: &str = "testing/interop/requirements.txt";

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
    Ok(cmd!(sh, "{venv}/bin/pip install --quiet --requirement {requirements}").run()?)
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
        let download = tempfile::tempdir()?;
        let _in_download = sh.push_dir(download.path());
        cmd!(sh, "apt-get download -qq prometheus").ignore_stderr().run()?;
        let package = sh.read_dir(".")?;
        cmd!(sh, "dpkg-deb --extract {package...} .").run()?;
        sh.copy_file("usr/bin/prometheus", target.join("venv/bin"))?;
        Ok(sh.copy_file("usr/bin/promtool", target.join("venv/bin"))?)
    };
    if cmd!(sh, "prometheus --version").ignore_stderr().read().is_err() && unpack().is_err() {
        eprintln!("WARNING: some tests can't run without Prometheus");
    }
}
