//! Reading another rank's rows. It takes no lock, so a task that waits for a dead peer blocks nobody.

use rankfs_database::{Seq, Value};
use rankfs_namespace::{
    RemoteRows, Step, Stop, View,
    rows::{self, Key, Place, Shadow},
};
use rankfs_proto::{Errno, Ino, RankId};

use super::{PeerMessage, Transactions};
use crate::{
    coherence::Coherence,
    context::Context,
    host::{Actor, operate},
    snapshot_host::read_snapshot,
    tasks::{Goal, PeerRead, Progress, Task},
};

pub struct Fetch {
    pub rank: RankId,
    pub task: Task,
    keys: Vec<Key>,
}

impl Transactions {
    pub fn fetch(&mut self, cx: &mut Context, rank: RankId, mut task: Task) {
        let Some(conn) = self.dial_peer(cx, rank).filter(|_| self.peers.is_up(rank)) else {
            return self.await_peer(cx, rank, task);
        };
        task.remote.sources.push((rank, conn));
        let mut keys = Vec::new();
        task.remote.wanted.retain(|(owner, key)| {
            keys.extend((*owner == rank).then(|| key.clone()));
            *owner != rank
        });
        let id = self.next_serial();
        cx.send_without_lease(
            conn,
            PeerMessage::Read {
                id,
                tenant: task.tenant,
                keys: keys.clone(),
                ancestors: std::mem::take(&mut task.remote.climbs),
                snapshot: if let Goal::Query(query) = &task.goal { query.snapshot } else { None },
            },
        );
        self.fetches.insert(id, Fetch { rank, task, keys });
    }

    pub(super) fn fetched(
        &mut self,
        cx: &mut Context,
        id: u64,
        values: Vec<Option<Value>>,
        ancestors: Vec<(Key, Option<Value>)>,
    ) {
        let Some(Fetch { rank, mut task, keys }) = self.fetches.remove(&id) else { return };
        task.remote.fetched.extend(keys.into_iter().map(|key| (rank, key)).zip(values));
        for (key, value) in ancestors {
            task.remote.fetched.entry((rank, key)).or_insert(value);
        }
        cx.tasks.push(task);
    }

    /// The row may have been asked for only in case it was needed, so the task goes on until it reads it.
    pub(super) fn fetch_met_damage(&mut self, cx: &mut Context, id: u64) {
        let Some(Fetch { rank, mut task, keys }) = self.fetches.remove(&id) else { return };
        task.remote.damaged.extend(keys.into_iter().next().map(|key| (rank, key)));
        cx.tasks.push(task);
    }

    pub(super) fn abandon_fetches(&mut self, cx: &mut Context, rank: RankId) {
        let lost = self.fetches.iter().filter(|(_, fetch)| fetch.rank == rank);
        for id in lost.map(|(&id, _)| id).collect::<Vec<_>>() {
            self.fetched(cx, id, Vec::new(), Vec::new());
        }
    }

    pub fn serve_rows(
        &mut self,
        cx: &mut Context,
        coherence: &mut Coherence,
        read: &PeerRead,
        remote: &mut RemoteRows,
    ) -> Progress<()> {
        if cx.outbox.link(read.conn).is_none() {
            return Ok(());
        }
        let durable = cx.db.durable();
        let operation = |view: &mut View| read_rows(view, read, durable);
        let (rows, mut depends_on) = match read.snapshot {
            None => operate((cx, coherence, &self.locks), Actor::Rank, remote, operation).0?,
            Some(snapshot) => match read_snapshot(cx, snapshot, remote, operation) {
                // The peer asks again, until it too hears that the snapshot is gone, or this rank that it is an heir.
                Err(Stop::Fail(Errno::Io) | Stop::Moved(_)) => {
                    (PeerMessage::Rows { id: read.id, values: Vec::new(), ancestors: Vec::new() }, 0)
                }
                found => found?,
            },
        };
        if read.keys.iter().any(|key| matches!(key, Key::Session(..))) {
            // No vote will confirm what a test of a file lock is told, and a successor may be serving already.
            depends_on = cx.db.commit([], []);
        }
        cx.send_after(depends_on, read.conn, rows);
        Ok(())
    }
}

/// The answer, and the record that it must wait for.
fn read_rows(view: &mut View, read: &PeerRead, durable: Seq) -> Step<(PeerMessage, Seq)> {
    let (mut values, mut depends_on) = (Vec::new(), 0);
    read.keys.iter().for_each(|key| view.prefetch(view.rank, key.clone()));
    for key in &read.keys {
        // The peer asks again for the rest.
        if !values.is_empty() && view.budget.spent_in_task() > view.budget.limits().task / 2 {
            break;
        }
        let is_current = if let Key::Counts(ino) = *key { view.require_current_counts(ino) } else { Ok(()) };
        match is_current.and_then(|()| view.peek_raw(view.rank, key)) {
            Err(Stop::Damaged) if values.is_empty() => {
                return Ok((PeerMessage::DamagedRow { id: read.id }, 0));
            }
            Err(Stop::Damaged) => break,
            value => values.push(value?),
        }
        // Counts are either checked again when it prepares, or known to be rough.
        let hidden_until = std::mem::take(&mut view.plan.depends_on);
        depends_on = if matches!(key, Key::Counts(_)) { depends_on } else { hidden_until.max(depends_on) };
    }
    let mut ancestors = Vec::new();
    if let Some(&Key::Inode(dir)) =
        read.keys.iter().find(|key| read.ancestors && matches!(key, Key::Inode(_)))
    {
        // Whatever stops this early, the peer asks for the rest if it needs it.
        _ = read_ancestors(view, dir, durable, &mut ancestors);
    }
    Ok((PeerMessage::Rows { id: read.id, values, ancestors }, depends_on))
}

/// The durable rows that a walk up from `dir` reads on this rank, which would otherwise be a round trip each.
fn read_ancestors(
    view: &mut View,
    mut dir: Ino,
    durable: Seq,
    found: &mut Vec<(Key, Option<Value>)>,
) -> Step<()> {
    // The peer reads each of them several times, and within one step.
    while view.budget.spent_in_task() < view.budget.step() / 4 {
        let (inode, shadow) = (Key::Inode(dir), Key::Shadow(dir));
        let (place, copy) = (view.peek_raw(view.rank, &inode)?, view.peek_raw(view.rank, &shadow)?);
        if view.plan.depends_on > durable {
            break;
        }
        let parent = match place.as_deref().and_then(rows::decode) {
            Some(Place::Here(inode)) => Some(inode.parent),
            _ => copy.as_deref().and_then(rows::decode::<Shadow>).map(|shadow| shadow.parent),
        };
        found.extend([(inode, place), (shadow, copy)]);
        let Some(parent) = parent.filter(|_| dir != Ino::ROOT) else { break };
        dir = parent;
    }
    Ok(())
}
