//! What those who wait for the state have yet to be told.

use std::mem;

use super::{Appended, State};

impl<W> State<W> {
    pub fn note_news(&mut self) {
        self.has_news = true;
    }

    pub fn take_news(&mut self) -> bool {
        mem::take(&mut self.has_news)
    }

    pub fn has_outcomes(&self) -> bool {
        !self.appended.is_empty()
    }

    pub fn take_outcomes(&mut self) -> Vec<Appended> {
        mem::take(&mut self.appended)
    }
}
