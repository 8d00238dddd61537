//! Telling the ranks which programs run here, so that no other client writes to them.
//!
//! Nothing of this is journaled, and no start waits for it. A program is announced at its first start, and again on
//! each new connection. It is announced to every rank that we use, since its file may move. After its last run it
//! lingers, so a program that is started again and again costs two messages in all. A rank that is asked about it
//! says so, and then it goes as soon as it has ended.

use std::{collections::BTreeMap, time::Duration};

use rankfs_proto::{
    Ino, Instant, Now,
    machine::Conn,
    session::{MAX_PROGRAMS, ToRank},
    token::OpenToken,
};

use super::{ClientMachine, Out};

const LINGERS_FOR: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(super) struct Programs(BTreeMap<Ino, Program>);

struct Program {
    token: Option<OpenToken>,
    runs: usize,
    /// When it is withdrawn, if it has no runs then.
    lingers_until: Instant,
    is_wanted: bool,
}

impl Programs {
    pub fn announcements(&self) -> Vec<ToRank> {
        self.0.iter().map(|(&file, program)| ToRank::Runs { file, token: program.token }).collect()
    }
}

impl ClientMachine {
    /// The file, which is held, counts as running until as many calls of `end_run`.
    pub fn begin_run(&mut self, file: Ino, out: &mut Out) {
        if !self.env.programs.0.contains_key(&file) {
            if self.env.programs.0.len() >= MAX_PROGRAMS {
                self.withdraw_programs(Instant::NEVER);
            }
            let token = self.tokens.get(file);
            self.env
                .programs
                .0
                .insert(file, Program { token, runs: 0, lingers_until: Instant(0), is_wanted: false });
            self.tell_all_ranks(ToRank::Runs { file, token });
        }
        self.env.programs.0.entry(file).and_modify(|program| program.runs += 1);
        out.append(&mut self.env.out);
    }

    pub fn end_run(&mut self, now: Now, file: Ino) {
        let Some(program) = self.env.programs.0.get_mut(&file) else { return };
        program.runs -= 1;
        let until = if program.is_wanted { now.instant } else { now.instant + LINGERS_FOR };
        program.lingers_until = until;
        self.env.wake_by(until);
    }

    pub(super) fn on_program_wanted(&mut self, conn: Conn, file: Ino) {
        let Some(program) = self.env.programs.0.get_mut(&file) else {
            return self.env.send(conn, ToRank::RunsNoMore(file));
        };
        (program.is_wanted, program.lingers_until) = (true, self.env.now);
        self.env.wake_by(self.env.now);
    }

    /// Those that have no runs, and whose time is over by then.
    pub(super) fn withdraw_programs(&mut self, by: Instant) {
        let idle = self.env.programs.0.iter().filter(|(_, program)| program.runs == 0);
        for (file, until) in idle.map(|(&file, program)| (file, program.lingers_until)).collect::<Vec<_>>() {
            if until <= by {
                self.env.programs.0.remove(&file);
                self.tell_all_ranks(ToRank::RunsNoMore(file));
            } else {
                self.env.wake_by(until);
            }
        }
    }

    fn tell_all_ranks(&mut self, message: ToRank) {
        self.sessions.values().for_each(|session| session.link.send(message.clone(), &mut self.env));
    }
}
