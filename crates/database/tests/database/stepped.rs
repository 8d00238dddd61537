//! A store in which nothing happens until the test decides each operation's fate.

use std::{future::poll_fn, sync::Arc, task::Poll, time::Duration};

use bytes::Bytes;
use futures::{FutureExt, channel::oneshot, future::BoxFuture};
use parking_lot::Mutex;
use rankfs_proto::Instant;
use rankfs_store::{Guard, MemoryStore, Pending, Space, Store, StoreError};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fate {
    Normal,
    /// It takes effect, but the caller is not told.
    Unanswered,
    /// The caller is told nothing, and it takes effect at some later time.
    Late,
    Full,
}

pub type Straggler = Box<dyn FnOnce() + Send>;

pub struct Operation {
    pub node: usize,
    pub verb: &'static str,
    pub name: String,
    pub perform: Box<dyn FnOnce(Fate) -> Option<Straggler> + Send>,
}

impl Operation {
    pub fn is_write(&self) -> bool {
        !["read", "load", "guard", "list", "space"].contains(&self.verb)
    }
}

pub type Queue = Arc<Mutex<Vec<Operation>>>;

pub struct SteppedStore {
    pub node: usize,
    pub inner: MemoryStore,
    pub queue: Queue,
    pub clock: Arc<Mutex<Instant>>,
}

impl SteppedStore {
    fn hold<T: Send + 'static>(&self, verb: &'static str, name: &str, operation: Pending<T>) -> Pending<T> {
        let (reply, answer) = oneshot::channel();
        let perform = Box::new(move |fate| {
            let run = move || operation.now_or_never().expect("the memory store is immediate");
            let unknown = Err(StoreError::Unknown("planted".into()));
            let (result, straggler) = match fate {
                Fate::Normal => (run(), None),
                Fate::Unanswered => (run().and(unknown), None),
                Fate::Late => (unknown, Some(Box::new(|| drop(run())) as Straggler)),
                Fate::Full => (Err(StoreError::Full), None),
            };
            let _ = reply.send(result);
            straggler
        });
        let (queue, held) =
            (self.queue.clone(), Operation { node: self.node, verb, name: name.into(), perform });
        Box::pin(async move {
            queue.lock().push(held);
            answer.await.expect("every operation meets a fate")
        })
    }
}

impl Store for SteppedStore {
    fn read(&self, name: &str, offset: u64, length: usize) -> Pending<Bytes> {
        self.hold("read", name, self.inner.read(name, offset, length))
    }

    fn load(&self, name: &str) -> Pending<(Bytes, Guard)> {
        self.hold("load", name, self.inner.load(name))
    }

    fn guard(&self, name: &str) -> Pending<Guard> {
        self.hold("guard", name, self.inner.guard(name))
    }

    fn create(&self, name: &str, epoch: u64, data: Bytes) -> Pending<()> {
        self.hold("create", name, self.inner.create(name, epoch, data))
    }

    fn append(&self, name: &str, expected: Guard, data: Bytes) -> Pending<()> {
        self.hold("append", name, self.inner.append(name, expected, data))
    }

    fn swap(&self, name: &str, expected: Guard, data: Bytes) -> Pending<()> {
        self.hold("swap", name, self.inner.swap(name, expected, data))
    }

    fn seal(&self, name: &str, epoch: u64) -> Pending<()> {
        self.hold("seal", name, self.inner.seal(name, epoch))
    }

    fn delete_up_to(&self, name: &str, epoch: u64) -> Pending<()> {
        self.hold("delete", name, self.inner.delete_up_to(name, epoch))
    }

    fn list(&self, prefix: &str) -> Pending<Vec<String>> {
        self.hold("list", prefix, self.inner.list(prefix))
    }

    fn space(&self) -> Pending<Space> {
        self.hold("space", "", self.inner.space())
    }

    /// A pause between tries takes no time. A longer one is a deadline, and goes by the world's clock.
    fn pause(&self, duration: Duration) -> BoxFuture<'static, ()> {
        let (clock, end) = (self.clock.clone(), *self.clock.lock() + duration);
        let is_over = move || duration < Duration::from_secs(1) || *clock.lock() >= end;
        Box::pin(poll_fn(move |_| if is_over() { Poll::Ready(()) } else { Poll::Pending }))
    }
}
