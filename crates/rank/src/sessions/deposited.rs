//! A session's part in [deposits](crate::deposits): handing them in for another rank, and having its own replayed
//! before it is evicted.

use std::{sync::Arc, time::Duration};

use rankfs_namespace::rows::SessionNo;
use rankfs_proto::{machine::Conn, mark, probe::Breach, session::Deposit};

use super::Sessions;
use crate::{
    accounts::Cost,
    context::Context,
    deposits::{
        Handed,
        document::{Deposited, Entry},
    },
    tasks::{Progress, Wait},
};

/// Where the result of a deposited request is sent. No connection has this number.
pub(super) const NOWHERE: Conn = Conn::Accepted(u64::MAX);
/// A replay that commits wakes its eviction. One that fails, or finds no room, is noticed after this long.
pub(super) const LOOK_AGAIN_AFTER: Duration = Duration::from_millis(100);

impl Sessions {
    /// The deposit holds `bytes` of memory. One that cannot be taken just now gets no answer, and comes again.
    pub fn accept_deposit(
        &mut self,
        cx: &mut Context,
        (no, conn): (SessionNo, Conn),
        deposit: Deposit,
        bytes: usize,
    ) {
        let Some(session) = self.sessions.get(&no) else { return };
        // No holder would ever sweep away what names an epoch of the far future, or a rank that has retired.
        let is_known =
            cx.map.ranks.get(usize::from(deposit.rank)).is_some_and(|slot| deposit.epoch <= slot.epoch);
        let charge = cx.accounts.charge_request(&session.account, Cost::of_query(bytes), 0);
        if let Some(charge) = charge.filter(|_| is_known && !cx.has_retired(deposit.rank)) {
            cx.counters.deposits_total += 1;
            cx.deposits.store(Handed {
                deposit,
                conn,
                identity: session.identity.clone(),
                key: cx.key,
                _charge: charge,
            });
        }
    }

    /// Waits until all that was deposited for the session has been replayed, one request at a time. Its client may come
    /// back meanwhile, and its own replays then find the results.
    pub(super) fn run_deposits(&mut self, cx: &mut Context, no: SessionNo) -> Progress<()> {
        if !cx.db.ledger().owe_replays.contains(&no) || Breach::UnreadDeposits.planted() {
            return Ok(());
        }
        if self.replay_next_deposited(cx, no) == Some(Replayed::All) {
            return Ok(());
        }
        cx.tasks.wake_at(cx.now.instant + LOOK_AGAIN_AFTER, Wait::Deposits(no));
        Err(Wait::Deposits(no).into())
    }

    /// None if the next cannot begin yet.
    fn replay_next_deposited(&mut self, cx: &mut Context, no: SessionNo) -> Option<Replayed> {
        let (session, record) = (self.sessions.get_mut(&no)?, cx.db.ledger().sessions.get(&no)?);
        cx.deposits.inherited(cx.now.instant, record.token)?;
        let carriers = cx
            .db
            .ledger()
            .carriers
            .iter()
            .copied()
            .filter(|&rank| cx.map.resolve(rank) == rank && !Breach::UncollectedSteps.planted());
        if !cx.deposits.collections.are_complete(
            cx.now.instant,
            cx.epoch,
            (record.token, record.client),
            carriers,
        ) {
            return None;
        }
        let entries = cx.deposits.inherited(cx.now.instant, record.token)?;
        let is_done = |entry: &Entry| record.acked.covers(entry.id) || record.results.contains_key(&entry.id);
        while entries.front().is_some_and(is_done) {
            entries.pop_front();
        }
        let Some(entry) = entries.front() else { return Some(Replayed::All) };
        if session.running.contains_key(&entry.id) {
            return None;
        }
        // It has needed a damaged row, and the later ones may build on it.
        if session.last_deposited == Some(entry.id) {
            return Some(Replayed::All);
        }
        let (opened, bytes) = (entry.open(), entry.bytes());
        let Some(Deposited { identity, request, time }) = opened else {
            cx.deposits.report_unreadable("another version has made a deposit in it");
            return None;
        };
        // Whoever has learnt another's token gets no rights from that.
        if identity.name != record.credential {
            entries.pop_front();
            return None;
        }
        mark!("deposit: is replayed before an eviction");
        let charge = cx.accounts.charge_replay(&session.account, bytes)?;
        session.last_deposited = Some(request.id);
        // A session that has never come to this holder counts as having no limits.
        if session.conn.is_none() {
            session.identity = Arc::new(identity);
        }
        let accepted = self.accept_change(cx, (no, NOWHERE), (request, <_>::default()), Some(time), charge);
        Some(if accepted.is_ok() { Replayed::Some } else { Replayed::All })
    }
}

#[derive(PartialEq)]
enum Replayed {
    Some,
    /// Or all that ever can be.
    All,
}
