//! Keeping a copy of a table of accounts on another rank, by sending only what has changed.
//!
//! The reader says how far it has got, and is sent what follows. So messages may be lost or repeated, and either side may be
//! replaced by a successor that knows nothing.

use std::collections::{BTreeMap, BTreeSet};

use rankfs_proto::{Epoch, quota::Account};
use serde::{Deserialize, Serialize};

const ACCOUNTS_PER_PAGE: usize = 1024;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Position {
    /// Of the holder whose feed it is.
    epoch: Epoch,
    change: u64,
}

/// An account that has gone has the default value.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Page<V> {
    after: u64,
    through: Position,
    pub is_last: bool,
    pub accounts: Vec<(Account, V)>,
}

pub struct Feed<V> {
    end: Position,
    /// Each with the number of its last change.
    values: BTreeMap<Account, (u64, V)>,
    changes: BTreeMap<u64, Account>,
}

impl<V: Clone> Feed<V> {
    pub fn new(epoch: Epoch) -> Feed<V> {
        Feed { end: Position { epoch, change: 0 }, values: BTreeMap::new(), changes: BTreeMap::new() }
    }

    pub fn set(&mut self, account: Account, value: V) {
        self.end.change += 1;
        if let Some((earlier, _)) = self.values.insert(account, (self.end.change, value)) {
            self.changes.remove(&earlier);
        }
        self.changes.insert(self.end.change, account);
    }

    pub fn get(&self, account: Account) -> Option<&V> {
        self.values.get(&account).map(|(_, value)| value)
    }

    pub fn from(&self, first: Account) -> impl Iterator<Item = (Account, &V)> {
        self.values.range(first..).map(|(&account, (_, value))| (account, value))
    }

    pub fn page_after(&self, reader: Position) -> Page<V> {
        let after = if reader.epoch == self.end.epoch { reader.change } else { 0 };
        let (mut change, mut accounts) = (after, Vec::new());
        for (&number, account) in self.changes.range(after + 1..).take(ACCOUNTS_PER_PAGE) {
            change = number;
            accounts.push((*account, self.values[account].1.clone()));
        }
        Page { after, through: Position { change, ..self.end }, is_last: change == self.end.change, accounts }
    }
}

#[derive(Default)]
pub struct Mirror<V> {
    pub at: Position,
    pub values: BTreeMap<Account, V>,
    /// Those that are from an earlier holder's feed. They stand until all of its successor's has come.
    inherited: BTreeSet<Account>,
}

impl<V: Default + PartialEq> Mirror<V> {
    /// These stand until all of a feed has come.
    pub fn starting_from(values: BTreeMap<Account, V>) -> Mirror<V> {
        Mirror { at: Position::default(), values, inherited: BTreeSet::new() }
    }

    /// Returns the accounts that may have changed, or None for a page that does not follow on.
    pub fn take(&mut self, page: Page<V>) -> Option<Vec<Account>> {
        let is_of_a_successor = page.through.epoch > self.at.epoch;
        if page.through < self.at || page.after > if is_of_a_successor { 0 } else { self.at.change } {
            return None;
        }
        if is_of_a_successor {
            self.inherited = self.values.keys().copied().collect();
        }
        self.at = page.through;
        let mut changed = Vec::new();
        for (account, value) in page.accounts {
            self.inherited.remove(&account);
            _ = if value == V::default() {
                self.values.remove(&account)
            } else {
                self.values.insert(account, value)
            };
            changed.push(account);
        }
        if page.is_last {
            for account in std::mem::take(&mut self.inherited) {
                self.values.remove(&account);
                changed.push(account);
            }
        }
        Some(changed)
    }
}

#[test]
fn a_mirror_keeps_a_predecessors_values_until_it_has_all_of_the_successors() {
    let (mut old, mut new, mut mirror) = (Feed::new(1), Feed::new(2), Mirror::default());
    old.set(Account::whole(0), 7);
    let late = old.page_after(mirror.at);
    mirror.take(late.clone());
    (1..=1500).for_each(|tree| new.set(Account::whole(tree), tree));

    let first = new.page_after(mirror.at);
    mirror.take(first.clone());
    assert_eq!((mirror.values.len(), mirror.values[&Account::whole(0)]), (1 + ACCOUNTS_PER_PAGE, 7));
    new.set(Account::whole(1), 0);
    let second = new.page_after(mirror.at);
    assert_eq!(Mirror::default().take(second.clone()), None, "a reader that knows nothing needs the start");
    mirror.take(second);
    assert_eq!([mirror.take(first), mirror.take(late)], [None, None]);
    assert!(mirror.values.into_values().eq(2..=1500));
}
