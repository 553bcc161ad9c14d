//! Damaging bytes that the real code wrote. Targets begin from those, so they need no seed files.

use std::path::{Path, PathBuf};

use bytes::Bytes;
use serde::Deserialize;
use sim_runtime::Machine;

/// A position that is valid in a buffer of any length.
#[derive(Clone, Copy, Debug, Deserialize)]
pub struct Position([u8; 2]);

impl Position {
    pub fn within(self, length: usize) -> usize {
        usize::from(u16::from_le_bytes(self.0)) % length.max(1)
    }
}

#[derive(Clone, Debug, Deserialize)]
pub enum Edit {
    Xor(Position, Vec<u8>),
    Fill(Position, u8, u8),
    Insert(Position, Bytes),
    Remove(Position, u8),
    Truncate(Position),
    Copy { from: Position, to: Position, length: u8 },
}

pub fn edit(bytes: &mut Vec<u8>, edits: &[Edit]) {
    for edit in edits {
        let length = bytes.len();
        let at = |position: &Position| position.within(length + 1);
        let range = |from, count: &u8| at(from)..length.min(at(from) + usize::from(*count));
        match edit {
            Edit::Xor(from, mask) => {
                bytes[at(from)..].iter_mut().zip(mask).for_each(|(byte, mask)| *byte ^= mask)
            }
            Edit::Fill(from, count, byte) => bytes[range(from, count)].fill(*byte),
            Edit::Insert(to, new) => drop(bytes.splice(at(to)..at(to), new.iter().copied())),
            Edit::Remove(from, count) => drop(bytes.drain(range(from, count))),
            Edit::Truncate(to) => bytes.truncate(at(to)),
            Edit::Copy { from, to, length } => {
                let copy = bytes[range(from, length)].to_vec();
                bytes[at(to)..].iter_mut().zip(copy).for_each(|(byte, copy)| *byte = copy);
            }
        }
    }
}

/// The files on a disk, and their contents.
#[derive(Clone)]
pub struct Files(pub Vec<(PathBuf, Vec<u8>)>);

#[derive(Debug, Deserialize)]
pub enum FileDamage {
    Edit(u8, Vec<Edit>),
    Delete(u8),
    /// Copies the first file over the second.
    Overwrite(u8, u8),
    /// Copies a file, under an edited name.
    Duplicate(u8, Vec<Edit>),
}

impl Files {
    pub fn on(machine: &Machine) -> Self {
        let disk = machine.disk();
        Self(disk.files().into_iter().map(|(path, _)| (path.clone(), disk.read(path).unwrap())).collect())
    }

    pub fn damage(&mut self, damage: &FileDamage) {
        let Self(files) = self;
        let count = files.len();
        let nth = |choice: &u8| usize::from(*choice) % count;
        match damage {
            FileDamage::Edit(file, edits) => edit(&mut files[nth(file)].1, edits),
            FileDamage::Delete(file) => files.retain({
                let path = files[nth(file)].0.clone();
                move |(other, _)| count == 1 || *other != path
            }),
            FileDamage::Overwrite(from, to) => files[nth(to)].1 = files[nth(from)].1.clone(),
            FileDamage::Duplicate(file, edits) => {
                let (path, bytes) = files[nth(file)].clone();
                let mut name = name_of(&path).as_bytes().to_vec();
                edit(&mut name, edits);
                let name = String::from_utf8_lossy(&name).replace(['/', '\0'], "_");
                let path = path.with_file_name(&name);
                let is_taken = files.iter().any(|(other, _)| other.starts_with(&path));
                if !is_taken && !["", ".", ".."].contains(&&*name) {
                    files.push((path, bytes));
                }
            }
        }
    }

    pub async fn write(&self) {
        for (path, bytes) in &self.0 {
            runtime::disk::create_dir_all(path.parent().unwrap()).await.unwrap();
            let file = runtime::disk::open(path, runtime::disk::Mode::Create).await.unwrap();
            file.write_at(0, vec![bytes.clone().into()]).await.unwrap();
            file.sync().await.unwrap();
        }
    }
}

pub fn name_of(path: &Path) -> &str {
    path.file_name().and_then(|name| name.to_str()).unwrap_or_default()
}

pub fn u32_at(bytes: &[u8], position: usize) -> Option<u32> {
    bytes.get(position..)?.first_chunk().copied().map(u32::from_le_bytes)
}

/// Gives `bytes` the checksum that an envelope begins with, or that follows the salt in a table of the log.
pub fn fix_leading_checksum(bytes: &mut [u8]) {
    if let Some((checksum, covered)) = bytes.split_first_chunk_mut() {
        *checksum = protocol::frame::crc(covered).to_le_bytes();
    }
}
