//! The object store as one process sees it: the in-memory store, at the far end of a bad network.
//!
//! An operation is handed to the world when it is first polled. From then on it no longer depends on
//! its sender, so it can land after that has died, or been told that there was no answer.

use std::{fmt, hash::BuildHasher, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{FutureExt, channel::oneshot, future::BoxFuture};
use parking_lot::Mutex;
use rankfs_store::{Guard, MemoryStore, Pending, Space, Store, StoreError};
use rustc_hash::FxBuildHasher;

use super::{Due, NodeId, STORE, Watcher, World, process::Input};
use crate::{
    dice::{millis, seconds},
    promise,
};

/// Hands a result to the job that waits for it.
pub type Wakeup = Box<dyn FnOnce() + Send>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verb {
    Read,
    Load,
    Guard,
    Create,
    Append,
    Swap,
    Seal,
    Delete,
    List,
    Space,
}

impl Verb {
    pub fn writes(self) -> bool {
        matches!(self, Verb::Create | Verb::Append | Verb::Swap | Verb::Seal | Verb::Delete)
    }
}

/// Some of the store's objects.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Objects {
    /// Those with this in their names.
    Named(&'static str),
    /// A third of them, as on one disk of three.
    OnDisk(u64),
    /// The journals, but only as this node reaches them.
    JournalsFrom(NodeId),
    /// The same for the packs.
    PacksFrom(NodeId),
    /// The same for the bookmarks.
    BookmarksFrom(NodeId),
    /// All of them, but only as this node writes them.
    WritesFrom(NodeId),
    /// The same, but only the writes that carry bytes, as on a path that loses large packets.
    BytesFrom(NodeId),
    /// The one whose name has this hash, while all the others answer. See [`Objects::only`].
    One(u64),
    /// Journal segments, but only their creation. No journal can roll over, and each can be appended to.
    NewSegments,
    /// Bookmarks, but only their writes, as when a disk is silent that has a further copy of them.
    BookmarkMoves,
}

impl Objects {
    /// The object need not exist yet.
    pub fn only(name: &str) -> Objects {
        Objects::One(FxBuildHasher.hash_one(name))
    }

    fn include(self, Operation { name, verb, .. }: &Operation, from: NodeId) -> bool {
        // A frame that reaches the bookmark is as good as in the journal. It is written there by a swap.
        let is_journal = name.contains("journal") || (*verb == Verb::Swap && name.contains("bookmark"));
        match self {
            Objects::One(_) => self == Objects::only(name),
            Objects::NewSegments => *verb == Verb::Create && name.contains("journal"),
            Objects::BookmarkMoves => verb.writes() && name.contains("bookmark"),
            Objects::Named(part) => name.contains(part),
            Objects::OnDisk(disk) => FxBuildHasher.hash_one((disk, name)).is_multiple_of(3),
            Objects::JournalsFrom(node) => node == from && is_journal,
            Objects::PacksFrom(node) => node == from && name.contains("pack"),
            Objects::BookmarksFrom(node) => node == from && name.contains("bookmark"),
            Objects::WritesFrom(node) => node == from && verb.writes(),
            Objects::BytesFrom(node) => {
                node == from && matches!(verb, Verb::Create | Verb::Append | Verb::Swap)
            }
        }
    }
}

pub struct Operation {
    pub verb: Verb,
    pub name: String,
    guard: Option<Guard>,
    /// How long it leaves its object, if it writes any bytes.
    length: u64,
    work: Box<dyn Work>,
}

impl fmt::Display for Operation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?} {}", self.verb, self.name)?;
        self.guard.map_or(Ok(()), |guard| write!(f, " epoch {} at {}", guard.epoch, guard.position))
    }
}

trait Work: Send {
    /// Takes effect. Returns its error, if any, and its answer.
    fn apply(self: Box<Self>) -> (Option<StoreError>, Wakeup);

    /// Answers that the outcome is unknown, in place of whatever `apply` will say.
    fn give_up(&mut self) -> Wakeup;
}

struct Call<T> {
    effect: Pending<T>,
    answer: Option<oneshot::Sender<Result<T, StoreError>>>,
}

impl<T: Send + 'static> Call<T> {
    fn answer(&mut self, result: Result<T, StoreError>) -> Wakeup {
        let sender = self.answer.take();
        Box::new(move || drop(sender.map(|sender| sender.send(result))))
    }
}

impl<T: Send + 'static> Work for Call<T> {
    fn apply(mut self: Box<Self>) -> (Option<StoreError>, Wakeup) {
        let result = (&mut self.effect).now_or_never().expect("the in-memory store never waits");
        (result.as_ref().err().cloned(), self.answer(result))
    }

    fn give_up(&mut self) -> Wakeup {
        self.answer(Err(StoreError::Unknown("simulated".into())))
    }
}

pub enum Request {
    Operation(Operation),
    Pause(Duration, Wakeup),
}

/// What the running process has asked of the store since the world last looked.
pub type Outbox = Arc<Mutex<Vec<Request>>>;

#[derive(Clone)]
pub struct SimStore {
    objects: MemoryStore,
    outbox: Outbox,
}

impl SimStore {
    pub(super) fn new(objects: MemoryStore, outbox: Outbox) -> SimStore {
        SimStore { objects, outbox }
    }

    fn send<T: Send + 'static>(
        &self,
        (verb, name, guard): (Verb, &str, Option<Guard>),
        effect: Pending<T>,
    ) -> Pending<T> {
        self.send_write((verb, name, guard), 0, effect)
    }

    fn send_write<T: Send + 'static>(
        &self,
        (verb, name, guard): (Verb, &str, Option<Guard>),
        length: u64,
        effect: Pending<T>,
    ) -> Pending<T> {
        let (outbox, name) = (self.outbox.clone(), name.to_owned());
        Box::pin(async move {
            let (answer, answered) = oneshot::channel();
            let work = Box::new(Call { effect, answer: Some(answer) });
            outbox.lock().push(Request::Operation(Operation { verb, name, guard, length, work }));
            answered.await.expect("every operation of a live process is answered")
        })
    }
}

impl Store for SimStore {
    fn read(&self, name: &str, offset: u64, length: usize) -> Pending<Bytes> {
        self.send((Verb::Read, name, None), self.objects.read(name, offset, length))
    }

    fn load(&self, name: &str) -> Pending<(Bytes, Guard)> {
        self.send((Verb::Load, name, None), self.objects.load(name))
    }

    fn guard(&self, name: &str) -> Pending<Guard> {
        self.send((Verb::Guard, name, None), self.objects.guard(name))
    }

    fn create(&self, name: &str, epoch: u64, data: Bytes) -> Pending<()> {
        let guard = Guard { epoch, position: 0 };
        self.send_write(
            (Verb::Create, name, Some(guard)),
            data.len() as u64,
            self.objects.create(name, epoch, data),
        )
    }

    fn append(&self, name: &str, expected: Guard, data: Bytes) -> Pending<()> {
        let length = expected.position + data.len() as u64;
        self.send_write(
            (Verb::Append, name, Some(expected)),
            length,
            self.objects.append(name, expected, data),
        )
    }

    fn swap(&self, name: &str, expected: Guard, data: Bytes) -> Pending<()> {
        self.send_write(
            (Verb::Swap, name, Some(expected)),
            data.len() as u64,
            self.objects.swap(name, expected, data),
        )
    }

    fn seal(&self, name: &str, epoch: u64) -> Pending<()> {
        self.send((Verb::Seal, name, Some(Guard { epoch, position: 0 })), self.objects.seal(name, epoch))
    }

    fn delete_up_to(&self, name: &str, epoch: u64) -> Pending<()> {
        self.send((Verb::Delete, name, None), self.objects.delete_up_to(name, epoch))
    }

    fn list(&self, prefix: &str) -> Pending<Vec<String>> {
        self.send((Verb::List, prefix, None), self.objects.list(prefix))
    }

    fn space(&self) -> Pending<Space> {
        self.send((Verb::Space, "", None), self.objects.space())
    }

    fn pause(&self, duration: Duration) -> BoxFuture<'static, ()> {
        let outbox = self.outbox.clone();
        Box::pin(async move {
            let (wake, woken) = oneshot::channel();
            outbox.lock().push(Request::Pause(duration, Box::new(move || wake.send(()).unwrap_or(()))));
            woken.await.expect("every pause of a live process ends")
        })
    }
}

/// One run of a process, which alone may get the answer.
#[derive(Clone, Copy)]
pub struct Sender {
    pub node: NodeId,
    pub life: u32,
}

impl<W: Watcher> World<W> {
    pub(super) fn send_store_requests(&mut self, sender: Sender) {
        let mut requests = std::mem::take(&mut self.requests);
        std::mem::swap(&mut requests, &mut self.outbox.lock());
        for request in requests.drain(..) {
            match request {
                Request::Pause(duration, wakeup) => {
                    let delay = self.nodes[sender.node].clock.stretch(duration);
                    self.after(delay, Due::Wakeup(sender, wakeup));
                }
                Request::Operation(operation) => self.send_operation(sender, Box::new(operation)),
            }
        }
        self.requests = requests;
    }

    fn send_operation(&mut self, sender: Sender, mut operation: Box<Operation>) {
        let mut delay = self.weather.store_delay(&mut self.dice) + self.slowness() / 2;
        if self.dice.chance(self.weather.store_unknown) {
            self.note(sender.node, format_args!("will get no answer to {operation}"));
            let answer_delay = self.weather.store_delay(&mut self.dice);
            self.after(answer_delay, Due::StoreAnswer(sender, operation.work.give_up()));
            match self.dice.below(3) {
                0 => return,
                1 => delay = self.dice.any_scale(millis(1), seconds(4)),
                _ => {}
            }
        }
        self.after(delay, Due::StoreOperation(sender, operation));
    }

    pub(super) fn apply_operation(&mut self, sender: Sender, mut operation: Box<Operation>) {
        let stuck = self.stuck.iter().any(|objects| objects.include(&operation, sender.node));
        if stuck || self.is_cut(sender.node, STORE) {
            if self.dice.chance(self.weather.store_gives_up) {
                let patience = self.dice.any_scale(millis(20), seconds(3));
                self.after(patience, Due::Wakeup(sender, operation.work.give_up()));
            }
            let from = if stuck { STORE } else { sender.node };
            return self.stall(from, STORE, Due::StoreOperation(sender, operation));
        }
        let text = if self.trace.is_on() { operation.to_string() } else { String::new() };
        let Operation { verb, name, guard, length, work } = *operation;
        let fits = length <= self.largest_object || !name.starts_with("rank.");
        promise!(fits, "{name} has outgrown the store's largest object, at {length} bytes");
        let (error, wakeup) = work.apply();
        let outcome = error.as_ref().map_or(Ok(()), Err);
        self.note(sender.node, format_args!("store: {text}: {outcome:?}"));
        if verb.writes() && error.is_none() {
            self.watcher.stored(self.now, sender.node, verb, &name, guard);
        }
        let delay = self.weather.store_delay(&mut self.dice) + self.slowness() / 2;
        self.after(delay, Due::StoreAnswer(sender, wakeup));
    }

    fn slowness(&self) -> Duration {
        self.slow.iter().copied().max().unwrap_or_default()
    }

    pub(super) fn answer_operation(&mut self, sender: Sender, wakeup: Wakeup) {
        if self.is_cut(STORE, sender.node) {
            self.stall(STORE, sender.node, Due::StoreAnswer(sender, wakeup));
        } else {
            self.deliver(sender, Input::Store(wakeup));
        }
    }
}
