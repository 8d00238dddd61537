//! What goes with a request for a program's lock, apart from its rows.

use std::time::Duration;

use rankfs_namespace::{
    RemoteRows,
    changes::programs::Rival,
    rows::{ProgramUser, SessionNo},
};
use rankfs_proto::{
    Errno, Handle, Instant,
    lock::RIVALS_TIME,
    machine::Conn,
    ops::{Change, Outcome, ProgramUse, UseStep},
    session::{Request, ToClient},
};

use super::Rank;
use crate::{
    programs::Lock,
    tasks::{Progress, Wait},
    txn::PeerMessage,
};

const FIRST_PAUSE: Duration = Duration::from_micros(500);
const LONGEST_PAUSE: Duration = Duration::from_millis(20);

impl Rank {
    /// Keeps a request waiting while these clients are asked for their locks. Then it is refused: with `TextBusy` if one has
    /// shown that it uses its lock, and otherwise with `Again`. So no request stays long after its caller has gone.
    pub(super) fn await_rivals(
        &mut self,
        lock @ (ino, how): Lock,
        rivals: &[Rival],
        since: &mut Option<Instant>,
        remote: &mut RemoteRows,
    ) -> Progress<Errno> {
        let (now, here) = (self.cx.now.instant, self.cx.id);
        let since = *since.get_or_insert(now);
        let sessions = || rivals.iter().filter(|(_, user)| user.rank == here).map(|(_, user)| user.session);
        // Beside a rival that lives, an eviction might be for nothing.
        if !sessions().any(|no| self.sessions.seems_alive(no, now)) {
            let evictions: Vec<_> = sessions().map(|no| self.await_eviction(no)).collect();
            evictions.into_iter().collect::<Progress<()>>()?;
        }
        if now >= since + RIVALS_TIME {
            let is_used = rivals.iter().any(|&(client, _)| self.programs.was_used_since(lock, client, since));
            return Ok(if is_used { Errno::TextBusy } else { Errno::Again });
        }
        let file = Handle { ino, rank: here };
        for &(client, ProgramUser { rank, session }) in rivals {
            if !self.programs.begin_inquiry(now, lock, client) {
            } else if rank == here {
                self.programs.ask(&mut self.cx, &self.sessions, session, file, how);
            } else {
                self.txns.send_to_peer(&mut self.cx, rank, PeerMessage::ProgramWanted { session, file, how });
            }
        }
        // They say that the rivals' sessions live, and reading them again has a silent one evicted.
        *remote = RemoteRows::default();
        Err(Wait::Until(now + ((now - since) / 2).clamp(FIRST_PAUSE, LONGEST_PAUSE)).into())
    }

    /// For any change that has been applied, or refused.
    pub(super) fn note_program_use(
        &mut self,
        (no, conn): (SessionNo, Option<Conn>),
        request: &Request,
        outcome: &Outcome,
    ) {
        if let Change::UseProgram { file, how, step } = request.change {
            let is_used = matches!(outcome, Outcome::Node(_));
            self.programs.note_request(&self.cx, no, (file.ino, how), is_used);
            if let (ProgramUse::Write, UseStep::Begin, true, Some(conn)) = (how, step, is_used, conn) {
                self.cx.send(conn, ToClient::MayWriteProgram(request.id));
            }
        } else if let Some(written) = request.change.written_program(outcome) {
            self.programs.note_request(&self.cx, no, (written.handle.ino, ProgramUse::Write), true);
        }
    }
}
