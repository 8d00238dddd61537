//! What the ledger keeps for quotas: what this rank's inodes use and, on rank 0, the trees and their limits.

use std::{collections::BTreeMap, sync::Arc};

use rankfs_namespace::TreeState;
use rankfs_proto::quota::{Account, Amount, QuotaLimits, QuotaTree, TreeId};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct QuotaLedger {
    pub usage: QuotaUsage,
    /// How many [`Recount`](rankfs_namespace::rows::Recount) rows the rank has.
    pub recounts: u64,
    /// Those two may be wrong, and are being found afresh.
    pub is_in_doubt: bool,
    /// What it has heard from rank 0 of the trees that have not ended.
    pub heard: BTreeMap<TreeId, TreeState>,
    last_heard: TreeId,
    /// Only rank 0 has these three.
    pub trees: BTreeMap<TreeId, Arc<QuotaTree>>,
    pub limits: BTreeMap<Account, QuotaLimits>,
    pub last_tree: TreeId,
}

/// What rank 0 knows of an account.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Standing {
    /// In what a rank is sent, its own part is left out.
    pub used: Amount,
    pub limits: Option<QuotaLimits>,
    /// Only with the account of a whole tree.
    pub tree: Option<Arc<QuotaTree>>,
}

/// It has no account that is empty.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct QuotaUsage(BTreeMap<Account, Amount>);

/// A change in what the inodes with one owner and group use of one tree.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct QuotaCharge {
    pub tree: TreeId,
    pub uid: u32,
    pub gid: u32,
    pub bytes: i64,
    pub files: i64,
}

/// New ones go last.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum QuotaEdit {
    Charge(QuotaCharge),
    Recounts {
        added: i64,
    },
    Heard(TreeId, TreeState),
    /// A tree that ends takes its limits along.
    Tree(TreeId, Option<Arc<QuotaTree>>),
    Limits(Account, Option<QuotaLimits>),
    PassLimits {
        from: TreeId,
        to: TreeId,
    },
    /// Rows have been changed while the rank had no holder.
    Doubt,
    Found {
        usage: QuotaUsage,
        recounts: u64,
    },
}

impl QuotaCharge {
    pub fn accounts(&self) -> [Account; 3] {
        Account::all_for(self.tree, self.uid, self.gid)
    }
}

impl QuotaUsage {
    pub fn of(&self, account: Account) -> Amount {
        self.0.get(&account).copied().unwrap_or_default()
    }

    pub fn accounts(&self) -> impl ExactSizeIterator<Item = Account> {
        self.0.keys().copied()
    }

    pub fn add(&mut self, charge: &QuotaCharge) {
        for account in charge.accounts() {
            let used = self.0.entry(account).or_default();
            used.bytes = used.bytes.saturating_add_signed(charge.bytes);
            used.files = used.files.saturating_add_signed(charge.files);
            if *used == Amount::default() {
                self.0.remove(&account);
            }
        }
    }
}

impl QuotaLedger {
    pub(super) const fn new() -> QuotaLedger {
        QuotaLedger {
            usage: QuotaUsage(BTreeMap::new()),
            recounts: 0,
            is_in_doubt: false,
            heard: BTreeMap::new(),
            last_heard: 0,
            trees: BTreeMap::new(),
            limits: BTreeMap::new(),
            last_tree: 0,
        }
    }

    /// A rank hears of trees in the order of their ids.
    pub fn state_of(&self, tree: TreeId) -> TreeState {
        let unlisted = if tree <= self.last_heard { TreeState::Ended } else { TreeState::Counting };
        self.heard.get(&tree).copied().unwrap_or(unlisted)
    }

    pub(super) fn apply(&mut self, edit: QuotaEdit) {
        match edit {
            QuotaEdit::Charge(charge) => self.usage.add(&charge),
            QuotaEdit::Recounts { added } => self.recounts = self.recounts.saturating_add_signed(added),
            QuotaEdit::Doubt => self.is_in_doubt = true,
            QuotaEdit::Found { usage, recounts } => {
                (self.usage, self.recounts, self.is_in_doubt) = (usage, recounts, false)
            }
            QuotaEdit::Heard(tree, TreeState::Ended) => _ = self.heard.remove(&tree),
            QuotaEdit::Heard(tree, state) => {
                self.last_heard = self.last_heard.max(tree);
                self.heard.insert(tree, state);
            }
            QuotaEdit::Tree(id, Some(tree)) => {
                self.last_tree = self.last_tree.max(id);
                self.trees.insert(id, tree);
            }
            QuotaEdit::Tree(id, None) => {
                self.trees.remove(&id);
                self.take_limits(id);
            }
            QuotaEdit::Limits(account, Some(limits)) => _ = self.limits.insert(account, limits),
            QuotaEdit::Limits(account, None) => _ = self.limits.remove(&account),
            QuotaEdit::PassLimits { from, to } => {
                for (account, limits) in self.take_limits(from) {
                    self.limits.insert(Account { tree: to, ..account }, limits);
                }
            }
        }
    }

    fn take_limits(&mut self, tree: TreeId) -> Vec<(Account, QuotaLimits)> {
        let accounts: Vec<_> =
            self.limits.range(Account::range_of(tree)).map(|(&account, _)| account).collect();
        accounts.iter().filter_map(|account| self.limits.remove_entry(account)).collect()
    }
}
