//! Deposits, by which a job keeps its order without waiting for a dead rank.
//!
//! A job's step at one rank must not outlive its earlier step at another. So while that one is only answered early, the
//! later one must [carry](carrying) it, or else the client holds that back. If the first rank is late, the client *deposits* its unsafe requests: it hands them to
//! the rank that the job needs next, which checks their receipts and adds them to the late rank's [`document`] in the store.
//!
//! An early reply is lost in one way only: its session is evicted while it owes replays. So before such an eviction the
//! holder *closes* its document to the replies of all earlier holders, and replays what it finds there for that session.
//! A deposit that comes after the closing is refused, and its job waits.
//!
//! Nearly always the late rank recovers or the client replays by itself, and nobody needs the deposit. The holder *sweeps*
//! those away. `crates/models/src/deposits.rs` checks these rules in every state.

pub mod carrying;
pub mod document;
mod exposure;
mod intake;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use rankfs_database::{Database, Seq};
use rankfs_proto::{
    Epoch, Identity, Instant, RankId, Timestamp,
    machine::{Conn, Job},
    mark,
    session::{Request, RequestId, SessionToken, ToClient},
};
use rankfs_store::{SharedStore, StoreError};

pub use self::intake::{Handed, genuine_entries};
use self::{
    carrying::{Collections, Sources},
    document::{Document, Entry, object_of, update},
    exposure::Exposure,
    intake::Intake,
};
use crate::{
    accounts::Tenant,
    ledger::{CarriedStep, Ledger},
};

const SWEEP_EVERY: Duration = Duration::from_secs(10);
const SWEEP_AFTER_A_STALL: Duration = Duration::from_millis(100);
const CLOSE_AGAIN_AFTER: Duration = Duration::from_secs(1);

pub enum Done {
    /// To this rank's document. These clients are to be told.
    Written(RankId, Vec<(Conn, ToClient)>),
    Closed(Result<Vec<Entry>, StoreError>),
    Read(Vec<Entry>),
    Swept,
}

pub struct Deposits {
    store: SharedStore,
    rank: RankId,
    epoch: Epoch,
    /// For one document, in bytes.
    limit: usize,
    exposure: Exposure,
    /// The last record whose reply was not early for want of room in the document.
    crowded_through: Option<Seq>,
    intake: Intake,
    closing: Closing,
    sweep: Sweep,
    /// What an eviction waits for.
    trouble: Option<String>,
    pub sources: Sources,
    /// They last only as long as the closing, whose entries they add to.
    pub collections: Collections,
}

enum Closing {
    /// Most holders never evict a session that owes replays.
    Unneeded,
    Due(Instant),
    Begun,
    /// What earlier holders had answered, and has yet to be replayed here.
    Over(BTreeMap<SessionToken, VecDeque<Entry>>),
}

enum Sweep {
    Due(Instant),
    Busy,
    /// No successor can need these once the journal is durable this far.
    Ripening(BTreeSet<(SessionToken, RequestId)>, Seq),
}

impl Deposits {
    pub fn new(now: Instant, store: SharedStore, (rank, epoch): (RankId, Epoch), limit: usize) -> Deposits {
        let (intake, closing, sweep) = (Intake::default(), Closing::Unneeded, Sweep::Due(now + SWEEP_EVERY));
        Deposits {
            store,
            rank,
            epoch,
            limit,
            exposure: Exposure::default(),
            crowded_through: None,
            intake,
            closing,
            sweep,
            trouble: None,
            sources: Sources::default(),
            collections: Collections::default(),
        }
    }

    /// Whether this request, whose record will be `seq`, could be deposited if it were answered early. If so it is counted.
    pub fn admit_early_reply(
        &mut self,
        seq: Seq,
        identity: &Identity,
        request: &Request,
        time: Timestamp,
    ) -> bool {
        let fits = !identity.is_limited()
            || self.exposure.admit(
                seq,
                Tenant::of(identity),
                Entry::bytes_for(identity, request, time),
                self.limit,
            );
        if !fits {
            self.crowded_through = Some(seq);
        }
        fits
    }

    pub fn store(&mut self, handed: Handed) {
        self.intake.push(handed);
    }

    /// All that will ever have been deposited for a session of an earlier holder. None until the document is closed,
    /// which this asks for.
    pub fn inherited(&mut self, now: Instant, session: SessionToken) -> Option<&mut VecDeque<Entry>> {
        if let Closing::Unneeded = self.closing {
            self.closing = Closing::Due(now);
        }
        if let Closing::Over(sessions) = &mut self.closing {
            Some(sessions.entry(session).or_default())
        } else {
            None
        }
    }

    /// Each carrier's steps go on from those that are safe or deposited, so any number of such runs can follow each other.
    pub fn add_collected(&mut self, step: CarriedStep) {
        if let Closing::Over(sessions) = &mut self.closing {
            sessions.entry(step.session).or_default().push_back(step.into());
        }
    }

    /// Carrying on without the document could lose what a sync has called safe, so only an administrator may decide that.
    pub fn report_unreadable(&mut self, why: &str) {
        let trouble = format!(
            "`{}` in the metadata pool, which it must read and write before it evicts a client ({why})",
            object_of(self.rank)
        );
        if self.trouble.replace(trouble.clone()).is_none() {
            tracing::error!("this rank waits for {trouble}");
        }
    }

    pub fn trouble(&self) -> Option<String> {
        self.trouble.clone()
    }

    /// It is called at least at each of the rank's ticks.
    pub fn poll(&mut self, now: Instant, durable: Seq, mut run: impl FnMut(Job<Done>)) {
        self.intake.poll(&self.store, self.limit, &mut run);
        self.exposure.advance(durable);
        // The next stall must not find the document full of this one's deposits.
        if let Sweep::Due(time) = &mut self.sweep
            && self.crowded_through.take_if(|seq| *seq <= durable).is_some()
        {
            *time = (now + SWEEP_AFTER_A_STALL).min(*time);
        }
        let (rank, epoch) = (self.rank, self.epoch);
        if matches!(self.closing, Closing::Due(time) if time <= now) {
            self.closing = Closing::Begun;
            let close = move |document: &mut Document| {
                document.close_below(epoch);
                document.entries.clone()
            };
            run(Job::heavy(update(self.store.clone(), rank, close)).map(Done::Closed));
        }
        match &mut self.sweep {
            Sweep::Due(time) if *time <= now => {
                let read = update(self.store.clone(), rank, |document| document.entries.clone());
                run(Job::light(read).map(|entries| Done::Read(entries.unwrap_or_default())));
            }
            Sweep::Ripening(spent, seq) if *seq <= durable => {
                mark!("deposit: is swept away");
                let spent = std::mem::take(spent);
                let remove =
                    move |document: &mut Document| document.entries.retain(|it| !spent.contains(&it.key()));
                run(Job::heavy(update(self.store.clone(), rank, remove)).map(|_| Done::Swept));
            }
            _ => return,
        }
        self.sweep = Sweep::Busy;
    }

    /// Returns what to tell clients.
    pub fn finish(&mut self, now: Instant, db: &Database<Ledger>, done: Done) -> Vec<(Conn, ToClient)> {
        match done {
            Done::Written(rank, answers) => {
                self.intake.written(rank);
                return answers;
            }
            Done::Closed(Ok(entries)) => {
                let mut sessions = BTreeMap::<_, VecDeque<_>>::new();
                for entry in entries.into_iter().filter(|entry| entry.epoch < self.epoch) {
                    sessions.entry(entry.session).or_default().push_back(entry);
                }
                (self.closing, self.trouble) = (Closing::Over(sessions), None);
            }
            Done::Closed(Err(error)) => {
                self.report_unreadable(&error.to_string());
                self.closing = Closing::Due(now + CLOSE_AGAIN_AFTER);
            }
            Done::Read(entries) => self.sweep = self.sweep_of(now, db, &entries),
            Done::Swept => self.sweep = Sweep::Due(now + SWEEP_EVERY),
        }
        if db.ledger().owe_replays.is_empty() {
            (self.closing, self.trouble) = (Closing::Unneeded, None);
            self.collections = Collections::default();
        }
        Vec::new()
    }

    /// Unless its session owes replays, a request that this holder or an earlier one has answered is among the records that
    /// have been committed so far, or its session has ended. Of a later holder's, this one knows nothing.
    fn sweep_of(&self, now: Instant, db: &Database<Ledger>, entries: &[Entry]) -> Sweep {
        let ledger = db.ledger();
        let is_owed = |entry: &Entry| {
            ledger.tokens.get(&entry.session).is_some_and(|no| ledger.owe_replays.contains(no))
        };
        let spent = entries.iter().filter(|entry| entry.epoch <= self.epoch && !is_owed(entry));
        let spent: BTreeSet<_> = spent.map(Entry::key).collect();
        if spent.is_empty() { Sweep::Due(now + SWEEP_EVERY) } else { Sweep::Ripening(spent, db.submitted()) }
    }
}
