//! How large records are.

use std::ops::RangeInclusive;
use std::str::FromStr;

use rand::RngExt;
use rand_distr::StandardNormal;
use serde::{Deserialize, Serialize};

use crate::Rng;
use crate::payloads::{MAX_PAYLOAD_BYTES, MIN_PAYLOAD_BYTES};

const KIB: f64 = 1024.0;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct BadSizes(&'static str);

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "dist", rename_all = "lowercase", deny_unknown_fields)]
pub enum Distribution {
    Lognormal { median_kib: f64, sigma: f64 },
    Uniform { min_kib: f64, max_kib: f64 },
    Loguniform { min_kib: f64, max_kib: f64 },
    Fixed { kib: f64 },
}

impl Distribution {
    fn is_sound(self) -> bool {
        let positive = |value: f64| value > 0.0 && value.is_finite();
        match self {
            Self::Lognormal { median_kib, sigma } => {
                positive(median_kib) && (sigma == 0.0 || positive(sigma))
            }
            Self::Uniform { min_kib, max_kib } | Self::Loguniform { min_kib, max_kib } => {
                positive(min_kib) && positive(max_kib) && min_kib <= max_kib
            }
            Self::Fixed { kib } => positive(kib),
        }
    }

    fn least_kib(self) -> Option<f64> {
        match self {
            Self::Lognormal { .. } => None,
            Self::Uniform { min_kib, .. } | Self::Loguniform { min_kib, .. } => Some(min_kib),
            Self::Fixed { kib } => Some(kib),
        }
    }

    fn draw_kib(self, rng: &mut Rng) -> f64 {
        match self {
            Self::Lognormal { median_kib, sigma } => {
                median_kib * (sigma * rng.sample::<f64, _>(StandardNormal)).exp()
            }
            Self::Uniform { min_kib, max_kib } => min_kib + (max_kib - min_kib) * rng.random::<f64>(),
            Self::Loguniform { min_kib, max_kib } => min_kib * (max_kib / min_kib).powf(rng.random()),
            Self::Fixed { kib } => kib,
        }
    }
}

/// One part of a mixture, and its share of the records.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Weighted {
    pub w: f64,
    #[serde(flatten)]
    pub distribution: Distribution,
}

/// A mixture of distributions. One from a scenario is clamped to 1–256 KiB, unless it names a smaller size.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "Vec<Weighted>", into = "Vec<Weighted>")]
pub struct Sizes {
    parts: Vec<Weighted>,
    clamp: RangeInclusive<usize>,
}

impl Sizes {
    pub fn draw(&self, rng: &mut Rng) -> usize {
        let mut mark = rng.random::<f64>() * self.parts.iter().map(|part| part.w).sum::<f64>();
        let part = self.parts.iter().find(|part| {
            mark -= part.w;
            mark < 0.0
        });
        let kib = part.unwrap_or(&self.parts[0]).distribution.draw_kib(rng);
        ((kib * KIB).round() as usize).clamp(*self.clamp.start(), *self.clamp.end())
    }

    /// Found by a million draws, since clamping spoils the formulas. That takes a moment, so keep the answer.
    pub fn mean_bytes(&self) -> f64 {
        const DRAWS: usize = 1_000_000;
        let mut rng = crate::rng(0, &[]);
        (0..DRAWS).map(|_| self.draw(&mut rng)).sum::<usize>() as f64 / DRAWS as f64
    }
}

impl TryFrom<Vec<Weighted>> for Sizes {
    type Error = BadSizes;

    fn try_from(parts: Vec<Weighted>) -> Result<Self, BadSizes> {
        if !parts.iter().all(|part| part.w >= 0.0 && part.w.is_finite()) || parts.iter().all(|p| p.w == 0.0) {
            return Err(BadSizes("sizes need a weight above 0, and none below"));
        }
        if !parts.iter().all(|part| part.distribution.is_sound()) {
            return Err(BadSizes("sizes must be above 0, and a minimum no more than its maximum"));
        }
        let least_kib = parts.iter().filter_map(|part| part.distribution.least_kib()).fold(1.0, f64::min);
        Ok(Self { parts, clamp: MIN_PAYLOAD_BYTES.max((least_kib * KIB) as usize)..=MAX_PAYLOAD_BYTES })
    }
}

impl From<Sizes> for Vec<Weighted> {
    fn from(sizes: Sizes) -> Self {
        sizes.parts
    }
}

/// `fixed:N` or `loguniform:MIN:MAX`, in bytes.
impl FromStr for Sizes {
    type Err = BadSizes;

    fn from_str(text: &str) -> Result<Self, BadSizes> {
        const BAD: BadSizes = BadSizes("sizes are fixed:N or loguniform:MIN:MAX, from 12 to 262144 bytes");
        let clamp = MIN_PAYLOAD_BYTES..=MAX_PAYLOAD_BYTES;
        let kib = |text: &str| {
            text.parse().ok().filter(|bytes| clamp.contains(bytes)).map(|bytes| bytes as f64 / KIB).ok_or(BAD)
        };
        let distribution = match text.split(':').collect::<Vec<_>>()[..] {
            ["fixed", bytes] => Distribution::Fixed { kib: kib(bytes)? },
            ["loguniform", min, max] => Distribution::Loguniform { min_kib: kib(min)?, max_kib: kib(max)? },
            _ => return Err(BAD),
        };
        Ok(Self { clamp, ..vec![Weighted { w: 1.0, distribution }].try_into()? })
    }
}
