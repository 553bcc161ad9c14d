//! Compares what one writer was told with what a follower of its file delivers, and forgets each record once they agree.
//!
//! A record's acknowledgement and its delivery may come in either order.

use std::collections::VecDeque;

use client::Offset;
use runtime::Instant;

use crate::ReadBack;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Told {
    Acknowledged { offset: Offset, at: Instant },
    Refused,
    Unknown,
}

#[derive(Clone, Copy)]
enum Seen {
    At(Offset),
    /// A later record of its writer has been delivered.
    PassedOver,
}

struct Entry {
    sequence: u32,
    bytes: usize,
    told: Option<Told>,
    seen: Option<Seen>,
}

#[derive(Default)]
pub struct Outstanding {
    /// In order of sequence.
    entries: VecDeque<Entry>,
    last_delivered: Option<u32>,
    /// Records that were delivered from another offset than was acknowledged. A resent record has a copy at each.
    pub to_fetch: Vec<(u32, Offset)>,
    pub found: ReadBack,
}

impl Outstanding {
    pub fn send(&mut self, sequence: u32, bytes: usize) {
        self.entries.push_back(Entry { sequence, bytes, told: None, seen: None });
    }

    pub fn settle(&mut self, sequence: u32, told: Told) {
        let at = self.find(sequence).expect("a record stays until it has its outcome");
        self.entries[at].told = Some(told);
        self.found.acked_records += u64::from(matches!(told, Told::Acknowledged { .. }));
        self.judge();
    }

    pub fn deliver(&mut self, sequence: u32, bytes: usize, offset: Offset) {
        self.found.read_bytes += bytes as u64;
        if self.last_delivered == Some(sequence) {
            self.found.duplicates += 1;
        } else if self.last_delivered > Some(sequence) {
            self.found.reordered += 1;
        } else if let Some(at) = self.find(sequence).filter(|at| self.entries[*at].bytes == bytes) {
            self.last_delivered = Some(sequence);
            self.entries[at].seen = Some(Seen::At(offset));
            self.pass_over(at);
        } else {
            self.found.corrupt += 1;
        }
    }

    /// When the oldest record that has yet to be delivered was acknowledged.
    pub fn undelivered_since(&self) -> Option<Instant> {
        self.entries.iter().find_map(|entry| match (entry.told, entry.seen) {
            (Some(Told::Acknowledged { at, .. }), None) => Some(at),
            _ => None,
        })
    }

    /// Nothing more will be told or delivered.
    pub fn end(&mut self) {
        self.entries.iter_mut().for_each(|entry| _ = entry.told.get_or_insert(Told::Unknown));
        self.pass_over(self.entries.len());
    }

    fn find(&self, sequence: u32) -> Option<usize> {
        self.entries.binary_search_by_key(&sequence, |entry| entry.sequence).ok()
    }

    fn pass_over(&mut self, count: usize) {
        let unseen = self.entries.range_mut(..count).rev().take_while(|entry| entry.seen.is_none());
        unseen.for_each(|entry| entry.seen = Some(Seen::PassedOver));
        self.judge();
    }

    fn judge(&mut self) {
        while let Some(&Entry { sequence, told: Some(told), seen: Some(seen), .. }) = self.entries.front() {
            self.entries.pop_front();
            match (told, seen) {
                (Told::Acknowledged { .. }, Seen::PassedOver) => self.found.missing += 1,
                (Told::Acknowledged { offset, .. }, Seen::At(seen)) if offset != seen => {
                    self.to_fetch.push((sequence, offset));
                }
                (Told::Refused, Seen::At(_)) => self.found.corrupt += 1,
                _ => {}
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn acknowledged(offset: u64) -> Told {
        Told::Acknowledged { offset: Offset(offset), at: Instant::BOOT }
    }

    #[test]
    fn a_record_is_forgotten_once_it_is_both_acknowledged_and_delivered() {
        let mut writer = Outstanding::default();
        (0..2).for_each(|sequence| writer.send(sequence, 100));
        writer.settle(0, acknowledged(0));
        assert!(writer.undelivered_since().is_some());
        writer.deliver(0, 100, Offset(0));
        writer.deliver(1, 100, Offset(148));
        writer.settle(1, acknowledged(148));
        assert!(writer.entries.is_empty() && writer.to_fetch.is_empty() && writer.found.is_verified());
    }

    #[test]
    fn every_kind_of_wrong_delivery_is_counted() {
        let mut writer = Outstanding::default();
        (0..6).for_each(|sequence| writer.send(sequence, 100));
        let told = [
            acknowledged(0),
            acknowledged(1),
            Told::Refused,
            Told::Unknown,
            acknowledged(9),
            acknowledged(5),
        ];
        (0..).zip(told).for_each(|(sequence, told)| writer.settle(sequence, told));
        for (sequence, bytes) in [(1, 100), (1, 100), (0, 100), (2, 100), (4, 99), (4, 100), (7, 100)] {
            writer.deliver(sequence, bytes, Offset(sequence.into()));
        }
        writer.end();
        let ReadBack { acked_records, missing, duplicates, corrupt, reordered, .. } = writer.found;
        assert_eq!([acked_records, missing, duplicates, corrupt, reordered], [4, 2, 1, 3, 1]);
        assert_eq!(writer.to_fetch, [(4, Offset(9))]);
    }
}
