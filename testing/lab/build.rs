//! Compiles the shim, a library that is preloaded into nodes, and that the lab embeds in its own binary.

use std::process::Command;

fn main() {
    println!("cargo::rerun-if-changed=shim.c");
    let library = format!("{}/shim.so", std::env::var("OUT_DIR").expect("cargo sets it"));
    let status = Command::new(std::env::var("CC").unwrap_or_else(|_| "cc".to_owned()))
        .args([
            "-shared",
            "-fPIC",
            "-O2",
            "-Wall",
            "-fno-delete-null-pointer-checks",
            "-pthread",
            "shim.c",
            "-ldl",
            "-o",
            &library,
        ])
        .status()
        .expect("the C compiler that links Rust programs is installed");
    assert!(status.success(), "shim.c doesn't compile");
}
