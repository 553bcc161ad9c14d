//! The files of a release: a wheel, a tarball and a Debian package, which all hold the same stripped binary.

use std::path::Path;

use anyhow::Result;
use xshell::cmd;

use crate::install;
use crate::workspace::Workspace;

const VERSION: &str = env!("CARGO_PKG_VERSION");
/// Zig links against this version of glibc, whatever this machine has. It is that of RHEL 8 and Debian 10.
const GLIBC: &str = "2.28";

pub fn build(workspace: &Workspace) -> Result<()> {
    let (sh, out) = (&workspace.sh, workspace.target.join("dist"));
    sh.remove_path(&out)?;
    install::python_packages(workspace, "packaging/requirements.txt")?;
    let options = format!("--locked --zig --compatibility manylinux_{}", GLIBC.replace('.', "_"));
    cmd!(sh, "pip wheel --quiet --no-build-isolation --no-deps --wheel-dir {out} .")
        .env("MATURIN_PEP517_ARGS", options)
        .env("CARGO_PROFILE_RELEASE_DEBUG", "false")
        .env("CARGO_TARGET_DIR", workspace.target.join("dist-build"))
        .run()?;
    let binary = Path::new("target/wheel-data/scripts/tallyfs");
    tarball(workspace, binary, &out)?;
    debian_package(workspace, binary, &out)?;
    sh.read_dir(out)?.iter().for_each(|file| println!("{}", file.display()));
    Ok(())
}

fn tarball(Workspace { sh, .. }: &Workspace, binary: &Path, out: &Path) -> Result<()> {
    let name = format!("tallyfs-{VERSION}-{}-linux", std::env::consts::ARCH);
    let beside = binary.parent().expect("it is in a directory");
    let create = cmd!(
        sh,
        "tar --create --gzip --file {out}/{name}.tar.gz --owner 0 --group 0 --transform s,^,{name}/,"
    );
    Ok(create
        .args(["LICENSE", "README.md", "CHANGELOG.md", "deploy", "docs", "--directory"])
        .arg(beside)
        .arg("tallyfs")
        .run()?)
}

fn debian_package(Workspace { sh, .. }: &Workspace, binary: &Path, out: &Path) -> Result<()> {
    let staging = tempfile::tempdir()?;
    let root = staging.path().join("root");
    sh.copy_file(binary, sh.create_dir(root.join("usr/bin"))?)?;
    for file in sh.read_dir("deploy")? {
        let name = file.file_name().expect("it was listed").to_string_lossy();
        let directory =
            if name.starts_with("tallyfs-") { "usr/lib/systemd/system" } else { "usr/share/tallyfs/deploy" };
        sh.write_file(
            root.join(directory).join(&*name),
            sh.read_file(&file)?.replace("/usr/local/bin/", "/usr/bin/"),
        )?;
    }
    sh.write_file(root.join("usr/share/doc/tallyfs/copyright"), sh.read_file("LICENSE")?)?;
    sh.write_file(root.join("usr/lib/sysusers.d/tallyfs.conf"), "u tallyfs - \"Tallyfs\"\n")?;
    let completions = cmd!(sh, "{binary} completions bash").read()?;
    sh.write_file(root.join("usr/share/bash-completion/completions/tallyfs"), completions)?;

    let architecture = cmd!(sh, "dpkg --print-architecture").read()?;
    let control = format!(
        "Package: tallyfs\nVersion: {VERSION}\nArchitecture: {architecture}\nMaintainer: The Tallyfs project\n\
         Section: net\nPriority: optional\nDepends: libc6 (>= {GLIBC}), systemd | systemd-sysusers\n\
         Description: distributed file system for durable record append\n"
    );
    sh.write_file(root.join("DEBIAN/control"), control)?;
    sh.copy_file("packaging/postinst", root.join("DEBIAN"))?;
    Ok(cmd!(sh, "dpkg-deb --build --root-owner-group -Zxz {root} {out}").run()?)
}
