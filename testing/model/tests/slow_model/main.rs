//! Exploring every state of each model, and seeing each shortcut caught.

mod consumers;
mod explore;
mod late_disk;
mod numbers;
mod times;
mod wide;
