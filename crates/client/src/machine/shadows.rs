//! Walking a path while the owner of a directory on it is down, by asking the other ranks for their
//! shadows of that directory.
//!
//! Answers [hint](super::shadow_hints) at which ranks have a directory's shadows, but the client cannot be sure. So that a slow rank does
//! not set off a flood, it asks in three stages: the ranks that the hints name; all that it is connected to, once the
//! wait is unlike the owner's usual ones; and much later the others, one at a time.

use std::time::Duration;

use rankfs_proto::{
    Entry, Errno, Instant, Kind, Name, RankId, mark,
    ops::{Answer, Query},
};
use smallvec::SmallVec;

use super::{
    ClientMachine, Read, Ticket, Value,
    env::backoff,
    reads::OpenRead,
    session::{Asked, OVERDUE, Purpose, Session},
};

/// How long a connected owner may serve nothing before shadows are asked for.
const FIRST_PATIENCE: Duration = Duration::from_millis(50);
/// A slow owner may yet fall silent, and a job on another rank must then not wait for as long as 250 ms.
const LONGEST_PATIENCE: Duration = Duration::from_millis(160);
/// How long an owner's slowness is remembered.
const SLOWNESS_REMEMBERED: Duration = Duration::from_secs(10);
/// How long an owner may serve nothing before sessions are opened for the sake of shadows. Most takeovers
/// are over by then. A client that never reached the owner has no cache to live on, and starts sooner.
const STRANGERS_AFTER: Duration = Duration::from_secs(4);
const STRANGERS_AFTER_IF_UNREACHED: Duration = Duration::from_millis(200);
/// An owner whose connection stands also gets this many times the longest that it has lately kept a read
/// waiting. Likewise, a stranger that is slow to answer puts off the next.
const TIMES_ITS_SLOWEST: u32 = 4;
const SLOWEST_REMEMBERED: Duration = Duration::from_secs(60);
/// The same goes for asking all connected ranks, up to this long. A silent owner has been replaced by then.
const LONGEST_BEFORE_ASKING_ALL: Duration = Duration::from_secs(2);
const BETWEEN_STRANGERS: Duration = Duration::from_millis(200);
/// If the owner has a holder and the last stranger is silent too, the likely cause is overload, which
/// every further handshake makes worse.
const AFTER_SILENT_STRANGER: Duration = Duration::from_secs(8);

/// How long to wait for one rank. It doubles whenever the rank turns out to have been merely slow.
#[derive(Default)]
pub(super) struct Patience {
    false_alarms: u32,
    last_false_alarm: Instant,
    /// The longest that it took to answer, and when that was.
    slowest: (Duration, Instant),
    /// When a read that waits for this rank may next open a session with another.
    next_stranger_at: Instant,
    last_stranger_at: Instant,
    /// When a shadow first answered in its place, since it last served.
    outrun_at: Instant,
}

impl Patience {
    fn get(&mut self, now: Instant) -> Duration {
        if now - self.last_false_alarm > SLOWNESS_REMEMBERED {
            self.false_alarms = 0;
        }
        backoff(FIRST_PATIENCE, self.false_alarms, LONGEST_PATIENCE)
    }

    fn slowest(&self, now: Instant) -> Duration {
        let (wait, at) = self.slowest;
        if now - at < SLOWEST_REMEMBERED { wait } else { Duration::ZERO }
    }
}

impl Session {
    /// When to ask all connected ranks, at the earliest, for a read that has waited since then.
    fn asks_all_at(&self, since: Instant, now: Instant) -> Instant {
        if self.link.is_failing() && !self.link.is_welcomed() {
            return now;
        }
        let Patience { outrun_at, .. } = self.patience;
        let silent_since = if outrun_at > self.served_at { outrun_at } else { since.max(self.served_at) };
        let usual = self.patience.slowest(now) * TIMES_ITS_SLOWEST;
        silent_since.max(self.link.congestion.pause_end()) + usual.min(LONGEST_BEFORE_ASKING_ALL)
    }

    /// How long this owner may serve nothing before sessions are opened with other ranks.
    fn strangers_after(&self, now: Instant) -> Duration {
        match (self.link.is_failing(), self.new) {
            (true, true) => STRANGERS_AFTER_IF_UNREACHED,
            (true, false) => STRANGERS_AFTER,
            (false, _) => STRANGERS_AFTER.max(self.patience.slowest(now) * TIMES_ITS_SLOWEST),
        }
    }
}

/// One read's search for a shadow.
#[derive(Default)]
pub(super) struct Hedge {
    /// When the read's latest query was made.
    since: Instant,
    asked: SmallVec<[RankId; 8]>,
    /// One of those had no shadow.
    was_refused: bool,
}

impl OpenRead {
    /// When to ask the connected ranks, if shadows can help this read at all.
    fn hedge_at(&self, owner: &mut Session, now: Instant) -> Option<Instant> {
        // A look-up is rarely of a directory above a subtree, so it shares the timer for overdue requests.
        let least = match self.read {
            Read::Step { .. } | Read::Core { .. } => Duration::ZERO,
            Read::Lookup { .. } if self.found.is_none() => OVERDUE,
            _ => return None,
        };
        // An owner that has served nothing since a shadow outran it is not waited for again at each step of the path.
        let is_known_silent = owner.patience.outrun_at > owner.served_at;
        if is_known_silent || (owner.link.is_failing() && !owner.link.is_welcomed()) {
            return Some(now);
        }
        Some(self.hedge.since.max(owner.served_at) + owner.patience.get(now).max(least))
    }

    /// An empty name asks only for the directory's core.
    fn shadow_query(&self) -> Option<Query> {
        match &self.read {
            Read::Step { dir, name } | Read::Lookup { dir, name } if !name.is_empty() => {
                Some(Query::Shadow { dir: dir.ino, name: name.clone() })
            }
            Read::Core { node } => Some(Query::Shadow { dir: node.ino, name: Name::default() }),
            _ => None,
        }
    }
}

impl ClientMachine {
    /// Whether any rank is known to have no holder, or one that does not answer.
    pub fn knows_of_an_outage(&self) -> bool {
        let is_silent = |owner: &Session| {
            owner.patience.outrun_at > owner.served_at
                || (owner.link.is_failing() && !owner.link.is_welcomed())
        };
        let map = &self.routes.map;
        self.sessions.values().any(|owner| is_silent(owner))
            || map.living().any(|rank| map.ranks[usize::from(rank)].holder.is_none())
    }

    /// Starts the clock on a read whose query has just been made. If shadows are due at once, it asks for them here:
    /// a timer would go through every waiting read for each new one.
    pub(super) fn watch(&mut self, ticket: Ticket, mut open: OpenRead) {
        open.hedge = Hedge { since: self.env.now, ..Hedge::default() };
        self.reads.insert(ticket, open);
        self.hedge(ticket);
    }

    /// Asks whichever ranks are now due to be asked.
    pub(super) fn hedge(&mut self, ticket: Ticket) {
        let Some(open) = self.reads.get_mut(&ticket) else { return };
        let Some(owner) = self.sessions.get_mut(&open.rank) else { return };
        if !open.hedge_at(owner, self.env.now).is_some_and(|time| self.env.is_due(time)) {
            return;
        }
        let Some(query) = open.shadow_query() else { return };
        if !self.env.is_due(owner.asks_all_at(open.hedge.since, self.env.now)) {
            return self.ask_likely_lenders(ticket, query);
        }
        let wait = owner.strangers_after(self.env.now);
        let stranger_at = owner.patience.next_stranger_at.max(open.hedge.since.max(owner.served_at) + wait);

        let map = &self.routes.map;
        let unasked = (0..map.ranks.len() as RankId).filter(|&rank| {
            map.resolve(rank) == rank && rank != open.rank && !open.hedge.asked.contains(&rank)
        });
        let (mut ranks, strangers): (Vec<_>, Vec<_>) =
            unasked.partition(|rank| self.sessions.contains_key(rank));
        if !strangers.is_empty() && !matches!(open.read, Read::Lookup { .. }) && self.env.is_due(stranger_at)
        {
            mark!("client: opened a session to look for a shadow");
            ranks.push(strangers[self.env.secret as usize % strangers.len()]);
            let has_holder = map.ranks.get(usize::from(open.rank)).is_some_and(|slot| slot.holder.is_some());
            let gap = if has_holder { AFTER_SILENT_STRANGER } else { BETWEEN_STRANGERS };
            let next_at = self.env.now + self.env.jitter(gap);
            if let Some(Session { patience, .. }) = self.sessions.get_mut(&open.rank).map(Box::as_mut) {
                (patience.last_stranger_at, patience.next_stranger_at) = (self.env.now, next_at);
            }
            self.env.wake_by(next_at);
        }
        self.ask_for_shadows(ticket, &ranks, &query);
    }

    /// Asks the connected ranks that may have the shadow. Of several that should, it asks the one that has served most
    /// lately, and the rest only if that has none.
    fn ask_likely_lenders(&mut self, ticket: Ticket, query: Query) {
        let Some(open) = self.reads.get(&ticket) else { return };
        let (Query::Shadow { dir, name }, Some(owner)) = (&query, self.sessions.get_mut(&open.rank)) else {
            return;
        };
        // The cache's lease may have lapsed, which does not matter for a hint.
        let (likely, should_have_it) = match owner.cache.entry(*dir, name) {
            _ if name.is_empty() => (self.shadow_hints.of(*dir), true),
            Some(Some(Entry { handle, kind: Kind::Directory })) => {
                (self.shadow_hints.of(handle.ino).with(self.routes.rank_of(handle)), true)
            }
            Some(_) => return,
            None => (self.shadow_hints.of(*dir), false),
        };
        let is_unasked = |rank| rank != open.rank && likely.has(rank) && !open.hedge.asked.contains(&rank);
        let lenders = self.sessions.iter().filter(|(rank, _)| is_unasked(**rank));
        let ranks: SmallVec<[RankId; 8]> = if !should_have_it || open.hedge.was_refused {
            lenders.map(|(&rank, _)| rank).collect()
        } else {
            let best = lenders.max_by_key(|(_, it)| (it.link.is_welcomed(), it.served_at));
            best.filter(|_| open.hedge.asked.is_empty()).map(|(&rank, _)| rank).into_iter().collect()
        };
        self.ask_for_shadows(ticket, &ranks, &query);
    }

    fn ask_for_shadows(&mut self, ticket: Ticket, ranks: &[RankId], query: &Query) {
        let Some(open) = self.reads.get_mut(&ticket) else { return };
        open.hedge.asked.extend_from_slice(ranks);
        let caller = open.caller.clone();
        for &rank in ranks {
            let (session, env) = self.session(rank);
            session.ask(
                Asked { ticket, purpose: Purpose::Shadow, caller: caller.clone(), query: query.clone() },
                env,
            );
        }
    }

    pub(super) fn on_shadow(&mut self, rank: RankId, ticket: Ticket, answer: Answer) {
        if matches!(answer, Answer::Lookup { .. }) && !self.lenders.contains(&rank) {
            self.lenders.push(rank);
        }
        let Some(open) = self.reads.get_mut(&ticket) else { return };
        open.hedge.was_refused |= answer == Answer::NoShadow;
        if open.hedge.asked.last() == Some(&rank)
            && let Some(owner) = self.sessions.get_mut(&open.rank)
        {
            let took = self.env.now - owner.patience.last_stranger_at.max(open.hedge.since);
            let next_at = self.env.now + self.env.jitter(BETWEEN_STRANGERS.max(took * TIMES_ITS_SLOWEST));
            owner.patience.next_stranger_at = owner.patience.next_stranger_at.min(next_at);
            self.env.wake_by(next_at);
        }
        if let (Answer::Lookup { .. }, Some(owner)) = (&answer, self.sessions.get_mut(&open.rank))
            && owner.patience.outrun_at <= owner.served_at
        {
            owner.patience.outrun_at = self.env.now;
        }
        if let Answer::Lookup { entry, .. } = &answer {
            entry.value.into_iter().for_each(|entry| self.routes.note_entry(entry));
        }
        let result = match answer {
            Answer::Error(Errno::Denied) if !matches!(open.read, Read::Core { .. }) => {
                Err(Errno::Denied.into())
            }
            Answer::Lookup { dir, .. } if matches!(open.read, Read::Core { .. }) => {
                Ok(Value::Core(dir.value))
            }
            Answer::Lookup { entry, node, .. } => match (entry.value, node) {
                (Some(entry), Some(node)) if matches!(open.read, Read::Step { .. }) => {
                    open.value(self.routes.update(entry.handle), &node)
                }
                (Some(entry), _)
                    if open.found.is_none() && self.routes.rank_of(entry.handle) != open.rank =>
                {
                    let open = self.reads.remove(&ticket).expect("it was just there");
                    return self.follow_entry(ticket, open, entry);
                }
                _ => return,
            },
            Answer::NoShadow => return self.hedge(ticket),
            _ => return,
        };
        mark!("client: a shadow answered a read");
        self.reads.remove(&ticket);
        self.env.finish(ticket, result);
    }

    /// A session that was asked for shadows has ended, and the next may be asked again.
    pub(super) fn forget_shadow(&mut self, rank: RankId, ticket: Ticket) {
        if let Some(open) = self.reads.get_mut(&ticket) {
            open.hedge.asked.retain(|asked| *asked != rank);
        }
    }

    /// The owner has answered. If that was on the connection that it was asked on, it was only slow.
    pub(super) fn note_slowness(&mut self, open: &OpenRead) {
        let Some(owner) = self.sessions.get_mut(&open.rank) else { return };
        if owner.link.dialed_at > open.hedge.since {
            return;
        }
        let now = self.env.now;
        if now - open.hedge.since >= owner.patience.slowest(now) {
            owner.patience.slowest = (now - open.hedge.since, now);
        }
        if !open.hedge.asked.is_empty() && owner.patience.last_false_alarm <= open.hedge.since {
            owner.patience.false_alarms += 1;
            owner.patience.last_false_alarm = now;
        }
    }
}
