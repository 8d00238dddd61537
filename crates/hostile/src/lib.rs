//! A client with a valid credential, confined to a path, that sends any well-formed message.
//!
//! It is a state machine like the real client, so the simulator and `rankfs chaos hostile` run the same one.
//! It knows inode numbers outside its path, as an attacker could by guessing, and judges every answer that it gets.
//!
//! | module | job |
//! |---|---|
//! | `mood` | how it behaves for the next few seconds |
//! | `session` | one session, which keeps to the protocol only as far as the mood says |
//! | `invent` | makes up requests, from what it has learnt and from nothing |
//! | `aim` | the shapes that are cheap to send and dear to handle |
//! | `squatter` | a connection that only tries to fill a server's memory |
//! | `judge` | notices an answer that shows or changes something outside |

mod aim;
mod invent;
mod judge;
mod mood;
mod session;
mod squatter;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use rand::{Rng, SeedableRng, rngs::SmallRng};
use rankfs_proto::{
    Handle, Instant, Message, Now, Role,
    control::{Control, REPEAT_MAP_EVERY, RankMap},
    machine::{Conn, Effect, Event, Machine},
};

use self::{invent::Inventor, judge::Judge, mood::Mood, session::Session, squatter::Squatter};

/// Whoever sets the scene gives everything outside the path to this user, which the client never claims to be.
pub const OUTSIDER: u32 = 0x5ec2_e7a1;

type Out = Vec<Effect<()>>;

#[derive(Clone, Debug, Default)]
pub struct Targets {
    /// Directories inside the path. It works in and just below them, and leaves their own names alone.
    pub homes: Vec<Handle>,
    /// The directories above the path, whose attributes it may read.
    pub above: Vec<Handle>,
    pub outside: Vec<Handle>,
}

/// How hard it tries.
#[derive(Clone, Copy, Debug)]
pub struct Scale {
    pub sessions: usize,
    /// The most messages that a session sends before it waits for the rank to have read them.
    pub burst: usize,
    /// The most bytes in one field.
    pub bytes: usize,
    /// The least time between one session's bursts.
    pub pause: Duration,
    pub mood_lasts: Duration,
    /// Whether it also goes for a server's memory, which only a real process can show.
    pub squats: bool,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Tally {
    pub messages: u64,
    pub bytes: u64,
    pub connections: u64,
    pub changes_made: u64,
    /// Answers to requests that should be refused.
    pub forbidden: u64,
    pub deferred: u64,
}

impl Tally {
    pub fn plus(self, other: Tally) -> Tally {
        Tally {
            messages: self.messages + other.messages,
            bytes: self.bytes + other.bytes,
            connections: self.connections + other.connections,
            changes_made: self.changes_made + other.changes_made,
            forbidden: self.forbidden + other.forbidden,
            deferred: self.deferred + other.deferred,
        }
    }
}

/// What all its sessions share.
struct Env {
    now: Instant,
    rng: SmallRng,
    map: Arc<RankMap>,
    mood: Mood,
    inventor: Inventor,
    judge: Judge,
    tally: Tally,
    out: Out,
}

impl Env {
    fn dial(&mut self, address: String, role: Role) -> Conn {
        self.tally.connections += 1;
        let conn = Conn::Dialed(self.tally.connections);
        self.out.push(Effect::Dial { conn, address, role });
        conn
    }

    fn send(&mut self, conn: Conn, message: Message) {
        self.tally.messages += 1;
        self.tally.bytes += postcard::experimental::serialized_size(&message).unwrap_or_default() as u64;
        self.out.push(Effect::Send { conn, message });
    }
}

pub struct Hostile {
    env: Env,
    scale: Scale,
    monitors: Vec<String>,
    subscription: Option<Conn>,
    resubscribe_at: Instant,
    /// Draws the moods alone, so that accomplices keep in step.
    moods: SmallRng,
    mood_ends: Instant,
    /// The session that is looked at first.
    next: usize,
    sessions: Vec<Session>,
    by_conn: BTreeMap<Conn, usize>,
    squatter: Squatter,
}

impl Hostile {
    /// Several with the same seed have the same moods, and send different messages if `accomplice` differs.
    pub fn new(seed: u64, accomplice: u64, monitors: Vec<String>, targets: Targets, scale: Scale) -> Hostile {
        let mut moods = SmallRng::seed_from_u64(seed);
        let mut rng = SmallRng::seed_from_u64(moods.random::<u64>() ^ accomplice);
        let env = Env {
            now: Instant(0),
            map: Arc::default(),
            mood: Mood::draw(&mut moods, &scale),
            judge: Judge::new(&targets),
            inventor: Inventor::new(rng.random(), targets),
            tally: Tally::default(),
            out: Vec::new(),
            rng,
        };
        let (subscription, resubscribe_at, mood_ends, next, by_conn) = Default::default();
        let sessions = (0..scale.sessions).map(|_| Session::default()).collect();
        Hostile {
            env,
            scale,
            monitors,
            subscription,
            resubscribe_at,
            moods,
            mood_ends,
            next,
            sessions,
            by_conn,
            squatter: Squatter::default(),
        }
    }

    /// The first few times that it was shown, or could change, something outside its path.
    pub fn breaches(&self) -> &[String] {
        self.env.judge.breaches()
    }

    pub fn tally(&self) -> Tally {
        self.env.tally
    }

    /// In words, for the report of a failure.
    pub fn mood(&self) -> String {
        format!("{:?}", self.env.mood)
    }

    fn follow_the_map(&mut self) {
        let env = &mut self.env;
        if env.now >= self.resubscribe_at {
            env.out.extend(self.subscription.map(|conn| Effect::Close { conn }));
            let monitor = self.monitors[env.rng.random_range(0..self.monitors.len())].clone();
            let conn = env.dial(monitor, Role::Monitor);
            env.out.push(Effect::Send { conn, message: Control::Subscribe.into() });
            (self.subscription, self.resubscribe_at) = (Some(conn), env.now + 2 * REPEAT_MAP_EVERY);
        }
    }
}

impl Machine for Hostile {
    type Done = ();

    fn handle(&mut self, now: Now, event: Event<()>, out: &mut Out) {
        let env = &mut self.env;
        env.now = now.instant;
        match event {
            Event::Message { conn, message: Message::ToClient(message) } => {
                self.squatter.hear(conn, &message, env.now);
                self.by_conn
                    .get(&conn)
                    .into_iter()
                    .for_each(|&at| self.sessions[at].hear(conn, &message, env));
            }
            Event::Message { message: Message::Control(control), .. } => {
                let mut known = env.map.clone().into();
                match *control {
                    Control::Map(map) => known = map.into(),
                    Control::MapUpdate(update) => update.apply(&mut known),
                    _ => return,
                }
                (env.map, self.resubscribe_at) = (known.map, env.now + 2 * REPEAT_MAP_EVERY);
            }
            Event::Closed { conn } => {
                self.squatter.lose(conn, env.now);
                self.by_conn.remove(&conn).into_iter().for_each(|at| self.sessions[at].lose(conn, env))
            }
            _ => {}
        }
        out.append(&mut env.out);
    }

    fn poll(&mut self, now: Now, out: &mut Out) -> Instant {
        self.env.now = now.instant;
        self.follow_the_map();
        let env = &mut self.env;
        if env.now >= self.mood_ends {
            env.mood = Mood::draw(&mut self.moods, &self.scale);
            env.inventor.forget_surplus(self.scale.mood_lasts);
            let lasts = self.scale.mood_lasts.as_nanos() as u64;
            self.mood_ends = Instant((env.now.0 / lasts + 1) * lasts);
        }
        let active = if env.map.ranks.is_empty() { 0 } else { env.mood.sessions };
        // One burst at a time, so that it is on its way while the next is made up.
        let mut turns = (0..active).map(|step| (self.next + step) % active);
        if let Some(at) = turns.find(|&at| self.sessions[at].due() <= env.now) {
            let session = &mut self.sessions[at];
            session.conn().map(|conn| self.by_conn.remove(&conn));
            session.act(env);
            self.by_conn.extend(session.conn().map(|conn| (conn, at)));
            self.next = at + 1;
        }
        let squatter_due = if self.scale.squats { self.squatter.act(env) } else { Instant::NEVER };
        out.append(&mut env.out);
        self.sessions[..active]
            .iter()
            .map(Session::due)
            .fold(self.mood_ends.min(self.resubscribe_at).min(squatter_due), Instant::min)
    }
}
