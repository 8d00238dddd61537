//! Deriving usage from rows: as they change, and afresh for `rankfs check`.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use rankfs_database::{Database, Key as RawKey, Miss, Seq};
use rankfs_namespace::{
    Budget, Part, cost_of_row,
    rows::{Key, Table, core_in},
};
use rankfs_proto::{
    Core, Ino, Instant, mark,
    quota::{Account, Amount, QuotaAnswer, TreeId},
    time::EVICT_REGARDLESS_AFTER,
};
use smallvec::SmallVec;

use crate::ledger::{Edit, Edits, Ledger, QuotaCharge, QuotaEdit, QuotaUsage};

const MAX_REPORTED: usize = 100;

/// No two have the same tree, owner and group.
#[derive(Default)]
pub(super) struct Charges(pub SmallVec<[QuotaCharge; 2]>);

pub type Additions = SmallVec<[(Account, Amount); 3]>;

fn charges_for(core: &Core, files: i64) -> impl Iterator<Item = QuotaCharge> {
    let (uid, gid, bytes) = (core.uid, core.gid, files * core.charged_bytes().cast_signed());
    core.trees.ids().map(move |tree| QuotaCharge { tree, uid, gid, bytes, files })
}

impl Charges {
    /// What each account gains in all. A change of group, for one, adds nothing to the user's.
    pub fn additions(&self) -> Additions {
        let mut additions = Additions::new();
        for account in self.0.iter().flat_map(QuotaCharge::accounts) {
            let all = self.0.iter().filter(|charge| charge.accounts().contains(&account));
            let (bytes, files) =
                all.fold((0, 0), |sum, it| (it.bytes.saturating_add(sum.0), it.files + sum.1));
            if (bytes > 0 || files > 0) && additions.iter().all(|(earlier, _)| *earlier != account) {
                additions.push((account, Amount { bytes: bytes.max(0) as u64, files: files.max(0) as u64 }));
            }
        }
        additions
    }

    pub fn replace(&mut self, old: Option<&Core>, new: Option<&Core>) {
        let refunds = old.into_iter().flat_map(|old| charges_for(old, -1));
        for one in refunds.chain(new.into_iter().flat_map(|new| charges_for(new, 1))) {
            match self.0.iter_mut().rfind(|sum| (sum.tree, sum.uid, sum.gid) == (one.tree, one.uid, one.gid))
            {
                Some(sum) => {
                    (sum.bytes, sum.files) = (sum.bytes.saturating_add(one.bytes), sum.files + one.files)
                }
                None => self.0.push(one),
            }
        }
    }
}

/// Shows `visit` the old and the new core of each inode that this rank's part of a plan writes.
pub(super) fn compare(
    db: &mut Database<Ledger>,
    part: &Part,
    mut visit: impl FnMut(Ino, Option<&Core>, Option<&Core>),
) -> Result<(), Miss> {
    let quotas = db.ledger().quotas();
    let charges_none = quotas.usage.accounts().len() == 0 && !quotas.is_in_doubt;
    for (key, new) in &part.writes {
        let &Key::Inode(ino) = key else { continue };
        let old = if charges_none || part.made == Some(ino) {
            None
        } else {
            db.get(&key.encode())?.and_then(core_in)
        };
        visit(ino, old.as_ref(), new.as_deref().and_then(core_in).as_ref());
    }
    Ok(())
}

pub struct Meter {
    /// By tree, owner and group.
    changed: BTreeSet<(TreeId, u32, u32)>,
    /// The accounts that have changed because they were found afresh.
    mended: BTreeSet<Account>,
    /// When a row of a count last changed, and in which record.
    last_counted: (Instant, Seq),
    verified: Option<Sum>,
    /// The accounts that have no room for more bytes, or none for more files.
    exhausted: BTreeSet<Account>,
    /// Those of them in which a file has lost a name since, with the last time.
    being_cleared: BTreeMap<Account, Instant>,
}

/// What the rows before `next` add up to now.
struct Sum {
    next: RawKey,
    usage: QuotaUsage,
    recounts: u64,
}

impl Meter {
    pub fn new(now: Instant, submitted: Seq) -> Meter {
        Meter {
            changed: BTreeSet::new(),
            mended: BTreeSet::new(),
            last_counted: (now, submitted),
            verified: None,
            exhausted: BTreeSet::new(),
            being_cleared: BTreeMap::new(),
        }
    }

    /// Adds the edits that must be in one record with the part's rows. Unless it fails, that must be the next record with any.
    pub fn charge(
        &mut self,
        now: Instant,
        db: &mut Database<Ledger>,
        part: &Part,
        edits: &mut Edits,
    ) -> Result<(), Miss> {
        let (mut all, mut verified) = (Charges::default(), Charges::default());
        let is_passed = |key: &Key| self.verified.as_ref().is_some_and(|sum| key.encode() < sum.next);
        compare(db, part, |ino, old, new| {
            all.replace(old, new);
            if is_passed(&Key::Inode(ino)) {
                mark!("quota: an inode changes behind a verification");
                verified.replace(old, new);
            }
        })?;
        let (mut recounts, mut passed_recounts) = (None, 0);
        for (key, new) in part.writes.iter().filter(|(key, _)| matches!(key, Key::Recount(_))) {
            let added = i64::from(new.is_some()) - i64::from(db.get(&key.encode())?.is_some());
            *recounts.get_or_insert(0) += added;
            passed_recounts += if is_passed(key) { added } else { 0 };
        }
        for adjust in part.adjusts.iter().filter(|adjust| adjust.links < 0 && !self.exhausted.is_empty()) {
            let core = db.get(&Key::Inode(adjust.ino).encode())?.and_then(core_in);
            let accounts = core.iter().flat_map(Core::accounts).filter(|it| self.exhausted.contains(it));
            self.being_cleared.extend(accounts.map(|account| (account, now)));
        }

        if let Some(added) = recounts {
            self.last_counted = (now, db.submitted() + 1);
            edits.push(Edit::Quota(QuotaEdit::Recounts { added }));
        }
        if let Some(sum) = &mut self.verified {
            verified.0.iter().for_each(|charge| sum.usage.add(charge));
            sum.recounts = sum.recounts.saturating_add_signed(passed_recounts);
        }
        for charge in all.0.into_iter().filter(|charge| (charge.bytes, charge.files) != (0, 0)) {
            self.changed.insert((charge.tree, charge.uid, charge.gid));
            edits.push(Edit::Quota(QuotaEdit::Charge(charge)));
        }
        Ok(())
    }

    pub(super) fn set_exhausted(&mut self, account: Account, is_exhausted: bool) {
        if is_exhausted {
            self.exhausted.insert(account);
        } else if self.exhausted.remove(&account) {
            self.being_cleared.remove(&account);
        }
    }

    /// Whether somebody has deleted files to get under a quota. They count until they are purged, so a dead client that holds
    /// up the purge is in that user's way.
    pub fn awaits_purge(&self, now: Instant) -> bool {
        self.being_cleared.values().any(|&deleted| now - deleted < EVICT_REGARDLESS_AFTER)
    }

    pub(super) fn take_changed(&mut self) -> BTreeSet<Account> {
        let changed = std::mem::take(&mut self.changed);
        changed
            .into_iter()
            .flat_map(|(tree, uid, gid)| Account::all_for(tree, uid, gid))
            .chain(std::mem::take(&mut self.mended))
            .collect()
    }

    /// For how long neither this holder nor a successor would have had a directory to count. One that a transaction is
    /// bringing counts as here, since its coordinator may be done with it.
    pub(super) fn idle_for(&self, now: Instant, db: &Database<Ledger>) -> Option<Duration> {
        let ((since, seq), ledger) = (self.last_counted, db.ledger());
        let mut prepared = ledger.prepared.values().flat_map(|it| it.share.part.writes.keys());
        let is_busy = ledger.quotas().recounts > 0
            || ledger.quotas().is_in_doubt
            || seq > db.durable()
            || prepared.any(|key| matches!(key, Key::Recount(_)));
        (!is_busy).then(|| now - since)
    }

    /// Adds up some more rows, and returns the sum after the last. Changes to those that it has passed go into that too, so it is
    /// exact on a busy rank.
    fn add_up(&mut self, db: &mut Database<Ledger>, budget: &mut Budget) -> Result<Option<Sum>, Miss> {
        let afresh = || Sum { next: Table::Inodes.start(), usage: QuotaUsage::default(), recounts: 0 };
        let (sum, mut found, mut recounts) = (self.verified.get_or_insert_with(afresh), Vec::new(), 0);
        let next = db.scan_heads(&sum.next, &Table::Exports.end(), |key, value| {
            match Key::decode(key) {
                Some(Key::Inode(_)) => {
                    found.extend(core_in(value).iter().flat_map(|core| charges_for(core, 1)))
                }
                Some(Key::Recount(_)) => recounts += 1,
                _ => {}
            }
            budget.count(cost_of_row(key.len() + value.len()));
            budget.has_room()
        })?;
        found.iter().for_each(|charge| sum.usage.add(charge));
        sum.recounts += recounts;
        match next {
            Some(next) => sum.next = next,
            None => return Ok(self.verified.take()),
        }
        Ok(None)
    }

    /// Takes one step in comparing the ledger with the rows.
    pub fn verify(&mut self, db: &mut Database<Ledger>, budget: &mut Budget) -> Result<QuotaAnswer, Miss> {
        let Some(Sum { usage, recounts, .. }) = self.add_up(db, budget)? else {
            return Ok(QuotaAnswer::Verifying);
        };
        let quotas = db.ledger().quotas();
        let accounts: BTreeSet<_> = quotas.usage.accounts().chain(usage.accounts()).collect();
        if quotas.is_in_doubt {
            self.mended = accounts;
            self.last_counted.1 = db.commit([], [Edit::Quota(QuotaEdit::Found { usage, recounts })]);
            return Ok(QuotaAnswer::Verified(Vec::new()));
        }
        let live = accounts.into_iter().filter(|account| quotas.heard.contains_key(&account.tree));
        let both = live.map(|account| (account, quotas.usage.of(account), usage.of(account)));
        Ok(QuotaAnswer::Verified(
            both.filter(|(_, counted, found)| counted != found).take(MAX_REPORTED).collect(),
        ))
    }
}
