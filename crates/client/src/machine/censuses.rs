//! Telling the ranks what is open here.

use std::{collections::VecDeque, mem, ops::Bound};

use rankfs_proto::{
    Ino, RankId,
    machine::Conn,
    seal::MAX_WRITERS,
    session::{Candidates, ToRank},
};

use super::{ClientMachine, Out};

/// A rank's question about inodes that it wants to purge.
pub struct Question {
    pub candidates: Candidates,
    rank: RankId,
    conn: Conn,
    number: u64,
}

#[derive(Default)]
pub(super) struct Censuses {
    /// The questions that are for the machine's owner to answer, if it has asked for them.
    referred: Option<VecDeque<Question>>,
    missed_holds: u64,
}

impl Censuses {
    pub fn note_missed_holds(&mut self) {
        self.missed_holds += 1;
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
        self.answer(question, in_use);
        out.append(&mut self.env.out);
    }

    /// Rises whenever a rank may have concluded that we lack an inode which we have yet to hold.
    pub fn missed_holds(&self) -> u64 {
        self.censuses.missed_holds
    }

    /// Whether a rank that inherits our files must ask us before it purges any.
    pub(super) fn may_hold_any(&self) -> bool {
        !self.held.is_empty() || self.censuses.referred.is_some()
    }

    pub(super) fn on_census(&mut self, rank: RankId, conn: Conn, number: u64) {
        let Some(session) = self.sessions.get_mut(&rank) else { return };
        let question = Question { candidates: mem::take(&mut session.candidates), rank, conn, number };
        match &mut self.censuses.referred {
            Some(referred) => referred.push_back(question),
            None => self.answer(question, &[]),
        }
    }

    fn answer(&mut self, Question { candidates, rank, conn, number }: Question, in_use: &[Ino]) {
        let Some(session) = self.sessions.get_mut(&rank).filter(|session| session.link.is(conn)) else {
            return;
        };
        // What is open in a snapshot needs nothing of the inode as it is now.
        let candidates = || candidates.iter().filter(|_| self.env.config.snapshot.is_none());
        session.forget_cores(candidates());
        let is_held = |ino: &Ino| self.held.contains_key(ino) || in_use.binary_search(ino).is_ok();
        let open = candidates().filter(is_held).collect();
        self.censuses.note_missed_holds();
        self.env.send(conn, ToRank::Holding { census: number, open });
    }

    pub(super) fn on_writer_census(&mut self, conn: Conn, census: u64, after: Bound<Ino>) {
        let files = self.writing.range((after, Bound::Unbounded)).take(MAX_WRITERS);
        let open = files.map(|(&file, _)| (file, self.tokens.get(file))).collect();
        self.censuses.note_missed_holds();
        self.env.send(conn, ToRank::Writing { census, open });
    }
}
