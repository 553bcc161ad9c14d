//! Runs libFuzzer on the target that `FUZZ_TARGET` names. `cargo xtask fuzz` builds it with coverage counters.
#![no_main]
#![allow(clippy::disallowed_types)]

use std::sync::LazyLock;

use tallyfs_fuzz::Target;

static TARGET: LazyLock<Target> = LazyLock::new(|| {
    Target::named(&std::env::var("FUZZ_TARGET").unwrap_or_default()).expect("FUZZ_TARGET names no target")
});

libfuzzer_sys::fuzz_target!(|input: &[u8]| TARGET.run(input));
