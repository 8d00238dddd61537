//! One connection's reader. It runs the namespace's own operations, over the board in place of the database.

use std::sync::Arc;

use parking_lot::Mutex;
use rankfs_database::{Key as RawKey, Miss, Seq, Value, Wanted};
use rankfs_namespace::{
    Area, Budget, Holders, Host, RemoteRows, Step, TaskName, Use, View, Visitor, WorkLimits, queries,
    rows::Key,
};
use rankfs_proto::{
    BlockId, Caller, Ino, Instant, Message, Now, RankId, Resource,
    control::RankMap,
    hash::HashSet,
    machine::{Reader, Reading},
    mark,
    ops::{Answer, Query},
    probe::Breach,
    session::{ToClient, ToRank},
};
use smallvec::SmallVec;

use super::board::{Board, Sighting};
use crate::coherence::holders::{CacheId, Holder};

pub struct SessionReader {
    pub board: Arc<Board>,
    pub rank: RankId,
    pub pass: Mutex<Option<Pass>>,
}

/// The rank's leave to answer for one session.
pub struct Pass {
    pub until: Instant,
    pub holder: Holder,
    pub map: Arc<RankMap>,
    /// Some of the directories in which the session may hold capabilities.
    pub read_grants: HashSet<Ino>,
}

/// An answer that may not be sent yet.
struct Draft {
    id: u64,
    answer: Answer,
    cache: CacheId,
    sightings: SmallVec<[Sighting; 4]>,
    leased: SmallVec<[Resource; 4]>,
}

impl Reader for SessionReader {
    fn read(self: Arc<Self>, now: Now, message: &Message) -> Reading {
        let Message::ToRank(message) = message else { return Reading::Declined };
        let reading = match message {
            ToRank::Query { id, caller, query, snapshot: None }
                if queries::is_about_one_name(query) && message.check().is_ok() =>
            {
                self.draft(now, *id, caller, query).map(|draft| Reading::next(|| self.grant(draft)))
            }
            ToRank::Release(resources) if message.check().is_ok() => self.release(now.instant, resources),
            _ => None,
        };
        reading.unwrap_or(Reading::Declined)
    }
}

impl SessionReader {
    fn draft(&self, now: Now, id: u64, caller: &Caller, query: &Query) -> Option<Box<Draft>> {
        let pass = self.pass.lock();
        let pass =
            pass.as_ref().filter(|pass| now.instant < pass.until && self.board.is_open_at(now.instant))?;
        let (sightings, leased, row) = Default::default();
        let mut host = BoardHost {
            board: &self.board,
            now: now.instant,
            pass,
            sightings,
            leased,
            row,
            needs_the_rank: false,
        };
        let (budget, remote) = (&mut Budget::new(WorkLimits::default()), &mut RemoteRows::default());
        let answer = queries::about_one_name(
            &mut View::new((self.rank, &pass.map), now.wall, &mut host, budget, remote),
            caller,
            query,
        );
        let BoardHost { sightings, leased, needs_the_rank: false, .. } = host else { return None };
        Some(Box::new(Draft { id, answer: answer.ok()?, cache: pass.holder.id, sightings, leased }))
    }

    fn grant(self: Arc<Self>, draft: Box<Draft>) -> Reading {
        let holders = &self.board.holders;
        let is_granted = self.pass.lock().as_ref().is_some_and(|pass| {
            draft.leased.iter().all(|&resource| holders.enter(&pass.holder, holders.scramble(resource)))
        });
        if is_granted { Reading::next(move || self.confirm(*draft)) } else { Reading::Declined }
    }

    /// A draft that fails leaves its capabilities behind. At worst those are revoked needlessly.
    fn confirm(&self, Draft { id, answer, cache, sightings, .. }: Draft) -> Reading {
        if !sightings.into_iter().all(|it| self.board.still_holds(it)) && !Breach::UnconfirmedRead.planted() {
            mark!("reader: a change overtakes its answer");
            return Reading::Declined;
        }
        if self.pass.lock().as_ref().is_none_or(|pass| pass.holder.id != cache) {
            return Reading::Declined;
        }
        mark!("reader: answers a query");
        self.board.count_answer(cache);
        Reading::Done(Some(ToClient::AnswerWithoutLease { id, answer }.into()))
    }

    fn release(&self, now: Instant, resources: &[Resource]) -> Option<Reading> {
        let pass = self.pass.lock();
        self.board.holders.release(&pass.as_ref().filter(|pass| now < pass.until)?.holder, resources);
        Some(Reading::Done(None))
    }
}

/// Nothing that is posted is locked, hidden or awaited, so most of its answers are plain.
struct BoardHost<'a> {
    board: &'a Board,
    now: Instant,
    pass: &'a Pass,
    sightings: SmallVec<[Sighting; 4]>,
    leased: SmallVec<[Resource; 4]>,
    /// The last that was read.
    row: Option<Value>,
    /// Whatever the operation returns is then thrown away.
    needs_the_rank: bool,
}

impl BoardHost<'_> {
    fn give_up<T>(&mut self) -> Result<T, Miss> {
        self.needs_the_rank = true;
        Err(Miss::Damaged)
    }
}

impl Host for BoardHost<'_> {
    fn get(&mut self, key: &[u8]) -> Result<Option<&[u8]>, Miss> {
        let Some((row, sighting)) = Key::decode(key).and_then(|key| self.board.row(&key)) else {
            return self.give_up();
        };
        self.sightings.push(sighting);
        self.row = row;
        Ok(self.row.as_deref())
    }

    fn get_head(&mut self, key: &[u8]) -> Result<Option<&[u8]>, Miss> {
        self.get(key)
    }

    fn scan(&mut self, _: &[u8], _: &[u8], _: Wanted, _: &mut Visitor) -> Result<Option<RawKey>, Miss> {
        self.give_up()
    }

    fn last_record(&self) -> Seq {
        0
    }

    fn lock_holders(&self, _: Resource) -> Holders {
        Holders::default()
    }

    fn hidden_until(&self, _: Resource) -> Seq {
        0
    }

    fn awaits_writers(&self) -> bool {
        false
    }

    fn wait_for_writers(&mut self, _: Area) -> Step<()> {
        Ok(())
    }

    fn lease(&mut self, resource: Resource, scope: Ino, _: Seq, _: bool) -> bool {
        if self.sightings.iter().any(|sighting| sighting.bars_lease(resource, self.now)) {
            return false;
        }
        self.needs_the_rank |= !self.pass.read_grants.contains(&scope);
        self.leased.push(resource);
        true
    }

    fn would_lease(&mut self, _: Resource, _: Ino) -> bool {
        false
    }

    fn vacate(&mut self, _: Ino) -> bool {
        false
    }

    fn use_of(&self, _: Ino) -> Use {
        Use::Possible
    }

    fn is_reserved(&self, _: BlockId) -> bool {
        false
    }

    fn begin(&self, _: TaskName) -> bool {
        false
    }
}
