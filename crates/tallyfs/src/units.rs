//! Sizes, times and addresses, as people type them and read them.

use std::time::{Duration, SystemTime};

use bytesize::ByteSize;
use protocol::{Addr, ChunkSize, Offset};

pub fn bytes(text: &str) -> Result<u64, String> {
    let size = text.parse().or_else(|_| text.parse().map(|size: ByteSize| size.as_u64()));
    size.map_err(|_| "expected a size, such as 4096, 64KiB or 2GB".to_owned())
}

pub fn offset(text: &str) -> Result<Offset, String> {
    bytes(text).map(Offset)
}

pub fn chunk_size(text: &str) -> Result<ChunkSize, String> {
    Ok(ChunkSize::try_from(u32::try_from(bytes(text)?).unwrap_or(u32::MAX))?)
}

/// A bare number is seconds.
pub fn duration(text: &str) -> Result<Duration, String> {
    const CENTURY: Duration = Duration::from_secs(100 * 366 * 24 * 3600);
    let time = match text.parse() {
        Ok(seconds) => Duration::try_from_secs_f64(seconds).ok(),
        Err(_) => humantime::parse_duration(text).ok(),
    };
    time.filter(|time| *time <= CENTURY).ok_or_else(|| "expected a time, such as 500ms, 30s or 2h".to_owned())
}

pub fn addr(text: &str) -> Result<Addr, String> {
    match text.trim().rsplit_once(':') {
        Some((host, port)) if !host.is_empty() && !host.contains('/') && port.parse::<u16>().is_ok() => {
            Ok(text.trim().into())
        }
        _ => Err(format!("expected HOST:PORT, not {text:?}")),
    }
}

/// Separated by commas. There may be none, as in a variable that is set to nothing.
pub fn addrs(text: &str) -> Result<Box<[Addr]>, String> {
    text.split_terminator(',').map(addr).collect()
}

/// A whole number above 0.
pub fn count(text: &str) -> Result<usize, String> {
    text.parse().ok().filter(|count| *count > 0).ok_or_else(|| "expected a whole number above 0".to_owned())
}

/// Any number from 0 up.
pub fn amount(text: &str) -> Result<f64, String> {
    let amount = text.parse().ok().filter(|amount: &f64| amount.is_finite() && *amount >= 0.0);
    amount.ok_or_else(|| "expected a number, 0 or more".to_owned())
}

pub fn show_bytes(bytes: u64) -> String {
    ByteSize(bytes).to_string()
}

pub fn show_count(count: u64) -> String {
    indicatif::HumanCount(count).to_string()
}

pub fn show_time(time: SystemTime) -> String {
    humantime::format_rfc3339_seconds(time).to_string()
}
