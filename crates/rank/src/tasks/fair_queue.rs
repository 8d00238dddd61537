//! A queue in which each sender takes its turn, however much it has waiting.

use std::{
    collections::{VecDeque, hash_map::Entry},
    hash::Hash,
};

use rustc_hash::FxHashMap;

pub struct FairQueue<K, T> {
    /// Each sender's oldest item.
    line: VecDeque<(K, T)>,
    /// The rest, for every sender in the line.
    behind: FxHashMap<K, VecDeque<T>>,
}

impl<K, T> Default for FairQueue<K, T> {
    fn default() -> Self {
        FairQueue { line: VecDeque::new(), behind: FxHashMap::default() }
    }
}

impl<K: Copy + Eq + Hash, T> FairQueue<K, T> {
    pub fn is_empty(&self) -> bool {
        self.line.is_empty()
    }

    pub fn push(&mut self, sender: K, item: T) {
        match self.behind.entry(sender) {
            Entry::Occupied(waiting) => waiting.into_mut().push_back(item),
            Entry::Vacant(place) => {
                place.insert(VecDeque::new());
                self.line.push_back((sender, item));
            }
        }
    }

    pub fn pop(&mut self) -> Option<T> {
        let (sender, item) = self.line.pop_front()?;
        match self.behind.get_mut(&sender).and_then(VecDeque::pop_front) {
            Some(next) => self.line.push_back((sender, next)),
            None => _ = self.behind.remove(&sender),
        }
        Some(item)
    }

    /// Drops those of one sender's items that are not wanted. The rest keep their order.
    pub fn retain(&mut self, sender: K, wanted: impl Fn(&T) -> bool) {
        let Some(rest) = self.behind.remove(&sender) else { return };
        let first =
            self.line.iter().position(|(other, _)| *other == sender).and_then(|at| self.line.remove(at));
        first
            .map(|(_, item)| item)
            .into_iter()
            .chain(rest)
            .filter(wanted)
            .for_each(|item| self.push(sender, item));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn senders_alternate_and_each_keeps_its_order() {
        let mut queue = FairQueue::default();
        for item in ["a1", "a2", "a3", "a4", "b1", "c1", "b2"] {
            queue.push(&item[..1], item);
        }
        queue.retain("a", |item| *item != "a1");
        assert_eq!(
            std::iter::from_fn(|| queue.pop()).collect::<Vec<_>>(),
            ["b1", "c1", "a2", "b2", "a3", "a4"]
        );
    }
}
