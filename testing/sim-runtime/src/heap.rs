//! An allocator that counts what a simulation holds, for tests of memory.

#![allow(unsafe_code)]

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;

thread_local! {
    /// The bytes that this thread holds, and the most that it has held. A simulation runs on one thread.
    static HELD: Cell<(isize, isize)> = const { Cell::new((0, 0)) };
}

/// A test program names this as its `#[global_allocator]`. It counts all of a simulation's machines together.
pub struct CountingAllocator;

impl CountingAllocator {
    pub fn held_bytes(&self) -> isize {
        HELD.get().0
    }

    /// Runs `work`, and gives the most that was held meanwhile, beyond what was held at its start.
    pub async fn peak_bytes_during<T>(&self, work: impl Future<Output = T>) -> (T, usize) {
        let before = self.held_bytes();
        HELD.set((before, before));
        let output = work.await;
        (output, (HELD.get().1 - before) as usize)
    }
}

fn count(bytes: isize) {
    let (held, most) = HELD.get();
    HELD.set((held + bytes, most.max(held + bytes)));
}

// SAFETY: it passes each call on unchanged.
unsafe impl GlobalAlloc for CountingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        count(layout.size() as isize);
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        count(-(layout.size() as isize));
        unsafe { System.dealloc(pointer, layout) }
    }
}
