//! Naming the ranges that a read with `allow_gaps` passes.

use std::io::{self, Write};
use std::sync::{Arc, Mutex};

use client::OnGap;
use pyo3::prelude::*;

use crate::process::lock;
use crate::read::logger;

/// The gaps that have yet to be logged. The thread that finds one may not take the GIL.
#[derive(Clone, Default)]
pub struct PassedGaps(Arc<Mutex<Vec<String>>>);

impl PassedGaps {
    pub fn on_gap(&self) -> OnGap {
        let gaps = self.clone();
        OnGap::new(move |gap| lock(&gaps.0).push(gap.to_string()))
    }

    /// Gives them all as one warning.
    pub fn take(&self) -> Option<String> {
        Some(std::mem::take(&mut *lock(&self.0))).filter(|gaps| !gaps.is_empty()).map(|gaps| gaps.join("; "))
    }

    pub fn log(&self, py: Python<'_>) -> PyResult<()> {
        self.take().map_or(Ok(()), |warning| logger(py)?.call_method1("warning", ("%s", warning)).map(drop))
    }
}

/// For a scan, which an engine reads without Python.
pub fn print_gaps() -> OnGap {
    OnGap::new(|gap| _ = writeln!(io::stderr(), "tallyfs: {gap}"))
}
