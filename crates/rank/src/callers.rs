//! Asking a client whether a change's caller is still alive, so that a killed job's change never undoes what came after it.
//!
//! **A deadline** bounds how long after its caller's death a change can be made, and a mount keeps a killed job for that long.
//! It is judged at the commit. A change that is late is not refused, which would send it to the back of the queue that made it
//! late. Its client is asked for a new deadline, and with that it goes first.
//!
//! **A confirmation** takes the place of a change's condition once that has lost a race. The answer shows that the caller was
//! alive after the question, so nothing that had arrived by then is its rerun's. Whatever arrives later, and would change the
//! same names or files, waits behind the question's *guard*. Any number of questions may be open at once, so many writers of one
//! file go through in the order of their arrival, for one more trip each.
//!
//! A client may never answer, so a guard lapses. A change that then goes first makes the question void, and it is asked again.
//! A mount then promises to keep the caller until the deadline, which needs no guard. So a slow one holds nobody up for long.
//! A transaction is asked about once it has all its votes, and its locks are its guard.
//!
//! Nothing keeps a killed program of the library, or the job of a killed mount. So the guard of a change that destroys something
//! *bars readers* too. Nobody can then tell that the change was not made at the question. If somebody has cached the old state
//! all the same, or a snapshot has seen it, the question is void.
//!
//! Most such changes need no question. The caller was alive at the sending, which does as well if no other session has
//! [looked](Coherence::is_unseen_since) since then.

use std::{collections::BTreeSet, time::Duration};

use rankfs_namespace::{Mode, Plan, rows::SessionNo};
use rankfs_proto::{
    Instant, Resource, TxnId,
    hash::HashMap,
    machine::Conn,
    mark,
    probe::Breach,
    session::{RequestId, ToClient},
};
use smallvec::SmallVec;

use crate::{
    coherence::Coherence,
    context::Context,
    tasks::{ChangeTask, Interrupt, Progress, Wait},
};

/// How long a change's first question holds up others. A client may be slower than that, so each further one doubles it.
const PATIENCE: Duration = Duration::from_millis(200);
const MAX_DOUBLINGS: u32 = 5;
/// A question goes with its connection, and must then be put on the next.
const LOOK_AT_ITS_CONNECTION_EVERY: Duration = Duration::from_millis(250);
const LOOK_FOR_A_RECALL_EVERY: Duration = Duration::from_millis(20);

type ChangeId = (SessionNo, RequestId);
/// When a change arrived, and which it is.
type Place = (Instant, ChangeId);
type Resources = SmallVec<[Resource; 6]>;

#[derive(Default)]
pub struct Callers {
    /// The latest about each change that is running.
    questions: HashMap<ChangeId, Question>,
    guards: HashMap<Resource, BTreeSet<Place>>,
}

struct Question {
    /// From 0 up, for each change.
    number: u32,
    conn: Conn,
    guard: Guard,
    asked_at: Instant,
    lapses_at: Instant,
    /// The change's new deadline, once the client has answered.
    answer: Option<Instant>,
    /// Its job cannot be run again before that.
    is_kept: bool,
    bars_readers: bool,
    /// [`Context::pauses`] when it was put.
    pauses: u64,
}

/// What no later change has touched since a question was put.
#[derive(PartialEq)]
enum Guard {
    Nothing,
    Resources(Place, Resources),
    LocksOf(TxnId),
}

impl Callers {
    /// For a plan that is about to be committed, or to become a transaction. `conn` leads to its client.
    pub fn admit(
        &mut self,
        (cx, coherence): (&mut Context, &mut Coherence),
        (change, conn): (&ChangeTask, Option<Conn>),
        arrived: Instant,
        plan: &Plan,
    ) -> Progress<()> {
        let (id, place) = (id_of(change), (arrived, id_of(change)));
        self.note_snapshots(cx, id);
        let needed = (change.terms.may_be_asked() && plan.remote.is_empty()).then(|| guarded_for(plan));
        let question = self.questions.get(&id);
        if question.is_some_and(|it| it.answer.is_none() && Some(it.conn) == conn) {
            return Err(await_answer(cx, id));
        }
        let guarded = match question {
            Some(Question { guard: Guard::Resources(_, guarded), .. }) => &guarded[..],
            _ => &[],
        };
        // One that must wait behind another is asked meanwhile, which gives it its place in the line.
        let may_go_unasked =
            question.is_none() && !change.terms.must_confirm && self.last_before(place, plan).is_none();
        let sent = change.terms.sent_after().filter(|_| may_go_unasked);
        let is_confirmed = self.is_kept(id)
            || needed.iter().flatten().all(|resource| guarded.contains(resource))
            || sent.is_some_and(|sent| coherence.is_unseen_since(cx, sent, change, plan));
        let (is_wanted, is_in_line) = (is_confirmed && self.is_in_time(cx, change), !guarded.is_empty());
        // Each of those before it may give a name to yet another file, so it is asked again only when it is next.
        if is_wanted || is_in_line {
            self.wait_behind(cx, place, plan)?;
        }
        if is_wanted {
            return self.admit_reader(cx, arrived, plan);
        }
        Err(self.ask(
            cx,
            change,
            conn,
            needed.map_or(Guard::Nothing, |needed| Guard::Resources(place, needed)),
        ))
    }

    /// For a transaction that has all its votes. False means that it must give up its locks, and be tried again.
    /// No snapshot can come between its question and its commit, since a cut waits for it to end.
    pub fn admit_commit(
        &mut self,
        cx: &mut Context,
        (change, conn): (&ChangeTask, Option<Conn>),
        txn: TxnId,
    ) -> Progress<bool> {
        let (id, is_in_time) = (id_of(change), self.is_in_time(cx, change));
        match self.questions.get(&id).filter(|question| question.guard == Guard::LocksOf(txn)) {
            Some(question) if question.answer.is_none() && cx.now.instant < question.lapses_at => {
                Err(await_answer(cx, id))
            }
            Some(_) => Ok(is_in_time),
            None if is_in_time && (!change.terms.may_be_asked() || self.is_kept(id)) => Ok(true),
            None if conn.is_none() => Ok(false),
            None => Err(self.ask(cx, change, conn, Guard::LocksOf(txn))),
        }
    }

    /// For a plan that no client here has asked for. It waits behind the guards of changes that arrived before it.
    pub fn give_way(&mut self, cx: &mut Context, arrived: Instant, plan: &Plan) -> Progress<()> {
        self.wait_behind(cx, (arrived, <_>::default()), plan)
    }

    /// For a query or a change, whose answer shows what it has read. One that arrived before a guarded change came before it.
    pub fn admit_reader(&mut self, cx: &mut Context, arrived: Instant, plan: &Plan) -> Progress<()> {
        self.wait_while(cx, |callers| {
            let read = plan.claims.iter().map(|claim| claim.resource).chain(plan.glanced_at.iter().copied());
            let lines = read.filter_map(|resource| callers.guards.get(&resource));
            let mut before = lines.flat_map(|line| line.range(..(arrived, <_>::default())).rev());
            let barring = before.find(|(_, id)| callers.questions[id].bars_readers);
            barring.map(|&(_, id)| id).filter(|_| !Breach::UnbarredReaders.planted())
        })
    }

    /// The same for a scan, which goes on to read all rows from the store.
    pub fn admit_scan(&mut self, cx: &mut Context, arrived: Instant) -> Progress<()> {
        self.wait_while(cx, |callers| {
            let is_in_the_way =
                |it: &Question| it.bars_readers && it.guard != Guard::Nothing && it.asked_at < arrived;
            callers.questions.iter().filter(|(_, it)| is_in_the_way(it)).map(|(&id, _)| id).max()
        })
    }

    /// The change must wait for somebody's cache, which may have been read since the question.
    pub fn note_cached(&mut self, cx: &mut Context, change: &ChangeTask) {
        if change.terms.bars_readers {
            self.lift_guard(cx, id_of(change));
        }
    }

    /// For a plan that the guarded changes are themselves waiting for. Their questions become void.
    pub fn overtake(&mut self, cx: &mut Context, plan: &Plan) {
        while let Some(id) = self.last_before((Instant::NEVER, <_>::default()), plan) {
            self.lift_guard(cx, id);
        }
    }

    /// The same for a write by a storer, once its pages are recalled: it may give them up only after this write. It keeps its own
    /// guard, and passes no change that has been asked about many times.
    pub fn let_storer_pass(
        &mut self,
        cx: &mut Context,
        (change, arrived): (&ChangeTask, Instant),
        plan: &Plan,
        is_recalled: bool,
    ) {
        while let Some(id) = self.last_before((arrived, id_of(change)), plan)
            && self.questions[&id].number < MAX_DOUBLINGS
        {
            if !is_recalled {
                return cx.tasks.wake_at(cx.now.instant + LOOK_FOR_A_RECALL_EVERY, wait_for(id));
            }
            self.lift_guard(cx, id);
        }
    }

    pub fn hear(
        &mut self,
        cx: &mut Context,
        id: ChangeId,
        number: u32,
        deadline: Option<Instant>,
        is_kept: bool,
    ) {
        if let Some(question) =
            self.questions.get_mut(&id).filter(|it| it.number == number && it.answer.is_none())
        {
            question.answer = Some(deadline.unwrap_or(Instant::NEVER));
            question.is_kept = is_kept;
            cx.tasks.wake(wait_for(id));
        }
    }

    /// Whether other changes are in line for what this plan writes.
    pub fn is_followed(&self, plan: &Plan) -> bool {
        self.last_before((Instant::NEVER, <_>::default()), plan).is_some()
    }

    pub fn awaits_answer(&self, change: &ChangeTask) -> bool {
        self.questions.get(&id_of(change)).is_some_and(|question| question.answer.is_none())
    }

    /// The change has its result.
    pub fn end(&mut self, cx: &mut Context, id: ChangeId) {
        if !self.questions.is_empty() {
            self.lift_guard(cx, id);
            self.questions.remove(&id);
        }
    }

    /// Forgets the changes that have ended without a result.
    pub fn sweep(&mut self, cx: &mut Context, is_running: impl Fn(SessionNo, RequestId) -> bool) {
        let ended =
            self.questions.keys().copied().filter(|&(session, request)| !is_running(session, request));
        ended.collect::<BTreeSet<_>>().into_iter().for_each(|id| self.end(cx, id));
    }

    fn note_snapshots(&mut self, cx: &mut Context, id: ChangeId) {
        if self.questions.get(&id).is_some_and(|it| it.bars_readers && it.pauses != cx.pauses) {
            self.lift_guard(cx, id);
        }
    }

    fn is_kept(&self, id: ChangeId) -> bool {
        self.questions.get(&id).is_some_and(|question| question.is_kept)
    }

    fn is_in_time(&self, cx: &Context, change: &ChangeTask) -> bool {
        let first = change.terms.deadline.filter(|_| !Breach::NoDeadline.planted()).unwrap_or(Instant::NEVER);
        let deadline = self.questions.get(&id_of(change)).map_or(Some(first), |question| question.answer);
        deadline.is_some_and(|deadline| cx.now.instant < deadline)
    }

    fn ask(&mut self, cx: &mut Context, change: &ChangeTask, conn: Option<Conn>, guard: Guard) -> Interrupt {
        let (id, bars_readers) = (id_of(change), change.terms.bars_readers);
        self.lift_guard(cx, id);
        if let Some(conn) = conn {
            mark!("rank: asks whether a change is still wanted");
            cx.counters.confirmations_total += 1;
            if let Guard::Resources(place, resources) = &guard {
                resources
                    .iter()
                    .for_each(|&resource| _ = self.guards.entry(resource).or_default().insert(*place));
            }
            let number = self.questions.get(&id).map_or(0, |last| last.number.wrapping_add(1));
            let (clock, patience) = (cx.now.instant, PATIENCE * (1 << number.min(MAX_DOUBLINGS)));
            let lapses_at = clock + patience;
            self.questions.insert(
                id,
                Question {
                    number,
                    conn,
                    guard,
                    lapses_at,
                    answer: None,
                    is_kept: false,
                    bars_readers,
                    asked_at: clock,
                    pauses: cx.pauses,
                },
            );
            cx.outbox.send_at_once(conn, ToClient::StillWanted { id: id.1, question: number, clock });
        }
        await_answer(cx, id)
    }

    /// Each waits only for the one just before it, so the end of a change wakes few.
    fn wait_behind(&mut self, cx: &mut Context, place: Place, plan: &Plan) -> Progress<()> {
        self.wait_while(cx, |callers| callers.last_before(place, plan))
    }

    fn wait_while(
        &mut self,
        cx: &mut Context,
        in_the_way: impl Fn(&Callers) -> Option<ChangeId>,
    ) -> Progress<()> {
        while !self.questions.is_empty()
            && let Some(id) = in_the_way(self).filter(|_| !Breach::UnguardedQuestion.planted())
        {
            let lapses_at = self.questions[&id].lapses_at;
            if cx.now.instant < lapses_at {
                cx.tasks.wake_at(lapses_at, wait_for(id));
                return Err(wait_for(id).into());
            }
            self.lift_guard(cx, id);
        }
        Ok(())
    }

    fn last_before(&self, place: Place, plan: &Plan) -> Option<ChangeId> {
        if self.guards.is_empty() {
            return None;
        }
        let before =
            written_by(plan).filter_map(|resource| self.guards.get(&resource)?.range(..place).next_back());
        before.max().map(|&(_, id)| id)
    }

    fn lift_guard(&mut self, cx: &mut Context, id: ChangeId) {
        let guard = self.questions.get_mut(&id).map(|it| std::mem::replace(&mut it.guard, Guard::Nothing));
        let Some(guard) = guard.filter(|guard| *guard != Guard::Nothing) else { return };
        if let Guard::Resources(place, resources) = guard {
            for resource in resources {
                if self.guards.get_mut(&resource).is_some_and(|line| line.remove(&place) && line.is_empty()) {
                    self.guards.remove(&resource);
                }
            }
        }
        cx.tasks.wake(wait_for(id));
    }
}

fn id_of(change: &ChangeTask) -> ChangeId {
    (change.session, change.request.id)
}

fn wait_for((session, request): ChangeId) -> Wait {
    Wait::Caller(session, request)
}

fn await_answer(cx: &mut Context, id: ChangeId) -> Interrupt {
    cx.tasks.wake_at(cx.now.instant + LOOK_AT_ITS_CONNECTION_EVERY, wait_for(id));
    wait_for(id).into()
}

fn written_by(plan: &Plan) -> impl Iterator<Item = Resource> {
    plan.claims.iter().filter(|claim| claim.mode == Mode::Exclusive).map(|claim| claim.resource)
}

/// A file that loses a name has only its counts changed, but a rerun may write to it in place.
fn guarded_for(plan: &Plan) -> Resources {
    written_by(plan).chain(plan.local.adjusts.iter().map(|adjust| Resource::core(adjust.ino))).collect()
}
