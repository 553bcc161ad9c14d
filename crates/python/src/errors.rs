//! The client's errors, as the exceptions of `tallyfs/errors.py`.

use std::time::Duration;

use client::{AppendError, Error, ErrorKind};
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;

mod class {
    pyo3::import_exception!(tallyfs.errors, Error);
    pyo3::import_exception!(tallyfs.errors, Invalid);
    pyo3::import_exception!(tallyfs.errors, AmbiguousOffset);
    pyo3::import_exception!(tallyfs.errors, NotFound);
    pyo3::import_exception!(tallyfs.errors, Exists);
    pyo3::import_exception!(tallyfs.errors, Fenced);
    pyo3::import_exception!(tallyfs.errors, ClaimLapsed);
    pyo3::import_exception!(tallyfs.errors, Denied);
    pyo3::import_exception!(tallyfs.errors, Trimmed);
    pyo3::import_exception!(tallyfs.errors, Missed);
    pyo3::import_exception!(tallyfs.errors, Lost);
    pyo3::import_exception!(tallyfs.errors, Unhealthy);
    pyo3::import_exception!(tallyfs.errors, Unreachable);
    pyo3::import_exception!(tallyfs.errors, Unknown);
    pyo3::import_exception!(tallyfs.errors, Refused);
    pyo3::import_exception!(tallyfs.errors, AppenderFailed);
}

pub fn raise(error: Error) -> PyErr {
    let message = error.to_string();
    match error.cause() {
        Error::BadPath(_) | Error::EmptyRecord | Error::RecordTooLarge { .. } | Error::Invalid(_) => {
            class::Invalid::new_err(message)
        }
        Error::AmbiguousOffset { .. } | Error::AmbiguousLast => class::AmbiguousOffset::new_err(message),
        Error::NotFound(_)
        | Error::Removed
        | Error::RemovedMidway
        | Error::Replaced(_)
        | Error::ForgottenMoves => class::NotFound::new_err(message),
        Error::AppenderFailed(_) => class::AppenderFailed::new_err(message),
        Error::NoConsumer { .. } => class::NotFound::new_err(message),
        Error::Fenced => class::Fenced::new_err(message),
        Error::ClaimLapsed => class::ClaimLapsed::new_err(message),
        Error::Overtaken { .. } => class::Trimmed::new_err(message),
        Error::ConsumerGap { .. } => class::Lost::new_err(message),
        Error::Exists(_) => class::Exists::new_err(message),
        Error::Unauthenticated(_) | Error::Forbidden(_) => class::Denied::new_err(message),
        Error::Trimmed { .. } | Error::NumberTrimmed { .. } | Error::WindowTrimmed => {
            class::Trimmed::new_err(message)
        }
        Error::Missed { .. } => class::Missed::new_err(message),
        Error::Lost { .. } | Error::Leapt { .. } => class::Lost::new_err(message),
        _ => match error.kind() {
            ErrorKind::Unhealthy => class::Unhealthy::new_err(message),
            ErrorKind::Unreachable => class::Unreachable::new_err(message),
            ErrorKind::Unknown => class::Unknown::new_err(message),
            ErrorKind::Failed => class::Error::new_err(message),
        },
    }
}

pub fn raise_outcome(error: AppendError) -> PyErr {
    match error {
        AppendError::Refused(_) => class::Refused::new_err(error.to_string()),
        AppendError::Unknown(_) => class::Unknown::new_err(error.to_string()),
    }
}

/// Converts a timeout from Python's seconds. Infinity is allowed, and is cut to a century.
pub fn seconds(seconds: f64) -> PyResult<Duration> {
    const CENTURY: f64 = 100.0 * 366.0 * 24.0 * 3600.0;
    Duration::try_from_secs_f64(seconds.clamp(0.0, CENTURY))
        .map_err(|_| PyValueError::new_err("a timeout is a number of seconds"))
}
