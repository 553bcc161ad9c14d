//! Noticing that most of the cluster is starting again, as after a power cut.
//!
//! While servers come back one by one, nearly every chunk is down to its last copy for a while. Copying those would keep the
//! disks busy long after the last server had returned.

use std::time::Duration;

use runtime::Instant;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Boot {
    #[default]
    Running,
    /// Most servers are down, and none is coming back.
    Down { up_count: usize },
    /// Servers are coming back. The count is the highest so far, so one that flaps doesn't prolong this.
    Booting { up_count: usize, rose_at: Instant },
}

impl Boot {
    /// A boot is over once no further server has come back for the `patience`.
    pub fn next(self, up_count: usize, server_count: usize, patience: Duration, now: Instant) -> Self {
        match self {
            _ if up_count == server_count => Self::Running,
            Self::Down { up_count: before } | Self::Booting { up_count: before, .. } if up_count > before => {
                Self::Booting { up_count, rose_at: now }
            }
            Self::Booting { rose_at, .. } if now < rose_at + patience => self,
            _ if 2 * up_count < server_count => Self::Down { up_count },
            _ => Self::Running,
        }
    }

    pub fn is_under_way(self) -> bool {
        matches!(self, Self::Booting { .. })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Marks the seconds in which a cluster of ten counts as booting, with a patience of three.
    fn trace(up_counts: &[usize]) -> String {
        let mut boot = Boot::default();
        let step = |(second, up_count): (u64, &usize)| {
            boot =
                boot.next(*up_count, 10, Duration::from_secs(3), Instant::BOOT + Duration::from_secs(second));
            if boot.is_under_way() { 'b' } else { '.' }
        };
        (0..).zip(up_counts).map(step).collect()
    }

    #[test]
    fn a_boot_lasts_only_while_more_servers_come_back_after_most_were_down() {
        assert_eq!(trace(&[10, 0, 1, 1, 6, 6, 9, 10, 8]), "..bbbbb..");
        assert_eq!(trace(&[10, 0, 8, 7, 8, 7, 8]), "..bbb..");
        assert_eq!(trace(&[10, 4, 3, 3]), "....");
        assert_eq!(trace(&[10, 6, 7, 8]), "....");
    }
}
