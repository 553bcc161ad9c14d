//! A process may end while its other threads are beginning handshakes.

#![allow(clippy::disallowed_methods, clippy::disallowed_types)]

use std::process::Command;
use std::thread;

const NAME: &str = "a_process_that_exits_during_a_threads_first_handshake_keeps_its_exit_code";
const IS_CHILD: &str = "TALLYFS_TEST_EXITS";

/// What a handshake does first.
fn draw_random_bytes() {
    rustls::crypto::aws_lc_rs::default_provider().secure_random.fill(&mut [0; 32]).unwrap();
}

#[test]
fn a_process_that_exits_during_a_threads_first_handshake_keeps_its_exit_code() {
    if std::env::var_os(IS_CHILD).is_some() {
        draw_random_bytes();
        for _ in 0..4 {
            thread::spawn(|| {
                loop {
                    thread::spawn(draw_random_bytes).join().unwrap();
                }
            });
        }
        (0..20).for_each(|_| thread::spawn(draw_random_bytes).join().unwrap());
        std::process::exit(4);
    }
    for _ in 0..200 {
        let child = Command::new(std::env::current_exe().unwrap()).arg(NAME).env(IS_CHILD, "1").output();
        let status = child.unwrap().status;
        assert_eq!(status.code(), Some(4), "{status}");
    }
}
