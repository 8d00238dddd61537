//! Waiting for early replies to be safe, and reporting those that were lost.
//!
//! A mount is shared by strangers, so a loss that was reported only once could go to the wrong job. It is therefore
//! kept for each directory and file that the lost change touched, as well as for its rank and for the whole client.

use std::{collections::BTreeMap, time::Duration};

use rankfs_proto::{Handle, Ino, Instant, RankId, ops::Change, probe::Breach, session::ToRank};

use super::{ClientMachine, Ticket, Value};
use crate::{Lost, Result};

/// Several jobs may have lost changes in one directory, and nothing says whose a sync is. So once one has been told,
/// the inode's syncs go on failing for this long.
const TELL_OTHERS_FOR: Duration = Duration::from_secs(60);
/// Beyond this many, inodes share their records. A sync may then fail needlessly, but none succeeds wrongly.
const MAX_INODES: usize = 1 << 16;
const SHARED_RECORDS: u64 = 1 << 12;

/// Whose syncs must hear of a loss.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Audience {
    Client,
    Rank(RankId),
    Inode(Ino),
    Inodes { remainder: u64 },
}

impl Audience {
    fn sharing_with(ino: Ino) -> Audience {
        Audience::Inodes { remainder: ino.0 % SHARED_RECORDS }
    }
}

/// Each with the time at which it may be forgotten, which is never until a sync has heard of it.
#[derive(Default)]
struct Losses(BTreeMap<Audience, (Lost, Instant)>);

impl Losses {
    fn note(&mut self, rank: RankId, change: &Change, lost: Lost) {
        let touched = [Some(change.home()), change.other()].into_iter().flatten();
        let is_full = self.0.len() >= MAX_INODES;
        let audience = if is_full { Audience::sharing_with } else { Audience::Inode };
        let all = touched.map(|node| audience(node.ino)).chain([Audience::Client, Audience::Rank(rank)]);
        self.0.extend(all.map(|audience| (audience, (lost, Instant::NEVER))));
    }

    /// What a sync of this inode, or of everything, must report.
    fn tell(&mut self, of: Option<Handle>, now: Instant) -> Option<Lost> {
        let Some(Handle { ino, rank }) = of else {
            let (lost, _) = self.0.remove(&Audience::Client)?;
            self.0.retain(|audience, _| !matches!(audience, Audience::Rank(_)));
            return Some(lost);
        };
        let mut told = self.0.remove(&Audience::Rank(rank)).map(|(lost, _)| lost);
        for audience in [Audience::Inode(ino), Audience::sharing_with(ino)] {
            if let Some((lost, until)) = self.0.remove(&audience).filter(|(_, until)| now < *until) {
                self.0.insert(audience, (lost, until.min(now + TELL_OTHERS_FOR)));
                told = Some(lost);
            }
        }
        told
    }
}

struct Sync {
    ticket: Ticket,
    /// None: everything.
    of: Option<Handle>,
    /// It covers the early replies with a lower serial.
    serial: u64,
    lost: Option<Lost>,
}

impl Sync {
    fn covers(&self, rank: RankId, serial: u64) -> bool {
        self.of.is_none_or(|node| node.rank == rank) && serial < self.serial
    }
}

#[derive(Default)]
pub(super) struct Syncs {
    waiting: Vec<Sync>,
    losses: Losses,
}

impl Syncs {
    pub fn note_loss(&mut self, (rank, serial): (RankId, u64), change: &Change, lost: Lost, now: Instant) {
        self.losses.note(rank, change, lost);
        for sync in self.waiting.iter_mut().filter(|sync| sync.covers(rank, serial)) {
            self.losses.tell(sync.of, now);
            sync.lost = Some(lost);
        }
    }

    pub fn take_loss(&mut self, of: Option<Handle>, now: Instant) -> Option<Lost> {
        self.losses.tell(of, now)
    }
}

impl ClientMachine {
    pub(super) fn start_sync(&mut self, ticket: Ticket, of: Option<Handle>) {
        self.flush(of.map(|node| node.rank));
        let lost = self.syncs.take_loss(of, self.env.now);
        self.syncs.waiting.push(Sync { ticket, of, serial: self.env.next_serial(), lost });
    }

    /// Tells one rank, or all, that somebody waits for its early replies to be safe. A poll must follow.
    pub fn flush(&mut self, rank: Option<RankId>) {
        for session in
            self.sessions.values_mut().filter(|session| rank.is_none_or(|rank| rank == session.id.rank))
        {
            if session.window.take_unflushed() {
                session.link.send(ToRank::Flush, &mut self.env);
            }
        }
    }

    pub(super) fn finish_syncs(&mut self) {
        self.syncs.waiting.retain(|sync| {
            let waits = !Breach::EagerSync.planted()
                && self.sessions.iter().any(|(&rank, session)| {
                    session
                        .window
                        .early()
                        .next()
                        .is_some_and(|(_, _, oldest)| sync.covers(rank, oldest.serial))
                });
            if !waits {
                self.env.finish(sync.ticket, verdict(sync.lost));
            }
            waits
        });
    }
}

pub(super) fn verdict(lost: Option<Lost>) -> Result<Value> {
    lost.map_or(Ok(Value::Done), |lost| Err(lost.into()))
}

#[test]
fn losses_take_bounded_space_and_none_is_forgotten() {
    let (mut losses, inodes) = (Losses::default(), 2 * MAX_INODES as u64);
    let dir = |number| Handle { ino: Ino(number), rank: 0 };
    for number in 0..inodes {
        losses.note(0, &Change::Spread { dir: dir(number), on: true }, Lost::Discarded);
    }
    assert!(losses.0.len() <= MAX_INODES + SHARED_RECORDS as usize + 2);
    assert!((0..inodes).all(|number| losses.tell(Some(dir(number)), Instant(0)).is_some()));
}
