//! Rank 0's part: keeping the limits, adding up what the ranks use, and finding out when a count is over.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use rankfs_database::{Database, Seq};
use rankfs_proto::{
    Epoch, Errno, Ino, Instant, RankId,
    control::RankMap,
    mark,
    probe::Breach,
    quota::{
        Account, Amount, CountStage, LimitsSwap, MAX_ACCOUNTS, MAX_TREES, NEARLY_FULL_PERCENT, Quota,
        QuotaAnswer, QuotaRequest, QuotaStatus, QuotaTree, TreeId,
    },
};

use super::{
    Poll, Return, Standing,
    feed::{Feed, Mirror, Position},
    member::{DRIFT_ONE_IN, room_by},
};
use crate::ledger::{Edit, Ledger, QuotaEdit, QuotaLedger};

const POLL_EVERY: Duration = Duration::from_millis(200);
/// A poll that has had no answer may be waiting for a slow store, and more would only pile up behind it.
const POLL_AGAIN_AFTER: Duration = Duration::from_secs(1);
/// A new leader's sums are rough until it has heard from every rank. It keeps them to itself for this long, and then takes
/// each silent rank to use what the ledger says.
const PATIENCE: Duration = Duration::from_secs(3);
const QUOTAS_PER_PAGE: usize = 256;
const QUOTAS_IN_STATUS: usize = 10;

pub struct Leader {
    epoch: Epoch,
    began: Instant,
    ranks: BTreeMap<RankId, Follower>,
    /// The accounts of which the ledger's copy may be out of date.
    unjournaled: BTreeSet<Account>,
    standings: Feed<Standing>,
    /// With how full each is, in percent.
    nearly_full: BTreeMap<Account, u64>,
    /// The trees that are being counted, each with a time by which its top had been marked.
    counting: BTreeMap<TreeId, Instant>,
    /// The last record that changed trees or limits.
    changed_in: Seq,
}

#[derive(Default)]
struct Follower {
    usage: Mirror<Amount>,
    has_reported: bool,
    has: Position,
    /// Of the holder that was last polled.
    epoch: Epoch,
    next_poll: Instant,
    /// The last poll could not take all the standings.
    lacks_more: bool,
    /// Each side has all that the other had at this time.
    in_step_at: Option<Instant>,
    /// It had no directory to count from the first of these times to the second.
    idle: Option<(Instant, Instant)>,
}

impl Leader {
    pub fn new(now: Instant, epoch: Epoch, db: &Database<Ledger>) -> Leader {
        let ledger = db.ledger().quotas();
        let counting = ledger.trees.iter().filter(|(_, tree)| tree.stage == CountStage::Counting);
        let mut leader = Leader {
            epoch,
            began: now,
            ranks: BTreeMap::new(),
            unjournaled: BTreeSet::new(),
            standings: Feed::new(epoch),
            nearly_full: BTreeMap::new(),
            counting: counting.map(|(&id, _)| (id, now)).collect(),
            changed_in: db.submitted(),
        };
        for (&(rank, account), &used) in &db.ledger().usage_elsewhere {
            leader.ranks.entry(rank).or_default().usage.values.insert(account, used);
        }
        let wholes = ledger.trees.keys().copied().map(Account::whole);
        wholes.chain(ledger.limits.keys().copied()).for_each(|account| leader.add_up(account, ledger));
        leader
    }

    fn add_up(&mut self, account: Account, ledger: &QuotaLedger) {
        let standing = ledger.trees.get(&account.tree).map_or_else(Standing::default, |tree| {
            let parts = self.ranks.values().filter_map(|rank| rank.usage.values.get(&account).copied());
            Standing {
                used: parts.fold(Amount::default(), Amount::plus),
                limits: ledger.limits.get(&account).copied(),
                tree: (account == Account::whole(account.tree)).then(|| tree.clone()),
            }
        });
        _ = match standing.limits.and_then(|limits| limits.percent_used(standing.used)) {
            Some(percent @ NEARLY_FULL_PERCENT..) => self.nearly_full.insert(account, percent),
            _ => self.nearly_full.remove(&account),
        };
        self.standings.set(account, standing);
        self.unjournaled.insert(account);
    }

    /// Those that are due. A cluster that has never had a quota has none.
    pub fn polls(&mut self, now: Instant, map: &RankMap, db: &Database<Ledger>) -> Vec<(RankId, Poll)> {
        let ledger = db.ledger().quotas();
        if ledger.last_tree == 0 {
            return Vec::new();
        }
        map.living().for_each(|rank| _ = self.ranks.entry(rank).or_default());
        let retired = (0..map.ranks.len() as RankId).filter(|&rank| map.resolve(rank) != rank);
        let retired: Vec<_> = retired.filter_map(|rank| self.ranks.remove(&rank)).collect();
        for account in retired.into_iter().flat_map(|rank| rank.usage.values.into_keys()) {
            self.add_up(account, ledger);
        }
        let is_sure = self.changed_in <= db.durable()
            && (now - self.began >= PATIENCE || self.ranks.values().all(|rank| rank.has_reported));
        let mut polls = Vec::new();
        for (&id, rank) in &mut self.ranks {
            // A new holder knows of no limits.
            let epoch = map.ranks[usize::from(id)].epoch;
            if std::mem::replace(&mut rank.epoch, epoch) == epoch && now < rank.next_poll {
                continue;
            }
            let mut standings = is_sure.then(|| self.standings.page_after(rank.has));
            for (account, standing) in standings.iter_mut().flat_map(|page| &mut page.accounts) {
                standing.used =
                    standing.used.minus(rank.usage.values.get(account).copied().unwrap_or_default());
            }
            rank.lacks_more = standings.as_ref().is_some_and(|page| !page.is_last);
            rank.next_poll = now + POLL_AGAIN_AFTER;
            polls.push((id, Poll { sent: now, has: rank.usage.at, standings }));
        }
        polls
    }

    /// Each part that has drifted by enough of its account's room.
    fn journal_usage(&mut self, map: &RankMap, db: &mut Database<Ledger>) {
        let mut edits = Vec::new();
        for account in std::mem::take(&mut self.unjournaled) {
            let room = self.standings.get(account).and_then(|it| room_by(it, Amount::default()));
            for rank in 1..map.ranks.len() as RankId {
                let reported = self.ranks.get(&rank).and_then(|it| it.usage.values.get(&account));
                let [old, new] = [db.ledger().usage_elsewhere.get(&(rank, account)), room.and(reported)]
                    .map(|it| it.copied().unwrap_or_default());
                let Amount { bytes, files } = room.unwrap_or_default();
                if old.bytes.abs_diff(new.bytes) > bytes / DRIFT_ONE_IN
                    || old.files.abs_diff(new.files) > files / DRIFT_ONE_IN
                {
                    edits.push(Edit::UsageAt(rank, account, new));
                }
            }
        }
        edits.chunks(QUOTAS_PER_PAGE).for_each(|edits| _ = db.commit([], edits.iter().cloned()));
    }

    pub fn hear(
        &mut self,
        now: Instant,
        map: &RankMap,
        db: &mut Database<Ledger>,
        from: RankId,
        answer: Return,
    ) {
        let Return { polled, has, is_up_to_date, usage, idle_for } = answer;
        let (Some(rank), is_last) = (self.ranks.get_mut(&from), usage.is_last) else { return };
        let Some(changed) = rank.usage.take(usage) else { return };
        rank.has = has;
        rank.has_reported |= is_last;
        rank.next_poll = if is_last && !rank.lacks_more { polled + POLL_EVERY } else { now };
        rank.in_step_at = rank.in_step_at.max((is_last && is_up_to_date).then_some(polled));
        // It answered at some time between the poll and now, and its clock may be a little fast.
        let since = |idle: Duration| self.began + (now - self.began).saturating_sub(idle * 9 / 10);
        rank.idle = idle_for.map(|idle| (since(idle), polled));
        changed.into_iter().for_each(|account| self.add_up(account, db.ledger().quotas()));
        self.journal_usage(map, db);
        self.end_counts(map, db);
    }

    /// Only a directory that is being counted leads to more of them. So a count is over once there has been a moment,
    /// after it began, at which no rank had one. That each was idle at some time is not enough, since they pass work around.
    fn end_counts(&mut self, map: &RankMap, db: &mut Database<Ledger>) {
        let shared = map.living().try_fold((self.began, Instant::NEVER), |(from, to), rank| {
            let idle = self.ranks.get(&rank)?.idle?;
            Some((from.max(idle.0), to.min(idle.1)))
        });
        let hasty = Breach::HastyCount.planted().then_some(Instant::NEVER);
        let Some(moment) = hasty.or(shared.and_then(|(from, to)| (from <= to).then_some(to))) else { return };
        for (id, _) in self.counting.clone().into_iter().filter(|&(_, began)| began <= moment) {
            self.counting.remove(&id);
            mark!("quota: a count ends");
            let tree = QuotaTree { stage: CountStage::Counted, ..(*db.ledger().quotas().trees[&id]).clone() };
            self.commit(db, [QuotaEdit::Tree(id, Some(Arc::new(tree)))], [Account::whole(id)]);
        }
    }

    fn commit(
        &mut self,
        db: &mut Database<Ledger>,
        edits: impl IntoIterator<Item = QuotaEdit>,
        touched: impl IntoIterator<Item = Account>,
    ) {
        self.changed_in = db.commit([], edits.into_iter().map(Edit::Quota));
        touched.into_iter().for_each(|account| self.add_up(account, db.ledger().quotas()));
    }

    /// The answer must wait until all that is journaled is durable.
    pub fn request(
        &mut self,
        now: Instant,
        map: &RankMap,
        db: &mut Database<Ledger>,
        request: QuotaRequest,
    ) -> Result<QuotaAnswer, Errno> {
        let ledger = db.ledger().quotas();
        match request {
            QuotaRequest::Open { top, path } => {
                return self
                    .open(db, QuotaTree { top, path, stage: CountStage::Opened })
                    .map(QuotaAnswer::Opened);
            }
            QuotaRequest::Marked { tree: id, path } => {
                let mut tree = QuotaTree { path, ..**ledger.trees.get(&id).ok_or(Errno::Again)? };
                if tree.stage == CountStage::Opened {
                    tree.stage = CountStage::Counting;
                    self.counting.insert(id, now);
                }
                let older: Vec<_> =
                    ids_of(tree.top.ino, ledger).into_iter().filter(|&other| other < id).collect();
                self.commit(db, [QuotaEdit::Tree(id, Some(Arc::new(tree)))], [Account::whole(id)]);
                older.into_iter().for_each(|id| self.end(db, id));
            }
            QuotaRequest::Set { account, .. } if !ledger.trees.contains_key(&account.tree) => {
                return Err(Errno::Again);
            }
            QuotaRequest::Set { account, limits } => {
                if ledger.limits.len() >= MAX_ACCOUNTS && !ledger.limits.contains_key(&account) {
                    return Err(Errno::TooBig);
                }
                let ids = ids_of(ledger.trees[&account.tree].top.ino, ledger);
                let accounts = || ids.iter().map(|&tree| Account { tree, ..account });
                self.commit(db, accounts().map(|account| QuotaEdit::Limits(account, limits)), accounts());
            }
            QuotaRequest::Swap(swap) => {
                let &LimitsSwap { account, was, limits } = swap.open(map.level).ok_or(Errno::Invalid)?;
                // The request may have been sent again after a takeover.
                if ![was, Some(limits)].contains(&ledger.limits.get(&account).copied()) {
                    return Err(Errno::Again);
                }
                return self.request(now, map, db, QuotaRequest::Set { account, limits: Some(limits) });
            }
            QuotaRequest::End(id) => {
                let ids = ledger.trees.get(&id).map_or(Vec::new(), |tree| ids_of(tree.top.ino, ledger));
                ids.into_iter().for_each(|id| self.end(db, id));
            }
            QuotaRequest::List { tree, after } => {
                return Ok(QuotaAnswer::Quotas(self.list(tree, after, ledger)));
            }
            QuotaRequest::Lagging { since } => {
                let since = since.unwrap_or((self.epoch, now));
                let in_step_at = |rank| Some((self.epoch, self.ranks.get(&rank)?.in_step_at?));
                let ranks =
                    map.living().filter(|&rank| ledger.last_tree > 0 && in_step_at(rank) <= Some(since));
                return Ok(QuotaAnswer::Lagging { now: (self.epoch, now), ranks: ranks.collect() });
            }
            QuotaRequest::Verify => return Err(Errno::Invalid),
        }
        Ok(QuotaAnswer::Done)
    }

    /// An id that the tree has already stays in force beside the new one, since its top may never get that.
    fn open(&mut self, db: &mut Database<Ledger>, tree: QuotaTree) -> Result<TreeId, Errno> {
        let ledger = db.ledger().quotas();
        let old = ids_of(tree.top.ino, ledger).pop();
        let has_room = old.is_some() || ledger.trees.len() < MAX_TREES;
        let id = ledger.last_tree.checked_add(1).filter(|_| has_room).ok_or(Errno::TooBig)?;
        let mut edits = vec![QuotaEdit::Tree(id, Some(Arc::new(tree)))];
        let mut touched = BTreeSet::from([Account::whole(id)]);
        for (&account, &limits) in old.into_iter().flat_map(|old| ledger.limits.range(Account::range_of(old)))
        {
            edits.push(QuotaEdit::Limits(Account { tree: id, ..account }, Some(limits)));
            touched.insert(Account { tree: id, ..account });
        }
        self.commit(db, edits, touched);
        old.into_iter().filter(|_| Breach::HastyRecount.planted()).for_each(|old| self.end(db, old));
        Ok(id)
    }

    fn end(&mut self, db: &mut Database<Ledger>, id: TreeId) {
        self.counting.remove(&id);
        self.commit(db, [QuotaEdit::Tree(id, None)], self.accounts_of(id));
    }

    fn accounts_of(&self, tree: TreeId) -> Vec<Account> {
        let onwards = self.standings.from(Account::whole(tree)).map(|(account, _)| account);
        onwards.take_while(|account| account.tree == tree).collect()
    }

    fn quota(&self, account: Account, ledger: &QuotaLedger) -> Option<Quota> {
        let Standing { used, limits, .. } = *self.standings.get(account)?;
        Some(Quota { account, tree: ledger.trees.get(&account.tree)?.clone(), used, limits })
    }

    fn list(&self, tree: Option<TreeId>, after: Option<Account>, ledger: &QuotaLedger) -> Vec<Quota> {
        let is_listed =
            |it: &Standing| it.tree.is_some() || it.limits.is_some() || (tree.is_some() && it.used.files > 0);
        self.standings
            .from(after.unwrap_or(Account::whole(tree.unwrap_or(0))))
            .take_while(|(account, _)| tree.is_none_or(|tree| account.tree == tree))
            .filter(|&(account, standing)| Some(account) != after && is_listed(standing))
            .filter_map(|(account, _)| self.quota(account, ledger))
            .take(QUOTAS_PER_PAGE)
            .collect()
    }

    pub fn status(&self, ledger: &QuotaLedger) -> QuotaStatus {
        let mut all: Vec<_> =
            self.nearly_full.iter().map(|(&account, &percent)| (Reverse(percent), account)).collect();
        all.sort_unstable();
        QuotaStatus {
            nearly_full: all.len() as u64,
            full: self.nearly_full.values().filter(|&&percent| percent >= 100).count() as u64,
            fullest: all
                .iter()
                .take(QUOTAS_IN_STATUS)
                .filter_map(|&(_, account)| self.quota(account, ledger))
                .collect(),
        }
    }
}

/// In rising order. A tree has several only from a recount's `Open` to its `Marked`, or until the next if that never comes.
fn ids_of(top: Ino, ledger: &QuotaLedger) -> Vec<TreeId> {
    ledger.trees.iter().filter(|(_, tree)| tree.top.ino == top).map(|(&id, _)| id).collect()
}
