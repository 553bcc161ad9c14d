//! Whether the disk is flash. That is judged by timing reads, since virtual disks claim to be rotational whatever is behind them.

use std::time::Duration;

/// A spinning disk seldom reaches a random sector this soon, and flash seldom takes as long.
const SEEK_TIME_MIN: Duration = Duration::from_millis(2);
const SCORE_MAX: i8 = 8;

/// A disk counts as spinning until it has shown otherwise, since that mistake costs less.
#[derive(Default)]
pub struct Medium {
    score: i8,
    is_flash: bool,
    seeks: bool,
}

impl Medium {
    pub const FLASH: Self = Self { score: SCORE_MAX, is_flash: true, seeks: false };

    pub fn is_flash(&self) -> bool {
        self.is_flash
    }

    /// Whether it has shown that it is no flash.
    pub fn seeks(&self) -> bool {
        self.seeks
    }

    pub fn is_certain(&self) -> bool {
        self.score.abs() == SCORE_MAX
    }

    /// A random block has been read twice. If the second read was slow too, then no seek was the cause, and this returns `false`.
    pub fn record(&mut self, first: Duration, second: Duration) -> bool {
        // Where other programs keep flash busy, either read is as likely to be the slow one. So a quick one counts double.
        let vote = if first < SEEK_TIME_MIN { 2 } else { -i8::from(second < SEEK_TIME_MIN) };
        self.score = (self.score + vote).clamp(-SCORE_MAX, SCORE_MAX);
        if self.is_certain() {
            self.is_flash = self.score > 0;
            self.seeks = self.score < 0;
        }
        vote != 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_flash_after(mut medium: Medium, times_ms: &[(u64, u64)]) -> bool {
        for (first, second) in times_ms.repeat(30) {
            medium.record(Duration::from_millis(first), Duration::from_millis(second));
        }
        medium.is_flash()
    }

    #[test]
    fn neither_a_drives_cache_nor_a_busy_neighbour_misleads() {
        assert!(!is_flash_after(Medium::FLASH, &[(0, 0), (8, 0), (5, 0), (12, 0)]));
        assert!(is_flash_after(Medium::default(), &[(9, 0), (0, 9), (9, 9)]));
        assert!(is_flash_after(Medium::FLASH, &[(30, 30)]));
        assert!(!is_flash_after(Medium::default(), &[(8, 8)]));
    }
}
