//! Quotas, which limit the bytes and files of a tree, or of one owner's part of it.
//!
//! Each inode's core lists the trees that it is charged to, as a project id does on XFS or Lustre. So what a rank's
//! inodes use is a sum over its own rows, and a client knows from a file's attributes which quotas bind it.

use std::{fmt, sync::Arc};

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::{Core, Epoch, Handle, Instant, RankId};

pub const MAX_TREES: usize = 64 << 10;
/// Of those that have limits, and of those that one rank lets its clients open.
pub const MAX_ACCOUNTS: usize = 256 << 10;
pub const NEARLY_FULL_PERCENT: u64 = 90;

/// Rank 0 issues them in order, and none twice.
pub type TreeId = u32;

/// The trees that an inode is charged to. Most inodes have none, so this is only a pointer.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Trees(Option<Arc<TreeList>>);

#[derive(Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct TreeList {
    /// In rising order.
    ids: SmallVec<[TreeId; 4]>,
    /// The one of them whose top this directory is.
    own: Option<TreeId>,
}

impl Trees {
    pub fn new(inherited: impl IntoIterator<Item = TreeId>, own: Option<TreeId>) -> Trees {
        let mut ids: SmallVec<_> = inherited.into_iter().chain(own).collect();
        ids.sort_unstable();
        ids.dedup();
        Trees((!ids.is_empty()).then(|| Arc::new(TreeList { ids, own })))
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_none()
    }

    pub fn ids(&self) -> impl Iterator<Item = TreeId> + Clone {
        self.0.as_ref().map_or(&[][..], |list| &list.ids).iter().copied()
    }

    pub fn contains(&self, tree: TreeId) -> bool {
        self.ids().any(|id| id == tree)
    }

    pub fn own(&self) -> Option<TreeId> {
        self.0.as_ref()?.own
    }

    /// What a directory with these gives to a child, which is the top of `own` if any.
    pub fn for_child(&self, own: Option<TreeId>) -> Trees {
        if self.own().or(own).is_none() { self.clone() } else { Trees::new(self.ids(), own) }
    }

    /// Those that an inode with this owner and group is charged to.
    pub fn accounts(&self, uid: u32, gid: u32) -> impl Iterator<Item = Account> {
        self.ids().flat_map(move |tree| Account::all_for(tree, uid, gid))
    }
}

impl Core {
    pub fn accounts(&self) -> impl Iterator<Item = Account> {
        self.trees.accounts(self.uid, self.gid)
    }

    /// Holes are free.
    pub fn charged_bytes(&self) -> u64 {
        self.size.saturating_sub(self.holes)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Owner {
    Anyone,
    User(u32),
    Group(u32),
}

impl fmt::Display for Owner {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Owner::Anyone => f.write_str("all"),
            Owner::User(uid) => write!(f, "user {uid}"),
            Owner::Group(gid) => write!(f, "group {gid}"),
        }
    }
}

/// What usage is added up for, and what can have limits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Account {
    pub tree: TreeId,
    pub owner: Owner,
}

impl Account {
    /// It sorts before the tree's others.
    pub fn whole(tree: TreeId) -> Account {
        Account { tree, owner: Owner::Anyone }
    }

    pub fn range_of(tree: TreeId) -> std::ops::RangeInclusive<Account> {
        Account::whole(tree)..=Account { tree, owner: Owner::Group(u32::MAX) }
    }

    pub fn all_for(tree: TreeId, uid: u32, gid: u32) -> [Account; 3] {
        [Owner::Anyone, Owner::User(uid), Owner::Group(gid)].map(|owner| Account { tree, owner })
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Amount {
    pub bytes: u64,
    /// Inodes of every kind.
    pub files: u64,
}

impl Amount {
    pub fn plus(self, other: Amount) -> Amount {
        Amount {
            bytes: self.bytes.saturating_add(other.bytes),
            files: self.files.saturating_add(other.files),
        }
    }

    pub fn minus(self, other: Amount) -> Amount {
        Amount {
            bytes: self.bytes.saturating_sub(other.bytes),
            files: self.files.saturating_sub(other.files),
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct QuotaLimits {
    pub bytes: Option<u64>,
    pub files: Option<u64>,
}

impl QuotaLimits {
    /// Of whichever limit is nearer, rounded down.
    pub fn percent_used(self, used: Amount) -> Option<u64> {
        let percent = |used: u64, limit: Option<u64>| {
            let percent = (u128::from(used) * 100).checked_div(limit?.into()).unwrap_or(100);
            Some(percent.try_into().unwrap_or(u64::MAX))
        };
        percent(used.bytes, self.bytes).max(percent(used.files, self.files))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct QuotaTree {
    pub top: Handle,
    /// As it was when a limit was last set.
    pub path: String,
    pub stage: CountStage,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum CountStage {
    /// It has its id, which its top may not have been given yet.
    Opened,
    /// The id is on its way from the top to all that was there already.
    Counting,
    Counted,
}

/// An account, as people are shown it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Quota {
    pub account: Account,
    pub tree: Arc<QuotaTree>,
    pub used: Amount,
    /// None if it has no quota of its own, and is only counted.
    pub limits: Option<QuotaLimits>,
}

impl Quota {
    pub fn percent_used(&self) -> Option<u64> {
        self.limits?.percent_used(self.used)
    }

    pub fn free_bytes(&self) -> Option<u64> {
        Some(self.limits?.bytes?.saturating_sub(self.used.bytes))
    }

    pub fn free_files(&self) -> Option<u64> {
        Some(self.limits?.files?.saturating_sub(self.used.files))
    }
}

/// What rank 0 says of quotas in its status.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct QuotaStatus {
    /// Those that are full are among them.
    pub nearly_full: u64,
    pub full: u64,
    /// A few of them, the fullest first.
    pub fullest: Vec<Quota>,
}

/// A moment on the clock of one holder of rank 0.
pub type Moment = (Epoch, Instant);

/// For administrators. All but the last are for rank 0.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum QuotaRequest {
    /// Issues an id for the tree. If it had one, the new one gets its limits too.
    Open {
        top: Handle,
        path: String,
    },
    /// Says that the top durably has the id, and what its path is now. The tree's earlier ids end.
    Marked {
        tree: TreeId,
        path: String,
    },
    /// No limits removes the quota.
    Set {
        account: Account,
        limits: Option<QuotaLimits>,
    },
    End(TreeId),
    /// A page of one tree's accounts, or of every tree's whole account and those that have quotas.
    List {
        tree: Option<TreeId>,
        after: Option<Account>,
    },
    /// Asks which ranks have not exchanged usage and limits with rank 0 since then, or since now.
    Lagging {
        since: Option<Moment>,
    },
    /// Takes one step in adding up the rank's rows afresh. Repeat it while the answer is `Verifying`.
    Verify,
    /// A `Set` that fails with `Again` unless the limits are still those that its command has read.
    Swap(crate::level::Newest<LimitsSwap>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LimitsSwap {
    pub account: Account,
    pub was: Option<QuotaLimits>,
    pub limits: QuotaLimits,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum QuotaAnswer {
    Done,
    Opened(TreeId),
    /// A list's last page is empty.
    Quotas(Vec<Quota>),
    Lagging {
        now: Moment,
        ranks: Vec<RankId>,
    },
    Verifying,
    /// The first few accounts that are wrong, each with what the rank counts and what its rows add up to.
    Verified(Vec<(Account, Amount, Amount)>),
}
