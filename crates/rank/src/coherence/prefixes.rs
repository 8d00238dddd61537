//! Prefix grants: early replies in a directory that several sessions write to.
//!
//! Jobs that share a directory mostly keep to names of their own, such as `sample7.*`. So a session is granted
//! the names with some prefix, and the files there that it made itself. Like a write grant, that is exclusive:
//! no replay depends on another, and a dead client blocks only its own names and the listing.

use std::{collections::BTreeMap, ops::Bound};

use rankfs_proto::{Ino, Instant, Name, mark};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::{Grant, grants::IDLE};
use crate::{
    Rank,
    ledger::Edit,
    namespace::Plan,
    rows::{Key, SessionNo},
};

/// For one session in one directory: enough for a job's drafts, results and logs.
const MAX_PREFIXES: usize = 4;

/// One directory's prefix grants. No prefix is empty, or begins with another.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Sharers {
    by_prefix: BTreeMap<Name, SessionNo>,
    by_session: FxHashMap<SessionNo, Vec<Name>>,
}

impl Sharers {
    /// Replaces all the session's prefixes, and returns whether anyone still has one.
    pub fn set(&mut self, session: SessionNo, prefixes: Vec<Name>) -> bool {
        for old in self.by_session.remove(&session).unwrap_or_default() {
            self.by_prefix.remove(&old);
        }
        if !prefixes.is_empty() {
            self.by_prefix.extend(prefixes.iter().map(|prefix| (prefix.clone(), session)));
            self.by_session.insert(session, prefixes);
        }
        !self.by_session.is_empty()
    }

    pub fn sessions(&self) -> impl Iterator<Item = SessionNo> {
        self.by_session.keys().copied()
    }

    pub fn prefixes_of(&self, session: SessionNo) -> &[Name] {
        self.by_session.get(&session).map_or(&[], Vec::as_slice)
    }

    pub fn covering(&self, name: &Name) -> Option<(&Name, SessionNo)> {
        let (prefix, &session) = self.by_prefix.range(..=name).next_back()?;
        name.starts_with(prefix).then_some((prefix, session))
    }

    fn others_within(&self, prefix: &Name, session: SessionNo) -> bool {
        let from = self.by_prefix.range((Bound::Included(prefix), Bound::Unbounded));
        from.take_while(|(other, _)| other.starts_with(prefix)).any(|(_, &holder)| holder != session)
    }
}

/// What of a directory a row belongs to.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Portion<'a> {
    Name(&'a Name),
    File(Ino),
    /// What every sharer may do at once: check the directory's permissions, and count its names.
    Common,
    Whole,
}

impl Portion<'_> {
    pub fn written(key: &Key, dir: Option<Ino>) -> Portion<'_> {
        match *key {
            Key::Entry(_, ref name) => Portion::Name(name),
            Key::Inode(ino)
            | Key::Counts(ino)
            | Key::Target(ino)
            | Key::Xattrs(ino)
            | Key::Marks(ino)
            | Key::Locks(ino)
            | Key::Lock(ino, _)
            | Key::Chunk(ino, _)
                if Some(ino) != dir =>
            {
                Portion::File(ino)
            }
            _ => Portion::Whole,
        }
    }

    pub fn read(key: &Key, dir: Option<Ino>) -> Portion<'_> {
        match Portion::written(key, dir) {
            Portion::Whole if !matches!(key, Key::Counts(_)) => Portion::Common,
            portion => portion,
        }
    }
}

/// How each session has lately named its files in each shared directory.
#[derive(Default)]
pub struct Habits(FxHashMap<(Ino, SessionNo), Habit>);

#[derive(Default)]
struct Habit {
    /// Its last few names outside its grants.
    strays: Vec<Name>,
    /// A prefix of this length took in somebody else's name.
    too_short: usize,
    idle_at: Instant,
}

fn push_bounded(names: &mut Vec<Name>, name: Name) {
    names.push(name);
    names.drain(..names.len().saturating_sub(MAX_PREFIXES));
}

impl Rank {
    /// Adds to the plan's record the prefix that it earns its author in `dir`, or drops one that it contends.
    pub(super) fn update_prefix_grants(&mut self, dir: Ino, author: Option<SessionNo>, plan: &mut Plan) {
        if let Some(session) = author {
            self.habits.0.entry((dir, session)).or_default().idle_at = self.now.instant + IDLE;
        }
        let nobody = Sharers::default();
        let sharers = self.db.ledger().prefix_grants.get(&dir).unwrap_or(&nobody);
        let stray = plan.local.writes.keys().find_map(|key| match key {
            Key::Entry(within, name) if *within == dir => {
                let grant = sharers.covering(name);
                grant.is_none_or(|(_, holder)| Some(holder) != author).then_some((name, grant))
            }
            _ => None,
        });
        match (stray, author) {
            (Some((_, Some((contended, session)))), _) => {
                mark!("rank: drops a contended prefix");
                self.habits.0.entry((dir, session)).or_default().too_short = contended.len();
                let kept = sharers.prefixes_of(session).iter().filter(|prefix| *prefix != contended);
                plan.edits.push(Edit::PrefixGrants { session, dir, prefixes: kept.cloned().collect() });
            }
            (Some((name, None)), Some(session)) if plan.may_earn_grants() => {
                let habit = self.habits.0.entry((dir, session)).or_default();
                if let Some(prefixes) = habit.widen(sharers, session, name) {
                    plan.edits.push(Edit::PrefixGrants { session, dir, prefixes });
                    self.undurable.granted(Grant::Prefix(session, dir), self.db.submitted() + 1);
                }
            }
            _ => {}
        }
    }

    pub(super) fn idle_prefix_grants(&mut self) -> Vec<Edit> {
        self.habits.0.retain(|_, habit| self.now.instant < habit.idle_at);
        let grants = self.db.ledger().prefix_grants.iter();
        grants
            .flat_map(|(&dir, sharers)| sharers.sessions().map(move |session| (dir, session)))
            .filter(|grant| !self.inherited.contains(grant.1) && !self.habits.0.contains_key(grant))
            .map(|(dir, session)| Edit::PrefixGrants { session, dir, prefixes: Vec::new() })
            .collect()
    }
}

impl Habit {
    /// The session's prefixes with one more: the longest that `name` has in common with an earlier name.
    fn widen(&mut self, sharers: &Sharers, session: SessionNo, name: &Name) -> Option<Vec<Name>> {
        let own = sharers.prefixes_of(session);
        let in_common = |other: &Name| name.iter().zip(other.iter()).take_while(|(a, b)| a == b).count();
        let length = own.iter().chain(&self.strays).map(in_common).max().unwrap_or(0);
        let prefix = Name::new(&name[..length]);
        if length <= self.too_short || sharers.others_within(&prefix, session) {
            push_bounded(&mut self.strays, name.clone());
            return None;
        }
        let mut prefixes: Vec<_> = own.iter().filter(|own| !own.starts_with(&prefix)).cloned().collect();
        push_bounded(&mut prefixes, prefix);
        Some(prefixes)
    }
}
