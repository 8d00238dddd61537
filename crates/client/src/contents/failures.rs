//! Files that lack accepted writes for a reason of their own, such as a damaged row or a key that may not write.
//!
//! The openings that wrote those bytes fail for good. But a program may have closed the file unheeding, or been killed, so
//! the next `fsync` of the file fails too, by whatever opening. Until then the file is not given another name. Strangers share a
//! client, so that is told to whoever asks first, and also to each job that wrote the bytes.

use std::collections::{BTreeMap, BTreeSet};

use rankfs_proto::{Caller, Errno, Ino, access::Job, probe::Breach};
use serde::{Deserialize, Serialize};

use super::{Contents, OpeningId};

/// Beyond this many, every file counts as having failed, until a sync of everything has.
const MAX_RECORDS: usize = 1 << 16;

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Failure {
    Lost(Errno),
    /// A late write went beneath changes that its rank knew only roughly, and may lack bytes that nobody replaced.
    /// Usually a rerun has replaced them all, so the file may be given a name.
    Inexact,
}

impl Failure {
    fn errno(self) -> Errno {
        if let Failure::Lost(errno) = self { errno } else { Errno::Io }
    }
}

#[derive(Default)]
pub struct Failures {
    /// By the file whose `fsync` must fail, and by who has yet to hear. No file means a sync of everything, and no job
    /// whoever asks first.
    records: BTreeMap<(Option<Ino>, Option<Job>), Failure>,
    has_overflowed: bool,
}

impl Failures {
    fn find(&self, file: Option<Ino>, caller: &Caller) -> Option<Failure> {
        let found = [caller.job(), None].into_iter().find_map(|job| self.records.get(&(file, job)));
        found.copied().or(self.has_overflowed.then_some(Failure::Lost(Errno::Io)))
    }

    /// For a sync of the file, or of everything.
    pub fn check(&self, file: Option<Ino>, caller: &Caller) -> Result<(), Errno> {
        self.find(file, caller).map_or(Ok(()), |failure| Err(failure.errno()))
    }

    fn hear(&mut self, file: Option<Ino>, caller: &Caller) {
        self.records.remove(&(file, caller.job()));
        self.records.remove(&(file, None));
    }

    /// What the file lacked would have gone by now anyway.
    pub fn on_emptied(&mut self, file: Ino) {
        self.records.retain(|&(of, _), _| of != Some(file));
    }
}

impl Contents {
    pub(super) fn note_failure(&mut self, ino: Ino, writers: BTreeSet<Job>, failure: Failure) {
        for id in &self.files[&ino].openings {
            self.openings.entry(*id).and_modify(|opening| opening.unheard = Some(failure.errno()));
        }
        if Breach::ForgottenWrites.planted() {
            return;
        }
        let Failures { records, has_overflowed } = &mut self.failures;
        if records.len() >= MAX_RECORDS {
            *has_overflowed = true;
            return;
        }
        for job in writers.into_iter().map(Some).chain([None]) {
            records.insert((None, job), Failure::Lost(Errno::Io));
            let record = records.entry((Some(ino), job)).or_insert(failure);
            if *record == Failure::Inexact {
                *record = failure;
            }
        }
    }

    /// Whether any file may fail [`check_naming`](Contents::check_naming).
    pub fn has_failures(&self) -> bool {
        self.failures.has_overflowed || !self.failures.records.is_empty()
    }

    /// For a rename or a link of the file.
    pub fn check_naming(&self, caller: &Caller, file: Ino) -> Result<(), Errno> {
        if let Some(Failure::Lost(errno)) = self.failures.find(Some(file), caller) {
            Err(errno)
        } else {
            Ok(())
        }
    }

    /// Says that the error of an `fsync` has reached its caller.
    pub fn hear(&mut self, id: OpeningId, caller: &Caller) {
        if let Some(opening) = self.openings.get_mut(&id) {
            opening.unheard = None;
            self.failures.hear(Some(opening.file.ino), caller);
        }
    }

    /// Says that the error of a sync of everything has reached its caller.
    pub fn hear_sync(&mut self, caller: &Caller) {
        self.failures.hear(None, caller);
        self.failures.has_overflowed = false;
    }
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SavedFailures {
    /// A job is its user and its process group.
    records: Vec<(Option<Ino>, Option<[u32; 2]>, Failure)>,
    has_overflowed: bool,
}

impl Failures {
    pub fn save(&self) -> SavedFailures {
        let Failures { records, has_overflowed } = self;
        let numbers = |job: Job| [job.uid, job.process_group];
        let records = records.iter().map(|(&(file, job), &failure)| (file, job.map(numbers), failure));
        SavedFailures { records: records.collect(), has_overflowed: *has_overflowed }
    }

    pub fn resume(SavedFailures { records, has_overflowed }: SavedFailures) -> Failures {
        let job_of = |[uid, process_group]: [u32; 2]| Job { uid, process_group };
        let records = records.into_iter().map(|(file, job, failure)| ((file, job.map(job_of)), failure));
        Failures { records: records.collect(), has_overflowed }
    }
}
