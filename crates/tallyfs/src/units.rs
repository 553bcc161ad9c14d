//! Sizes, times and addresses, as people type them and read them.

use std::time::{Duration, SystemTime};

use bytesize::ByteSize;
use protocol::{Addr, ChunkSize, Offset};

const CENTURY: Duration = Duration::from_secs(100 * 366 * 24 * 3600);
/// The first time that RFC 3339 can't express, since the Unix epoch.
const YEAR_10000: Duration = Duration::from_secs(253_402_300_800);

pub fn bytes(text: &str) -> Result<u64, String> {
    let size = text.parse().or_else(|_| text.parse().map(|size: ByteSize| size.as_u64()));
    size.map_err(|_| "expected a size, such as 4096, 64KiB or 2GB".to_owned())
}

/// For a size where 7, meant as gigabytes and read as bytes, would drop a file's records or stop repair.
pub fn bytes_with_unit(text: &str) -> Result<u64, String> {
    let size = bytes(text).ok().filter(|_| has_unit(text));
    size.ok_or_else(|| "expected a size with its unit, such as 500MB, 64GiB or 2TB".to_owned())
}

pub fn offset(text: &str) -> Result<Offset, String> {
    bytes(text).map(Offset)
}

pub fn chunk_size(text: &str) -> Result<ChunkSize, String> {
    Ok(ChunkSize::try_from(u32::try_from(bytes(text)?).unwrap_or(u32::MAX))?)
}

/// A bare number is refused, even 0: one person's 7 is days, another's is seconds, and 0 often means "for ever".
pub fn duration(text: &str) -> Result<Duration, String> {
    let time = humantime::parse_duration(text).ok().filter(|time| has_unit(text) && *time <= CENTURY);
    time.ok_or_else(|| "expected a time with its unit, such as 500ms, 30s, 2h or 7d".to_owned())
}

/// For a failure detector, which divides its timeout into ticks, and multiplies it.
pub fn timeout(text: &str) -> Result<Duration, String> {
    let range = Duration::from_millis(50)..=Duration::from_secs(3600);
    duration(text).and_then(|time| match range.contains(&time) {
        true => Ok(time),
        false => Err("expected a time from 50ms to 1h".to_owned()),
    })
}

/// For the load options of `bench`, which are in seconds so that one command line drives other systems too.
pub fn seconds(text: &str) -> Result<Duration, String> {
    duration(&if has_unit(text) { text.to_owned() } else { format!("{text}s") })
}

fn has_unit(text: &str) -> bool {
    text.trim_end().ends_with(char::is_alphabetic)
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
    if time >= SystemTime::UNIX_EPOCH + YEAR_10000 {
        return "after the year 9999".to_owned();
    }
    humantime::format_rfc3339_seconds(time.max(SystemTime::UNIX_EPOCH)).to_string()
}

pub fn record_number(text: &str) -> Result<protocol::RecordNumber, String> {
    text.parse()
        .map(protocol::RecordNumber)
        .map_err(|_| "expected a record's number, such as 0 or 1500".to_owned())
}

#[test]
fn any_time_that_a_coordinator_gives_can_be_shown() {
    let show = |since_epoch| show_time(SystemTime::UNIX_EPOCH + since_epoch);
    assert_eq!(show(YEAR_10000 - Duration::from_nanos(1)), "9999-12-31T23:59:59Z");
    assert_eq!([YEAR_10000, Duration::from_secs(1 << 62)].map(show), ["after the year 9999"; 2]);
}
