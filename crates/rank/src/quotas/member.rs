//! Every rank's part: reporting its usage, and holding it to the limits.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use rankfs_database::Database;
use rankfs_namespace::{
    Plan, RemoteRows, Step, Stop, TreeState, require,
    rows::{Key, core_in},
};
use rankfs_proto::{
    Caller, Core, Epoch, Errno, Instant, RankId, mark,
    ops::Change,
    probe::Breach,
    quota::{Account, Amount, CountStage, MAX_ACCOUNTS, Owner, Quota, TreeId, Trees},
    session::ToClient,
};

use super::{
    Meter, Poll, Return, Standing,
    feed::{Feed, Mirror},
    meter::{Additions, Charges, compare},
    unreported::{Changes, Unreported},
};
use crate::ledger::{Edit, Ledger, QuotaEdit, QuotaLedger};

/// Time enough for one rank's usage to reach another.
const ECHO: Duration = Duration::from_millis(600);
/// What other ranks use is journaled anew once that has changed the room by this part of it.
pub(super) const DRIFT_ONE_IN: u64 = 8;
const ACCOUNTS_PER_MESSAGE: usize = 4096;
const ACCOUNTS_PER_RECORD: usize = 256;
/// What one user is shown must fit in an extended attribute.
const MAX_SHOWN: usize = 64;

pub struct Member {
    usage: Feed<Amount>,
    standings: Mirror<Standing>,
    unreported: Unreported,
    /// The trees of which the standings may say more than the ledger does.
    news: BTreeSet<TreeId>,
    /// The accounts that have no room for more bytes.
    full: BTreeSet<Account>,
    /// Those that have entered or left that set since clients were last told.
    untold: BTreeSet<Account>,
    /// What this rank's transactions have added in this period and the last. Other ranks may have it and not have said so yet,
    /// and any number of large files could be renamed into a tree in that time.
    sent_away: [BTreeMap<Account, Amount>; 2],
    period_ends: Instant,
}

impl Member {
    pub fn new(now: Instant, epoch: Epoch, ledger: &Ledger) -> Member {
        let stored =
            if Breach::ForgottenQuotas.planted() { BTreeMap::new() } else { ledger.standings.clone() };
        let mut unreported = Unreported::new(now, epoch);
        if !Breach::ForgottenUnreportedUsage.planted() {
            for (&account, &before) in &ledger.usage_at_last_poll {
                unreported.note_own(account, before, ledger.quotas().usage.of(account));
            }
        }
        let (ledger, mut usage) = (ledger.quotas(), Feed::new(epoch));
        ledger.usage.accounts().for_each(|account| usage.set(account, ledger.usage.of(account)));
        let (full, untold, sent_away, period_ends) = Default::default();
        let mut member = Member {
            usage,
            standings: Mirror::starting_from(stored),
            unreported,
            news: ledger.heard.keys().copied().collect(),
            full,
            untold,
            sent_away,
            period_ends,
        };
        let is_full =
            |account: &Account| member.room_in(*account, ledger).is_some_and(|room| room.bytes == 0);
        member.full = member.standings.values.keys().copied().filter(is_full).collect();
        member
    }

    pub fn tick(&mut self, now: Instant, meter: &mut Meter, ledger: &QuotaLedger) {
        self.read(meter, ledger);
        if self.period_ends <= now {
            self.period_ends = now + ECHO;
            self.sent_away[1] = std::mem::take(&mut self.sent_away[0]);
        }
    }

    /// Takes in what has been charged since the last call.
    pub fn read(&mut self, meter: &mut Meter, ledger: &QuotaLedger) {
        for account in meter.take_changed() {
            if self.standings.values.get(&account).is_some_and(|it| it.limits.is_some()) {
                let before = self.usage.get(account).copied().unwrap_or_default();
                self.unreported.note_own(account, before, ledger.usage.of(account));
            }
            self.usage.set(account, ledger.usage.of(account));
            self.review(account, meter, ledger);
        }
    }

    fn review(&mut self, account: Account, meter: &mut Meter, ledger: &QuotaLedger) {
        let room = self.room_in(account, ledger);
        meter.set_exhausted(account, room.is_some_and(|room| room.bytes == 0 || room.files == 0));
        let is_full = room.is_some_and(|room| room.bytes == 0);
        if if is_full { self.full.insert(account) } else { self.full.remove(&account) } {
            self.untold.insert(account);
        }
    }

    /// None if it has no quota.
    fn room_in(&self, account: Account, ledger: &QuotaLedger) -> Option<Amount> {
        let &Standing { used, limits, .. } = self.standings.values.get(&account)?;
        room_by(
            &Standing { used: self.unreported.added_to(used, account), limits, tree: None },
            ledger.usage.of(account),
        )
    }

    /// It must not be sent until all that is journaled is durable, since a successor's word replaces it.
    pub fn news_for_peers(&mut self, now: Instant, db: &mut Database<Ledger>) -> Option<Changes> {
        let changes = self.unreported.news(now).filter(|_| !Breach::UnsharedRoom.planted())?;
        let is_new = |(account, _): &_| !db.ledger().usage_at_last_poll.contains_key(account);
        let new = changes.at_last_poll().filter(is_new);
        let edits: Vec<_> = new.map(|(account, used)| Edit::UsageAtLastPoll(account, used)).collect();
        edits.chunks(ACCOUNTS_PER_RECORD).for_each(|edits| _ = db.commit([], edits.iter().cloned()));
        Some(changes)
    }

    pub fn hear_peer(
        &mut self,
        now: Instant,
        (from, changes): (RankId, Changes),
        meter: &mut Meter,
        ledger: &QuotaLedger,
    ) {
        for account in self.unreported.hear(now, from, changes) {
            self.review(account, meter, ledger);
        }
    }

    /// None while the ledger's copy is good enough for a successor.
    fn edit_for(&self, account: Account, ledger: &Ledger) -> Option<Edit> {
        let heard = self.standings.values.get(&account).filter(|it| it.limits.is_some() || it.tree.is_some());
        let is_near = |old: u64, new: u64| old.abs_diff(new) <= old.min(new) / DRIFT_ONE_IN;
        let is_good = match (ledger.standings.get(&account), heard) {
            (Some(stored), Some(heard)) => {
                let [old, new] = [stored, heard]
                    .map(|it| room_by(it, ledger.quotas().usage.of(account)).unwrap_or_default());
                (stored.limits, &stored.tree) == (heard.limits, &heard.tree)
                    && is_near(old.bytes, new.bytes)
                    && is_near(old.files, new.files)
            }
            (stored, heard) => stored == heard,
        };
        (!is_good).then(|| Edit::Standing(account, heard.cloned()))
    }

    pub fn answer(
        &mut self,
        now: Instant,
        db: &mut Database<Ledger>,
        meter: &mut Meter,
        poll: Poll,
    ) -> Return {
        self.read(meter, db.ledger().quotas());
        for account in self.unreported.on_poll(now) {
            self.review(account, meter, db.ledger().quotas());
        }
        let is_last = poll.standings.as_ref().is_some_and(|page| page.is_last);
        let changed = poll.standings.and_then(|page| self.standings.take(page));
        let is_up_to_date = is_last && changed.is_some();
        let mut edits = Vec::from_iter((!db.ledger().usage_at_last_poll.is_empty()).then_some(Edit::Polled));
        for account in changed.into_iter().flatten() {
            edits.extend(self.edit_for(account, db.ledger()));
            self.review(account, meter, db.ledger().quotas());
            self.news.insert(account.tree);
        }
        if !edits.is_empty() {
            db.commit([], edits);
        }
        if is_up_to_date {
            self.journal_news(db);
        }
        Return {
            polled: poll.sent,
            has: self.standings.at,
            is_up_to_date,
            usage: self.usage.page_after(poll.has),
            idle_for: meter.idle_for(now, db),
        }
    }

    /// What a link is charged to depends on these, so a successor must not have to wait for them.
    fn journal_news(&mut self, db: &mut Database<Ledger>) {
        for id in std::mem::take(&mut self.news) {
            let state = match self.standings.values.get(&Account::whole(id)).and_then(|it| it.tree.as_ref()) {
                Some(tree) if tree.stage == CountStage::Counted => TreeState::Counted,
                Some(_) => TreeState::Counting,
                None => TreeState::Ended,
            };
            if *db.ledger().quotas().heard.get(&id).unwrap_or(&TreeState::Ended) != state {
                db.commit([], [Edit::Quota(QuotaEdit::Heard(id, state))]);
            }
        }
    }

    /// For all clients.
    pub fn take_untold(&mut self) -> Vec<ToClient> {
        let untold = std::mem::take(&mut self.untold);
        self.messages_about(&untold)
    }

    /// For a client that has just been welcomed.
    pub fn all_full(&self) -> Vec<ToClient> {
        self.messages_about(&self.full)
    }

    fn messages_about(&self, accounts: &BTreeSet<Account>) -> Vec<ToClient> {
        let all: Vec<_> = accounts.iter().map(|account| (*account, self.full.contains(account))).collect();
        all.chunks(ACCOUNTS_PER_MESSAGE).map(|part| ToClient::QuotasFull(part.into())).collect()
    }

    /// Refuses a new change that would take an account past a limit. One that adds nothing to an account is let through,
    /// however full that is. Returns what a transaction adds.
    pub fn admit(
        &self,
        db: &mut Database<Ledger>,
        change: &Change,
        plan: &Plan,
        remote: &RemoteRows,
    ) -> Step<Additions> {
        let gives_a_name = matches!(change, Change::Rename { .. } | Change::Link { .. });
        let may_add = gives_a_name || matches!(change, Change::Make { .. } | Change::SetAttr { .. });
        if !may_add || self.standings.values.is_empty() {
            return Ok(Additions::new());
        }
        let (mut charges, mut extends_a_full_file) = (Charges::default(), false);
        compare(db, &plan.local, |_, old, new| {
            charges.replace(old, new);
            // A hole is free, but nothing can refuse the stores of a mapping that fills it.
            let is_full = |core: &Core| core.accounts().any(|account| self.full.contains(&account));
            extends_a_full_file |= old.zip(new).is_some_and(|(old, new)| new.size > old.size && is_full(new));
        })?;
        require(!extends_a_full_file, Errno::OverQuota)?;
        for (&rank, part) in &plan.remote {
            for (key, new) in part.writes.iter().filter(|(key, _)| matches!(key, Key::Inode(_))) {
                let old = remote.fetched.get(&(rank, key.clone())).and_then(|old| core_in(old.as_deref()?));
                charges.replace(old.as_ref(), new.as_deref().and_then(core_in).as_ref());
            }
        }

        let (ledger, mut added) = (db.ledger().quotas(), charges.additions());
        // The file may have been in the tree all along.
        added.retain(|(account, _)| !gives_a_name || ledger.state_of(account.tree) == TreeState::Counted);
        for &(account, added) in &added {
            let is_one_too_many =
                ledger.usage.accounts().len() >= MAX_ACCOUNTS && ledger.usage.of(account).files == 0;
            require(!is_one_too_many, Errno::OverQuota)?;
            let Some(room) = self.room_in(account, ledger) else { continue };
            let fits = |room: Amount| added.bytes <= room.bytes && added.files <= room.files;
            if !fits(room) {
                mark!("quota: refuses a change");
                return Err(Errno::OverQuota.into());
            }
            if !fits(
                self.sent_away
                    .iter()
                    .filter_map(|sent| sent.get(&account).copied())
                    .fold(room, Amount::minus),
            ) {
                mark!("quota: a change waits to hear what earlier ones have left");
                return Err(Stop::Retry);
            }
        }
        Ok(if plan.remote.is_empty() { Additions::new() } else { added })
    }

    /// For what `admit` has returned, once the change is about to be proposed.
    pub fn note_transaction(&mut self, added: Additions) {
        for (account, added) in added {
            let sum = self.sent_away[0].entry(account).or_default();
            *sum = sum.plus(added);
        }
    }

    /// For each of these trees: its own account, the caller's, and those of the caller's groups that are in use or have quotas.
    pub fn seen_by(&self, caller: &Caller, trees: &Trees, ledger: &QuotaLedger) -> Vec<Quota> {
        let groups: BTreeSet<_> =
            caller.groups.iter().chain([&caller.gid]).map(|&gid| Owner::Group(gid)).collect();
        let owners = [Owner::Anyone, Owner::User(caller.uid)].into_iter().chain(groups);
        let accounts = owners.flat_map(|owner| trees.ids().map(move |tree| Account { tree, owner }));
        let quotas = accounts.filter_map(|account| {
            let tree = self.standings.values.get(&Account::whole(account.tree))?.tree.clone()?;
            let Standing { used, limits, .. } =
                self.standings.values.get(&account).cloned().unwrap_or_default();
            let used = used.plus(ledger.usage.of(account));
            let matters = !matches!(account.owner, Owner::Group(_)) || used.files > 0 || limits.is_some();
            matters.then_some(Quota { account, tree, used, limits })
        });
        quotas.take(MAX_SHOWN).collect()
    }
}

/// None if it has no quota.
pub(super) fn room_by(&Standing { used: elsewhere, limits, .. }: &Standing, here: Amount) -> Option<Amount> {
    let most = Amount { bytes: limits?.bytes.unwrap_or(u64::MAX), files: limits?.files.unwrap_or(u64::MAX) };
    Some(most.minus(elsewhere).minus(here))
}
