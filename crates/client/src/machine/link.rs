//! One session's connection to its rank's holder: when to dial, to renew, and to try another.
//! It never gives the session up. Only the rank can end that.

use std::{mem, time::Duration};

use rankfs_proto::{
    Epoch, Instant, RankId,
    control::RankSlot,
    machine::Conn,
    mark,
    session::{BLIND_RENEWALS, Hello, SessionToken, ToRank},
    time::{CACHE_LEASE, PATH_TIMEOUT, RENEW_EVERY},
};

use super::{
    appeals::APPEAL_AFTER,
    congestion::Congestion,
    deadlines::HoldersClock,
    env::{Env, Peer, backoff},
};

const CLOSEST_RENEWALS: Duration = CACHE_LEASE.checked_div(2).unwrap();
/// A renewal that is due this soon goes now, if it can share a request's packet.
const EARLY_WITH_A_REQUEST: Duration = Duration::from_secs(1);
const FIRST_REDIAL: Duration = Duration::from_millis(50);
const SLOWEST_REDIAL: Duration = Duration::from_millis(800);
/// How long a hello or a renewal may go unanswered. A dead path breaks the connection much sooner, and a
/// swamped holder is not helped by more handshakes. So this is only for a relay that swallows what it is sent.
const FIRST_PATIENCE: Duration = Duration::from_secs(30);
const LONGEST_PATIENCE: Duration = Duration::from_secs(120);
/// How long each kind of trouble may last before the monitor that we listen to is doubted. A new epoch
/// has just shown that it is current, and a reconnect storm needs no further handshakes.
const BROKEN_GRACE: Duration = Duration::from_millis(100);
const NEW_EPOCH_GRACE: Duration = Duration::from_secs(2);
const CONFIRMATION_GRACE: Duration = Duration::from_secs(8);
/// A dial that gets no answer fails sooner. A connection that has stood for this long leads to a holder that is only slow.
const LONGEST_DIAL: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct Link {
    conn: Option<Conn>,
    welcomed: bool,
    /// Of this connection's holder, from before its welcome on.
    pub clock: Option<HoldersClock>,
    /// The newest seen.
    epoch: Epoch,
    /// When this connection was dialed, or taken from the spares. Its hello was sent then.
    pub dialed_at: Instant,
    /// The last sign of life from the rank, or news of a new holder.
    heard_at: Instant,
    /// When the oldest hello or renewal was sent that nothing has followed.
    unanswered_since: Option<Instant>,
    /// When the oldest renewal was sent that no lease has followed.
    unconfirmed_since: Option<Instant>,
    /// When the last renewal was sent.
    renewed_at: Instant,
    /// How many more renewals may be sent while a census's question may have gone unheard.
    blind_renewals_left: u32,
    /// With a connection, when to renew. Without, when to dial.
    next_at: Instant,
    /// Connections that have failed since the last welcome or new epoch.
    failures: u32,
    /// When not being welcomed becomes a worry.
    doubt_at: Instant,
    /// When a connection last broke, or could not be made.
    broke_at: Option<Instant>,
    /// What the rank allows between renewals, on this connection.
    pub may_rest: Option<Duration>,
    /// The rank has been told so.
    is_resting: bool,
    /// When the last change was sent that stands for a renewal.
    changed_at: Instant,
    /// When the regular renewal is due, as of the last tick.
    renewal_due_at: Instant,
    /// A request has just left, and a renewal is to follow it.
    renews_now: bool,
    /// When the last request was sent, and whether something else waits to go with the next.
    requested_at: Instant,
    wants_company: bool,
    pub congestion: Congestion,
}

impl Link {
    pub fn new(env: &Env) -> Link {
        Link { heard_at: env.now, doubt_at: env.now + BROKEN_GRACE, ..Link::default() }
    }

    pub fn is(&self, conn: Conn) -> bool {
        self.conn == Some(conn)
    }

    pub fn is_down(&self) -> bool {
        self.conn.is_none()
    }

    /// Whether it is down, or has been since it last worked.
    pub fn is_failing(&self) -> bool {
        self.is_down() || self.failures > 0
    }

    pub fn epoch(&self) -> Epoch {
        self.epoch
    }

    /// Whether one dial after another has failed.
    pub fn is_unreachable(&self, env: &mut Env) -> bool {
        let keeps_failing = self.broke_at.is_some_and(|at| at > self.heard_at && env.now - at < LONGEST_DIAL);
        keeps_failing && env.is_due(self.heard_at + APPEAL_AFTER)
    }

    /// The holder may be swamped, or a relay may be swallowing what it is sent.
    pub fn is_unanswered(&self, env: &mut Env) -> bool {
        match self.may_rest {
            Some(_) => self.unanswered_since.is_some_and(|since| env.is_due(since + PATH_TIMEOUT)),
            None => env.is_due(self.heard_at + RENEW_EVERY + PATH_TIMEOUT),
        }
    }

    /// For a session with no lock and no open change, before it renews.
    pub fn begin_rest(&mut self, env: &mut Env) {
        if self.may_rest.is_some() && !mem::replace(&mut self.is_resting, true) {
            mark!("client: lets a session rest");
            self.send(ToRank::Rests, env);
        }
    }

    /// A lock is doubted by how long ago a renewal was answered, so it stands for none.
    pub fn on_change(&mut self, is_lock: bool, env: &mut Env) {
        self.changed_at = if is_lock { Instant(0) } else { env.now };
        if mem::take(&mut self.is_resting) || (is_lock && self.may_rest.is_some()) {
            env.wake_by(env.now.max(self.changed_at + RENEW_EVERY));
        }
    }

    /// Whether requests may be sent now. No pause keeps them from going with the regular renewal.
    pub fn is_open(&mut self, env: &mut Env) -> bool {
        self.welcomed && (env.now >= self.renewal_due_at || self.congestion.may_send(env))
    }

    /// A renewal that shares a request's packet costs the network nothing, and nor does its answer.
    pub fn on_request(&mut self, env: &mut Env) {
        self.requested_at = env.now;
        self.renews_now |=
            self.congestion.on_request(env) || self.renewal_due_at <= env.now + EARLY_WITH_A_REQUEST;
        if mem::take(&mut self.wants_company) || self.renews_now {
            env.wake_by(env.now);
        }
    }

    /// Whether a packet is leaving just now. If not, timers will fire with the next request.
    pub fn has_company(&mut self, now: Instant) -> bool {
        self.wants_company = now != self.requested_at && now != self.renewed_at;
        !self.wants_company
    }

    pub fn on_renewed(&mut self, sent: Instant, env: &mut Env) {
        let was_delayed = self.congestion.is_delayed();
        self.congestion.on_renewed(sent, env);
        // It need not wait for the next renewal, since TCP would send an acknowledgement anyway.
        if self.congestion.is_delayed() && !was_delayed {
            self.send(ToRank::Delayed, env);
        }
    }

    fn regular_renewal_at(&self, has_locks: bool) -> Instant {
        let Some(rest) = self.may_rest.filter(|_| !has_locks && self.unconfirmed_since.is_none()) else {
            return self.next_at;
        };
        let expected_at = if self.is_resting { Instant::NEVER } else { self.changed_at + RENEW_EVERY };
        expected_at.min(self.renewed_at + rest).max(self.next_at)
    }

    /// Whether the holder has long granted no lease. It may have been deposed, with nobody to tell it or us.
    pub fn is_unconfirmed(&self, env: &mut Env) -> bool {
        self.unconfirmed_since.is_some_and(|since| env.is_due(since + CONFIRMATION_GRACE))
    }

    pub fn on_lease(&mut self) {
        self.unconfirmed_since = None;
    }

    pub fn is_latest_renewal(&self, sent: Instant) -> bool {
        sent >= self.renewed_at
    }

    /// All that the rank has asked has been heard and answered.
    pub fn on_caught_up(&mut self) {
        self.blind_renewals_left = BLIND_RENEWALS;
    }

    /// Counts a renewal. Returns whether the rank must first be told what is held.
    pub fn must_speak_unasked(&mut self) -> bool {
        let left = self.blind_renewals_left.checked_sub(1);
        self.blind_renewals_left = left.unwrap_or(BLIND_RENEWALS - 1);
        left.is_none()
    }

    pub fn is_welcomed(&self) -> bool {
        self.welcomed
    }

    pub fn heard_at(&self) -> Instant {
        self.heard_at
    }

    /// How long the rank has left a renewal unanswered, with no other word.
    pub fn silence(&self, now: Instant) -> Duration {
        self.unanswered_since.map_or(Duration::ZERO, |since| now - since)
    }

    pub fn doubt_at(&self) -> Instant {
        self.doubt_at
    }

    pub fn send(&self, message: ToRank, env: &mut Env) {
        if let Some(conn) = self.conn {
            env.send(conn, message);
        }
    }

    pub fn send_soon(&self, message: ToRank, env: &mut Env) {
        if let Some(conn) = self.conn {
            env.send_soon(conn, message);
        }
    }

    pub fn say_hello(&self, rank: RankId, token: SessionToken, new: bool, env: &mut Env) {
        let (epoch, secret, label, attempt) =
            (self.epoch, env.secret, env.config.label.clone(), env.next_serial());
        self.send(
            ToRank::Hello(Hello { rank, epoch, token, secret, label, attempt, new, sent: env.now }),
            env,
        );
    }

    pub fn heard(&mut self, env: &Env) {
        self.heard_at = env.now;
        self.unanswered_since = None;
    }

    pub fn on_clock(&mut self, shown: Instant, env: &Env) {
        self.clock = Some(HoldersClock { shown, heard_at: env.now });
    }

    pub fn on_welcome(&mut self) {
        self.welcomed = true;
        self.on_lease();
        self.failures = 0;
    }

    pub fn on_closed(&mut self, env: &mut Env) {
        self.take(env.now);
        self.broke_at = Some(env.now);
        self.next_at = env.now + env.jitter(backoff(FIRST_REDIAL, self.failures, SLOWEST_REDIAL));
        self.failures += 1;
        self.doubt_at = self.doubt_at.min(env.now + BROKEN_GRACE);
        if self.failures == 1 {
            self.doubt_at = env.now + BROKEN_GRACE;
        }
        env.wake_by(self.next_at.min(self.doubt_at));
    }

    fn take(&mut self, now: Instant) -> Option<Conn> {
        // The rank has had nothing to answer meanwhile.
        if let Some(rest) = self.may_rest.take() {
            self.heard_at = self.heard_at.max((self.heard_at + rest).min(now.minus(FIRST_REDIAL)));
        }
        (self.is_resting, self.clock) = (false, None);
        (self.welcomed, self.blind_renewals_left) = (false, 0);
        self.congestion.on_closed();
        self.conn.take()
    }

    /// Leaves another epoch at once, and dials if that is due. Returns whether it has.
    pub fn follow(&mut self, rank: RankId, slot: Option<&RankSlot>, env: &mut Env) -> bool {
        let Some(slot) = slot else { return false };
        if slot.epoch != self.epoch {
            self.close(env);
            let (doubt_at, congestion) = (env.now + NEW_EPOCH_GRACE, self.congestion.for_next_holder());
            *self = Link { epoch: slot.epoch, doubt_at, congestion, ..Link::new(env) };
        }
        let Some(holder) = slot.holder.as_ref().filter(|_| self.is_down() && env.is_due(self.next_at)) else {
            return false;
        };
        let spare = env.spares.take(rank, &holder.address);
        self.conn = Some(spare.unwrap_or_else(|| env.dial(Peer::Rank(rank), holder.address.clone())));
        self.dialed_at = env.now;
        self.unanswered_since = Some(env.now);
        self.next_at = env.now + env.jitter(RENEW_EVERY);
        self.renewal_due_at = self.next_at;
        env.wake_by(self.next_at);
        env.stats.dials += 1;
        true
    }

    /// Drops a connection that has been silent for too long. Returns whether a renewal is due: the regular one, or
    /// one that the cache has `wanted_at` an earlier time.
    pub fn tick(&mut self, wanted_at: Option<Instant>, has_locks: bool, env: &mut Env) -> bool {
        if self.is_down() {
            return false;
        }
        let patience = backoff(FIRST_PATIENCE, self.failures, LONGEST_PATIENCE);
        if self.unanswered_since.is_some_and(|since| env.is_due(since + patience)) {
            mark!("client: redialed a silent holder");
            self.close(env);
            self.failures += 1;
            self.next_at = env.now;
            return false;
        }
        // A rank that has not answered the last is not helped by more, and nor is an overfull link.
        let wanted_at = wanted_at
            .filter(|_| self.welcomed && self.unanswered_since.is_none() && !self.congestion.is_pausing());
        let regular = self.regular_renewal_at(has_locks);
        let due = wanted_at.map_or(regular, |at| at.max(self.renewed_at + CLOSEST_RENEWALS).min(regular));
        self.renewal_due_at = regular;
        if !mem::take(&mut self.renews_now) && !env.is_due(due) {
            return false;
        }
        if self.welcomed {
            self.congestion.on_renewal(env.now);
        }
        self.renewed_at = env.now;
        self.unconfirmed_since.get_or_insert(env.now);
        env.wake_by(if wanted_at.is_some() { env.now + CLOSEST_RENEWALS } else { Instant::NEVER });
        self.unanswered_since.get_or_insert(env.now);
        self.next_at = env.now + RENEW_EVERY;
        self.renewal_due_at = self.next_at;
        env.wake_by(self.next_at);
        true
    }

    pub fn close(&mut self, env: &mut Env) {
        if let Some(conn) = self.take(env.now) {
            env.close(conn);
        }
    }
}
