//! One session's changes, from when they are asked for until they are safe.

use std::collections::{BTreeMap, VecDeque};

use rankfs_proto::{
    Caller, Ino, Instant,
    lock::FileLock,
    ops::{Change, Outcome, Write, WriteKind},
    session::{Acked, Deposit, Proviso, Request, RequestId, Terms, ToRank, WINDOW},
    token::Receipt,
};

use super::{
    SessionId, Ticket,
    cache::{Stamp, Touched},
    env::Env,
    link::Link,
    shares::{Placed, Shares},
};

/// A full window is then half of what a rank keeps for a session. Beyond that the rank would turn requests away whoever
/// they were for, and one user's small files would keep the others out.
const BYTES_PER_PLACE: usize = 8 << 10;

/// A caller's change. It becomes a new request at each rank that it is sent on to.
pub(super) struct Order {
    pub ticket: Ticket,
    /// It was asked for after the early replies with a lower one.
    pub serial: u64,
    pub caller: Caller,
    /// It rests until an earlier step at another rank can no longer be lost.
    pub is_held: bool,
    /// The unsafe steps at other ranks that its rank must journal before it.
    pub carried: Vec<Deposit>,
    /// Its rank has refused those, and they have since become safe or been deposited.
    pub has_waited: bool,
    pub change: Change,
    /// What the name that it removes or moves led to, and the name that it replaces, as far as is known.
    pub named: [Option<Ino>; 2],
    pub through: Option<SessionId>,
    /// How often it has been sent on.
    pub detours: u32,
    /// The change as the caller gave it, if a note of an earlier move has diverted it.
    pub given: Option<Box<Change>>,
    /// Its caller has gone, so it is to happen only if the rank has it already.
    pub is_abandoned: bool,
    /// Its client has doubted its locks or stopped since it was placed, so it too happens only if the rank has it already.
    pub is_withdrawn: bool,
    /// The locks that its rank must find.
    pub grounds: Box<[FileLock]>,
}

impl Placed for Order {
    fn places(&self) -> usize {
        let carried = Deposit::check_carried(&self.carried).unwrap_or_default();
        1 + (self.change.check().unwrap_or_default() + carried) / BYTES_PER_PLACE
    }

    fn process_group(&self) -> Option<u32> {
        self.caller.process_group
    }
}

impl Order {
    /// The directories and files that it changes. Only the outcome says which one it has made.
    pub fn touched(&self, outcome: Option<Outcome>) -> impl Iterator<Item = Ino> + use<> {
        let made = outcome.and_then(|it| if let Outcome::Node(attr) = it { Some(attr.handle) } else { None });
        let handles = [Some(self.change.home()), self.change.other(), made];
        handles.map(|handle| Some(handle?.ino)).into_iter().chain(self.named).flatten()
    }

    /// False for locks and housekeeping, which leave every name, attribute and byte as it is.
    pub fn alters_files(&self) -> bool {
        !matches!(
            self.change,
            Change::Lock { .. }
                | Change::UseProgram { .. }
                | Change::ReserveBlocks { .. }
                | Change::ReleaseBlocks { .. }
                | Change::Write { write: Write { kind: WriteKind::Compact { .. }, .. }, .. }
        )
    }

    pub fn alters_contents_of(&self, file: Ino) -> bool {
        self.change.alters_contents() && self.change.home().ino == file
    }

    pub fn is_wanted(&self) -> bool {
        !self.is_abandoned && !self.is_withdrawn
    }

    /// Whether it is this call's, and may be left undone. Locks and blocks have state here that rests on the answer.
    pub fn can_abandon(&self, ticket: Ticket) -> bool {
        let is_bare_write = matches!(&self.change, Change::Write { write, .. } if write.extents.is_empty());
        self.ticket == ticket && (is_bare_write || self.expires() || self.caller.must_confirm)
    }

    pub fn appends(&self) -> bool {
        matches!(self.change, Change::Write { write: Write { kind: WriteKind::Append, .. }, .. })
    }

    /// Whether it can take a name or bytes away, or replace an attribute.
    pub fn destroys(&self) -> bool {
        use Change::{Rename, Rmdir, SetAttr, SetXattr, Unlink};
        match &self.change {
            Unlink { .. } | Rmdir { .. } | Rename { .. } | SetAttr { .. } | SetXattr { .. } => true,
            Change::Write { write, .. } => matches!(write.kind, WriteKind::Erase(_)),
            _ => false,
        }
    }

    /// Whether it has a [deadline](super::deadlines) for its caller's sake. A commit has none, since its bytes may have been acknowledged.
    pub fn expires(&self) -> bool {
        use Change::{Link, Make, Rename, Rmdir, SetAttr, SetXattr, Unlink};
        matches!(
            self.change,
            Make { .. }
                | Link { .. }
                | Unlink { .. }
                | Rmdir { .. }
                | Rename { .. }
                | SetAttr { .. }
                | SetXattr { .. }
                | Change::Write { write: Write { kind: WriteKind::Erase(_), .. }, .. }
        )
    }
}

pub(super) struct Sent {
    pub order: Order,
    /// Empty once the change has been answered.
    pub touched: Touched,
    /// Of its latest sending.
    pub stamp: Stamp,
    pub early: Option<Early>,
    /// By now every deadline that it has been given has passed.
    pub last_chance: Instant,
    /// When its rank was last told that it is still wanted.
    pub confirmed_at: Option<Instant>,
}

#[derive(Clone)]
pub(super) struct Early {
    pub outcome: Outcome,
    pub receipt: Receipt,
    /// Orders it among all of the client's early replies, for syncs.
    pub serial: u64,
    pub at: Instant,
    /// If it is, so are all before it.
    pub is_deposited: bool,
}

impl Sent {
    /// The early outcome that the caller has been given. An early `Moved` is kept back until it is safe:
    /// acting on it sooner could run the change at two ranks.
    pub fn told(&self) -> Option<Outcome> {
        self.early.clone().map(|early| early.outcome).filter(|outcome| !matches!(outcome, Outcome::Moved(_)))
    }

    /// For one that has had no answer.
    pub fn message(&mut self, id: RequestId, acked: Acked, link: &Link, env: &Env) -> ToRank {
        let request = self.request(id, acked);
        let is_before_sync = env.sync_habit.expects_sync_after(&request.change);
        let terms = self.next_terms(link.clock, env);
        if !(self.order.carried.is_empty() || self.order.has_waited || request.proviso == Proviso::Abandoned)
        {
            ToRank::Carrying { steps: self.order.carried.clone(), request: Box::new(request), terms }
        } else if is_before_sync || terms != Terms::default() {
            ToRank::ChangeOn(Terms { is_before_sync, ..terms }, request)
        } else {
            ToRank::Change(request)
        }
    }

    pub fn request(&self, id: RequestId, acked: Acked) -> Request {
        let Order { caller, change, .. } = &self.order;
        let proviso = match &self.order.grounds {
            _ if self.early.is_some() => Proviso::None,
            _ if !self.order.is_wanted() => Proviso::Abandoned,
            locks if locks.is_empty() => Proviso::None,
            locks => Proviso::Holds(locks.clone()),
        };
        Request {
            id,
            acked,
            caller: caller.clone(),
            change: change.clone(),
            released: self.touched.released.clone(),
            kept: self.touched.kept.clone(),
            proviso,
        }
    }
}

pub(super) struct Window {
    /// Changes that wait for the welcome, or for a place.
    unsent: Shares<Order>,
    sent: BTreeMap<RequestId, Sent>,
    next_id: RequestId,
    /// One more than the highest id that is safe.
    safe_end: RequestId,
    /// Those that were answered early, in the order in which the replies arrived.
    early: VecDeque<RequestId>,
    /// One has arrived since the rank was last asked to hurry.
    unflushed: bool,
    /// The rank has carried all the other ranks' early replies with a lower serial that were unsafe.
    pub has_carried_below: u64,
}

impl Default for Window {
    fn default() -> Window {
        let (unsent, sent, early) = (Shares::new(WINDOW as usize), BTreeMap::new(), VecDeque::new());
        Window { unsent, sent, next_id: 0, safe_end: 0, early, unflushed: false, has_carried_below: 0 }
    }
}

impl Window {
    /// For a session all of whose changes before this one are safe.
    pub fn starting_at(id: RequestId) -> Window {
        Window { next_id: id, safe_end: id, ..Window::default() }
    }

    pub fn next_id(&self) -> RequestId {
        self.next_id
    }

    pub fn acked(&self) -> Acked {
        Acked { below: self.safe_end, except: self.sent.range(..self.safe_end).map(|(&id, _)| id).collect() }
    }

    /// Whether every change that was sent is safe.
    pub fn is_empty(&self) -> bool {
        self.sent.is_empty()
    }

    pub fn is_idle(&self) -> bool {
        self.unsent.is_idle()
    }

    pub fn push(&mut self, order: Order) {
        self.unsent.push(order.caller.uid, order);
    }

    /// Numbers the next change that has a place, if there is one.
    pub fn open_next(
        &mut self,
        prepare: impl FnOnce(Order) -> Sent,
        link: &Link,
        env: &Env,
    ) -> Option<ToRank> {
        let (mut sent, id) = (prepare(self.unsent.pop()?), self.next_id);
        let message = sent.message(id, self.acked(), link, env);
        self.sent.insert(id, sent);
        self.next_id += 1;
        Some(message)
    }

    /// Says whether the call's change had not been sent, and so is gone.
    pub fn abandon(&mut self, ticket: Ticket, link: &Link, env: &mut Env) -> bool {
        for (id, sent) in self.unanswered().filter(|(_, sent)| sent.order.can_abandon(ticket)) {
            sent.order.is_abandoned = true;
            // On a new connection, its proviso says the same.
            if link.is_welcomed() {
                link.send(ToRank::Withdraw(id), env);
            }
        }
        self.unsent.retain(|order| !order.can_abandon(ticket))
    }

    /// Whether they have been sent or not.
    pub fn change_unanswered(&mut self, change: impl Fn(&mut Order)) {
        self.unanswered().for_each(|(_, sent)| change(&mut sent.order));
        self.unsent.waiting_mut().for_each(change);
    }

    pub fn unsent(&mut self) -> impl Iterator<Item = &mut Order> {
        self.unsent.waiting_mut()
    }

    pub fn take_unsent(&mut self) -> Vec<Order> {
        self.unsent.take_waiting()
    }

    pub fn get(&self, id: RequestId) -> Option<&Sent> {
        self.sent.get(&id)
    }

    pub fn get_mut(&mut self, id: RequestId) -> Option<&mut Sent> {
        self.sent.get_mut(&id)
    }

    pub fn answered_early(&mut self, id: RequestId, early: Early, hurried: bool) {
        if let Some(sent) = self.get_mut(id) {
            sent.early = Some(early);
            self.early.push_back(id);
            self.unflushed = !hurried;
        }
    }

    /// For the early replies up to this serial. Returns those that are news, each with its ticket if its caller has been told.
    pub fn note_deposited(&mut self, serial: u64) -> Vec<Option<Ticket>> {
        let news = self.sent.values_mut().filter_map(|sent| {
            sent.early.as_mut().filter(|early| early.serial <= serial && !early.is_deposited)?.is_deposited =
                true;
            Some(sent.told().map(|_| sent.order.ticket))
        });
        news.collect()
    }

    /// Whether the rank should now be asked to hurry.
    pub fn take_unflushed(&mut self) -> bool {
        std::mem::take(&mut self.unflushed) && !self.early.is_empty()
    }

    /// Forgets a change that is safe.
    pub fn close(&mut self, id: RequestId) -> Option<Sent> {
        let sent = self.sent.remove(&id)?;
        if sent.early.is_some()
            && let Some(place) = self.early.iter().position(|&early| early == id)
        {
            self.early.remove(place);
        }
        self.safe_end = self.safe_end.max(id + 1);
        self.unsent.release(sent.order.caller.uid, &sent.order);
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
    pub fn early(&self) -> impl DoubleEndedIterator<Item = (RequestId, &Sent, &Early)> {
        self.early.iter().filter_map(|&id| {
            let sent = self.sent.get(&id)?;
            Some((id, sent, sent.early.as_ref()?))
        })
    }

    pub fn unanswered(&mut self) -> impl Iterator<Item = (RequestId, &mut Sent)> {
        self.sent.iter_mut().map(|(&id, sent)| (id, sent)).filter(|(_, sent)| sent.early.is_none())
    }

    pub fn into_open(self) -> impl Iterator<Item = (RequestId, Sent)> {
        self.sent.into_iter()
    }
}
