//! What the write grants of sessions that are not back yet keep an operation from.

use rankfs_proto::{Entry, Ino, Kind, mark};

use super::{Step, View};
use crate::{
    coherence::Portion,
    rows::{self, Key, SessionNo},
    tasks::Wait,
};

impl View<'_> {
    pub(super) fn writer(&self, dir: Ino) -> Option<SessionNo> {
        self.db.ledger().write_grants.get(&dir).copied()
    }

    /// Whether the session's prefix grants cover this portion of a directory.
    pub(super) fn shares(&self, session: SessionNo, dir: Ino, portion: Portion) -> bool {
        let ledger = self.db.ledger();
        let Some(sharers) = ledger.prefix_grants.get(&dir) else { return false };
        sharers.prefixes_of(session).iter().any(|prefix| match portion {
            Portion::Name(name) => name.starts_with(prefix),
            Portion::File(ino) => {
                ledger.sessions.get(&session).is_some_and(|it| it.could_make(self.rank, ino))
            }
            Portion::Common => true,
            Portion::Whole => false,
        })
    }

    pub(super) fn wait_for_writers(&self, dir: Ino, portion: Portion) -> Step<()> {
        if self.inherited.is_empty() {
            return Ok(());
        }
        self.wait_for(self.writer(dir))?;
        self.wait_for_sharers(dir, portion)
    }

    fn wait_for_sharers(&self, dir: Ino, portion: Portion) -> Step<()> {
        let Some(sharers) = self.db.ledger().prefix_grants.get(&dir) else { return Ok(()) };
        let mut absent = sharers.sessions().filter(|&session| self.must_wait_for(session));
        let sharer = match portion {
            Portion::Name(name) => sharers.covering(name).map(|(_, session)| session),
            Portion::File(_) => absent.find(|&session| self.shares(session, dir, portion)),
            Portion::Common => None,
            Portion::Whole => absent.next(),
        };
        self.wait_for(sharer).inspect_err(|_| mark!("rank: waits for an absent session's prefix grant"))
    }

    fn must_wait_for(&self, session: SessionNo) -> bool {
        Some(session) != self.actor && self.inherited.blocks(session)
    }

    fn wait_for(&self, writer: Option<SessionNo>) -> Step<()> {
        let Some(session) = writer.filter(|&session| self.must_wait_for(session)) else { return Ok(()) };
        mark!("rank: waits for an absent session's write grant");
        Err(Wait::Session(session).into())
    }

    /// Waits if a session that is not back yet may have changed this row early.
    ///
    /// A directory's own name and permissions change early only under grants on both it and its parent.
    /// So paths still lead through a directory whose writer has died.
    pub(super) fn respect_inherited(&mut self, key: &Key, value: Option<&[u8]>) -> Step<()> {
        let (parent, dir) = match *key {
            Key::Shadow(_) | Key::ShadowName(..) | Key::Locks(_) | Key::Lock(..) | Key::Inode(Ino::ROOT) => {
                return Ok(());
            }
            Key::Entry(parent, _) => match value.and_then(rows::decode::<Entry>) {
                Some(entry) if entry.kind == Kind::Directory => (parent, entry.handle.ino),
                _ => (parent, parent),
            },
            Key::Inode(ino) => match self.whereabouts(ino)? {
                Some(found) => (found.parent, found.scope),
                // A stub. Only an inode with no row at all may be one whose making awaits its replay.
                None if value.is_some() => return Ok(()),
                None => return self.wait_for(self.inherited.maker_of(self.db.ledger(), self.rank, ino)),
            },
            _ => match self.scope(key)? {
                Some(scope) => (scope, scope),
                None => return Ok(()),
            },
        };
        if parent == dir {
            return self.wait_for_writers(dir, Portion::read(key, Some(dir)));
        }
        self.wait_for(self.writer(dir).filter(|&writer| self.writer(parent) == Some(writer)))
    }
}
