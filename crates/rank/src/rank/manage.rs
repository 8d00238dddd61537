//! An administrator's view of the sessions, and of why requests wait.

use std::{fmt::Debug, io::Write};

use itertools::Itertools;
use rankfs_namespace::{
    Obstacle, Step, Stop, Writer,
    rows::{Garbage, LateUpload, Purge, SessionNo},
};
use rankfs_proto::{
    Errno,
    manage::{BlockedRequest, ClientInfo, MAX_BLOCKED, Manage, Report},
    ops::Answer,
    time::EVICT_AFTER,
};

use super::Rank;
use crate::{
    ledger::SessionRecord,
    tasks::{Goal, Task, Wait},
};

const MAX_DESCRIPTION: usize = 200;
/// What has held a request up for this long is shown by `status`.
const LONG_WAIT_MS: u64 = 5000;

impl Rank {
    pub(super) fn answer_administrator(&mut self, session: SessionNo, request: Manage) -> Step<Answer> {
        let asker = self.cx.db.ledger().sessions.get(&session).map(|record| record.client);
        match request {
            // It would never hear the answer, and would ask again from each new session.
            Manage::CutOff { client } | Manage::Evict { client, .. } if Some(client) == asker => {
                Err(Errno::Invalid.into())
            }
            Manage::LastRecord => self.await_lost_changes(),
            _ => Ok(()),
        }?;
        self.manage(session, request).map(Answer::Report)
    }

    /// A scan reads the journal past every lock, and would miss the answered changes that a predecessor has lost.
    fn await_lost_changes(&self) -> Step<()> {
        let ledger = self.cx.db.ledger();
        let sessions = ledger.owe_replays.iter().copied().map(Writer::Session);
        let mut writers = sessions.chain(ledger.owing_coordinators.iter().copied().map(Writer::Coordinator));
        writers.next().map_or(Ok(()), |writer| Err(Stop::Wait(Obstacle::Writer(writer))))
    }

    fn manage(&mut self, asker: SessionNo, request: Manage) -> Step<Report> {
        Ok(match request {
            Manage::Dead { secret, is_cut_off_everywhere } => {
                self.sessions.bury(&mut self.cx, &mut self.coherence, asker, secret, is_cut_off_everywhere);
                Report::Done
            }
            Manage::Clients { after } => Report::Clients(self.clients(|no, _| no > after)),
            Manage::LastRecord => Report::LastRecord(self.cx.db.submitted()),
            Manage::Resume => {
                self.cx.quarantine.resume();
                Report::Done
            }
            Manage::Refresh => {
                self.cx.db.refresh();
                Report::Done
            }
            Manage::Rescue(keys) => {
                self.cx.db.rescue(keys.iter().map(|key| &key[..]))?;
                Report::Done
            }
            Manage::Free(_) if self.cx.db.throttled() => return Err(Stop::Retry),
            Manage::Free(blocks) => {
                let seq = self.cx.db.submitted() + 1;
                let rows = (0..).zip(blocks.chunk_by(|a, b| a.place == b.place)).map(|(at, blocks)| {
                    let ids = blocks.iter().map(|block| block.id).collect();
                    Purge::Blocks(Garbage::new(blocks[0].place, ids, LateUpload::Impossible)).row(seq, at)
                });
                self.cx.db.commit(rows, []);
                Report::Done
            }
            Manage::Blocked => {
                let blocked = self.blocked();
                self.cx.budget.count(blocked.len());
                Report::Blocked(blocked)
            }
            Manage::CutOff { client } => {
                self.sessions.cut_off_client(&mut self.cx, &mut self.coherence, client);
                Report::Clients(self.clients(|_, record| record.client == client))
            }
            Manage::Evict { client, up_to_session } => {
                let doomed = |no, record: &SessionRecord| record.client == client && no <= up_to_session;
                let report = self.clients(doomed);
                self.sessions
                    .expel_where(&mut self.cx, &mut self.coherence, |_, no, record| doomed(no, record));
                Report::Clients(report)
            }
        })
    }

    fn clients(&mut self, wanted: impl Fn(SessionNo, &SessionRecord) -> bool) -> Vec<ClientInfo> {
        let ledger = self.cx.db.ledger();
        let chosen = ledger.sessions.iter().filter(|(no, record)| wanted(**no, record));
        let page: Vec<_> = chosen.map(|(no, _)| no).k_smallest(self.cx.budget.limits().turn).collect();
        self.cx.budget.count_entries(ledger.sessions.len());
        self.cx.budget.count(page.len());
        let clients = page.into_iter().filter_map(|no| {
            let ((connected, silence), record) =
                (self.sessions.contact(*no, self.cx.now.instant)?, ledger.sessions.get(no)?);
            Some(ClientInfo {
                session: *no,
                client: record.client,
                label: self.sessions.new_label(*no).unwrap_or(&record.label).to_owned(),
                credential: record.credential.clone(),
                connected,
                absent: self.coherence.absent().contains(*no),
                silent_ms: silence.as_millis() as u64,
                capabilities: self.coherence.capabilities_of(*no) as u64,
                read_grants: record.read_grants.len() as u64,
                intents: record.intents.len() as u64,
            })
        });
        clients.collect()
    }

    pub(super) fn waiting_requests(&self) -> impl Iterator<Item = (Wait, &Task)> {
        let on_peers = self.txns.awaiting_peers().map(|(rank, task)| (Wait::Peer(rank), task));
        let waiting = self.cx.tasks.parked().chain(on_peers);
        waiting.filter(|(_, task)| matches!(task.goal, Goal::Query(_) | Goal::Change(_)))
    }

    /// What the oldest request waits for, if it has waited long.
    pub(super) fn longest_block(&self) -> Option<String> {
        let (wait, task) = self.waiting_requests().min_by_key(|(_, task)| task.born)?;
        let blocked = self.describe(wait, task).filter(|it| it.waited_ms >= LONG_WAIT_MS)?;
        Some(format!("{}; a request has waited {} s", blocked.waits_for, blocked.waited_ms / 1000))
    }

    fn blocked(&self) -> Vec<BlockedRequest> {
        let oldest = self.waiting_requests().k_smallest_by_key(MAX_BLOCKED, |(_, task)| task.born);
        oldest.filter_map(|(wait, task)| self.describe(wait, task)).collect()
    }

    pub(super) fn describe(&self, wait: Wait, task: &Task) -> Option<BlockedRequest> {
        let (session, request) = match &task.goal {
            Goal::Query(query) => (query.session, beginning_of(&query.query)),
            Goal::Change(change) => (change.session, beginning_of(&change.request.change)),
            _ => return None,
        };
        let (now, born) = (self.cx.now.wall, task.born);
        let waited_ms =
            (now.seconds - born.seconds) * 1000 + (i64::from(now.nanos) - i64::from(born.nanos)) / 1_000_000;
        let awaits_its_client = matches!((wait, &task.goal), (Wait::Until(_), Goal::Change(change))
            if self.sessions.may_be_withdrawn(change, task.began, self.cx.now.instant));
        Some(BlockedRequest {
            from: self.cx.name_of(session),
            request,
            waited_ms: waited_ms.max(0) as u64,
            waits_for: if awaits_its_client {
                "its own client to be heard again".into()
            } else {
                self.explain(wait)
            },
        })
    }

    pub(super) fn explain(&self, wait: Wait) -> String {
        match wait {
            Wait::Block(_) => "a read from the object store".into(),
            Wait::Unlock(resource) => match self.txns.locks().holder(resource) {
                Some(txn) => match self.txns.names_locked_until().find(|&(locked, _)| locked == txn) {
                    Some((_, rank)) => format!("transaction {txn}, whose link rank {rank} has yet to count"),
                    None => format!("transaction {txn}, which rank {} decides", txn.coordinator),
                },
                None => "a transaction".into(),
            },
            Wait::Revoked(resource) => {
                let slow = self.coherence.slow_to_drop(resource);
                format!(
                    "{} to drop it from its cache",
                    slow.map_or("a client".into(), |no| self.cx.name_of(no))
                )
            }
            Wait::Session(no) if self.coherence.absent().contains(no) => format!(
                "{}, which may have changed or cached it and is not back; it is evicted after {EVICT_AFTER:?} of silence",
                self.cx.name_of(no)
            ),
            Wait::Session(no) => format!("{} to empty its cache", self.cx.name_of(no)),
            Wait::Deposits(no) => format!("the deposits of {} to be replayed", self.cx.name_of(no)),
            Wait::Recalled(_) => "other nodes to drop a file's pages".into(),
            Wait::Log(_) => "another node to commit the lines of its log".into(),
            Wait::Vacated(_) => "clients to empty their caches".into(),
            Wait::Shadows(_) => "another rank to learn the long path to a directory".into(),
            Wait::Caller(no, _) => format!("{} to say that its change is still wanted", self.cx.name_of(no)),
            Wait::Peer(rank) => format!("rank {rank}"),
            Wait::Quarantine => "its quarantine to end, or `rankfs rank resume`".into(),
            Wait::RoomForContents => "the journal and the packs to catch up with small files".into(),
            Wait::Snapshot => "a snapshot to be cut".into(),
            Wait::Throttle => "the journal and the tables to catch up".into(),
            Wait::LockSweep(_) => "the file locks of ended sessions to be dropped".into(),
            Wait::Until(_) => "another try, after the last was refused".into(),
        }
    }
}

/// A request can be megabytes long, so the rest of it is never even formatted.
fn beginning_of(request: &impl Debug) -> String {
    let mut text = [0; MAX_DESCRIPTION];
    let mut room = &mut text[..];
    _ = write!(room, "{request:?}");
    let length = MAX_DESCRIPTION - room.len();
    String::from_utf8_lossy(&text[..length]).into_owned()
}
