//! Ids that tell this machine, and a port on it, from others.
//!
//! The catalog stores them and compares them across upgrades, so the bytes that are hashed are a frozen format. They are
//! spelled out here because Rust may change both its default hasher and what `Hash` feeds it.

use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::sync::LazyLock;

use siphasher::sip::SipHasher13;

static BOOT_ID: LazyLock<Option<Vec<u8>>> =
    LazyLock::new(|| fs::read("/proc/sys/kernel/random/boot_id").ok());

/// Tells this machine from others, whose devices have the same numbers.
pub fn boot() -> u64 {
    hash_of_boot(BOOT_ID.as_deref())
}

/// Two listeners with the same id can't exist at once, unless their machines are clones of one that was running.
pub fn listener(addr: &str) -> Option<u64> {
    let namespace = fs::read_link("/proc/self/ns/net").ok()?;
    Some(hash_of_listener(BOOT_ID.as_ref()?, namespace.as_os_str().as_bytes(), addr))
}

fn hash_of_boot(boot: Option<&[u8]>) -> u64 {
    let Some(boot) = boot else { return hash(&[&0u64.to_le_bytes()]) };
    hash(&[&1u64.to_le_bytes(), &(boot.len() as u64).to_le_bytes(), boot])
}

fn hash_of_listener(boot: &[u8], namespace: &[u8], addr: &str) -> u64 {
    let (boot_length, namespace_length) = (boot.len() as u64, (namespace.len() as u64).rotate_right(2));
    hash(&[
        &boot_length.to_le_bytes(),
        boot,
        namespace,
        &namespace_length.to_le_bytes(),
        addr.as_bytes(),
        &[0xff],
    ])
}

fn hash(parts: &[&[u8]]) -> u64 {
    SipHasher13::new().hash(&parts.concat())
}

#[test]
fn the_ids_are_those_that_every_release_has_stored() {
    let boot = b"5d1c7c1e-0b57-4a3e-9d55-2f1f4a6b8c90\n";
    assert_eq!(hash_of_boot(Some(boot)), 0x4e82ec3aadc8af64);
    assert_eq!(hash_of_boot(None), 0xbd60acb658c79e45);
    assert_eq!(hash_of_listener(boot, b"net:[4026531840]", "10.0.0.7:7410"), 0x298b6f1c9ef16b0e);
}
