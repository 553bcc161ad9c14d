//! One of the values of `--rate`.

use std::fmt;
use std::time::Duration;

use crate::units;

#[derive(Clone, Copy)]
pub struct Rate {
    /// Zero asks for a closed loop.
    pub mb_s: f64,
    /// A step with a length of its own is never repeated, so a ladder of them takes a known time.
    pub length: Option<Duration>,
}

impl Rate {
    pub fn parse(text: &str) -> Result<Self, String> {
        let Some((mb_s, seconds)) = text.split_once(':') else {
            return Ok(Self { mb_s: units::amount(text)?, length: None });
        };
        let length = units::seconds(seconds)?;
        if length.is_zero() {
            return Err("the seconds after the colon must be above 0".to_owned());
        }
        Ok(Self { mb_s: units::amount(mb_s)?, length: Some(length) })
    }
}

impl fmt::Display for Rate {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}", self.mb_s)?;
        self.length.map_or(Ok(()), |length| write!(f, ":{}", length.as_secs_f64()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_rate_may_have_a_length_of_its_own() {
        assert_eq!(Rate::parse("160:60").unwrap().length, Some(Duration::from_secs(60)));
        for text in ["0", "2.5", "160:60", "20:0.5"] {
            assert_eq!(Rate::parse(text).unwrap().to_string(), text);
        }
        for text in ["", ":5", "5:", "5:0", "5:-1", "5:1:1"] {
            assert!(Rate::parse(text).is_err(), "{text}");
        }
    }
}
