//! Telling the ranks which programs run here, and which are open for writing, so that no other client does the opposite.
//!
//! A use is announced when it begins, and again on each new connection. It is announced to
//! every rank that we use, since its file may move. After its last run a program lingers, so one that is started again
//! and again costs two messages and one query in all. A rank that is asked about it says so, and then it goes as soon
//! as it has ended.

use std::{collections::BTreeMap, time::Duration};

use rankfs_proto::{
    Errno, Ino, Instant, Now, RankId,
    machine::Conn,
    ops::ProgramUse,
    session::{MAX_PROGRAMS, ToRank},
    token::OpenToken,
};

use super::{ClientMachine, Out, endings::Life};

const LINGERS_FOR: Duration = Duration::from_secs(30);

type Key = (Ino, ProgramUse);

#[derive(Default)]
pub(super) struct Programs(BTreeMap<Key, Program>);

struct Program {
    token: Option<OpenToken>,
    uses: usize,
    /// When it is withdrawn, if it has no uses then.
    lingers_until: Instant,
    is_wanted: bool,
    /// Its rank has known of no rival since it was announced. A later one has to wait for its withdrawal.
    is_unrivalled: bool,
}

impl Programs {
    pub fn announcements(&self) -> Vec<ToRank> {
        self.0
            .iter()
            .map(|(&(file, how), program)| ToRank::Uses { file, how, token: program.token })
            .collect()
    }

    fn is_full(&self, how: ProgramUse) -> bool {
        self.0.len() >= MAX_PROGRAMS && self.0.keys().filter(|key| key.1 == how).count() >= MAX_PROGRAMS
    }
}

impl ClientMachine {
    /// The file, which is held, counts as used until as many calls of `end_use`.
    pub fn begin_use(&mut self, key @ (file, how): Key, out: &mut Out) -> Result<(), Errno> {
        if !self.env.programs.0.contains_key(&key) {
            if self.env.programs.is_full(how) {
                self.withdraw_programs(Instant::NEVER);
            }
            // The rank would not guard it. A writer that it does not know of harms nobody, since its commits are refused.
            if how == ProgramUse::Run && self.env.programs.is_full(how) {
                return Err(Errno::Again);
            }
            let token = self.tokens.get(file);
            let program =
                Program { token, uses: 0, lingers_until: Instant(0), is_wanted: false, is_unrivalled: false };
            self.env.programs.0.insert(key, program);
            self.tell_all_ranks(ToRank::Uses { file, how, token });
        }
        self.env.programs.0.entry(key).and_modify(|program| program.uses += 1);
        out.append(&mut self.env.out);
        Ok(())
    }

    pub fn is_unrivalled(&self, key: Key) -> bool {
        self.env.programs.0.get(&key).is_some_and(|program| program.is_unrivalled)
    }

    pub fn note_unrivalled(&mut self, key: Key) {
        self.env.programs.0.entry(key).and_modify(|program| program.is_unrivalled = true);
    }

    pub fn end_use(&mut self, now: Now, key: Key, out: &mut Out) {
        let Some(program) = self.env.programs.0.get_mut(&key) else { return };
        program.uses -= 1;
        if key.1 == ProgramUse::Run && program.is_unrivalled && !program.is_wanted {
            program.lingers_until = now.instant + LINGERS_FOR;
            self.env.wake_by(now.instant + LINGERS_FOR);
        } else if program.uses == 0 {
            self.withdraw_program(key);
            out.append(&mut self.env.out);
        }
    }

    pub(super) fn on_program_wanted(&mut self, conn: Conn, key @ (file, how): Key) {
        match self.env.programs.0.get_mut(&key) {
            None => self.env.send(conn, ToRank::UsesNoMore(file, how)),
            Some(Program { uses: 0, .. }) => self.withdraw_program(key),
            Some(program) => {
                program.is_wanted = true;
                let token = program.token;
                self.env.send(conn, ToRank::Uses { file, how, token });
            }
        }
    }

    pub(super) fn follow_program(&mut self, to: RankId) {
        if matches!(self.life, Life::Open) && !self.has_stopped() {
            self.session(self.routes.map.resolve(to));
        }
    }

    /// Those that have no uses, and whose time is over by then.
    pub(super) fn withdraw_programs(&mut self, by: Instant) {
        let idle = self.env.programs.0.iter().filter(|(_, program)| program.uses == 0);
        for (key, until) in idle.map(|(&key, program)| (key, program.lingers_until)).collect::<Vec<_>>() {
            if until <= by {
                self.withdraw_program(key);
            } else {
                self.env.wake_by(until);
            }
        }
    }

    fn withdraw_program(&mut self, key @ (file, how): Key) {
        self.env.programs.0.remove(&key);
        self.tell_all_ranks(ToRank::UsesNoMore(file, how));
    }

    fn tell_all_ranks(&mut self, message: ToRank) {
        self.sessions.values().for_each(|session| session.link.send(message.clone(), &mut self.env));
    }
}
