//! A server that does at once whatever its orders say, and has no rank inside.

use std::{ops::Range, time::Duration};

use rankfs_proto::{
    Instant, Level,
    control::{
        BEACON_EVERY, Beacon, Duty, Orders, Phase, Rack, RankCounters, RankStatus, Reach, Release, ServerId,
        Standing,
    },
};

pub struct Puppet {
    pub id: ServerId,
    pub rack: Option<Rack>,
    pub level: Level,
    /// What it says that it has read, while it follows or replays.
    pub replayed: Range<u64>,
    /// How long it says that its replay has taken.
    pub replay_micros: u64,
    pub stood_still: Duration,
    pub stolen_percent: u8,
    pub sessions: u64,
    pub delayed_sessions: u64,
    pub standing: Standing,
    /// It never finishes reading a journal, as a standby or as a holder.
    pub slow: bool,
    /// It finds this in any rank that it takes.
    pub damage: Option<String>,
    /// What it says that its rank waits for.
    pub waiting_for: Vec<String>,
    pub next_beacon: Instant,
    pub orders: Option<Orders>,
    announced: Option<Standing>,
    serial: u64,
}

impl Puppet {
    pub fn new(id: ServerId) -> Puppet {
        let duty = Duty::Standby { following: None, warm: false };
        let standing = Standing {
            duty,
            store: Reach::Steady,
            cannot_reach: None,
            reaches: vec![],
            hears_monitors: false,
            stopping: false,
        };
        let next_beacon = Instant(0);
        Puppet {
            id,
            rack: None,
            level: Level::NEWEST,
            replayed: 0..0,
            replay_micros: 7,
            stood_still: Duration::ZERO,
            stolen_percent: 0,
            sessions: 0,
            delayed_sessions: 0,
            standing,
            slow: false,
            damage: None,
            waiting_for: vec![],
            next_beacon,
            orders: None,
            announced: None,
            serial: 0,
        }
    }

    pub fn hear(&mut self, orders: Orders) {
        self.standing.hears_monitors = true;
        if self.orders.as_ref().is_some_and(|last| last.version > orders.version) {
            return;
        }
        self.standing.duty = match (orders.map.held_by(&self.id), &self.standing.duty) {
            (None, _) => {
                Duty::Standby { following: orders.follow, warm: orders.follow.is_some() && !self.slow }
            }
            (Some(seat), Duty::Released { rank, epoch, .. }) if seat == (*rank, *epoch) => return,
            (Some((rank, epoch)), duty) => match &self.damage {
                Some(damage) => Duty::Released { rank, epoch, why: Release::Damaged(damage.clone()) },
                None if orders.hand_over => Duty::Released { rank, epoch, why: Release::HandedOver },
                None if duty.holds(rank, epoch) => duty.clone(),
                None => Duty::Holding { rank, epoch, active: !self.slow, drained: false },
            },
        };
        self.orders = Some(orders);
    }

    pub fn beacon(&mut self, now: Instant) -> Option<Beacon> {
        if now < self.next_beacon && self.announced.as_ref() == Some(&self.standing) {
            return None;
        }
        (self.next_beacon, self.announced) = (now + BEACON_EVERY, Some(self.standing.clone()));
        self.serial += 1;
        let status = |phase| RankStatus {
            stuck: Vec::new(),
            set_aside: Vec::new(),
            quotas: <_>::default(),
            lack_of_room: None,
            witnesses: Vec::new(),
            busiest: <_>::default(),
            keeper: None,
            hot_subtrees: Vec::new(),
            phase,
            phase_micros: vec![(Phase::Replay, self.replay_micros)],
            waiting_for: self.waiting_for.clone(),
            counters: RankCounters {
                sessions: self.sessions,
                delayed_sessions: self.delayed_sessions,
                ..RankCounters::default()
            },
        };
        let status = match self.standing.duty {
            Duty::Holding { active, .. } => Some(status(if active { Phase::Active } else { Phase::Replay })),
            _ => None,
        };
        let (server, standing) = (self.id.clone(), self.standing.clone());
        let is_active = matches!(standing.duty, Duty::Holding { active: true, .. });
        Some(Beacon {
            server,
            rack: self.rack.clone(),
            replayed: (!is_active).then(|| self.replayed.clone()),
            build: String::new(),
            level: self.level,
            pid: 1,
            serial: self.serial,
            stood_still: self.stood_still,
            stolen_percent: self.stolen_percent,
            orders_version: self.orders.as_ref().map_or(0, |orders| orders.version),
            standing,
            paths: Default::default(),
            status,
            progress: String::new(),
            trouble: None,
            reached: None,
            counts_silence: false,
        })
    }
}
