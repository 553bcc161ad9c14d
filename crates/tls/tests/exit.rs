//! A process may end while its other threads are beginning handshakes.

#![allow(clippy::disallowed_methods, clippy::disallowed_types)]

use std::process::Command;
use std::thread;

use futures::FutureExt;
use protocol::Role;
use rpc::TransportSecurity;
use runtime::net::Stream;
use tallyfs_tls::{Authority, Certificate};

const NAME: &str = "a_process_that_exits_during_a_threads_first_handshake_keeps_its_exit_code";
const IS_CHILD: &str = "TALLYFS_TEST_EXITS";

/// This runs after every library's destructor, and gives the other threads time to meet what those have left.
#[allow(unsafe_code)]
#[used]
#[unsafe(link_section = ".fini_array.00001")]
static LAST_DESTRUCTOR: extern "C" fn() = linger;

extern "C" fn linger() {
    thread::sleep(std::time::Duration::from_millis(20));
}

/// Makes a handshake's first message, which takes random bytes.
fn begin_handshake(transport: &dyn TransportSecurity) {
    let stream = Stream { reader: Box::new(tokio::io::empty()), writer: Box::new(tokio::io::sink()) };
    assert!(transport.connect(stream, Role::Chunkserver).now_or_never().unwrap().is_err());
}

#[test]
fn a_process_that_exits_during_a_threads_first_handshake_keeps_its_exit_code() {
    if std::env::var_os(IS_CHILD).is_some() {
        let pem = Authority::generate().unwrap().issue(Role::Chunkserver, &[]).unwrap();
        let transport = &**Box::leak(Box::new(Certificate::from_pem(&pem).unwrap().credentials.transport));
        let on_new_thread = move || thread::spawn(move || begin_handshake(transport)).join().unwrap();
        for _ in 0..4 {
            thread::spawn(move || {
                loop {
                    on_new_thread();
                }
            });
        }
        (0..20).for_each(|_| on_new_thread());
        std::process::exit(4);
    }
    for _ in 0..40 {
        let child = Command::new(std::env::current_exe().unwrap()).arg(NAME).env(IS_CHILD, "1").output();
        let status = child.unwrap().status;
        assert_eq!(status.code(), Some(4), "{status}");
    }
}
