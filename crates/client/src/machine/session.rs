//! A session with one rank: joining its holder, and sending what is waiting.

use std::{collections::BTreeSet, mem, time::Duration};

use rand::Rng;
use rankfs_proto::{
    Caller, Epoch, Ino, Instant, RankId, Resource,
    control::RankMap,
    mark,
    ops::{Answer, Change, Query},
    probe::Breach,
    quota::Account,
    session::{Candidates, Deferred, MAX_RESOURCES, SessionToken, ToRank, WINDOW},
    time::CACHE_LEASE,
};
use rustc_hash::FxHashMap;

use super::{
    Notice, SessionId, Ticket,
    cache::{Stamp, Table},
    deferrals::Deferrals,
    env::Env,
    link::Link,
    lulls::Silence,
    meter::Meter,
    pages::PageLeases,
    shadows::Patience,
    shares::{Placed, Shares},
    tokens::Tokens,
    window::{Order, Sent, Window},
};

/// A holder that says nothing for this long while a request is open may have been replaced.
pub(super) const OVERDUE: Duration = Duration::from_millis(300);

/// One query, on behalf of a call.
pub(super) struct Asked {
    pub ticket: Ticket,
    pub purpose: Purpose,
    pub caller: Caller,
    pub query: Query,
}

impl Placed for Asked {
    fn process_group(&self) -> Option<u32> {
        self.caller.process_group
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Purpose {
    /// A read heeds only the query of its latest round.
    Read {
        round: u32,
    },
    /// No call waits for it.
    Ahead,
    Shadow,
    Tally,
    Search(Ino),
}

pub(super) struct Session {
    pub id: SessionId,
    pub token: SessionToken,
    /// The rank that `link` leads to.
    pub host: RankId,
    /// It has never been welcomed.
    pub new: bool,
    pub has_said_hello: bool,
    /// The rank has asked us to go.
    pub leaving: bool,
    /// The rank says that the store has no room for new writes.
    pub is_store_full: bool,
    /// The accounts that the rank says have used up their bytes.
    pub full_quotas: BTreeSet<Account>,
    /// How many commits are being prepared with blocks that it reserved.
    pub stays: usize,
    /// Loans that rest on its lease are in use, and that is running out.
    pub loans_want_renewal: bool,
    pub link: Link,
    pub cache: Table,
    /// For the census that follows them.
    pub candidates: Candidates,
    pub window: Window,
    /// The epoch of the holder that last welcomed it, which is the one that gave all the early replies in the window.
    pub welcomed_in: Epoch,
    pub next_deposit_at: Instant,
    /// Queries that have been sent, and when. The stamp is also the query's id.
    asked: FxHashMap<Stamp, (Instant, Asked)>,
    unasked: Shares<Asked>,
    pub deferrals: Deferrals,
    pub meter: Meter,
    /// When it last went from having nothing open to having something.
    busy_since: Instant,
    /// When the rank last showed that it serves.
    pub served_at: Instant,
    pub silence: Silence,
    pub patience: Patience,
}

impl Session {
    pub fn new(rank: RankId, env: &mut Env) -> Session {
        env.wake_by(env.now);
        Session {
            id: SessionId { rank, serial: env.next_serial() },
            token: SessionToken(env.rng.random()),
            host: rank,
            new: true,
            has_said_hello: false,
            leaving: false,
            is_store_full: false,
            full_quotas: BTreeSet::new(),
            stays: 0,
            loans_want_renewal: false,
            link: Link::new(env),
            cache: Table::new(rank, env.config.cache_entries),
            candidates: Candidates::default(),
            window: Window::default(),
            welcomed_in: 0,
            next_deposit_at: env.now,
            asked: FxHashMap::default(),
            unasked: Shares::new(WINDOW as usize),
            deferrals: Deferrals::default(),
            meter: Meter::default(),
            busy_since: env.now,
            served_at: env.now,
            silence: Silence::new(env.now),
            patience: Patience::default(),
        }
    }

    pub fn has_changes(&self) -> bool {
        !self.window.is_idle()
    }

    pub fn is_idle(&self) -> bool {
        !self.has_changes() && self.unasked.is_idle()
    }

    /// Whether a newer map might help.
    pub fn is_overdue(&self, env: &mut Env) -> bool {
        if !self.link.is_welcomed() {
            return env.is_due(self.link.doubt_at());
        }
        let waits_since = self.busy_since.max(self.link.heard_at()).max(self.link.congestion.pause_end());
        self.link.is_unconfirmed(env) || (!self.is_idle() && env.is_due(waits_since + OVERDUE))
    }

    pub fn ask(&mut self, asked: Asked, env: &mut Env) {
        self.get_busy(env);
        if !matches!(asked.purpose, Purpose::Search(_) | Purpose::Shadow) {
            env.waits.sent(asked.ticket, self.id.rank);
        }
        env.seen.note(asked.query.subject());
        self.unasked.push(asked.caller.uid, asked);
        env.wake_by(env.now + OVERDUE);
        self.send_queries(env);
    }

    pub fn order(&mut self, order: Order, env: &mut Env) {
        self.get_busy(env);
        env.waits.sent(order.ticket, self.id.rank);
        self.window.push(order);
        self.send_changes(env);
    }

    pub fn tick(
        &mut self,
        (map, tokens): (&RankMap, &Tokens),
        has_locks: bool,
        speak_unasked: impl FnOnce(&Link, &mut Env),
        env: &mut Env,
    ) {
        if self.link.congestion.take_holding() {
            self.send_changes(env);
            self.send_queries(env);
        }
        let wanted_at = self.renewal_wanted_at();
        if self.link.tick(wanted_at, has_locks, env) {
            if !has_locks && !self.has_changes() {
                self.link.begin_rest(env);
            }
            self.cache.forget_revokes();
            self.loans_want_renewal = false;
            if self.link.must_speak_unasked() {
                speak_unasked(&self.link, env);
            }
            if self.link.congestion.is_delayed() && self.link.is_welcomed() {
                self.link.send(ToRank::Delayed, env);
            }
            self.link.send(ToRank::Renew { sent: env.now, acked: self.window.acked() }, env);
        }
        self.follow(map, tokens, env);
        self.meter.tick(&mut self.link, env);
        self.deferrals.take_due(env).into_iter().for_each(|request| self.send_again(request, env));
    }

    /// Answers renew the lease, unless they are slow. Then each cache hit would become one more request for a rank
    /// that is behind already. So a session whose queries wait asks for renewals, which skip the rank's queue.
    fn renewal_wanted_at(&self) -> Option<Instant> {
        let half_spent = self.cache.lease_end().minus(CACHE_LEASE / 2);
        if self.loans_want_renewal {
            return Some(half_spent);
        }
        (!self.asked.is_empty()).then(|| half_spent.max(self.busy_since + OVERDUE))
    }

    fn send_again(&mut self, request: Deferred, env: &mut Env) {
        let acked = self.window.acked();
        match request {
            Deferred::Query(id) => {
                self.asked
                    .remove(&id)
                    .into_iter()
                    .for_each(|(_, asked)| self.unasked.put_back(asked.caller.uid, asked));
                self.send_queries(env);
            }
            Deferred::Change(id) => {
                if let Some(sent) = self.window.get_mut(id).filter(|sent| sent.early.is_none()) {
                    self.link.send(sent.message(id, acked, &self.link, env), env);
                    env.stats.requests_sent += 1;
                }
            }
        }
    }

    /// Joins the rank's holder, if it is a new one or it is time to try again.
    pub fn follow(&mut self, map: &RankMap, tokens: &Tokens, env: &mut Env) {
        // Only an evicted session outlives its rank, and the heir has its tombstone.
        let heir = map.resolve(self.id.rank);
        if mem::replace(&mut self.host, heir) != heir {
            mark!("client: asked a retired rank's heir what it had lost");
            self.link.close(env);
            self.link = Link::new(env);
        }
        if !self.link.follow(self.id.rank, map.ranks.get(usize::from(heir)), env) {
            return;
        }
        self.link.say_hello(heir, self.token, self.new, env);
        self.has_said_hello = true;
        // A reader of a snapshot uses no file of the present either.
        if env.config.is_command || env.config.snapshot.is_some() {
            self.link.send(ToRank::IsCommand, env);
        }
        self.replay(env);
        // A snapshot never changes, so no rank keeps track of who has cached it.
        let capabilities = if env.config.snapshot.is_none() { self.cache.reclaim() } else { Vec::new() };
        for resources in capabilities.chunks(MAX_RESOURCES) {
            self.link.send(ToRank::Rejoin(resources.to_vec()), env);
        }
        PageLeases::rejoin(env, self.id.rank, &self.link, tokens);
        self.link.send(ToRank::Ready, env);
        self.take_back_queries();
        self.deferrals = Deferrals::default();
        self.leaving = false;
    }

    pub fn on_welcome(&mut self, env: &mut Env) {
        self.link.on_welcome();
        (self.new, self.welcomed_in) = (false, self.link.epoch());
        self.served_at = env.now;
        let acked = self.window.acked();
        for (id, sent) in self.window.unanswered() {
            mark!("client: resent an unanswered change");
            sent.stamp = self.cache.stamp();
            self.link.send(sent.message(id, acked.clone(), &self.link, env), env);
            env.stats.requests_sent += 1;
        }
        self.send_changes(env);
        self.send_queries(env);
        env.wake_by(env.now + OVERDUE);
    }

    /// Caches what the answer leases, and says what it answers.
    pub fn on_answer(&mut self, id: u64, answer: &Answer, renews: bool, env: &mut Env) -> Option<Asked> {
        let (sent, asked) = self.asked.remove(&id)?;
        if renews {
            self.cache.renew(sent + CACHE_LEASE);
        }
        self.link.congestion.on_answer(env.now - sent);
        self.deferrals.note_progress();
        self.unasked.release(asked.caller.uid, &asked);
        self.served_at = env.now;
        self.cache.learn_answer(id, &asked.query, answer);
        self.send_queries(env);
        Some(asked)
    }

    pub fn on_revoke(&mut self, serial: u64, resources: &[Resource], env: &mut Env) {
        let answers_due = !self.asked.is_empty() || !self.window.is_empty();
        let released = self.cache.revoke(resources, answers_due);
        self.link.send(ToRank::Revoked { serial }, env);
        self.give_back(&released, env);
    }

    /// So that opening any of these asks the rank. It is not told, and revokes them as if we still had them.
    pub fn forget_cores(&mut self, inodes: impl Iterator<Item = Ino>) {
        let answers_due = !self.asked.is_empty() || !self.window.is_empty();
        inodes.for_each(|ino| self.cache.forget(Resource::core(ino), answers_due));
    }

    /// Gives back capabilities of about this much weight.
    pub fn release(&mut self, weight: usize, env: &mut Env) {
        mark!("client: released capabilities to save memory");
        let evicted = self.cache.evict(weight);
        self.give_back(&evicted, env);
    }

    fn give_back(&self, resources: &[Resource], env: &mut Env) {
        for resources in resources.chunks(MAX_RESOURCES) {
            self.link.send(ToRank::Release(resources.to_vec()), env);
        }
    }

    pub fn send_changes(&mut self, env: &mut Env) {
        let mut prepare = |order: Order| {
            let touched = self.cache.release_for(&order.change);
            Sent {
                order,
                touched,
                stamp: self.cache.stamp(),
                early: None,
                last_chance: Instant(0),
                confirmed_at: None,
            }
        };
        while self.link.is_open(env)
            && let Some(message) = self.window.open_next(&mut prepare, &self.link, env)
        {
            let is_lock = message.request().is_some_and(|it| matches!(it.change, Change::Lock { .. }));
            self.link.on_change(is_lock, env);
            message.request().inspect(|request| self.meter.count_change(&request.caller, env));
            self.link.send(message, env);
            self.link.on_request(env);
            env.stats.requests_sent += 1;
        }
    }

    /// Drops the unsent queries of calls that have been answered some other way.
    pub fn forget_queries(&mut self, is_wanted: impl Fn(Ticket) -> bool) {
        self.unasked.retain(|asked| matches!(asked.purpose, Purpose::Search(_)) || is_wanted(asked.ticket));
    }

    pub fn take_queries(&mut self) -> Vec<Asked> {
        self.take_back_queries();
        self.unasked.take_waiting()
    }

    /// Puts the queries that were sent ahead of those that wait, in their old order.
    fn take_back_queries(&mut self) {
        let mut sent: Vec<_> = self.asked.drain().collect();
        sent.sort_unstable_by_key(|(id, _)| *id);
        sent.into_iter().rev().for_each(|(_, (_, asked))| self.unasked.put_back(asked.caller.uid, asked));
    }

    fn send_queries(&mut self, env: &mut Env) {
        while self.link.is_open(env)
            && let Some(asked) = self.unasked.pop()
        {
            let id = self.cache.stamp();
            self.link.send(
                ToRank::Query {
                    id,
                    caller: asked.caller.clone(),
                    query: asked.query.clone(),
                    snapshot: env.config.snapshot,
                },
                env,
            );
            self.link.on_request(env);
            self.meter.count_query(&asked.caller, env);
            env.stats.shadow_queries += u64::from(asked.purpose == Purpose::Shadow);
            self.asked.insert(id, (env.now, asked));
            env.stats.requests_sent += 1;
        }
    }

    fn replay(&mut self, env: &mut Env) {
        while Breach::NoReplay.planted()
            && let Some(sent) = self.window.close_oldest_early()
        {
            let settled = |outcome| Notice::Settled { ticket: sent.order.ticket, result: Ok(outcome) };
            env.notices.extend(sent.told().map(settled));
        }
        for (id, sent, early) in self.window.early() {
            mark!("client: replayed an early reply");
            self.link.send(
                ToRank::Replay {
                    request: sent.request(id, self.window.acked()),
                    outcome: early.outcome.clone().into(),
                    receipt: early.receipt,
                },
                env,
            );
            if !sent.order.carried.is_empty() {
                self.link.send(ToRank::Carried(sent.order.carried.clone()), env);
            }
        }
    }

    fn get_busy(&mut self, env: &mut Env) {
        if self.is_idle() {
            self.busy_since = env.now;
            env.wake_by(env.now + OVERDUE);
        }
    }
}
