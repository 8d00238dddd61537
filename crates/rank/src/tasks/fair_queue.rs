//! A queue in which each sender takes its turn, however much it has waiting.

use std::{
    collections::{VecDeque, hash_map::Entry},
    hash::Hash,
};

use rankfs_proto::hash::HashMap;

pub struct FairQueue<K, T> {
    /// Each sender's oldest item.
    line: VecDeque<(K, T)>,
    /// The rest, for every sender in the line.
    behind: HashMap<K, VecDeque<T>>,
}

impl<K, T> Default for FairQueue<K, T> {
    fn default() -> Self {
        FairQueue { line: VecDeque::new(), behind: HashMap::default() }
    }
}

impl<K: Copy + Eq + Hash, T> FairQueue<K, T> {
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
        assert_eq!(
            std::iter::from_fn(|| queue.pop()).collect::<Vec<_>>(),
            ["a1", "b1", "c1", "a2", "b2", "a3", "a4"]
        );
    }
}
