//! Early votes, which spare a link, an unlink or a file's rename the wait for one commit.
//!
//! A participant treats a coordinator as a rank treats a client, and votes as soon as a witness has the record. The coordinator
//! journals the share with its decision, and keeps it until the participant has made it durable. That needs a durable *intent* of
//! the coordinator's for each directory that the share touches.
//!
//! A successor that adopts the witness's tail knows all. If it abandons the tail, each coordinator with an intent *owes replays*,
//! and its intents act as locks until it has sent the shares again. So no promise rests on the witness.
//! `crates/models/src/early_votes.rs` checks these rules in every state.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use rankfs_database::Seq;
use rankfs_namespace::{
    Mode, Part, Plan, ShareKind,
    rows::{self, Key, Place, SessionNo},
};
use rankfs_proto::{
    Entry, Epoch, Instant, Kind, RankId, Resource, TxnId, machine::Conn, mark, probe::Breach,
};
use rankfs_witness::Cover;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::{PeerMessage, Transactions};
use crate::{
    coherence::Coherence,
    context::Context,
    ledger::{EarlyVote, Edit, PeerIntent, Prepared, VoteNo},
    tasks::Wait,
};

/// An intent goes when it has not been used for this long.
const IDLE: Duration = Duration::from_secs(2);
const MAX_INTENTS: usize = 16 << 10;
/// Of the rows in a share that its coordinator must journal too.
const MAX_SHARE_BYTES: usize = 8 << 10;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum EarlyMessage {
    /// A yes.
    Vote {
        txn: TxnId,
        vote: EarlyVote,
    },
    /// From the participant's holder of this epoch, whose journal has the votes up to that one.
    WantReplays {
        epoch: Epoch,
        after: VoteNo,
    },
    Replay {
        txn: TxnId,
        vote: EarlyVote,
        snapshots: u64,
    },
    /// It follows the last of them.
    Replayed,
}

type Intents = SmallVec<[PeerIntent; 4]>;

#[derive(Default)]
pub struct EarlyVotes {
    /// The record of each intent that this holder has used, and when it last did.
    intents: BTreeMap<(RankId, PeerIntent), (Seq, Instant)>,
    /// The intents that each prepared transaction needs, if it is of a kind that can have an early vote.
    needs: BTreeMap<TxnId, Intents>,
}

/// Undurable changes of a file's link count keep the next from an early answer, as they would another session's. But committed
/// transactions that all add links, or all take them, come true in any order. So each of those kinds counts as one session.
pub fn author_of(part: &Part) -> SessionNo {
    SessionNo::MAX - SessionNo::from(part.adjusts.iter().any(|adjust| adjust.links < 0))
}

/// None unless it is small, and changes only files, their names and counts.
pub fn intents_for(part: &Part, plan: &Plan, acknowledged_durably: bool) -> Option<Intents> {
    let names_a_file = |value: &[u8]| rows::decode(value).is_some_and(|it: Entry| it.kind != Kind::Directory);
    let is_a_file =
        |value: &[u8]| matches!(rows::decode(value), Some(Place::Here(it)) if it.directory.is_none());
    let writes_files = part.writes.iter().all(|(key, value)| match key {
        Key::Entry(..) => value.as_deref().is_none_or(names_a_file),
        Key::Inode(ino) => {
            value.as_deref().is_some_and(is_a_file)
                && plan.claims.iter().any(|it| it.resource == Resource::core(*ino) && it.scope.is_none())
        }
        Key::Counts(ino) => part.writes.contains_key(&Key::Inode(*ino)),
        _ => matches!(
            key,
            Key::Target(_) | Key::Xattrs(_) | Key::Chunk(..) | Key::ProgramUsers(_) | Key::ProgramUser(..)
        ),
    });
    let reads_files = part.reads.iter().all(|(key, value)| match key {
        Key::Entry(..) => value.as_deref().is_none_or(names_a_file),
        _ => matches!(key, Key::Inode(_) | Key::Shadow(_) | Key::Marks(_)),
    });
    let bytes: usize = part.writes.values().flatten().map(|value| value.len()).sum();
    let mut unscoped = plan.claims.iter().filter(|claim| claim.scope.is_none());
    let kind = match (part.writes.is_empty(), acknowledged_durably) {
        (true, true) => ShareKind::Unanswered,
        (true, false) => ShareKind::Counts,
        (false, _) => ShareKind::Names,
    };
    let places = plan.scopes().into_iter().map(Some).chain(unscoped.clone().next().map(|_| None));
    let is_guarded = !plan.safe_only && unscoped.all(|claim| claim.mode != Mode::Shared);
    (writes_files && reads_files && is_guarded && part.purges.is_empty() && bytes <= MAX_SHARE_BYTES)
        .then(|| places.map(|dir| (dir, kind)).collect())
}

fn may_be_early(cx: &Context, coordinator: RankId) -> bool {
    let ledger = cx.db.ledger();
    matches!(ledger.cover, Cover::Witnesses(_)) && cx.heir().is_none() && !is_owed(cx, coordinator)
}

pub fn is_owed(cx: &Context, coordinator: RankId) -> bool {
    cx.db.ledger().owing_coordinators.contains(&coordinator)
}

impl EarlyVotes {
    /// Whether the transaction has all the intents that it needs.
    pub fn is_covered(&self, cx: &Context, txn: TxnId) -> bool {
        let has_intent = |&intent: &PeerIntent| {
            self.intents.get(&(txn.coordinator, intent)).is_some_and(|(seq, _)| *seq <= cx.db.durable())
        };
        may_be_early(cx, txn.coordinator)
            && self.needs.get(&txn).is_some_and(|all| all.iter().all(has_intent))
    }

    pub fn earn_intents(&mut self, cx: &mut Context, txn: TxnId, needs: Intents) {
        let rank = txn.coordinator;
        if !may_be_early(cx, rank) || needs.is_empty() {
            return;
        }
        for &intent in &needs {
            if let Some((_, used_at)) = self.intents.get_mut(&(rank, intent)) {
                *used_at = cx.now.instant;
            } else if self.intents.len() < MAX_INTENTS {
                // One that a predecessor has left is durable, which spares the first shares after a takeover a commit.
                let is_inherited =
                    cx.db.ledger().coordinators.get(&rank).is_some_and(|it| it.intents.contains(&intent));
                let seq = if is_inherited {
                    0
                } else {
                    cx.edit_ledger(Edit::PeerIntent { rank, intent, is_held: true })
                };
                self.intents.insert((rank, intent), (seq, cx.now.instant));
            }
        }
        self.needs.insert(txn, needs);
    }

    pub fn note_finished(&mut self, txn: TxnId) {
        self.needs.remove(&txn);
    }

    /// The record that drops an intent follows all that rested on it. Those that were inherited count as idle.
    pub fn drop_idle_intents(&mut self, cx: &mut Context) {
        self.intents.retain(|_, (_, used_at)| cx.now.instant - *used_at < IDLE);
        let settled = cx.db.ledger().coordinators.iter().filter(|(rank, _)| !is_owed(cx, **rank));
        let all = settled.flat_map(|(&rank, it)| it.intents.iter().map(move |&intent| (rank, intent)));
        for (rank, intent) in all.filter(|intent| !self.intents.contains_key(intent)).collect::<Vec<_>>() {
            cx.db.commit_unhurried([], [Edit::PeerIntent { rank, intent, is_held: false }]);
        }
    }
}

impl Transactions {
    /// Journals the share, and says yes as soon as it may.
    pub(super) fn vote_yes(
        &mut self,
        (cx, coherence): (&mut Context, &Coherence),
        (txn, conn): (TxnId, Conn),
        plan: &Plan,
        prepared: Arc<Prepared>,
    ) {
        if !self.early.is_covered(cx, txn)
            || coherence.races(plan, author_of(&prepared.share.part), cx.db.durable())
        {
            let seq = cx.edit_ledger(Edit::Prepare { txn, prepared });
            return cx.send_after(seq, conn, PeerMessage::Vote { txn, yes: true });
        }
        mark!("rank: votes before its share is durable");
        let vote = EarlyVote { number: (cx.epoch, self.next_serial()), prepared };
        let seq = journal(cx, txn, &vote);
        cx.outbox.send_early(cx.now.instant, seq, conn, PeerMessage::Early(EarlyMessage::Vote { txn, vote }));
    }

    /// It is repeated for as long as they owe any.
    pub(super) fn ask_for_replays(&mut self, cx: &mut Context, is_concerned: impl Fn(RankId) -> bool) {
        for rank in cx.db.ledger().owing_coordinators.clone().into_iter().filter(|&rank| is_concerned(rank)) {
            if cx.has_retired(rank) {
                note_replayed(cx, rank);
            } else {
                let question = EarlyMessage::WantReplays {
                    epoch: cx.epoch,
                    after: cx.db.ledger().coordinators[&rank].last_vote,
                };
                self.send_to_peer(cx, rank, PeerMessage::Early(question));
            }
        }
    }

    pub(super) fn early_message(
        &mut self,
        cx: &mut Context,
        from: RankId,
        conn: Conn,
        message: EarlyMessage,
    ) {
        match message {
            EarlyMessage::Vote { txn, vote } => {
                if let Some(undecided) = self.undecided.get_mut(&txn) {
                    undecided.early_votes.push((from, vote));
                }
                self.vote(cx, from, txn, true);
            }
            EarlyMessage::WantReplays { epoch, after } => self.replay_shares(cx, (from, epoch), conn, after),
            _ if !is_owed(cx, from) => {}
            EarlyMessage::Replay { txn, vote, snapshots } => {
                if vote.number > cx.db.ledger().coordinators[&from].last_vote {
                    mark!("rank: gets a lost share back from its coordinator");
                    cx.hear_of_snapshots(snapshots);
                    journal(cx, txn, &vote);
                    self.lock_again(cx.now.instant, txn, &vote.prepared);
                }
            }
            EarlyMessage::Replayed => {
                note_replayed(cx, from);
                self.remind(cx, Some(from));
            }
        }
    }

    /// As coordinator. No vote of the asker's predecessors may lead to a commit after this.
    fn replay_shares(&mut self, cx: &mut Context, (rank, epoch): (RankId, Epoch), conn: Conn, after: VoteNo) {
        // Until this rank has followed the map, it may still be talking to one of them.
        let knows_of_it = cx.map.ranks.get(usize::from(rank)).is_some_and(|slot| slot.epoch >= epoch);
        if !knows_of_it || self.epoch_dialed(cx, rank).is_some_and(|dialed| dialed < epoch) {
            return;
        }
        let resting =
            self.undecided.iter().filter(|(_, it)| it.early_votes.iter().any(|(voter, _)| *voter == rank));
        resting.map(|(&txn, _)| txn).collect::<Vec<_>>().into_iter().for_each(|txn| self.abort(cx, txn));

        let kept = cx.db.ledger().early_votes.iter().filter(|_| !Breach::ForgottenShares.planted());
        let mut lost: Vec<_> = kept
            .filter(|((_, voter), vote)| *voter == rank && vote.number > after)
            .map(|(&(txn, _), vote)| (txn, vote.clone()))
            .collect();
        lost.sort_by_key(|(_, vote)| vote.number);
        let snapshots = cx.newest_snapshots();
        let replays = lost.into_iter().map(|(txn, vote)| EarlyMessage::Replay { txn, vote, snapshots });
        for message in replays.chain([EarlyMessage::Replayed]) {
            cx.send_without_lease(conn, PeerMessage::Early(message));
        }
    }
}

fn journal(cx: &mut Context, txn: TxnId, EarlyVote { number, prepared }: &EarlyVote) -> Seq {
    let voted = Edit::Voted { rank: txn.coordinator, number: *number };
    cx.db.commit_unhurried([], [Edit::Prepare { txn, prepared: prepared.clone() }, voted])
}

/// From here on, each share's own locks guard it.
fn note_replayed(cx: &mut Context, rank: RankId) {
    cx.edit_ledger(Edit::PeerReplayed(rank));
    cx.tasks.wake(Wait::Peer(rank));
}
