mod cluster;
mod delays;
mod demand;
mod lease_reports;
mod lessons;
mod sequencer;
mod windows;
