//! What the kernel has on loan, and what is worth lending.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use fuser::INodeNo;
use futures::future::join_all;
use rankfs_client::{
    Client, Step,
    machine::{Loan, LoanKey},
};
use rankfs_proto::{Attr, Caller, Core, Counts, Name, access::EXECUTE};
use rustc_hash::{FxHashMap, FxHashSet};

use super::{search::Searches, walks::Walk};
use crate::{kernel::Kernel, process::Purpose};

/// Of each kind. When a lease lapses, taking all attributes back is a system call for each.
const MAX_LOANS: usize = 4096;
/// A walk through a directory may have to wait for the recall of all of them.
const MAX_NAMES_IN_A_DIRECTORY: usize = 128;
/// The kernel counts from when its caller next runs. So the shorter this is, the later that may be.
const LONGEST_TERM: Duration = Duration::from_millis(250);
/// The kernel's clock moves in ticks of up to 10 ms, and rounds a term up.
const END_BEFORE_THE_LEASE: Duration = Duration::from_millis(100);
const MAX_ASKED_ABOUT: usize = 8;
const MAX_COUNTED: usize = 4 * MAX_LOANS;
/// A name that is seldom used would not repay its recall.
const LOOK_UPS_BEFORE_A_LOAN: u32 = 16;
/// One that finds no room takes another's place after this many.
const LOOK_UPS_BEFORE_AN_EVICTION: u32 = 256;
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
    /// By the directory that they are in, the oldest first.
    by_directory: FxHashMap<INodeNo, Vec<INodeNo>>,
    in_doubt: FxHashMap<INodeNo, FxHashSet<INodeNo>>,
    look_ups: FxHashMap<INodeNo, u32>,
    /// How often in a row each directory has had these counts.
    checks: FxHashMap<INodeNo, (Counts, u32)>,
    /// The name that was lent in a thread's last answer. The kernel takes that in when the thread next runs.
    on_their_way: FxHashMap<u32, INodeNo>,
    /// By thread, those that do more than pass.
    pub walks: FxHashMap<u32, Walk>,
    searches: Arc<Searches>,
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
            by_directory: FxHashMap::default(),
            in_doubt: FxHashMap::default(),
            look_ups: FxHashMap::default(),
            checks: FxHashMap::default(),
            on_their_way: FxHashMap::default(),
            walks: FxHashMap::default(),
            searches: Arc::default(),
            is_closed: false,
        }
    }

    /// Gives the time for which attributes may be lent now.
    pub fn review(&mut self) -> Duration {
        let (ended, lease) = self.client.review_loans();
        for key in ended {
            match key {
                LoanKey::Attributes(ino) => self.take_attributes_back(self.kernel.id(ino)),
                LoanKey::NameOf(ino) => self.doubt(self.kernel.id(ino)),
            }
        }
        lease.saturating_sub(END_BEFORE_THE_LEASE).min(LONGEST_TERM)
    }

    pub fn note_request(&mut self, thread: u32) {
        self.on_their_way.remove(&thread);
    }

    pub fn note_check_of_a_start(&self, id: INodeNo) {
        if id != INodeNo::ROOT && !self.is_closed {
            self.searches.note_check(&self.kernel);
        }
    }

    /// No name in the directory may be in doubt. Gives the loan's term.
    pub fn lend_attributes(&mut self, id: INodeNo, attr: &Attr) -> Option<Duration> {
        if self.is_closed || id != self.kernel.id(attr.handle.ino) {
            return None;
        } else if self.kernel.is_start(id) {
            self.note_check_of_a_start(id);
            return None;
        }
        let (counts, checks) = counter(&mut self.checks, id);
        *checks =
            if std::mem::replace(counts, attr.counts) == attr.counts { checks.saturating_add(1) } else { 1 };
        let is_busy = *checks > CHECKS_BEFORE_A_LOAN;
        let parent = self.kernel.position(id)?.parent;
        let is_lent = self.attributes.get(&id).is_some_and(|(lent, above)| lent == attr && *above == parent);
        if !is_lent {
            self.take_attributes_back(id);
        }
        if !is_busy
            || self.walks.values().any(|walk| walk.may_step_to(id, parent))
            || self.must_refuse_a_walk(&attr.core)
            || !(is_lent
                || self.attributes.len() < MAX_LOANS && self.client.lend(Loan::Attributes(attr.clone())))
        {
            return None;
        }
        self.attributes.insert(id, (attr.clone(), parent));
        let term = self.review();
        (self.attributes.contains_key(&id) && self.kernel.begin_lending_attributes(id)).then_some(term)
    }

    /// Whether the kernel would let a walk that is under way through this directory, and the ranks would not.
    pub fn must_refuse_a_walk(&self, dir: &Core) -> bool {
        let mut privileged = self.walks.values().filter_map(|walk| walk.privileged.as_ref());
        privileged.any(|caller| self.client.may(caller, EXECUTE, dir).is_err())
    }

    pub fn take_back_what_is_closed_to(&mut self, caller: &Caller) {
        let client = self.client.clone();
        self.take_attributes_back_if(|_, _, dir| client.may(caller, EXECUTE, dir).is_err());
    }

    pub fn take_attributes_back(&mut self, id: INodeNo) {
        if let Some((attr, _)) = self.attributes.remove(&id) {
            self.client.end_loan(LoanKey::Attributes(attr.handle.ino));
            self.kernel.take_attributes_back(id);
        }
    }

    /// `is_wanted` is given each directory, its parent and its core.
    pub fn take_attributes_back_if(&mut self, is_wanted: impl Fn(INodeNo, INodeNo, &Core) -> bool) {
        let wanted =
            self.attributes.iter().filter(|(id, (attr, parent))| is_wanted(**id, *parent, &attr.core));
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
            if self.names.len() >= MAX_LOANS
                || self.names_in(place.0).len() >= MAX_NAMES_IN_A_DIRECTORY
                || !self.client.lend(loan.clone())
            {
                return false;
            }
            // Their term may be longer than this name's lease.
            self.kernel.take_attributes_back(place.0);
            self.by_directory.entry(place.0).or_default().push(id);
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
        !self.is_closed
            && !self.walks.values().any(must_look_it_up)
            && self.kernel.last_core(*dir).is_some_and(|core| !self.must_refuse_a_walk(&core))
    }

    fn names_in(&self, dir: INodeNo) -> &[INodeNo] {
        self.by_directory.get(&dir).map_or(&[], Vec::as_slice)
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

    pub fn doubt_names_in(&mut self, dir: INodeNo) {
        Vec::from(self.names_in(dir)).into_iter().for_each(|id| self.doubt(id));
    }

    /// Returns the names that are still to be recalled.
    pub fn close(&mut self) -> Vec<INodeNo> {
        self.is_closed = true;
        self.take_attributes_back_if(|_, _, _| true);
        let ids = Vec::from_iter(self.names.keys().copied());
        ids.iter().for_each(|&id| self.doubt(id));
        ids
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

    /// Puts a name in doubt whose recall would make room for this one, which has just been looked up.
    pub fn name_to_make_room(&mut self, id: INodeNo, dir: INodeNo) -> Option<INodeNo> {
        let is_crowded = self.names_in(dir).len() >= MAX_NAMES_IN_A_DIRECTORY;
        if !is_crowded && self.names.len() < MAX_LOANS {
            return None;
        }
        let look_ups = *self.look_ups.get(&id)?;
        let is_busy = look_ups.is_multiple_of(LOOK_UPS_BEFORE_AN_EVICTION);
        let old = if is_crowded {
            *self.names_in(dir).first().filter(|_| is_busy)?
        } else {
            // A name in doubt stays until somebody walks through its directory, which may be never.
            *self.in_doubt.values().flatten().next().or(self.names.keys().next().filter(|_| is_busy))?
        };
        self.doubt(old);
        Some(old)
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
        let siblings = self.by_directory.entry(dir).or_default();
        siblings.retain(|&other| other != id);
        if siblings.is_empty() {
            self.by_directory.remove(&dir);
        }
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
