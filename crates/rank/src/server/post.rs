//! The server's present job, and the moves from one to the next:
//! standby → replaying → adopting → holding → released → standby. A newer map can cut any of them short.

use std::{mem, ops::Range, sync::Arc, time::Duration};

use rankfs_database::{Follower, Halt, Packing, Tuning};
use rankfs_namespace::rows::head_length;
use rankfs_proto::{
    Epoch, Instant, Now, RankId,
    control::{
        Duty, Orders, Phase, RankCounters, RankMap, RankStatus, Reached, Release, Seat, ServerId, Service,
    },
    machine::{Effect, Event, Machine},
    mark,
    token::ClusterKey,
};
use rankfs_store::SharedStore;
use rankfs_witness::{Streams, Witness};

use super::{Done, Out, ServerDone, monitors::DIALS_PER_TERM};
use crate::{
    Ledger, Limits, Rank, RankDone, Setup,
    deposits::Deposits,
    quarantine::{Activity, Quarantine},
    takeover::Adoption,
};

/// A standby that has found damage reports it for this long, then reads the rank afresh.
const REREAD_AFTER: Duration = Duration::from_secs(10);
/// Of a term's numbers for connections, the rank's peers have the first third, its streams to witnesses the second, and
/// the search for its predecessor's witnesses the last.
const DIALS_PER_PART: u64 = DIALS_PER_TERM / 3;

struct Following {
    rank: RankId,
    follower: Box<Follower<Ledger>>,
    since: Instant,
    /// It stays so once it has caught up, or each burst of writes would be news to the monitors.
    warm: bool,
}

enum State {
    Idle,
    Following(Following),
    Replaying { seat: Seat, follower: Box<Follower<Ledger>>, since: Instant },
    Adopting { seat: Seat, adoption: Box<Adoption>, since: Instant },
    Holding { seat: Seat, rank: Box<Rank> },
    Released { seat: Seat, why: Release },
}

pub struct Post {
    metadata: SharedStore,
    data: SharedStore,
    tuning: Tuning,
    limits: Limits,
    witnesses_wanted: usize,
    witnesses_offered: Vec<String>,
    pub activity: Activity,
    pub former_evictions: Option<(Seat, u64, Vec<u64>)>,
    map: Arc<RankMap>,
    key: ClusterKey,
    state: State,
    /// What earlier jobs have seen, kept when they end so that the monitors still hear of it.
    reached: Option<(RankId, Reached)>,
    /// Counts the ranks that it has built, to tell their jobs and connections apart.
    term: u64,
    effects: Vec<Effect<RankDone>>,
}

impl Post {
    pub fn new(
        metadata: SharedStore,
        data: SharedStore,
        tuning: Tuning,
        limits: Limits,
        witnesses_wanted: usize,
    ) -> Post {
        Post {
            metadata,
            data,
            tuning,
            limits,
            witnesses_wanted,
            witnesses_offered: Vec::new(),
            activity: Activity::default(),
            former_evictions: None,
            map: Arc::default(),
            key: ClusterKey::default(),
            state: State::Idle,
            reached: None,
            term: 0,
            effects: vec![],
        }
    }

    pub fn obey(&mut self, now: Instant, id: &ServerId, orders: &Orders, out: &mut Out) {
        // A restore, or its undoing, has replaced all that this server has read, or holds.
        let is_undone =
            orders.map.generation() < self.map.generation() && orders.map.version > self.map.version;
        if orders.map.generation() > self.map.generation() || is_undone {
            self.leave(out);
            self.reached = None;
        }
        self.key = orders.key;
        self.witnesses_offered.clone_from(&orders.witnesses);
        let new_map = mem::replace(&mut self.map, orders.map.clone()).version != orders.map.version;
        match (self.map.held_by(id), &mut self.state) {
            (Some(given), State::Holding { seat, rank, .. }) if given == *seat => {
                rank.offer_witnesses(&orders.witnesses);
                if new_map {
                    rank.set_map(orders.map.clone());
                }
            }
            (
                Some(given),
                State::Replaying { seat, .. } | State::Adopting { seat, .. } | State::Released { seat, .. },
            ) if given == *seat => {}
            (Some(given), _) => self.take_over(now, given, orders.reached, out),
            (None, _) => self.stand_by(now, orders.follow, out),
        }
        if orders.hand_over {
            self.hand_over(out);
        }
    }

    /// The map differs from the last in nothing else.
    pub fn add_revocations(&mut self, map: Arc<RankMap>) {
        self.map = map.clone();
        if let Some(rank) = self.rank_mut() {
            rank.set_map(map);
        }
    }

    fn new_follower(&self, rank: RankId) -> Box<Follower<Ledger>> {
        let packing = Packing { data_pool: self.data.clone(), secret: self.key.0, head_length };
        Box::new(Follower::new(self.metadata.clone(), packing, rank, self.tuning.clone()))
    }

    fn take_over(
        &mut self,
        now: Instant,
        seat @ (rank, epoch): Seat,
        reached: Option<Reached>,
        out: &mut Out,
    ) {
        let warm = self.leave(out).filter(|old| old.rank == rank && old.follower.halted().is_none());
        tracing::info!(rank, epoch, warm = warm.is_some(), "taking over");
        let mut follower = warm.map_or_else(|| self.new_follower(rank), |warm| warm.follower);
        follower.hear_of(reached.max(self.reached_earlier(rank)));
        follower.take_over(epoch);
        mark!("rank: enters replay");
        self.state = State::Replaying { seat, follower, since: now };
    }

    /// With no orders it keeps what it has read: monitors that have just started have none to give.
    fn stand_by(&mut self, now: Instant, follow: Option<RankId>, out: &mut Out) {
        let stands =
            |old: &Following| follow.map_or(self.map.resolve(old.rank) == old.rank, |rank| rank == old.rank);
        if matches!(&self.state, State::Following(old) if stands(old)) {
            return;
        }
        self.leave(out);
        if let Some(rank) = follow {
            self.follow(now, rank);
        }
    }

    fn follow(&mut self, now: Instant, rank: RankId) {
        self.reached = self.reached();
        self.state =
            State::Following(Following { rank, follower: self.new_follower(rank), since: now, warm: false });
    }

    /// Drops the present job, and returns it if it was to follow.
    fn leave(&mut self, out: &mut Out) -> Option<Following> {
        self.reached = self.reached();
        match mem::replace(&mut self.state, State::Idle) {
            State::Following(following) => return Some(following),
            State::Replaying { .. } => mark!("server: left a rank during replay"),
            State::Adopting { mut adoption, .. } => adoption.stop(out),
            State::Holding { seat: (number, epoch), rank, .. } => {
                tracing::info!(rank = number, epoch, "no longer the holder");
                let (count, evicted) = rank.evictions();
                self.former_evictions = Some(((number, epoch), count, evicted.collect()));
                rank.close_all(&mut self.effects);
                self.pass_on(out);
            }
            State::Idle | State::Released { .. } => {}
        }
        None
    }

    fn release(&mut self, seat: Seat, why: Release, out: &mut Out) {
        match &why {
            Release::Damaged(damage) => tracing::error!(rank = seat.0, "the rank is damaged: {damage}"),
            _ => tracing::info!(rank = seat.0, ?why, "giving up the rank"),
        }
        self.leave(out);
        self.state = State::Released { seat, why };
    }

    pub fn hand_over(&mut self, out: &mut Out) {
        match &mut self.state {
            State::Holding { rank, .. } => rank.hand_over(),
            // It has promised nobody anything yet, so it can simply walk away.
            &mut (State::Replaying { seat, .. } | State::Adopting { seat, .. }) => {
                self.release(seat, Release::HandedOver, out)
            }
            _ => {}
        }
    }

    pub fn deliver(&mut self, now: Now, event: Event<RankDone>, out: &mut Out) {
        match &mut self.state {
            State::Adopting { adoption, .. } => adoption.handle(now.instant, event),
            State::Holding { rank, .. } => rank.handle(now, event, &mut self.effects),
            _ => {}
        }
        self.pass_on(out);
    }

    pub fn finish(&mut self, now: Now, term: u64, done: RankDone, out: &mut Out) {
        if term == self.term {
            self.deliver(now, Event::Done(done), out);
        }
    }

    pub fn finish_following(&mut self, now: Instant, done: rankfs_database::Done<Ledger>) {
        if let State::Following(Following { follower, .. }) | State::Replaying { follower, .. } =
            &mut self.state
        {
            follower.finish(now, done);
        }
    }

    pub fn poll(
        &mut self,
        now: Now,
        may_be_out_of_reach: bool,
        witness: &mut Witness,
        out: &mut Out,
    ) -> Instant {
        let wake = match &mut self.state {
            State::Idle | State::Released { .. } => Instant::NEVER,
            State::Following(Following { follower, .. }) | State::Replaying { follower, .. } => {
                let mut jobs = vec![];
                let wake = follower.poll(now.instant, &mut jobs);
                let wrap = |done| ServerDone(Done::Follower(done));
                out.extend(jobs.into_iter().map(|job| Effect::Run(job.map(wrap))));
                wake
            }
            State::Adopting { adoption, .. } => adoption.poll(now.instant, &mut self.effects),
            State::Holding { rank, .. } => {
                rank.set_may_be_out_of_reach(may_be_out_of_reach);
                rank.poll(now, &mut self.effects)
            }
        };
        self.pass_on(out);
        if self.move_on(now, witness, out) { now.instant } else { wake }
    }

    /// Says whether the job has changed.
    fn move_on(&mut self, now: Now, witness: &mut Witness, out: &mut Out) -> bool {
        let (seat, halt) = match &mut self.state {
            State::Idle | State::Released { .. } => return false,
            State::Following(following) => {
                let damaged = following.follower.halted().is_some();
                following.warm = !damaged && (following.warm || following.follower.is_caught_up());
                let (rank, reread) =
                    (following.rank, damaged && now.instant - following.since > REREAD_AFTER);
                if reread {
                    self.follow(now.instant, rank);
                }
                return reread;
            }
            State::Replaying { follower, .. } if follower.is_ready() => {
                self.start_adoption(now, witness, out);
                return true;
            }
            State::Adopting { adoption, .. } if adoption.is_complete() => {
                self.build_rank(now);
                return true;
            }
            State::Adopting { seat, adoption, .. } => (*seat, adoption.halted()),
            State::Replaying { seat, follower, .. } => (*seat, follower.halted()),
            State::Holding { seat, rank, .. } => (*seat, rank.halted()),
        };
        let why = match halt {
            None => return false,
            Some(Halt::Fenced) => Release::Fenced,
            Some(Halt::HandedOver) => Release::HandedOver,
            Some(Halt::Damaged(damage)) => Release::Damaged(damage.clone()),
        };
        self.release(seat, why, out);
        true
    }

    fn start_adoption(&mut self, now: Now, witness: &mut Witness, out: &mut Out) {
        let State::Replaying { seat, follower, since } = mem::replace(&mut self.state, State::Idle) else {
            unreachable!("only a replay ends in a database");
        };
        self.term += 1;
        let first_dial = self.term * DIALS_PER_TERM + 2 * DIALS_PER_PART;
        let adoption = Adoption::start(now, seat, follower.into_database(), witness, first_dial, out);
        self.state = State::Adopting { seat, adoption: Box::new(adoption), since };
    }

    fn build_rank(&mut self, now: Now) {
        let State::Adopting { seat, adoption, since } = mem::replace(&mut self.state, State::Idle) else {
            unreachable!("only an adoption ends in a rank");
        };
        let first_dial = self.term * DIALS_PER_TERM;
        let mut witnesses =
            Streams::new(now.instant, seat.0, seat.1, self.witnesses_wanted, first_dial + DIALS_PER_PART);
        witnesses.set_candidates(&self.witnesses_offered);
        let setup = Setup {
            rank: seat.0,
            epoch: seat.1,
            database: adoption.into_database(),
            data: self.data.clone(),
            map: self.map.clone(),
            key: self.key,
            limits: self.limits,
            quarantine: Quarantine::new(self.metadata.clone(), seat, self.activity.clone()),
            // Room for the append that hangs, and for all that may wait behind it.
            deposits: Deposits::new(now.instant, self.metadata.clone(), seat, 2 * self.tuning.unsent_bytes),
            replay_took: now.instant - since,
            first_dial,
            witnesses,
        };
        self.state = State::Holding { seat, rank: Box::new(Rank::new(now, setup)) };
    }

    fn pass_on(&mut self, out: &mut Out) {
        let term = self.term;
        out.extend(
            self.effects.drain(..).map(|effect| effect.map(move |done| ServerDone(Done::Rank(term, done)))),
        );
    }

    pub fn holding(&self) -> Option<(RankId, Epoch, Phase)> {
        match &self.state {
            State::Replaying { seat, .. } | State::Adopting { seat, .. } => {
                Some((seat.0, seat.1, Phase::Replay))
            }
            State::Holding { seat, rank, .. } => Some((seat.0, seat.1, rank.phase())),
            _ => None,
        }
    }

    /// How far it has seen the journal come, of the rank that it has or had last.
    pub fn reached(&self) -> Option<(RankId, Reached)> {
        let (rank, reached) = match &self.state {
            State::Idle | State::Released { .. } => return self.reached,
            State::Following(Following { rank, follower, .. })
            | State::Replaying { seat: (rank, _), follower, .. } => (*rank, follower.reached()),
            State::Adopting { seat, adoption, .. } => (seat.0, Some(adoption.reached())),
            State::Holding { seat, rank, .. } => (seat.0, Some(rank.reached())),
        };
        reached.max(self.reached_earlier(rank)).map(|reached| (rank, reached)).or(self.reached)
    }

    fn reached_earlier(&self, rank: RankId) -> Option<Reached> {
        self.reached.filter(|(its, _)| *its == rank).map(|(_, reached)| reached)
    }

    pub fn seat(&self) -> Option<Seat> {
        self.holding().map(|(rank, epoch, _)| (rank, epoch))
    }

    pub fn rank(&self) -> Option<&Rank> {
        if let State::Holding { rank, .. } = &self.state { Some(rank) } else { None }
    }

    pub fn rank_mut(&mut self) -> Option<&mut Rank> {
        if let State::Holding { rank, .. } = &mut self.state { Some(rank) } else { None }
    }

    pub fn duty(&self) -> Duty {
        match self.state {
            State::Idle => Duty::Standby { following: None, warm: false },
            State::Following(Following { rank, warm, .. }) => Duty::Standby { following: Some(rank), warm },
            State::Replaying { seat: (rank, epoch), .. } | State::Adopting { seat: (rank, epoch), .. } => {
                Duty::Holding { rank, epoch, active: false, drained: false }
            }
            State::Holding { seat: (number, epoch), ref rank, .. } => {
                let draining =
                    matches!(self.map.ranks[usize::from(number)].service, Service::Draining { .. });
                let active = rank.phase() == Phase::Active;
                Duty::Holding { rank: number, epoch, active, drained: draining && rank.is_drained() }
            }
            State::Released { seat: (rank, epoch), ref why } => {
                Duty::Released { rank, epoch, why: why.clone() }
            }
        }
    }

    pub fn status(&self, now: Instant) -> Option<RankStatus> {
        let (since, awaited) = match &self.state {
            State::Replaying { follower, since, .. } => (*since, follower.progress()),
            State::Adopting { adoption, since, .. } => (*since, adoption.progress()),
            _ => return self.rank().map(Rank::status),
        };
        Some(RankStatus {
            stuck: Vec::new(),
            set_aside: Vec::new(),
            quotas: <_>::default(),
            lack_of_room: None,
            witnesses: Vec::new(),
            busiest: <_>::default(),
            keeper: None,
            hot_subtrees: Vec::new(),
            phase: Phase::Replay,
            phase_micros: vec![(Phase::Replay, (now - since).as_micros() as u64)],
            waiting_for: vec![awaited],
            counters: RankCounters::default(),
        })
    }

    pub fn progress(&self) -> String {
        if let State::Following(following) = &self.state {
            following.follower.progress()
        } else {
            String::new()
        }
    }

    pub fn replayed(&self) -> Option<Range<u64>> {
        match &self.state {
            State::Following(Following { follower, .. }) | State::Replaying { follower, .. } => {
                Some(follower.replayed())
            }
            _ => None,
        }
    }

    pub fn trouble(&self) -> Option<String> {
        match &self.state {
            State::Following(Following { follower, .. }) | State::Replaying { follower, .. } => {
                if let Some(Halt::Damaged(damage)) = follower.halted() {
                    Some(damage.clone())
                } else {
                    follower.trouble()
                }
            }
            State::Adopting { adoption, .. } => adoption.trouble(),
            _ => self.rank()?.trouble(),
        }
    }
}
