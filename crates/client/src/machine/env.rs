//! What every part of the machine needs: the time, randomness, and somewhere to put what it does.

use std::{cell::Cell, collections::VecDeque, time::Duration};

use rand::{Rng, SeedableRng, rngs::StdRng};
use rankfs_proto::{
    Instant, Message, RankId, Role,
    machine::{Conn, Effect},
};

use super::{
    Config, Notice, Out, Stats, Ticket, Value, kept_locks::KeptLocks, pages::PageLeases, programs::Programs,
    spares::Spares, waits::Waits,
};
use crate::Result;

/// Far less than a rank gives any client to answer a revoke.
const LONGEST_DELAY: Duration = Duration::from_millis(20);

/// Who is at the far end of a connection. It is kept in the low bits of the connection's number.
#[derive(Clone, Copy)]
pub(super) enum Peer {
    Monitor,
    /// A server that is asked in a monitor's place, or appealed to. Its connection is known as a monitor's.
    Relay,
    Rank(RankId),
}

impl Peer {
    const BITS: u32 = RankId::BITS + 1;
    const MONITOR: u64 = 1 << RankId::BITS;

    pub fn of(conn: Conn) -> Peer {
        match conn {
            Conn::Dialed(number) if number & Peer::MONITOR == 0 => Peer::Rank(number as RankId),
            _ => Peer::Monitor,
        }
    }
}

pub(super) struct Env {
    pub config: Config,
    /// The same in all of this client's sessions.
    pub secret: u64,
    pub seen: super::seen::Seen,
    pub sync_habit: super::sync_habit::SyncHabit,
    pub now: Instant,
    /// When timers next fire.
    pub wake: Instant,
    pub rng: StdRng,
    pub out: Out,
    pub notices: VecDeque<Notice>,
    pub stats: Stats,
    pub waits: Waits,
    pub programs: Programs,
    pub pages: PageLeases,
    /// If the client has locks: no change that is sent now may be made after this.
    pub locks_safe_until: Option<Instant>,
    pub spares: Spares,
    pub job_names: super::meter::JobNames,
    pub has_heard_of_limits: bool,
    pub kept: KeptLocks,
    /// By now every deadline that any change has been given has passed.
    pub last_chance: Cell<Instant>,
    pub serial: u64,
    /// Messages that wait for company, and when they go without.
    pub delayed: Vec<(Conn, Message)>,
    pub delayed_until: Instant,
}

impl Env {
    pub fn new(config: Config) -> Env {
        let mut rng = StdRng::seed_from_u64(config.seed);
        Env {
            config,
            secret: rng.random(),
            seen: <_>::default(),
            sync_habit: <_>::default(),
            now: Instant(0),
            wake: Instant(0),
            rng,
            out: Vec::new(),
            notices: VecDeque::new(),
            stats: Stats::default(),
            waits: Waits::default(),
            programs: Programs::default(),
            pages: PageLeases::default(),
            locks_safe_until: None,
            spares: Spares::default(),
            job_names: <_>::default(),
            has_heard_of_limits: false,
            kept: KeptLocks::default(),
            last_chance: Cell::new(Instant(0)),
            serial: 0,
            delayed: Vec::new(),
            delayed_until: Instant::NEVER,
        }
    }

    pub fn next_serial(&mut self) -> u64 {
        self.serial += 1;
        self.serial
    }

    /// For a request that the machine makes by itself.
    pub fn own_ticket(&mut self) -> Ticket {
        OWN_TICKETS.start + self.next_serial()
    }

    pub fn wake_by(&mut self, time: Instant) {
        self.wake = self.wake.min(time);
    }

    /// Whether `time` has come. If not, timers will fire by then.
    pub fn is_due(&mut self, time: Instant) -> bool {
        if time > self.now {
            self.wake_by(time);
        }
        time <= self.now
    }

    /// Between half of `most` and all of it, so that thousands of clients do not act in step.
    pub fn jitter(&mut self, most: Duration) -> Duration {
        self.rng.random_range(most / 2..=most)
    }

    pub fn dial(&mut self, peer: Peer, address: String) -> Conn {
        let (tag, role) = match peer {
            Peer::Monitor => (Peer::MONITOR, Role::Monitor),
            Peer::Relay => (Peer::MONITOR, Role::Server),
            Peer::Rank(rank) => (rank.into(), Role::Server),
        };
        let conn = Conn::Dialed(self.next_serial() << Peer::BITS | tag);
        self.out.push(Effect::Dial { conn, address, role });
        conn
    }

    pub fn send(&mut self, conn: Conn, message: impl Into<Message>) {
        self.send_delayed();
        self.out.push(Effect::Send { conn, message: message.into() });
    }

    /// For a message that nobody waits for. It shares a packet with the next one, and nothing overtakes it. So its receiver
    /// cannot tell this from a slow network.
    pub fn send_soon(&mut self, conn: Conn, message: impl Into<Message>) {
        self.delayed.push((conn, message.into()));
        self.delayed_until = self.delayed_until.min(self.now + LONGEST_DELAY);
        self.wake_by(self.delayed_until);
    }

    pub fn send_overdue(&mut self) {
        if self.is_due(self.delayed_until) {
            self.send_delayed();
        }
    }

    fn send_delayed(&mut self) {
        self.out.extend(self.delayed.drain(..).map(|(conn, message)| Effect::Send { conn, message }));
        self.delayed_until = Instant::NEVER;
    }

    pub fn close(&mut self, conn: Conn) {
        self.send_delayed();
        self.out.push(Effect::Close { conn });
    }

    pub fn finish(&mut self, ticket: Ticket, result: Result<Value>) {
        self.waits.end(ticket, self.now);
        if let Some(result) = self.programs.on_finish(ticket, result)
            && !self.kept.on_finish(ticket, &result, self.now)
        {
            self.notices.push_back(Notice::Done { ticket, result });
        }
    }
}

/// Above those of the machine's callers, and below those of the [contents](crate::contents::FIRST_TICKET).
pub(super) const OWN_TICKETS: std::ops::Range<Ticket> = 1 << 62..crate::contents::FIRST_TICKET;

/// `first`, doubled for each failure, up to `most`.
pub(super) fn backoff(first: Duration, failures: u32, most: Duration) -> Duration {
    most.min(first * (1 << failures.min(16)))
}
