//! Choosing between callers before they take a place in the kernel's accept queue. None of it needs any privilege.

use std::io;
use std::net::SocketAddr;
use std::os::fd::AsRawFd;

use libc::{
    BPF_ABS, BPF_ALU, BPF_AND, BPF_B, BPF_IND, BPF_JEQ, BPF_JMP, BPF_JSET, BPF_LD, BPF_MISC, BPF_RET,
    BPF_RSH, BPF_TAX,
};
use socket2::{SockFilter, SockRef};
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpListener, TcpStream};

use super::net::{set_tcp_option, socket_for};
use crate::net::{AcceptQueue, Pass};

const HEADER_LENGTH_AT: u32 = 12;
const FLAGS_AT: u32 = 13;
const SYN: u32 = 2;

/// The SYN carries `first`, by TCP Fast Open. Our listeners don't take data from a SYN, so TCP sends it again afterwards.
pub(super) async fn connect_sending(addr: SocketAddr, first: Vec<u8>) -> io::Result<TcpStream> {
    let socket = socket_for(addr)?;
    set_tcp_option(&socket, libc::TCP_FASTOPEN_NO_COOKIE, 1)?;
    let socket = SockRef::from(&socket).try_clone()?;
    let sent = socket.send_to_with_flags(&first, &addr.into(), libc::MSG_FASTOPEN | libc::MSG_NOSIGNAL)?;
    let mut stream = TcpStream::from_std(socket.into())?;
    stream.writable().await?;
    stream.take_error()?.map_or(Ok(()), Err)?;
    stream.write_all(&first[sent..]).await?;
    Ok(stream)
}

/// A classic BPF program, which drops every SYN whose data doesn't begin with `pass`. It sees a packet from its TCP header on.
/// Accepted sockets inherit it, so it keeps all other packets.
pub(super) fn filter(pass: Pass) -> Vec<SockFilter> {
    let step = |code: u32, operand| SockFilter::new(code as u16, 0, 0, operand);
    let skip_one_if = |test: u32, operand| SockFilter::new((BPF_JMP | test) as u16, 1, 0, operand);
    let keep = || step(BPF_RET, u32::MAX);
    let mut program = vec![
        step(BPF_LD | BPF_B | BPF_ABS, FLAGS_AT),
        skip_one_if(BPF_JSET, SYN),
        keep(),
        // The upper four bits give the header's length, in words of four bytes.
        step(BPF_LD | BPF_B | BPF_ABS, HEADER_LENGTH_AT),
        step(BPF_ALU | BPF_AND, 0xf0),
        step(BPF_ALU | BPF_RSH, 2),
        step(BPF_MISC | BPF_TAX, 0),
    ];
    // A load beyond the packet's end drops it too.
    for (at, word) in (0..).step_by(4).zip(pass.as_chunks().0) {
        program.extend([
            step(BPF_LD | BPF_IND, at),
            skip_one_if(BPF_JEQ, u32::from_be_bytes(*word)),
            step(BPF_RET, 0),
        ]);
    }
    program.push(keep());
    program
}

#[allow(unsafe_code)]
pub(super) fn accept_queue(listener: &TcpListener) -> io::Result<AcceptQueue> {
    // SAFETY: it consists of integers.
    let mut info: libc::tcp_info = unsafe { std::mem::zeroed() };
    let mut bytes = size_of_val(&info) as libc::socklen_t;
    // SAFETY: the socket is open, and the pointer is to a value of the size that is given.
    let outcome = unsafe {
        libc::getsockopt(
            listener.as_raw_fd(),
            libc::IPPROTO_TCP,
            libc::TCP_INFO,
            (&raw mut info).cast(),
            &raw mut bytes,
        )
    };
    // For a listener, Linux puts the queue's figures in these fields.
    let queue = AcceptQueue { len: info.tcpi_unacked as usize, capacity: info.tcpi_sacked as usize };
    if outcome == 0 { Ok(queue) } else { Err(io::Error::last_os_error()) }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use crate::net::{connect, connect_sending, listen};

    #[tokio::test]
    async fn only_a_caller_with_the_pass_gets_into_the_accept_queue_while_that_is_demanded() {
        let mut listener = listen("127.0.0.1:0").await.unwrap();
        let addr = listener.addr();
        listener.admit_only(Some(*b"the password")).unwrap();
        let wrong = ["The password", "the Password", "the passworD", "the"]
            .map(|it| connect_sending(&addr, it.into()));
        let strangers = futures::future::select_all(wrong.into_iter().chain([connect(&addr)]));
        assert!(crate::timeout(Duration::from_millis(200), strangers).await.is_err());
        assert_eq!(listener.accept_queue().unwrap().len, 0);

        let mut caller = connect_sending(&addr, b"the password, and".to_vec()).await.unwrap();
        caller.writer.write_all(b" more").await.unwrap();
        drop(caller);
        assert_eq!(listener.accept_queue().unwrap().len, 1);
        let mut received = String::new();
        listener.accept().await.unwrap().0.reader.read_to_string(&mut received).await.unwrap();
        assert_eq!(received, "the password, and more");

        listener.admit_only(None).unwrap();
        connect(&addr).await.unwrap();
    }
}
