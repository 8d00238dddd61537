//! One holder's tenure of one rank.

mod links;
mod status;

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use rankfs_database::{Database, Done, Halt, Seq};
use rankfs_proto::{
    Core, Counts, Epoch, Handle, Ino, Instant, Kind, Now, RankId,
    control::{Phase, RankCounters, RankMap},
    machine::{Conn, Effect, Event, Machine},
    probe::Breach,
    token::ClusterKey,
};
use rankfs_store::SharedStore;
use rustc_hash::FxHashMap;

pub(crate) use self::links::Link;
use crate::{
    chores::{Chores, Collected},
    coherence::{Capabilities, Habits, Inherited, Undurable, Vacating, Writers},
    lease::Lease,
    ledger::{Edit, Ledger},
    outbox::Outbox,
    quarantine::{Incidents, Quarantine},
    queries::ReadyPages,
    rows::{self, Directory, Inode, Key, Place, SessionNo, StoredCounts},
    sessions::{Accounts, Session},
    takeover::Takeover,
    tasks::{Budget, Limits, Tasks, Wait},
    txn::{Locks, Peers, Transactions},
};

const TICK: Duration = Duration::from_millis(100);
const TICKS_PER_UPKEEP: u64 = 5;
/// A gap between ticks that only a stopped process explains.
const PAUSE: Duration = Duration::from_secs(2);

pub struct Setup {
    pub rank: RankId,
    pub epoch: Epoch,
    /// Sealed and replayed.
    pub database: Database<Ledger>,
    pub data: SharedStore,
    pub map: Arc<RankMap>,
    pub key: ClusterKey,
    pub limits: Limits,
    pub quarantine: Quarantine,
    pub replay_took: Duration,
    /// The rank numbers the connections that it dials from here up.
    pub first_dial: u64,
}

pub enum RankDone {
    Database(Done<Ledger>),
    Blocks(Collected),
    Incidents(Incidents),
}

pub struct Rank {
    pub(crate) id: RankId,
    pub(crate) epoch: Epoch,
    pub(crate) now: Now,
    pub(crate) map: Arc<RankMap>,
    pub(crate) key: ClusterKey,
    pub(crate) db: Database<Ledger>,
    pub(crate) takeover: Takeover,
    pub(crate) counters: RankCounters,

    pub(crate) links: FxHashMap<Conn, Link>,
    pub(crate) sessions: FxHashMap<SessionNo, Session>,
    pub(crate) accounts: Accounts,
    /// When a client was last heard that may have been kept waiting.
    pub(crate) last_straggler: Instant,
    pub(crate) hears_monitors: bool,
    pub(crate) tasks: Tasks,
    pub(crate) budget: Budget,
    pub(crate) quarantine: Quarantine,
    pub(crate) ready_pages: ReadyPages,
    pub(crate) chores: Chores,
    pub(crate) outbox: Outbox,
    pub(crate) lease: Lease,
    pub(crate) out: Vec<Effect<RankDone>>,

    pub(crate) undurable: Undurable,
    pub(crate) inherited: Inherited,
    pub(crate) capabilities: Capabilities,
    pub(crate) vacating: Vacating,
    pub(crate) writers: Writers,
    pub(crate) habits: Habits,
    pub(crate) revokes_queued: BTreeSet<SessionNo>,
    pub(crate) revokes_unanswered: BTreeSet<SessionNo>,

    pub(crate) peers: Peers,
    pub(crate) txns: Transactions,
    pub(crate) locks: Locks,

    map_changed: bool,
    durable: Seq,
    next_tick: Instant,
    ticks: u64,
    handover: Handover,
}

#[derive(PartialEq, Eq)]
enum Handover {
    No,
    Wanted,
    Begun,
}

impl Rank {
    pub fn new(now: Now, setup: Setup) -> Rank {
        let Setup { rank, epoch, database, data, map, key, limits, quarantine, replay_took, first_dial } =
            setup;
        let inherited = || database.ledger().sessions.keys().copied();
        let mut capabilities = Capabilities::new(key.hash_seed());
        let mut accounts = Accounts::new(limits.memory);
        let sessions = database.ledger().sessions.iter().map(|(&no, record)| {
            (
                no,
                Session::inherit(
                    capabilities.open_cache(no),
                    accounts.open(&record.credential),
                    now.instant,
                    record,
                ),
            )
        });
        let mut rank = Rank {
            id: rank,
            epoch,
            now,
            map,
            key,
            takeover: Takeover::new(now.instant, replay_took, database.sealed_at(), inherited()),
            counters: RankCounters::default(),
            links: FxHashMap::default(),
            sessions: sessions.collect(),
            accounts,
            last_straggler: now.instant,
            hears_monitors: true,
            tasks: Tasks::default(),
            budget: Budget::new(limits),
            quarantine,
            ready_pages: ReadyPages::default(),
            chores: Chores::new(now.instant, epoch, data, database.ledger()),
            outbox: Outbox::default(),
            lease: Lease::default(),
            out: Vec::new(),
            undurable: Undurable::default(),
            inherited: Inherited::new(inherited()),
            capabilities,
            vacating: Vacating::default(),
            writers: Writers::default(),
            habits: Habits::default(),
            revokes_queued: BTreeSet::new(),
            revokes_unanswered: BTreeSet::new(),
            peers: Peers::new(first_dial),
            txns: Transactions::default(),
            locks: Locks::default(),
            map_changed: true,
            durable: database.durable(),
            next_tick: now.instant + TICK,
            ticks: 0,
            handover: Handover::No,
            db: database,
        };
        if rank.id == 0 && rank.db.ledger().inodes == 0 {
            rank.make_root();
        }
        rank.measure_accounts();
        rank.start_resolve();
        rank
    }

    /// Like `/tmp`, so that whoever started the cluster can use it at once.
    fn make_root(&mut self) {
        let time = self.now.wall;
        let core = Core::new(Kind::Directory, 0o1777);
        let inode = Inode::new(core, Handle::ROOT, Some(Directory::default()));
        let counts =
            StoredCounts::from(Counts { links: 2, entries: 0, atime: time, mtime: time, ctime: time });
        let rows = [
            (Key::Inode(Ino::ROOT), rows::encode(&Place::Here(inode))),
            (Key::Counts(Ino::ROOT), rows::encode(&counts)),
        ];
        self.db.commit(rows.map(|(key, value)| (key.encode(), Some(value))), [Edit::Inodes { added: 1 }]);
    }

    pub fn set_map(&mut self, map: Arc<RankMap>) {
        self.map_changed |= map.version != self.map.version;
        self.map = map;
    }

    /// Stops serving and journals that it has, so that the successor need not outwait the lease.
    pub fn hand_over(&mut self) {
        if self.handover == Handover::No {
            self.handover = Handover::Wanted;
        }
    }

    pub fn halted(&self) -> Option<&Halt> {
        self.db.halted()
    }

    pub fn close_all(self, out: &mut Vec<Effect<RankDone>>) {
        out.extend(self.out.into_iter().filter(|effect| !matches!(effect, Effect::Run(_))));
        out.extend(self.links.into_keys().map(|conn| Effect::Close { conn }));
    }

    /// Whether requests may be worked on. Their answers may still have to wait for the lease.
    pub(crate) fn is_serving(&self) -> bool {
        self.takeover.phase >= Phase::ClientReplay && self.lease.allows_work(self.now.instant)
    }

    fn has_stopped(&self) -> bool {
        self.handover == Handover::Begun || self.halted().is_some()
    }

    fn notice_database(&mut self) {
        self.notice_lease();
        if self.durable < self.db.durable() {
            self.durable = self.db.durable();
            self.undurable.advance(self.durable);
            self.accounts.advance(self.durable);
            self.release_durable();
        }
        self.db.take_warmed().into_iter().for_each(|block| self.tasks.wake(Wait::Block(block)));
        if !self.db.throttled() {
            self.tasks.wake(Wait::Throttle);
        }
    }

    fn tick(&mut self) {
        let late = self.now.instant - self.next_tick;
        if late > PAUSE {
            self.excuse_silence(late);
        } else {
            self.excuse_isolation(late + TICK);
        }
        self.next_tick = self.now.instant + TICK;
        self.ticks += 1;
        self.lapse_revokes();
        self.drop_orphans();
        self.give_up_slow_prepares();
        self.check_peers();
        self.capabilities.sweep(self.now.instant);
        self.vacating.sweep(self.now.instant);
        self.locks.sweep(self.now.instant);
        self.txns.priorities.sweep(self.now.instant, self.db.durable());
        if self.ticks.is_multiple_of(TICKS_PER_UPKEEP) {
            self.remind(None);
            self.judge_silence();
            self.measure_accounts();
            self.drop_idle_write_grants();
        }
    }

    /// Returns when there is more to do.
    fn work(&mut self) -> Instant {
        self.budget.begin_turn();
        if std::mem::take(&mut self.map_changed) {
            self.follow_map();
            self.expel_where(|map, _, record| map.revoked.contains(&record.credential));
        }
        if self.next_tick <= self.now.instant {
            self.tick();
        }
        self.out.extend(
            self.quarantine.poll(self.now.instant).map(|job| Effect::Run(job.map(RankDone::Incidents))),
        );
        self.tasks.ring_alarms(self.now.instant);
        self.notice_database();
        self.advance_takeover();
        self.run_tasks();
        self.flush_all_revokes();
        let phase_ends = self.advance_takeover();
        let active = self.takeover.phase == Phase::Active;
        let chores_due = if active && self.is_serving() && self.quarantine.is_ready(self.now.instant) {
            self.look_for_chores()
        } else {
            Instant::NEVER
        };
        if active && self.handover == Handover::Wanted {
            self.handover = Handover::Begun;
            self.db.hand_over();
        }
        if self.tasks.has_work(self.is_serving()) && !Breach::StallWithPeer.planted() {
            return self.now.instant;
        }
        self.next_tick.min(phase_ends).min(chores_due).min(self.tasks.next_alarm())
    }
}

impl Machine for Rank {
    type Done = RankDone;

    fn handle(&mut self, now: Now, event: Event<RankDone>, out: &mut Vec<Effect<RankDone>>) {
        self.now = now;
        match event {
            Event::Accepted { conn, peer } => _ = self.links.insert(conn, Link::New(peer)),
            Event::Done(RankDone::Database(done)) => self.db.finish(now.instant, done),
            _ if self.has_stopped() => {}
            Event::Done(RankDone::Blocks(collected)) => {
                self.chores.collected(now.instant, &mut self.db, collected)
            }
            Event::Done(RankDone::Incidents(incidents)) => {
                self.quarantine.learn(now.instant, incidents);
                self.tasks.wake(Wait::Quarantine);
            }
            Event::Message { conn, message } => {
                self.message(conn, message).unwrap_or_else(|why| self.reject(conn, why))
            }
            Event::Closed { conn } => self.closed(conn),
        }
        out.append(&mut self.out);
    }

    fn poll(&mut self, now: Now, out: &mut Vec<Effect<RankDone>>) -> Instant {
        self.now = now;
        let due = if self.has_stopped() { Instant::NEVER } else { self.work() };
        let mut jobs = Vec::new();
        let database_due = self.db.poll(now.instant, &mut jobs);
        out.append(&mut self.out);
        out.extend(jobs.into_iter().map(|job| Effect::Run(job.map(RankDone::Database))));
        due.min(database_due)
    }
}
