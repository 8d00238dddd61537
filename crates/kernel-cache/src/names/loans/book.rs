//! What the kernel has on loan, and what is worth lending.

use std::{collections::BTreeSet, sync::Arc};

use futures::future::join_all;
use rankfs_client::{Client, Receipt, Step, machine::Loan};
use rankfs_fuse::INodeNo;
use rankfs_proto::{Core, Name, access::EXECUTE};
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

use super::walks::Walk;
use crate::Kernel;

const MAX_LOANS: usize = 4096;
/// A walk through a directory may have to wait for the recall of all of them.
const MAX_NAMES_IN_A_DIRECTORY: usize = 128;
const MAX_ASKED_ABOUT: usize = 8;
const MAX_COUNTED: usize = 4 * MAX_LOANS;
/// A name that is seldom used would not repay its recall.
const LOOK_UPS_BEFORE_A_LOAN: u32 = 16;
/// One that finds no room takes another's place after this many.
const LOOK_UPS_BEFORE_AN_EVICTION: u32 = 256;

pub(super) struct Book {
    client: Client,
    kernel: Arc<Kernel>,
    /// By the directory that has the name.
    names: FxHashMap<INodeNo, LentName>,
    by_name: BTreeSet<(Name, u64)>,
    /// By the directory that they are in, the oldest first.
    by_directory: FxHashMap<INodeNo, Vec<INodeNo>>,
    in_doubt: FxHashMap<INodeNo, FxHashSet<INodeNo>>,
    look_ups: FxHashMap<INodeNo, u32>,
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
            names: FxHashMap::default(),
            by_name: BTreeSet::new(),
            by_directory: FxHashMap::default(),
            in_doubt: FxHashMap::default(),
            look_ups: FxHashMap::default(),
            on_their_way: FxHashMap::default(),
            walks: FxHashMap::default(),
            is_closed: false,
        }
    }

    pub fn review(&mut self) -> Receipt {
        let (ended, receipt) = self.client.review_loans();
        ended.into_iter().for_each(|ino| self.doubt(self.kernel.id(ino)));
        receipt
    }

    pub fn note_request(&mut self, thread: u32) {
        self.on_their_way.remove(&thread);
    }

    /// Whether the kernel would let a walk that is under way through this directory, and the ranks would not.
    pub fn must_refuse_a_walk(&self, dir: &Core) -> bool {
        let mut privileged = self.walks.values().filter_map(|walk| walk.privileged.as_ref());
        privileged.any(|caller| self.client.may(caller, EXECUTE, dir).is_err())
    }

    pub fn lend_name(&mut self, thread: u32, place: (INodeNo, Name), id: INodeNo, step: Step) -> bool {
        if self.look_ups.len() >= MAX_COUNTED {
            self.look_ups.clear();
        }
        let look_ups = self.look_ups.entry(id).or_default();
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
            let loan = Loan { dir, name: place.1.clone(), step };
            if self.names.len() >= MAX_LOANS
                || self.names_in(place.0).len() >= MAX_NAMES_IN_A_DIRECTORY
                || !self.client.lend(loan.clone())
            {
                return false;
            }
            self.enter(id, place, loan);
        }
        self.on_their_way.insert(thread, id);
        true
    }

    fn may_lend_name(&self, (dir, name): &(INodeNo, Name)) -> bool {
        !self.is_closed
            && !self.kernel.has_statx_from_memory()
            && !self.walks.values().any(|walk| walk.must_look_up(*dir, name))
            && self.kernel.last_core(*dir).is_some_and(|core| !self.must_refuse_a_walk(&core))
    }

    pub fn names_in(&self, dir: INodeNo) -> &[INodeNo] {
        self.by_directory.get(&dir).map_or(&[], Vec::as_slice)
    }

    fn is_in_doubt(&self, id: INodeNo, dir: INodeNo) -> bool {
        self.in_doubt.get(&dir).is_some_and(|ids| ids.contains(&id))
    }

    pub fn doubts_a_name_in(&self, dir: INodeNo) -> bool {
        self.in_doubt.contains_key(&dir)
    }

    fn doubt(&mut self, id: INodeNo) {
        if let Some(LentName { place: (dir, _), loan, .. }) = self.names.get(&id) {
            self.kernel.epoch.end();
            self.client.end_loan(loan.ino());
            self.in_doubt.entry(*dir).or_default().insert(id);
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
        self.doubt_all()
    }

    pub fn doubt_all(&mut self) -> Vec<INodeNo> {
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
            async move { _ = client.own_step(loan.dir, &loan.name).await }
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

    pub fn give_up_recall(&mut self, id: INodeNo) {
        self.names.get_mut(&id).into_iter().for_each(|lent| lent.is_being_recalled = false);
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

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct SavedBook {
    names: Vec<(INodeNo, (INodeNo, Name), Loan)>,
    on_their_way: FxHashMap<u32, INodeNo>,
    walks: FxHashMap<u32, Walk>,
    is_closed: bool,
}

impl Book {
    pub fn is_recalling_any(&self) -> bool {
        self.in_doubt.values().flatten().any(|id| self.names[id].is_being_recalled)
    }

    pub fn save(&self) -> SavedBook {
        let Book {
            names,
            on_their_way,
            walks,
            is_closed,
            client: _,
            kernel: _,
            by_name: _,
            by_directory: _,
            in_doubt: _,
            look_ups: _,
        } = self;
        let names = names.iter().map(|(&id, lent)| (id, lent.place.clone(), lent.loan.clone())).collect();
        SavedBook { names, on_their_way: on_their_way.clone(), walks: walks.clone(), is_closed: *is_closed }
    }

    /// The kernel still has the names. Each is in doubt, since the successor's cache vouches for none.
    pub fn resume(&mut self, SavedBook { names, on_their_way, walks, is_closed }: SavedBook) {
        (self.on_their_way, self.walks, self.is_closed) = (on_their_way, walks, is_closed);
        for (id, place, loan) in names {
            self.enter(id, place, loan);
            self.doubt(id);
        }
    }

    fn enter(&mut self, id: INodeNo, place: (INodeNo, Name), loan: Loan) {
        self.by_directory.entry(place.0).or_default().push(id);
        self.by_name.insert((place.1.clone(), id.0));
        self.names.insert(id, LentName { place, loan, is_being_recalled: false });
    }
}
