//! The changes of a history, each with the time from which other nodes must know of it.

use std::{collections::HashMap, ops::Range};

use super::bytes::View;
use crate::history::{Call, Event, FILLING, Time};

#[derive(Clone, Copy, PartialEq)]
pub enum Effect {
    Write,
    /// It does not lengthen the file, and beyond the end it may or may not be kept.
    Store,
    /// An append whose place is not known, or a store that got SIGBUS. It may have written any of its bytes.
    Uncertain,
    /// Its range is all that it cuts off.
    Truncation,
    /// No change, but a `stat`, which proves that the bytes before its range were there.
    Sighting,
}

#[derive(Clone)]
pub struct Change {
    /// Its index in the history. The file's first contents have none.
    pub event: Option<usize>,
    pub effect: Effect,
    pub range: Range<u64>,
    pub value: u8,
    pub view: View,
    /// It has taken effect on its own node by then: at its end, or when a `stat` has shown so.
    pub settled: Time,
    /// It has taken effect for all nodes by then.
    pub published: Time,
}

impl Change {
    /// The size that the file has at least, right after it.
    pub fn reach(&self) -> u64 {
        match self.effect {
            Effect::Truncation | Effect::Sighting => self.range.start,
            Effect::Write | Effect::Store | Effect::Uncertain => self.range.end,
        }
    }

    /// Whether it surely takes effect before a change that this node begins at this time.
    pub fn precedes(&self, node: usize, begin: Time) -> bool {
        (if node == self.view.node { self.settled } else { self.published }) < begin
    }

    pub fn is_known_to(&self, view: View) -> bool {
        if view.node == self.view.node {
            return self.view.end < view.begin;
        }
        self.effect != Effect::Sighting && self.published.max(self.view.end) < view.renewed
    }
}

/// In the order of their beginnings.
pub fn of(events: &[Event], views: &[View], first_size: u64) -> Vec<Change> {
    let view = View { node: 0, begin: 0, end: 0, renewed: 0 };
    let first =
        |effect, range, value| Change { event: None, effect, range, value, view, settled: 0, published: 0 };
    let mut changes = vec![
        first(Effect::Write, 0..first_size, FILLING),
        first(Effect::Truncation, first_size..u64::MAX, 0),
    ];
    let mut unpublished: HashMap<usize, Vec<usize>> = HashMap::new();
    for (index, (event, &view)) in events.iter().zip(views).enumerate() {
        let waiting = unpublished.entry(event.worker).or_default();
        let (effect, range, value, is_published) = match event.call.clone() {
            Call::Write { range, value } => (Effect::Write, range, value, false),
            Call::Store { range, value, bus_error_at: None } => (Effect::Store, range, value, false),
            Call::Store { range, value, .. } => (Effect::Uncertain, range, value, false),
            Call::Append { at: Some(at), length, value } => (Effect::Write, at..at + length, value, true),
            Call::Append { value, .. } => (Effect::Uncertain, 0..u64::MAX, value, true),
            Call::Truncate { size } => (Effect::Truncation, size..u64::MAX, 0, true),
            Call::Stat { size } => (Effect::Sighting, size..size, 0, true),
            call => {
                let publishes = |effect| match call {
                    Call::Fsync | Call::Unlock => true,
                    Call::Msync => effect == Effect::Store,
                    Call::Close => effect == Effect::Write,
                    _ => false,
                };
                // The next holder may have the lock before the unlock returns, and nobody else looks in between.
                let time = if matches!(call, Call::Unlock) { event.begin } else { event.end };
                for change in waiting
                    .extract_if(.., |&mut change| publishes(changes[change].effect))
                    .collect::<Vec<_>>()
                {
                    changes[change].published = time;
                }
                continue;
            }
        };
        if !is_published {
            waiting.push(changes.len());
        }
        let published = if is_published { event.end } else { Time::MAX };
        changes.push(Change {
            event: Some(index),
            effect,
            range,
            value,
            view,
            settled: event.end,
            published,
        });
    }
    changes
}
