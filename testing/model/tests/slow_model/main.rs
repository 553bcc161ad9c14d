//! Exploring every state of each model, and seeing each shortcut caught.

mod absences;
mod consumers;
mod damaged_ends;
mod explore;
mod keepers;
mod late_disk;
mod numbers;
mod stays;
mod times;
mod wide;
