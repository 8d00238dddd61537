//! One client, through the library or a mount, with all that it sends and gets back recorded.

use std::{cell::RefCell, path::Path, sync::Arc, time::Duration};

use anyhow::Result;
use rankfs_client::{Client, Ending, Lost, Options, Paths, Reply};
use rankfs_proto::Caller;
use tokio::{sync::Mutex, task::JoinHandle, time::sleep};

use super::{
    ending::mount_has_stopped,
    library::{Library, Outcome},
    posix::{Disturbance, Posix, length_under_lock},
};
use crate::{
    check::Promise,
    history::{Answer, Event, Fate, Op, Recorder, now},
    layout::{Cell, Layout, Seat, Slot, Use},
};

const CONNECT_PATIENCE: Duration = Duration::from_secs(300);
/// So that a client that can do nothing does not fill the history.
const PAUSE_AFTER_FAILURE: Duration = Duration::from_millis(300);

pub async fn connect(cluster: &Path, credential: &str) -> Result<Paths> {
    let options =
        Options { credential: credential.into(), connect_timeout: CONNECT_PATIENCE, ..Options::default() };
    Ok(Client::connect(cluster, options).await?.paths(Caller::root()))
}

pub enum Interface {
    Library(Library),
    Mount(Arc<Posix>),
}

pub struct Session {
    pub interface: Interface,
    pub layout: Layout,
    pub recorder: Arc<Recorder>,
    /// A client's threads share its unflushed writes, and close-to-open consistency promises nothing of those.
    one_open_file: Mutex<()>,
    /// Early replies that were not yet safe when last looked at.
    unsettled: RefCell<Vec<Reply<()>>>,
}

impl Session {
    pub fn new(interface: Interface, layout: Layout, recorder: Recorder) -> Session {
        let recorder = Arc::new(recorder);
        if let Interface::Library(library) = &interface {
            let (mut ends, recorder) = (library.paths.client().session_ends(), recorder.clone());
            tokio::spawn(async move {
                while let Ok(end) = ends.recv().await {
                    if end.why == Ending::Evicted {
                        recorder.record(Event::Evicted(end.session.rank));
                    }
                }
            });
        }
        Session { interface, layout, recorder, one_open_file: Mutex::new(()), unsettled: RefCell::default() }
    }

    /// After an early reply, it returns the task that waits for the change's fate.
    pub async fn call(&self, cell: Cell, op: Op) -> Option<JoinHandle<()>> {
        let _turn = if cell.usage() == Use::Contents { Some(self.one_open_file.lock().await) } else { None };
        match &self.interface {
            Interface::Library(library) => self.record(cell, op, library.perform(cell, op)).await,
            Interface::Mount(posix) => {
                self.record(cell, op, async { (blocking(posix, move |p| p.perform(cell, op)).await, None) })
                    .await
            }
        }
    }

    /// It changes nothing that the history is about, so it is not recorded.
    pub async fn sweep(&self) {
        let Interface::Library(library) = &self.interface else { return };
        for file in self.layout.swept_files() {
            let same_mode = rankfs_proto::ops::SetAttr { mode: Some(0o644), ..Default::default() };
            _ = library.paths.setattr(file, same_mode).await;
        }
    }

    /// Gives whatever has the name `from` the name `to` as well.
    pub async fn link(&self, cell: Cell, from: Slot, to: Slot) -> Option<JoinHandle<()>> {
        match &self.interface {
            Interface::Library(library) => {
                let file = library.handle(cell, from).await?;
                self.record(cell, Op::Link(file.ino.shown(), to), library.link(cell, file, to)).await
            }
            Interface::Mount(posix) => {
                let (file, inode) = blocking(posix, move |p| p.handle(cell, from)).await?;
                let link = async { (blocking(posix, move |p| p.link(cell, &file, to)).await, None) };
                self.record(cell, Op::Link(inode, to), link).await
            }
        }
    }

    /// Reads a resized file through a mount, by locking a descriptor of this age.
    pub async fn read_under_lock(&self, slot: Slot, age: Duration) {
        let Interface::Mount(posix) = &self.interface else { return };
        let Some(file) = blocking(posix, move |p| p.open(Cell::Resized, slot)).await else { return };
        sleep(age).await;
        let read = async { (blocking(posix, move |_| length_under_lock(&file)).await, None) };
        self.record(Cell::Resized, Op::Read(slot), read).await;
    }

    /// It is not recorded, since it changes no value.
    pub async fn disturb(&self, slot: Slot, seat: Seat, way: Disturbance) {
        let Interface::Mount(posix) = &self.interface else { return };
        _ = blocking(posix, move |p| p.disturb(slot, seat, way)).await;
    }

    pub async fn sync(&self, seat: Seat) {
        let (began, covered) = (now(), self.unsettled.take());
        let error = match &self.interface {
            Interface::Library(library) => library.files.sync().await.err().map(|error| error.to_string()),
            Interface::Mount(posix) => {
                blocking(posix, move |p| p.sync(seat)).await.err().map(|e| e.to_string())
            }
        };
        if error.is_none() && covered.iter().any(|reply| reply.settled().is_none()) {
            self.recorder
                .record(Event::Broken(Promise::Fsync, "a sync returned before a change was safe".into()));
        }
        self.recorder.record(Event::Synced { began, error });
    }

    /// Holds one of the shared locks for a while, if it is free.
    pub async fn hold_lock(&self, slot: Slot, time: Duration) {
        let hold = async || {
            let since = now();
            sleep(time).await;
            self.recorder.record(Event::Locked { slot, since });
        };
        match &self.interface {
            Interface::Library(library) => {
                let Some(file) = library.try_lock(slot).await else { return };
                hold().await;
                // If this fails the lock stays ours, which only keeps others out.
                _ = file.unlock_opening().await;
            }
            Interface::Mount(posix) => {
                let Some(file) = blocking(posix, move |p| p.try_lock(slot)).await else { return };
                hold().await;
                blocking(posix, move |_| drop(file)).await;
            }
        }
    }

    pub async fn has_stopped(&self) -> bool {
        match &self.interface {
            Interface::Library(library) => library.paths.client().check_not_stopped().is_err(),
            Interface::Mount(posix) => blocking(posix, |posix| mount_has_stopped(&posix.mount)).await,
        }
    }

    /// Whatever this could report, the last sync has.
    pub async fn close(&self) {
        if let Interface::Library(library) = &self.interface {
            _ = library.paths.client().close().await;
        }
    }

    async fn record(
        &self,
        cell: Cell,
        op: Op,
        work: impl Future<Output = Outcome>,
    ) -> Option<JoinHandle<()>> {
        let id = self.recorder.begin(|id| Event::Call(id, cell, op));
        let (answer, early) = work.await;
        let failed = matches!(answer, Answer::Failed(_) | Answer::NoSpace | Answer::Held);
        self.recorder.record(Event::Reply(id, answer));
        if failed {
            sleep(PAUSE_AFTER_FAILURE).await;
        }
        let (early, recorder) = (early?, self.recorder.clone());
        self.unsettled.borrow_mut().retain(|reply| reply.settled().is_none());
        self.unsettled.borrow_mut().push(early.clone());
        Some(tokio::spawn(async move {
            let fate = match early.safe().await {
                Ok(()) => Fate::Safe,
                Err(Lost::Discarded) => Fate::Discarded,
                Err(Lost::Unknown) => Fate::Unknown,
            };
            recorder.record(Event::Settled(id, fate));
        }))
    }
}

async fn blocking<T: Send + 'static>(
    posix: &Arc<Posix>,
    work: impl FnOnce(&Posix) -> T + Send + 'static,
) -> T {
    let posix = posix.clone();
    tokio::task::spawn_blocking(move || work(&posix)).await.expect("system calls do not panic")
}
