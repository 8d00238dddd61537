//! What the kernel has on loan, and what is worth lending.

use std::{collections::BTreeSet, sync::Arc};

use fuser::INodeNo;
use futures::future::join_all;
use rankfs_client::{
    Client, Step,
    machine::{Loan, LoanKey},
};
use rankfs_proto::{Attr, Caller, Counts, Name};
use rustc_hash::{FxHashMap, FxHashSet};

use super::walks::Walk;
use crate::{kernel::Kernel, process::Purpose};

/// Of each kind. When a lease lapses, taking all attributes back is a system call for each.
const MAX_LOANS: usize = 4096;
const MAX_ASKED_ABOUT: usize = 8;
const MAX_COUNTED: usize = 4 * MAX_LOANS;
/// A name that is seldom used would not repay its recall.
const LOOK_UPS_BEFORE_A_LOAN: u32 = 16;
/// The kernel marks attributes as valid before it copies them, and `stat` takes no lock. So it must have the same ones already.
const CHECKS_BEFORE_A_LOAN: u32 = 4;

pub(super) struct Book {
    client: Client,
    kernel: Arc<Kernel>,
    /// With the directory's parent.
    attributes: FxHashMap<INodeNo, (Attr, INodeNo)>,
    /// By the directory that has the name.
    names: FxHashMap<INodeNo, LentName>,
    by_name: BTreeSet<(Name, u64)>,
    /// By the directory that they are in.
    in_doubt: FxHashMap<INodeNo, FxHashSet<INodeNo>>,
    look_ups: FxHashMap<INodeNo, u32>,
    /// How often in a row each directory has had these counts.
    checks: FxHashMap<INodeNo, (Counts, u32)>,
    /// The name that was lent in a thread's last answer. The kernel takes that in when the thread next runs.
    on_their_way: FxHashMap<u32, INodeNo>,
    /// By thread, those that do more than pass.
    pub walks: FxHashMap<u32, Walk>,
    /// Nothing is lent any more.
    is_closed: bool,
}

struct LentName {
    place: (INodeNo, Name),
    loan: Loan,
    is_being_recalled: bool,
}

impl Book {
    pub fn new(client: Client, kernel: Arc<Kernel>) -> Book {
        Book {
            client,
            kernel,
            attributes: FxHashMap::default(),
            names: FxHashMap::default(),
            by_name: BTreeSet::new(),
            in_doubt: FxHashMap::default(),
            look_ups: FxHashMap::default(),
            checks: FxHashMap::default(),
            on_their_way: FxHashMap::default(),
            walks: FxHashMap::default(),
            is_closed: false,
        }
    }

    pub fn review(&mut self) {
        for key in self.client.review_loans() {
            match key {
                LoanKey::Attributes(ino) => self.take_attributes_back(self.kernel.id(ino)),
                LoanKey::NameOf(ino) => self.doubt(self.kernel.id(ino)),
            }
        }
    }

    pub fn note_request(&mut self, thread: u32) {
        self.on_their_way.remove(&thread);
    }

    /// No name in the directory may be in doubt.
    pub fn lend_attributes(&mut self, id: INodeNo, attr: &Attr) -> bool {
        if self.is_closed || self.kernel.is_start(id) || id != self.kernel.id(attr.handle.ino) {
            return false;
        }
        let (counts, checks) = counter(&mut self.checks, id);
        *checks =
            if std::mem::replace(counts, attr.counts) == attr.counts { checks.saturating_add(1) } else { 1 };
        let is_busy = *checks > CHECKS_BEFORE_A_LOAN;
        let Some(parent) = self.kernel.position(id).map(|position| position.parent) else { return false };
        let is_lent = self.attributes.get(&id).is_some_and(|(lent, above)| lent == attr && *above == parent);
        if !is_lent {
            self.take_attributes_back(id);
        }
        if !is_busy
            || self.walks.values().any(|walk| walk.may_step_to(id, parent))
            || !(is_lent
                || self.attributes.len() < MAX_LOANS && self.client.lend(Loan::Attributes(attr.clone())))
        {
            return false;
        }
        self.attributes.insert(id, (attr.clone(), parent));
        self.kernel.begin_lending_attributes(id)
    }

    pub fn take_attributes_back(&mut self, id: INodeNo) {
        if let Some((attr, _)) = self.attributes.remove(&id) {
            self.client.end_loan(LoanKey::Attributes(attr.handle.ino));
            self.kernel.take_attributes_back(id);
        }
    }

    /// `is_wanted` is given each directory and its parent.
    pub fn take_attributes_back_if(&mut self, is_wanted: impl Fn(INodeNo, INodeNo) -> bool) {
        let wanted = self.attributes.iter().filter(|(id, (_, parent))| is_wanted(**id, *parent));
        for id in wanted.map(|(&id, _)| id).collect::<Vec<_>>() {
            self.take_attributes_back(id);
        }
    }

    pub fn lend_name(&mut self, thread: u32, place: (INodeNo, Name), id: INodeNo, step: Step) -> bool {
        let look_ups = counter(&mut self.look_ups, id);
        *look_ups = look_ups.saturating_add(1);
        if *look_ups <= LOOK_UPS_BEFORE_A_LOAN
            || id != self.kernel.id(step.entry.handle.ino)
            || self.on_their_way.len() >= MAX_COUNTED
            || !self.may_lend_name(&place)
            || !self.kernel.is_settled_at(id, &place)
        {
            return false;
        }
        if let Some(lent) = self.names.get(&id) {
            if lent.place != place || self.is_in_doubt(id, place.0) {
                return false;
            }
        } else {
            let Ok(dir) = self.kernel.handle(place.0) else { return false };
            let loan = Loan::Name { dir, name: place.1.clone(), step };
            if self.names.len() >= MAX_LOANS || !self.client.lend(loan.clone()) {
                return false;
            }
            self.by_name.insert((place.1.clone(), id.0));
            self.names.insert(id, LentName { place, loan, is_being_recalled: false });
        }
        self.on_their_way.insert(thread, id);
        true
    }

    fn may_lend_name(&self, (dir, name): &(INodeNo, Name)) -> bool {
        let must_look_it_up = |walk: &Walk| match &walk.purpose {
            Purpose::Change(names) => names.contains(name),
            Purpose::Unknown => self.kernel.is_start(*dir),
            _ => false,
        };
        !self.is_closed && !self.walks.values().any(must_look_it_up)
    }

    fn is_in_doubt(&self, id: INodeNo, dir: INodeNo) -> bool {
        self.in_doubt.get(&dir).is_some_and(|ids| ids.contains(&id))
    }

    fn doubt(&mut self, id: INodeNo) {
        if let Some(LentName { place: (dir, _), loan, .. }) = self.names.get(&id) {
            self.client.end_loan(loan.key());
            self.in_doubt.entry(*dir).or_default().insert(id);
            self.take_attributes_back(*dir);
        }
    }

    /// In whichever directories it is lent.
    pub fn doubt_name(&mut self, name: &Name) {
        let ids =
            self.by_name.range((name.clone(), 0)..=(name.clone(), u64::MAX)).map(|&(_, id)| INodeNo(id));
        ids.collect::<Vec<_>>().into_iter().for_each(|id| self.doubt(id));
    }

    /// Returns them.
    pub fn doubt_names_in(&mut self, is_wanted: impl Fn(INodeNo) -> bool) -> Vec<INodeNo> {
        let ids: Vec<_> =
            self.names.iter().filter(|(_, lent)| is_wanted(lent.place.0)).map(|(&id, _)| id).collect();
        ids.iter().for_each(|&id| self.doubt(id));
        ids
    }

    /// Returns the names that are still to be recalled.
    pub fn close(&mut self) -> Vec<INodeNo> {
        self.is_closed = true;
        self.take_attributes_back_if(|_, _| true);
        self.doubt_names_in(|_| true)
    }

    /// Ends the doubt about those that the cache has again, and returns the others.
    pub fn settle_names_in(&mut self, dir: INodeNo) -> Vec<INodeNo> {
        let Some(mut ids) = self.in_doubt.remove(&dir) else { return Vec::new() };
        ids.retain(|id| {
            let lent = &self.names[id];
            lent.is_being_recalled || !self.may_lend_name(&lent.place) || !self.client.lend(lent.loan.clone())
        });
        let left = Vec::from_iter(ids.iter().copied());
        self.in_doubt.extend((!ids.is_empty()).then_some((dir, ids)));
        left
    }

    /// Brings some of these names into the cache again. An answer also renews its rank's lease, for the others.
    pub fn ask_about(&self, ids: &[INodeNo]) -> impl Future<Output = Vec<()>> + use<> {
        let ask = |id| {
            let (client, loan) = (self.client.clone(), self.names[id].loan.clone());
            async move {
                if let Loan::Name { dir, name, .. } = loan {
                    _ = client.step(&Caller::root(), dir, &name).await;
                }
            }
        };
        join_all(ids.iter().take(MAX_ASKED_ABOUT).map(ask))
    }

    pub fn has_names_above(&self, mut id: INodeNo) -> bool {
        for _ in 0..self.names.len() {
            match self.names.get(&id) {
                Some(lent) if !self.is_in_doubt(id, lent.place.0) => id = lent.place.0,
                _ => break,
            }
        }
        id == INodeNo::ROOT
    }

    /// A name in doubt stays until somebody walks through its directory, which may be never.
    pub fn name_to_make_room(&self) -> Option<INodeNo> {
        (self.names.len() >= MAX_LOANS).then(|| self.in_doubt.values().flatten().next().copied())?
    }

    /// For a name in doubt. Gives its place, and the threads that may have yet to take it in. None if it has begun already.
    pub fn begin_recall(&mut self, id: INodeNo) -> Option<((INodeNo, Name), Vec<u32>)> {
        let lent = self.names.get_mut(&id).filter(|lent| !lent.is_being_recalled)?;
        lent.is_being_recalled = true;
        let threads = self.on_their_way.extract_if(|_, name| *name == id).map(|(thread, _)| thread);
        Some((lent.place.clone(), threads.collect()))
    }

    pub fn end_recall(&mut self, id: INodeNo) {
        let Some(LentName { place: (dir, name), .. }) = self.names.remove(&id) else { return };
        self.by_name.remove(&(name, id.0));
        self.look_ups.remove(&id);
        if self.in_doubt.get_mut(&dir).is_some_and(|ids| ids.remove(&id) && ids.is_empty()) {
            self.in_doubt.remove(&dir);
        }
    }

    pub fn has_name(&self, (dir, name): &(INodeNo, Name)) -> bool {
        let mut ids = self.by_name.range((name.clone(), 0)..=(name.clone(), u64::MAX));
        ids.any(|&(_, id)| self.names[&INodeNo(id)].place.0 == *dir)
    }
}

fn counter<T: Default>(counters: &mut FxHashMap<INodeNo, T>, id: INodeNo) -> &mut T {
    if counters.len() >= MAX_COUNTED {
        counters.clear();
    }
    counters.entry(id).or_default()
}
