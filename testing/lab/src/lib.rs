//! Runs scenarios of load and faults on real processes, and checks every promise. See `testing/lab/README.md`.
//!
//! A [`scenario`]'s [`clients`] run against the processes of a [`rig`], while its [`faults`] are injected. The clients
//! write a [`history`], [`observe`] adds what is on the disks, and [`check`] and [`metrics`] judge the two for the
//! [`report`].

#![allow(clippy::disallowed_methods, clippy::disallowed_types)]

pub mod check;
pub mod clients;
pub mod faults;
pub mod gather;
pub mod history;
pub mod metrics;
pub mod observe;
pub mod random_scenario;
pub mod remote;
pub mod report;
mod retention;
pub mod rig;
pub mod run;
pub mod scale;
pub mod scenario;
mod set_rules;
pub mod supervise;
pub mod synthetic;
pub mod tenants;
