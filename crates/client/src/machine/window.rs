//! One session's changes, from when they are first sent until they are safe.

use std::collections::VecDeque;

use rankfs_proto::{
    Caller,
    ops::{Change, Outcome},
    session::{Request, RequestId, WINDOW},
    token::Receipt,
};

use super::{
    SessionId, Ticket,
    cache::{Released, Stamp},
};

/// A caller's change. It becomes a new request at each rank that it is sent on to.
pub(super) struct Order {
    pub ticket: Ticket,
    pub caller: Caller,
    pub change: Change,
    pub through: Option<SessionId>,
    /// How often it has been sent on.
    pub detours: u32,
    /// The change as the caller gave it, if a note of an earlier move has diverted it.
    pub given: Option<Box<Change>>,
}

pub(super) struct Sent {
    pub order: Order,
    /// Empty once the change has been answered.
    pub released: Released,
    /// Of its latest sending.
    pub stamp: Stamp,
    pub early: Option<Early>,
}

#[derive(Clone, Copy)]
pub(super) struct Early {
    pub outcome: Outcome,
    pub receipt: Receipt,
    /// Orders it among all of the client's early replies, for syncs.
    pub serial: u64,
}

impl Sent {
    /// The early outcome that the caller has been given. An early `Moved` is kept back until it is safe:
    /// acting on it sooner could run the change at two ranks.
    pub fn told(&self) -> Option<Outcome> {
        self.early.map(|early| early.outcome).filter(|outcome| !matches!(outcome, Outcome::Moved(_)))
    }

    pub fn request(&self, id: RequestId, acked: RequestId) -> Request {
        let Order { caller, change, .. } = &self.order;
        Request { id, acked, caller: caller.clone(), change: change.clone(), released: self.released.clone() }
    }
}

#[derive(Default)]
pub(super) struct Window {
    /// The id of the first in `sent`. All before it are safe.
    acked: RequestId,
    /// None: safe, but behind one that is not.
    sent: VecDeque<Option<Sent>>,
    /// Those that were answered early, in the order in which the replies arrived.
    early: VecDeque<RequestId>,
    /// One has arrived since the rank was last asked to hurry.
    unflushed: bool,
}

impl Window {
    pub fn acked(&self) -> RequestId {
        self.acked
    }

    pub fn is_empty(&self) -> bool {
        self.sent.is_empty()
    }

    pub fn has_room(&self) -> bool {
        (self.sent.len() as u64) < WINDOW
    }

    pub fn open(&mut self, sent: Sent) -> Request {
        let request = sent.request(self.acked + self.sent.len() as u64, self.acked);
        self.sent.push_back(Some(sent));
        request
    }

    pub fn get_mut(&mut self, id: RequestId) -> Option<&mut Sent> {
        let index = self.index(id)?;
        self.sent.get_mut(index)?.as_mut()
    }

    pub fn answered_early(&mut self, id: RequestId, early: Early) {
        if let Some(sent) = self.get_mut(id) {
            sent.early = Some(early);
            self.early.push_back(id);
            self.unflushed = true;
        }
    }

    /// Whether the rank should now be asked to hurry.
    pub fn take_unflushed(&mut self) -> bool {
        std::mem::take(&mut self.unflushed) && !self.early.is_empty()
    }

    /// Forgets a change that is safe.
    pub fn close(&mut self, id: RequestId) -> Option<Sent> {
        let index = self.index(id)?;
        let sent = self.sent.get_mut(index)?.take()?;
        if sent.early.is_some()
            && let Some(place) = self.early.iter().position(|&early| early == id)
        {
            self.early.remove(place);
        }
        while let Some(None) = self.sent.front() {
            self.sent.pop_front();
            self.acked += 1;
        }
        Some(sent)
    }

    /// How many early replies arrived up to and including this one.
    pub fn early_through(&self, id: RequestId) -> usize {
        self.early.iter().position(|&early| early == id).map_or(0, |place| place + 1)
    }

    pub fn close_oldest_early(&mut self) -> Option<Sent> {
        self.close(*self.early.front()?)
    }

    /// In the order of their arrival.
    pub fn early(&self) -> impl Iterator<Item = (RequestId, &Sent, Early)> {
        self.early.iter().filter_map(|&id| {
            let sent = self.sent.get(self.index(id)?)?.as_ref()?;
            Some((id, sent, sent.early?))
        })
    }

    pub fn unanswered(&mut self) -> impl Iterator<Item = (RequestId, &mut Sent)> {
        let open = (self.acked..).zip(&mut self.sent).filter_map(|(id, sent)| Some((id, sent.as_mut()?)));
        open.filter(|(_, sent)| sent.early.is_none())
    }

    pub fn into_open(self) -> impl Iterator<Item = (RequestId, Sent)> {
        (self.acked..).zip(self.sent).filter_map(|(id, sent)| Some((id, sent?)))
    }

    fn index(&self, id: RequestId) -> Option<usize> {
        usize::try_from(id.checked_sub(self.acked)?).ok()
    }
}
