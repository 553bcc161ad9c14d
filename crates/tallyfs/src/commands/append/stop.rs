//! Knowing for certain whether Ctrl-C or SIGTERM has come.
//!
//! Ctrl-C also kills the program that writes the input, often within a line. The end of the input can be seen before any handler
//! has run, and that line would then pass for a whole one.

use std::io;
use std::mem::MaybeUninit;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, mpsc};

use rustix::process::{Pid, setpgid};
use signal_hook::consts::{SIGINT, SIGTERM};

pub const SIGNALS: [i32; 2] = [SIGINT, SIGTERM];

/// The signal that has asked the command to stop.
#[derive(Clone)]
pub struct StopSignal {
    signal: Arc<AtomicUsize>,
    /// The only thread that takes these signals answers each of these.
    pings: mpsc::Sender<mpsc::Sender<()>>,
}

impl StopSignal {
    /// Call it before any other thread is started. The signals still end the process until they are [caught](Self::catch).
    pub fn start() -> io::Result<Self> {
        let (pings, received) = mpsc::channel::<mpsc::Sender<()>>();
        std::thread::Builder::new().spawn(move || {
            received.into_iter().for_each(|answer| _ = answer.send(()));
            loop {
                std::thread::park();
            }
        })?;
        block_in_this_and_later_threads();
        Ok(Self { signal: Arc::default(), pings })
    }

    pub fn catch(&self) -> io::Result<()> {
        let register =
            |signal| signal_hook::flag::register_usize(signal, self.signal.clone(), signal as usize);
        SIGNALS.into_iter().try_for_each(|signal| register(signal).map(drop))
    }

    pub fn get(&self) -> Option<i32> {
        Some(self.signal.load(SeqCst) as i32).filter(|signal| *signal != 0)
    }

    /// Like [`get`](Self::get), but it misses no signal that has reached this process, or any other of its group.
    pub fn settle(&self) -> Option<i32> {
        // Linux signals a group's processes one by one, under a lock that this call waits for. It names no process, and fails.
        _ = setpgid(Pid::from_raw(i32::MAX), None);
        // A thread runs the handlers of its pending signals before any more of its own code.
        let (answer, answered) = mpsc::channel();
        self.pings.send(answer).expect("that thread never ends");
        answered.recv().expect("that thread never ends");
        self.get()
    }
}

#[allow(unsafe_code)]
fn block_in_this_and_later_threads() {
    let mut set = MaybeUninit::uninit();
    // SAFETY: `sigemptyset` initialises the set. With valid signals, none of these calls can fail.
    unsafe {
        libc::sigemptyset(set.as_mut_ptr());
        for signal in SIGNALS {
            libc::sigaddset(set.as_mut_ptr(), signal);
        }
        libc::pthread_sigmask(libc::SIG_BLOCK, set.as_ptr(), std::ptr::null_mut());
    }
}
