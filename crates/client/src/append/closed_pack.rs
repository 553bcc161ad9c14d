//! A pack that takes no more records, and that any thread may compress.

use parking_lot::Mutex;

use super::framing::{Frame, OpenFrame};

pub struct ClosedPack(Mutex<Stages>);

struct Stages {
    unfinished: Option<OpenFrame>,
    finished: Option<Frame>,
}

impl ClosedPack {
    pub fn new(frame: OpenFrame) -> Self {
        Self(Mutex::new(Stages { unfinished: Some(frame), finished: None }))
    }

    /// Compresses it, unless another thread has.
    pub fn finish(&self) {
        self.0.lock().finish();
    }

    pub fn is_finished(&self) -> bool {
        self.0.try_lock().is_some_and(|stages| stages.finished.is_some())
    }

    /// Compresses it, or waits for the thread that is doing so. It must be called only once.
    pub fn take_frame(&self) -> Frame {
        let mut stages = self.0.lock();
        stages.finish();
        stages.finished.take().expect("a pack is sent once")
    }
}

impl Stages {
    fn finish(&mut self) {
        if let Some(frame) = self.unfinished.take() {
            self.finished = Some(frame.finish());
        }
    }
}
