//! Times as users write them.

use std::time::SystemTime;

use jiff::Timestamp;
use jiff::civil::DateTime;

use crate::Error;

/// Reads a time for [`Start::Time`](crate::Start::Time) or [`Stop::Time`](crate::Stop::Time). It is one of these:
///
/// - RFC 3339, such as `2027-01-08T09:30:00Z` or `2027-01-08 10:30:00+01:00`.
/// - A date, such as `2027-01-08`, for the start of that day in UTC.
/// - A duration, such as `2h` or `1day 30m`, for that long ago by this machine's clock. `now` is the same as `0s`.
///
/// # Errors
///
/// [`Error::Invalid`] for anything else, including a time of day with no offset from UTC.
pub fn parse_time(text: &str) -> Result<SystemTime, Error> {
    parse(text.trim(), runtime::wall_time()).map_err(|problem| {
        Error::Invalid(format!(
            "{text:?} isn't a time{problem}; write it like 2027-01-08T09:30:00Z, or 2027-01-08 for the start of that day \
             in UTC, or 2h for two hours ago"
        ))
    })
}

fn parse(text: &str, now: SystemTime) -> Result<SystemTime, &'static str> {
    if let Ok(time) = text.parse::<Timestamp>().or_else(|_| format!("{text}T00:00:00Z").parse()) {
        return Ok(time.into());
    }
    if text.parse::<DateTime>().is_ok() {
        return Err(", since it doesn't end with Z or an offset such as +01:00");
    }
    if text.parse::<f64>().is_ok() {
        return Err(", since it has no unit");
    }
    let ago = humantime::parse_duration(if text == "now" { "0s" } else { text }).map_err(|_| "")?;
    Ok(now.checked_sub(ago).unwrap_or(SystemTime::UNIX_EPOCH))
}

#[test]
fn a_time_is_rfc_3339_or_a_date_or_an_age_and_nothing_is_guessed() {
    let at = |seconds| SystemTime::UNIX_EPOCH + std::time::Duration::from_secs_f64(seconds);
    for (text, seconds) in [
        ("1970-01-02T00:00:01Z", 86_401.0),
        ("1970-01-02 01:00:01.5+01:00", 86_401.5),
        ("1970-01-03", 172_800.0),
        ("2h", 992_800.0),
        ("1day 30m", 911_800.0),
        ("now", 1e6),
    ] {
        assert_eq!(parse(text, at(1e6)), Ok(at(seconds)), "{text}");
    }
    for text in ["", "0", "1700000000", "yesterday", "1970-02-30", "1970-01-02T00:00:01", "01/02/1970", "-2h"]
    {
        assert!(parse(text, at(1e6)).is_err(), "{text}");
    }
}
