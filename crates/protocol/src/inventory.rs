//! Comparing what a disk holds with what the table says it holds, without listing it all: anti-entropy by
//! bucket hashes.

use serde::{Deserialize, Serialize};

use crate::coding::PieceNumber;
use crate::level::Since;
use crate::{Handle, Version};

/// One of the 256 parts into which handles fall, evenly.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Bucket(pub u8);

/// A replica or a piece, as far as can be told without reading it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Item {
    pub handle: Handle,
    pub version: Version,
    /// For a piece, this is the length of its chunk.
    pub length: u32,
    pub piece: Since<1, Option<PieceNumber>>,
}

impl Item {
    pub fn replica(handle: Handle, version: Version, length: u32) -> Self {
        Self { handle, version, length, piece: None.into() }
    }

    pub fn bucket(&self) -> Bucket {
        Bucket(self.hash_of_handle() as u8)
    }

    fn hash_of_handle(&self) -> u64 {
        let Handle { lease, index } = self.handle;
        mix(mix(lease.file.0) ^ (u64::from(lease.version.0) << 32 | u64::from(index.0)))
    }
}

/// SplitMix64. Both ends must agree on it, so it is part of the wire format.
fn mix(word: u64) -> u64 {
    let word = word.wrapping_add(0x9E37_79B9_7F4A_7C15);
    let word = (word ^ word >> 30).wrapping_mul(0xBF58_476D_1CE4_E5B9);
    let word = (word ^ word >> 27).wrapping_mul(0x94D0_49BB_1331_11EB);
    word ^ word >> 31
}

/// For each bucket, a sum of its items' hashes, which doesn't depend on their order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BucketHashes([[u64; 16]; 16]);

impl BucketHashes {
    pub fn add(&mut self, item: &Item) {
        let hash = item.hash_of_handle();
        let sum = &mut self.0.as_flattened_mut()[usize::from(hash as u8)];
        let hash = item.piece.map_or(hash, |number| mix(hash ^ number.index() as u64));
        *sum = sum.wrapping_add(mix(hash ^ (u64::from(item.version.0) << 32 | u64::from(item.length))));
    }

    /// Adds all the items that `other` has.
    pub fn add_all(&mut self, other: &Self) {
        let sums = self.0.as_flattened_mut().iter_mut().zip(other.0.as_flattened());
        sums.for_each(|(sum, more)| *sum = sum.wrapping_add(*more));
    }

    pub fn differ_in(&self, other: &Self, bucket: Bucket) -> bool {
        let index = usize::from(bucket.0);
        self.0.as_flattened()[index] != other.0.as_flattened()[index]
    }
}

impl<'a> FromIterator<&'a Item> for BucketHashes {
    fn from_iter<I: IntoIterator<Item = &'a Item>>(items: I) -> Self {
        let mut hashes = Self::default();
        items.into_iter().for_each(|item| hashes.add(item));
        hashes
    }
}

/// All that a disk holds in some buckets.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listing {
    pub buckets: Vec<Bucket>,
    pub items: Vec<Item>,
    /// Other buckets differ too, but they didn't fit in this page.
    pub more: bool,
}

impl Listing {
    /// The hashes to send for the next page, so that it lists the other buckets and not these again.
    pub fn rest_of(&self, expected: &BucketHashes) -> BucketHashes {
        let (mut rest, found) = (expected.clone(), self.items.iter().collect::<BucketHashes>());
        for index in self.buckets.iter().map(|bucket| usize::from(bucket.0)) {
            rest.0.as_flattened_mut()[index] = found.0.as_flattened()[index];
        }
        rest
    }

    /// Adds a later page. A bucket that has changed since it was listed is left to the next audit.
    pub fn extend(&mut self, mut page: Self) {
        page.buckets.retain(|bucket| !self.buckets.contains(bucket));
        self.items.extend(page.items.iter().filter(|item| page.buckets.contains(&item.bucket())));
        self.buckets.extend(page.buckets);
        self.more = page.more;
    }

    /// Lists the buckets in which `held` isn't as `expected`, from `first` and wrapping around, until it has
    /// `items_max`.
    pub fn of_differences(held: &[Item], expected: &BucketHashes, first: Bucket, items_max: usize) -> Self {
        let actual: BucketHashes = held.iter().collect();
        let mut by_bucket = vec![Vec::new(); 256];
        for item in held.iter().filter(|item| actual.differ_in(expected, item.bucket())) {
            by_bucket[usize::from(item.bucket().0)].push(*item);
        }
        let mut listing = Self::default();
        let buckets = (0..=u8::MAX).map(|step| Bucket(first.0.wrapping_add(step)));
        for bucket in buckets.filter(|bucket| actual.differ_in(expected, *bucket)) {
            if listing.items.len() >= items_max {
                listing.more = true;
                break;
            }
            listing.buckets.push(bucket);
            listing.items.append(&mut by_bucket[usize::from(bucket.0)]);
        }
        listing
    }
}
