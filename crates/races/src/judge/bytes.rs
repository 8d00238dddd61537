//! What one byte may be, for one reader.

use std::{collections::HashMap, ops::Range, rc::Rc};

use itertools::Itertools;

use super::{
    Promise,
    changes::{Change, Effect},
};
use crate::history::Time;

/// Where and when a call was made.
#[derive(Clone, Copy)]
pub struct View {
    pub node: usize,
    pub begin: Time,
    pub end: Time,
    /// It must know of all that the other node had published by then.
    pub renewed: Time,
}

/// A change, as it bears on one byte.
#[derive(Clone, Copy)]
struct Entry {
    change: usize,
    /// It surely replaces what its own node, and what the other node, had there before.
    replaces: [bool; 2],
    /// A later change surely replaces it.
    is_replaceable: bool,
}

/// The changes that bear on something, in the order of their beginnings.
type Register = Rc<[Entry]>;

pub struct Bytes {
    changes: Vec<Change>,
    promise: Promise,
    /// Every offset at which a change begins or ends. All the bytes between two of them have the same registers.
    edges: Vec<u64>,
    values: HashMap<usize, Register>,
    presences: HashMap<usize, Register>,
}

impl Bytes {
    pub fn new(changes: Vec<Change>, promise: Promise) -> Self {
        let edges = changes
            .iter()
            .flat_map(|change| [change.range.start, change.range.end])
            .sorted()
            .dedup()
            .collect();
        let mut bytes = Self { changes, promise, edges, values: HashMap::new(), presences: HashMap::new() };
        bytes.settle_truncations();
        bytes
    }

    /// If only one truncation can explain the size that a `stat` saw, it had taken effect, though it may return much later.
    fn settle_truncations(&mut self) {
        let sightings = self.changes.iter().filter(|change| change.effect == Effect::Sighting);
        for (size, view) in sightings.map(|change| (change.range.start, change.view)).collect_vec() {
            let register = self.presence(size);
            let cuts = self.live(&register, view, |change| {
                change.effect == Effect::Truncation && change.reach() <= size
            });
            if let Ok(only) = cuts.exactly_one().map_err(drop)
                && self.changes[only].view.node == view.node
            {
                self.changes[only].settled = self.changes[only].settled.min(view.end);
            }
        }
    }

    /// One offset for each part of the range whose bytes are alike to the judge.
    pub fn samples(&self, range: Range<u64>) -> Vec<u64> {
        let inner = self.edges[self.cell(range.start)..].iter().copied().take_while(|&edge| edge < range.end);
        std::iter::once(range.start).chain(inner).collect()
    }

    fn cell(&self, at: u64) -> usize {
        self.edges.partition_point(|&edge| edge <= at)
    }

    /// The changes that put this byte inside the file, or outside it.
    fn presence(&mut self, at: u64) -> Register {
        let entry = |(index, change): (usize, &Change)| {
            let is_sure = matches!(change.effect, Effect::Write | Effect::Truncation | Effect::Sighting);
            let entry = Entry { change: index, replaces: [is_sure; 2], is_replaceable: true };
            (change.effect == Effect::Truncation || change.reach() > at).then_some(entry)
        };
        let cell = self.cell(at);
        self.presences
            .entry(cell)
            .or_insert_with(|| self.changes.iter().enumerate().filter_map(entry).collect())
            .clone()
    }

    /// The changes that give this byte a value, or cut it off.
    fn value(&mut self, at: u64) -> Register {
        if let Some(register) = self.values.get(&self.cell(at)) {
            return register.clone();
        }
        let mut was_written = [false; 256];
        let mut entries = Vec::new();
        for index in self.changes.iter().positions(|change| change.range.contains(&at)).collect_vec() {
            let Change { effect, value, view, .. } = self.changes[index];
            let is_repeated = std::mem::replace(&mut was_written[usize::from(value)], true);
            // Linux may keep a store beyond the end in its page, through any truncation that leaves that page alone.
            let is_sure = match effect {
                Effect::Store => !self.may_be_absent(at, view),
                _ => effect != Effect::Uncertain,
            };
            let may_go_unnoticed =
                effect == Effect::Store && is_repeated && !self.promise.orders_repeated_stores;
            let replaces = [is_sure, is_sure && !may_go_unnoticed];
            entries.push(Entry { change: index, replaces, is_replaceable: is_sure });
        }
        self.values.entry(self.cell(at)).or_insert(entries.into()).clone()
    }

    /// The entries that had begun by a time, the latest first.
    fn before<'a>(
        &'a self,
        register: &'a [Entry],
        time: Time,
    ) -> impl Iterator<Item = (&'a Entry, &'a Change)> {
        let begun = register.partition_point(|entry| self.changes[entry.change].view.begin <= time);
        register[..begun].iter().rev().map(|entry| (entry, &self.changes[entry.change]))
    }

    /// The changes of some kind that may be the last, for all that the reader must know.
    fn live<'a>(
        &'a self,
        register: &'a [Entry],
        view: View,
        is_wanted: impl Fn(&Change) -> bool + 'a,
    ) -> impl Iterator<Item = usize> + 'a {
        // For each node whose change may be replaced, and each that may have replaced it: when the latest such began.
        let latest = [0, 1].map(|replaced| {
            [0, 1].map(|node| {
                let mut known =
                    self.before(register, if node == view.node { view.begin } else { view.renewed });
                let replacer = known.find(|(entry, change)| {
                    change.view.node == node
                        && entry.replaces[usize::from(node != replaced)]
                        && change.is_known_to(view)
                });
                replacer.map_or(0, |(_, change)| change.view.begin)
            })
        });
        let is_replaced =
            move |change: &Change| (0..2).any(|node| change.precedes(node, latest[change.view.node][node]));
        self.before(register, view.end)
            .filter(move |(entry, change)| {
                is_wanted(change) && !(entry.is_replaceable && is_replaced(change))
            })
            .map(|(entry, _)| entry.change)
    }

    pub fn may_be_absent(&mut self, at: u64, view: View) -> bool {
        let register = self.presence(at);
        self.live(&register, view, |change| change.effect == Effect::Truncation && change.reach() <= at)
            .next()
            .is_some()
    }

    pub fn may_be_present(&mut self, at: u64, view: View) -> bool {
        // A sighting explains nothing, so it must not hide the change that does.
        let register = self.presence(at);
        let is_change = |entry: &&Entry| self.changes[entry.change].effect != Effect::Sighting;
        let changes = register.iter().filter(is_change).copied().collect_vec();
        self.live(&changes, view, |change| change.reach() > at).next().is_some()
    }

    pub fn may_hold(&mut self, at: u64, value: u8, view: View) -> bool {
        let register = self.value(at);
        self.live(&register, view, |change| change.value == value).next().is_some()
    }

    pub fn was_written(&mut self, at: u64, value: u8, view: View) -> bool {
        let register = self.value(at);
        self.before(&register, view.end).any(|(_, change)| change.value == value)
    }

    /// Whether the byte may have been cut off, and the file lengthened past it since by a change that did not write it.
    pub fn may_be_hole(&mut self, at: u64, view: View) -> bool {
        let (value, presence) = (self.value(at), self.presence(at));
        self.live(&value, view, |change| change.effect == Effect::Truncation).any(|cut| {
            let cut = &self.changes[cut];
            self.before(&presence, view.end).any(|(_, change)| {
                // Another node's truncation can fall between the parts in which a write is committed.
                let may_straddle =
                    change.view.node != cut.view.node && !cut.precedes(change.view.node, change.view.begin);
                change.effect != Effect::Sighting
                    && change.reach() > at
                    && (change.range.start > at || may_straddle)
                    && !change.precedes(cut.view.node, cut.view.begin)
            })
        })
    }

    /// Whether a store may have put this value there while the byte lay beyond the end.
    pub fn may_be_stray(&mut self, at: u64, value: u8) -> bool {
        let is_it = |it: &&Change| {
            let is_store =
                it.effect == Effect::Store || (it.effect == Effect::Uncertain && it.range.end < u64::MAX);
            is_store && it.value == value && it.range.contains(&at)
        };
        let views = self.changes.iter().filter(is_it).map(|store| store.view).collect_vec();
        views.into_iter().any(|view| self.may_be_absent(at, view))
    }

    pub fn is_being_cut(&mut self, at: u64, view: View) -> bool {
        let register = self.value(at);
        self.before(&register, view.end)
            .any(|(_, cut)| cut.effect == Effect::Truncation && cut.view.end >= view.begin)
    }

    /// The events that last bore on the byte or on the size, for a finding's text.
    pub fn last_changes(&self, at: u64, view: View) -> impl Iterator<Item = usize> {
        let begun = self.changes.iter().rev().filter(move |change| change.view.begin <= view.end);
        let bearing =
            begun.filter(move |change| change.range.contains(&at) || change.effect == Effect::Truncation);
        bearing.filter_map(|change| change.event).take(4)
    }
}
