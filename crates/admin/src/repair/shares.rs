//! A rank's shares in transactions that are committed, and that it has yet to apply. Without them its rows would look
//! damaged.

use std::collections::BTreeMap;

use rankfs_database::Value;
use rankfs_namespace::{
    Adjust, Part,
    rows::{Key, Purge, StoredCounts, decode, encode},
};
use rankfs_proto::{Counts, Ino};

#[derive(Default)]
pub struct Shares {
    writes: BTreeMap<Key, Option<Value>>,
    adjusts: BTreeMap<Ino, Vec<Adjust>>,
    adjusted: BTreeMap<Key, Option<Value>>,
    purges: Vec<Purge>,
}

impl Shares {
    pub fn add(&mut self, part: Part) {
        for adjust in part.adjusts {
            self.adjusts.entry(adjust.ino).or_default().push(adjust);
            let key = Key::Counts(adjust.ino);
            if let Some(Some(written)) = self.writes.get(&key).cloned() {
                let adjusted = self.adjust(&key, &written);
                self.writes.insert(key, adjusted);
            }
        }
        self.writes.extend(part.writes);
        self.purges.extend(part.purges);
    }

    pub fn replaces(&self, key: &Key) -> bool {
        self.writes.contains_key(key)
    }

    /// None if they leave the row as it is.
    pub fn adjust(&mut self, key: &Key, value: &[u8]) -> Option<Value> {
        let &Key::Counts(ino) = key else { return None };
        let (adjusts, before) = (self.adjusts.remove(&ino)?, decode::<StoredCounts>(value)?);
        let after = adjusts.iter().fold(before, |counts, adjust| counts.changed(|it| adjust.apply(it)));
        let is_orphaned = Counts::from(before).links > 0 && Counts::from(after).links == 0;
        self.purges.extend(is_orphaned.then_some(Purge::Orphan(ino)));
        self.adjusted.insert(key.clone(), Some(encode(&after)));
        Some(encode(&after))
    }

    /// Those that are not adjusted from stored ones.
    pub fn new_rows(&self) -> impl Iterator<Item = (Key, Value)> {
        let purges = self.purges.iter().map(|purge| purge.row(0, 0));
        let purges = purges.filter_map(|(key, value)| Key::decode(&key).zip(value));
        self.writes.iter().filter_map(|(key, value)| Some((key.clone(), value.clone()?))).chain(purges)
    }

    pub fn into_changes(mut self) -> (BTreeMap<Key, Option<Value>>, Vec<Purge>) {
        self.adjusted.extend(self.writes);
        (self.adjusted, self.purges)
    }
}
