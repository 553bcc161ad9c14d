//! The appenders that are kept between requests.
//!
//! A writer for each request would soon fill a primary's table of them, and end its lease (S8). So files go one at a
//! time, least recently used first.

use std::time::Duration;

use client::FileId;
use runtime::Instant;
use rustc_hash::FxHashMap;

use crate::quota::Owner;

/// A file's writers are dropped after this long without a request, so that rotated files and retired tokens take no room.
const IDLE_TIMEOUT: Duration = Duration::from_secs(3600);

/// The writers `W` of each token's files, for at most `files_max` files in all.
pub struct WriterCache<W> {
    files_max: usize,
    by_owner: FxHashMap<Owner, FxHashMap<FileId, Entry<W>>>,
}

struct Entry<W> {
    writers: W,
    used: Instant,
}

impl<W: Default> WriterCache<W> {
    pub fn new(files_max: usize) -> Self {
        Self { files_max, by_owner: FxHashMap::default() }
    }

    /// Finds or makes a file's entry, and marks it as used.
    pub fn entry(&mut self, owner: Owner, file: FileId, now: Instant) -> &mut W {
        if !self.by_owner.get(&owner).is_some_and(|files| files.contains_key(&file)) {
            self.make_room(now);
        }
        let files = self.by_owner.entry(owner).or_default();
        let entry = files.entry(file).or_insert_with(|| Entry { writers: W::default(), used: now });
        entry.used = now;
        &mut entry.writers
    }

    pub fn remove_owner(&mut self, owner: Owner) {
        self.by_owner.remove(&owner);
    }

    /// The token with the most files gives way, so that one that touches many can't push out another's few.
    fn make_room(&mut self, now: Instant) {
        self.by_owner.retain(|_, files| {
            files.retain(|_, entry| now < entry.used + IDLE_TIMEOUT);
            !files.is_empty()
        });
        if self.by_owner.values().map(FxHashMap::len).sum::<usize>() < self.files_max {
            return;
        }
        let files = self.by_owner.values_mut().max_by_key(|files| files.len()).expect("the cache is full");
        let (&file, entry) = files.iter().min_by_key(|(_, entry)| entry.used).expect("the owner has a file");
        tracing::warn!(
            %file,
            idle = ?now - entry.used,
            "over {} files are in use, so this one's writers were dropped",
            self.files_max
        );
        files.remove(&file);
    }
}

#[cfg(test)]
mod tests {
    use protocol::Fingerprint;

    use super::*;

    /// Stands for a file's writers, and counts the requests that they have served.
    type Requests = u32;

    fn request(cache: &mut WriterCache<Requests>, token: u64, file: u64, now: Instant) -> Requests {
        let requests = cache.entry(Some(Fingerprint::of(&token.to_le_bytes())), FileId(file), now);
        *requests += 1;
        *requests
    }

    #[tokio::test]
    async fn a_token_that_touches_many_files_pushes_out_only_its_own_oldest() {
        let (mut cache, start) = (WriterCache::new(10), runtime::now());
        request(&mut cache, 1, 0, start);
        for n in 1..100 {
            let now = start + Duration::from_secs(n);
            assert_eq!(request(&mut cache, 2, 0, now), n as Requests);
            request(&mut cache, 2, n, now);
        }
        let now = start + Duration::from_secs(100);
        assert_eq!(request(&mut cache, 1, 0, now), 2);
        assert_eq!(request(&mut cache, 2, 92, now), 2);
        assert_eq!(request(&mut cache, 2, 91, now), 1);
    }

    #[tokio::test]
    async fn retired_tokens_leave_all_the_room_to_the_next() {
        let (mut cache, start) = (WriterCache::new(10), runtime::now());
        for token in 0..10 {
            request(&mut cache, token, 0, start);
        }
        for round in 1..=2 {
            for file in 0..10 {
                assert_eq!(request(&mut cache, 10, file, start + IDLE_TIMEOUT), round);
            }
        }
    }
}
