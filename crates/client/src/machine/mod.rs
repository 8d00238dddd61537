//! The client's side of the protocol, with no I/O, so that the simulator runs what ships.
//!
//! | module | job |
//! |---|---|
//! | `monitors` | keeps the rank map fresh |
//! | `link` | one session's connection: dialing, renewing, giving up on it |
//! | `congestion` | spaces a session's requests out while its holder's link is overfull |
//! | `spares` | connections to standbys, made ahead of a takeover |
//! | `session`, `window`, `shares`, `deferrals` | one rank's requests: joining, sending in turns by user, sending again, replaying |
//! | `cache`, `hits` | what each rank has leased to us, and answering from it |
//! | `loans` | what a mount has lent on from the cache to its kernel |
//! | `watches` | which of a mount's open files the cache shows to be unchanged |
//! | `pages` | leases on the file contents that a mount's kernel keeps |
//! | `sealed` | what we have read of sealed directories, which needs no lease |
//! | `unmapped` | calls that name a rank which the map lacks |
//! | `routes`, `tokens`, `recent` | where an inode is now, and the proof that a limited credential could open it |
//! | `reads`, `shadows`, `shadow_hints`, `usage` | reads, which may take several queries at several ranks |
//! | `searches` | finds an inode that has left a rank which is down |
//! | `scans` | fetches directories ahead of a program that goes through many |
//! | `changes`, `syncs`, `sync_habit` | changes, from routing to safety |
//! | `deadlines` | bounds how long after its caller's death a change can be made |
//! | `stop` | fails every call, once an eviction has robbed the client of something |
//! | `succession` | lets another process go on as this client |
//! | `sequences`, `deposits` | keep the client's steps in their order across ranks, even past a dead one |
//! | `versions` | keeps a change from naming a version of a file that an eviction may yet take back |
//! | `censuses` | tells the ranks what is open |
//! | `programs` | the hidden locks on the programs that run here, or are written |
//! | `appeals` | tells the standbys of a holder that cannot be reached |
//! | `lulls` | learns from the monitors that a silent rank is down, and so takes no locks away |
//! | `meter` | counts requests by user and job, and says how long a limited one must wait |
//! | `waits`, `slow_calls` | tell the monitors, and the log, of a call that has waited long |
//! | `endings`, `goodbyes`, `locks` | eviction, retirement and closing, and the file locks that go with a session |

mod appeals;
mod cache;
mod call;
mod censuses;
mod changes;
mod congestion;
mod deadlines;
mod deferrals;
mod deposits;
mod endings;
mod env;
mod goodbyes;
mod hits;
mod kept_locks;
mod link;
mod loans;
mod locks;
mod lulls;
mod meter;
mod monitors;
mod pages;
mod programs;
mod reads;
mod recent;
mod routes;
mod scans;
mod sealed;
mod searches;
mod seen;
mod sequences;
mod session;
mod shadow_hints;
mod shadows;
mod shares;
mod slow_calls;
mod spares;
mod stop;
mod succession;
mod sync_habit;
mod syncs;
mod tokens;
mod unmapped;
mod usage;
mod versions;
mod waits;
mod watches;
mod window;

use std::{
    collections::{BTreeMap, btree_map},
    ops::Bound,
    sync::Arc,
    time::Duration,
};

pub use cache::Receipt;
pub use call::*;
pub use loans::Loan;
pub use locks::{Inquiry, LockNews};
pub use meter::{Pause, Payer};
use rankfs_proto::{
    Errno, Ino, Instant, Message, Now, RankId,
    cluster_clock::ClusterClock,
    control::{Control, RankMap},
    level::Misfit,
    machine::{Conn, Effect, Event, Machine},
    ops::{Change, ProgramUse},
    session::{RequestId, ToClient},
    time::CACHE_LEASE,
    token::OpenToken,
};
use rustc_hash::FxHashMap;
pub use watches::WatchReview;

use self::{
    appeals::Appeals,
    censuses::Censuses,
    endings::{Life, REVOKED},
    env::{Env, Peer},
    goodbyes::Goodbyes,
    locks::Locks,
    monitors::Monitors,
    reads::OpenRead,
    routes::Routes,
    scans::Scan,
    sealed::SealedCache,
    session::Session,
    stop::Stop,
    syncs::Sync,
    tokens::Tokens,
    unmapped::Unmapped,
    usage::Tallies,
    window::Order,
};
pub use self::{censuses::Question, pages::PageNews, stop::Loss, succession::SavedMachine};
use crate::Error;

pub type Out = Vec<Effect<()>>;

/// Timers look at everything that is open, so they fire no closer together than this.
const TICK: Duration = Duration::from_millis(5);

/// Give it calls with [`submit`](ClientMachine::submit), and after each poll take what came of them
/// with [`next_notice`](ClientMachine::next_notice). The caller bounds how many calls are open.
pub struct ClientMachine {
    env: Env,
    monitors: Monitors,
    appeals: Appeals,
    routes: Routes,
    tokens: Tokens,
    sessions: BTreeMap<RankId, Box<Session>>,
    /// Ranks that have lent us a shadow. The cache looks there when the owner's table has nothing.
    lenders: Vec<RankId>,
    shadow_hints: shadow_hints::ShadowHints,
    /// While a hit is being worked out that is to have a receipt.
    tables_used: Option<Vec<RankId>>,
    reads: FxHashMap<Ticket, OpenRead>,
    scan: Scan,
    searches: searches::Searches,
    tallies: Tallies,
    /// Changes that rest until this time: they were sent on once too often, or wait for another rank's replies.
    resting: Vec<(Instant, Order)>,
    /// Since the held changes were last placed, an early reply has become safe or been deposited.
    steps_have_settled: bool,
    /// Changes that have their numbers, and that a rank has refused for what they carried.
    uncarried: Vec<(SessionId, RequestId)>,
    syncs: Vec<Sync>,
    locks: Locks,
    loans: loans::Loans,
    watches: watches::Watches,
    /// How often each inode is held open.
    held: BTreeMap<Ino, usize>,
    /// How often each file is open for writing.
    writing: BTreeMap<Ino, usize>,
    censuses: Censuses,
    keeps_killed_callers: bool,
    sealed: SealedCache,
    goodbyes: Goodbyes,
    life: Life,
    /// Why every call fails, for good: the credential has been revoked, or the file system restored.
    shut_out: Option<Error>,
    misfit: Option<Misfit>,
    wall_clock: ClusterClock,
    stop: Option<Stop>,
    unmapped: Vec<Unmapped>,
}

impl ClientMachine {
    pub fn new(config: Config) -> ClientMachine {
        let mut env = Env::new(config);
        ClientMachine {
            monitors: Monitors::new(&mut env),
            appeals: Appeals::default(),
            tokens: Tokens::new(&env.config),
            sealed: SealedCache::new(env.config.cache_entries),
            env,
            routes: Routes::default(),
            sessions: BTreeMap::new(),
            lenders: Vec::new(),
            shadow_hints: <_>::default(),
            tables_used: None,
            scan: Scan::default(),
            searches: <_>::default(),
            reads: FxHashMap::default(),
            tallies: Tallies::default(),
            resting: Vec::new(),
            steps_have_settled: false,
            uncarried: Vec::new(),
            syncs: Vec::new(),
            locks: Locks::default(),
            loans: loans::Loans::default(),
            watches: <_>::default(),
            held: BTreeMap::new(),
            writing: BTreeMap::new(),
            censuses: Censuses::default(),
            keeps_killed_callers: false,
            goodbyes: Goodbyes::default(),
            life: Life::Open,
            shut_out: None,
            misfit: None,
            wall_clock: ClusterClock::default(),
            stop: None,
            unmapped: Vec::new(),
        }
    }

    /// Like an event, it must be followed by a poll.
    pub fn submit(&mut self, now: Now, call: Call, ticket: Ticket, out: &mut Out) {
        self.env.now = now.instant;
        self.env.waits.begin(ticket, &call, now.instant);
        self.start(call, ticket);
        out.append(&mut self.env.out);
    }

    fn start(&mut self, call: Call, ticket: Ticket) {
        if let Call::Change { caller, change, .. } = &call
            && let Err(errno) = caller.check().and(change.check())
        {
            return self.env.finish(ticket, Err(errno.into()));
        }
        match call {
            Call::Close { patience } => self.start_closing(ticket, patience),
            _ if !matches!(self.life, Life::Open) => self.env.finish(ticket, Err(Error::Closed)),
            Call::Read { .. } | Call::Change { .. } if self.shut_out.is_some() => {
                self.env.finish(ticket, Err(self.shut_out.clone().expect("it is shut out")));
            }
            Call::Read { .. } | Call::Change { .. } if self.has_stopped() => {
                self.env.finish(ticket, Err(Error::Stopped))
            }
            Call::Change { .. } if self.env.config.snapshot.is_some() => {
                self.env.finish(ticket, Err(Errno::ReadOnly.into()))
            }
            _ if self.is_unmapped(&call) => self.await_map(ticket, call),
            _ if self.is_giving_back(ticket) => self.route(call, ticket),
            _ => self.offer_to_kept_locks(ticket, call).into_iter().for_each(|call| self.route(call, ticket)),
        }
    }

    fn route(&mut self, call: Call, ticket: Ticket) {
        match call {
            Call::Close { .. } => unreachable!("it goes to no rank"),
            Call::Read { caller, read } => self.start_read(ticket, caller, read),
            Call::Change { caller, change, session } => {
                if !matches!(change, Change::UseProgram { .. }) {
                    self.env.sync_habit.note_change();
                }
                let (named, serial) = (self.named_by(&change), self.env.next_serial());
                self.place(Order {
                    ticket,
                    serial,
                    named,
                    is_held: false,
                    carried: Vec::new(),
                    has_waited: false,
                    caller,
                    grounds: Box::default(),
                    change,
                    through: session,
                    detours: 0,
                    given: None,
                    is_abandoned: false,
                    is_withdrawn: false,
                });
            }
            Call::UseProgram { file, how } => self.use_program(ticket, file, how),
            Call::Sync { caller, of } => self.start_sync(ticket, &caller, of),
        }
    }

    /// For a call whose caller has gone. A read ends, so that killed jobs leave nothing behind while a rank is down.
    /// A change of names, attributes or length happens only if a rank makes it before its deadline, lest it undo what a rerun has done.
    pub fn abandon(&mut self, ticket: Ticket) {
        if self.reads.remove(&ticket).is_some()
            || self.abandon_sync(ticket)
            || self.abandon_change(ticket)
            || self.env.programs.abandon(ticket)
        {
            self.env.finish(ticket, Err(Error::Abandoned));
        }
    }

    pub fn next_notice(&mut self) -> Option<Notice> {
        let notice = self.env.notices.pop_front()?;
        if let Notice::Done { result: Ok(value), .. } = &notice {
            self.sealed.note(value);
        }
        Some(notice)
    }

    /// Keeps an unlinked inode from being purged, and any inode open to this credential, until as many calls of `let_go`.
    pub fn hold(&mut self, ino: Ino) {
        *self.held.entry(ino).or_default() += 1;
        self.tokens.hold(ino);
        self.routes.hold(ino);
    }

    pub fn let_go(&mut self, ino: Ino) {
        if let btree_map::Entry::Occupied(mut holds) = self.held.entry(ino) {
            *holds.get_mut() -= 1;
            if *holds.get() == 0 {
                holds.remove();
                self.tokens.let_go(ino);
                self.routes.let_go(ino);
            }
        }
    }

    /// The proof that a limited credential has been shown this file, unless that has been forgotten.
    pub fn token(&self, file: Ino) -> Option<OpenToken> {
        self.tokens.get(file)
    }

    pub fn learn_token(&mut self, token: OpenToken) {
        self.tokens.learn(token);
    }

    /// Keeps a file that is held from being sealed, until as many calls of `end_writing`.
    pub fn begin_writing(&mut self, file: Ino) {
        *self.writing.entry(file).or_default() += 1;
    }

    /// Says whether a poll must follow.
    pub fn end_writing(&mut self, file: Ino) -> bool {
        if let Some(writers @ 2..) = self.writing.remove(&file) {
            self.writing.insert(file, writers - 1);
            return false;
        }
        self.env.programs.review_soon((file, ProgramUse::Write))
    }

    /// Keeps the client from ending a session of its own accord, until as many calls of `end_stay`.
    /// False if it has ended.
    pub fn stay(&mut self, id: SessionId) -> bool {
        self.live_session(id).map(|session| session.stays += 1).is_some()
    }

    pub fn end_stay(&mut self, id: SessionId) {
        if let Some(session) = self.live_session(id) {
            session.stays -= 1;
        }
    }

    fn live_session(&mut self, id: SessionId) -> Option<&mut Session> {
        self.sessions.get_mut(&id.rank).map(|session| &mut **session).filter(|session| session.id == id)
    }

    /// Whether the session has not been seen to end.
    pub fn is_live(&self, id: SessionId) -> bool {
        self.sessions.get(&id.rank).is_some_and(|session| session.id == id)
    }

    /// Whether the session is sure to be alive at `now`. A rank evicts none whose lease still runs.
    pub fn is_surely_live(&mut self, now: Instant, id: SessionId) -> bool {
        self.live_session(id).is_some_and(|session| session.cache.has_lease(now))
    }

    /// Where a request about the inode would go.
    pub fn rank_of(&self, node: rankfs_proto::Handle) -> RankId {
        self.routes.rank_of(node)
    }

    /// Whether the inode's rank says that the store has no room for new writes.
    pub fn is_store_full_at(&self, node: rankfs_proto::Handle) -> bool {
        self.sessions.get(&self.rank_of(node)).is_some_and(|session| session.is_store_full)
    }

    /// Whether the file's rank says that one of the accounts which it is charged to has used up its bytes.
    pub fn is_over_quota(&self, file: rankfs_proto::Handle, core: &rankfs_proto::Core) -> bool {
        let full = || self.sessions.get(&self.rank_of(file)).map(|session| &session.full_quotas);
        core.accounts().any(|account| full().is_some_and(|full| full.contains(&account)))
    }

    /// Why no rank will serve the client again, if that is so.
    pub fn why_shut_out(&self) -> Option<&Error> {
        self.shut_out.as_ref()
    }

    /// Why it never began, if its release is newer than the cluster's level.
    pub fn misfit(&self) -> Option<Misfit> {
        self.misfit
    }

    pub fn is_revoked(&self) -> bool {
        matches!(self.shut_out, Some(Error::Refused(_))) && self.misfit.is_none()
    }

    /// The newest map seen. It has no ranks until a monitor has answered.
    pub fn map(&self) -> &RankMap {
        &self.routes.map
    }

    pub fn secret(&self) -> u64 {
        self.env.secret
    }

    pub fn stats(&self) -> Stats {
        let sessions = || self.sessions.values();
        Stats {
            capabilities: sessions().map(|session| session.cache.capabilities() as u64).sum(),
            sessions: sessions().filter(|session| session.link.is_welcomed()).count() as u64,
            ..self.env.stats
        }
    }

    /// The session with a rank, which is opened if there is none.
    fn session(&mut self, rank: RankId) -> (&mut Session, &mut Env) {
        let session = self.sessions.entry(rank).or_insert_with(|| {
            let mut session = Box::new(Session::new(rank, &mut self.env));
            session.follow(&self.routes.map, &self.tokens, &mut self.env);
            session
        });
        (session, &mut self.env)
    }

    fn on_message(&mut self, conn: Conn, message: Message) {
        match (Peer::of(conn), message) {
            (Peer::Monitor, Message::Control(control)) => match *control {
                Control::Map(map) => self.hear_map(conn, map),
                Control::MapUpdate(update) => {
                    if let Some(map) = self.monitors.on_update(conn, &update) {
                        self.hear_map(conn, map);
                    }
                }
                Control::Lull(lull) => {
                    let there = self.sessions.values_mut().filter(|session| session.host == lull.rank);
                    there.for_each(|session| session.silence.on_lull(lull, self.env.now));
                }
                Control::ReplaysWanted(question) => {
                    if let Some(replays) = self.sessions.values().find_map(|it| it.replays_for(question)) {
                        self.env.send(conn, Control::Replays(replays));
                    }
                }
                Control::StoredMap { asked_at, version, age } => {
                    if let Some(map) =
                        self.monitors.on_stored_map(conn, self.routes.map.version, version, (asked_at, age))
                    {
                        self.take_map(map);
                    }
                }
                Control::Revoked => self.shut_out(Error::Refused(REVOKED.to_owned())),
                _ => {}
            },
            (Peer::Rank(rank), Message::ToClient(message)) => self.on_rank_message(rank, conn, message),
            _ => tracing::debug!(?conn, "ignoring a message that is not for a client"),
        }
    }

    fn hear_map(&mut self, conn: Conn, map: Arc<RankMap>) {
        self.monitors.on_map(conn, &map, &mut self.env);
        if self.monitors.have_all_lost(self.routes.map.version, &mut self.env) {
            self.take_map(map);
        } else {
            self.on_map(map);
        }
        self.review_unmapped();
    }

    fn on_map(&mut self, map: Arc<RankMap>) {
        if map.supersedes(&self.routes.map) || self.routes.map.ranks.is_empty() {
            self.take_map(map);
        }
    }

    fn take_map(&mut self, map: Arc<RankMap>) {
        if self.routes.map.generation().is_some_and(|ours| Some(ours) != map.generation()) {
            tracing::error!("{}", Error::Restored);
            return self.shut_out(Error::Restored);
        }
        // The level never falls, so a later map that says so is from a monitor that lags.
        if self.routes.map.ranks.is_empty()
            && let Err(misfit) = self.env.config.level.check_client(map.level, self.env.config.is_command)
        {
            self.misfit = Some(misfit);
            return self.shut_out(Error::Refused(misfit.to_string()));
        }
        self.monitors.follow(&map, &mut self.env);
        self.routes.map = map;
        self.goodbyes.tick(&self.routes.map, &mut self.env);
        for rank in self.ranks() {
            // A rank retires only once its sessions have left or been evicted, and its heir can say which.
            let was_joined = self.sessions.get(&rank).is_some_and(|session| !session.new);
            if self.routes.map.resolve(rank) != rank && !was_joined {
                self.end_session(rank, Ending::Retired, None);
            } else if let Some(session) = self.sessions.get_mut(&rank) {
                session.follow(&self.routes.map, &self.tokens, &mut self.env);
            }
        }
    }

    fn on_rank_message(&mut self, rank: RankId, conn: Conn, message: ToClient) {
        let (env, session) = (&mut self.env, self.sessions.get_mut(&rank));
        session.iter().for_each(|session| rankfs_proto::prefetch::prefetch::<Session>(session));
        let Some(session) = session.filter(|session| session.link.is(conn)) else {
            if matches!(message, ToClient::Farewell) {
                self.goodbyes.on_farewell(conn, env);
            }
            return;
        };
        session.link.heard(env);
        env.seen.note_message(&message);
        self.censuses.note_progress(rank, &message, &mut session.link);
        let renews = matches!(message, ToClient::Answer { .. });
        match message {
            ToClient::Welcome if session.link.is_welcomed() => {}
            ToClient::Welcome => self.on_welcome(rank),
            ToClient::Evicted { committed } => self.end_session(rank, Ending::Evicted, committed),
            ToClient::Refused { reason } => self.end_session(rank, Ending::Refused(reason), None),
            ToClient::Answer { id, answer } | ToClient::AnswerWithoutLease { id, answer } => {
                if let Some(asked) = session.on_answer(id, &answer, renews, env) {
                    self.on_answer(rank, asked, answer);
                    self.trim_cache();
                }
            }
            ToClient::Reply { id, outcome, early, cacheable, directory, hurried } => {
                self.note_own_version(rank, &outcome);
                self.learn_from_reply(rank, id, &outcome, cacheable, directory);
                self.on_reply(rank, id, outcome, early, hurried);
                self.trim_cache();
            }
            ToClient::Time(told) => {
                // The ranks have one time between them, so they count as one source.
                let told = told.open(env.config.level);
                told.into_iter().for_each(|&told| self.wall_clock.hear(env.now, 0, told, 1))
            }
            ToClient::Clock(clock) => session.link.on_clock(clock, env),
            ToClient::StillWanted { id, question, clock } => {
                session.link.on_clock(clock, env);
                self.on_still_wanted(rank, id, question);
            }
            ToClient::Tokens(tokens) => tokens.into_iter().for_each(|token| self.tokens.learn(token)),
            ToClient::Busy(request) => session.deferrals.add(request, env),
            ToClient::Deposited { rank, number } => self.on_deposited(rank, number),
            ToClient::NotCarried(id) => self.on_not_carried(rank, id),
            ToClient::Safe { through } => self.on_safe(rank, through),
            ToClient::Renewed { sent, lease: Some(lease) } => {
                session.link.on_lease();
                session.link.on_renewed(sent, env);
                session.silence.confirm(sent.min(env.now));
                let had_lapsed = !session.cache.has_lease(env.now);
                session.cache.renew(sent.min(env.now) + lease);
                if had_lapsed {
                    self.answer_from_cache(rank);
                }
            }
            ToClient::Renewed { sent, lease: None } => session.link.on_renewed(sent, env),
            ToClient::Delayed { sessions } => session.link.congestion.on_crowd(sessions),
            ToClient::Farewell => {}
            ToClient::Revoke { serial, resources } => session.on_revoke(serial, &resources, env),
            ToClient::Accessed(times) => {
                times.into_iter().for_each(|(ino, at)| session.cache.set_atime(ino, at))
            }
            ToClient::RecallPages(file) => self.on_recall(rank, file, None),
            ToClient::RecallRanges(file, recall) => self.on_recall(rank, file, Some(recall)),
            ToClient::Passed(file, no) => _ = self.env.pages.passed.insert((file, rank, no)),
            ToClient::PassedAreGone(file, no) => _ = self.env.pages.passed.remove(&(file, rank, no)),
            // Only a holder of release 0.3.0 sends it, and only for a lease that this client never takes.
            ToClient::RecallLog { .. } => {}
            ToClient::RecallSize(file) => self.on_size_recall(rank, file),
            ToClient::SizeUnleased(file) => self.on_size_unleased(rank, file),
            ToClient::PagesRefused(file) => self.on_pages_refused(file),
            ToClient::Allowances(allowances) => {
                env.has_heard_of_limits = true;
                session.meter.set_allowances(env, &allowances);
            }
            ToClient::MayRest(rest) => {
                session.link.may_rest = rest;
                env.wake_by(env.now);
            }
            ToClient::Outline { census, parts } => self.on_outline(rank, census, &parts),
            ToClient::Candidates(candidates) => session.candidates = candidates,
            ToClient::Census(census) => self.on_census(rank, conn, census),
            ToClient::WriterCensus(census) => self.on_writer_census(conn, census, Bound::Unbounded),
            ToClient::MoreWriters { census, after } => {
                self.on_writer_census(conn, census, Bound::Excluded(after))
            }
            ToClient::LockWanted { file, number } => self.on_lock_wanted(conn, file, number),
            ToClient::LockFree { file, lock } => self.locks.calls.push_back((file, lock)),
            ToClient::LockAwaited { file, held, mark, hops } => self.on_lock_awaited(file, held, mark, hops),
            ToClient::StoreFull(is_full) => session.is_store_full = is_full,
            ToClient::QuotasFull(accounts) => {
                for &(account, is_full) in &*accounts {
                    _ = if is_full {
                        session.full_quotas.insert(account)
                    } else {
                        session.full_quotas.remove(&account)
                    };
                }
            }
            ToClient::ProgramWanted(file, how) => self.on_program_wanted(file, how),
            ToClient::MayWriteProgram(id) => self.on_may_write_program(rank, id),
            ToClient::Leave => {
                session.leaving = true;
                env.wake_by(env.now);
            }
        }
    }

    /// Reads that waited only for the lease are not sent, which spares a new holder their share of its arrears.
    fn on_welcome(&mut self, rank: RankId) {
        self.env.pages.forget_earlier_connections(rank);
        let (session, _) = self.session(rank);
        session.cache.renew(session.link.dialed_at + CACHE_LEASE);
        session.silence.confirm(session.link.dialed_at);
        session.is_store_full = false;
        session.full_quotas.clear();
        self.answer_from_cache(rank);
        self.review_doubt();
        let session = self.sessions.get_mut(&rank).expect("it was just there");
        session.forget_queries(|ticket| self.reads.contains_key(&ticket) || self.tallies.contains(ticket));
        session.on_welcome(&mut self.env);
        let session = session.id;
        self.repeat_idle_programs(session);
    }

    fn on_closed(&mut self, conn: Conn) {
        match Peer::of(conn) {
            Peer::Monitor | Peer::Relay => {
                self.monitors.on_closed(conn, &mut self.env);
                self.appeals.on_closed(conn);
            }
            Peer::Rank(rank) => match self.sessions.get_mut(&rank).filter(|session| session.link.is(conn)) {
                Some(session) => session.link.on_closed(&mut self.env),
                None => {
                    self.env.spares.on_closed(conn);
                    self.goodbyes.on_closed(conn, &mut self.env);
                }
            },
        }
    }

    /// Fires every timer that is due. Each part says when it next wants to be woken.
    fn tick(&mut self) {
        self.env.wake = Instant::NEVER;
        self.env.send_overdue();
        self.review_doubt();
        let mut worried = !self.unmapped.is_empty() || self.goodbyes.is_overdue(&mut self.env);
        for session in self.sessions.values_mut() {
            session
                .forget_queries(|ticket| self.reads.contains_key(&ticket) || self.tallies.contains(ticket));
            let (held, writing) = (&self.held, &self.writing);
            let speak =
                |link: &_, env: &mut _| self.censuses.speak_unasked(held, writing, &self.tokens, link, env);
            let has_locks = session.link.may_rest.is_some() && self.locks.any_through(session.id);
            session.tick((&self.routes.map, &self.tokens), has_locks, speak, &mut self.env);
            worried |= session.is_overdue(&mut self.env);
        }
        if self.shut_out.is_none() {
            self.review_waits();
            self.review_spares();
            self.deposit_for_unreachable_holders();
            self.ask_after_locks();
            self.tick_searches();
            if self.env.pages.has_leases() && self.env.config.snapshot.is_none() {
                self.monitors.listen_to_all(self.env.now);
            }
            self.monitors.tick(worried, &self.routes.map, &mut self.env);
            let sessions = self.sessions.values().map(Box::as_ref);
            self.appeals.tick(sessions, &self.routes.map, &mut self.monitors, &mut self.env);
        }
        self.tick_reads();
        self.tick_changes();
        self.tick_kept_locks();
        self.tick_recalls();
        self.tallies.tick(&mut self.env);
        self.tick_censuses();
        self.env.programs.review_all_soon();
        self.tick_endings();
        self.env.wake = self.env.wake.max(self.env.now + TICK);
    }

    /// Evicts from the largest table that can tell its rank so. Only those grow.
    fn trim_cache(&mut self) {
        let bound = cache::bound(self.env.config.cache_entries);
        let weight: usize = self.sessions.values().map(|session| session.cache.weight()).sum();
        if weight > bound {
            let connected = self.sessions.values_mut().filter(|session| session.link.is_welcomed());
            if let Some(session) = connected.max_by_key(|session| session.cache.weight()) {
                session.release(weight - bound + bound / cache::BATCHES, &mut self.env);
            }
        }
    }

    fn ranks(&self) -> Vec<RankId> {
        self.sessions.keys().copied().collect()
    }
}

impl ClientMachine {
    /// Whatever dates a file, or is compared with a file's times, goes by this.
    pub fn wall_clock(&mut self) -> &mut ClusterClock {
        &mut self.wall_clock
    }
}

impl Machine for ClientMachine {
    type Done = ();

    fn handle(&mut self, now: Now, event: Event<()>, out: &mut Out) {
        self.env.now = now.instant;
        match event {
            Event::Message { conn, message } => self.on_message(conn, message),
            Event::Closed { conn } => self.on_closed(conn),
            Event::Accepted { conn, .. } => self.env.close(conn),
            Event::Done(()) => {}
        }
        out.append(&mut self.env.out);
    }

    fn poll(&mut self, now: Now, out: &mut Out) -> Instant {
        self.env.now = now.instant;
        if matches!(self.life, Life::Closed(_)) {
            return Instant::NEVER;
        }
        if self.env.now >= self.env.wake {
            self.tick();
        }
        self.place_held_changes();
        self.follow_kept_locks();
        self.follow_programs();
        self.finish_syncs();
        self.leave_if_stopped();
        self.go_on_closing();
        self.charge_waits();
        out.append(&mut self.env.out);
        self.env.wake
    }
}
