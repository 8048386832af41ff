//! A map that forgets, for what is known of channels that are not open here.

use std::collections::BTreeMap;

/// An entry lasts for one to two generations. Each ends after this many entries or ticks.
pub const GENERATION_ENTRIES: usize = 1 << 15;
pub const GENERATION_TICKS: u32 = 2400;

pub struct Recent<K, V> {
    young: BTreeMap<K, V>,
    old: BTreeMap<K, V>,
    age_ticks: u32,
}

impl<K, V> Default for Recent<K, V> {
    fn default() -> Self {
        Self { young: BTreeMap::new(), old: BTreeMap::new(), age_ticks: 0 }
    }
}

impl<K: Ord, V> Recent<K, V> {
    pub fn insert(&mut self, key: K, value: V) {
        if self.young.len() == GENERATION_ENTRIES {
            self.turn();
        }
        self.old.remove(&key);
        self.young.insert(key, value);
    }

    pub fn get(&self, key: &K) -> Option<&V> {
        self.young.get(key).or_else(|| self.old.get(key))
    }

    pub fn remove(&mut self, key: &K) -> Option<V> {
        self.young.remove(key).or_else(|| self.old.remove(key))
    }

    #[cfg(test)]
    pub fn len(&self) -> usize {
        self.young.len() + self.old.len()
    }

    pub fn age(&mut self, ticks: u32) {
        self.age_ticks = self.age_ticks.saturating_add(ticks);
        if self.age_ticks >= GENERATION_TICKS {
            self.turn();
        }
    }

    fn turn(&mut self) {
        self.old = std::mem::take(&mut self.young);
        self.age_ticks = 0;
    }
}
