//! Letting another process go on as this client.
//!
//! It is saved only when every change is safe, so nothing is left to replay. The successor is then this same client after a pause, with its
//! connections broken and its cache empty. The ranks know no difference, and so its locks and open files stay.
//!
//! Only one of the two may ever speak again. Both would give their next change the same number, and one would get the other's result.

use rankfs_proto::{
    Epoch, Ino, Instant, RankId,
    cluster_clock::ClusterClock,
    session::{RequestId, SessionToken},
    token::OpenToken,
};
use serde::{Deserialize, Serialize};

use super::{
    ClientMachine, SessionId, censuses::SavedUses, endings::Life, env::Env, locks::SavedLocks,
    lulls::Silence, pages::SavedLeases, programs::SavedPrograms, seen::Seen, session::Session,
    window::Window,
};
use crate::saving::{Busy, wire};

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SavedMachine {
    secret: u64,
    /// A rank heeds only a hello with a higher one than the last.
    serial: u64,
    evictions: u64,
    sessions: Vec<SavedSession>,
    locks: SavedLocks,
    programs: SavedPrograms,
    pages: SavedLeases,
    uses: SavedUses,
    seen: Seen,
    #[serde(with = "wire")]
    tokens: Vec<OpenToken>,
    moves: Vec<(Ino, RankId)>,
    #[serde(default)]
    wall_clock: ClusterClock,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct SavedSession {
    id: SessionId,
    token: SessionToken,
    host: RankId,
    new: bool,
    has_said_hello: bool,
    next_request: RequestId,
    welcomed_in: Epoch,
    silence: Silence,
}

impl ClientMachine {
    /// Ends what would otherwise keep it from being saved for a while. A poll must follow.
    pub fn wind_down(&mut self, now: Instant) {
        if !self.env.kept.is_empty() {
            self.env.kept.wind_down(now);
            self.env.wake_by(now);
        }
    }

    /// Reads may be open. Their callers are the owner's to see to.
    pub fn check_at_rest(&self) -> Result<(), Busy> {
        let is_serving = matches!(self.life, Life::Open) && self.shut_out.is_none() && !self.has_stopped();
        Busy::unless(is_serving, "it has stopped")?;
        let is_settled = |it: &Session| !it.has_changes() && it.stays == 0;
        let are_safe = self.sessions.values().all(|it| is_settled(it)) && self.resting.is_empty();
        Busy::unless(are_safe && self.unmapped.is_empty(), "some changes are not safe yet")?;
        Busy::unless(self.goodbyes.is_empty(), "a rank has yet to answer a goodbye")?;
        Busy::unless(self.env.kept.is_empty() && self.env.programs.is_at_rest(), "a lock is being changed")?;
        Busy::unless(
            self.env.pages.is_at_rest(),
            "an open file's pages wait for its rank, or for another node",
        )
    }

    /// It must be at rest, and be given nothing more unless it is certain that the successor will never speak.
    pub fn save(&self) -> SavedMachine {
        #[rustfmt::skip]
        let ClientMachine {
            env, routes, tokens, sessions, locks, censuses, wall_clock,
            // The successor has its own.
            monitors: _, appeals: _, keeps_killed_callers: _, misfit: _,
            // Its owner holds, lends and watches anew.
            held: _, writing: _, loans: _, watches: _,
            // Caches, and reads that nobody waits for.
            lenders: _, shadow_hints: _, tables_used: _, sealed: _, reads: _, scan: _, searches: _, tallies: _, syncs: _,
            // There are none at rest.
            resting: _, steps_have_settled: _, uncarried: _, goodbyes: _, life: _, shut_out: _, stop: _, unmapped: _,
        } = self;
        let save = |session: &Session| SavedSession {
            id: session.id,
            token: session.token,
            host: session.host,
            new: session.new,
            has_said_hello: session.has_said_hello,
            next_request: session.window.next_id(),
            welcomed_in: session.welcomed_in,
            silence: session.silence.clone(),
        };
        #[rustfmt::skip]
        let Env {
            secret, serial, stats, programs, pages, seen,
            // The successor has its own.
            config: _, now: _, wake: _, rng: _, out: _, notices: _, waits: _, spares: _, job_names: _, sync_habit: _,
            // Each welcome works it out anew.
            locks_safe_until: _,
            // These last only for one connection.
            has_heard_of_limits: _, delayed: _, delayed_until: _,
            // There are none at rest.
            kept: _, last_chance: _,
        } = env;
        SavedMachine {
            secret: *secret,
            serial: *serial,
            evictions: stats.evictions,
            sessions: sessions.values().map(|it| save(it)).collect(),
            locks: locks.save(),
            programs: programs.save(),
            pages: pages.save(),
            uses: censuses.save(),
            seen: seen.clone(),
            tokens: tokens.all(),
            moves: routes.moves(),
            wall_clock: wall_clock.clone(),
        }
    }

    /// For a machine that has had no call, once its owner holds all that it will. It connects at its next poll.
    pub fn resume(&mut self, now: Instant, saved: SavedMachine) {
        let SavedMachine {
            secret,
            serial,
            evictions,
            sessions,
            locks,
            programs,
            pages,
            uses,
            seen,
            tokens,
            moves,
            wall_clock,
        } = saved;
        assert!(self.sessions.is_empty(), "a successor must not have had sessions of its own");
        let env = &mut self.env;
        (env.now, env.secret, env.serial, env.seen) = (now, secret, serial.max(env.serial), seen);
        env.stats.evictions = evictions;
        env.programs.resume(programs);
        env.pages.resume(pages);
        self.wall_clock = wall_clock;
        self.locks.resume(locks);
        self.censuses.resume(uses);
        tokens.into_iter().for_each(|token| self.tokens.learn(token));
        moves.into_iter().for_each(|(ino, rank)| self.routes.note_move(ino, rank));
        for SavedSession { id, token, host, new, has_said_hello, next_request, welcomed_in, silence } in
            sessions
        {
            let mut session = Box::new(Session::new(id.rank, env));
            (session.id, session.token, session.host, session.silence) = (id, token, host, silence);
            (session.new, session.has_said_hello, session.welcomed_in) = (new, has_said_hello, welcomed_in);
            session.window = Window::starting_at(next_request);
            env.pages.unheard.extend(has_said_hello.then_some(id.rank));
            self.sessions.insert(id.rank, session);
        }
        self.env.wake_by(now);
    }
}
