//! The replays of a client that cannot reach this holder, which come [through a monitor or a standby](rankfs_proto::control::Replays).
//!
//! They run as its own would: one at a time, in the order of their early replies. The client may come back at any moment, and
//! whichever copy of a request is second then finds the result.

use std::{collections::VecDeque, mem, sync::Arc};

use rankfs_namespace::{access::authority, rows::SessionNo};
use rankfs_proto::{
    Identity,
    control::{RelayedReplay, Replays, ReplaysWanted},
    mark,
    probe::Breach,
    session::{RequestId, WINDOW},
};

use super::{
    Replay, Sessions,
    deposited::{LOOK_AGAIN_AFTER, NOWHERE},
};
use crate::{
    context::Context,
    ledger::Edit,
    tasks::{Goal, Progress, Wait},
};

#[derive(Default)]
pub(super) struct Relayed {
    /// Each stays until it has a result.
    queue: VecDeque<Replay>,
    last: Option<RequestId>,
    count: u64,
    is_complete: bool,
}

impl Sessions {
    /// For a client that cannot reach this holder, and has no early reply that this lacks.
    pub fn settle_appellant(&mut self, cx: &mut Context, no: SessionNo) {
        if cx.db.ledger().owe_replays.contains(&no) {
            cx.edit_ledger(Edit::Replayed { session: no });
            cx.tasks.wake(Wait::Session(no));
        }
    }

    pub fn replays_wanted(&self, cx: &Context, no: SessionNo) -> Option<ReplaysWanted> {
        let (session, record) = (self.sessions.get(&no)?, cx.db.ledger().sessions.get(&no)?);
        let is_wanted =
            cx.db.ledger().owe_replays.contains(&no) && !session.is_cut_off && !session.relayed.is_complete;
        is_wanted.then_some(ReplaysWanted {
            seat: (cx.id, cx.epoch),
            client: record.client,
            session: record.token,
            after: session.relayed.last,
        })
    }

    /// It takes a part whole or not at all. None if it is not the next, has a false receipt, or finds no room just now.
    pub fn queue_relayed(
        &mut self,
        cx: &mut Context,
        no: SessionNo,
        identity: Identity,
        part: Replays,
    ) -> Option<()> {
        let question = self.replays_wanted(cx, no).filter(|it| *it == part.question)?;
        let session = self.sessions.get_mut(&no)?;
        let count = session.relayed.count + part.replays.len() as u64;
        if count > WINDOW || identity.name != cx.db.ledger().sessions[&no].credential {
            return None;
        }
        let check = |replay: RelayedReplay| {
            let charge = cx.accounts.charge_replay(&session.account, replay.bytes()?)?;
            let RelayedReplay { mut request, outcome, receipt, carried } = replay;
            authority::vet(&identity, &cx.key, &mut request.caller);
            (receipt == cx.key.receipt(question.session, &request, &outcome, receipt.time)).then_some(
                Replay { request, time: Some(receipt.time), charge, carried, _carried_charge: None },
            )
        };
        let checked: Vec<_> = part.replays.into_iter().map(check).collect::<Option<_>>()?;
        // A session that has never come to this holder counts as having no limits.
        if session.conn.is_none() {
            session.identity = Arc::new(identity);
        }
        let relayed = &mut session.relayed;
        if relayed.queue.is_empty() {
            cx.spawn(Goal::RunRelayed(no));
        }
        (relayed.last, relayed.count) = (checked.last().map(|it| it.request.id), count);
        relayed.is_complete = part.are_the_last || Breach::OnlyTheFirstRelayedPart.planted();
        relayed.queue.extend(checked);
        Some(())
    }

    /// Begins the next replay and waits for it. After the last it lifts the session's locks.
    pub fn run_relayed(&mut self, cx: &mut Context, no: SessionNo) -> Progress<()> {
        let ledger = cx.db.ledger();
        let (Some(session), Some(record)) = (self.sessions.get_mut(&no), ledger.sessions.get(&no)) else {
            return Ok(());
        };
        let Relayed { queue, is_complete, .. } = &mut session.relayed;
        // One that is cut off must bring no more steps, since this rank may have handed in those that it carries.
        if session.is_cut_off || !ledger.owe_replays.contains(&no) {
            queue.clear();
            return Ok(());
        }
        let is_done =
            |it: &&Replay| record.acked.covers(it.request.id) || record.results.contains_key(&it.request.id);
        queue.drain(..queue.iter().take_while(is_done).count());
        match queue.front_mut() {
            None if *is_complete => self.settle_appellant(cx, no),
            None => {}
            Some(next) => {
                if !session.running.contains_key(&next.request.id) {
                    mark!("deposit: a replay comes round a broken path");
                    let (request, time, charge) = (next.request.clone(), next.time, next.charge.take());
                    let carried = mem::take(&mut next.carried);
                    let accepted = self.carry(cx, no, &carried).and_then(|()| {
                        self.accept_change(cx, (no, NOWHERE), (request, <_>::default()), time, charge)
                    });
                    if let Err(violation) = accepted {
                        tracing::warn!("{} has sent {}", cx.name_of(no), violation.0);
                        self.sessions.entry(no).and_modify(|it| {
                            it.relayed = Relayed { count: it.relayed.count, ..Relayed::default() }
                        });
                        return Ok(());
                    }
                }
                cx.tasks.wake_at(cx.now.instant + LOOK_AGAIN_AFTER, Wait::Deposits(no));
                return Err(Wait::Deposits(no).into());
            }
        }
        Ok(())
    }
}
