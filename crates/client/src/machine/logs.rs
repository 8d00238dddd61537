//! Leases on logs, under which the machine for [contents](crate::contents) buffers appends.
//!
//! A lease is asked for by an append, and counts from that one's answer. It ends with a [`Notice::LogRecalled`], for which the
//! owner commits its lines and then releases it. A new connection recalls them all, since a recall may have gone with the old one.

use std::collections::BTreeMap;

use rankfs_proto::{
    Attr, Handle, Ino, RankId,
    probe::Breach,
    session::{MAX_LOG_LEASES, ToRank},
};

use super::{ClientMachine, Notice, env::Env, link::Link, tokens::Tokens};

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    /// A recall can overtake the answer.
    AskedFor,
    Held,
    Recalled,
}

/// Why a lease on a log has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LogRecall {
    /// Another client has opened the file for writing, or is changing it.
    Shared,
    /// The file is about to leave its rank.
    Moving,
    /// Its connection has gone.
    Doubted,
}

#[derive(Default)]
pub(super) struct LogLeases(BTreeMap<Ino, (RankId, State)>);

impl LogLeases {
    /// For a new connection. A successor is told of the leases before it serves, so that other writers wait for their lines.
    pub fn rejoin(env: &mut Env, rank: RankId, link: &Link, tokens: &Tokens) {
        for file in LogLeases::doubt(env, rank).into_iter().filter(|_| !Breach::UnclaimedLog.planted()) {
            link.send(ToRank::HoldLog { file, token: tokens.get(file) }, env);
        }
    }

    /// Returns the files that this rank has leased.
    pub fn doubt(env: &mut Env, rank: RankId) -> Vec<Ino> {
        let files: Vec<_> = env.logs.0.iter().filter(|(_, it)| it.0 == rank).map(|(&file, _)| file).collect();
        files.iter().for_each(|&file| LogLeases::recall(env, rank, file, LogRecall::Doubted));
        files
    }

    fn recall(env: &mut Env, rank: RankId, file: Ino, why: LogRecall) {
        env.logs.0.insert(file, (rank, State::Recalled));
        env.notices.push_back(Notice::LogRecalled { file, why });
    }
}

impl ClientMachine {
    pub fn has_log_lease(&self, file: Ino) -> bool {
        matches!(self.env.logs.0.get(&file), Some((_, State::Held)))
    }

    /// Whether the file's next append may ask for a lease. If so, the owner must [say](Self::on_log_answer) what came of that.
    pub fn ask_for_log(&mut self, file: Handle) -> bool {
        let LogLeases(leases) = &mut self.env.logs;
        let may_ask = leases.len() < MAX_LOG_LEASES && !leases.contains_key(&file.ino);
        leases.extend(may_ask.then(|| (file.ino, (self.routes.rank_of(file), State::AskedFor))));
        may_ask
    }

    /// With the rank that has made the append, and what that made of the file. None if it has failed.
    pub fn on_log_answer(&mut self, file: Ino, made: Option<(RankId, &Attr)>) {
        let lessor =
            made.filter(|(rank, attr)| attr.core.is_log() && attr.handle.rank == *rank).map(|it| it.0);
        match (self.env.logs.0.get_mut(&file), lessor) {
            (Some((asked, state)), Some(rank)) if *asked == rank => {
                *state = if *state == State::AskedFor { State::Held } else { *state };
            }
            // The request has been sent on to another rank, whose recall would have been answered at once.
            _ => {
                self.release_log(file);
                lessor.inspect(|&rank| self.tell_lessor(rank, ToRank::ReleaseLog(file)));
            }
        }
    }

    /// Once all the lines that were buffered under the lease have been committed.
    pub fn release_log(&mut self, file: Ino) {
        let Some((rank, state)) = self.env.logs.0.remove(&file) else { return };
        if state == State::Recalled {
            self.tell_lessor(rank, ToRank::ReleaseLog(file));
        } else if let Some(session) = self.sessions.get(&rank) {
            session.link.send_soon(ToRank::ReleaseLog(file), &mut self.env);
        }
    }

    pub(super) fn on_log_recall(&mut self, rank: RankId, file: Ino, is_moving: bool) {
        if self.env.logs.0.get(&file).is_some_and(|&(lessor, _)| lessor == rank) {
            let why = if is_moving { LogRecall::Moving } else { LogRecall::Shared };
            LogLeases::recall(&mut self.env, rank, file, why);
        } else {
            self.tell_lessor(rank, ToRank::ReleaseLog(file));
        }
    }
}
