//! From a request for a change to a plan that nothing stands in the way of.

use std::time::Duration;

use rankfs_database::{ChangesRoom, ContentsRoom};
use rankfs_namespace::{
    Plan, RemoteRows, Step, Stop, View,
    access::{authority, confine},
    changes,
    changes::{
        Author,
        programs::{Contest, use_program},
    },
    require,
};
use rankfs_proto::{
    Errno, Instant,
    content::inline_bytes,
    mark,
    ops::{Change, Outcome, UseStep, WriteKind},
    probe::Breach,
    seal::SealStep,
    session::{Proviso, Request},
};

use super::Rank;
use crate::{
    coherence::Cause,
    context::Proposal,
    host::{Actor, operate},
    ledger::{Edit, Edits},
    tasks::{ChangeTask, Progress, Wait},
};

/// A write of up to this much costs the journal little more than any other change.
const BYTES_LIKE_METADATA: usize = 1024;
/// All cuts that erase so many times what they store anew take only a small part of the reserve, before their room comes free.
const ERASED_FOR_A_FREE_COPY: u64 = 32;
const LOOK_FOR_ITS_CLIENT_EVERY: Duration = Duration::from_millis(250);

impl Rank {
    pub(super) fn attempt_change(
        &mut self,
        task: &mut ChangeTask,
        began: Instant,
        remote: &mut RemoteRows,
    ) -> Progress<Option<Proposal>> {
        if self.sessions.is_withdrawn(task) {
            task.request.proviso = Proviso::Abandoned;
        } else if self.sessions.may_be_withdrawn(task, began, self.cx.now.instant) {
            if self.sessions.will_be_sent_again(task) {
                // If it waited for that, it would keep the room that the new sending needs.
                self.sessions.change_ended(task.session, task.request.id);
                return Ok(None);
            }
            return Err(Wait::Until(self.cx.now.instant + LOOK_FOR_ITS_CLIENT_EVERY).into());
        }
        let ChangeTask { session: no, ref request, replay, .. } = *task;
        let ledger = self.cx.db.ledger();
        let Some(record) = ledger.sessions.get(&no) else { return Ok(None) };
        let Some(new_ino) =
            record.new_ino(self.cx.id, request.id).filter(|_| !record.acked.covers(request.id))
        else {
            self.sessions.change_ended(no, request.id);
            return Ok(None);
        };
        if task.met_damage && replay.is_some() {
            // Its result has been promised, and the session's later changes may build on it. An eviction loses those
            // too, and tells the client of each.
            tracing::error!(session = no, "a replay needs a row that is damaged, so its client is evicted");
            self.sessions.change_ended(no, request.id);
            self.sessions.expel_where(&mut self.cx, &mut self.coherence, |_, session, _| session == no);
            return Ok(None);
        } else if task.met_damage {
            // Nothing is true or false because of what it read.
            let (plan, outcome) = (Plan { safe_only: true, ..Plan::default() }, Outcome::Error(Errno::Io));
            return Ok(Some(Proposal { plan, edits: Edits::new(), tombstones: Vec::new(), outcome }));
        }
        let author = Author {
            caller: &request.caller,
            session: no,
            client: record.client,
            place: record.place(),
            new_ino,
        };
        let reservation = match request.change {
            Change::ReserveBlocks { count, .. } => Some(ledger.reserve_blocks(self.cx.id, no, count)),
            _ => None,
        };
        let (mut room, mut may_add_name, mut may_move_files) = (Ok(()), true, true);
        if replay.is_none() {
            self.coherence.release(self.cx.now.instant, no, &request.released);
            self.cx.admit_change()?;
            self.overtaken.give_way(&mut self.cx, (no, &request.change), began)?;
            let others_wait = self.sessions.waiters.any_besides(no, self.cx.now.instant);
            room = room_for(&request.change, self.cx.db.room_for_contents(others_wait))?;
            let space = self.cx.db.room_for_changes();
            match request.change {
                // As on a disk, a name that is taken gives EEXIST first, which `mkdir -p` counts on.
                Change::Make { .. } | Change::Link { .. } => may_add_name = fits(&request.change, space),
                _ => room = require(fits(&request.change, space), Errno::NoSpace).and(room),
            }
            may_add_name &= !request.change.makes_an_inode() || self.cx.db.ledger().may_issue(new_ino);
            // A snapshot would keep a file's old rows, and the rank that gets the new ones is not asked for room.
            may_move_files = space == ChangesRoom::Any || !self.cx.db.has_snapshots();
        }

        let may_copy = replay.is_some() || self.cx.db.has_room_to_copy();

        let mut edits = Edits::new();
        let actor = if replay.is_some() { Actor::Replay(no) } else { Actor::Session(no) };
        let rivals_lock = match request.change {
            Change::UseProgram { file, how, .. } => Some((file.ino, how.opposite())),
            _ => None,
        };
        let is_idle = |rival| rivals_lock.is_some_and(|lock| self.programs.is_idle(rival, lock));
        let mut contest = Contest::new(&is_idle);
        let parts = (&mut self.cx, &mut self.coherence, self.txns.locks());
        let (ran, mut plan) = operate(parts, actor, remote, |view| {
            let mut grounds = None;
            // A replay's receipt shows that a predecessor allowed it, since no refusal is answered early.
            if let Some(time) = replay {
                view.budget.allow_repetition();
                view.time = time;
            } else {
                grounds = room
                    .and_then(|()| permit(view, task, &author))
                    .inspect_err(|_| view.plan.safe_only = true)?;
            }
            let outcome = match (reservation, &request.change) {
                (Some(reservation), _) => {
                    view.plan.safe_only = true;
                    let (edit, outcome) = reservation?;
                    edits.push(edit);
                    view.budget.count(1);
                    outcome
                }
                (None, &Change::UseProgram { file, how, step }) => {
                    use_program(view, &author, (file.ino, how, step), &mut contest)?
                }
                (None, change) => changes::run(view, &author, change)?,
            };
            let moves_files = view.plan.remote.values().any(|part| part.inodes_added > 0);
            let copies = !may_copy && copied_bytes(&request.change, &view.plan) > 0;
            if !may_add_name || (moves_files && !may_move_files) || copies {
                view.plan.safe_only = true;
                return Err(Errno::NoSpace.into());
            }
            confine::limit_intents(view, &task.identity, &request.change);
            grounds.into_iter().for_each(|grounds| confine::hold_to(grounds, &mut view.plan));
            view.count_plan().map(|()| outcome)
        });
        let rivals = contest.rivals;
        if let Err(Stop::Wait(obstacle)) = ran
            && replay.is_some()
            && self.txns.unlock_names_for_replay(&mut self.cx, obstacle.into())
        {
            return Err(Stop::Retry.into());
        }
        let mut added = <_>::default();
        let ran = ran.and_then(|outcome| {
            if replay.is_none() || Breach::QuotaRefusesReplay.planted() {
                let admitted = self.quotas.admit(&mut self.cx.db, &request.change, &plan, remote);
                added = admitted.inspect_err(|_| plan.safe_only = true)?;
            }
            Ok(outcome)
        });
        let mut outcome = ran.or_else(|stop| {
            edits.clear();
            refusal(stop, &mut plan)
        })?;
        match (&request.change, outcome.clone()) {
            (Change::Lock { file, lock }, Outcome::Done) => self.yield_to_waiter(file.ino, no, lock)?,
            (Change::Lock { file, lock }, Outcome::Error(Errno::Again))
                if !lock.is_ahead() && !self.lock_holders.is_given_up(file.ino, no, request.id) =>
            {
                let doubt =
                    self.ask_holder((file.ino, author.client, lock), &mut task.met_lock_at, remote)?;
                outcome = doubt.map_or(outcome, Outcome::Error);
            }
            (&Change::UseProgram { file, how, step: UseStep::Begin }, Outcome::Error(Errno::TextBusy)) => {
                let lock = (file.ino, how.opposite());
                outcome = Outcome::Error(self.await_rivals(lock, &rivals, &mut task.met_lock_at, remote)?);
            }
            _ => {}
        }
        if replay.is_some() && !self.coherence.is_within_intents(&mut self.cx, no, &plan)? {
            tracing::warn!(
                session = no,
                "a replay lies outside its session's intents, and runs as a new change"
            );
            task.replay = None;
            return Err(Stop::Retry.into());
        }
        // One that may be asked about shows nothing before its commit, and waits then. Or many would be asked one at a time.
        let is_to_be_asked = task.terms.may_be_asked() && plan.remote.is_empty() && !outcome.is_refusal();
        if replay.is_none() && !is_to_be_asked {
            self.callers.admit_reader(&mut self.cx, began, &plan)?;
        }
        // A change that meets a seal, or is out of the ordinary in another way, may touch more than its author foresaw.
        let kept = if plan.safe_only || !plan.remote.is_empty() { &[][..] } else { &task.request.kept };
        let revoked = self.coherence.clear_caches(&mut self.cx, &plan, Some(no), replay.is_some(), kept);
        let recalled =
            self.coherence.recall_pages(&mut self.cx, &plan, Cause::Change(no, &request.change), revoked);
        recalled.inspect_err(|_| self.callers.note_cached(&mut self.cx, task))?;
        self.quotas.note_transaction(added);
        self.cx.db.count_copy(copied_bytes(&request.change, &plan));
        if !plan.blocks_used.is_empty() {
            edits.push(Edit::UseBlocks { session: no, ids: std::mem::take(&mut plan.blocks_used) });
        }
        Ok(Some(Proposal { plan, edits, tombstones: Vec::new(), outcome }))
    }
}

/// A flood of small files waits, so that the journal stays quick for others and short for a successor. While the data
/// pool takes no packs, they are refused instead, and their clients upload them.
fn room_for(change: &Change, room: ContentsRoom) -> Progress<Step<()>> {
    let Change::Write { write, .. } = change else { return Ok(Ok(())) };
    match room {
        ContentsRoom::Soon if write.is_bulky || inline_bytes(&write.extents) > BYTES_LIKE_METADATA => {
            mark!("rank: a small file waits for room in the journal");
            Err(Wait::RoomForContents.into())
        }
        ContentsRoom::None => Ok(require(!write.is_bulky, Errno::Bulky)),
        ContentsRoom::Now | ContentsRoom::Soon => Ok(Ok(())),
    }
}

/// The contents that a change writes again, although it adds none.
fn copied_bytes(change: &Change, plan: &Plan) -> u64 {
    if matches!(change, Change::Write { write, .. } if !matches!(write.kind, WriteKind::Erase(_))) {
        return 0;
    }
    let rows = plan.remote.values().chain([&plan.local]).flat_map(|part| &part.writes);
    let chunks = rows
        .filter(|(key, _)| matches!(key, rankfs_namespace::rows::Key::Chunk(..)))
        .filter_map(|(_, value)| value.as_ref());
    let copied =
        chunks.map(|value| value.len()).filter(|&bytes| bytes > BYTES_LIKE_METADATA).sum::<usize>() as u64;
    if plan.erased_bytes >= copied * ERASED_FOR_A_FREE_COPY { 0 } else { copied }
}

/// A full store has room only for what deletes, replaces, ends with its session or is stored already.
fn fits(change: &Change, room: ChangesRoom) -> bool {
    match change {
        Change::Lock { .. }
        | Change::UseProgram { .. }
        | Change::ReserveBlocks { .. }
        | Change::ReleaseBlocks { .. } => true,
        Change::Unlink { .. }
        | Change::Rmdir { .. }
        | Change::Rename { .. }
        | Change::SetAttr { .. }
        | Change::SetXattr { value: None, .. }
        | Change::Seal { step: SealStep::Remove(_) | SealStep::OpenForWriting, .. } => {
            room != ChangesRoom::NoneBesideSnapshots
        }
        Change::Write { write, .. } if matches!(write.kind, WriteKind::Erase(_)) => {
            room != ChangesRoom::NoneBesideSnapshots
        }
        Change::Write { write, .. } if room == ChangesRoom::Little => inline_bytes(&write.extents) == 0,
        _ => room == ChangesRoom::Any,
    }
}

#[test]
fn a_full_store_lets_a_hole_be_punched_whenever_it_lets_a_file_be_cut() {
    use rankfs_proto::{Handle, ops::Write};
    let write = Write { kind: WriteKind::Erase(0..1 << 30), ..Write::default() };
    let hole = Change::Write { file: Handle::ROOT, write };
    let cut = Change::SetAttr { node: Handle::ROOT, set: Default::default() };
    for room in [ChangesRoom::Little, ChangesRoom::NoGrowth, ChangesRoom::NoneBesideSnapshots] {
        assert_eq!(fits(&hole, room), fits(&cut, room), "{room:?}");
    }
}

/// The outcome of a change that stopped for good, whose plan then keeps only what the refusal rests on.
fn refusal(stop: Stop, plan: &mut Plan) -> Step<Outcome> {
    let outcome = match stop {
        Stop::Fail(errno) => Outcome::Error(errno),
        Stop::Moved(rank) => Outcome::Moved(rank),
        Stop::OverBudget => {
            // Nothing is true or false because of what it read, which could be too much to check.
            *plan = Plan { safe_only: true, ..Plan::default() };
            Outcome::Error(Errno::TooBig)
        }
        stop => return Err(stop),
    };
    plan.keep_only_reads();
    plan.safe_only |= matches!(outcome, Outcome::Moved(_) | Outcome::Error(Errno::Stale));
    Ok(outcome)
}

/// Whether the credential and the proviso allow the change, and what shows that it is inside the path.
fn permit(view: &mut View, task: &ChangeTask, author: &Author) -> Step<Option<Plan>> {
    let ChangeTask { identity, request: Request { caller, change, proviso, .. }, .. } = task;
    require(*proviso != Proviso::Abandoned, Errno::Again)?;
    authority::check_change(identity, change)?;
    let grounds = confine::check_change(view, identity, caller, change)?;
    if let Some((file, wanted)) = authority::needs(change) {
        authority::check_opened(view, identity, caller, file, wanted)?;
    }
    if let Proviso::Holds(locks) = proviso {
        changes::require_locks(view, author, change, locks)?;
    }
    Ok(grounds)
}
