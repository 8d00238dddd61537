//! Merges sorted sources into one, in which the newest version of each key hides the others.

use std::{
    cmp::Ordering,
    collections::{BinaryHeap, binary_heap::PeekMut},
};

use super::row::{Row, head};

pub trait Keyed<'a>: Copy {
    fn key(&self) -> &'a [u8];
}

impl<'a> Keyed<'a> for Row<'a> {
    fn key(&self) -> &'a [u8] {
        self.key
    }
}

pub type Source<'a, T> = Box<dyn Iterator<Item = T> + Send + 'a>;

pub struct Merge<'a, I: Iterator> {
    sources: Vec<I>,
    /// The next item of each source.
    items: Vec<Option<I::Item>>,
    heap: BinaryHeap<Front<'a>>,
    previous: Option<(u128, &'a [u8])>,
}

#[derive(PartialEq, Eq)]
struct Front<'a> {
    head: u128,
    key: &'a [u8],
    source: usize,
}

impl<'a> Front<'a> {
    fn new(key: &'a [u8], source: usize) -> Front<'a> {
        Front { head: u128::from_be_bytes(head(key)), key, source }
    }
}

impl Ord for Front<'_> {
    /// Reversed, so that the heap yields the smallest key, and for that the newest source.
    fn cmp(&self, other: &Self) -> Ordering {
        (other.head, other.key, other.source).cmp(&(self.head, self.key, self.source))
    }
}

impl PartialOrd for Front<'_> {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl<'a, I: Iterator<Item: Keyed<'a>>> Merge<'a, I> {
    pub fn new(newest_first: impl IntoIterator<Item = I>) -> Self {
        let mut sources: Vec<I> = newest_first.into_iter().collect();
        let items: Vec<_> = sources.iter_mut().map(Iterator::next).collect();
        let fronts = items.iter().enumerate().filter_map(|(i, item)| Some(Front::new((*item)?.key(), i)));
        Merge { heap: fronts.collect(), sources, items, previous: None }
    }

    /// The next item, and whether a newer one with its key came before it.
    #[inline]
    pub fn next_version(&mut self) -> Option<(I::Item, bool)> {
        let mut front = self.heap.peek_mut()?;
        let current = Some((front.head, front.key));
        let hidden = std::mem::replace(&mut self.previous, current) == current;
        let following = self.sources[front.source].next();
        let item = std::mem::replace(&mut self.items[front.source], following)?;
        match following {
            Some(following) => *front = Front::new(following.key(), front.source),
            None => drop(PeekMut::pop(front)),
        }
        Some((item, hidden))
    }
}

impl<'a, I: Iterator<Item: Keyed<'a>>> Iterator for Merge<'a, I> {
    type Item = I::Item;

    #[inline]
    fn next(&mut self) -> Option<I::Item> {
        loop {
            if let (item, false) = self.next_version()? {
                return Some(item);
            }
        }
    }
}
