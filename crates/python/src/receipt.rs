//! Finding out whether a call's result has reached the Python code that made the call.
//!
//! CPython runs signal handlers just after a native call returns. If one raises, the result is dropped, and to the program it
//! is the call that raised. So a call whose effect must go with its result keeps that effect provisional, and gives the result
//! a [`Receipt`]. Only the main thread runs handlers, so only it needs any of this.

#![allow(unsafe_code)]

use std::cell::{Cell, RefCell};
use std::ffi::{c_int, c_void};
use std::ptr::null_mut;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use pyo3::exceptions::PyKeyboardInterrupt;
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use pyo3::types::PyTuple;
use pyo3::{ffi, intern};

use crate::interrupts::is_main_thread;

thread_local! {
    /// Results that may not have arrived yet. There are several only if a handler or a debugger makes calls of its own.
    static AWAITED: RefCell<Vec<Awaited>> = const { RefCell::new(Vec::new()) };
    static RECEIPT_COUNT: Cell<u64> = const { Cell::new(0) };
    static IS_CHECK_SCHEDULED: Cell<bool> = const { Cell::new(false) };
}

/// The address of the code of the last signal handler that was seen to delay a result.
static DELAYING_HANDLER: AtomicUsize = AtomicUsize::new(0);

struct Awaited {
    receipt: Receipt,
    site: CallSite,
    confirm: Box<dyn FnOnce()>,
}

/// One instruction of a running frame. The frame is known only by its address, so that its variables aren't kept alive.
#[derive(Clone, Copy, PartialEq)]
struct Instruction {
    frame: usize,
    index: i64,
}

impl Instruction {
    fn of(frame: &Bound<'_, PyAny>) -> PyResult<Self> {
        let index = frame.getattr(intern!(frame.py(), "f_lasti"))?.extract()?;
        Ok(Self { frame: frame.as_ptr().addr(), index })
    }
}

/// Where the main thread has made a call from.
#[derive(Clone, Copy)]
pub struct CallSite {
    instruction: Instruction,
    /// The address of the code of the profile function, if one is set and is written in Python.
    profiler: Option<usize>,
    /// The same for a [hook](Self::is_hook) that was running when the arrival was checked. It may have returned unseen since.
    hook: Option<usize>,
}

/// Names one result on its way to its caller.
#[derive(Clone, Copy, PartialEq)]
pub struct Receipt(u64);

impl CallSite {
    /// Begins a call, which shows that its caller has any earlier result. `None` if no handler can interrupt its return.
    pub fn enter(py: Python<'_>) -> PyResult<Option<Self>> {
        let Some(frame) = is_main_thread(py)?.then(|| running_frame(py)).flatten() else { return Ok(None) };
        confirm_arrivals(py);
        Ok(Some(Self { instruction: Instruction::of(&frame)?, profiler: profiler(py)?, hook: None }))
    }

    /// Ends the call. `confirm` runs once its result is known to have arrived, or is dropped for any reason but an interrupt.
    pub fn leave(self, _: Python<'_>, confirm: impl FnOnce() + 'static) -> Receipt {
        let receipt = Receipt(RECEIPT_COUNT.replace(RECEIPT_COUNT.get() + 1));
        AWAITED.with_borrow_mut(|all| all.push(Awaited { receipt, site: self, confirm: Box::new(confirm) }));
        if !IS_CHECK_SCHEDULED.get() {
            // SAFETY: the function ignores its argument.
            IS_CHECK_SCHEDULED.set(unsafe { ffi::Py_AddPendingCall(Some(check_arrivals), null_mut()) } == 0);
        }
        receipt
    }

    /// Whether a hook is delaying the call's result, and so may yet raise in its place. Any thread may ask: the main thread
    /// gives up the GIL only after it has looked for signals, so without a hook on its stack the result has been taken.
    pub fn is_delayed(&self, py: Python<'_>) -> bool {
        let hook = Some(DELAYING_HANDLER.load(SeqCst));
        Self { hook, ..*self }.running_hook(py).is_ok_and(|hook| hook.is_some())
    }

    /// The code of the hook that is running inside the instruction that made the call. Any other code that runs there, such as
    /// the source of a `map`, shows that the result has been taken.
    fn running_hook(&self, py: Python<'_>) -> PyResult<Option<usize>> {
        let Some(mut frame) = main_thread_frame(py)? else { return Ok(None) };
        while !frame.is_none() && frame.as_ptr().addr() != self.instruction.frame {
            let caller = frame.getattr(intern!(py, "f_back"))?;
            if caller.as_ptr().addr() == self.instruction.frame
                && Instruction::of(&caller)? == self.instruction
                && self.is_hook(&frame)?
            {
                return code_of(&frame).map(Some);
            }
            frame = caller;
        }
        Ok(None)
    }

    /// A hook is a signal's handler, or a trace or profile function. Python gives each the frame that it interrupts.
    fn is_hook(&self, frame: &Bound<'_, PyAny>) -> PyResult<bool> {
        const GENERATOR_FLAG: u32 = 0x20;
        let py = frame.py();
        let flags: u32 = frame.getattr(intern!(py, "f_code"))?.getattr(intern!(py, "co_flags"))?.extract()?;
        if flags & GENERATOR_FLAG != 0 {
            return Ok(false);
        }
        let is_caller = |value: Bound<'_, PyAny>| value.as_ptr().addr() == self.instruction.frame;
        for value in
            frame.getattr(intern!(py, "f_locals"))?.call_method0(intern!(py, "values"))?.try_iter()?
        {
            let value = value?;
            // A function that takes `*args` has it among the last three of those.
            if value.cast::<PyTuple>().is_ok_and(|it| it.iter().rev().take(3).any(is_caller))
                || is_caller(value)
            {
                return Ok(true);
            }
        }
        Ok(self.hook == Some(code_of(frame)?))
    }

    /// Whether `error` is known to have taken the place of the call's result. In any doubt, the result has arrived.
    ///
    /// A call instruction that fails by itself, as `list(map(append, source))` does if the source raises, drops what it has
    /// gathered before the traceback gains that instruction. So a result that outlasts this is that of a call that succeeded.
    /// That isn't so for other instructions: `[*map(append, source)]` leaves its unfinished list on the stack.
    fn is_interrupted_by(&self, py: Python<'_>, error: &PyErr) -> PyResult<bool> {
        let (Some(frame), Some(traceback)) = (running_frame(py), error.traceback(py)) else {
            return Ok(false);
        };
        if Instruction::of(&frame)? != self.instruction || !is_call(&frame, self.instruction.index)? {
            return Ok(false);
        }
        let raised_in = traceback.getattr("tb_frame")?;
        if raised_in.is(&frame) {
            // After a hook has returned, the instruction may have run again and failed by itself.
            let inner = traceback.getattr("tb_next")?;
            let is_interrupt = match self.hook {
                None => true,
                Some(_) if inner.is_none() => error.is_instance_of::<PyKeyboardInterrupt>(py),
                Some(_) => self.is_hook(&inner.getattr("tb_frame")?)?,
            };
            return Ok(is_interrupt && traceback.getattr("tb_lasti")?.eq(self.instruction.index)?);
        }
        // A handler may also raise inside a profile function, while that is being told of the call's return.
        Ok(self.profiler == Some(code_of(&raised_in)?) && raised_in.getattr("f_back")?.is(&frame))
    }
}

impl Receipt {
    /// Whether the result is known to have arrived. Only the main thread, which alone has made receipts, can know that.
    pub fn has_arrived(self) -> bool {
        self.0 < RECEIPT_COUNT.get() && AWAITED.with_borrow(|all| all.iter().all(|it| it.receipt != self))
    }

    /// To be asked as the result is dropped: whether it never arrived, so that the call's effect must be undone.
    pub fn was_interrupted(self) -> bool {
        let take =
            |all: &RefCell<Vec<Awaited>>| all.borrow_mut().extract_if(.., |it| it.receipt == self).next();
        let Ok(Some(Awaited { site, confirm, .. })) = AWAITED.try_with(take) else { return false };
        let judge = |py: Python<'_>| {
            let error = PyErr::take(py)?;
            let is_interrupted = site.is_interrupted_by(py, &error).ok();
            error.restore(py);
            is_interrupted
        };
        let was_interrupted = Python::try_attach(judge).flatten().unwrap_or(false);
        if !was_interrupted {
            confirm();
        }
        was_interrupted
    }
}

fn confirm_arrivals(py: Python<'_>) {
    // Looking at frames can run a garbage collection, and so any Python code. The list isn't borrowed meanwhile.
    while let Some((receipt, site)) = AWAITED.with_borrow(|all| all.last().map(|it| (it.receipt, it.site))) {
        let hook = site.running_hook(py).ok().flatten();
        let Some(mut last) = AWAITED.with_borrow_mut(|all| all.pop_if(|it| it.receipt == receipt)) else {
            return;
        };
        if let Some(code) = hook {
            if hook != site.profiler {
                DELAYING_HANDLER.store(code, SeqCst);
            }
            last.site.hook = hook;
            return AWAITED.with_borrow_mut(|all| all.push(last));
        }
        (last.confirm)();
    }
}

/// Python calls this on the main thread, just after it has next looked for signals and no handler has raised.
extern "C" fn check_arrivals(_: *mut c_void) -> c_int {
    IS_CHECK_SCHEDULED.set(false);
    Python::try_attach(confirm_arrivals);
    0
}

fn code_of(frame: &Bound<'_, PyAny>) -> PyResult<usize> {
    Ok(frame.getattr(intern!(frame.py(), "f_code"))?.as_ptr().addr())
}

fn is_call(frame: &Bound<'_, PyAny>, index: i64) -> PyResult<bool> {
    let opcode = frame.getattr("f_code")?.getattr("co_code")?.get_item(index)?;
    frame.py().import("tallyfs._interrupts")?.getattr("CALL_OPCODES")?.contains(opcode)
}

fn profiler(py: Python<'_>) -> PyResult<Option<usize>> {
    static GET_PROFILE: PyOnceLock<Py<PyAny>> = PyOnceLock::new();
    let function = GET_PROFILE.import(py, "sys", "getprofile")?.call0()?;
    if function.is_none() {
        return Ok(None);
    }
    Ok(function.getattr_opt(intern!(py, "__code__"))?.map(|code| code.as_ptr().addr()))
}

fn running_frame(py: Python<'_>) -> Option<Bound<'_, PyAny>> {
    // SAFETY: this thread holds the GIL, and the result is a borrowed reference or null.
    unsafe { Bound::from_borrowed_ptr_or_opt(py, ffi::PyEval_GetFrame().cast()) }
}

fn main_thread_frame(py: Python<'_>) -> PyResult<Option<Bound<'_, PyAny>>> {
    if is_main_thread(py)? {
        return Ok(running_frame(py));
    }
    let frame = py.import("tallyfs._interrupts")?.call_method0("main_thread_frame")?;
    Ok(Some(frame).filter(|frame| !frame.is_none()))
}
