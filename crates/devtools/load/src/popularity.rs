//! How writers and records spread over files.

use rand::RngExt;

use crate::Rng;

/// Ranks counted from 0, where rank r has a share proportional to (r + 1)^-s. With s = 0 all are equal.
#[derive(Clone, Debug)]
pub struct Zipf {
    cumulative: Vec<f64>,
}

impl Zipf {
    pub fn new(count: usize, s: f64) -> Self {
        assert!(count > 0, "there is something to rank");
        let mut sum = 0.0;
        let running_sum = |rank| {
            sum += (rank as f64).powf(-s);
            sum
        };
        Self { cumulative: (1..=count).map(running_sum).collect() }
    }

    pub fn draw(&self, rng: &mut Rng) -> usize {
        self.quantile(rng.random())
    }

    /// The rank of writer `index`, when `writers` are dealt out in exact proportion instead of by chance.
    pub fn deal(&self, index: usize, writers: usize) -> usize {
        self.quantile(index as f64 / writers as f64)
    }

    fn quantile(&self, fraction: f64) -> usize {
        let last = self.cumulative.len() - 1;
        // Adding a little keeps a boundary that is exact on paper from being lost to rounding.
        let mark = self.cumulative[last] * fraction + 1e-9;
        self.cumulative.partition_point(|&sum| sum < mark).min(last)
    }
}
