//! Histories that are spoiled in one way each, and what the checker says of them.

mod rules;
mod wide;
