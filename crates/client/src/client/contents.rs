//! Drives the machine for file contents, under the same lock as the client's.

use std::sync::{Arc, Weak};

use rankfs_net::{PerProcess, Threads};
use rankfs_proto::{Attr, Caller, Core, Errno, Handle, Ino, Instant, Now};
use rustc_hash::FxHashMap;
use tokio::sync::oneshot;

use super::{Client, Inner};
use crate::{
    contents::{Contents, Done, Op, OpId, OpeningId, Output, Settings, Transfer},
    machine::{ClientMachine, Out, Payer},
};

/// For all clients' uploads and fetches, which would hold up the sockets with their cryptography.
static TRANSFERS: PerProcess<Threads> = PerProcess::new(|| Threads::start(Client::TRANSFER_THREADS));

pub(super) struct ContentsShell {
    pub machine: Contents,
    last_op: OpId,
    waiters: FxHashMap<OpId, OpenOp>,
    /// Known from the first opening on, and there are no transfers before that.
    client: Weak<Inner>,
    /// Where the client's sockets are served.
    runtime: tokio::runtime::Handle,
}

struct OpenOp {
    began: Instant,
    finish: oneshot::Sender<Result<Done, Errno>>,
    /// Whose load it is, on which file, and how many bytes it writes.
    bill: Option<(Payer, Handle, usize)>,
}

impl OpenOp {
    fn end(self, now: Instant, result: Result<Done, Errno>, client: &mut ClientMachine) {
        if let (Some((payer, file, written)), Ok(done)) = (self.bill, &result) {
            let read = if let Done::Bytes(parts) = done { parts.length() } else { 0 };
            client.note_call(
                now,
                client.rank_of(file),
                payer,
                now - self.began,
                (read as u64, written as u64),
            );
        }
        _ = self.finish.send(result);
    }
}

impl Default for ContentsShell {
    fn default() -> ContentsShell {
        let machine = Contents::new(Settings::default(), rand::random());
        ContentsShell {
            machine,
            last_op: 0,
            waiters: FxHashMap::default(),
            client: Weak::new(),
            runtime: tokio::runtime::Handle::current(),
        }
    }
}

impl ContentsShell {
    /// When the oldest open operation began.
    pub fn waiting_since(&self) -> Option<Instant> {
        self.waiters.values().map(|op| op.began).min()
    }

    pub fn poll(&mut self, now: Now, client: &mut ClientMachine, out: &mut Out) -> Instant {
        let wake = self.machine.poll(now, client);
        while let Some(output) = self.machine.next_output() {
            match output {
                Output::Done { op, result } => {
                    if let Some(op) = self.waiters.remove(&op) {
                        op.end(now.instant, result, client);
                    }
                }
                Output::Call { ticket, call } => client.submit(now, call, ticket, out),
                Output::Abandon(ticket) => client.abandon(ticket),
                Output::Transfer(transfer) => {
                    let runtime = if transfer.is_light() { &self.runtime } else { TRANSFERS.get().next() };
                    runtime.spawn(run(self.client.clone(), transfer));
                }
            }
        }
        wake
    }
}

/// It does not keep the client alive.
async fn run(client: Weak<Inner>, transfer: Transfer) {
    let Some(cluster) = client.upgrade().map(|client| client.cluster.clone()) else { return };
    let transferred = match cluster.data_store().await {
        Ok(store) => transfer.run(store).await,
        Err(error) => transfer.fail(error.to_string()),
    };
    if let Some(client) = client.upgrade() {
        client.driver.with(|shell, _, _| shell.contents.machine.on_transferred(transferred));
    }
}

impl Client {
    /// Each encrypts or verifies about 2 GB a second.
    pub const TRANSFER_THREADS: usize = 4;

    /// Otherwise they are started by whichever thread first needs them.
    pub fn start_transfer_threads() {
        TRANSFERS.get();
    }

    pub(crate) fn contents<T>(&self, look: impl FnOnce(&Contents) -> T) -> T {
        self.0.driver.read(|shell, _| look(&shell.contents.machine))
    }

    pub(crate) fn open_contents(&self, caller: Caller, handle: Handle, is_writable: bool) -> OpeningId {
        self.0.driver.read(|shell, _| {
            shell.contents.client = Arc::downgrade(&self.0);
            let opening = shell.contents.machine.open(&mut shell.machine, caller, handle);
            if !is_writable {
                shell.contents.machine.note_read_only(opening);
            }
            opening
        })
    }

    pub(crate) fn prefetch(&self, opening: OpeningId, range: std::ops::Range<u64>) {
        self.0.driver.with(|shell, _, _| shell.contents.machine.prefetch(opening, range));
    }

    pub(crate) fn confirm_open(&self, opening: OpeningId) {
        self.0.driver.with(|shell, _, _| shell.contents.machine.confirm_open(opening));
    }

    pub(crate) fn note_writer_gone(&self, opening: OpeningId, process: Option<u32>) {
        self.0.driver.with(|shell, _, _| shell.contents.machine.note_writer_gone(opening, process));
    }

    pub(crate) fn tell(&self, opening: OpeningId, process: Option<u32>, errno: Errno) {
        self.0
            .driver
            .with(|shell, _, _| shell.contents.machine.tell(&shell.machine, opening, process, errno));
    }

    pub(crate) fn lose_stores(&self, opening: OpeningId) {
        self.0.driver.with(|shell, _, _| shell.contents.machine.lose_stores(opening));
    }

    pub(crate) fn keep_to_sealed(&self, opening: OpeningId, core: Core) {
        self.0.driver.read(|shell, _| shell.contents.machine.keep_to_sealed(opening, core));
    }

    pub(crate) fn note_made(&self, attr: Attr) {
        self.0.driver.read(|shell, now| shell.contents.machine.note_made(now.instant, attr));
    }

    pub(crate) fn note_begun(&self, opening: OpeningId) {
        self.0.driver.read(|shell, _| shell.contents.machine.note_begun(opening));
    }

    pub(crate) fn note_listing(&self, dir: Handle, files: impl Iterator<Item = Handle>) {
        self.0.driver.read(|shell, _| shell.contents.machine.note_listing(dir.rank, files));
    }

    pub(crate) fn close_contents(&self, opening: OpeningId) {
        self.0.driver.with(|shell, _, _| shell.contents.machine.close(&mut shell.machine, opening));
    }

    /// Dropping the future abandons the operation.
    pub(crate) async fn perform(&self, op: Op) -> Result<Done, Errno> {
        self.perform_for(None, op).await
    }

    /// The same, as part of the load of a file's opener.
    pub(crate) async fn perform_for(&self, opener: Option<(&Caller, Handle)>, op: Op) -> Result<Done, Errno> {
        let bill = opener.map(|(opener, file)| {
            let (writer, bytes) = op.writes().unwrap_or_default();
            (Payer::of(writer.unwrap_or(opener)), file, bytes)
        });
        self.pace(super::pacing::payer_of_op(&op)).await;
        let (finish, finished) = oneshot::channel();
        let id = self.0.driver.with(|shell, now, _| {
            let contents = &mut shell.contents;
            contents.last_op += 1;
            contents.waiters.insert(contents.last_op, OpenOp { began: now.instant, finish, bill });
            contents.machine.submit(now, &mut shell.machine, op, contents.last_op);
            contents.last_op
        });
        let mut waiting = Waiting { client: self, op: Some(id) };
        let result = finished.await.unwrap_or(Err(Errno::Io));
        waiting.op = None;
        result
    }

    /// For [`Op::Commit`] and [`Op::HandOver`], which have nothing to do if the file has no backlog.
    pub(crate) async fn perform_if_written(&self, file: Ino, op: Op) -> Result<(), Errno> {
        if self.contents(|contents| contents.has_backlog(file)) {
            self.perform(op).await?;
        }
        Ok(())
    }
}

struct Waiting<'a> {
    client: &'a Client,
    op: Option<OpId>,
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        if let Some(op) = self.op {
            self.client.0.driver.with(|shell, _, _| {
                shell.contents.waiters.remove(&op);
                shell.contents.machine.abandon(op);
            });
        }
    }
}
