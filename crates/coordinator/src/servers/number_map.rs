//! A map from disks' or servers' numbers, which are dense enough to index an array.
//!
//! The registry looks up hundreds of thousands of them a second, all under one lock.

use std::ops::Index;

use crate::catalog::{DiskNumber, ServerNumber};

pub trait Number: Copy {
    fn position(self) -> usize;
}

impl Number for DiskNumber {
    fn position(self) -> usize {
        self.index()
    }
}

impl Number for ServerNumber {
    fn position(self) -> usize {
        self.0 as usize
    }
}

/// It is iterated in the order of its keys.
pub struct NumberMap<K, V>(Vec<Option<(K, V)>>);

impl<K, V> Default for NumberMap<K, V> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<K: Number, V> NumberMap<K, V> {
    pub fn get(&self, key: &K) -> Option<&V> {
        self.0.get(key.position())?.as_ref().map(|(_, value)| value)
    }

    pub fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        self.0.get_mut(key.position())?.as_mut().map(|(_, value)| value)
    }

    pub fn get_or_default(&mut self, key: K) -> &mut V
    where
        V: Default,
    {
        &mut self.slot(key).get_or_insert_with(|| (key, V::default())).1
    }

    pub fn insert(&mut self, key: K, value: V) {
        *self.slot(key) = Some((key, value));
    }

    pub fn remove(&mut self, key: &K) -> Option<V> {
        self.0.get_mut(key.position())?.take().map(|(_, value)| value)
    }

    pub fn iter(&self) -> impl Iterator<Item = (&K, &V)> {
        self.0.iter().flatten().map(|(key, value)| (key, value))
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (&K, &mut V)> {
        self.0.iter_mut().flatten().map(|(key, value)| (&*key, value))
    }

    pub fn keys(&self) -> impl Iterator<Item = &K> {
        self.iter().map(|(key, _)| key)
    }

    pub fn values(&self) -> impl Iterator<Item = &V> {
        self.iter().map(|(_, value)| value)
    }

    fn slot(&mut self, key: K) -> &mut Option<(K, V)> {
        if self.0.len() <= key.position() {
            self.0.resize_with(key.position() + 1, || None);
        }
        &mut self.0[key.position()]
    }
}

impl<K: Number, V> Index<&K> for NumberMap<K, V> {
    type Output = V;

    fn index(&self, key: &K) -> &V {
        self.get(key).expect("the map has that number")
    }
}
