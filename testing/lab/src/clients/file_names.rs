//! Which file has which rank, and what it is called, at each moment.

use std::sync::{Arc, OnceLock};

use rand::RngExt;

use super::RngStream;
use crate::history::Time;
use crate::scenario::{FileSet, Scenario};

/// The paths of one set of files.
pub struct FileNames {
    pub set: FileSet,
    pub dir: String,
    duration_s: f64,
    /// Before the first reshuffle and after each: the file at each rank.
    orders: Vec<Vec<usize>>,
    generations: Vec<OnceLock<Vec<Arc<str>>>>,
}

impl FileNames {
    pub fn of_every_set(scenario: &Scenario, root: &str) -> Vec<Self> {
        scenario.files.iter().enumerate().map(|(index, set)| Self::new(scenario, root, index, set)).collect()
    }

    fn new(scenario: &Scenario, root: &str, index: usize, set: &FileSet) -> Self {
        let mut rng = RngStream::Ranks.rng(scenario.seed, index, 0);
        let mut orders = vec![Vec::from_iter(0..set.count)];
        for _ in &set.reshuffle_at_s {
            // Sattolo's shuffle, which leaves no rank where it was.
            let mut order = orders[orders.len() - 1].clone();
            (1..set.count).rev().for_each(|rank| order.swap(rank, rng.random_range(0..rank)));
            orders.push(order);
        }
        let generations =
            set.rotate_every_s.map_or(1, |every_s| (scenario.duration_s / every_s).ceil() as usize);
        Self {
            set: set.clone(),
            dir: format!("{}/{}", root.trim_end_matches('/'), set.name),
            duration_s: scenario.duration_s,
            orders,
            generations: (0..generations).map(|_| OnceLock::new()).collect(),
        }
    }

    pub fn generations(&self) -> usize {
        self.generations.len()
    }

    pub fn generation_at(&self, at: Time) -> usize {
        self.set.rotate_every_s.map_or(0, |every_s| (at / every_s) as usize).min(self.generations() - 1)
    }

    pub fn file_at(&self, rank: usize, at: Time) -> usize {
        self.orders[self.set.reshuffle_at_s.partition_point(|&reshuffle| reshuffle <= at)][rank]
    }

    pub fn path_at(&self, rank: usize, at: Time) -> Arc<str> {
        self.path(self.file_at(rank, at), self.generation_at(at))
    }

    pub fn path(&self, file: usize, generation: usize) -> Arc<str> {
        let path = |file| format!("{}/{file}.{generation}", self.dir).into();
        self.generations[generation].get_or_init(|| (0..self.set.count).map(path).collect())[file].clone()
    }

    /// The file and generation of one of these paths.
    pub fn parse(&self, path: &str) -> Option<(usize, usize)> {
        let (file, generation) = path.get(self.dir.len() + 1..)?.split_once('.')?;
        file.parse().ok().zip(generation.parse().ok())
    }

    /// The next moment at which a rank may have another path. It is a microsecond late, so that rounding can't put it
    /// before the change.
    pub fn next_change(&self, after: Time) -> Option<Time> {
        let rotation =
            self.set.rotate_every_s.map(|every_s| (self.generation_at(after) + 1) as f64 * every_s);
        let reshuffle = self.set.reshuffle_at_s.iter().copied().find(|&at| at > after);
        let next = rotation.into_iter().chain(reshuffle).min_by(f64::total_cmp)?;
        Some(next + 1e-6).filter(|&next| next < self.duration_s)
    }
}
