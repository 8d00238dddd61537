//! Runs each request exactly once: a retry finds its result or its task, and only a new request gets a task.

use std::sync::Arc;

use rankfs_proto::{
    Errno, Identity, Timestamp,
    machine::Conn,
    mark,
    ops::Outcome,
    probe::Breach,
    session::{Request, ToClient, WINDOW},
};

use super::Author;
use crate::{
    Rank,
    commit::Proposal,
    ledger::Edit,
    namespace::{Plan, RemoteRows, Step, Stop, View, require},
    rows::SessionNo,
    sessions::{Charge, Violation, authority, confine, tokens},
    tasks::Goal,
};

pub struct ChangeTask {
    pub session: SessionNo,
    pub identity: Arc<Identity>,
    pub request: Request,
    /// The time in the early reply that a predecessor gave.
    pub replay: Option<Timestamp>,
    pub charge: Charge,
}

impl Rank {
    /// Takes a request in. The table of results comes before anything else.
    pub(crate) fn accept_change(
        &mut self,
        (no, conn): (SessionNo, Conn),
        mut request: Request,
        replay: Option<Timestamp>,
        charge: Charge,
    ) -> Result<(), Violation> {
        let (Some(session), Some(record)) = (self.sessions.get_mut(&no), self.db.ledger().sessions.get(&no))
        else {
            return Ok(());
        };
        let id = request.id;
        if !request.acked.admits(id) || session.running.len() as u64 > WINDOW {
            return Err(Violation("a change outside the window"));
        }
        if record.acked.covers(id) {
            return Ok(());
        }
        if self.txns.redirect((no, id), conn) {
            return Ok(());
        }
        if let Some(&outcome) = record.results.get(&id).filter(|_| !Breach::NoResults.planted()) {
            mark!("rank: a retry gets the original result");
            let (seq, identity) = (self.db.submitted(), session.identity.clone());
            self.accounts.keep_until_durable(seq, charge);
            self.send_tokens(seq, conn, &identity, tokens::shown_by_outcome(&outcome));
            self.send_after(seq, conn, ToClient::Reply { id, outcome, early: None, cacheable: false });
            return Ok(());
        }
        if session.running.insert(id, conn).is_some() {
            mark!("rank: a retry finds the original still running");
            return Ok(());
        }
        let identity = session.identity.clone();
        if record.new_ino(self.id, id).is_none() {
            session.range_journaled = self.db.commit([], [Edit::Range { session: no, request: id }]);
        }
        authority::vet(&identity, &self.key, &mut request.caller);
        self.counters.changes_total += 1;
        self.spawn_for(
            charge.tenant(),
            Goal::Change(ChangeTask { session: no, identity, request, replay, charge }),
        );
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
        let Some(new_ino) = record.new_ino(self.id, request.id).filter(|_| !record.acked.covers(request.id))
        else {
            session.running.remove(&request.id);
            return Ok(None);
        };
        let author = Author { caller: &request.caller, session: no, client: record.client, new_ino };
        if task.replay.is_none() {
            self.capabilities.release(session.cache, &request.released);
            self.admit()?;
        }

        let mut view = self.view(Some(no), remote);
        if task.replay.is_some() {
            view.budget.allow_repetition();
        }
        view.time = task.replay.unwrap_or(view.time);
        // A replay's receipt shows that a predecessor allowed it, since no refusal is answered early.
        let permitted = if task.replay.is_some() { Ok(None) } else { permit(&mut view, task) };
        view.plan.safe_only |= permitted.is_err();
        let ran = permitted.and_then(|grounds| {
            let outcome = super::run(&mut view, &author, &request.change)?;
            grounds.into_iter().for_each(|grounds| confine::hold_to(grounds, &mut view.plan));
            Ok(outcome)
        });
        let ran = ran.and_then(|outcome| view.count_plan().map(|()| outcome));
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
}

/// The outcome of a change that stopped for good, whose plan then keeps only what the refusal rests on.
fn refusal(stop: Stop, plan: &mut Plan) -> Step<Outcome> {
    let outcome = match stop {
        Stop::Fail(errno) => Outcome::Error(errno),
        Stop::Moved(rank) => Outcome::Moved(rank),
        Stop::OverBudget => {
            // Nothing is true or false because of what it read, which could be too much to check.
            *plan = Plan { safe_only: true, ..Plan::default() };
            Outcome::Error(Errno::TooBig)
        }
        stop => return Err(stop),
    };
    plan.keep_only_reads();
    plan.safe_only |= matches!(outcome, Outcome::Moved(_) | Outcome::Error(Errno::Stale));
    Ok(outcome)
}

/// Whether the credential allows the change, and what shows that it is inside the path.
fn permit(view: &mut View, task: &ChangeTask) -> Step<Option<Plan>> {
    let ChangeTask { identity, request: Request { caller, change, is_abandoned, .. }, .. } = task;
    require(!is_abandoned, Errno::Again)?;
    authority::check_change(identity, change)?;
    let grounds = confine::check_change(view, identity, caller, change)?;
    if let Some((file, wanted)) = authority::needs(change) {
        authority::check_opened(view, identity, caller, file, wanted)?;
    }
    Ok(grounds)
}
