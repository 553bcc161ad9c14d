//! The decisions that give a file one order. They take values, know nothing of the model, and are meant to move into
//! the product as they are.

pub mod catalog;
pub mod clock;
pub mod merge;
pub mod position;
pub mod stamper;
