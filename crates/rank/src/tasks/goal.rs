//! What a task is to do.

use std::sync::Arc;

use rankfs_namespace::{
    TaskName,
    rows::{Key, SessionNo},
};
use rankfs_proto::{
    Caller, Identity, Ino, Instant, Timestamp, TxnId,
    machine::Conn,
    ops::Query,
    session::{Request, Terms},
    snapshot::SnapshotId,
};

use super::{BackgroundTask, Batch, Work};
use crate::{
    accounts::Charge,
    quarantine::{OneRequest, Suspect},
};

#[expect(clippy::large_enum_variant, reason = "changes are the common case, and boxing each would cost more")]
pub enum Goal {
    Query(QueryTask),
    Change(ChangeTask),
    Welcome(SessionNo, Conn),
    Evict(SessionNo),
    RunRelayed(SessionNo),
    Background(BackgroundTask),
    PeerRead(PeerRead),
    Prepare(TxnId),
    Commit(TxnId),
    Finish { txn: TxnId, commit: bool },
    Acknowledge(TxnId),
}

pub struct QueryTask {
    pub session: SessionNo,
    pub conn: Conn,
    pub identity: Arc<Identity>,
    pub id: u64,
    /// How many its session had sent this holder before.
    pub place: u64,
    pub caller: Caller,
    pub query: Query,
    pub snapshot: Option<SnapshotId>,
    /// When it first found a lock that its client may only be keeping.
    pub met_lock_at: Option<Instant>,
    pub charge: Charge,
}

pub struct ChangeTask {
    pub session: SessionNo,
    pub identity: Arc<Identity>,
    pub request: Request,
    pub terms: Terms,
    /// The time in the early reply that a predecessor gave.
    pub replay: Option<Timestamp>,
    /// An earlier attempt needed a row that cannot be read, or it has been set aside, so the next one ends it.
    pub met_damage: bool,
    /// When it first found another client's file lock, or running program, in its way.
    pub met_lock_at: Option<Instant>,
    pub charge: Charge,
}

pub struct PeerRead {
    pub conn: Conn,
    pub id: u64,
    pub keys: Vec<Key>,
    pub ancestors: bool,
    pub snapshot: Option<SnapshotId>,
}

impl Goal {
    /// The size of the client's request, which takes time to copy, check and sign whatever rows it touches.
    pub fn request_bytes(&self) -> usize {
        match self {
            Goal::Query(QueryTask { charge, .. }) | Goal::Change(ChangeTask { charge, .. }) => {
                charge.field_bytes()
            }
            _ => 0,
        }
    }

    /// None for what is never set aside.
    pub fn suspect(&self) -> Option<Suspect> {
        let requests = |session, caller: &Caller, what, ino| {
            Some(Suspect::Requests { session, uid: caller.uid, kind: TaskName(what, ino) })
        };
        match self {
            Goal::Background(task) => Some(task.work.name().into()),
            // The order to resume is among these.
            Goal::Query(QueryTask { query: Query::Manage(_), .. }) => None,
            Goal::Query(task) => match task.query.subject() {
                None => requests(task.session, &task.caller, "other queries", None),
                subject => requests(task.session, &task.caller, "queries about", subject),
            },
            // It is only to be failed.
            Goal::Change(ChangeTask { met_damage: true, .. }) => None,
            Goal::Change(ChangeTask { session, request, replay, .. }) => {
                // A replay has run before and done no harm, so it must not be lost for what a later change did.
                let what = if replay.is_some() { "replays of changes to" } else { "changes to" };
                requests(*session, &request.caller, what, Some(request.change.home().ino))
            }
            _ => None,
        }
    }

    /// The name under which a sudden death can set it aside. A replay has none, since that would cost its client the session.
    pub fn one_request(&self) -> Option<OneRequest> {
        self.suspect()?;
        match *self {
            Goal::Query(QueryTask { session, place, ref query, .. }) => {
                Some(OneRequest::Query { session, place, subject: query.subject().unwrap_or(Ino::ROOT) })
            }
            Goal::Change(ChangeTask { session, ref request, replay: None, .. }) => {
                Some(OneRequest::Change { session, id: request.id })
            }
            _ => None,
        }
    }

    pub fn background(work: Work, batch: Option<Batch>) -> Goal {
        Goal::Background(BackgroundTask { work, batch })
    }
}
