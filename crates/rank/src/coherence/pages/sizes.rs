//! The part of a lease that covers the file's size, which a node may keep when it gives up its pages.
//!
//! A kernel that believes a file to be longer than it is reads zeros, and its size can be lowered only under the file's lock.
//! That lock must be taken *before* the file is cut, as on a local disk: afterwards its holder may be waiting for a page that can
//! no longer be filled. So a truncation first recalls the size. Each node takes its lock, ends its lease, and asks for a new one,
//! which it gets after the truncation. Until it has its lock, it may go on leasing pages.
//!
//! A node that is truncating the file itself has its lock already, and will be given a size with its answer. So truncations take
//! turns, and one that waits for its turn answers its node's recall.

use std::collections::BTreeSet;

use rankfs_namespace::rows::SessionNo;
use rankfs_proto::{
    Ino, mark,
    ops::{Change, SetAttr},
    probe::Breach,
    session::ToClient,
};

use super::{Coherence, LOOK_AT_STORERS_EVERY, PageLeases, Patience, Silence};
use crate::{
    context::Context,
    tasks::{Progress, Wait},
};

/// The turn of one session's truncation.
pub(super) struct Truncation {
    author: SessionNo,
    /// Those that have been told, and have yet to take their locks.
    pub awaited: BTreeSet<SessionNo>,
    /// Those whose own truncations come later.
    queued: BTreeSet<SessionNo>,
    pub patience: Patience,
}

impl PageLeases {
    pub(super) fn is_size_recalled(&self, no: SessionNo, file: Ino) -> bool {
        self.truncations.get(&file).is_some_and(|truncation| truncation.awaited.contains(&no))
    }

    pub(super) fn note_size_answered(&mut self, cx: &mut Context, no: SessionNo, file: Ino) {
        if self.truncations.get_mut(&file).is_some_and(|it| it.awaited.remove(&no) && it.awaited.is_empty()) {
            cx.tasks.wake(Wait::Recalled(file));
        }
    }

    pub(super) fn end_truncation(&mut self, cx: &mut Context, file: Ino) -> Option<Truncation> {
        self.truncations.remove(&file).inspect(|_| cx.tasks.wake(Wait::Recalled(file)))
    }
}

impl Coherence {
    /// Waits until every other node that goes by the file's size has its lock.
    pub(super) fn recall_size(&mut self, cx: &mut Context, file: Ino, author: SessionNo) -> Progress<()> {
        if let Some(earlier) = self.pages.truncations.get_mut(&file).filter(|it| it.author != author) {
            mark!("rank: a truncation waits for another's turn");
            earlier.queued.insert(author);
            self.pages.note_size_answered(cx, author, file);
            return Err(Wait::Recalled(file).into());
        }
        let begun = self.pages.truncations.get(&file);
        let is_told = |no| begun.is_some_and(|it| it.awaited.contains(&no) || it.queued.contains(&no));
        let untold: Vec<_> = self.pages.holders(file).filter(|&no| no != author && !is_told(no)).collect();
        for no in untold {
            mark!("rank: recalls a lease on a size");
            self.tell(cx, no, ToClient::RecallSize(file));
            if self.is_gone_deaf(no, file, cx.now.instant) {
                self.take_lease_away(cx, no, file);
                continue;
            }
            let (patience, (awaited, queued)) = (Patience::new(cx.now.instant), Default::default());
            let truncation = self.pages.truncations.entry(file).or_insert(Truncation {
                author,
                awaited,
                queued,
                patience,
            });
            truncation.awaited.insert(no);
            truncation.patience = Patience::new(cx.now.instant);
        }
        let waits = self.pages.truncations.get(&file).is_some_and(|it| !it.awaited.is_empty());
        if waits && !Breach::UnfencedTruncation.planted() && !Breach::NoRecall.planted() {
            Err(Wait::Recalled(file).into())
        } else {
            Ok(())
        }
    }

    /// For a change whose recalls are done, or that no longer needs any, as when it is refused.
    pub fn end_turn_to_truncate(&mut self, cx: &mut Context, author: SessionNo, change: &Change) {
        if let Change::SetAttr { node, set: SetAttr { size: Some(_), .. } } = change
            && self.pages.truncations.get(&node.ino).is_some_and(|it| it.author == author)
        {
            self.pages.end_truncation(cx, node.ino);
        }
    }

    pub(super) fn lapse_size_recalls(&mut self, cx: &mut Context, silence: &impl Silence) {
        let is_deaf =
            |no, file| self.pages.sessions.contains_key(&no) && self.is_gone_deaf(no, file, cx.now.instant);
        let is_in_vain =
            |file, it: &Truncation| !it.awaited.is_empty() && it.awaited.iter().all(|&no| is_deaf(no, file));
        let due = self
            .pages
            .truncations
            .iter()
            .filter(|&(&file, it)| it.patience.is_over(cx.now.instant) || is_in_vain(file, it));
        for file in due.map(|(&file, _)| file).collect::<BTreeSet<_>>() {
            let (now, awaited) = (cx.now.instant, self.pages.truncations[&file].awaited.clone());
            // Each is asked about, so that their times run side by side.
            if awaited.into_iter().filter(|&no| self.pages.waits_for_storer(no, file, now, silence)).count()
                > 0
            {
                self.pages
                    .truncations
                    .entry(file)
                    .and_modify(|it| it.patience = Patience::until(now + LOOK_AT_STORERS_EVERY));
                continue;
            }
            for no in self.pages.end_truncation(cx, file).into_iter().flat_map(|it| it.awaited) {
                mark!("rank: a recall of a size lapses unanswered");
                self.pages.sessions.entry(no).and_modify(|holder| holder.is_deaf = true);
                self.take_lease_away(cx, no, file);
            }
        }
    }

    /// For a file that is leaving this rank, and whose pages have been recalled. Its readers lease it again where it goes.
    pub(super) fn end_size_leases(&mut self, cx: &mut Context, file: Ino) {
        for no in self.pages.holders(file).collect::<Vec<_>>() {
            self.tell(cx, no, ToClient::SizeUnleased(file));
            self.end_lease(cx, no, file);
        }
    }

    /// The node believes in its pages until it hears this, which it does before it can learn of the change.
    fn take_lease_away(&mut self, cx: &mut Context, no: SessionNo, file: Ino) {
        self.tell(cx, no, ToClient::RecallPages(file));
        self.end_lease(cx, no, file);
    }
}
