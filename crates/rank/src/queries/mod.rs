//! The operations that read. One runs at once, and its answer is held until all that it saw is durable.

mod attributes;
mod contents;
mod directory;
mod list;
mod lookup;
mod manage;
mod rank;
mod sealed;

use std::sync::Arc;

use rankfs_proto::{
    Caller, Errno, Identity, Ino,
    machine::Conn,
    manage::Manage,
    mark,
    ops::{Answer, Query},
    seal::WriterSearch,
    session::{ToClient, WINDOW},
    token::Access,
};

pub use self::sealed::ReadyPages;
use crate::{
    Rank,
    coherence::Lessor,
    import,
    namespace::{RemoteRows, Step, Stop, View},
    rows::SessionNo,
    sessions::{Charge, Violation, authority, confine, tokens},
    tasks::Goal,
};

pub struct QueryTask {
    pub session: SessionNo,
    pub conn: Conn,
    pub identity: Arc<Identity>,
    pub id: u64,
    pub caller: Caller,
    pub query: Query,
    pub charge: Charge,
}

impl Rank {
    pub(crate) fn accept_query(
        &mut self,
        (no, conn): (SessionNo, Conn),
        id: u64,
        mut caller: Caller,
        query: Query,
        charge: Charge,
    ) -> Result<(), Violation> {
        let Some(session) = self.sessions.get_mut(&no) else { return Ok(()) };
        if session.open_queries >= WINDOW {
            return Err(Violation("more open queries than the window allows"));
        }
        session.open_queries += 1;
        let identity = session.identity.clone();
        authority::vet(&identity, &self.key, &mut caller);
        self.counters.queries_total += 1;
        self.spawn_for(
            charge.tenant(),
            Goal::Query(QueryTask { session: no, conn, identity, id, caller, query, charge }),
        );
        Ok(())
    }

    pub(crate) fn answer(&mut self, task: &QueryTask, remote: &mut RemoteRows) -> Step<()> {
        if !self.sessions.get(&task.session).is_some_and(|session| session.is_welcomed_on(task.conn)) {
            return Ok(());
        }
        let allowed = authority::check_query(&task.identity, &task.query);
        let report = match task.query {
            Query::Manage(request) if allowed.is_ok() => {
                Some(self.answer_administrator(task.session, request))
            }
            _ => None,
        };
        let writers = match task.query {
            Query::Writers { search, .. } if allowed.is_ok() => {
                let afresh =
                    WriterSearch { rank: self.id, census: self.chores.writers.next_number(), from: Ino(0) };
                let search = search.filter(|search| search.rank == self.id).unwrap_or(afresh);
                Some((search, self.writers_as_of(search.census)))
            }
            _ => None,
        };
        let mut lessor = self.lessor(task.session);
        let mut view = self.view(Some(task.session), remote);
        if let Query::Manage(Manage::Evict { .. }) = task.query {
            view.plan.depends_on = view.db.submitted();
        }
        let result = match report {
            Some(report) => Ok(report),
            None => allowed.and_then(|()| run(&mut view, &mut lessor, task, writers)),
        };
        let answer = match result {
            Ok(answer) => answer,
            Err(Stop::Fail(errno)) => Answer::Error(errno),
            Err(Stop::OverBudget) => Answer::Error(Errno::TooBig),
            Err(Stop::Moved(rank)) => Answer::Moved(rank),
            Err(stop) => return Err(stop),
        };
        let (depends_on, scope) =
            (view.plan.depends_on, view.plan.claims.first().and_then(|claim| claim.scope));
        drop(view);
        self.chores.balancer.count(scope);
        if depends_on > self.db.durable() {
            mark!("rank: holds an answer that saw an unsafe change");
            let Some(charge) = self.accounts.charge_answer(&task.charge, bytes_in(&answer)) else {
                return Err(Stop::Retry);
            };
            self.accounts.keep_until_durable(self.db.submitted(), charge);
        }
        self.send_tokens(
            depends_on,
            task.conn,
            &task.identity,
            tokens::shown_by_answer(&task.query, &answer),
        );
        self.send_after(depends_on, task.conn, ToClient::Answer { id: task.id, answer });
        self.grant_reads(lessor);
        if let Some(session) = self.sessions.get_mut(&task.session) {
            session.open_queries = session.open_queries.saturating_sub(1);
        }
        Ok(())
    }

    fn answer_administrator(&mut self, session: SessionNo, request: Manage) -> Answer {
        let asker = self.db.ledger().sessions.get(&session).map(|record| record.client);
        match request {
            // It would never hear the answer, and would ask again from each new session.
            Manage::Evict { client, .. } if Some(client) == asker => Answer::Error(Errno::Invalid),
            request => Answer::Report(self.manage(request)),
        }
    }
}

/// How far a search for writers has come, and the files that its census found if that has ended.
type Census = (WriterSearch, Option<Arc<[Ino]>>);

/// About how much memory it holds. Numbers take several times more there than on the wire.
fn bytes_in(answer: &Answer) -> usize {
    4 * postcard::experimental::serialized_size(answer).unwrap_or_default()
}

/// Each of these reads everything first and leases last, when it is sure to answer.
fn run(view: &mut View, lessor: &mut Lessor, task: &QueryTask, writers: Option<Census>) -> Step<Answer> {
    let caller = &task.caller;
    confine::check_query(view, &task.identity, caller, &task.query)?;
    match &task.query {
        Query::Lookup { dir, name, counts } => lookup::lookup(view, lessor, caller, *dir, name, *counts),
        Query::Shadow { dir, name } => lookup::shadow(view, lessor, caller, *dir, name),
        Query::Parent { dir } => lookup::parent(view, *dir),
        Query::List { dir, after, limit, attrs } => {
            list::list(view, lessor, caller, *dir, after, *limit, *attrs)
        }
        Query::Directory { dir, limit } => {
            Ok(Answer::Directory(directory::lease_whole(view, lessor, caller, *dir, *limit)?))
        }
        Query::GetAttr { node, counts } => attributes::getattr(view, lessor, *node, *counts),
        Query::GetXattr { node, name } => attributes::get_xattr(view, lessor, caller, *node, name),
        Query::ListXattrs { node } => attributes::list_xattrs(view, caller, *node),
        Query::ReadLink { node } => contents::readlink(view, lessor, *node),
        Query::Extents { file, first_chunk } => {
            let handle = view.home(*file)?.handle();
            authority::check_opened(view, &task.identity, caller, handle, Access::Read)?;
            contents::extents(view, lessor, *file, *first_chunk)
        }
        Query::TestLock { file, lock } => contents::test_lock(view, task.session, *file, lock),
        Query::Sealed { dir, span } => sealed::read(view, caller, *dir, span),
        Query::Writers { seal, .. } => {
            let (search, open) = writers.ok_or(Errno::Invalid)?;
            sealed::find_writer(view, *seal, search, open.as_deref())
        }
        Query::Usage => rank::usage(view),
        Query::Rows { from } => rank::rows(view, from),
        Query::Import(request) => import::answer(view, request),
        Query::Manage(_) => unreachable!("it needs no rows, and is answered without them"),
    }
}
