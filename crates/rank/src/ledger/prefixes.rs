//! Which sessions are granted which names of a shared directory.

use std::{collections::BTreeMap, ops::Bound};

use rankfs_namespace::rows::SessionNo;
use rankfs_proto::Name;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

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

    pub fn others_within(&self, prefix: &Name, session: SessionNo) -> bool {
        let from = self.by_prefix.range((Bound::Included(prefix), Bound::Unbounded));
        from.take_while(|(other, _)| other.starts_with(prefix)).any(|(_, &holder)| holder != session)
    }
}
