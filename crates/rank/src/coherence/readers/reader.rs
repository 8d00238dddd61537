//! One connection's reader. It runs the namespace's own operations, over the board in place of the database.

use std::sync::Arc;

use parking_lot::Mutex;
use rankfs_database::{Key as RawKey, Miss, Seq, Value, Wanted};
use rankfs_namespace::{
    Area, Budget, Holders, Host, RemoteRows, Step, TaskName, Use, View, Visitor, WorkLimits,
    access::{authority, confine},
    queries,
    rows::{Key, SessionNo},
};
use rankfs_proto::{
    BlockId, Caller, Identity, Ino, Instant, Message, Now, RankId, Resource,
    control::RankMap,
    hash::HashSet,
    machine::{Reader, Reading},
    mark,
    ops::{Query, WholeDirectory},
    probe::Breach,
    session::{ToClient, ToRank},
    token::ClusterKey,
};
use smallvec::SmallVec;

use super::{
    MAX_ROWS,
    board::{Board, Sighting},
    grants::OwedGrant,
};
use crate::{
    accounts::Account,
    coherence::{
        holders::{CacheId, Holder},
        tokens,
    },
};

pub struct SessionReader {
    pub board: Arc<Board>,
    pub rank: RankId,
    pub session: SessionNo,
    pub identity: Identity,
    pub key: ClusterKey,
    pub pass: Mutex<Option<Pass>>,
}

/// The rank's leave to answer for one session.
pub struct Pass {
    pub until: Instant,
    pub holder: Holder,
    pub map: Arc<RankMap>,
    /// Only of a limited credential. Any other's capabilities are counted in the next round of upkeep, which spares the
    /// threads a shared counter.
    pub account: Option<Account>,
    /// Some of the directories in which the session may hold capabilities.
    pub read_grants: HashSet<Ino>,
    /// How many more the reader may [give](super::grants).
    pub grants_left: usize,
}

/// An answer that may not be sent yet.
struct Draft {
    messages: Vec<Message>,
    cache: CacheId,
    grounds: Grounds,
}

/// What an answer rests on, and what it gives.
#[derive(Default)]
struct Grounds {
    sightings: SmallVec<[Sighting; 4]>,
    leased: SmallVec<[Resource; 4]>,
    new_grants: SmallVec<[Ino; 2]>,
}

impl Reader for SessionReader {
    fn read(self: Arc<Self>, now: Now, message: &Message) -> Reading {
        let Message::ToRank(message) = message else { return Reading::Declined };
        let reading = match message {
            ToRank::Query { id, caller, query, snapshot: None }
                if queries::is_plain(query) && message.check().is_ok() =>
            {
                self.draft(now, *id, caller.clone(), query).map(|draft| Reading::next(|| self.grant(draft)))
            }
            ToRank::Release(resources) if message.check().is_ok() => self.release(now.instant, resources),
            _ => None,
        };
        reading.unwrap_or(Reading::Declined)
    }
}

impl SessionReader {
    fn draft(&self, now: Now, id: u64, mut caller: Caller, query: &Query) -> Option<Box<Draft>> {
        let (pass, board, identity) = (self.pass.lock(), &*self.board, &self.identity);
        let pass = pass.as_ref().filter(|pass| now.instant < pass.until && board.is_open_at(now.instant))?;
        if pass.account.as_ref().is_some_and(|account| !account.may_cache()) {
            return None;
        }
        pass.holder.prefetch();
        authority::vet(identity, &self.key, &mut caller);
        let (grounds, row) = Default::default();
        let mut host = BoardHost { board, now: now.instant, pass, grounds, row, needs_the_rank: false };
        let (budget, remote) = (&mut Budget::new(WorkLimits::default()), &mut RemoteRows::default());
        let (answer, earns_tokens) = {
            let view = &mut View::new((self.rank, &pass.map), now.wall, &mut host, budget, remote);
            confine::check_query(view, identity, &caller, query).ok()?;
            let asker = queries::Reader { identity, caller: &caller, client: 0 };
            (queries::run(view, &board.pages, &asker, query).ok()?, !view.plan.earns_no_tokens)
        };
        let BoardHost { grounds, needs_the_rank: false, .. } = host else { return None };
        let shown = tokens::shown_by_answer(query, &answer).filter(|_| earns_tokens);
        let tokens = tokens::signed(&self.key, (identity, None), shown);
        let mut messages = Vec::with_capacity(1 + usize::from(tokens.is_some()));
        messages.extend(tokens.map(Message::from));
        messages.push(ToClient::AnswerWithoutLease { id, answer }.into());
        Some(Box::new(Draft { messages, cache: pass.holder.id, grounds }))
    }

    fn grant(self: Arc<Self>, draft: Box<Draft>) -> Reading {
        let (holders, Grounds { leased, new_grants, .. }) = (&self.board.holders, &draft.grounds);
        let is_granted = self.pass.lock().as_mut().is_some_and(|pass| {
            pass.account.iter().for_each(|it| it.count_capabilities(leased.len() + new_grants.len()));
            new_grants.iter().all(|&dir| self.grant_reads(pass, dir))
                && leased.iter().all(|&resource| holders.enter(&pass.holder, holders.scramble(resource)))
        });
        if is_granted { Reading::next(move || self.confirm(*draft)) } else { Reading::Declined }
    }

    fn grant_reads(&self, pass: &mut Pass, dir: Ino) -> bool {
        let grant = OwedGrant { session: self.session, cache: pass.holder.id, dir };
        let is_given = pass.grants_left > 0 && self.board.owed.0.add(grant);
        if is_given {
            pass.grants_left -= 1;
            pass.read_grants.insert(dir);
        }
        is_given
    }

    /// A draft that fails leaves its capabilities behind. At worst those are revoked needlessly.
    fn confirm(&self, Draft { messages, cache, grounds }: Draft) -> Reading {
        if !grounds.sightings.iter().all(|&it| self.board.still_holds(it))
            && !Breach::UnconfirmedRead.planted()
        {
            mark!("reader: a change overtakes its answer");
            return Reading::Declined;
        }
        if self.pass.lock().as_ref().is_none_or(|pass| pass.holder.id != cache) {
            return Reading::Declined;
        }
        mark!("reader: answers a query");
        self.board.count_answer(cache);
        Reading::Done(messages)
    }

    fn release(&self, now: Instant, resources: &[Resource]) -> Option<Reading> {
        // A long list is work, which a limited credential must pay for from its share of the rank's time.
        if self.identity.is_limited() && resources.len() > MAX_ROWS {
            return None;
        }
        let pass = self.pass.lock();
        let pass = pass.as_ref().filter(|pass| now < pass.until)?;
        // First, so that a change finds either the capability or the look.
        resources.iter().for_each(|&resource| self.board.looks.note(resource, now));
        self.board.holders.release(&pass.holder, resources);
        Some(Reading::Done(Vec::new()))
    }
}

/// Nothing that is posted is locked, hidden or awaited, so most of its answers are plain.
struct BoardHost<'a> {
    board: &'a Board,
    now: Instant,
    pass: &'a Pass,
    grounds: Grounds,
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

    fn has_read_grant(&mut self, dir: Ino, wants_one: bool) -> bool {
        let new = &mut self.grounds.new_grants;
        if self.pass.read_grants.contains(&dir) || new.contains(&dir) {
            return true;
        }
        new.extend(wants_one.then_some(dir));
        self.needs_the_rank |= new.len() > self.pass.grants_left;
        wants_one
    }
}

impl Host for BoardHost<'_> {
    fn get(&mut self, key: &[u8]) -> Result<Option<&[u8]>, Miss> {
        let goes_on = !self.needs_the_rank && self.grounds.sightings.len() < MAX_ROWS;
        let Some(key) = Key::decode(key).filter(|_| goes_on) else { return self.give_up() };
        let resource = key.resource();
        self.board.prefetch(resource);
        if let Key::Inode(ino) = key {
            self.board.prefetch(Resource::counts(ino));
        }
        let Some((row, sighting)) = self.board.row(&key, resource) else { return self.give_up() };
        self.grounds.sightings.push(sighting);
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

    fn lease(&mut self, resource: Resource, scope: Ino, _: Seq, worth_a_grant: bool) -> bool {
        let is_leased =
            !self.grounds.sightings.iter().any(|sighting| sighting.bars_lease(resource, self.now))
                && self.has_read_grant(scope, worth_a_grant);
        self.grounds.leased.extend(is_leased.then_some(resource));
        is_leased
    }

    fn would_lease(&mut self, _: Resource, scope: Ino) -> bool {
        self.has_read_grant(scope, true) && !self.needs_the_rank
    }

    fn ready_directory(&mut self, dir: Ino) -> Option<WholeDirectory> {
        let (whole, sighting) = self.board.whole(dir)?;
        mark!("reader: finds a whole directory ready");
        self.grounds.sightings.push(sighting);
        Some(Arc::unwrap_or_clone(whole))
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
