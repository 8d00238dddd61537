//! Runs each request exactly once, and chooses between an early reply and a safe one.

use std::sync::Arc;

use rankfs_database::Seq;
use rankfs_proto::{
    Attr, Errno, Identity, Ino, Kind, RankId, Timestamp, Topic,
    access::WRITE,
    machine::Conn,
    mark,
    ops::{Change, Outcome, SetAttr},
    probe::Breach,
    session::{Request, RequestId, ToClient, WINDOW},
};

use super::Author;
use crate::{
    Rank,
    commit::Proposal,
    ledger::Note,
    namespace::{Plan, RemoteRows, Rows, Step, Stop, View},
    outbox::Held,
    rows::SessionNo,
    sessions::{Violation, authority, confine},
    tasks::Goal,
};

pub struct ChangeTask {
    pub session: SessionNo,
    pub identity: Arc<Identity>,
    pub request: Request,
    /// The time in the early reply that a predecessor gave.
    pub replay: Option<Timestamp>,
}

impl Rank {
    /// Takes a request in. The table of results comes before anything else.
    pub(crate) fn accept_change(
        &mut self,
        (no, conn): (SessionNo, Conn),
        mut request: Request,
        replay: Option<Timestamp>,
    ) -> Result<(), Violation> {
        let (Some(session), Some(record)) = (self.sessions.get_mut(&no), self.db.ledger().sessions.get(&no))
        else {
            return Ok(());
        };
        let id = request.id;
        if id < request.acked || id - request.acked >= WINDOW || session.running.len() as u64 > WINDOW {
            return Err(Violation("a change outside the window"));
        }
        if id < record.acked {
            return Ok(());
        }
        if self.txns.redirect((no, id), conn) {
            return Ok(());
        }
        if let Some(&outcome) = record.results.get(&id).filter(|_| !Breach::NoResults.planted()) {
            mark!("rank: a retry gets the original result");
            self.send_after(
                self.db.submitted(),
                conn,
                ToClient::Reply { id, outcome, early: None, cacheable: false },
            );
            return Ok(());
        }
        if session.running.insert(id, conn).is_some() {
            mark!("rank: a retry finds the original still running");
            return Ok(());
        }
        let identity = session.identity.clone();
        if record.new_ino(self.id, id).is_none() {
            session.range_journaled = self.db.commit([], [Note::Range { session: no, request: id }]);
        }
        authority::squash(&identity, &mut request.caller);
        self.counters.changes_total += 1;
        self.spawn(Goal::Change(ChangeTask { session: no, identity, request, replay }));
        Ok(())
    }

    pub(crate) fn attempt_change(
        &mut self,
        task: &mut ChangeTask,
        remote: &mut RemoteRows,
    ) -> Step<Option<Proposal>> {
        let ChangeTask { session: no, ref request, .. } = *task;
        let (Some(session), Some(record)) = (self.sessions.get_mut(&no), self.db.ledger().sessions.get(&no))
        else {
            return Ok(None);
        };
        let Some(new_ino) = record.new_ino(self.id, request.id).filter(|_| request.id >= record.acked) else {
            session.running.remove(&request.id);
            return Ok(None);
        };
        let author = Author { caller: &request.caller, session: no, client: record.client, new_ino };
        if task.replay.is_none() {
            self.capabilities.release(session.cache, &request.released);
            self.admit()?;
        }

        let mut view = self.view(Some(no), remote);
        view.time = task.replay.unwrap_or(view.time);
        let ran = permit(&mut view, task).and_then(|()| super::run(&mut view, &author, &request.change));
        let mut plan = view.plan;
        if let Err(Stop::Wait(wait)) = ran
            && task.replay.is_some()
            && self.lift_veils_for_replay(wait)
        {
            return Err(Stop::Retry);
        }
        let outcome = ran.or_else(|stop| refusal(stop, &mut plan))?;
        if task.replay.is_some() && !self.within_write_grants(no, &plan) {
            tracing::warn!(
                session = no,
                "a replay lies outside its session's grants, and runs as a new change"
            );
            task.replay = None;
            return Err(Stop::Retry);
        }
        self.clear_caches(&plan, Some(no), task.replay.is_some())?;
        if task.replay.is_some() && plan.claims.iter().any(|claim| claim.by_prefix) {
            mark!("rank: replays a change under a prefix grant");
        }
        Ok(Some(Proposal { plan, outcome }))
    }

    pub(crate) fn conclude_change(&mut self, task: ChangeTask, proposal: Proposal, rows: Rows) -> Seq {
        let (ChangeTask { session: no, request, .. }, Proposal { mut plan, outcome }) = (task, proposal);
        let id = request.id;
        let session = self.sessions.get_mut(&no).expect("its session was there when it was checked");
        let conn = session.running.remove(&id).filter(|&conn| session.is_welcomed_on(conn));
        let journaled = session.range_journaled.max(plan.depends_on) <= self.db.durable();
        let early = conn.is_some() && journaled && self.may_reply_early(no, &plan);

        self.update_write_grants(Some(no), &mut plan);
        let made_directory = directory_made_at(self.id, &request.change, outcome);
        if let Some(dir) = made_directory {
            self.grant_new_directory(no, dir, &mut plan);
        }
        if matches!(request.change, Change::Move { .. }) {
            self.chores.move_ordered(self.now.instant);
        }
        self.note_result(no, &request, outcome, &mut plan);
        let scope = plan.claims.first().and_then(|claim| claim.scope);
        self.chores.balancer.count(scope);
        let crosses_ranks = !plan.remote.is_empty();
        let seq = self.record(plan, rows, early.then_some(no));
        if crosses_ranks {
            self.txns.withhold((no, id), conn);
        }
        let Some(conn) = conn else {
            self.replay_next(no);
            return seq;
        };
        if crosses_ranks {
            return seq;
        }

        // A reply that is held back could be overtaken by a revoke, unless nobody else can see the inode yet.
        let cacheable = match (outcome, scope) {
            (Outcome::Node(attr), Some(scope)) if early || made_directory.is_some() => {
                self.lease_outcome(no, &request.change, &attr, scope)
            }
            _ => false,
        };
        let reply = ToClient::Reply { id, outcome, early: early.then_some(self.now.wall), cacheable };
        if Breach::EagerSafe.planted() {
            self.send(conn, ToClient::Reply { id, outcome, early: None, cacheable: false });
        } else if early {
            self.reply_early((no, conn), id, seq, reply);
        } else {
            self.send_after(seq, conn, reply);
        }
        seq
    }

    /// The result goes in the change's own record, with the client's word on which results it no longer needs.
    fn note_result(&self, session: SessionNo, request: &Request, outcome: Outcome, plan: &mut Plan) {
        plan.notes.push(Note::Result { session, request: request.id, outcome });
        if self.db.ledger().sessions.get(&session).is_some_and(|record| record.acked < request.acked) {
            plan.notes.push(Note::Ack { session, below: request.acked });
        }
    }

    /// Replies now, and says that the request is safe once record `seq` is durable.
    fn reply_early(&mut self, (no, conn): (SessionNo, Conn), id: RequestId, seq: Seq, reply: ToClient) {
        self.counters.early_replies_total += 1;
        self.send(conn, reply);
        self.hold(seq, Held::Safe(conn, id));
        self.sessions.entry(no).and_modify(|session| session.last_early = seq);
    }

    /// Lets the author of a change cache what it made. `home` is the scope of the change's home inode.
    fn lease_outcome(&mut self, session: SessionNo, change: &Change, attr: &Attr, home: Ino) -> bool {
        let ino = attr.handle.ino;
        let scope = if attr.core.kind == Kind::Directory { ino } else { home };
        let name = match change {
            Change::Make { .. } if scope == ino => Some((Topic::own_names(ino), ino)),
            Change::Make { dir, name, .. } => Some((Topic::name(dir.ino, name), dir.ino)),
            _ => None,
        };
        let (mut lessor, mut remote) = (self.lessor(session), RemoteRows::default());
        let mut view = self.view(Some(session), &mut remote);
        let steady = name.is_some()
            || view.stored_counts(attr.handle).is_ok_and(|counts| counts.are_steady(scope == ino));
        let mut topics = name.into_iter().chain([(Topic::core(ino), scope), (Topic::counts(ino), scope)]);
        let leased =
            steady && topics.all(|(topic, scope)| lessor.lease(&mut view, topic, scope, ()).cacheable);
        drop(view);
        self.grant_reads(lessor);
        leased
    }
}

fn directory_made_at(rank: RankId, change: &Change, outcome: Outcome) -> Option<Ino> {
    match (change, outcome) {
        (Change::Make { node, .. }, Outcome::Node(made))
            if node.kind == Kind::Directory && made.handle.rank == rank =>
        {
            Some(made.handle.ino)
        }
        _ => None,
    }
}

/// The outcome of a change that stopped for good, whose plan then keeps only what the refusal rests on.
fn refusal(stop: Stop, plan: &mut Plan) -> Step<Outcome> {
    let outcome = match stop {
        Stop::Fail(errno) => Outcome::Error(errno),
        Stop::Moved(rank) => Outcome::Moved(rank),
        stop => return Err(stop),
    };
    plan.keep_only_reads();
    plan.safe_only |= matches!(outcome, Outcome::Moved(_) | Outcome::Error(Errno::Stale));
    Ok(outcome)
}

/// Whether the credential allows the change.
fn permit(view: &mut View, task: &ChangeTask) -> Step<()> {
    let ChangeTask { identity, request: Request { caller, change, .. }, .. } = task;
    authority::check_change(identity, change)?;
    // A replay must lie within the session's grants, each of which was earned inside its path.
    if task.replay.is_none() {
        confine::check_change(view, identity, caller, change)?;
    }
    match *change {
        Change::Write { file, .. } | Change::SetAttr { node: file, set: SetAttr { opened: true, .. } } => {
            authority::check_opened(view, identity, caller, file, WRITE)
        }
        _ => Ok(()),
    }
}
