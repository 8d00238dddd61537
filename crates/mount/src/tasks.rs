//! Which processes of one job run side by side.
//!
//! A sync or a removal waits for its job's earlier changes at other ranks. But `xargs -P`, `make -j` and workflow engines
//! run unrelated tasks in one process group, and one task's dead rank must not stop the others. Two processes are in
//! different *tasks* if they descend from different children of their nearest common ancestor. While the other task
//! is still running, that ancestor cannot have waited for it to end, so nothing says that a step follows from its steps.
//! Unless it would destroy a file which the job has read outside its own task: the steps may then be a copy, and its bytes and word
//! of it can go in many ways.

use std::{
    collections::BTreeMap,
    sync::{Arc, Weak},
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use rankfs_client::machine::Holdup;
use rankfs_proto::{
    Caller, Ino,
    access::{Job, Lineage},
};
use rustc_hash::FxHashMap;
use tokio::{sync::Notify, time::sleep};

use crate::{
    process::{self, UNSEEN},
    readers::spawn_blocking,
    serve::Shared,
};

/// How long a thread's number is trusted to mean the same thread.
const LINEAGE_KEPT: Duration = Duration::from_secs(1);
const MAX_ANCESTORS: usize = 64;
/// A rank that is well has nearly always answered by then.
const FIRST_LOOK_AFTER: Duration = Duration::from_millis(20);
const LOOK_EVERY: Duration = Duration::from_millis(100);
/// At least this many pairs of a file and a job that has read it are remembered.
const READINGS_KEPT: usize = 1 << 16;

pub struct Tasks {
    /// By thread, with the time at which they were last cleared.
    lineages: Mutex<(FxHashMap<u32, Option<Lineage>>, Instant)>,
    some_call_waits: Arc<Notify>,
    /// For each file that a job has opened to read, the part of their lineages that all its readers share. The newer
    /// generation comes first.
    readings: Mutex<[Readings; 2]>,
}

/// No job stands for every job.
type Readings = FxHashMap<(Ino, Option<Job>), Lineage>;

impl Tasks {
    pub fn new() -> Tasks {
        Tasks {
            lineages: Mutex::new((FxHashMap::default(), Instant::now())),
            some_call_waits: Arc::default(),
            readings: Mutex::default(),
        }
    }

    pub fn note_reading(&self, file: Ino, reader: &Caller) {
        if let Some((job, lineage)) = reader.job().zip(reader.lineage.as_ref()) {
            self.note(file, Some(job), lineage);
        }
    }

    /// For a symbolic link. The kernel keeps its target, and gives that to later readers without asking.
    pub fn note_reading_by_anyone(&self, link: Ino) {
        self.note(link, None, &Lineage::default());
    }

    fn note(&self, file: Ino, job: Option<Job>, lineage: &Lineage) {
        let [newer, older] = &mut *self.readings.lock();
        if newer.len() >= READINGS_KEPT {
            *older = std::mem::take(newer);
        }
        let shared = newer.entry((file, job)).or_insert_with(|| lineage.clone());
        if !shared.iter().all(|it| lineage.contains(it)) {
            *shared = shared.iter().copied().filter(|it| lineage.contains(it)).collect();
        }
    }

    /// Whether the file that the change would destroy has been read outside the change's own task.
    fn may_have_copied(&self, holdup: &Holdup) -> bool {
        holdup.destroys.zip(fork_of(&holdup.waiter, &holdup.awaited)).is_some_and(|((file, job), fork)| {
            let readings = self.readings.lock();
            readings
                .iter()
                .flat_map(|kept| [Some(job), None].map(|job| kept.get(&(file, job))))
                .flatten()
                .any(|shared| !shared.contains(&fork.own_task))
        })
    }

    /// None if the mount cannot see the thread.
    pub fn lineage(&self, thread: u32, group: u32) -> Option<Lineage> {
        self.lineage_within(thread, group, MAX_ANCESTORS)
    }

    fn lineage_within(&self, thread: u32, group: u32, ancestors: usize) -> Option<Lineage> {
        {
            let (known, cleared_at) = &mut *self.lineages.lock();
            if cleared_at.elapsed() > LINEAGE_KEPT {
                (*known, *cleared_at) = (FxHashMap::default(), Instant::now());
            }
            if let Some(lineage) = known.get(&thread) {
                return lineage.clone();
            }
        }
        let lineage =
            (thread != UNSEEN).then(|| process::with_parent(thread)).flatten().map(|(own, parent)| {
                let is_in_job = ancestors > 0 && process::group_of(parent) == group;
                let above = is_in_job.then(|| self.lineage_within(parent, group, ancestors - 1)).flatten();
                [own].iter().chain(above.as_deref().unwrap_or(&[parent])).copied().collect()
            });
        self.lineages.lock().0.insert(thread, lineage.clone());
        lineage
    }

    /// For a call that waits.
    pub async fn ask_for_looks(&self) -> std::convert::Infallible {
        sleep(FIRST_LOOK_AFTER).await;
        loop {
            self.some_call_waits.notify_one();
            sleep(LOOK_EVERY).await;
        }
    }

    /// Lets those calls go on that wait only for another task.
    pub async fn end_holdups(mount: Weak<Shared>) {
        let Some(some_call_waits) = mount.upgrade().map(|it| it.tasks.some_call_waits.clone()) else {
            return;
        };
        loop {
            some_call_waits.notified().await;
            let to_look_at = |mount: Arc<Shared>| -> Vec<_> {
                mount.client.holdups().into_iter().filter(|it| !mount.tasks.may_have_copied(it)).collect()
            };
            let Some(holdups) = mount.upgrade().map(to_look_at) else { return };
            if !holdups.is_empty()
                && let Ok(needless) = spawn_blocking(|| needless_among(holdups)).await
            {
                mount.upgrade().inspect(|it| it.client.end_holdups(needless));
            }
            sleep(FIRST_LOOK_AFTER).await;
        }
    }
}

fn needless_among(holdups: impl IntoIterator<Item = Holdup>) -> Vec<Holdup> {
    let mut verdicts = BTreeMap::new();
    let is_needless = |holdup: &Holdup| {
        fork_of(&holdup.waiter, &holdup.awaited)
            .is_some_and(|fork| *verdicts.entry(fork).or_insert_with(|| fork.runs_side_by_side()))
    };
    holdups.into_iter().filter(is_needless).collect()
}

/// Where two lineages part.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Fork {
    ancestor: u32,
    own_task: u32,
    other_task: u32,
}

/// None if one descends from the other, since a parent starts its child after some steps and waits for it before others.
fn fork_of(own: &[u32], other: &[u32]) -> Option<Fork> {
    let (in_own, in_other) = own
        .iter()
        .enumerate()
        .find_map(|(place, id)| Some((place, other.iter().position(|it| it == id)?)))?;
    let (own_task, other_task) = (own[in_own.checked_sub(1)?], other[in_other.checked_sub(1)?]);
    Some(Fork { ancestor: own[in_own], own_task, other_task })
}

impl Fork {
    /// A pipe may carry word of a step, as in `cp -v ... | xargs rm`. In `while read ...; done < <(cp -v ...)` the
    /// ancestor reads it, and the task has only inherited it.
    fn runs_side_by_side(self) -> bool {
        let is_fed = |task| process::may_read_a_pipe_of_its_own(task, self.ancestor);
        // The last comes last: a task that has ended has no input left to show.
        !is_fed(self.own_task)
            && !is_fed(self.other_task)
            && !process::reads_the_output_of(self.own_task, self.other_task)
            && process::runs_a_program(self.other_task)
    }
}

#[test]
fn only_different_children_of_an_ancestor_are_different_tasks() {
    assert_eq!(fork_of(&[5, 3, 2, 1], &[4, 2, 1]), Some(Fork { ancestor: 2, own_task: 3, other_task: 4 }));
    for (own, other) in [(&[3, 2, 1][..], &[2, 1][..]), (&[2, 1], &[4, 3, 2, 1]), (&[3, 2], &[5, 4])] {
        assert_eq!(fork_of(own, other), None);
    }
}
