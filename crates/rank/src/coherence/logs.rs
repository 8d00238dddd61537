//! Leases on logs that a holder of release 0.3.0 has granted. No later one grants any.
//!
//! Under such a lease a client buffers its appends. On each new connection it claims the lease, commits those lines, and then
//! releases it unasked. Other sessions' changes of the file wait for that, as do their openings for writing if they are of 0.3.0 too.

use std::collections::BTreeMap;

use rankfs_namespace::{
    Plan,
    rows::{Key, SessionNo},
};
use rankfs_proto::{
    Ino, Instant,
    ops::{Change, WriteKind},
    session::MAX_LOG_LEASES,
    time::EVICT_AFTER,
};

use super::Cause;
use crate::{
    context::Context,
    tasks::{Progress, Wait},
};

/// Each claim, with the time from which nobody waits for it. Its client then appends the lines after the other writer's.
#[derive(Default)]
pub struct LogClaims(BTreeMap<SessionNo, BTreeMap<Ino, Instant>>);

impl LogClaims {
    pub fn claim(&mut self, now: Instant, no: SessionNo, file: Ino) {
        let claims = self.0.entry(no).or_default();
        if claims.len() < MAX_LOG_LEASES {
            claims.entry(file).or_insert(now + EVICT_AFTER);
        }
    }

    pub fn release(&mut self, cx: &mut Context, no: SessionNo, file: Ino) {
        if self.0.get_mut(&no).is_some_and(|claims| claims.remove(&file).is_some() && claims.is_empty()) {
            self.0.remove(&no);
        }
        cx.tasks.wake(Wait::Log(file));
    }

    /// For a session that has ended, or that is about to claim anew what it still has.
    pub(super) fn release_all(&mut self, cx: &mut Context, no: SessionNo) {
        for file in self.0.remove(&no).unwrap_or_default().into_keys() {
            cx.tasks.wake(Wait::Log(file));
        }
    }

    /// Waits until no session but the writer's has lines for the file.
    pub fn await_lines(&self, cx: &mut Context, file: Ino, writer: Option<SessionNo>) -> Progress<()> {
        let others = self.0.iter().filter(|&(&no, _)| Some(no) != writer);
        match others.filter_map(|(_, claims)| claims.get(&file)).max() {
            Some(&until) if cx.now.instant < until => {
                cx.tasks.wake_at(until, Wait::Log(file));
                Err(Wait::Log(file).into())
            }
            _ => Ok(()),
        }
    }

    /// The same for all that a plan changes. Lines wait for no others, since the file's row shows that theirs is its only writer.
    pub(super) fn await_lines_for(&self, cx: &mut Context, plan: &Plan, cause: Cause) -> Progress<()> {
        let (author, home) = match cause {
            _ if self.0.is_empty() => return Ok(()),
            Cause::Change(_, Change::Write { write, .. }) if write.kind == WriteKind::AppendIfAlone => {
                return Ok(());
            }
            // A new time is not in the inode's own row.
            Cause::Change(author, change) => (Some(author), Some(change.home().ino)),
            Cause::Transaction | Cause::Upkeep => (None, None),
        };
        let written = plan
            .local
            .writes
            .keys()
            .filter_map(|key| if let &Key::Inode(file) = key { Some(file) } else { None });
        written.chain(home).try_for_each(|file| self.await_lines(cx, file, author))
    }
}
