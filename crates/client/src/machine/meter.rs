//! Counting requests by user and scheduler job, and saying how long a limited one must wait. See `rankfs_proto::load`.
//!
//! A request is charged when it is sent, and nothing that the machine has taken on is ever held back. Instead the
//! machine's owner puts off the job's *next* call until that debt is paid.

use std::{
    collections::{BTreeMap, VecDeque},
    mem,
    time::Duration,
};

use itertools::Itertools;
use rand::Rng;
use rankfs_proto::{
    Caller, Instant, RankId,
    load::{Allowance, CallTimes, LoadReport, MAX_TALLIES, REPORT_EVERY, REPORT_TRICKLE_EVERY, Tag, Tally},
    session::ToRank,
};
use rustc_hash::FxHashMap;

use super::{ClientMachine, env::Env, link::Link};

/// A crowded rank is told at once only of this many requests, so that reports add little to its load.
const WORTH_A_REPORT: u64 = 32;
/// A report for a crowded rank waits this long for a request whose packet it can share.
const WAIT_FOR_COMPANY: Duration = Duration::from_millis(500);
/// How much of an unused allowance is kept. It makes up for timers that fire late.
const BURST: Duration = Duration::from_millis(20);
/// Commits of buffered writes are charged but never wait. They cost their job no more than this.
const MOST_DEBT: Duration = Duration::from_secs(2);
/// A thread may have run another program by then, or its number be another's.
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(1);
/// How long a new thread may wait for its job to be known, while a job of its user is in debt.
const NAMING_PATIENCE: Duration = Duration::from_millis(20);
const MAX_THREADS: usize = 16 << 10;

/// Why a call must be put off. A greater one is longer.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub enum Pause {
    /// Its thread may belong to a job that is in debt. Ask again in a moment.
    UntilNamed,
    /// Each call of the job that waits already will add `spacing` to what is `left`.
    ForDebt { left: Duration, spacing: Duration, job: Option<Tag> },
}

/// Whose load a call is.
#[derive(Clone, Copy)]
pub struct Payer {
    uid: u32,
    thread: u32,
}

impl Payer {
    pub fn of(caller: &Caller) -> Payer {
        Payer { uid: caller.uid, thread: caller.thread.0 }
    }
}

/// Which job each thread belongs to.
#[derive(Default)]
pub(super) struct JobNames {
    /// Two generations, which bounds them.
    threads: [FxHashMap<u32, Named>; 2],
    to_ask: VecDeque<u32>,
}

struct Named {
    /// None until the first answer.
    job: Option<Option<Tag>>,
    asked_at: Instant,
}

impl Env {
    /// Has the thread's job looked up, unless that has been done lately.
    fn ask_for_job(&mut self, thread: u32) -> Option<&Named> {
        if thread == 0 {
            return None;
        }
        let JobNames { threads: [newer, older], to_ask } = &mut self.job_names;
        if newer.len() >= MAX_THREADS {
            *older = mem::take(newer);
        }
        let named = newer.entry(thread).or_insert_with(|| {
            older.remove(&thread).unwrap_or_else(|| {
                to_ask.push_back(thread);
                Named { job: None, asked_at: self.now }
            })
        });
        if self.now - named.asked_at >= ASK_AGAIN_AFTER {
            named.asked_at = self.now;
            to_ask.push_back(thread);
        }
        Some(named)
    }

    fn job_of(&self, thread: u32) -> Option<&Tag> {
        match thread {
            0 => self.config.job.as_ref(),
            _ => self.job_names.threads.iter().find_map(|it| it.get(&thread))?.job.as_ref()?.as_ref(),
        }
    }
}

/// One session's.
#[derive(Default)]
pub(super) struct Meter {
    /// By user and thread, since the last report.
    tallies: FxHashMap<(u32, u32), Tally>,
    /// When the first of those was begun.
    since: Instant,
    calls: CallTimes,
    /// Since when a report has been due.
    due_since: Option<Instant>,
    buckets: Vec<Bucket>,
}

struct Bucket {
    allowance: Allowance,
    /// When the requests so far will have been paid for.
    paid_at: Instant,
    last_uid: u32,
}

impl Bucket {
    fn charge(&mut self, now: Instant, uid: u32, requests: u32) {
        let spacing = self.allowance.spacing;
        let paid_at = self.paid_at.max(now.minus(BURST)) + spacing.saturating_mul(requests);
        (self.paid_at, self.last_uid) = (paid_at.min(now + spacing + MOST_DEBT), uid);
    }
}

impl Meter {
    pub fn count_query(&mut self, caller: &Caller, env: &mut Env) {
        self.count(caller, env, |tally| tally.queries += 1);
    }

    pub fn count_change(&mut self, caller: &Caller, env: &mut Env) {
        self.count(caller, env, |tally| tally.changes += 1);
    }

    fn count(&mut self, caller: &Caller, env: &mut Env, add: impl FnOnce(&mut Tally)) {
        if env.config.reports_load {
            add(self.tally(Payer::of(caller), env));
        }
        if !self.buckets.is_empty() {
            let job = env.job_of(caller.thread.0);
            let covering = self.buckets.iter_mut().filter(|it| it.allowance.subject.covers(caller.uid, job));
            covering.for_each(|bucket| bucket.charge(env.now, caller.uid, 1));
        }
    }

    fn tally(&mut self, Payer { uid, thread }: Payer, env: &mut Env) -> &mut Tally {
        if self.tallies.is_empty() {
            // A job that pauses between its bursts must not look as if it went on at their rate.
            if env.now - self.since > REPORT_EVERY {
                self.since = env.now;
            }
            env.wake_by(self.since + REPORT_EVERY);
        }
        self.tallies.entry((uid, thread)).or_insert_with(|| {
            env.ask_for_job(thread);
            Tally::default()
        })
    }

    pub fn tick(&mut self, link: &mut Link, env: &mut Env) {
        if self.tallies.is_empty() || !env.is_due(self.since + REPORT_EVERY) {
            return;
        }
        let is_trickle = self.tallies.values().map(|tally| tally.weight()).sum::<u64>() < WORTH_A_REPORT;
        let is_thrifty = is_trickle && link.may_rest.is_some();
        if is_thrifty && env.now < self.since + REPORT_TRICKLE_EVERY {
            return env.wake_by(env.now + REPORT_EVERY);
        }
        let goes_alone_at = *self.due_since.get_or_insert(env.now) + WAIT_FOR_COMPANY;
        let is_patient =
            link.congestion.is_pausing() || (link.may_rest.is_some() && !env.is_due(goes_alone_at));
        if is_patient && !link.has_company(env.now) {
            return;
        }
        self.due_since = None;
        let mut by_job = BTreeMap::<_, Tally>::new();
        for ((uid, thread), tally) in self.tallies.drain() {
            by_job.entry((uid, env.job_of(thread).cloned())).or_default().add(tally);
        }
        let span = env.now - mem::replace(&mut self.since, env.now);
        // Less than a request a second is nobody's trouble, and a report would be much of it.
        let matters = |tally: &Tally| !is_thrifty || tally.was_held_back || tally.weight() >= span.as_secs();
        let tallies = by_job.into_iter().filter(|(_, tally)| matters(tally));
        let busiest = tallies.k_largest_by_key(MAX_TALLIES, |(_, it)| (it.was_held_back, it.weight()));
        let tallies = busiest.map(|((uid, job), tally)| (uid, job, tally)).collect_vec();
        if link.is_welcomed() && !tallies.is_empty() {
            let calls = Box::new(mem::take(&mut self.calls));
            link.send(ToRank::Load(LoadReport { span, tallies, calls }), env);
        }
    }

    pub fn set_allowances(&mut self, env: &mut Env, allowances: &[Allowance]) {
        let old = mem::take(&mut self.buckets);
        self.buckets.extend(allowances.iter().cloned().map(|mut allowance| {
            let Some(old) = old.iter().find(|old| old.allowance.subject == allowance.subject) else {
                // All of a job's nodes hear of a limit at once. If they kept step, others would queue behind each volley.
                let phase = env.rng.random_range(Duration::ZERO..=allowance.spacing.min(MOST_DEBT));
                return Bucket { allowance, paid_at: env.now + phase, last_uid: 0 };
            };
            if allowance.is_guess {
                allowance.spacing = allowance.spacing.max(old.allowance.spacing);
            }
            let paid_at = old.paid_at.minus(old.allowance.spacing.saturating_sub(allowance.spacing));
            Bucket { allowance, paid_at, last_uid: old.last_uid }
        }));
    }
}

impl ClientMachine {
    /// Adds a finished call to the report for that rank. No limit counts this.
    pub fn note_call(
        &mut self,
        now: Instant,
        rank: RankId,
        payer: Payer,
        took: Duration,
        (read_bytes, written_bytes): (u64, u64),
    ) {
        self.env.now = now;
        if let Some(session) = self.sessions.get_mut(&rank).filter(|_| self.env.config.reports_load) {
            // The rest of a longer wait belongs to reports that have gone.
            let waited_micros = took.min(REPORT_EVERY).as_micros() as u64;
            let call = Tally { read_bytes, written_bytes, waited_micros, ..Tally::default() };
            session.meter.tally(payer, &mut self.env).add(call);
            session.meter.calls.note(took);
        }
    }

    /// Whether any rank has a limit on anybody.
    pub fn knows_of_limits(&self) -> bool {
        self.env.has_heard_of_limits
            && self.sessions.values().any(|session| !session.meter.buckets.is_empty())
    }

    /// None if this caller's next call may be made now.
    pub fn pause_for(&mut self, now: Instant, caller: &Caller) -> Option<Pause> {
        self.env.now = now;
        let named = self.env.ask_for_job(caller.thread.0);
        let is_being_named = named.is_some_and(|it| it.job.is_none() && now < it.asked_at + NAMING_PATIENCE);
        let (job, mut pause) = (self.env.job_of(caller.thread.0).cloned(), None);
        for meter in self.sessions.values_mut().map(|session| &mut session.meter) {
            let in_debt = || meter.buckets.iter().filter(|bucket| now < bucket.paid_at);
            let own = in_debt().filter(|bucket| bucket.allowance.subject.covers(caller.uid, job.as_ref()));
            if let Some((paid_at, spacing)) =
                own.map(|bucket| (bucket.paid_at, bucket.allowance.spacing)).max()
            {
                pause = pause.max(Some(Pause::ForDebt { left: paid_at - now, spacing, job: job.clone() }));
                meter.tally(Payer::of(caller), &mut self.env).was_held_back = true;
            } else if is_being_named && in_debt().any(|bucket| bucket.last_uid == caller.uid) {
                // Or a job could get round its limit by starting a process for each call.
                pause = pause.max(Some(Pause::UntilNamed));
            }
        }
        pause
    }

    /// One whose job the machine wants to [learn](Self::learn_job).
    pub fn next_thread_to_name(&mut self) -> Option<u32> {
        self.env.job_names.to_ask.pop_front()
    }

    pub fn learn_job(&mut self, now: Instant, thread: u32, job: Option<Tag>) {
        let Some(named) = self.env.job_names.threads.iter_mut().find_map(|it| it.get_mut(&thread)) else {
            return;
        };
        if named.job.replace(job.clone()).is_some() || job.is_none() {
            return;
        }
        // What it has sent so far has not been charged to the job.
        for Meter { tallies, buckets, .. } in self.sessions.values_mut().map(|session| &mut session.meter) {
            for bucket in buckets.iter_mut().filter(|bucket| bucket.allowance.subject.job == job) {
                for (&(uid, _), tally) in tallies.iter().filter(|((_, other), _)| *other == thread) {
                    if bucket.allowance.subject.covers(uid, job.as_ref()) {
                        bucket.charge(now, uid, tally.requests());
                    }
                }
            }
        }
    }

    /// For a client that serves other processes. What it does by itself then belongs to no job.
    pub fn disown_job(&mut self) {
        self.env.config.job = None;
    }
}
