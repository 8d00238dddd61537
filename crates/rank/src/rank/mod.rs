//! One holder's tenure of one rank. It owns the parts, and routes events between them.

mod atimes;
mod carrying;
mod changes;
mod commit;
mod evictions;
mod file_locks;
mod manage;
mod messages;
mod outcomes;
mod overtaken;
mod prefetch;
mod programs;
mod queries;
mod quotas;
mod rate_limits;
mod status;
mod tasks;
mod upkeep;
mod waits;

use std::{sync::Arc, time::Duration};

use rankfs_database::{ContentsRoom, Database, Halt, Seq};
use rankfs_namespace::{
    Budget, WorkLimits,
    queries::ReadyPages,
    rows::{self, Directory, Inode, Key, Place, StoredCounts},
};
use rankfs_proto::{
    Core, Counts, Epoch, Handle, Ino, Instant, Kind, Message, Now, RankId,
    access::Node,
    control::{Phase, RankCounters, RankMap},
    hash::{HashMap, HashSet},
    machine::{Conn, Effect, Event, Machine},
    probe::Breach,
    session::ToClient,
    time::EVICT_REGARDLESS_AFTER,
    token::ClusterKey,
};
use rankfs_store::SharedStore;
use rankfs_witness::{Cover, Streams};

use crate::{
    accounts::{Accounts, MemoryLimits},
    background::Background,
    callers::Callers,
    coherence::Coherence,
    context::Context,
    deposits::Deposits,
    ledger::{Edit, Ledger},
    loads::Loads,
    lock_holders::LockHolders,
    lock_waiters::LockWaiters,
    outbox::{Held, Link, Outbox, RankDone},
    programs::Programs,
    quarantine::Quarantine,
    quotas::{Leader, Member, Meter},
    sessions::Sessions,
    snapshots::Snapshots,
    takeover::Takeover,
    tasks::{Tasks, Wait},
    txn::Transactions,
};

const TICK: Duration = Duration::from_millis(100);
const TICKS_PER_UPKEEP: u64 = 5;
/// A gap between ticks that only a stopped process explains.
const PAUSE: Duration = Duration::from_secs(2);

/// None is part of a stored format, but a cluster's servers should agree on them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Limits {
    pub work: WorkLimits,
    pub memory: MemoryLimits,
    /// How long a client that nobody waits for may be silent. It counts only from `EVICT_AFTER` up.
    pub silence: Duration,
    /// With twice this many sessions, a rank lets them rest, and purges less often and with outlines.
    pub crowd: usize,
}

impl Default for Limits {
    fn default() -> Limits {
        Limits { work: <_>::default(), memory: <_>::default(), silence: EVICT_REGARDLESS_AFTER, crowd: 1000 }
    }
}

impl Limits {
    pub fn tiny() -> Limits {
        Limits { work: WorkLimits::tiny(), ..Limits::default() }
    }
}

pub struct Setup {
    pub rank: RankId,
    pub epoch: Epoch,
    /// Sealed and replayed, and with the last holder's tail adopted or abandoned.
    pub database: Database<Ledger>,
    pub data: SharedStore,
    pub map: Arc<RankMap>,
    pub key: ClusterKey,
    pub limits: Limits,
    pub quarantine: Quarantine,
    pub deposits: Deposits,
    pub replay_took: Duration,
    /// The rank numbers the connections that it dials from here up.
    pub first_dial: u64,
    pub witnesses: Streams,
}

pub struct Rank {
    cx: Context,
    coherence: Coherence,
    txns: Transactions,
    snapshots: Snapshots,
    sessions: Sessions,
    takeover: Takeover,
    background: Background,
    ready_pages: Arc<ReadyPages>,
    overtaken: overtaken::Overtaken,
    callers: Callers,
    lock_holders: LockHolders,
    lock_waiters: LockWaiters,
    programs: Programs,
    quotas: Member,
    /// Only rank 0 has one.
    quota_leader: Option<Leader>,
    loads: Loads,
    upkeep: upkeep::Upkeep,

    may_be_out_of_reach: bool,
    map_changed: bool,
    /// What its clients have been told.
    is_store_full: bool,
    /// How many notes of reads it has taken since the store last had room for them.
    notes_without_room: usize,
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
        let Setup {
            rank,
            epoch,
            mut database,
            data,
            map,
            key,
            limits,
            quarantine,
            deposits,
            replay_took,
            first_dial,
            witnesses,
        } = setup;
        database.start_copying();
        let mut cx = Context {
            id: rank,
            epoch,
            now,
            map,
            key,
            meter: Meter::new(now.instant, database.submitted()),
            db: database,
            tasks: Tasks::default(),
            outbox: Outbox::new(witnesses),
            budget: Budget::new(limits.work),
            accounts: Accounts::new(limits.memory),
            quarantine,
            deposits,
            counters: RankCounters::default(),
            is_paused: false,
            pauses: 0,
            catalog_change: (0, 0),
        };
        let mut coherence = Coherence::new(&cx);
        let sessions = Sessions::inherit(&mut cx, &mut coherence, limits.silence, limits.crowd);
        let mut rank = Rank {
            takeover: Takeover::new(
                now.instant,
                replay_took,
                cx.db.sealed_at().and(cx.db.quiet_since()),
                sessions.numbers(),
            ),
            background: Background::new(now.instant, cx.id, epoch, data, cx.db.ledger()),
            txns: Transactions::new(first_dial),
            snapshots: Snapshots::default(),
            lock_holders: LockHolders::default(),
            programs: Programs::default(),
            quotas: Member::new(now.instant, epoch, cx.db.ledger()),
            quota_leader: (cx.id == 0).then(|| Leader::new(now.instant, epoch, &cx.db)),
            loads: Loads::new(now.instant),
            lock_waiters: LockWaiters::default(),
            ready_pages: coherence.ready_pages(),
            may_be_out_of_reach: false,
            overtaken: <_>::default(),
            callers: Callers::default(),
            upkeep: <_>::default(),
            map_changed: true,
            is_store_full: false,
            notes_without_room: 0,
            durable: cx.db.durable(),
            next_tick: now.instant + TICK,
            ticks: 0,
            handover: Handover::No,
            cx,
            coherence,
            sessions,
        };
        if rank.cx.id == 0 && rank.cx.db.ledger().inodes == 0 {
            rank.make_root();
        }
        rank.sessions.measure_accounts(&rank.cx, &rank.coherence, &Vec::from_iter(rank.sessions.numbers()));
        rank.txns.resolve(&mut rank.cx);
        rank.loads.review(now.instant, &rank.rate_limits());
        rank
    }

    /// Like `/tmp`, so that whoever started the cluster can use it at once.
    fn make_root(&mut self) {
        let time = self.cx.now.wall;
        let core = Core::new(Kind::Directory, 0o1777);
        let inode = Inode::new(core, Handle::ROOT, Some(Directory::default()));
        let counts =
            StoredCounts::from(Counts { links: 2, entries: 0, atime: time, mtime: time, ctime: time });
        let rows = [
            (Key::Inode(Ino::ROOT), rows::encode(&Place::Here(inode))),
            (Key::Counts(Ino::ROOT), rows::encode(&counts)),
        ];
        self.cx.db.commit(rows.map(|(key, value)| (key.encode(), Some(value))), [Edit::Inodes { added: 1 }]);
    }

    pub fn set_map(&mut self, map: Arc<RankMap>) {
        self.map_changed |= map.version != self.cx.map.version || map.revoked != self.cx.map.revoked;
        self.cx.map = map;
    }

    /// It does not hear most monitors. Those may be telling its clients that it evicts nobody.
    pub fn set_may_be_out_of_reach(&mut self, may: bool) {
        self.may_be_out_of_reach = may;
    }

    /// Its machine is having to send many packets again, or cannot tell.
    pub fn note_losses(&mut self, now: Instant) {
        self.sessions.delayed.note_losses(now);
    }

    pub fn note_disputed_time(&mut self, is_disputed: bool) {
        self.background.expiry.is_time_disputed = is_disputed;
    }

    /// How many of those that it inherited are not back yet.
    pub fn absent_sessions(&self) -> usize {
        self.coherence.absent().sessions().len()
    }

    pub fn counts_silence(&self) -> bool {
        self.sessions.has_lately_counted_silence(self.cx.now.instant)
    }

    pub fn nodes_heard_lately(&self) -> &HashSet<Node> {
        &self.upkeep.contacts.nodes
    }

    pub fn offer_witnesses(&mut self, addresses: &[String]) {
        self.cx.outbox.offer_witnesses(addresses);
    }

    /// Stops serving and journals that it has, so that the successor need not outwait the lease.
    pub fn hand_over(&mut self) {
        if self.handover == Handover::No {
            self.handover = Handover::Wanted;
        }
    }

    pub fn reached(&self) -> rankfs_proto::control::Reached {
        self.cx.db.reached()
    }

    pub fn halted(&self) -> Option<&Halt> {
        self.cx.db.halted()
    }

    pub fn close_all(self, out: &mut Vec<Effect<RankDone>>) {
        self.cx.outbox.close_all(out);
    }

    /// Whether requests may be worked on. Their answers may still have to wait for the lease.
    fn is_serving(&self) -> bool {
        self.takeover.phase() >= Phase::ClientReplay
            && self.cx.outbox.has_room()
            && self.cx.quarantine.is_ready(self.cx.now.instant)
    }

    fn has_stopped(&self) -> bool {
        self.handover == Handover::Begun || self.halted().is_some()
    }

    fn notice_database(&mut self) {
        self.cx.outbox.advance(&self.cx.db);
        if self.durable < self.cx.db.durable() {
            self.durable = self.cx.db.durable();
            self.coherence.became_durable(self.durable);
            self.cx.accounts.advance(self.durable);
            self.release_durable();
        }
        self.cx.db.take_warmed().into_iter().for_each(|block| self.cx.tasks.wake(Wait::Block(block)));
        if !self.cx.db.throttled() {
            self.cx.tasks.wake(Wait::Throttle);
        }
        if self.cx.db.room_for_contents(true) != ContentsRoom::Soon {
            self.cx.tasks.wake(Wait::RoomForContents);
        }
    }

    fn release_durable(&mut self) {
        // One `Safe` stands for all the earlier ones on its connection.
        let mut safe = HashMap::default();
        for (made, released) in self.cx.outbox.release(self.durable) {
            match released {
                Held::Send(conn, message) => {
                    if let Some(through) = safe.remove(&conn) {
                        self.cx.send_without_lease(conn, ToClient::Safe { through });
                    }
                    self.cx.outbox.send_as_of(Some(made), conn, message);
                }
                Held::Safe(conn, through) => _ = safe.insert(conn, through),
                Held::Welcome(session, conn) => self.welcome(session, conn, made),
                Held::Behind(session) => self.coherence.lapse_revokes_of(&mut self.cx, session),
                Held::Background(task) => self.background.step_ended(&mut self.cx, *task),
                Held::Decided(txn) => self.txns.announce_commit(&mut self.cx, txn),
            }
        }
        for (conn, through) in safe {
            self.cx.send_without_lease(conn, ToClient::Safe { through });
        }
    }

    fn tick(&mut self) {
        let late = self.cx.now.instant - self.next_tick;
        if late > PAUSE {
            self.sessions.excuse_silence(&mut self.cx, late);
        } else {
            self.sessions.excuse_isolation(&mut self.cx, late + TICK, self.may_be_out_of_reach);
        }
        self.next_tick = self.cx.now.instant + TICK;
        let served = self.cx.counters.queries_total + self.cx.counters.changes_total;
        self.sessions.delayed.note_served(self.cx.now.instant, served);
        self.ticks += 1;
        self.review_waits(TICK + late.min(PAUSE));
        self.coherence.lapse_revokes(&mut self.cx);
        self.coherence.hellos.excuse(self.cx.now.instant, late);
        self.coherence.lapse_recalls(&mut self.cx, late > TICK, |no, now| {
            self.sessions.contact(no, now).map(|(_, silence)| silence)
        });
        self.cx.tasks.drop_orphans(|goal| self.sessions.is_awaited(goal));
        self.callers.sweep(&mut self.cx, |no, id| self.sessions.is_running(no, id));
        self.txns.tick(&mut self.cx);
        self.tick_carrying();
        self.tick_quotas();
        self.coherence.sweep(self.cx.now.instant);
        self.coherence.tend_readers(&mut self.cx, self.txns.locks(), TICK);
        self.lock_holders.sweep(self.cx.now.instant);
        self.lock_waiters.sweep(self.cx.now.instant, late);
        if self.ticks.is_multiple_of(TICKS_PER_UPKEEP) {
            self.txns.remind(&mut self.cx, None);
            self.txns.drop_idle_intents(&mut self.cx);
            self.coherence.fit_leases_to_the_store(&mut self.cx);
            self.coherence.age_intents(self.cx.now.instant);
            self.begin_round();
            self.programs.sweep(&self.cx);
            self.review_loads();
        }
    }

    fn set_clock(&mut self, now: Now) {
        self.cx.now = now;
        self.sessions.delayed.note_lateness(now.instant, now.instant - self.next_tick);
    }

    /// Returns when there is more to do.
    fn work(&mut self) -> Instant {
        self.cx.budget.begin_turn();
        if std::mem::take(&mut self.map_changed) {
            self.cx.db.look_after(self.cx.map.wards_of(self.cx.id).collect());
            self.txns.follow_map(&mut self.cx);
            self.background.follow_map(&self.cx, &mut self.coherence.unclaimed);
            self.sessions.expel_where(&mut self.cx, &mut self.coherence, |map, _, record| {
                map.revoked.contains(&record.credential)
            });
        }
        if self.next_tick <= self.cx.now.instant {
            self.tick();
        }
        let upkeep_due = self.continue_round();
        if let Some(job) = self.cx.quarantine.poll(self.cx.now.instant) {
            self.cx.outbox.run(job.map(RankDone::Incidents));
        }
        self.cx.tasks.ring_alarms(self.cx.now.instant);
        self.notice_database();
        if self.is_store_full != self.cx.db.is_full_for_writes() {
            self.is_store_full = !self.is_store_full;
            self.sessions.tell_all_welcomed(&mut self.cx, ToClient::StoreFull(self.is_store_full));
        }
        self.takeover.advance(&mut self.cx, &self.sessions, &mut self.coherence);
        self.evict_for_snapshot();
        self.coherence.journal_grants_if_plenty(&mut self.cx);
        self.run_tasks();
        self.coherence.flush_revokes(&mut self.cx);
        let Context { deposits, outbox, db, now, .. } = &mut self.cx;
        deposits.poll(now.instant, db.durable(), |job| outbox.run(job.map(RankDone::Deposits)));
        let phase_ends = self.takeover.advance(&mut self.cx, &self.sessions, &mut self.coherence);
        let active = self.takeover.phase() == Phase::Active;
        let snapshot_due = self.snapshots.poll(&mut self.cx, &mut self.txns, active);
        let background_due = if active && self.is_serving() {
            self.background.look(&mut self.cx, &mut self.coherence, &self.sessions, &mut self.txns)
        } else {
            Instant::NEVER
        };
        if active && self.handover == Handover::Wanted {
            self.handover = Handover::Begun;
            // The successor then needs no witness, and expects no replay.
            self.cx.edit_ledger(Edit::Cover(Cover::Nothing));
            self.cx.db.hand_over();
        }
        if self.cx.tasks.has_work(self.is_serving()) && !Breach::StallWithPeer.planted() {
            return self.cx.now.instant;
        }
        self.next_tick
            .min(upkeep_due)
            .min(phase_ends)
            .min(snapshot_due)
            .min(background_due)
            .min(self.cx.tasks.next_alarm())
    }
}

impl Machine for Rank {
    type Done = RankDone;

    fn handle(&mut self, now: Now, event: Event<RankDone>, out: &mut Vec<Effect<RankDone>>) {
        self.set_clock(now);
        match event {
            Event::Accepted { conn, peer } => self.cx.outbox.set_link(conn, Link::New(peer)),
            Event::Done(RankDone::Database(done)) => self.cx.db.finish(now.instant, done),
            _ if self.has_stopped() => {}
            Event::Done(RankDone::Blocks(collected)) => {
                self.background.collected(now.instant, &mut self.cx.db, collected)
            }
            Event::Done(RankDone::Deposits(done)) => {
                // The store has them, whoever holds this rank now, so the answers need no lease and no place in line.
                let answers = self.cx.deposits.finish(now.instant, &self.cx.db, done);
                answers.into_iter().for_each(|(conn, answer)| self.cx.outbox.send_at_once(conn, answer));
            }
            Event::Done(RankDone::Incidents(incidents)) => {
                self.cx.quarantine.learn(now.instant, incidents);
                self.cx.tasks.wake(Wait::Quarantine);
            }
            Event::Message { conn, message: Message::FromWitness(it) }
                if self.cx.outbox.witnesses().owns(conn) =>
            {
                self.cx.outbox.hear_witness(now.instant, conn, it)
            }
            Event::Closed { conn } if self.cx.outbox.witnesses().owns(conn) => {
                self.cx.outbox.lose_witness(now.instant, conn)
            }
            Event::Message { conn, message } => {
                self.message(conn, message).unwrap_or_else(|why| self.reject(conn, why))
            }
            Event::Closed { conn } => {
                let link = self.cx.outbox.closed(conn);
                self.lost(conn, link)
            }
        }
        self.cx.outbox.flush(out);
    }

    fn prefetch(&self, messages: &[(Conn, &Message)]) {
        messages.chunks(prefetch::BATCH).for_each(|batch| self.prefetch_for(batch));
    }

    fn note_processor_time(&mut self, used: Duration) {
        self.background.count_processor_time(used);
    }

    fn note_turn(&mut self, took: Duration) {
        self.cx.counters.busy_micros_total += took.as_micros() as u64;
        // A pause of the whole process is no shortage.
        self.background.count_turn(took.min(TICK));
    }

    fn poll(&mut self, now: Now, out: &mut Vec<Effect<RankDone>>) -> Instant {
        self.set_clock(now);
        let mut due = if self.has_stopped() { Instant::NEVER } else { self.work() };
        if !self.has_stopped() {
            due = due.min(self.cx.outbox.tend_witnesses(now.instant, &mut self.cx.db));
        }
        self.coherence.open_board(&self.cx, self.takeover.phase() == Phase::Active);
        let mut jobs = Vec::new();
        let database_due = self.cx.db.poll(now.instant, &mut jobs);
        self.cx.outbox.flush(out);
        out.extend(jobs.into_iter().map(|job| Effect::Run(job.map(RankDone::Database))));
        if !self.has_stopped() && self.snapshots.has_news(&self.cx) {
            now.instant
        } else {
            due.min(database_due)
        }
    }
}
