//! Runs the client library's own walk of a tree, on one of the simulator's clients.

use std::{
    cell::{Cell, RefCell},
    mem,
    rc::Rc,
    time::Duration,
};

use futures::{FutureExt, channel::oneshot, future::LocalBoxFuture};
use rankfs_client::{
    Result, SealError, SealProgress,
    machine::{Call, Value},
    sealing::{Calls, seal},
};
use rankfs_proto::{Caller, Handle, Instant, RankId};

use crate::{
    check::history::{CallId, ClientId},
    cluster::Cluster,
};

type Answer = oneshot::Sender<Result<Value>>;

/// What the walk has asked for since it was last polled.
#[derive(Default)]
struct Wishes {
    calls: RefCell<Vec<(Call, Answer)>>,
    sleeps: RefCell<Vec<(Duration, oneshot::Sender<()>)>>,
    ranks: RefCell<Vec<RankId>>,
    is_any_draining: Cell<bool>,
}

impl Calls for Wishes {
    async fn call(&self, call: Call) -> Result<Value> {
        let (answer, answered) = oneshot::channel();
        self.calls.borrow_mut().push((call, answer));
        answered.await.expect("the sealer outlives its walk")
    }

    async fn sleep(&self, duration: Duration) {
        let (wake, woken) = oneshot::channel();
        self.sleeps.borrow_mut().push((duration, wake));
        _ = woken.await;
    }

    fn ranks(&self) -> Vec<RankId> {
        self.ranks.borrow().clone()
    }

    fn is_any_draining(&self) -> bool {
        self.is_any_draining.get()
    }
}

pub struct Sealer {
    pub client: ClientId,
    wishes: Rc<Wishes>,
    walk: LocalBoxFuture<'static, Result<(), SealError>>,
    open: Vec<(CallId, Answer)>,
    asleep: Vec<(Instant, oneshot::Sender<()>)>,
}

impl Sealer {
    pub fn new(client: ClientId, caller: Caller, top: Handle) -> Sealer {
        let wishes = Rc::new(Wishes::default());
        let calls = wishes.clone();
        let walk = async move { seal(&*calls, &caller, top, &SealProgress::default()).await }.boxed_local();
        Sealer { client, wishes, walk, open: Vec::new(), asleep: Vec::new() }
    }

    pub fn next_time(&self) -> Instant {
        self.asleep.iter().map(|&(until, _)| until).min().unwrap_or(Instant::NEVER)
    }

    /// In place of a poll, while its client stands still.
    pub fn pause(&mut self, now: Instant) {
        self.asleep.extract_if(.., |&mut (until, _)| until <= now).for_each(|(_, wake)| _ = wake.send(()));
    }

    /// Call after every step, until it gives the result.
    pub fn poll(&mut self, cluster: &mut Cluster) -> Option<Result<(), SealError>> {
        let now = cluster.now();
        self.pause(now);
        loop {
            let result = |call: CallId| cluster.history.records[call].result();
            for (call, answer) in self.open.extract_if(.., |(call, _)| result(*call).is_some()) {
                _ = answer.send(result(call).cloned().expect("it was answered"));
            }
            self.wishes.ranks.replace(cluster.live_ranks());
            self.wishes.is_any_draining.set(cluster.map().living().ne(cluster.map().serving()));
            if let Some(result) = (&mut self.walk).now_or_never() {
                return Some(result);
            }
            let sleeps = self.wishes.sleeps.take();
            self.asleep.extend(sleeps.into_iter().map(|(duration, wake)| (now + duration, wake)));
            let calls = mem::take(&mut *self.wishes.calls.borrow_mut());
            if calls.is_empty() {
                return None;
            }
            self.open
                .extend(calls.into_iter().map(|(call, answer)| (cluster.submit(self.client, call), answer)));
        }
    }
}
