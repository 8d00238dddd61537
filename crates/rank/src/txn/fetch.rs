//! Reading another rank's rows. It takes no lock, so a task that waits for a dead peer blocks nobody.

use rankfs_database::Value;
use rankfs_proto::{RankId, machine::Conn};

use super::PeerMessage;
use crate::{
    Rank,
    namespace::{RemoteRows, Step},
    rows::Key,
    tasks::Task,
};

pub struct Fetch {
    pub rank: RankId,
    pub task: Task,
    keys: Vec<Key>,
}

pub struct PeerRead {
    pub conn: Conn,
    pub id: u64,
    pub keys: Vec<Key>,
}

impl Rank {
    pub(crate) fn fetch(&mut self, rank: RankId, mut task: Task) {
        let Some(conn) = self.dial_peer(rank).filter(|_| self.peers.is_up(rank)) else {
            return self.await_peer(rank, task);
        };
        task.remote.sources.push((rank, conn));
        let mut keys = Vec::new();
        task.remote.wanted.retain(|(owner, key)| {
            keys.extend((*owner == rank).then(|| key.clone()));
            *owner != rank
        });
        let id = self.txns.next_serial();
        self.send(conn, PeerMessage::Read { id, keys: keys.clone() });
        self.txns.fetches.insert(id, Fetch { rank, task, keys });
    }

    pub(super) fn fetched(&mut self, id: u64, values: Vec<Option<Value>>) {
        let Some(Fetch { rank, mut task, keys }) = self.txns.fetches.remove(&id) else { return };
        task.remote.fetched.extend(keys.into_iter().map(|key| (rank, key)).zip(values));
        self.tasks.push(task);
    }

    pub(super) fn abandon_fetches(&mut self, rank: RankId) {
        let lost = self.txns.fetches.iter().filter(|(_, fetch)| fetch.rank == rank);
        for id in lost.map(|(&id, _)| id).collect::<Vec<_>>() {
            self.fetched(id, Vec::new());
        }
    }

    pub(crate) fn serve_rows(&mut self, read: &PeerRead, remote: &mut RemoteRows) -> Step<()> {
        if !self.links.contains_key(&read.conn) {
            return Ok(());
        }
        let mut view = self.view(None, remote);
        let (mut values, mut depends_on) = (Vec::new(), 0);
        read.keys.iter().for_each(|key| view.prefetch(view.rank, key.clone()));
        for key in &read.keys {
            if let Key::Counts(ino) = *key {
                view.require_current_counts(ino)?;
            }
            values.push(view.peek_raw(view.rank, key)?);
            // Counts are either checked again when it prepares, or known to be rough.
            let hidden_until = std::mem::take(&mut view.plan.depends_on);
            depends_on =
                if matches!(key, Key::Counts(_)) { depends_on } else { hidden_until.max(depends_on) };
        }
        drop(view);
        if read.keys.iter().any(|key| matches!(key, Key::Session(..))) {
            // No vote will confirm what a test of a file lock is told, and a successor may be serving already.
            depends_on = self.db.commit([], []);
        }
        self.send_after(depends_on, read.conn, PeerMessage::Rows { id: read.id, values });
        Ok(())
    }
}
