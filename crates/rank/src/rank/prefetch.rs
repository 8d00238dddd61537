//! Bringing in the memory that a batch of changes will need, before the first is handled.
//!
//! A change follows several chains of pointers, and each link is a cache miss. Here each stage takes one step along all the
//! chains of all the changes, so that those misses overlap. Nothing depends on what is found. Queries gained nothing by it: see
//! journal 261.

use rankfs_database::Key as RawKey;
use rankfs_namespace::rows::{self, Key, SessionNo};
use rankfs_proto::{
    Entry, Ino, Message, Resource,
    machine::Conn,
    ops::Change,
    prefetch::{prefetch, touch_each},
    session::Request,
};
use smallvec::SmallVec;

use super::Rank;
use crate::outbox::Link;

pub const BATCH: usize = 16;

/// A change of a name.
struct Coming<'a> {
    session: SessionNo,
    request: &'a Request,
    dir: Ino,
    entry: RawKey,
}

impl Rank {
    pub(super) fn prefetch_for(&self, messages: &[(Conn, &Message)]) {
        let db = &self.cx.db;
        touch_each(messages, |&(conn, _)| self.cx.outbox.link(conn));
        let batch: SmallVec<[_; BATCH]> =
            messages.iter().filter_map(|&(conn, message)| self.coming(conn, message)).collect();
        let record = |it: &Coming| db.ledger().sessions.get(&it.session).map(|record| &**record);
        let sessions = || batch.iter().map(|it| it.session);

        batch.iter().for_each(|it| self.prefetch_what_is_named(it));
        touch_each(&batch, |it| record(it).map(prefetch));
        self.sessions.prefetch(sessions());
        self.coherence.prefetch_sessions(sessions());
        touch_each(&batch, |it| {
            Some((record(it)?.intents.get(&it.dir), record(it)?.results.last_key_value()))
        });
        let numbers = batch.iter().map(|it| record(it)?.new_ino(self.cx.id, it.request.id));
        let mut written = SmallVec::<[RawKey; 3 * BATCH]>::new();
        for (it, new_ino) in batch.iter().zip(numbers.collect::<SmallVec<[_; BATCH]>>()) {
            let found = db.get_if_recent(&it.entry).and_then(rows::decode::<Entry>);
            let Some(child) = found.map(|entry| entry.handle.ino).or(new_ino) else { continue };
            self.prefetch_inode(child);
            written.extend([it.entry.clone(), Key::Counts(child).encode(), Key::Counts(it.dir).encode()]);
        }
        touch_each(&written, |key| db.is_in_memtable(key));
    }

    fn coming<'a>(&self, conn: Conn, message: &'a Message) -> Option<Coming<'a>> {
        let Message::ToRank(message) = message else { return None };
        let (request, &Link::Client(session)) = (message.request()?, self.cx.outbox.link(conn)?) else {
            return None;
        };
        let (Change::Make { dir, name, .. }
        | Change::Link { dir, name, .. }
        | Change::Unlink { dir, name, .. }
        | Change::Rmdir { dir, name, .. }
        | Change::Rename { from_dir: dir, from_name: name, .. }) = &request.change
        else {
            return None;
        };
        Some(Coming { session, request, dir: dir.ino, entry: Key::Entry(dir.ino, name.clone()).encode() })
    }

    fn prefetch_what_is_named(&self, &Coming { request, dir, ref entry, .. }: &Coming) {
        self.prefetch_inode(dir);
        self.cx.db.prefetch(entry);
        let of_the_directory = [Resource::directory(dir), Resource::own_names(dir)];
        request.released.iter().chain(&of_the_directory).for_each(|&it| self.coherence.prefetch(it));
    }

    fn prefetch_inode(&self, ino: Ino) {
        for key in [Key::Inode(ino), Key::Counts(ino)] {
            self.cx.db.prefetch(&key.encode());
            self.coherence.prefetch(key.resource());
        }
    }
}
