//! Seeing Ctrl-C from a thread that may not take the GIL. A native handler counts each `SIGINT`, and passes it on to the
//! handler that was there before, which is usually Python's.

#![allow(unsafe_code)]

use std::cell::Cell;
use std::ffi::{c_int, c_void};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::Duration;
use std::{mem, ptr};

use pyo3::prelude::*;

use crate::process::process_id;

type Handler = extern "C" fn(c_int, *mut libc::siginfo_t, *mut c_void);

/// Each of these only ever passes signals on to one other handler. Libraries such as Polars chain theirs to ours, so a single
/// handler that was put in front of them again would call itself for ever.
static HANDLERS: [Handler; 4] = [count::<0>, count::<1>, count::<2>, count::<3>];
static REPLACED: [OnceLock<libc::sigaction>; 4] = [const { OnceLock::new() }; 4];
static INTERRUPT_COUNT: AtomicUsize = AtomicUsize::new(0);

extern "C" fn count<const INDEX: usize>(signal: c_int, info: *mut libc::siginfo_t, context: *mut c_void) {
    INTERRUPT_COUNT.fetch_add(1, SeqCst);
    let Some(&libc::sigaction { sa_sigaction: address, sa_flags, .. }) = REPLACED[INDEX].get() else {
        return;
    };
    // SAFETY: the address was installed as this signal's handler, and its flags say which of the two types it has.
    unsafe {
        if sa_flags & libc::SA_SIGINFO == 0 {
            mem::transmute::<usize, extern "C" fn(c_int)>(address)(signal);
        } else {
            mem::transmute::<usize, Handler>(address)(signal, info, context);
        }
    }
}

/// Puts a counting handler in front of the present one. It is done for each scan, since `signal.signal` removes it.
fn count_interrupts(_: Python<'_>) {
    // SAFETY: all zeros is a valid `sigaction`, and the call only fills it in.
    let present = unsafe {
        let mut present: libc::sigaction = mem::zeroed();
        libc::sigaction(libc::SIGINT, ptr::null(), &mut present);
        present
    };
    let ours = HANDLERS.map(|handler| handler as usize);
    if ours.contains(&present.sa_sigaction) || [libc::SIG_DFL, libc::SIG_IGN].contains(&present.sa_sigaction)
    {
        return;
    }
    let leads_there = |replaced: &OnceLock<libc::sigaction>| {
        replaced.get_or_init(|| present).sa_sigaction == present.sa_sigaction
    };
    if let Some(index) = REPLACED.iter().position(leads_there) {
        let action = libc::sigaction {
            sa_sigaction: ours[index],
            sa_flags: present.sa_flags | libc::SA_SIGINFO,
            ..present
        };
        // SAFETY: the handler has the type that the flag asks for, and uses only atomics.
        unsafe { libc::sigaction(libc::SIGINT, &action, ptr::null_mut()) };
    }
}

/// Whether Ctrl-C has been pressed since this was made.
pub struct InterruptWatch {
    earlier_count: usize,
    /// How long an engine's thread goes on waiting for a batch once it has seen Ctrl-C.
    pub delay: Duration,
}

impl InterruptWatch {
    /// `None` if Ctrl-C is to end no scan.
    pub fn start(py: Python<'_>) -> PyResult<Option<Self>> {
        let seconds: Option<f64> = py.import("tallyfs._interrupts")?.call_method0("delay")?.extract()?;
        let Some(delay) = seconds.map(Duration::from_secs_f64) else { return Ok(None) };
        count_interrupts(py);
        Ok(Some(Self { earlier_count: INTERRUPT_COUNT.load(SeqCst), delay }))
    }

    pub fn is_interrupted(&self) -> bool {
        INTERRUPT_COUNT.load(SeqCst) != self.earlier_count
    }
}

/// Whether this is the thread that runs signal handlers.
pub fn is_main_thread(py: Python<'_>) -> PyResult<bool> {
    // It is known for one process, since the thread that forks becomes its child's main thread.
    thread_local!(static KNOWN: Cell<Option<(u32, bool)>> = const { Cell::new(None) });
    let pid = process_id();
    if let Some((_, is_main)) = KNOWN.get().filter(|(known_in, _)| *known_in == pid) {
        return Ok(is_main);
    }
    let is_main = py.import("tallyfs._interrupts")?.call_method0("is_main_thread")?.extract()?;
    KNOWN.set(Some((pid, is_main)));
    Ok(is_main)
}

/// Has a signal handler's exception come out of the engine's call, and gives its text for the stream.
pub fn raise_at_call(py: Python<'_>, error: PyErr) -> String {
    let text = error.to_string();
    _ = py.import("tallyfs._interrupts").and_then(|it| it.call_method1("raise_at_call", (error,)));
    text
}
