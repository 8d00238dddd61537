//! Runs that this holder has not been told of, since they began under a predecessor or at another rank.
//!
//! The ledger lists the files that anybody may be running. It does not say who, so 12,000 starts of one program cost one record.
//! A successor takes each of those to be run by any session that is not back yet.
//!
//! A listed file does not leave the rank until its new one has durably listed it too. Its runners are sent there, and that rank
//! takes each to run the file until it has come, or has been silent for long enough to be evicted.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use rankfs_database::Seq;
use rankfs_namespace::rows::SessionNo;
use rankfs_proto::{Ino, Instant, RankId, ops::ProgramUse, session::ToClient, time::EVICT_AFTER};

use super::{Programs, Stage, any_counts, counts};
use crate::{
    coherence::Absent,
    context::Context,
    ledger::{Edit, Ledger, Runners},
    sessions::Sessions,
    txn::{PeerMessage, Transactions},
};

/// A successor that finds so many takes every file for a program.
const MOST_LISTED: usize = 1 << 18;
/// A message to a peer is lost with its connection.
const TELL_AGAIN_AFTER: Duration = Duration::from_millis(500);
/// The new rank does not wait for ever for a file that does not come.
const HANDOVER_LASTS: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Unheard {
    /// What the predecessor had listed, while any of its sessions may yet come back.
    inherited: BTreeSet<Ino>,
    /// The listed files that may have no runner, and since when. A session has none while it announces them all again.
    idle: BTreeMap<Ino, Instant>,
    arrivals: BTreeMap<Ino, Arrival>,
    departures: BTreeMap<(Ino, RankId), Departure>,
    last_listed_in: Seq,
}

struct Arrival {
    at: Instant,
    /// The clients that have yet to come. None if only a predecessor knew them.
    awaited: Option<BTreeSet<u64>>,
}

#[derive(Default)]
struct Departure {
    tell_at: Instant,
    /// The runners that the new rank has confirmed, and when.
    known: Option<(BTreeSet<u64>, Instant)>,
}

impl Unheard {
    pub fn new(now: Instant, ledger: &Ledger) -> Unheard {
        let arriving = ledger.programs.iter().filter(|(_, runners)| **runners == Runners::Arriving);
        Unheard {
            inherited: ledger.programs.keys().copied().collect(),
            idle: ledger.programs.keys().map(|&file| (file, now)).collect(),
            arrivals: arriving.map(|(&file, _)| (file, Arrival { at: now, awaited: None })).collect(),
            ..Unheard::default()
        }
    }

    pub fn note_start(&mut self, cx: &mut Context, file: Ino) {
        let listed = &cx.db.ledger().programs;
        if !listed.contains_key(&file) && listed.len() < MOST_LISTED {
            self.last_listed_in = cx.db.commit_unhurried([], [Edit::Program(file, Some(Runners::Here))]);
        }
    }

    pub fn note_end(&mut self, now: Instant, ledger: &Ledger, file: Ino) {
        if ledger.programs.contains_key(&file) {
            self.idle.insert(file, now);
        }
    }
}

impl Programs {
    /// No program may start before this record is durable.
    pub fn last_listed_in(&self) -> Seq {
        self.unheard.last_listed_in
    }

    pub fn may_run_unannounced(&self, cx: &Context, sessions: &Sessions, absent: &Absent, file: Ino) -> bool {
        self.unheard.arrivals.contains_key(&file)
            || (self.is_inherited(file) && any_counts(cx, sessions, absent))
    }

    fn is_inherited(&self, file: Ino) -> bool {
        self.unheard.inherited.contains(&file) || self.unheard.inherited.len() >= MOST_LISTED
    }

    /// Whether the rank `to` knows of all who may be running this file. If not, it is told.
    pub fn may_leave(
        &mut self,
        cx: &mut Context,
        (sessions, absent): (&Sessions, &Absent),
        txns: &mut Transactions,
        file: Ino,
        to: RankId,
    ) -> bool {
        let unheard = absent.sessions().iter().copied().filter(|_| self.is_inherited(file));
        let here: Vec<_> = self
            .users_of(file, ProgramUse::Run)
            .chain(unheard)
            .filter(|&no| counts(cx, sessions, no))
            .collect();
        let mut clients: BTreeSet<_> = cx.db.ledger().among(&here).map(|(_, record)| record.client).collect();
        match self.unheard.arrivals.get(&file) {
            Some(Arrival { awaited: Some(awaited), .. }) => clients.extend(awaited),
            // No client has this id, so the new rank waits for the whole time.
            Some(Arrival { awaited: None, .. }) => _ = clients.insert(0),
            None if clients.is_empty() => return true,
            None => {}
        }
        let (now, departure) = (cx.now.instant, self.unheard.departures.entry((file, to)).or_default());
        if departure
            .known
            .as_ref()
            .is_some_and(|(known, at)| clients.is_subset(known) && now - *at < HANDOVER_LASTS)
        {
            return true;
        }
        if departure.tell_at <= now {
            departure.tell_at = now + TELL_AGAIN_AFTER;
            txns.send_to_peer(cx, to, PeerMessage::Runners { file, clients });
            for conn in here.into_iter().filter_map(|no| sessions.welcomed_conn(no)) {
                cx.send_without_lease(conn, ToClient::ProgramMoves(to));
            }
        }
        false
    }

    /// The new rank's side of that. Returns the record that its answer must wait for.
    pub fn expect_runners(
        &mut self,
        cx: &mut Context,
        sessions: &Sessions,
        file: Ino,
        mut clients: BTreeSet<u64>,
    ) -> Seq {
        let known = cx.db.ledger().sessions.iter().filter(|(_, record)| clients.contains(&record.client));
        for (no, client) in known.map(|(&no, record)| (no, record.client)).collect::<Vec<_>>() {
            // Its own announcement may still be on its way, so it counts as a runner until it has answered.
            if let Some(conn) = sessions.welcomed_conn(no) {
                clients.remove(&client);
                if self.by_session.entry((no, ProgramUse::Run)).or_default().insert(file) {
                    self.users.insert((file, ProgramUse::Run, no), Stage::Asked);
                    cx.send_without_lease(conn, ToClient::ProgramWanted(file, ProgramUse::Run));
                }
            }
        }
        let (at, unheard) = (cx.now.instant, &mut self.unheard);
        if !clients.is_empty() {
            let arrival =
                unheard.arrivals.entry(file).or_insert(Arrival { at, awaited: Some(BTreeSet::new()) });
            arrival.at = at;
            arrival.awaited.iter_mut().for_each(|awaited| awaited.append(&mut clients));
        }
        unheard.idle.insert(file, at);
        let runners = if unheard.arrivals.contains_key(&file) { Runners::Arriving } else { Runners::Here };
        cx.edit_ledger(Edit::Program(file, Some(runners)))
    }

    pub fn note_handed_over(&mut self, now: Instant, file: Ino, to: RankId, clients: BTreeSet<u64>) {
        self.unheard.departures.insert((file, to), Departure { tell_at: now, known: Some((clients, now)) });
    }

    /// It has announced all that it runs.
    pub fn note_welcomed(&mut self, cx: &mut Context, no: SessionNo) {
        let client = cx.db.ledger().sessions[&no].client;
        self.unheard.arrivals.retain(|&file, arrival| {
            let is_the_last = arrival.awaited.as_mut().is_some_and(|it| it.remove(&client) && it.is_empty());
            if is_the_last {
                cx.edit_ledger(Edit::Program(file, Some(Runners::Here)));
            }
            !is_the_last
        });
    }

    pub(super) fn sweep_unheard(&mut self, cx: &mut Context, sessions: &Sessions, absent: &Absent) {
        let now = cx.now.instant;
        if !any_counts(cx, sessions, absent) {
            self.unheard.inherited.clear();
        }
        self.unheard.arrivals.retain(|_, arrival| now - arrival.at < EVICT_AFTER);
        self.unheard.departures.retain(|_, departure| now - departure.tell_at < HANDOVER_LASTS);
        let due = self
            .unheard
            .idle
            .iter()
            .filter(|&(&file, &since)| now - since >= EVICT_AFTER && !self.is_inherited(file));
        for file in due.map(|(&file, _)| file).collect::<Vec<_>>() {
            self.unheard.idle.remove(&file);
            let runners = self.users_of(file, ProgramUse::Run).next().map(|_| Runners::Here);
            if cx.db.ledger().programs.get(&file) != runners.as_ref() {
                cx.db.commit_unhurried([], [Edit::Program(file, runners)]);
            }
        }
    }
}
