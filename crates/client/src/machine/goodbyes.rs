//! Saying goodbye to a rank. A session that the rank still has keeps its intents through a takeover,
//! and blocks others until it is evicted, so a goodbye that may have been lost is said again. No time is long
//! enough to give that up, since a rank that is down evicts nobody. A process does end, so the monitors are told too, and pass it on.

use std::time::Duration;

use rankfs_proto::{
    Instant, RankId,
    control::{Control, RankMap},
    machine::Conn,
    mark,
    session::{SessionToken, ToRank},
};

use super::{env::Env, link::Link, monitors::Monitors, session::OVERDUE};

/// More of them answer once a goodbye is overdue.
const TELL_MONITORS_EVERY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Goodbyes(Vec<Goodbye>);

struct Goodbye {
    rank: RankId,
    token: SessionToken,
    link: Link,
    began: Instant,
    tell_monitors_at: Instant,
    has_untold_uses: bool,
}

fn say(link: &Link, has_untold_uses: bool, env: &mut Env) {
    if has_untold_uses {
        link.send(ToRank::HasUntoldUses, env);
    }
    link.send(ToRank::Goodbye, env);
}

impl Goodbyes {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether a newer map might help.
    pub fn is_overdue(&self, env: &mut Env) -> bool {
        self.0.iter().any(|goodbye| env.is_due(goodbye.began + OVERDUE))
    }

    pub fn start(
        &mut self,
        rank: RankId,
        token: SessionToken,
        link: Link,
        has_untold_uses: bool,
        env: &mut Env,
    ) {
        say(&link, has_untold_uses, env);
        let tell_monitors_at = env.now + OVERDUE;
        self.0.push(Goodbye { rank, token, link, began: env.now, tell_monitors_at, has_untold_uses });
        env.wake_by(env.now);
    }

    pub fn on_farewell(&mut self, conn: Conn, env: &mut Env) {
        self.end(env, |goodbye| goodbye.link.is(conn));
    }

    pub fn on_closed(&mut self, conn: Conn, env: &mut Env) {
        if let Some(goodbye) = self.0.iter_mut().find(|goodbye| goodbye.link.is(conn)) {
            goodbye.link.on_closed(env);
        }
    }

    /// Call when the map changes, too.
    pub fn tick(&mut self, map: &RankMap, env: &mut Env) {
        self.end(env, |goodbye| map.resolve(goodbye.rank) != goodbye.rank);
        for Goodbye { rank, token, link, has_untold_uses, .. } in &mut self.0 {
            // It has nothing to renew, but must give up a connection that has gone silent.
            link.tick(None, false, env);
            if link.follow(*rank, map.ranks.get(usize::from(*rank)), env) {
                mark!("client: said goodbye again");
                link.say_hello(*rank, *token, false, env);
                say(link, *has_untold_uses, env);
            }
        }
    }

    pub fn tell_monitors(&mut self, monitors: &Monitors, env: &mut Env) {
        for Goodbye { rank, token, tell_monitors_at, .. } in &mut self.0 {
            if env.is_due(*tell_monitors_at) {
                monitors.tell(&Control::Goodbye { rank: *rank, session: *token }, env);
                *tell_monitors_at = env.now + TELL_MONITORS_EVERY;
                env.wake_by(*tell_monitors_at);
            }
        }
    }

    pub fn give_up(&mut self, env: &mut Env) {
        self.end(env, |_| true);
    }

    fn end(&mut self, env: &mut Env, is_over: impl Fn(&Goodbye) -> bool) {
        self.0.retain_mut(|goodbye| {
            let over = is_over(goodbye);
            if over {
                goodbye.link.close(env);
            }
            !over
        });
    }
}
