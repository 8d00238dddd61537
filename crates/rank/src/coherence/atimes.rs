//! Telling caches of a new time of access.
//!
//! A revoke would cost each reader of a popular file its whole directory, for every file there. But a cache must not keep the
//! old time either: a purge by `find -atime` would go by it. So a client that is connected is sent the new time and keeps
//! its capability, and only the others lose theirs. Nobody waits for either.

use std::collections::BTreeMap;

use rankfs_namespace::{Step, Stop, atime::NewAtime};
use rankfs_proto::{Ino, Resource, Timestamp, machine::Conn, session::ToClient};

use super::Coherence;
use crate::context::Context;

/// What one task has to tell, by whom it is for.
#[derive(Default)]
pub struct AtimeNews(BTreeMap<Conn, Vec<(Ino, Timestamp)>>);

impl AtimeNews {
    /// It leaves before the record is durable. If that is lost, a cache shows a read that did take place.
    pub fn send(self, cx: &mut Context) {
        self.0.into_iter().for_each(|(conn, times)| cx.send(conn, ToClient::Accessed(times)));
    }
}

impl Coherence {
    /// It must be tried again while a session that may have the inode cached has yet to say so after a takeover.
    pub fn spread_atime(
        &mut self,
        cx: &mut Context,
        ino: Ino,
        new: &NewAtime,
        news: &mut AtimeNews,
    ) -> Step<()> {
        if self.absent_readers.wait_for_one(&self.absent, cx.db.ledger(), new.scope, None).is_some() {
            return Err(Stop::Retry);
        }
        let resources = [Resource::counts(ino), Resource::directory(new.scope)];
        resources.into_iter().for_each(|resource| self.readers.board.withdraw(resource));
        for resource in resources {
            let holders = self.capabilities.take(resource);
            cx.budget.count_entries(holders.len());
            for holder in holders {
                let conn = self.sessions.get(&holder).and_then(|session| session.conn);
                self.revoke(cx, holder, resource, conn.is_some());
                if let Some(times) = conn.map(|conn| news.0.entry(conn).or_default())
                    && times.last() != Some(&(ino, new.time))
                {
                    times.push((ino, new.time));
                }
            }
        }
        Ok(())
    }
}
