//! The end of replay: commit the records that the predecessor's witnesses have and the journal lacks.
//!
//! One record then says whether that tail was adopted or abandoned. Until it is durable a later successor could decide
//! otherwise, or find a longer tail at another witness, so there is no rank yet to answer anybody. A tail may hold a
//! decision to commit, which a participant would be told had never been made.

use rankfs_database::{Database, Halt, UnusableTail};
use rankfs_namespace::rows::Key;
use rankfs_proto::{
    Epoch, Instant, Message, Now, RankId,
    control::Reached,
    ids::Generation,
    machine::{Effect, Event},
    mark,
    probe::Breach,
};
use rankfs_witness::{Cover, Recovery, Witness};

use crate::{
    ledger::{Edit, Ledger},
    outbox::RankDone,
};

pub struct Adoption {
    db: Database<Ledger>,
    /// None once the verdict has been committed.
    recovery: Option<Recovery>,
}

impl Adoption {
    /// The database is sealed and replayed, and has committed nothing.
    pub fn start<T>(
        Now { instant: now, wall }: Now,
        (rank, epoch): (RankId, Epoch),
        mut db: Database<Ledger>,
        local: &mut Witness,
        first_dial: u64,
        out: &mut Vec<Effect<T>>,
    ) -> Adoption {
        let (mut rows, mut edits) = (Vec::new(), Vec::new());
        if Generation::of(epoch) > db.ledger().generation {
            tracing::info!(
                "the cluster has been restored from a backup, so the rank starts with no sessions"
            );
            rows.extend(db.ledger().sessions.keys().map(|&no| (Key::Session(rank, no).encode(), None)));
            edits.push(Edit::Generation(Generation::of(epoch), wall));
        }
        if let bytes @ 1.. = db.abandoned_bytes() {
            tracing::warn!("the journal's last {bytes} bytes were given up, so every client is evicted");
            edits.push(Edit::Lost { bytes });
        }
        if !edits.is_empty() {
            db.commit(rows, edits);
        }
        let cover = &db.ledger().cover;
        let recovery =
            (*cover != Cover::Nothing).then(|| Recovery::start(now, cover.sources(), local, first_dial, out));
        Adoption { db, recovery }
    }

    pub fn handle(&mut self, now: Instant, event: Event<RankDone>) {
        match (event, &mut self.recovery) {
            (Event::Done(RankDone::Database(done)), _) => self.db.finish(now, done),
            (Event::Message { conn, message: Message::FromWitness(it) }, Some(recovery)) => {
                recovery.hear(conn, it)
            }
            (Event::Closed { conn }, Some(recovery)) => recovery.closed(conn),
            _ => {}
        }
    }

    pub fn poll(&mut self, now: Instant, out: &mut Vec<Effect<RankDone>>) -> Instant {
        if let Some(verdict) = self.verdict(now) {
            self.stop(out);
            self.db.commit([], [verdict]);
        }
        let mut jobs = Vec::new();
        let wake = self.db.poll(now, &mut jobs);
        out.extend(jobs.into_iter().map(|job| Effect::Run(job.map(RankDone::Database))));
        self.recovery.as_ref().map_or(wake, |recovery| wake.min(recovery.hopes_until()))
    }

    /// Commits a tail if one has come, and returns the edit that must follow it.
    fn verdict(&mut self, now: Instant) -> Option<Edit> {
        let recovery = self.recovery.as_mut()?;
        while let Some(tail) = recovery.next_tail() {
            match self.db.adopt(&tail) {
                Ok(records) => {
                    if records > 0 {
                        mark!("rank: adopts records that only a witness had");
                    }
                    tracing::info!(records, "adopted the last holder's tail from a witness");
                    return Some(Edit::TailAdopted);
                }
                // The database has halted.
                Err(UnusableTail::Gap) => return None,
                Err(why) => tracing::warn!("cannot use a witness's tail: {why}"),
            }
        }
        (now >= recovery.hopes_until()).then(|| {
            mark!("rank: finds no witness, and waits for replays");
            tracing::info!("no witness has the last holder's tail, so clients must replay it");
            Edit::TailAbandoned
        })
    }

    pub fn stop<T>(&mut self, out: &mut Vec<Effect<T>>) {
        self.recovery.take().into_iter().for_each(|mut recovery| recovery.stop(out));
    }

    pub fn halted(&self) -> Option<&Halt> {
        self.db.halted()
    }

    pub fn reached(&self) -> Reached {
        self.db.reached()
    }

    pub fn trouble(&self) -> Option<String> {
        self.db.trouble()
    }

    pub fn progress(&self) -> String {
        match &self.recovery {
            Some(recovery) => format!("a witness: {}", recovery.awaited().collect::<Vec<_>>().join(" or ")),
            None => "the journal, to store what became of the last holder's tail".to_owned(),
        }
    }

    pub fn is_complete(&self) -> bool {
        self.recovery.is_none()
            && (self.db.durable() == self.db.submitted() || Breach::HastyVerdict.planted())
    }

    pub fn into_database(self) -> Database<Ledger> {
        self.db
    }
}
