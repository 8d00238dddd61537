//! Block ids, reserved ahead so that the rank can delete what a dead client never committed.

use std::{collections::VecDeque, sync::Arc};

use parking_lot::Mutex;
use rankfs_proto::{Caller, Errno, RankId, block::BlockName};
use rustc_hash::FxHashMap;

use super::Result;
use crate::{Client, SessionId, client::Stay};

/// The rank deletes every unused id when a session ends, so a client that writes little asks for few.
const FIRST_REFILL: u32 = 8;
const MAX_REFILL: u32 = 256;

#[derive(Clone, Copy)]
pub struct Reserved {
    pub name: BlockName,
    pub session: SessionId,
}

pub struct Reserve {
    client: Client,
    pools: Mutex<FxHashMap<RankId, Pool>>,
}

#[derive(Default)]
struct Pool {
    free: VecDeque<Reserved>,
    last_refill: u32,
    refilling: Arc<tokio::sync::Mutex<()>>,
}

impl Reserve {
    pub fn new(client: Client) -> Reserve {
        Reserve { client, pools: Mutex::default() }
    }

    /// An id for one more block of a commit. They must all be of one session, which the first keeps in `stay`.
    pub async fn take(self: &Arc<Self>, rank: RankId, stay: &mut Option<Stay>) -> Result<Reserved> {
        if let Some(Stay { session, .. }) = stay {
            let reserved = self.take_at(session.rank).await?;
            if reserved.session != *session {
                self.give_back(reserved);
                return Err(Errno::Io);
            }
            return Ok(reserved);
        }
        loop {
            // New commits keep away from a rank that is being drained, or it might wait for one after another.
            let reserved = self.take_at(self.client.lasting_rank(rank)).await?;
            *stay = self.client.stay(reserved.session);
            if stay.is_some() {
                return Ok(reserved);
            }
        }
    }

    async fn take_at(self: &Arc<Self>, rank: RankId) -> Result<Reserved> {
        loop {
            let (taken, low, refilling) = self.with_pool(rank, |pool| {
                let taken = pool.free.pop_front();
                (taken, pool.free.len() < pool.last_refill as usize / 2, pool.refilling.clone())
            });
            if let Some(taken) = taken {
                if low && let Ok(turn) = refilling.try_lock_owned() {
                    let reserve = self.clone();
                    tokio::spawn(async move { (reserve.refill(rank).await, drop(turn)) });
                }
                return Ok(taken);
            }
            let _turn = refilling.lock().await;
            if self.with_pool(rank, |pool| pool.free.is_empty()) {
                self.refill(rank).await?;
            }
        }
    }

    pub fn give_back(&self, reserved: Reserved) {
        self.with_pool(reserved.session.rank, |pool| pool.free.push_front(reserved));
    }

    async fn refill(&self, rank: RankId) -> Result<()> {
        let count = self.with_pool(rank, |pool| (pool.last_refill * 2).clamp(FIRST_REFILL, MAX_REFILL));
        let reply = self.client.reserve_blocks(&Caller::root(), rank, count).await?;
        let session = reply.session;
        // A block that was uploaded under a reservation which is then lost would never be deleted.
        let ids = reply.into_safe().await?;
        self.with_pool(rank, |pool| {
            pool.last_refill = count;
            pool.free.extend(ids.into_iter().map(|name| Reserved { name, session }));
        });
        Ok(())
    }

    fn with_pool<T>(&self, rank: RankId, act: impl FnOnce(&mut Pool) -> T) -> T {
        let mut pools = self.pools.lock();
        let pool = pools.entry(rank).or_default();
        // Ids end with the session that reserved them.
        while pool.free.front().is_some_and(|reserved| !self.client.is_live(reserved.session)) {
            pool.free.pop_front();
        }
        act(pool)
    }
}
