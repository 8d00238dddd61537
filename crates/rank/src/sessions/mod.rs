//! A client's session with this rank: joining, staying alive and leaving.
//! `rankfs_proto::session` describes the conversation.

mod carried;
mod delayed;
mod deposited;
mod expulsion;
mod join;
mod leave;
mod relayed;
mod requests;
mod rests;
mod silence;
mod stragglers;
mod waiters;

use std::{collections::VecDeque, sync::Arc, time::Duration};

use rankfs_database::Seq;
use rankfs_namespace::rows::SessionNo;
use rankfs_proto::{
    Identity, Instant, Level, RankId, Role, Timestamp,
    cluster_clock::ToldTime,
    hash::{HashMap, HashSet},
    level::Newest,
    machine::Conn,
    prefetch::{prefetch, prefetch_shared},
    session::{Acked, Request, RequestId, ToClient, WINDOW},
    time::outwait,
};

pub use self::silence::Contacts;
use self::stragglers::Stragglers;
use crate::{
    accounts::{Account, Charge},
    coherence::Coherence,
    context::Context,
    ledger::{Absence, Edit},
    outbox::Link,
};

/// A message that no correct client sends. Its connection is closed, and nothing else happens.
pub struct Violation(pub &'static str);

impl Violation {
    pub fn report(self, rank: RankId, conn: Conn) {
        tracing::warn!(rank, ?conn, "closing a connection that sent {}", self.0);
    }
}

pub struct Sessions {
    sessions: HashMap<SessionNo, Session>,
    /// Of a client that nobody waits for.
    longest_silence: Duration,
    crowd: usize,
    stragglers: Stragglers,
    /// For how long the store has been stalled.
    stalled_for: Duration,
    counted_silence_at: Option<Instant>,
    pub waiters: waiters::Waiters,
    pub delayed: delayed::Delayed,
    /// How often this holder has written or deleted a session's own row.
    rows_written: u64,
}

/// What is known of a session beyond its record in the ledger. A successor starts this afresh.
struct Session {
    conn: Option<Conn>,
    stage: Stage,
    attempt: u64,
    identity: Arc<Identity>,
    /// From its last hello, unless the ledger has the same. A mount that is replaced keeps its sessions.
    new_label: Option<Box<str>>,
    account: Account,
    heard: Instant,
    /// The same, with no silence excused.
    last_message_at: Instant,
    /// What it has been told on this connection.
    may_rest: Option<Duration>,
    is_resting: bool,
    /// It has just said so, for the goodbye or the answer that follows.
    has_untold_uses: bool,
    /// Until when it is known to live by its appeals, and not by what this holder has heard.
    vouched_until: Instant,
    /// How long it was silent to predecessors, until this holder first hears it.
    inherited_silence: Option<Absence>,
    /// This holder has journaled nothing that its first welcome must wait for.
    is_as_inherited: bool,
    /// Changes that have no result yet, and where to send it.
    running: HashMap<RequestId, Conn>,
    /// Those of them that the client has taken back.
    withdrawn: HashSet<RequestId>,
    open_queries: u64,
    queries_taken: u64,
    /// The latest records that gave it inode numbers, each with the first request that may rest on it.
    numbers_issued: Vec<(RequestId, Seq)>,
    /// A correct client's ids have no gaps, so its changes never come to this one.
    id_limit: RequestId,
    /// The record of its latest early reply.
    last_early: Seq,
    /// Its client may not come back to it, and only its eviction is left.
    is_cut_off: bool,
    eviction_queued: bool,
    relayed: relayed::Relayed,
    /// The deposited request that was last begun for it.
    last_deposited: Option<RequestId>,
}

pub enum Stage {
    Away,
    /// Its replays and capabilities are coming in.
    Rejoining(VecDeque<Replay>),
    Replaying(VecDeque<Replay>),
    /// Waiting for its replays to be durable.
    Settling,
    Welcomed,
}

pub struct Replay {
    request: Request,
    /// Of its early reply. None if its receipt is false, in which case it is judged like any new change.
    time: Option<Timestamp>,
    charge: Charge,
    carried: Vec<rankfs_proto::session::Deposit>,
    _carried_charge: Option<Charge>,
}

impl Session {
    fn new(account: Account, now: Instant) -> Session {
        Session {
            conn: None,
            stage: Stage::Away,
            attempt: 0,
            new_label: None,
            identity: Arc::new(Identity::unrestricted(Role::Client, "")),
            account,
            heard: now,
            last_message_at: now,
            may_rest: None,
            is_resting: false,
            has_untold_uses: false,
            vouched_until: Instant(0),
            inherited_silence: None,
            is_as_inherited: false,
            running: HashMap::default(),
            withdrawn: HashSet::default(),
            open_queries: 0,
            queries_taken: 0,
            numbers_issued: Vec::new(),
            id_limit: WINDOW,
            last_early: 0,
            is_cut_off: false,
            eviction_queued: false,
            relayed: <_>::default(),
            last_deposited: None,
        }
    }

    pub fn is_welcomed_on(&self, conn: Conn) -> bool {
        self.conn == Some(conn) && matches!(self.stage, Stage::Welcomed)
    }
}

impl Sessions {
    /// Takes over the sessions in the ledger.
    pub fn inherit(
        cx: &mut Context,
        coherence: &mut Coherence,
        longest_silence: Duration,
        crowd: usize,
    ) -> Sessions {
        let now = cx.now.instant;
        let sessions = cx.db.ledger().sessions.clone().into_iter().map(|(no, record)| {
            let account = cx.accounts.open(&record.credential);
            coherence.inherit_cache(cx, no, account.clone());
            let (inherited_silence, is_cut_off) = (Some(record.absence), record.expelled);
            let id_limit = record.end_of_numbered_requests().saturating_add(WINDOW);
            let is_as_inherited = !cx.db.ledger().owe_replays.contains(&no);
            (
                no,
                Session {
                    inherited_silence,
                    is_as_inherited,
                    is_cut_off,
                    id_limit,
                    ..Session::new(account, now)
                },
            )
        });
        let mut stragglers = Stragglers::default();
        stragglers.note_outage(now);
        Sessions {
            sessions: sessions.collect(),
            longest_silence,
            crowd,
            stragglers,
            stalled_for: Duration::ZERO,
            counted_silence_at: None,
            waiters: Default::default(),
            delayed: Default::default(),
            rows_written: 0,
        }
    }

    pub fn numbers(&self) -> impl ExactSizeIterator<Item = SessionNo> {
        self.sessions.keys().copied()
    }

    pub fn prefetch(&self, numbers: impl Iterator<Item = SessionNo> + Clone) {
        let sessions = numbers.filter_map(|no| self.sessions.get(&no));
        sessions.clone().for_each(prefetch);
        sessions.for_each(|session| {
            session.account.prefetch();
            prefetch_shared(&session.identity);
        });
    }

    pub fn rows_written(&self) -> u64 {
        self.rows_written
    }

    pub fn conn(&self, no: SessionNo) -> Option<Conn> {
        self.sessions.get(&no)?.conn
    }

    pub fn welcomed_conn(&self, no: SessionNo) -> Option<Conn> {
        self.sessions.get(&no)?.conn.filter(|&conn| self.is_welcomed_on(no, conn))
    }

    pub fn stage(&self, no: SessionNo) -> Option<&Stage> {
        self.sessions.get(&no).map(|session| &session.stage)
    }

    pub fn identity(&self, no: SessionNo) -> Option<&Identity> {
        self.sessions.get(&no).map(|session| &*session.identity)
    }

    /// Until a session has said hello to this holder or been vouched for, it counts as having no limits.
    pub fn may_write(&self, no: SessionNo) -> bool {
        self.identity(no).is_some_and(|identity| !identity.read_only)
    }

    pub fn is_welcomed_on(&self, no: SessionNo, conn: Conn) -> bool {
        self.sessions.get(&no).is_some_and(|session| session.is_welcomed_on(conn))
    }

    /// Whether it has a connection, and for how long it has been silent.
    pub fn contact(&self, no: SessionNo, now: Instant) -> Option<(bool, Duration)> {
        self.sessions.get(&no).map(|session| (session.conn.is_some(), session.silence(now)))
    }

    pub fn hear(&mut self, no: SessionNo, now: Instant) {
        if let Some(silence) = self.sessions.get_mut(&no).and_then(|session| session.hear(now)) {
            self.stragglers.note(now, silence);
        }
    }

    /// Those that have not ended.
    fn among<'a>(&'a self, slice: &'a [SessionNo]) -> impl Iterator<Item = (SessionNo, &'a Session)> {
        slice.iter().filter_map(|no| Some((*no, self.sessions.get(no)?)))
    }

    pub fn measure_accounts(&self, cx: &Context, coherence: &Coherence, slice: &[SessionNo]) {
        for (no, session) in self.among(slice) {
            if let Some(record) = cx.db.ledger().sessions.get(&no) {
                cx.accounts.measure(&session.account, record, coherence.capabilities_of(no));
            }
        }
    }

    pub fn tell_all_welcomed(&self, cx: &mut Context, message: ToClient) {
        let welcomed = self.sessions.values().filter(|session| matches!(session.stage, Stage::Welcomed));
        for conn in welcomed.filter_map(|session| session.conn) {
            cx.send_without_lease(conn, message.clone());
        }
    }

    fn tell_time(&self, cx: &mut Context, (no, conn): (SessionNo, Conn), asked_at: Instant) {
        let level = self.sessions.get(&no).map_or(Level::NONE, |it| it.identity.level.min(cx.map.level));
        if let Some(told) = Newest::at(level, ToldTime { asked_at, wall: cx.now.wall }) {
            cx.outbox.send_at_once(conn, ToClient::Time(told));
        }
    }

    /// Answers a heartbeat, which extends the session's cache lease if `lease` says so.
    pub fn renew(
        &mut self,
        cx: &mut Context,
        coherence: &mut Coherence,
        (no, conn): (SessionNo, Conn),
        sent: Instant,
        acked: Acked,
        lease: bool,
    ) {
        self.tell_time(cx, (no, conn), sent);
        if lease {
            let length = coherence.renewal_length(cx);
            coherence.extend_lease(cx.now.instant, no, length);
            let record = cx.db.ledger().sessions.get(&no);
            if record.is_some_and(|record| record.results.keys().any(|&id| acked.covers(id))) {
                cx.db.commit_unhurried([], [Edit::Ack { session: no, acked }]);
            }
            // It counts only from when the holder's own lease ended, if that has. So it need not wait for an append,
            // and hold up the replies behind it.
            let length = length.checked_sub(outwait(cx.outbox.lease().lacking(cx.now.instant)));
            cx.send_without_lease(conn, ToClient::Renewed { sent, lease: length });
            self.offer_rest(cx, no, conn);
        }
        if !lease || !cx.has_lease() {
            cx.outbox.send_at_once(conn, ToClient::Renewed { sent, lease: None });
        }
    }

    /// For a connection that is a client's, or nobody's yet.
    pub fn close(&mut self, cx: &mut Context, coherence: &mut Coherence, conn: Conn) {
        if let Some(Link::Client(no)) = cx.outbox.close(conn) {
            self.detach(cx, coherence, no);
        }
    }
}
