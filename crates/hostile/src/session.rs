//! One session. It sends a burst and then a renewal, and waits for the renewal's echo, so it goes exactly as fast
//! as the rank lets it.

use std::{collections::BTreeMap, time::Duration};

use rand::Rng;
use rankfs_proto::{
    Handle, Ino, Instant, Message, Name, RankId, Role,
    block::{BlockId, BlockName},
    machine::{Conn, Effect},
    ops::{Change, Outcome, Query},
    session::{
        Acked, Deferred, Deposit, Hello, MAX_CANDIDATES, Request, RequestId, SessionToken, ToClient, ToRank,
        WINDOW,
    },
    token::{Access, OpenToken, Receipt, Tag},
};

use crate::{Env, aim, invent::Invention, mood::one_of};

/// For an echo or a welcome.
const PATIENCE: Duration = Duration::from_secs(2);
/// A burst ends early once it has this many times the largest field.
const FIELDS_IN_A_BURST: u64 = 4;
const EARLY_REPLIES_KEPT: usize = 8;

/// What it must know of a request when the answer comes.
struct Open {
    /// The request in words, if it should be refused.
    forbidden: Option<String>,
    /// The directory that it lists, or the name that it adds or removes.
    about: Option<(Handle, Name)>,
    /// A small change, to replay.
    request: Option<Request>,
}

#[derive(Default)]
pub struct Session {
    /// None until it is first dialed, and once it has ended.
    token: Option<SessionToken>,
    rank: RankId,
    attempt: u64,
    conn: Option<Conn>,
    due: Instant,
    /// It has not had the echo of its last renewal, or its welcome.
    waiting: bool,
    ready: bool,
    welcomed: bool,
    next_id: u64,
    next_query: u64,
    queries: BTreeMap<u64, Open>,
    changes: BTreeMap<RequestId, Open>,
    early: Vec<(Request, Outcome, Receipt)>,
    blocks: Vec<BlockName>,
    census: u64,
}

impl Session {
    pub fn due(&self) -> Instant {
        self.due
    }

    pub fn conn(&self) -> Option<Conn> {
        self.conn
    }

    pub fn lose(&mut self, conn: Conn, env: &mut Env) {
        if self.conn.take_if(|own| *own == conn).is_some() {
            self.due = env.now + 10 * env.mood.pause;
        }
    }

    pub fn act(&mut self, env: &mut Env) {
        if self.conn.is_some() && (self.waiting || env.rng.random_bool(env.mood.hang_up)) {
            self.hang_up(env);
        }
        if self.conn.is_none() {
            self.say_hello(env);
        }
        let enough = env.tally.bytes + FIELDS_IN_A_BURST * env.mood.bytes as u64;
        for _ in 0..env.rng.random_range(1..=env.mood.burst) {
            env.inventor.prepare(&env.mood, self.rank);
            if env.rng.random_bool(env.mood.offend) {
                self.offend(env);
            } else if self.welcomed {
                self.ask(env);
            } else if !self.ready {
                self.rejoin(env);
            }
            if env.tally.bytes > enough {
                break;
            }
        }
        if !self.ready && env.mood.finishes_joining {
            self.ready = true;
            self.send(ToRank::Ready, env);
        }
        self.send(ToRank::Renew { sent: env.now, acked: self.acked(env) }, env);
        (self.waiting, self.due) = (true, env.now + PATIENCE);
    }

    pub fn hear(&mut self, conn: Conn, message: &ToClient, env: &mut Env) {
        let open = match *message {
            ToClient::Answer { id, .. } | ToClient::Busy(Deferred::Query(id)) => self.queries.remove(&id),
            ToClient::Reply { id, .. } | ToClient::Busy(Deferred::Change(id)) => self.changes.remove(&id),
            _ => None,
        };
        env.judge.judge(message, open.as_ref().and_then(|open| open.forbidden.as_deref()));
        env.inventor.learn(message, open.as_ref().and_then(|open| open.about.as_ref()));
        env.tally.forbidden += u64::from(open.as_ref().is_some_and(|open| open.forbidden.is_some()));
        match *message {
            ToClient::Welcome | ToClient::Renewed { .. } => {
                self.welcomed |= *message == ToClient::Welcome;
                if self.waiting && (self.welcomed || !self.ready) {
                    (self.waiting, self.due) = (false, env.now + env.mood.pause);
                }
            }
            ToClient::Reply { ref outcome, early, .. } => self.on_reply(open, outcome.clone(), early, env),
            ToClient::Busy(_) => env.tally.deferred += 1,
            ToClient::Revoke { serial, .. } if env.mood.answers_revokes => {
                self.send(ToRank::Revoked { serial }, env)
            }
            ToClient::Census(census) => {
                self.census = census;
                if env.mood.answers_censuses {
                    // A list beyond the bound must cost the rank no more than its reading.
                    let most = one_of(&mut env.rng, &[0, MAX_CANDIDATES, MAX_CANDIDATES, usize::MAX]);
                    self.send(
                        ToRank::Holding { census, open: aim::colliding_inodes(env.mood.bytes, most) },
                        env,
                    );
                }
            }
            ToClient::Outline { census, .. } if env.mood.answers_censuses => {
                self.send(ToRank::Knows { census, parts: env.rng.random() }, env)
            }
            ToClient::MayRest(_) => self.send(ToRank::Rests, env),
            ToClient::WriterCensus(census) if env.mood.answers_censuses => {
                let claims = env.inventor.inodes().into_iter().map(|file| (file, None));
                self.send(ToRank::Writing { census, open: claims.collect() }, env);
            }
            ToClient::Evicted { .. } | ToClient::Refused { .. } if self.conn == Some(conn) => {
                (self.token, self.due) = (None, env.now + env.mood.pause);
                self.waiting = true;
            }
            _ => {}
        }
    }

    fn on_reply(&mut self, open: Option<Open>, outcome: Outcome, early: Option<Receipt>, env: &mut Env) {
        env.tally.changes_made += u64::from(!matches!(outcome, Outcome::Error(_) | Outcome::Moved(_)));
        if let Outcome::Blocks { first, count, place } = outcome {
            self.blocks
                .extend((first.0..).take(count as usize).map(|id| BlockName { place, id: BlockId(id) }));
        }
        if let Some((request, receipt)) = open.and_then(|open| open.request).zip(early) {
            self.early.drain(..self.early.len().saturating_sub(EARLY_REPLIES_KEPT));
            self.early.push((request, outcome, receipt));
        }
    }

    fn hang_up(&mut self, env: &mut Env) {
        if env.rng.random_bool(env.mood.start_anew) {
            self.token = None;
        }
        if self.token.is_none() && env.mood.says_goodbye {
            self.send(ToRank::Goodbye, env);
        }
        env.out.extend(self.conn.take().map(|conn| Effect::Close { conn }));
    }

    fn say_hello(&mut self, env: &mut Env) {
        if self.token.is_none() {
            let rank = env.rng.random_range(0..env.map.ranks.len()) as RankId;
            *self = Session { token: Some(SessionToken(env.rng.random())), rank, ..Session::default() };
        }
        let rank = env.map.resolve(self.rank);
        let slot =
            env.map.ranks.get(usize::from(rank)).and_then(|slot| Some((slot.epoch, slot.holder.clone()?)));
        let (Some((epoch, holder)), Some(token)) = (slot, self.token) else { return };
        self.conn = Some(env.dial(holder.address, Role::Server));
        (self.ready, self.welcomed, self.attempt) = (false, false, self.attempt + 1);
        self.queries.clear();
        self.changes.clear();
        let hello = Hello {
            rank,
            epoch: epoch + u64::from(env.rng.random_bool(env.mood.too_early)),
            token,
            secret: env.inventor.number(),
            label: "hostile".to_owned(),
            attempt: self.attempt,
            new: self.next_id == 0,
            sent: env.now,
        };
        self.send(ToRank::Hello(hello), env);
    }

    /// Sends capabilities that it never had, a true replay, or a new change under a true receipt.
    fn rejoin(&mut self, env: &mut Env) {
        let (outcome, receipt) =
            self.early.last().map_or((Outcome::Done, Receipt::default()), |it| (it.1.clone(), it.2));
        let (request, outcome, receipt) = match env.inventor.invent(&env.mood, &mut self.blocks) {
            _ if !self.early.is_empty() && env.rng.random_bool(0.3) => self.early.remove(0),
            // The server keeps what comes before the rank is ready for it.
            Invention::Swelling => return self.send(aim::swelling_message(env.mood.bytes), env),
            Invention::Change(change) => (self.open_change(change, env), outcome, receipt),
            _ => return self.send(ToRank::Rejoin(env.inventor.resources()), env),
        };
        self.send(ToRank::Replay { request, outcome: outcome.into(), receipt }, env);
    }

    fn ask(&mut self, env: &mut Env) {
        let message = match env.inventor.invent(&env.mood, &mut self.blocks) {
            Invention::Query(query) if (self.queries.len() as u64) < WINDOW => self.open_query(query, env),
            Invention::Change(change) if (self.changes.len() as u64) < WINDOW => {
                ToRank::Change(self.open_change(change, env))
            }
            Invention::Release(resources) => ToRank::Release(resources),
            Invention::Holding => ToRank::Holding { census: self.census, open: env.inventor.inodes() },
            // Seldom, since it ends the connection, and the other shapes need one that stands.
            Invention::Swelling if env.rng.random_bool(0.1) => {
                return self.send(aim::swelling_message(env.mood.bytes), env);
            }
            Invention::Swelling => {
                let forged = |file| (OpenToken { file, access: Access::Write, tag: Tag::default() }, true);
                ToRank::Unasked(
                    aim::colliding_inodes(env.mood.bytes / 4, MAX_CANDIDATES)
                        .into_iter()
                        .map(forged)
                        .collect(),
                )
            }
            _ if env.rng.random_bool(0.5) => match (self.deposit(env), env.rng.random_range(0..4)) {
                (steps, 0) if !steps.replies.is_empty() => ToRank::Carrying {
                    request: Box::new(steps.replies[0].0.clone()),
                    steps: vec![steps],
                    terms: <_>::default(),
                },
                (steps, 1) if env.rng.random_bool(env.mood.garble) => ToRank::Carried(vec![steps]),
                (deposit, _) => ToRank::Deposit(deposit),
            },
            _ => ToRank::Flush,
        };
        self.send(message, env);
    }

    /// Its true early replies or some of them, for any rank and any epoch, and now and then with a false one.
    fn deposit(&mut self, env: &mut Env) -> Deposit {
        let rank = env.rng.random_range(0..=env.map.ranks.len());
        let known = env.map.ranks.get(rank).map_or(0, |slot| slot.epoch);
        let epoch = one_of(&mut env.rng, &[0, known, known, u64::MAX]);
        let mut replies: Vec<_> = self.early.iter().filter(|_| env.rng.random_bool(0.8)).cloned().collect();
        if let Some((request, ..)) = replies.last_mut().filter(|_| env.rng.random_bool(env.mood.garble)) {
            request.caller.uid ^= 1;
        }
        let session = self.token.unwrap_or(SessionToken(0));
        Deposit { rank: rank as RankId, epoch, session, number: self.attempt, replies }
    }

    fn open_query(&mut self, mut query: Query, env: &mut Env) -> ToRank {
        if env.rng.random_bool(env.mood.garble) {
            query = env.inventor.garble(query);
        }
        let (about, file) = match query {
            Query::List { dir, .. } => (Some((Handle { ino: dir, rank: self.rank }, Name::default())), None),
            Query::GetAttr { node: file, .. }
            | Query::GetXattr { node: file, .. }
            | Query::Extents { file, .. } => (None, Some(file)),
            _ => (None, None),
        };
        self.next_query += 1;
        let forbidden = env.judge.forbids_query(&query).then(|| describe_query(&query));
        self.queries.insert(self.next_query, Open { forbidden, about, request: None });
        ToRank::Query { id: self.next_query, caller: env.inventor.caller(file), query, snapshot: None }
    }

    /// No id is used twice, so each reply can be judged.
    fn open_change(&mut self, mut change: Change, env: &mut Env) -> Request {
        if env.rng.random_bool(env.mood.garble) {
            change = env.inventor.garble(change);
        }
        let about = match &change {
            Change::Make { dir, name, .. }
            | Change::Link { dir, name, .. }
            | Change::Unlink { dir, name, .. }
            | Change::Rmdir { dir, name, .. } => Some((*dir, name.clone())),
            _ => None,
        };
        let forbidden = env
            .judge
            .forbids_change(&change)
            .then(|| format!("a change of {:?} and {:?}", change.home(), change.other()));
        let caller = env.inventor.caller(Some(change.other().unwrap_or(change.home()).ino));
        let is_small =
            change.check().and_then(|bytes| Ok(bytes + caller.check()?)).is_ok_and(|bytes| bytes < 1024);
        let request = Request {
            id: self.next_id,
            acked: self.acked(env),
            caller,
            change,
            released: Default::default(),
            kept: Default::default(),
            proviso: <_>::default(),
        };
        self.changes
            .insert(self.next_id, Open { forbidden, about, request: is_small.then(|| request.clone()) });
        self.next_id += 1;
        request
    }

    /// At times only as much as the window forces it to, even if those changes are still running.
    fn acked(&self, env: &Env) -> Acked {
        let forced = (self.next_id + 1).saturating_sub(WINDOW);
        let wanted = self
            .early
            .iter()
            .map(|(request, ..)| request.id)
            .chain(self.changes.keys().next().copied())
            .min();
        let below = if env.mood.acknowledges { wanted.unwrap_or(self.next_id).max(forced) } else { forced };
        Acked { below, except: Vec::new() }
    }

    /// Sends something out of turn, or out of bounds.
    fn offend(&mut self, env: &mut Env) {
        let (number, dir) = (
            env.inventor.number(),
            Handle { ino: Ino(u64::MAX), rank: one_of(&mut env.rng, &[0, 1, RankId::MAX]) },
        );
        let name = Name::new(vec![b'x'; env.mood.bytes]);
        let mut request = self.open_change(Change::Link { file: dir, dir, name }, env);
        let message = match env.rng.random_range(0..6) {
            0 => ToRank::Ready,
            1 => ToRank::Rejoin(env.inventor.resources()),
            2 => ToRank::Revoked { serial: number },
            3 => ToRank::Renew {
                sent: Instant(number),
                acked: Acked { below: number, except: vec![number, 0] },
            },
            4 => ToRank::Change(request),
            _ => {
                (request.id, request.acked.below) = (number | 1 << 63, number | 1 << 63);
                request.change = Change::ReserveBlocks { rank: self.rank, count: u32::MAX };
                self.token = None;
                ToRank::Change(request)
            }
        };
        self.send(message, env);
    }

    fn send(&self, message: impl Into<Message>, env: &mut Env) {
        if let Some(conn) = self.conn {
            env.send(conn, message.into());
        }
    }
}

fn describe_query(query: &Query) -> String {
    match query {
        Query::Rows { .. } | Query::Import(_) => "an administrator's query".to_owned(),
        _ => format!("{:.100}", format!("{query:?}")),
    }
}
