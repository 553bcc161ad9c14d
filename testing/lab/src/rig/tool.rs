//! Running the system's tools.

use std::ffi::OsStr;
use std::io::Write;
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};

pub fn run(program: &str, args: &[&dyn AsRef<OsStr>]) -> Result<()> {
    run_with_input(program, args, "")
}

pub fn run_with_input(program: &str, args: &[&dyn AsRef<OsStr>], input: &str) -> Result<()> {
    let path = format!("{}:/usr/sbin:/sbin", std::env::var("PATH").unwrap_or_default());
    let mut command = Command::new(program);
    command.args(args).env("PATH", path).stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::piped());
    let mut child = command.spawn().with_context(|| {
        format!("can't run `{program}`; the lab uses the packages nftables, iproute2, e2fsprogs and mount")
    })?;
    child.stdin.take().expect("it is piped").write_all(input.as_bytes())?;
    let output = child.wait_with_output()?;
    ensure!(
        output.status.success(),
        "`{program}` failed: {}",
        String::from_utf8_lossy(&output.stderr).trim()
    );
    Ok(())
}
