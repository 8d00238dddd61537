//! Turns the machine's notices into finished futures.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
        mpsc::SyncSender,
    },
    time::Duration,
};

use rankfs_net::Credential;
use rankfs_proto::{
    Ino, Instant, Now,
    lock::FileLock,
    machine::{Effect, Event, Machine},
};
use rankfs_store::Watch;
use rustc_hash::FxHashMap;
use tokio::sync::{Notify, OwnedSemaphorePermit, SetOnce, broadcast, mpsc, oneshot};

use super::{contents::ContentsShell, pacing::Pacing, reply::Fate};
use crate::{
    Ending, Lost, Result, SessionEnd, Ticket, Value,
    contents::FIRST_TICKET,
    machine::{Call, ClientMachine, LockNews, Notice, Out, PageNews, Question},
};

/// How many ended sessions a slow listener may fall behind by.
const SESSION_ENDS_KEPT: usize = 64;
/// A rank does without an answer to any more.
const LOCK_NEWS_KEPT: usize = 4096;
/// The data pool is looked at this often at most. No timer is set for it, as a monitor is heard every 2 s.
const LOOK_EVERY: Duration = Duration::from_millis(250);
const REPORT_DATA_POOL_AFTER: Duration = Duration::from_secs(3);
const REPORT_CONTENTS_AFTER: Duration = Duration::from_secs(6);

pub(super) struct Finished {
    pub value: Value,
    /// Comes with an early reply.
    pub fate: Option<Arc<Fate>>,
}

pub(super) struct Waiter {
    pub finish: oneshot::Sender<Result<Finished>>,
    pub _room: OwnedSemaphorePermit,
}

pub(super) struct Shell {
    pub machine: ClientMachine,
    pub contents: ContentsShell,
    /// Set as soon as the machine has stopped, for those who must know without its lock.
    pub stopped: Arc<SetOnce<()>>,
    pub pacing: Arc<Pacing>,
    pub threads_to_name: Option<SyncSender<u32>>,
    pub last_chance: Option<&'static AtomicU64>,
    /// The credentials that were known to be revoked at its start.
    pub revoked: Arc<std::collections::BTreeSet<String>>,
    /// While it is [frozen](super::Client::freeze), with the events that have come since.
    pub frozen: Option<Vec<Event<()>>>,
    credential: Credential,
    data_watch: Watch,
    next_look: Instant,
    next_ticket: Ticket,
    waiters: FxHashMap<Ticket, Waiter>,
    unsettled: FxHashMap<Ticket, Arc<Fate>>,
    /// Told of the first map.
    mapped: Option<oneshot::Sender<()>>,
    session_ends: Option<broadcast::Sender<SessionEnd>>,
    /// A rank asks one at a time.
    questions: Option<mpsc::UnboundedSender<Question>>,
    lock_news: Option<mpsc::Sender<LockNews>>,
    /// Wakes those who wait for each lock.
    pub lock_calls: FxHashMap<(Ino, FileLock), Arc<Notify>>,
    page_news: Option<mpsc::UnboundedSender<PageNews>>,
}

impl Shell {
    pub fn new(
        machine: ClientMachine,
        credential: Credential,
        data_watch: Watch,
        mapped: oneshot::Sender<()>,
    ) -> Shell {
        Shell {
            machine,
            contents: ContentsShell::default(),
            stopped: Arc::default(),
            pacing: Arc::default(),
            threads_to_name: None,
            last_chance: None,
            revoked: Arc::default(),
            frozen: None,
            credential,
            data_watch,
            next_look: Instant(0),
            next_ticket: 0,
            waiters: FxHashMap::default(),
            unsettled: FxHashMap::default(),
            mapped: Some(mapped),
            session_ends: None,
            questions: None,
            lock_news: None,
            lock_calls: FxHashMap::default(),
            page_news: None,
        }
    }

    pub fn submit(&mut self, now: Now, call: Call, waiter: Waiter, out: &mut Out) -> Ticket {
        self.next_ticket += 1;
        self.waiters.insert(self.next_ticket, waiter);
        self.machine.submit(now, call, self.next_ticket, out);
        self.next_ticket
    }

    pub fn session_ends(&mut self) -> broadcast::Receiver<SessionEnd> {
        self.session_ends.get_or_insert_with(|| broadcast::Sender::new(SESSION_ENDS_KEPT)).subscribe()
    }

    pub fn refer_censuses(&mut self) -> mpsc::UnboundedReceiver<Question> {
        let (sender, receiver) = mpsc::unbounded_channel();
        self.questions = Some(sender);
        self.machine.refer_censuses();
        receiver
    }

    pub fn refer_lock_news(&mut self) -> mpsc::Receiver<LockNews> {
        let (sender, receiver) = mpsc::channel(LOCK_NEWS_KEPT);
        self.lock_news = Some(sender);
        self.machine.refer_lock_news();
        receiver
    }

    pub fn refer_page_news(&mut self) -> mpsc::UnboundedReceiver<PageNews> {
        let (sender, receiver) = mpsc::unbounded_channel();
        self.page_news = Some(sender);
        receiver
    }

    fn watch_contents(&mut self, now: Instant) {
        if now >= self.next_look {
            self.next_look = now + LOOK_EVERY;
            let unanswered = self.data_watch.look(now - Instant(0), REPORT_DATA_POOL_AFTER);
            let late = unanswered.first().filter(|it| it.waited >= REPORT_DATA_POOL_AFTER);
            let for_pool = late.map(|it| (it.waited, it.describe("the data pool")));
            let waited = self.contents.waiting_since().map(|began| now - began);
            let for_others = waited.filter(|waited| *waited >= REPORT_CONTENTS_AFTER).map(|waited| {
                let behind =
                    || "a read or write of a file waits behind other transfers and commits".to_owned();
                (waited, self.contents.machine.cause_of_hold().unwrap_or_else(behind))
            });
            self.machine.set_outside_wait(for_pool.or(for_others));
        }
    }

    /// Says whether there were any.
    fn deliver_notices(&mut self) -> bool {
        let mut any = false;
        while let Some(notice) = self.machine.next_notice() {
            self.deliver(notice);
            any = true;
        }
        any
    }

    fn deliver(&mut self, notice: Notice) {
        // Before any call hears of it, whose caller may make the next at once.
        if self.machine.has_stopped() {
            _ = self.stopped.set(());
        }
        self.contents.machine.on_notice(&mut self.machine, &notice);
        match notice {
            Notice::Done { ticket, .. } if ticket >= FIRST_TICKET => {}
            Notice::Done { ticket, result } => {
                let early = matches!(result, Ok(Value::Changed { early: true, .. }));
                let fate = early.then(|| self.unsettled.entry(ticket).or_default().clone());
                if let Some(waiter) = self.waiters.remove(&ticket) {
                    _ = waiter.finish.send(result.map(|value| Finished { value, fate }));
                }
            }
            Notice::Settled { ticket, result } => {
                if let Some(fate) = self.unsettled.remove(&ticket) {
                    _ = fate.set(result.map(drop));
                }
            }
            Notice::Stopped => {
                let loss = self.machine.loss().expect("a client that has stopped has a loss");
                tracing::error!(
                    "this client has lost {loss}, so all its calls fail from now on: mount or connect again"
                );
            }
            Notice::Deposited { .. } | Notice::Carried { .. } => {}
            Notice::SessionEnded(end) => {
                let lost = end.changes.iter().filter(|change| change.fate.is_err()).count();
                if lost > 0 || end.why == Ending::Evicted {
                    tracing::warn!(rank = end.session.rank, why = ?end.why, lost, "a session ended");
                }
                if let Some(listeners) = &self.session_ends {
                    _ = listeners.send(end);
                }
            }
        }
    }
}

impl Machine for Shell {
    type Done = ();

    fn knows_revoked(&self, credential: &str) -> bool {
        self.revoked.contains(credential)
    }

    fn handle(&mut self, now: Now, event: Event<()>, out: &mut Vec<Effect<()>>) {
        if let Some(events) = &mut self.frozen {
            return events.push(event);
        }
        let is_shut_out = matches!(event, Event::Closed { .. }) && self.credential.has_ended();
        self.machine.handle(now, event, out);
        if is_shut_out {
            self.machine.end_with_credential(out);
        }
    }

    fn poll(&mut self, now: Now, out: &mut Vec<Effect<()>>) -> Instant {
        if self.frozen.is_some() {
            return Instant::NEVER;
        }
        self.watch_contents(now.instant);
        // What either machine does may give the other more to do. Contents must hear of an eviction before they
        // build another commit.
        self.deliver_notices();
        let wake = loop {
            let wake = self.contents.poll(now, &mut self.machine, out).min(self.machine.poll(now, out));
            if !self.deliver_notices() {
                break wake;
            }
        };
        while let Some(questions) = &self.questions
            && let Some(question) = self.machine.next_question()
        {
            _ = questions.send(question);
        }
        while let Some(listener) = &self.lock_news
            && let Some(news) = self.machine.next_lock_news()
        {
            _ = listener.try_send(news);
        }
        while let Some(wanted) = self.machine.next_lock_call() {
            self.lock_calls.get(&wanted).into_iter().for_each(|call| call.notify_one());
        }
        while let Some(news) =
            self.machine.next_page_news().or_else(|| self.contents.machine.next_loss().map(PageNews::Lost))
        {
            self.page_news.iter().for_each(|listener| _ = listener.send(news));
        }
        // The driver sends nothing before this returns.
        self.last_chance.inspect(|shown| shown.store(self.machine.last_chance().0, Relaxed));
        self.pacing.is_on.store(self.machine.knows_of_limits(), Relaxed);
        while let Some(thread) = self.machine.next_thread_to_name() {
            self.threads_to_name.iter().for_each(|namer| _ = namer.try_send(thread));
        }
        if let Some(mapped) = self.mapped.take_if(|_| !self.machine.map().ranks.is_empty()) {
            _ = mapped.send(());
        }
        wake
    }
}

impl Drop for Shell {
    /// A reply may outlive its client, and must not wait for ever.
    fn drop(&mut self) {
        for fate in self.unsettled.values() {
            _ = fate.set(Err(Lost::Unknown));
        }
    }
}
