//! Keeping a handshake from aborting a process that is exiting.
//!
//! aws-lc clears its random generators when the process exits, and aborts it if a thread makes its first draw after that. So
//! each thread makes that draw here, and an exit waits for those that are under way.

use std::cell::Cell;
use std::io;
use std::sync::Once;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

/// How many milliseconds an exit waits at most. A forked child may count a draw whose thread it doesn't have.
const WAIT_MILLIS_MAX: u32 = 2000;

static IS_EXITING: AtomicBool = AtomicBool::new(false);
static FIRST_DRAWS_UNDER_WAY: AtomicUsize = AtomicUsize::new(0);

thread_local! {
    static HAS_DRAWN: Cell<bool> = const { Cell::new(false) };
}

/// It must be called before any other thread may begin a handshake.
#[allow(unsafe_code)]
pub fn watch_for_exit() {
    static REGISTERED: Once = Once::new();
    // SAFETY: the handler takes nothing and doesn't unwind. Such handlers run before libraries' destructors.
    REGISTERED.call_once(|| _ = unsafe { libc::atexit(await_first_draws) });
}

#[allow(clippy::disallowed_methods)]
extern "C" fn await_first_draws() {
    IS_EXITING.store(true, SeqCst);
    for _ in (0..WAIT_MILLIS_MAX).take_while(|_| FIRST_DRAWS_UNDER_WAY.load(SeqCst) > 0) {
        std::thread::sleep(Duration::from_millis(1));
    }
}

/// It must come before each step of a handshake, with no `await` between, since a task may change threads.
pub fn prepare_thread() -> io::Result<()> {
    if !HAS_DRAWN.get() {
        FIRST_DRAWS_UNDER_WAY.fetch_add(1, SeqCst);
        HAS_DRAWN.set(!IS_EXITING.load(SeqCst) && aws_lc_rs::rand::fill(&mut [0]).is_ok());
        FIRST_DRAWS_UNDER_WAY.fetch_sub(1, SeqCst);
    }
    if HAS_DRAWN.get() { Ok(()) } else { Err(io::Error::other("this process is exiting")) }
}
