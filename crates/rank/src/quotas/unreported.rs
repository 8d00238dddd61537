//! What the ranks tell each other while rank 0 does not add their usage up. Otherwise each could use all the room that was left.
//!
//! A rank that has not been polled for a while tells the others how its usage has changed since it last was. It first journals
//! the usage of that time, so that its successors can go on telling the whole difference.

use std::{collections::BTreeMap, mem, time::Duration};

use rankfs_proto::{
    Epoch, Instant, RankId,
    quota::{Account, Amount},
};
use serde::{Deserialize, Serialize};

/// Two polls have been missed.
const UNPOLLED_AFTER: Duration = Duration::from_millis(500);
const TELL_EVERY: Duration = Duration::from_millis(200);
/// Beside a rank 0 that polls, a rank that no longer repeats its changes has reported them, or has lost its holder.
const REPEATED_WITHIN: Duration = Duration::from_millis(500);

/// Each account's usage at the holder's last poll, and now. With no accounts it says that rank 0 has them all.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Changes {
    epoch: Epoch,
    accounts: BTreeMap<Account, (Amount, Amount)>,
}

impl Changes {
    pub(super) fn at_last_poll(&self) -> impl Iterator<Item = (Account, Amount)> {
        self.accounts.iter().map(|(&account, &(before, _))| (account, before))
    }
}

pub(super) struct Unreported {
    own: Changes,
    tell_at: Instant,
    has_told: bool,
    others: BTreeMap<RankId, (Instant, Changes)>,
}

impl Unreported {
    pub fn new(now: Instant, epoch: Epoch) -> Unreported {
        let own = Changes { epoch, accounts: BTreeMap::new() };
        Unreported { own, tell_at: now + UNPOLLED_AFTER, has_told: false, others: BTreeMap::new() }
    }

    pub fn note_own(&mut self, account: Account, before: Amount, after: Amount) {
        self.own.accounts.entry(account).or_insert((before, after)).1 = after;
    }

    /// Returns the accounts whose sums have changed, as does [`hear`](Self::hear).
    pub fn on_poll(&mut self, now: Instant) -> Vec<Account> {
        self.own.accounts.clear();
        self.tell_at = now + UNPOLLED_AFTER;
        self.forget(|_, heard_at| now - heard_at > REPEATED_WITHIN)
    }

    /// For all other ranks. After a poll it takes its last word back, or that would count twice.
    pub fn news(&mut self, now: Instant) -> Option<Changes> {
        if self.own.accounts.is_empty() {
            return mem::take(&mut self.has_told).then(|| self.own.clone());
        }
        (self.tell_at <= now).then(|| {
            (self.tell_at, self.has_told) = (now + TELL_EVERY, true);
            self.own.clone()
        })
    }

    pub fn hear(&mut self, now: Instant, from: RankId, changes: Changes) -> Vec<Account> {
        if self.others.get(&from).is_some_and(|(_, known)| known.epoch > changes.epoch) {
            return Vec::new();
        } else if changes.accounts.is_empty() {
            return self.forget(|rank, _| rank == from);
        }
        let accounts = changes.accounts.keys().copied().collect();
        self.others.insert(from, (now, changes));
        accounts
    }

    fn forget(&mut self, is_reported: impl Fn(RankId, Instant) -> bool) -> Vec<Account> {
        let reported: BTreeMap<_, _>;
        (reported, self.others) = mem::take(&mut self.others)
            .into_iter()
            .partition(|(rank, (heard_at, _))| is_reported(*rank, *heard_at));
        reported.into_values().flat_map(|(_, changes)| changes.accounts.into_keys()).collect()
    }

    /// What the other ranks use now, if rank 0 last said that they used this much.
    pub fn added_to(&self, used: Amount, account: Account) -> Amount {
        let changes = self.others.values().filter_map(|(_, changes)| changes.accounts.get(&account));
        changes.fold(used, |used, &(before, after)| used.plus(after).minus(before))
    }
}
