//! Block ids. A rank journals them before they are used, so that it can delete what a dead client never committed.
//!
//! A session may hold only so many, and an id is held until its block is committed. So a writer that finds none
//! waits, and blocks that take scarce ones are committed at once. A commit can wait for long, such as for another
//! rank that is down, so no user may take the last ids.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use rankfs_proto::{
    BlockId, Caller, Errno, Instant, RankId,
    block::BlockName,
    mark,
    ops::{Change, Outcome},
    probe::Breach,
};

use super::{
    Settings,
    outbox::{Outbox, Purpose},
    shares::Share,
};
use crate::{Error, SessionId, Value, machine::ClientMachine};

/// The rank deletes every unused id when a session ends, so a client that writes little asks for few.
const FIRST_REFILL: usize = 8;
const MAX_REFILL: usize = 256;
const RETRY_AFTER: Duration = Duration::from_millis(100);
/// A user may hold this many ids for each one that nobody does.
const TAKEN_FOR_EACH_LEFT: usize = 3;

/// Ids of one session. Their blocks can be committed only through it.
#[derive(Clone)]
pub struct Reserved {
    pub session: SessionId,
    pub names: Vec<BlockName>,
    /// Whose share they count against.
    pub uid: u32,
    /// So few are left that others may soon wait for these.
    pub scarce: bool,
}

impl Reserved {
    pub fn held(&self) -> Held {
        Held { session: self.session, uid: self.uid, count: self.names.len() }
    }
}

/// What to give back once the rank no longer counts some ids as the session's.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Held {
    session: SessionId,
    uid: u32,
    count: usize,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Taker {
    Writer,
    /// It may take the last few, since the commits that would free the others may be waiting for it.
    Compaction,
}

pub struct Reservations {
    settings: Settings,
    by_rank: BTreeMap<RankId, Supply>,
}

#[derive(Default)]
struct Supply {
    session: Option<SessionId>,
    free: VecDeque<BlockName>,
    /// Neither committed nor released yet. While there are any, the session stays with a rank that is draining.
    taken: usize,
    taken_by_user: BTreeMap<u32, usize>,
    last_refill: usize,
    refill: Refill,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Refill {
    #[default]
    Idle,
    Asked,
    Resting(Instant),
    /// The next taker who finds too few is told.
    Refused(Errno),
}

impl Reservations {
    pub fn new(settings: Settings) -> Reservations {
        Reservations { settings, by_rank: BTreeMap::new() }
    }

    /// Ids for a user's file on `rank`, or None if the taker must wait.
    pub fn take(
        &mut self,
        (client, outbox): (&mut ClientMachine, &mut Outbox),
        Share { rank, uid }: Share,
        count: usize,
        taker: Taker,
    ) -> Result<Option<Reserved>, Errno> {
        // New blocks keep away from a rank that is being drained, or it might wait for one commit after another.
        let rank = client.map().resolve_ahead(rank);
        let (supply, most) = (self.by_rank.entry(rank).or_default(), self.settings.reserved_blocks);
        if supply.session.is_some_and(|session| !client.is_live(session)) {
            *supply = Supply { refill: supply.refill, ..Supply::default() };
        }
        let for_writers = most - self.settings.compactions;
        let has_room = match taker {
            Taker::Writer => {
                let own = supply.taken_by_user.get(&uid).copied().unwrap_or(0);
                let left = for_writers.saturating_sub(supply.taken);
                count <= left && own < TAKEN_FOR_EACH_LEFT * left
            }
            Taker::Compaction => supply.taken + count <= most,
        };
        if !has_room {
            mark!("contents: an upload waits because its session may hold no more block ids");
            return if Breach::ReservationsFail.planted() { Err(Errno::TooBig) } else { Ok(None) };
        }
        let reserved = supply.session.filter(|_| supply.free.len() >= count).map(|session| {
            if supply.taken == 0 {
                client.stay(session);
            }
            supply.taken += count;
            *supply.taken_by_user.entry(uid).or_default() += count;
            let scarce = supply.taken > (for_writers - self.settings.blocks_in_an_append()) / 2;
            Reserved { session, names: supply.free.drain(..count).collect(), uid, scarce }
        });
        let wanted = (2 * supply.last_refill).clamp(FIRST_REFILL, MAX_REFILL);
        let wanted = wanted.min(most.saturating_sub(supply.taken + supply.free.len()));
        let is_low = reserved.is_none() || supply.free.len() < supply.last_refill / 2;
        match supply.refill {
            Refill::Refused(errno) if reserved.is_none() => {
                supply.refill = Refill::Idle;
                return Err(errno);
            }
            Refill::Idle if is_low && wanted > 0 => {
                supply.refill = Refill::Asked;
                let change = Change::ReserveBlocks { rank, count: wanted as u32 };
                outbox.change(Purpose::Reserve(rank), &no_user(), change, None);
            }
            _ => {}
        }
        Ok(reserved)
    }

    pub fn on_reserved(&mut self, now: Instant, asked: RankId, answer: Result<Value, Error>) {
        let refill = match answer {
            Ok(Value::Changed { outcome: Outcome::Blocks { first, count, place }, session, .. }) => {
                let supply = self.by_rank.entry(session.rank).or_default();
                if supply.session != Some(session) {
                    *supply = Supply { session: Some(session), refill: supply.refill, ..Supply::default() };
                }
                supply.last_refill = count as usize;
                let ids = (0..count.min(MAX_REFILL as u32)).map(|n| BlockId(first.0.wrapping_add(n.into())));
                supply.free.extend(ids.map(|id| BlockName { place, id }));
                Refill::Idle
            }
            // The rank's own bound, or a session that has just ended, is a reason to wait and no more.
            Ok(Value::Changed { outcome: Outcome::Error(Errno::TooBig | Errno::Again), .. })
            | Err(Error::Lost(_) | Error::SessionEnded) => Refill::Resting(now + RETRY_AFTER),
            Ok(Value::Changed { outcome: Outcome::Error(errno), .. }) => Refill::Refused(errno),
            Ok(_) => Refill::Refused(Errno::Io),
            Err(error) => Refill::Refused(error.errno()),
        };
        self.by_rank.entry(asked).or_default().refill = refill;
    }

    /// For ids that no commit will name. The rank deletes their blocks, and does so anyway if the session has ended.
    pub fn release(&mut self, outbox: &mut Outbox, reserved: Reserved) {
        mark!("contents: block ids are released");
        let ids = reserved.names.iter().map(|name| name.id).collect();
        let change = Change::ReleaseBlocks { rank: reserved.session.rank, ids };
        outbox.change(Purpose::Release(reserved.held()), &no_user(), change, Some(reserved.session));
    }

    pub fn on_used(&mut self, client: &mut ClientMachine, Held { session, uid, count }: Held) {
        if let Some(supply) =
            self.by_rank.get_mut(&session.rank).filter(|supply| supply.session == Some(session))
        {
            supply.taken -= count;
            match supply.taken_by_user[&uid] - count {
                0 => supply.taken_by_user.remove(&uid),
                left => supply.taken_by_user.insert(uid, left),
            };
            if supply.taken == 0 {
                client.end_stay(session);
            }
        }
    }

    /// Ends the rests that are over, and says when the next one is.
    pub fn tick(&mut self, now: Instant) -> Instant {
        let mut wake = Instant::NEVER;
        for supply in self.by_rank.values_mut() {
            match supply.refill {
                Refill::Resting(until) if until <= now => supply.refill = Refill::Idle,
                Refill::Resting(until) => wake = wake.min(until),
                _ => {}
            }
        }
        wake
    }
}

/// Every user's writes wait for these changes, so they must not queue in any one user's share of the window.
fn no_user() -> Caller {
    Caller::with_unknown_groups(u32::MAX, u32::MAX)
}

impl Reservations {
    /// The ids that nobody has taken. They count against their sessions for as long as those last.
    pub fn save(&self) -> Vec<(SessionId, Vec<BlockName>)> {
        self.by_rank
            .values()
            .filter_map(|it| Some((it.session?, it.free.iter().copied().collect())))
            .collect()
    }

    pub fn resume(&mut self, saved: Vec<(SessionId, Vec<BlockName>)>) {
        for (session, free) in saved {
            self.by_rank.insert(
                session.rank,
                Supply { session: Some(session), free: free.into(), ..Supply::default() },
            );
        }
    }
}
