//! The client, against scripted servers and against a simulated cluster.

mod appends;
mod cluster;
mod scripted;
