//! Makes calls on clients, and records them.

use bytes::Bytes;
use rankfs_client::{
    Error,
    machine::{Call, ClientMachine, Notice, Read, SessionId, Ticket, Value},
};
use rankfs_proto::{
    Attr, Caller, Counts, Handle, Ino, Kind, Name, RankId,
    block::BlockName,
    content::{Data, Extent},
    ops::{Change, NewNode, Outcome},
};

use super::Cluster;
use crate::{
    check::history::{CallId, ClientId, Record},
    dice::{millis, seconds},
    promise,
};

/// Long enough to wait out a cache lease and a few takeovers.
const PATIENCE: std::time::Duration = seconds(30);

/// A change on behalf of root.
pub fn change(change: Change) -> Call {
    Call::Change { caller: Caller::root(), change, session: None }
}

/// A file is no program, whose hidden lock would add requests to a script's own.
pub fn make(dir: Handle, name: impl AsRef<[u8]>, kind: Kind) -> Change {
    make_with_mode(dir, name, kind, if kind == Kind::File { 0o666 } else { 0o777 })
}

pub fn make_with_mode(dir: Handle, name: impl AsRef<[u8]>, kind: Kind, mode: u16) -> Change {
    let target = if kind == Kind::Symlink { Bytes::copy_from_slice(name.as_ref()) } else { Bytes::new() };
    Change::Make { dir, name: Name::new(name), node: NewNode { kind, mode, rdev: 0, target } }
}

/// The inode that this read has shown to be safe from purging, if it was held before.
fn proven_open(record: &Record) -> Option<Handle> {
    match (&record.call, record.result()?) {
        (Call::Read { read: Read::Core { node }, .. }, Ok(_)) => Some(*node),
        (
            Call::Read { read: Read::GetAttr { .. }, .. },
            Ok(Value::Attr(attr @ Attr { counts: Counts { links: 1.., .. }, .. })),
        ) => Some(attr.handle),
        _ => None,
    }
}

/// The directory that gains a name, which may be what is stale.
fn second_handle(call: &Call) -> Option<Handle> {
    match *call {
        Call::Change { change: Change::Link { dir, .. } | Change::Rename { to_dir: dir, .. }, .. } => {
            Some(dir)
        }
        _ => None,
    }
}

impl Cluster {
    pub fn submit(&mut self, client: ClientId, call: Call) -> CallId {
        let (node, id) = (self.clients[client], self.history.begin(self.now(), client, call.clone()));
        self.world.note(node, format_args!("CALL {id}: {call:?}"));
        self.world
            .with(node, |machine: &mut ClientMachine, now, out| machine.submit(now, call, id as Ticket, out));
        self.collect_notices(client);
        id
    }

    /// Its caller has been killed.
    pub fn abandon(&mut self, id: CallId) {
        let client = self.history.records[id].client;
        self.world
            .with(self.clients[client], |machine: &mut ClientMachine, _, _| machine.abandon(id as Ticket));
        self.collect_notices(client);
    }

    /// Reads from the client's cache and loans alone, even while its network thread stands still.
    pub fn peek(&mut self, client: ClientId, caller: &Caller, read: &Read) -> Option<CallId> {
        let (node, now) = (self.clients[client], self.world.clock(self.clients[client]).instant);
        let machine = self.world.machine_mut::<ClientMachine>(node)?;
        let result = self.borrowers.entry(client).or_default().read(machine, now, caller, read)?;
        let id =
            self.history.begin(self.now(), client, Call::Read { caller: caller.clone(), read: read.clone() });
        self.world.note(node, format_args!("CALL {id}, from the cache: {read:?}"));
        self.record(client, Notice::Done { ticket: id as Ticket, result: result.map_err(Error::Errno) });
        Some(id)
    }

    /// After a call straight into the client's machine.
    pub fn poll_client(&mut self, client: ClientId) {
        self.world.with(self.clients[client], |_: &mut ClientMachine, _, _| {});
        self.collect_notices(client);
    }

    pub(super) fn collect_notices(&mut self, client: ClientId) {
        while let Some(notice) =
            self.world.machine_mut(self.clients[client]).and_then(ClientMachine::next_notice)
        {
            self.record(client, notice);
        }
    }

    fn record(&mut self, client: ClientId, notice: Notice) {
        self.world.note(self.clients[client], format_args!("NOTICE {notice:?}"));
        self.notices.iter_mut().for_each(|notices| notices.push((client, notice.clone())));
        if let Notice::SessionEnded(end) = &notice
            && self.world.watcher.turned_away.remove(&(self.clients[client], end.session.rank))
            && end.changes.is_empty()
        {
            self.history.allow_old_news(client, end.session.rank);
        }
        if let Some(id) = self.history.notice(self.now(), client, notice) {
            self.check_handle(client, id);
            self.news.push(id);
        }
    }

    /// Holds a file, then reads its attributes. Pass the answer to `opened`.
    pub fn begin_open(&mut self, client: ClientId, caller: Caller, node: Handle) -> CallId {
        self.hold(client, node.ino);
        self.submit(client, Call::Read { caller, read: Read::GetAttr { node } })
    }

    /// The same as a mount does it, which opens a file even if that has lost its last name.
    pub fn begin_open_by_core(&mut self, client: ClientId, caller: Caller, node: Handle) -> CallId {
        self.hold(client, node.ino);
        self.submit(client, Call::Read { caller, read: Read::Core { node } })
    }

    fn hold(&mut self, client: ClientId, ino: Ino) {
        self.world.note(self.clients[client], format_args!("holds {ino:?}"));
        self.world.with(self.clients[client], |machine: &mut ClientMachine, _, _| machine.hold(ino));
    }

    /// The handle that this returns must stay usable until `close`.
    pub fn opened(&mut self, call: CallId) -> Option<Handle> {
        let record = &self.history.records[call];
        let handle = proven_open(record)?;
        self.open.insert((record.client, handle), (self.history.records.len(), record.began.tick));
        Some(handle)
    }

    pub fn close(&mut self, client: ClientId, ino: Ino) {
        self.world.note(self.clients[client], format_args!("lets go of {ino:?}"));
        self.open.retain(|(holder, file), _| (*holder, file.ino) != (client, ino));
        self.world.with(self.clients[client], |machine: &mut ClientMachine, _, _| machine.let_go(ino));
    }

    /// As a client does while it prepares a commit with the session's blocks. None if that has ended.
    pub fn stay(&mut self, client: ClientId, session: SessionId) -> Option<SessionId> {
        self.world.machine_mut::<ClientMachine>(self.clients[client])?.stay(session).then_some(session)
    }

    /// Until now, only an eviction may have ended the session.
    pub fn end_stay(&mut self, client: ClientId, session: SessionId) {
        let evicted = self.history.was_evicted(client, session) || self.history.has_stopped(client);
        if let Some(machine) = self.world.machine_mut::<ClientMachine>(self.clients[client]) {
            promise!(
                machine.is_live(session) || evicted,
                "client {client} left {session:?} with blocks to commit"
            );
            machine.end_stay(session);
        }
    }

    /// An open file's handle and blocks must last, unless its client has been evicted since it last saw that they had.
    fn check_handle(&mut self, client: ClientId, id: CallId) {
        let (record, wiretap) = (&self.history.records[id], &self.world.watcher);
        let Some(file) = record.file() else { return };
        let deleted =
            |block: BlockName| wiretap.deleted.get(&block.object()).is_some_and(|&at| at < record.began.time);
        let gone = |extent: &Extent| matches!(extent.data, Data::Block { block, .. } if deleted(block.name));
        let purged =
            matches!(record.result(), Some(Ok(Value::Extents(found))) if found.extents.iter().any(gone));
        let is_open = |handle| {
            let open = self.open.get(&(client, handle));
            open.is_some_and(|&(first_call, tick)| {
                first_call <= id && !self.history.was_evicted_since(client, tick)
            })
        };
        if is_open(file) && second_handle(&record.call).is_none_or(is_open) {
            promise!(!record.is_stale() && !purged, "an open file was purged: {}", self.history.describe(id));
        }
        if let Some((first_call, tick)) = proven_open(record).and_then(|_| self.open.get_mut(&(client, file)))
            && *first_call <= id
        {
            *tick = record.began.tick.max(*tick);
        }
    }

    /// Waits for the call's answer, early or safe.
    pub fn answer(&mut self, id: CallId) -> Result<Value, Error> {
        self.expect("a call is answered", PATIENCE, |cluster| cluster.history.records[id].reply.is_some());
        self.history.records[id].result().cloned().expect("it was answered")
    }

    /// Waits until the change is safe or lost, and returns what it was answered.
    pub fn finish(&mut self, id: CallId) -> Option<Outcome> {
        self.expect("a call finishes", PATIENCE, |cluster| cluster.history.records[id].is_finished());
        self.history.records[id].outcome()
    }

    /// One client's calls, as root, each waited for.
    pub fn by(&mut self, client: ClientId) -> Session<'_> {
        Session { cluster: self, client }
    }
}

pub struct Session<'a> {
    cluster: &'a mut Cluster,
    client: ClientId,
}

impl Session<'_> {
    pub fn read(&mut self, read: Read) -> Result<Value, Error> {
        let id = self.cluster.submit(self.client, Call::Read { caller: Caller::root(), read });
        self.cluster.answer(id)
    }

    pub fn lookup(&mut self, dir: Handle, name: &str) -> Option<Attr> {
        match self.read(Read::Lookup { dir, name: Name::new(name) }) {
            Ok(Value::Attr(attr)) => Some(attr),
            _ => None,
        }
    }

    /// Waits until it is safe.
    pub fn change(&mut self, what: Change) -> Outcome {
        let id = self.cluster.submit(self.client, change(what));
        self.cluster.finish(id).unwrap_or_else(|| panic!("{}", self.cluster.history.describe(id)))
    }

    pub fn make(&mut self, dir: Handle, name: &str, kind: Kind) -> Handle {
        match self.change(make(dir, name, kind)) {
            Outcome::Node(attr) => attr.handle,
            other => panic!("making {name} gave {other:?}"),
        }
    }

    /// Returns a handle that lasts until the client closes.
    pub fn open(&mut self, file: Handle) -> Handle {
        let call = self.cluster.begin_open(self.client, Caller::root(), file);
        self.cluster.finish(call);
        self.cluster.opened(call).expect("the file has a name")
    }

    /// Makes a directory, and returns once `rank` owns it.
    pub fn mkdir_on(&mut self, parent: Handle, name: &str, rank: RankId) -> Handle {
        let dir = self.make(parent, name, Kind::Directory);
        assert_eq!(self.change(Change::Move { dir, to: rank, pinned: true }), Outcome::Done);
        self.await_move(dir, rank)
    }

    pub fn await_move(&mut self, dir: Handle, rank: RankId) -> Handle {
        let deadline = self.cluster.now() + PATIENCE;
        while !matches!(self.read(Read::GetAttr { node: dir }), Ok(Value::Attr(attr)) if attr.handle.rank == rank)
        {
            promise!(
                self.cluster.now() < deadline,
                "{dir:?} never reached rank {rank}\n{}",
                self.cluster.situation()
            );
            self.cluster.run_for(millis(10));
        }
        Handle { rank, ..dir }
    }
}
