//! Prefix grants: early replies in a directory that several sessions write to.
//!
//! Jobs that share a directory mostly keep to names of their own, such as `sample7.*`. So a session is granted
//! the names with some prefix, and the files there that it made itself. Like a write grant, that is exclusive:
//! no replay depends on another, and a dead client blocks only its own names and the listing.

use rankfs_namespace::{
    Plan,
    rows::{Key, SessionNo},
};
use rankfs_proto::{Ino, Instant, Name, mark};
use rustc_hash::FxHashMap;

use super::{Coherence, grants::IDLE, undurable::Grant};
use crate::{
    context::Context,
    ledger::{Edit, Edits, Sharers},
};

/// For one session in one directory: enough for a job's drafts, results and logs.
const MAX_PREFIXES: usize = 4;

/// How each session has lately named its files in each shared directory.
#[derive(Default)]
pub struct NamingHistory(FxHashMap<(Ino, SessionNo), Naming>);

#[derive(Default)]
struct Naming {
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

impl Coherence {
    /// Adds to the plan's record the prefix that it earns its author in `dir`, or drops one that it contends.
    pub(super) fn update_prefix_grants(
        &mut self,
        cx: &mut Context,
        dir: Ino,
        author: Option<SessionNo>,
        plan: &Plan,
        edits: &mut Edits,
    ) {
        if let Some(session) = author {
            self.naming.0.entry((dir, session)).or_default().idle_at = cx.now.instant + IDLE;
        }
        let nobody = Sharers::default();
        let sharers = cx.db.ledger().prefix_grants.get(&dir).unwrap_or(&nobody);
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
                self.naming.0.entry((dir, session)).or_default().too_short = contended.len();
                let kept = sharers.prefixes_of(session).iter().filter(|prefix| *prefix != contended);
                edits.push(Edit::PrefixGrants { session, dir, prefixes: kept.cloned().collect() });
            }
            (Some((name, None)), Some(session)) if plan.may_earn_grants() => {
                let naming = self.naming.0.entry((dir, session)).or_default();
                if let Some(prefixes) = naming.widen(sharers, session, name) {
                    edits.push(Edit::PrefixGrants { session, dir, prefixes });
                    self.undurable.granted(Grant::Prefix(session, dir), cx.db.submitted() + 1);
                }
            }
            _ => {}
        }
    }

    pub(super) fn idle_prefix_grants(&mut self, cx: &mut Context) -> Vec<Edit> {
        self.naming.0.retain(|_, naming| cx.now.instant < naming.idle_at);
        let grants = cx.db.ledger().prefix_grants.iter();
        grants
            .flat_map(|(&dir, sharers)| sharers.sessions().map(move |session| (dir, session)))
            .filter(|grant| {
                !cx.db.ledger().owe_replays.contains(&grant.1) && !self.naming.0.contains_key(grant)
            })
            .map(|(dir, session)| Edit::PrefixGrants { session, dir, prefixes: Vec::new() })
            .collect()
    }
}

impl Naming {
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
