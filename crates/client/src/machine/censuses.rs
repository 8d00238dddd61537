//! Telling the ranks what is open here.

use std::{
    collections::{BTreeMap, VecDeque},
    mem,
    ops::Bound,
    time::Duration,
};

use rankfs_proto::{
    Ino, Instant, RankId, Resource, Timestamp,
    machine::Conn,
    probe::Breach,
    seal::MAX_WRITERS,
    session::{Candidates, MAX_CANDIDATES, ToClient, ToRank},
};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::{ClientMachine, Out, env::Env, link::Link, tokens::Tokens};

/// If the owner takes longer, it is taken to use every candidate. The rank's other purges must not wait for it.
const OWNERS_TIME: Duration = Duration::from_secs(5);

/// The last use of so many files is remembered at least.
const USES_REMEMBERED: usize = 16 << 10;

/// A rank's question about inodes that it wants to purge.
#[derive(Clone)]
pub struct Question {
    pub candidates: Candidates,
    rank: RankId,
    conn: Conn,
    number: u64,
}

/// A rank's two kinds of census run side by side.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Asker {
    rank: RankId,
    is_expiry: bool,
}

impl Question {
    fn asker(&self) -> Asker {
        Asker { rank: self.rank, is_expiry: self.candidates.unless_used_since.is_some() }
    }
}

#[derive(Default)]
pub(super) struct Censuses {
    /// The questions that are for the machine's owner to answer, if it has asked for them.
    referred: Option<VecDeque<Question>>,
    /// Each asker's last such question and when it is due, until it is answered.
    unanswered: BTreeMap<Asker, (Question, Instant)>,
    missed_holds: u64,
    /// When each file was last closed, in two generations. A second read within a day leaves no other trace.
    last_uses: [FxHashMap<Ino, Timestamp>; 2],
    /// The latest of those that it no longer has.
    last_forgotten: Option<Timestamp>,
    /// How many of each file's holds are only for notes of reads.
    held_for_notes: FxHashMap<Ino, usize>,
}

impl Censuses {
    pub fn has_used_files(&self) -> bool {
        !self.last_uses[0].is_empty()
    }

    pub fn note_missed_holds(&mut self) {
        self.missed_holds += 1;
    }

    /// A question overtakes whatever the rank sends later. So these messages show that none has been missed.
    pub fn note_progress(&self, rank: RankId, message: &ToClient, link: &mut Link) {
        let is_current = match *message {
            ToClient::Welcome => true,
            ToClient::Renewed { sent, .. } => link.is_latest_renewal(sent),
            _ => false,
        };
        if is_current && self.unanswered.keys().all(|asker| asker.rank != rank) {
            link.on_caught_up();
        }
    }

    /// A rank does not wait for ever for a credential that needs tokens, so it is told what a question would have found.
    pub fn speak_unasked(
        &mut self,
        held: &BTreeMap<Ino, usize>,
        writing: &BTreeMap<Ino, usize>,
        tokens: &Tokens,
        link: &Link,
        env: &mut Env,
    ) {
        if !tokens.are_needed() {
            return;
        }
        let held = held.keys().filter(|_| env.config.snapshot.is_none());
        let held: Vec<_> =
            held.filter_map(|file| Some((tokens.get(*file)?, writing.contains_key(file)))).collect();
        for part in held.chunks(MAX_CANDIDATES).chain(held.is_empty().then_some(&[][..])) {
            link.send(ToRank::Unasked(part.to_vec()), env);
        }
        self.note_missed_holds();
    }
}

impl ClientMachine {
    /// For an owner that uses inodes without holding them. It must take each [`next_question`](Self::next_question),
    /// and [`answer_census`](Self::answer_census).
    pub fn refer_censuses(&mut self) {
        self.censuses.referred.get_or_insert_default();
    }

    pub fn next_question(&mut self) -> Option<Question> {
        self.censuses.referred.as_mut()?.pop_front()
    }

    /// Claims the candidates that are held, and those that are `in_use`, which are in order.
    pub fn answer_census(&mut self, question: Question, in_use: &[Ino], out: &mut Out) {
        let is_it = |(open, _): &(Question, _)| (open.conn, open.number) == (question.conn, question.number);
        if self.censuses.unanswered.get(&question.asker()).is_some_and(is_it) {
            self.answer(question, in_use);
            out.append(&mut self.env.out);
        }
    }

    /// Rises whenever a rank may have concluded that we lack an inode which we have yet to hold.
    pub fn missed_holds(&self) -> u64 {
        self.censuses.missed_holds
    }

    /// Whether a rank that inherits our files must ask us before it purges any.
    pub(super) fn may_hold_any(&self) -> bool {
        !self.held.is_empty() || self.censuses.referred.is_some()
    }

    pub(super) fn on_outline(&mut self, rank: RankId, census: u64, outline: &[Candidates]) {
        let Some(session) = self.sessions.get_mut(&rank) else { return };
        // A caller may hold an inode whose number it had from elsewhere.
        self.env.seen.note(self.held.keys().copied());
        session.cache.distrust_answers_due();
        let is_expiry = outline.iter().any(|part| part.unless_used_since.is_some());
        self.censuses.unanswered.remove(&Asker { rank, is_expiry });
        self.censuses.note_missed_holds();
        let parts = Candidates::parts_with(outline, |stretch| self.env.seen.has(stretch));
        session.link.send(ToRank::Knows { census, parts }, &mut self.env);
    }

    pub(super) fn on_census(&mut self, rank: RankId, conn: Conn, number: u64) {
        let Some(session) = self.sessions.get_mut(&rank) else { return };
        let question = Question { candidates: mem::take(&mut session.candidates), rank, conn, number };
        match &mut self.censuses.referred {
            Some(referred) => {
                referred.push_back(question.clone());
                self.censuses.unanswered.insert(question.asker(), (question, self.env.now + OWNERS_TIME));
                self.env.wake_by(self.env.now + OWNERS_TIME);
            }
            None => self.answer(question, &[]),
        }
    }

    /// For a file that has been open until now. An expiry whose scan began earlier spares it.
    pub fn note_use(&mut self, now: Timestamp, file: Ino) {
        let Censuses { last_uses: [newer, older], last_forgotten, .. } = &mut self.censuses;
        if newer.len() >= USES_REMEMBERED {
            *last_forgotten = mem::replace(older, mem::take(newer)).into_values().max().max(*last_forgotten);
        }
        newer.insert(file, now);
    }

    /// Like [`hold`](Self::hold), but it keeps no deleted file from being purged.
    pub fn hold_for_note(&mut self, file: Ino) {
        self.hold(file);
        *self.censuses.held_for_notes.entry(file).or_default() += 1;
    }

    pub fn let_go_of_note(&mut self, file: Ino) {
        self.let_go(file);
        if let Some(notes @ 2..) = self.censuses.held_for_notes.remove(&file) {
            self.censuses.held_for_notes.insert(file, notes - 1);
        }
    }

    fn answer_expiry(&mut self, question: Question, since: Timestamp, in_use: &[Ino]) {
        let Question { candidates, rank, conn, number } = question;
        let Some(session) = self.sessions.get_mut(&rank).filter(|session| session.link.is(conn)) else {
            return;
        };
        let files = || candidates.iter().filter(|_| self.env.config.snapshot.is_none());
        if !Breach::ExpiryBehindCaches.planted() {
            session.cache.distrust_answers_due();
            for file in files() {
                if session.cache.core(file).is_some() {
                    let whole = session.cache.home_of(file).map(Resource::directory);
                    whole
                        .into_iter()
                        .chain([Resource::core(file)])
                        .for_each(|it| session.cache.forget(it, false));
                }
            }
        }
        let last_use = |file| self.censuses.last_uses.iter().find_map(|uses| uses.get(&file).copied());
        let is_used = |file: &Ino| {
            self.held.contains_key(file)
                || last_use(*file) >= Some(since)
                || in_use.binary_search(file).is_ok()
        };
        let open = files().filter(is_used).collect();
        self.censuses.note_missed_holds();
        if self.censuses.last_forgotten >= Some(since) {
            self.env.send(conn, ToRank::HasUntoldUses);
        }
        self.env.send(conn, ToRank::Holding { census: number, open });
    }

    pub(super) fn tick_censuses(&mut self) {
        let overdue = self.censuses.unanswered.values().filter(|(_, due)| self.env.is_due(*due));
        for (question, _) in overdue.cloned().collect::<Vec<_>>() {
            tracing::warn!("it is not known which files are in use here, so all are kept for now");
            let all: Vec<_> = question.candidates.iter().collect();
            self.answer(question, &all);
        }
    }

    fn answer(&mut self, question: Question, in_use: &[Ino]) {
        self.censuses.unanswered.remove(&question.asker());
        if let Some(since) = question.candidates.unless_used_since {
            return self.answer_expiry(question, since, in_use);
        }
        let Question { candidates, rank, conn, number } = question;
        let Some(session) = self.sessions.get_mut(&rank).filter(|session| session.link.is(conn)) else {
            return;
        };
        // What is open in a snapshot needs nothing of the inode as it is now.
        let candidates = || candidates.iter().filter(|_| self.env.config.snapshot.is_none());
        session.forget_cores(candidates());
        let is_held = |ino: &Ino| {
            self.held.get(ino) > self.censuses.held_for_notes.get(ino) || in_use.binary_search(ino).is_ok()
        };
        let (census, open) = (number, candidates().filter(is_held).collect::<Vec<_>>());
        let tokens: Vec<_> = open.iter().filter_map(|&file| self.tokens.get(file)).collect();
        let answer = match tokens.is_empty() {
            true => ToRank::Holding { census, open },
            false => ToRank::HoldingByTokens { census, open, tokens },
        };
        self.censuses.note_missed_holds();
        self.env.send(conn, answer);
    }

    pub(super) fn on_writer_census(&mut self, conn: Conn, census: u64, after: Bound<Ino>) {
        let files = self.writing.range((after, Bound::Unbounded)).take(MAX_WRITERS);
        let open = files.map(|(&file, _)| (file, self.tokens.get(file))).collect();
        self.censuses.note_missed_holds();
        self.env.send(conn, ToRank::Writing { census, open });
    }
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct SavedUses {
    #[serde(with = "crate::saving::wire")]
    last_uses: [FxHashMap<Ino, Timestamp>; 2],
    last_forgotten: Option<Timestamp>,
}

impl Censuses {
    pub fn save(&self) -> SavedUses {
        // A rank repeats its question on a new connection. The count of misses matters only within one call.
        let Censuses {
            last_uses,
            last_forgotten,
            referred: _,
            unanswered: _,
            missed_holds: _,
            held_for_notes: _,
        } = self;
        SavedUses { last_uses: last_uses.clone(), last_forgotten: *last_forgotten }
    }

    pub fn resume(&mut self, SavedUses { last_uses, last_forgotten }: SavedUses) {
        (self.last_uses, self.last_forgotten) = (last_uses, last_forgotten);
    }
}
