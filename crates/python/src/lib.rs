//! The native half of the Python package. `tallyfs/__init__.py` is what users see, and `docs/guide/python.md` describes it.

#![cfg(feature = "extension")]
#![allow(clippy::disallowed_methods, clippy::disallowed_types)]

mod append;
mod columns;
mod consume;
mod errors;
mod exit;
mod found_file;
mod gaps;
mod interrupts;
mod process;
mod read;
mod receipt;
mod scan;
mod session;
mod writer;

/// It asks for the GIL even where that is optional, because [`process`] relies on it.
#[pyo3::pymodule(gil_used = true)]
mod _native {
    use pyo3::prelude::*;

    #[pymodule_export]
    use crate::append::{Ack, Appender};
    #[pymodule_export]
    use crate::consume::{Batch, Consumer, list_consumers, open_consumer, remove_consumer, seek_consumer};
    #[pymodule_export]
    use crate::exit::{flush_all, skip_flush_at_exit};
    #[pymodule_export]
    use crate::found_file::{
        end_number, find_files, find_moved_file, followed_numbers, is_file, list_departures, number_at_time,
        numbered_splits, removal_of, resolve_time, start_offset,
    };
    #[pymodule_export]
    use crate::read::{Reader, Record};
    #[pymodule_export]
    use crate::session::{Session, dev_cluster};

    #[pymodule_init]
    fn init(module: &Bound<'_, PyModule>) -> PyResult<()> {
        crate::process::track_process_id()?;
        runtime::guard_look_ups_against_forks();
        crate::exit::register(module.py())?;
        let stop_streams = wrap_pyfunction!(crate::scan::stop_streams, module)?;
        module.py().import("atexit")?.call_method1("register", (stop_streams,)).map(drop)
    }
}
