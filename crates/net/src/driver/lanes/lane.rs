//! One thread that serves connections.
//!
//! When it runs out of work it keeps a [`Vigil`]. While it is awake, other threads can leave it connections
//! to write to without a system call.

use std::{
    cell::RefCell,
    mem, ptr,
    sync::{
        Arc,
        atomic::{
            AtomicBool, AtomicU32, AtomicU64,
            Ordering::{Relaxed, SeqCst},
        },
    },
    time::Duration,
};

use parking_lot::Mutex;
use rankfs_proto::{Instant, machine::Conn};
use smallvec::{SmallVec, smallvec};
use tokio::{runtime::Handle, sync::Notify, task::yield_now};

use super::load::{Meter, Percent, WINDOW};
use crate::{
    clock,
    driver::link::Link,
    vigil::{Vigil, Watch},
};

const VIGIL: Duration = Duration::from_micros(60);

pub struct Lane {
    pub runtime: Handle,
    /// Connections that have something to send.
    mail: Mutex<Vec<Arc<Link>>>,
    has_mail: AtomicBool,
    /// It will look at its mail before it sleeps.
    awake: AtomicBool,
    bell: Notify,
    load: AtomicU32,
    measured_at: AtomicU64,
}

/// What only the lane's own thread knows.
struct Own {
    lane: &'static Lane,
    idle_since: Option<Instant>,
    vigil: Vigil,
    watch: Option<Watch>,
    meter: Meter,
    last_served: Option<Conn>,
}

thread_local! {
    static OWN: RefCell<Option<Own>> = const { RefCell::new(None) };
}

fn with_own<R>(act: impl FnOnce(&mut Own) -> R) -> Option<R> {
    OWN.with_borrow_mut(|own| own.as_mut().map(act))
}

type Links = SmallVec<[Arc<Link>; 4]>;

/// Connections for their own lanes to flush, which have their keys and sockets in cache.
#[derive(Default)]
pub struct Post(Vec<(&'static Lane, Links)>);

impl Post {
    pub fn add(&mut self, lane: &'static Lane, link: Arc<Link>) {
        match self.0.iter_mut().find(|(other, _)| ptr::eq(*other, lane)) {
            Some((_, links)) => links.push(link),
            None => self.0.push((lane, smallvec![link])),
        }
    }

    pub fn send(self) {
        self.0.into_iter().for_each(|(lane, links)| lane.post(links));
    }
}

pub struct Offer {
    pub lane: &'static Lane,
    /// The thread serves other connections too.
    pub is_shared: bool,
}

/// Has the caller's runtime, which must be of one thread, watch for replies briefly before it sleeps.
pub fn keep_vigil() {
    tokio::spawn(Lane::new(Handle::current()).attend());
}

/// Says that a socket has had something for this thread.
pub fn note_work() {
    with_own(|own| {
        own.end_wait();
        if !own.lane.awake.load(Relaxed) {
            own.lane.ring();
        }
        own.lane.send_mail();
    });
}

impl Own {
    fn end_wait(&mut self) {
        let now = clock::instant();
        let waited = self.idle_since.take().map_or(Duration::ZERO, |since| now - since);
        if let Some(mut watch) = self.watch.take() {
            self.vigil.goes_on(&mut watch, true);
        }
        if let Some(load) = self.meter.count(now, waited) {
            self.lane.load.store(load, Relaxed);
            self.lane.measured_at.store(now.0, Relaxed);
        }
    }

    /// Sends any mail, and says whether to stay awake.
    fn watch(&mut self) -> bool {
        if self.lane.has_mail.load(Relaxed) {
            self.end_wait();
            self.lane.send_mail();
        }
        if self.idle_since.is_none() {
            (self.idle_since, self.watch) = (Some(clock::instant()), self.vigil.begin());
        } else {
            self.watch.take_if(|watch| !self.vigil.goes_on(watch, false));
        }
        self.watch.is_some()
    }
}

impl Lane {
    /// It lasts as long as the process, so that naming it costs no shared count.
    pub fn new(runtime: Handle) -> &'static Lane {
        Box::leak(Box::new(Lane {
            runtime,
            mail: Mutex::default(),
            has_mail: AtomicBool::new(false),
            awake: AtomicBool::new(false),
            bell: Notify::new(),
            load: AtomicU32::new(0),
            measured_at: AtomicU64::new(0),
        }))
    }

    /// The calling thread's, if it is one.
    pub fn current() -> Option<&'static Lane> {
        with_own(|own| own.lane)
    }

    /// Runs for ever on the lane's thread.
    pub async fn attend(&'static self) {
        let meter = Meter::default();
        OWN.set(Some(Own {
            lane: self,
            idle_since: None,
            vigil: Vigil::new(VIGIL),
            watch: None,
            meter,
            last_served: None,
        }));
        loop {
            while with_own(Own::watch) == Some(true) {
                // This makes the runtime look at its sockets without blocking.
                yield_now().await;
            }
            self.awake.store(false, SeqCst);
            if !self.has_mail.load(SeqCst) {
                self.bell.notified().await;
            }
            self.awake.store(true, SeqCst);
        }
    }

    fn post(&self, links: Links) {
        self.mail.lock().extend(links);
        self.has_mail.store(true, SeqCst);
        if !self.awake.load(SeqCst) {
            self.ring();
        }
    }

    fn ring(&self) {
        if !self.awake.swap(true, SeqCst) {
            self.bell.notify_one();
        }
    }

    fn send_mail(&self) {
        if self.has_mail.load(Relaxed) && self.has_mail.swap(false, SeqCst) {
            let links = mem::take(&mut *self.mail.lock());
            links.iter().for_each(|link| link.flush());
        }
    }

    pub fn load(&self) -> Percent {
        let is_old = clock::instant() - Instant(self.measured_at.load(Relaxed)) > 2 * WINDOW;
        if is_old && !self.awake.load(Relaxed) { 0 } else { self.load.load(Relaxed) }
    }

    /// Now and then, the calling thread may let go of a connection that it has just served.
    pub fn offer_to_move(conn: Conn) -> Option<Offer> {
        with_own(|own| {
            let is_shared = own.last_served.replace(conn).is_some_and(|last| last != conn);
            own.meter.moves = own.meter.moves.checked_sub(1)?;
            Some(Offer { lane: own.lane, is_shared })
        })?
    }

    /// Makes no more offers until the load has been measured again.
    pub fn stop_moving() {
        with_own(|own| own.meter.moves = 0);
    }
}
