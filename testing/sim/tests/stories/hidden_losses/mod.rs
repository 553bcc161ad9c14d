//! Acknowledged records are either read, or their loss is reported. And while some disk has each frame, they are read.

mod awaited_seals;
mod cut_files;
mod dead_servers;
pub mod final_seals;
mod giving_up;
mod hidden_ends;
mod late_disks;
mod lease_copies;
mod lone_holders;
mod lost_ends;
mod lost_log_devices;
mod old_images;
mod recorded_chunks;
pub mod reopened_seals;
mod retention;
pub mod story;
mod surviving_writers;
mod unsteady_servers;
mod voids;
mod windows;
mod zeroed_logs;
