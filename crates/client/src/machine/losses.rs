//! Which writes a rank or the store has refused, and who has yet to hear of it.
//!
//! A mount is shared by strangers, so a loss that was reported only once could go to the wrong job. It is therefore
//! on record several times: for the job whose change it was, for that user, and for whoever asks first. Each record
//! fails the syncs that cover the loss, until its own audience has [heard](Losses::hear) one fail.
//!
//! A record also refuses the changes that may build on what was lost. A job that has moved its old output aside
//! goes on to overwrite it, and must not if the move has been undone.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use rankfs_proto::{
    Caller, Errno, Ino, Instant, RankId,
    access::Job,
    ops::{Change, Expected, RenameMode, Write, WriteKind},
};

use super::{recent::Recent, window::Order};
use crate::Error;

/// One answer may not reach all whom it concerns, since a job can be several programs. So refusals go on for this long
/// after the first.
const REFUSE_FOR: Duration = Duration::from_secs(5);
/// The failures of an inode's syncs go on for this long. So do the refusals of a job that only goes on destroying,
/// as `rm -r` does after an error.
const REPEAT_FOR: Duration = Duration::from_secs(60);
/// Beyond this many records, inodes share theirs.
const MAX_RECORDS: usize = 1 << 18;
const SHARED_RECORDS: u64 = 1 << 12;
/// At least this many of the inodes that were made since the latest loss are remembered.
const NEW_INODES: usize = 1 << 16;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Audience {
    Anyone,
    User(u32),
    Job(Job),
}

/// Which calls a record concerns.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Scope {
    /// Syncs of everything.
    Client,
    /// All syncs and changes. Only a job is ever the audience.
    Anywhere,
    /// Syncs and changes of an inode that a lost change touched.
    Inode(Ino),
    /// Syncs of a file whose writes were lost before their commit, and changes that would give it a name.
    Bytes(Ino),
    /// Syncs of these inodes, for which there was no room.
    Inodes { remainder: u64 },
}

type Key = (Scope, Audience);

struct Record {
    number: u64,
    error: Error,
    fails_syncs_until: Instant,
    refusals: Refusals,
    /// Of changes that destroy. The refusal of a harmless one may have gone to a logger, or to a program that ignores it.
    grave_refusals: Refusals,
}

#[derive(Clone, Copy)]
enum Refusals {
    Due,
    Since(Instant),
    Over,
}

/// What a change that may build on a loss would do.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Effect {
    Makes,
    Alters,
    Overwrites,
    Destroys,
}

impl Refusals {
    /// Whether they have begun less than this long ago, or begin now.
    fn last(&mut self, span: Duration, now: Instant) -> bool {
        if let Refusals::Due = self {
            *self = Refusals::Since(now);
        }
        self.would_last(span, now)
    }

    fn would_last(self, span: Duration, now: Instant) -> bool {
        match self {
            Refusals::Due => true,
            Refusals::Since(first) => now < first + span,
            Refusals::Over => false,
        }
    }
}

impl Record {
    fn refuses(&mut self, scope: Scope, effect: Effect, now: Instant) -> bool {
        let span = match (scope, effect) {
            // The latter refuses only what would publish a file that is surely damaged.
            (Scope::Anywhere, Effect::Destroys) | (Scope::Bytes(_), _) => REPEAT_FOR,
            _ => REFUSE_FOR,
        };
        let refuses = self.refusals.last(span, now);
        match (effect, self.grave_refusals) {
            (Effect::Overwrites | Effect::Destroys, _) => return self.grave_refusals.last(span, now),
            // The job has been told, and has gone on to other work.
            (Effect::Makes, Refusals::Since(first)) if now >= first + REFUSE_FOR => {
                self.grave_refusals = Refusals::Over
            }
            _ => {}
        }
        refuses
    }

    fn end_refusals(&mut self) {
        (self.refusals, self.grave_refusals) = (Refusals::Over, Refusals::Over);
    }
}

/// What a sync is of: one inode, with its present rank, or everything.
pub(super) type Target = Option<(Ino, RankId)>;

#[derive(Default)]
pub(super) struct Losses {
    records: BTreeMap<Key, Record>,
    /// The records that have been heard, and when each goes.
    expiring: VecDeque<(Instant, Key)>,
    /// The latest loss of each inode that was open at the time and still is, with its number.
    of_open: BTreeMap<Ino, (u64, Error)>,
    count: u64,
    /// The inodes that were made since the latest loss. None of them can be the original of a lost copy.
    made_since: Option<Recent<()>>,
}

impl Losses {
    pub fn note_writes(&mut self, file: Ino, writer: &Caller, errno: Errno) {
        self.note(Scope::Client, writer, &Errno::Io.into());
        self.note(Scope::Bytes(file), writer, &errno.into());
    }

    /// The job goes on as if its writes had been kept.
    pub fn note_unheard_writes(&mut self, job: Job, errno: Errno) {
        self.put((Scope::Anywhere, Audience::Job(job)), &errno.into());
    }

    /// Every descriptor that the inode has now must hear of this too, whoever uses it.
    pub fn note_open(&mut self, ino: Ino, error: Error) {
        self.count += 1;
        self.of_open.insert(ino, (self.count, error));
    }

    fn note(&mut self, scope: Scope, caller: &Caller, error: &Error) {
        match scope {
            Scope::Inode(ino) | Scope::Bytes(ino) if self.records.len() >= MAX_RECORDS => {
                self.put((Scope::sharing_with(ino), Audience::Anyone), error)
            }
            _ => audiences(caller).for_each(|audience| self.put((scope, audience), error)),
        }
    }

    fn put(&mut self, key: Key, error: &Error) {
        let (error, fails_syncs_until, refusals) = (error.clone(), Instant::NEVER, Refusals::Due);
        self.count += 1;
        self.made_since = None;
        self.records.insert(
            key,
            Record { number: self.count, error, fails_syncs_until, refusals, grave_refusals: refusals },
        );
    }

    pub fn count(&self) -> u64 {
        self.count
    }

    pub fn since(&self, ino: Ino, count: u64) -> Option<Error> {
        self.of_open.get(&ino).filter(|(number, _)| *number > count).map(|(_, error)| error.clone())
    }

    pub fn of_job_since(&self, job: Job, count: u64) -> Option<Error> {
        let record = self.records.get(&(Scope::Anywhere, Audience::Job(job)));
        record.filter(|record| record.number > count).map(|record| record.error.clone())
    }

    pub fn on_closed(&mut self, ino: Ino) {
        self.of_open.remove(&ino);
    }

    pub fn on_made(&mut self, ino: Ino) {
        if !self.records.is_empty() {
            self.made_since.get_or_insert_with(|| Recent::new(NEW_INODES)).insert(ino, ());
        }
    }

    fn is_new(&self, ino: Ino) -> bool {
        self.made_since.as_ref().is_some_and(|made| made.get(ino).is_some())
    }

    /// Whether all that it could take away has been made since the latest loss.
    fn takes_only_what_is_new(&self, change: &Change) -> bool {
        let is_new_or_nothing = |expected: &Expected| match *expected {
            Expected::Node(ino, _) => self.is_new(ino),
            Expected::Nothing => true,
            Expected::Anything => false,
        };
        match change {
            Change::Unlink { expected, .. } | Change::Rmdir { expected, .. } => is_new_or_nothing(expected),
            Change::Rename { expected, .. } => expected.iter().all(is_new_or_nothing),
            Change::SetAttr { node, .. } | Change::SetXattr { node, .. } => self.is_new(node.ino),
            Change::Write { file, .. } => self.is_new(file.ino),
            _ => false,
        }
    }

    /// The writes that the file had lost by that count would have gone by now anyway.
    pub fn on_emptied(&mut self, file: Ino, count: u64) {
        let records = self.records.range((Scope::Bytes(file), Audience::Anyone)..);
        let of_file = records.take_while(|((scope, _), _)| *scope == Scope::Bytes(file));
        let of_file: Vec<_> =
            of_file.filter(|(_, record)| record.number <= count).map(|(key, _)| *key).collect();
        of_file.iter().for_each(|key| _ = self.records.remove(key));
    }

    /// What this sync must report.
    pub fn for_sync(&self, caller: &Caller, target: Target, now: Instant) -> Option<Error> {
        let mut records = keys(caller, scopes_of(target)).filter_map(|key| self.records.get(&key));
        records.find(|record| now < record.fails_syncs_until).map(|record| record.error.clone())
    }

    /// What anybody has yet to hear from a sync of everything.
    pub fn for_closing(&self) -> Option<Error> {
        let first = self.records.first_key_value().filter(|((scope, _), _)| *scope == Scope::Client);
        first.map(|(_, record)| record.error.clone())
    }

    /// The caller has been given the error of this sync.
    pub fn hear(&mut self, caller: &Caller, target: Target, now: Instant) {
        self.expire(now);
        for key in keys(caller, scopes_of(target)) {
            let Some(record) = self.records.get_mut(&key) else { continue };
            if !matches!(key.0, Scope::Inode(_) | Scope::Inodes { .. }) {
                self.records.remove(&key);
            } else if record.fails_syncs_until == Instant::NEVER {
                record.fails_syncs_until = now + REPEAT_FOR;
                record.end_refusals();
                self.expiring.push_back((now + REPEAT_FOR, key));
            }
        }
        if target.is_none() {
            // It knows that anything may be missing, but its next sync of an inode still tells it what.
            self.records.iter_mut().for_each(|(&(_, audience), record)| {
                if audiences(caller).any(|own| own == audience) {
                    record.end_refusals();
                }
            });
        }
    }

    fn expire(&mut self, now: Instant) {
        while let Some(&(_, key)) = self.expiring.front().filter(|(until, _)| *until <= now) {
            self.expiring.pop_front();
            // It may have been put there again since.
            if self.records.get(&key).is_some_and(|record| record.fails_syncs_until <= now) {
                self.records.remove(&key);
            }
        }
    }

    /// Refuses a change that may build on a loss.
    pub fn check_change(&mut self, order: &Order, now: Instant) -> Result<(), Error> {
        let [source, target] = order.named;
        let published = match order.change {
            _ if self.records.is_empty() => return Ok(()),
            // A new name destroys nothing, so others may go on making them in a directory that they share.
            Change::Make { .. } => return self.check_own(order, Effect::Makes, now),
            // A commit's bytes were checked when they were written. Its error may reach nobody, so it tells the job nothing.
            Change::Write { write: Write { kind: WriteKind::Place | WriteKind::Append, .. }, .. } => {
                let mut jobs = order.jobs().filter(|_| order.destroys());
                return jobs.find_map(|job| self.of_job_since(job, order.losses_before)).map_or(Ok(()), Err);
            }
            // Nor does the removal of a scratch file. Its refusal is easily ignored, and must not use up that of an original's.
            _ if order.destroys() && self.takes_only_what_is_new(&order.change) => {
                return self.check_own(order, Effect::Alters, now);
            }
            Change::Link { file, .. } => [Some(file.ino), None],
            Change::Rename { mode, .. } => [source, target.filter(|_| mode == RenameMode::Exchange)],
            _ if order.alters_files() => [None; 2],
            _ => return Ok(()),
        };
        let scopes =
            order.touched(None).map(Scope::Inode).chain(published.into_iter().flatten().map(Scope::Bytes));
        let effect = if order.destroys() { Effect::Destroys } else { Effect::Alters };
        self.check(&order.caller, scopes, effect, now)
    }

    pub fn check_write(&mut self, caller: &Caller, file: Ino, now: Instant) -> Result<(), Error> {
        self.check(caller, [Scope::Inode(file)].into_iter(), Effect::Alters, now)
    }

    pub fn check_overwrite(&mut self, caller: &Caller, file: Ino, now: Instant) -> Result<(), Error> {
        let effect = if self.is_new(file) { Effect::Alters } else { Effect::Overwrites };
        self.check(caller, [Scope::Inode(file)].into_iter(), effect, now)
    }

    /// Looks only at what the change's own job has lost.
    fn check_own(&mut self, order: &Order, effect: Effect, now: Instant) -> Result<(), Error> {
        let Some(own) = order.caller.job().map(Audience::Job) else { return Ok(()) };
        let scopes = order.touched(None).map(Scope::Inode).chain([Scope::Anywhere]);
        self.refuse(scopes.map(|scope| (scope, own)), effect, now)
    }

    /// A caller with no job is a program that can ask each reply what became of it, and so is never refused.
    fn check(
        &mut self,
        caller: &Caller,
        scopes: impl Iterator<Item = Scope>,
        effect: Effect,
        now: Instant,
    ) -> Result<(), Error> {
        caller
            .job()
            .map_or(Ok(()), |_| self.refuse(keys(caller, scopes.chain([Scope::Anywhere])), effect, now))
    }

    fn refuse(&mut self, keys: impl Iterator<Item = Key>, effect: Effect, now: Instant) -> Result<(), Error> {
        let mut verdict = Ok(());
        for key in keys {
            if let Some(record) = self.records.get_mut(&key)
                && record.refuses(key.0, effect, now)
            {
                verdict = Err(record.error.clone());
            }
        }
        verdict
    }

    /// Every job that has yet to hear of something.
    pub fn jobs(&self) -> impl Iterator<Item = Job> {
        self.records.keys().filter_map(|(_, audience)| match audience {
            Audience::Job(job) => Some(*job),
            Audience::Anyone | Audience::User(_) => None,
        })
    }

    pub fn forget_jobs(&mut self, has_ended: impl Fn(Job) -> bool) {
        self.records.retain(|(_, audience), _| !matches!(*audience, Audience::Job(job) if has_ended(job)));
    }
}

impl Scope {
    fn sharing_with(ino: Ino) -> Scope {
        Scope::Inodes { remainder: ino.0 % SHARED_RECORDS }
    }
}

fn audiences(caller: &Caller) -> impl Iterator<Item = Audience> + use<> {
    let own = caller.job().map(|job| [Audience::User(job.uid), Audience::Job(job)]);
    own.into_iter().flatten().chain([Audience::Anyone])
}

fn scopes_of(target: Target) -> impl Iterator<Item = Scope> {
    let of_inode = target.map(|(ino, _)| [Scope::Bytes(ino), Scope::Inode(ino), Scope::sharing_with(ino)]);
    of_inode.into_iter().flatten().chain(target.is_none().then_some(Scope::Client)).chain([Scope::Anywhere])
}

fn keys(caller: &Caller, scopes: impl Iterator<Item = Scope>) -> impl Iterator<Item = Key> {
    scopes.flat_map(move |scope| audiences(caller).map(move |audience| (scope, audience)))
}

#[test]
fn losses_take_bounded_space_and_none_is_forgotten() {
    let (mut losses, inodes, caller) = (Losses::default(), 2 * MAX_RECORDS as u64, Caller::root());
    (0..inodes).for_each(|number| losses.note_writes(Ino(number), &caller, Errno::NoSpace));
    assert!(losses.records.len() <= MAX_RECORDS + SHARED_RECORDS as usize + 2);
    for target in (0..inodes).map(|number| Some((Ino(number), 0))) {
        assert!(losses.for_sync(&caller, target, Instant(0)).is_some());
        losses.hear(&caller, target, Instant(0));
    }
}
