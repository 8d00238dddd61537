//! A connection that waits for an epoch which never comes, so that the server keeps all that it is sent.
//!
//! It takes no notice of the moods, since none lasts for long enough to fill a server's memory.

use std::time::Duration;

use rankfs_proto::{
    Instant, Role,
    machine::Conn,
    session::{Hello, SessionToken, ToClient, ToRank},
};

use crate::{Env, aim};

/// After a server has hung up, as it should.
const REST: Duration = Duration::from_secs(2);
/// Once a server has kept one message, it is sent this many at a time.
const BURST: usize = 6;

#[derive(Default)]
pub struct Squatter {
    conn: Option<Conn>,
    due: Instant,
}

impl Squatter {
    /// Returns when it is next due.
    pub fn act(&mut self, env: &mut Env) -> Instant {
        // At a holder its messages would wait in line with those of its own sessions.
        let Some(standby) = env.map.standbys.first().cloned() else { return Instant::NEVER };
        if self.due <= env.now {
            let count = if self.conn.is_some() { BURST } else { 1 };
            let conn = self.conn.unwrap_or_else(|| {
                let conn = env.dial(standby, Role::Server);
                let (epoch, token, label) = (u64::MAX, SessionToken(0), "squatter".to_owned());
                let hello =
                    Hello { rank: 0, epoch, token, secret: 0, label, attempt: 1, new: true, sent: env.now };
                env.send(conn, ToRank::Hello(hello).into());
                conn
            });
            (0..count).for_each(|_| env.send(conn, aim::swelling_message(env.mood.bytes)));
            env.send(conn, ToRank::Renew { sent: env.now, acked: <_>::default() }.into());
            (self.conn, self.due) = (Some(conn), Instant::NEVER);
        }
        self.due
    }

    /// The echo of a renewal shows that the server has kept what came before it.
    pub fn hear(&mut self, conn: Conn, message: &ToClient, now: Instant) {
        if self.conn == Some(conn) && matches!(message, ToClient::Renewed { .. }) {
            self.due = now;
        }
    }

    pub fn lose(&mut self, conn: Conn, now: Instant) {
        if self.conn.take_if(|own| *own == conn).is_some() {
            self.due = now + REST;
        }
    }
}
