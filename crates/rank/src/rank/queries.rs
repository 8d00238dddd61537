//! A query runs at once, and its answer is held until all that it saw is durable.

use bytes::Bytes;
use std::path::Path;

use rankfs_database::Wanted;
use rankfs_namespace::{
    Plan, RemoteRows, Step, Stop, View,
    access::{authority, confine},
    changes::programs,
    cost_of_row, import, queries,
    queries::{Reader, ReadyPages},
    rows::{self, Key, SessionNo, Table},
};
use rankfs_proto::{
    Errno, Ino, Instant, RankId,
    control::Service,
    expiry::Stage,
    manage::{Manage, Report},
    mark,
    ops::{Answer, Leased, Query},
    probe::Breach,
    quota::QuotaAnswer,
    seal::{Span, WriterSearch},
    session::ToClient,
};

use super::Rank;
use crate::{
    coherence::{Lessor, tokens},
    host::{Actor, operate},
    ledger::Edit,
    snapshot_host::read_snapshot,
    tasks::{Progress, QueryTask, Work},
};

impl Rank {
    pub(super) fn answer(
        &mut self,
        task: &mut QueryTask,
        began: Instant,
        remote: &mut RemoteRows,
    ) -> Progress<()> {
        if !self.sessions.is_welcomed_on(task.session, task.conn) {
            return Ok(());
        }
        let recalls = || matches!(task.query, Query::Pages { alone: true, .. } | Query::RecallLog { .. });
        self.coherence.hellos.await_leases(self.cx.now.instant, recalls)?;
        let pages_of = match task.query {
            Query::Pages { file, alone } if task.snapshot.is_none() => Some((file, alone)),
            _ => None,
        };
        if let Some((file, false)) = pages_of {
            self.coherence.await_turn_for_pages(task.session, file)?;
        }
        let mut lessor = self.coherence.lessor(&self.cx, task.session);
        if task.snapshot.is_none() {
            self.coherence.note_rows_for(&self.cx, &task.query, &mut lessor);
        }
        let (result, plan) = match authority::check_query(&task.identity, &task.query) {
            Ok(()) => self.run_query(task, &mut lessor, remote),
            Err(stop) => (Err(stop), Plan::default()),
        };
        let mut answer = match result {
            Ok(answer) => answer,
            Err(Stop::Fail(errno)) => Answer::Error(errno),
            Err(Stop::Damaged) => Answer::Error(Errno::Io),
            Err(Stop::OverBudget) => Answer::Error(Errno::TooBig),
            Err(Stop::Moved(rank)) => Answer::Moved(rank),
            // Its reader may want nothing of that rank.
            Err(Stop::Fetch(rank))
                if matches!(task.query, Query::Sealed { span: Span::After(_), .. })
                    && self.txns.is_down(&mut self.cx, rank) =>
            {
                Answer::Error(Errno::Again)
            }
            Err(stop) => return Err(stop.into()),
        };
        if let (&Query::RecallLog { file }, Answer::Node(_), None) = (&task.query, &answer, task.snapshot)
            && !task.identity.read_only
        {
            self.coherence.logs.await_lines(&mut self.cx, file, Some(task.session))?;
        }
        self.callers.admit_reader(&mut self.cx, began, &plan)?;
        if matches!(task.query, Query::Manage(Manage::LastRecord)) {
            self.callers.admit_scan(&mut self.cx, began)?;
        }
        if matches!(task.query, Query::Manage(Manage::LastRecord) | Query::Rows { .. }) {
            self.coherence.looks.note_everything(None, self.cx.now.instant);
        }
        if let Query::GetAttr { node, counts: false } = task.query
            && task.snapshot.is_none()
            && !matches!(answer, Answer::Error(_))
            && !Breach::StaleCensus.planted()
        {
            self.coherence.unclaimed.claim(node);
        }
        if let (Answer::Lock(in_the_way), None) = (&mut answer, task.snapshot)
            && let Some(doubt) = self.finish_lock_query(task, in_the_way, remote)?
        {
            answer = Answer::Error(doubt);
        }
        let cx = &mut self.cx;
        if let (&Query::Turn { file, length }, Answer::Names(_), None) = (&task.query, &answer, task.snapshot)
        {
            self.overtaken.give_reader_a_turn(cx.now.instant, task.session, file, length);
        }
        if let (&Query::ResumeProgram { file, how }, Answer::Resumed(version)) = (&task.query, &answer) {
            self.programs.note_request(cx, task.session, (file, how), version.is_some());
        }
        let depends_on = match task.query {
            Query::Manage(
                Manage::CutOff { .. }
                | Manage::Evict { .. }
                | Manage::Dead { .. }
                | Manage::LastRecord
                | Manage::Rescue(_)
                | Manage::Free(_),
            ) => cx.db.submitted(),
            _ => plan.depends_on,
        };
        self.background.count_request(plan.claims.first().and_then(|claim| claim.scope));
        if depends_on > cx.db.durable() {
            mark!("rank: holds an answer that saw an unsafe change");
            self.sessions.waiters.note(task.session, cx.now.instant);
            let charge = cx.accounts.charge_answer(&task.charge, bytes_in(&answer)).ok_or(Stop::Retry)?;
            cx.accounts.keep_until_durable(cx.db.submitted(), charge);
        }
        if let (Some((file, alone)), Answer::Node(_)) = (pages_of, &answer) {
            if alone {
                self.coherence.recall_from_others(cx, task.session, file)?;
            }
            self.coherence.lease_pages(cx, task.session, file);
        }
        tokens::send(
            cx,
            depends_on,
            task.conn,
            (&task.identity, task.snapshot),
            tokens::shown_by_answer(&task.query, &answer).filter(|_| !plan.earns_no_tokens),
        );
        self.coherence.share_with_readers(
            cx,
            self.txns.locks(),
            (&lessor, &task.identity),
            &task.query,
            &answer,
        );
        cx.send_after(depends_on, task.conn, ToClient::Answer { id: task.id, answer });
        self.coherence.grant_reads(cx, lessor);
        self.sessions.query_answered(task.session);
        Ok(())
    }

    pub(super) fn refuse(&mut self, task: &QueryTask) {
        if self.sessions.is_welcomed_on(task.session, task.conn) {
            let answer = Answer::Error(Errno::Io);
            self.cx.send_after(0, task.conn, ToClient::Answer { id: task.id, answer });
            self.sessions.query_answered(task.session);
        }
    }

    fn run_query(
        &mut self,
        task: &QueryTask,
        lessor: &mut Lessor,
        remote: &mut RemoteRows,
    ) -> (Step<Answer>, Plan) {
        let QueryTask { session, ref identity, ref caller, ref query, .. } = *task;
        let after = |depends_on, answer| (answer, Plan { depends_on, ..Plan::default() });
        if let Some(id) = task.snapshot.filter(|_| !matches!(query, Query::Usage)) {
            let mut plan = Plan::default();
            let answer = read_snapshot(&mut self.cx, id, remote, |view| {
                run_in_snapshot(view, task).inspect(|_| plan.earns_no_tokens = view.plan.earns_no_tokens)
            });
            return (answer, plan);
        }
        let is_confined = identity.path.is_some();
        let writers = match *query {
            Query::Expire(ref request) if !identity.is_limited() => {
                let Rank { cx, coherence, sessions, background, .. } = self;
                let stage = background.expiry.request(cx, &mut coherence.unclaimed, sessions, request);
                let depends_on = if let Stage::Done(_) = stage { cx.db.submitted() } else { 0 };
                return after(depends_on, Ok(Answer::Report(Report::Expiry(stage))));
            }
            Query::Limit(ref change) if !identity.is_limited() => {
                let answer = self.change_limit(change);
                return after(self.cx.db.submitted(), answer);
            }
            Query::Manage(ref request) => {
                return after(0, self.answer_administrator(session, request.clone()));
            }
            Query::NoteReads(ref notes) => {
                let answer = self.note_reads(task, notes, remote);
                return after(
                    if Breach::UndurableReadNote.planted() { 0 } else { self.cx.db.submitted() },
                    answer,
                );
            }
            Query::Usage => return after(self.cx.db.submitted(), self.usage()),
            Query::Snapshots(ref request) => {
                let (list, depends_on) = self.snapshots.request(&mut self.cx, request);
                return after(
                    depends_on,
                    list.map(|list| Answer::Snapshots(list.into())).ok_or(Errno::Invalid.into()),
                );
            }
            Query::Rows { ref from } if !is_confined => {
                return after(self.cx.db.submitted(), self.rows_and_transactions(from));
            }
            Query::ManageQuotas(ref request) if !is_confined => {
                let answer = self.manage_quotas(request);
                let is_final = !matches!(answer, Ok(Answer::Quota(QuotaAnswer::Verifying)));
                return after(if is_final { self.cx.db.submitted() } else { 0 }, answer);
            }
            Query::Quotas { node } => {
                // A client asks this before it refuses a write, so that any news of room reaches it first.
                self.tell_of_full_quotas();
                let (node, plan) = self.operate(Actor::Session(session), remote, |view| {
                    confine::check_query(view, identity, caller, query)?;
                    view.home(node)
                });
                let ledger = self.cx.db.ledger().quotas();
                let quotas = node.map(|node| {
                    let mut quotas = self.quotas.seen_by(caller, &node.core().trees, ledger);
                    // A file may have been linked in from a tree that the credential is not to know of.
                    if let Some(own) =
                        identity.path.as_deref().map(Path::new).filter(|_| !node.is_directory())
                    {
                        quotas.retain(|it| {
                            own.starts_with(&it.tree.path) || Path::new(&it.tree.path).starts_with(own)
                        });
                    }
                    quotas
                });
                return (quotas.map(|quotas| Answer::Quota(QuotaAnswer::Quotas(quotas))), plan);
            }
            Query::Import(ref request) if !is_confined => return self.import(session, request, remote),
            Query::Writers { seal, search } => {
                let afresh = WriterSearch {
                    rank: self.cx.id,
                    census: self.background.next_writer_census(),
                    from: Ino(0),
                };
                let search = search.filter(|search| search.rank == self.cx.id).unwrap_or(afresh);
                // Its error waits until the client is known to be allowed to ask.
                Some((
                    seal,
                    search,
                    self.background.writers_as_of(&mut self.cx, &self.sessions, search.census),
                ))
            }
            _ => None,
        };
        let client = self.cx.db.ledger().sessions.get(&session).map_or(0, |record| record.client);
        let parts = (&mut self.cx, &mut self.coherence, self.txns.locks());
        operate(parts, Actor::Reader(session, lessor), remote, |view| {
            confine::check_query(view, identity, caller, query)?;
            if let Query::ResumeProgram { file, how } = *query {
                return programs::resumable(view, (file, how), client, session).map(Answer::Resumed);
            }
            match writers {
                Some((seal, search, open)) => queries::find_writer(view, seal, search, open?.as_deref()),
                None => queries::run(view, &self.ready_pages, &Reader { identity, caller, client }, query),
            }
        })
    }

    fn rows_and_transactions(&mut self, from: &[u8]) -> Step<Answer> {
        let mut answer =
            self.operate(Actor::Rank, &mut RemoteRows::default(), |view| dump_rows(view, from)).0?;
        if let Answer::Rows { rows, next: None } = &mut answer {
            let ledger = self.cx.db.ledger();
            let open = ledger.prepared.keys().chain(ledger.decisions.keys());
            rows.extend(
                open.map(|&txn| (Bytes::copy_from_slice(&Key::Transaction(txn).encode()), Bytes::new())),
            );
        }
        Ok(answer)
    }

    fn usage(&mut self) -> Step<Answer> {
        let (mut next, mut exporting) = (Some(Table::Exports.start()), false);
        while let Some(from) = next.take_if(|_| !exporting && self.cx.budget.has_room()) {
            let scan = |view: &mut View| view.scan(&from, &Table::Exports.end(), 1);
            let scanned = self.operate(Actor::Rank, &mut RemoteRows::default(), scan).0?;
            // Whoever waits for the others must not wait for one that will not run.
            let mut migrations = scanned.rows.iter().filter_map(|(key, _)| Work::for_migration(key));
            exporting = migrations.any(|work| !self.cx.quarantine.is_set_aside(work.name()));
            next = scanned.resume;
        }
        // A large migration leaves more tombstones than one step can cross.
        exporting |= next.is_some() && self.background.is_migrating();
        Ok(Answer::Usage { inodes: self.cx.db.ledger().inodes, exporting })
    }

    fn import(
        &mut self,
        session: SessionNo,
        request: &[u8],
        remote: &mut RemoteRows,
    ) -> (Step<Answer>, Plan) {
        let (cx, mut plan) = (&mut self.cx, Plan::default());
        let Some((rank, request)) = rows::decode::<(RankId, import::Request)>(request) else {
            return (Err(Errno::Invalid.into()), plan);
        };
        let until = cx.now.instant + import::RESERVATION_LASTS;
        let serving = rank == cx.id && cx.map.service(rank) == Some(Service::Serving);
        let reply = match request {
            import::Request::Begin { inodes } if serving && inodes <= import::MAX_INODES => {
                let first = cx.db.ledger().next_imported(cx.id);
                if !cx.db.ledger().may_issue(Ino(first.0 + inodes.saturating_sub(1))) {
                    return (Err(Errno::NoSpace.into()), plan);
                }
                plan.depends_on = cx.edit_ledger(Edit::ReserveInodes { count: inodes });
                Ok(import::Reply::Begun { layer: cx.db.reserve_layer(until), first })
            }
            import::Request::Begin { .. } => Err(Errno::Invalid.into()),
            import::Request::Renew(layer) if serving && cx.db.renew_reservation(layer, until) => {
                Ok(import::Reply::Pending)
            }
            import::Request::Renew(_) => Ok(import::Reply::Lost),
            import::Request::Commit { layer, .. }
                if serving
                    && self.snapshots.holds_up_imports()
                    && cx.db.renew_reservation(layer.reservation(), until) =>
            {
                Ok(import::Reply::Pending)
            }
            import::Request::Commit { layer, top } => {
                if serving {
                    cx.db.ingest(layer);
                }
                let fate;
                (fate, plan) = self.operate(Actor::Session(session), remote, |view| import::fate(view, top));
                fate
            }
        };
        let encoded = reply.map(|reply| Bytes::copy_from_slice(&rows::encode(&reply)));
        (encoded.map(|value| Answer::Bytes(Leased { value, cacheable: false })), plan)
    }
}

/// The next of all the rank's rows, for `rankfs check`. File contents are left out where they lie in packs.
fn dump_rows(view: &mut View, from: &[u8]) -> Step<Answer> {
    let (mut rows, budget) = (Vec::new(), &mut *view.budget);
    let next = view.host.scan(from, &[u8::MAX], Wanted::Head, &mut |key, value| {
        rows.push((Bytes::copy_from_slice(key), Bytes::copy_from_slice(value)));
        budget.count(cost_of_row(key.len() + value.len()));
        budget.has_room()
    })?;
    Ok(Answer::Rows { rows, next: next.map(|key| Bytes::copy_from_slice(&key)) })
}

/// The credential's limits and the caller's permissions are judged by the tree as it was.
fn run_in_snapshot(view: &mut View, task: &QueryTask) -> Step<Answer> {
    let QueryTask { identity, caller, query, .. } = task;
    confine::check_query(view, identity, caller, query)?;
    match query {
        Query::Rows { from } => dump_rows(view, from),
        Query::TestLock { .. }
        | Query::TestOtherClients { .. }
        | Query::AwaitLock { .. }
        | Query::QueueForLock { .. } => Ok(Answer::Lock(None)),
        _ => queries::run(view, &ReadyPages::default(), &Reader { identity, caller, client: 0 }, query),
    }
}

/// About how much memory it holds. Numbers take several times more there than on the wire.
fn bytes_in(answer: &Answer) -> usize {
    4 * postcard::experimental::serialized_size(answer).unwrap_or_default()
}
