//! Journals a change with its result, and chooses between an early reply and a safe one.

use rankfs_database::Seq;
use rankfs_proto::{
    Attr, Ino, Kind, RankId, Resource,
    machine::Conn,
    ops::{Change, Outcome},
    probe::Breach,
    session::{Request, RequestId, ToClient},
};

use super::ChangeTask;
use crate::{
    Rank,
    commit::Proposal,
    ledger::Edit,
    namespace::{Plan, RemoteRows, Rows},
    outbox::Held,
    rows::SessionNo,
    sessions::tokens,
};

impl Rank {
    pub(crate) fn conclude_change(&mut self, task: ChangeTask, proposal: Proposal, rows: Rows) -> Seq {
        let (ChangeTask { session: no, identity, request, mut charge, .. }, Proposal { mut plan, outcome }) =
            (task, proposal);
        let id = request.id;
        let session = self.sessions.get_mut(&no).expect("its session was there when it was checked");
        let conn = session.running.remove(&id).filter(|&conn| session.is_welcomed_on(conn));
        let journaled = session.range_journaled.max(plan.depends_on) <= self.db.durable();
        let early = conn.is_some() && journaled && self.may_reply_early(no, &plan);

        let made_directory = directory_made_at(self.id, &request.change, outcome);
        self.update_write_grants(Some(no), &mut plan);
        if let Some(dir) = made_directory {
            self.grant_new_directory(no, dir, &mut plan);
        }
        self.note_result(no, &request, outcome, &mut plan);
        let scope = plan.claims.first().and_then(|claim| claim.scope);
        self.tell_chores(&request.change, scope);
        let crosses_ranks = !plan.remote.is_empty();
        let seq = self.record(plan, rows, early.then_some(no));
        if let Some(record) = self.db.ledger().sessions.get(&no) {
            charge.count_results(record.results.len());
        }
        self.accounts.keep_until_durable(seq, charge);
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
        if matches!(request.change, Change::Make { .. }) {
            self.send_tokens(
                if early { 0 } else { seq },
                conn,
                &identity,
                tokens::shown_by_outcome(&outcome),
            );
        }
        let record = self.db.ledger().sessions.get(&no).filter(|_| early);
        let receipt = record.map(|record| self.key.receipt(record.token, &request, &outcome, self.now.wall));
        let reply = ToClient::Reply { id, outcome, early: receipt, cacheable };
        if Breach::EagerSafe.planted() {
            self.send(conn, ToClient::Reply { id, outcome, early: None, cacheable: false });
        } else if early {
            self.reply_early((no, conn), id, seq, reply);
        } else {
            self.send_after(seq, conn, reply);
        }
        seq
    }

    fn tell_chores(&mut self, change: &Change, scope: Option<Ino>) {
        if matches!(change, Change::Move { .. }) {
            self.chores.move_ordered(self.now.instant);
        }
        self.chores.balancer.count(scope);
    }

    /// The result goes in the change's own record, with the client's word on which results it no longer needs.
    fn note_result(&self, session: SessionNo, request: &Request, outcome: Outcome, plan: &mut Plan) {
        plan.edits.push(Edit::Result { session, request: request.id, outcome });
        if self
            .db
            .ledger()
            .sessions
            .get(&session)
            .is_some_and(|record| record.is_worth_noting(&request.acked))
        {
            plan.edits.push(Edit::Ack { session, acked: request.acked.clone() });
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
            Change::Make { .. } if scope == ino => Some((Resource::own_names(ino), ino)),
            Change::Make { dir, name, .. } => Some((Resource::name(dir.ino, name), dir.ino)),
            _ => None,
        };
        let (mut lessor, mut remote) = (self.lessor(session), RemoteRows::default());
        let mut view = self.view(Some(session), &mut remote);
        let steady = name.is_some()
            || view.stored_counts(attr.handle).is_ok_and(|counts| counts.are_steady(scope == ino));
        let mut resources =
            name.into_iter().chain([(Resource::core(ino), scope), (Resource::counts(ino), scope)]);
        let leased = steady
            && resources.all(|(resource, scope)| lessor.lease(&mut view, resource, scope, ()).cacheable);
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
