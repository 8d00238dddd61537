//! How much work a rank does before it looks up. Work is counted where it is done, in the [`View`], so no
//! operation can forget to: one unit for each row that is read or written, and one more for each 128 bytes.
//!
//! [`View`]: crate::View

use crate::stop::{Step, Stop};

const BYTES_PER_UNIT: usize = 128;
const ENTRIES_PER_UNIT: usize = 32;

/// In units of work. None is part of a stored format, but a cluster's servers should agree on them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct WorkLimits {
    /// No task is begun once a turn has done this much. The driver then gets its turn, so that beacons and
    /// answers go out however costly the requests are.
    pub turn: usize,
    /// Long work stops about here, and goes on from its cursor in a later task.
    pub step: usize,
    /// A task is stopped here, whatever it is doing. That also bounds its record and its messages.
    pub task: usize,
    /// A file follows its name to another rank only if its locks and extents cost no more than this to read.
    pub small_file: usize,
    /// A directory is leased whole only if nothing in it has changed for about this long.
    pub quiet_seconds: u64,
    /// A session that has lacked intents in this many branches of a directory gets them sooner there.
    pub branches: usize,
    /// A session that reads in this many new directories within a second may cache at once in further ones.
    pub new_directories: usize,
    /// A rank that gets this many queries a second has readers on other threads answer what they can.
    pub busy_queries: u64,
}

impl Default for WorkLimits {
    /// A turn is a millisecond or two, and a step moves about a thousand small files.
    fn default() -> WorkLimits {
        WorkLimits {
            turn: 1024,
            step: 16 << 10,
            task: 64 << 10,
            small_file: 1024,
            quiet_seconds: 2,
            branches: 3,
            new_directories: 8,
            busy_queries: 5000,
        }
    }
}

impl WorkLimits {
    /// So small that a directory of three names moves in steps.
    pub fn tiny() -> WorkLimits {
        WorkLimits {
            turn: 32,
            step: 32,
            task: 512,
            small_file: 8,
            quiet_seconds: 0,
            branches: 2,
            new_directories: 3,
            busy_queries: 0,
        }
    }

    /// How many directories a request may walk up. It leaves room to do so more than once.
    pub fn depth(&self) -> usize {
        self.task / 16
    }

    /// The most that one task can put in a record or a message.
    pub fn task_bytes(&self) -> usize {
        self.task * BYTES_PER_UNIT
    }
}

/// The work of reading or writing one row.
pub fn cost_of_row(bytes: usize) -> usize {
    1 + bytes / BYTES_PER_UNIT
}

/// The worst that a holder has seen, for the simulator to hold against the [`WorkLimits`].
#[derive(Clone, Copy, Debug, Default)]
pub struct Peaks {
    /// Without what its last task did [beside its budget](Budget::count_for_turn).
    pub turn: usize,
    pub beside_a_task: usize,
    pub record_bytes: usize,
    /// Tasks that had to be stopped. Correct code heeds [`Budget::has_room`] well before that.
    pub overruns: u64,
}

pub struct Budget {
    limits: WorkLimits,
    /// What this turn has done, and how much of that came before the running task.
    spent: usize,
    spent_before_task: usize,
    spent_beside_task: usize,
    /// The limits of the running task.
    step: usize,
    task: usize,
    repeats: bool,
    peaks: Peaks,
}

impl Budget {
    pub fn new(limits: WorkLimits) -> Budget {
        let WorkLimits { step, task, .. } = limits;
        Budget {
            limits,
            spent: 0,
            spent_before_task: 0,
            spent_beside_task: 0,
            step,
            task,
            repeats: false,
            peaks: Peaks::default(),
        }
    }

    pub fn limits(&self) -> &WorkLimits {
        &self.limits
    }

    pub fn peaks(&self) -> Peaks {
        Peaks { turn: self.peaks.turn.max(self.spent - self.spent_beside_task), ..self.peaks }
    }

    pub fn begin_turn(&mut self) {
        self.peaks = self.peaks();
        (self.spent, self.spent_before_task, self.spent_beside_task) = (0, 0, 0);
    }

    pub fn spent_in_turn(&self) -> usize {
        self.spent
    }

    pub fn turn_is_over(&self) -> bool {
        self.spent >= self.limits.turn
    }

    pub fn begin_task(&mut self) {
        (self.spent_before_task, self.step, self.task) = (self.spent, self.limits.step, self.limits.task);
        (self.repeats, self.spent_beside_task) = (false, 0);
        self.spent += 1;
    }

    /// For a task that repeats work which fitted a budget once, and must not stop short of it now: a replay,
    /// or a participant's share of a transaction. It may cost a little more this time.
    pub fn allow_repetition(&mut self) {
        (self.step, self.task, self.repeats) = (self.limits.task, 2 * self.limits.task, true);
    }

    pub fn is_repeating(&self) -> bool {
        self.repeats
    }

    pub fn spent_in_task(&self) -> usize {
        self.spent - self.spent_before_task
    }

    /// How much the running task may do before it has no more room.
    pub fn step(&self) -> usize {
        self.step
    }

    /// Whether long work should take on another item.
    pub fn has_room(&self) -> bool {
        self.spent_in_task() < self.step
    }

    /// Counts work that cannot be refused.
    pub fn count(&mut self, work: usize) {
        self.spent += work;
    }

    /// Counts the bytes of the next task's request. They shorten the turn, but leave the task its whole budget.
    pub fn count_request(&mut self, bytes: usize) {
        self.count(bytes / BYTES_PER_UNIT);
    }

    /// Counts work that has a bound of its own. It shortens the turn, and takes nothing from the running task.
    pub fn count_for_turn(&mut self, work: usize) {
        self.count(work);
        self.spent_before_task += work;
        self.spent_beside_task += work;
        self.peaks.beside_a_task = self.peaks.beside_a_task.max(self.spent_beside_task);
    }

    /// Counts a pass over a table in memory.
    pub fn count_entries(&mut self, entries: usize) {
        self.count(entries / ENTRIES_PER_UNIT);
    }

    pub fn spend(&mut self, work: usize) -> Step<()> {
        self.count(work);
        if self.spent_in_task() <= self.task {
            return Ok(());
        }
        self.peaks.overruns += 1;
        Err(Stop::OverBudget)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn work_beside_a_budget_has_its_own_peak_and_counts_in_the_turns_once_another_task_begins() {
        let mut budget = Budget::new(WorkLimits::tiny());
        budget.begin_task();
        budget.count_for_turn(100);
        assert_eq!((budget.peaks().turn, budget.peaks().beside_a_task), (1, 100));
        budget.begin_task();
        assert_eq!((budget.peaks().turn, budget.peaks().beside_a_task), (102, 100));
    }

    #[test]
    fn each_task_has_a_budget_of_its_own_and_the_turn_counts_them_all() {
        let mut budget = Budget::new(WorkLimits { turn: 30, step: 10, task: 20, ..WorkLimits::tiny() });
        budget.begin_task();
        assert!(budget.spend(8).is_ok() && budget.has_room());
        assert!(budget.spend(11).is_ok() && !budget.has_room());
        assert!(matches!(budget.spend(1), Err(Stop::OverBudget)) && !budget.turn_is_over());
        budget.begin_task();
        assert!(budget.has_room() && budget.spend(8).is_ok() && budget.turn_is_over());
        budget.begin_turn();
        assert_eq!((budget.peaks().turn, budget.peaks().overruns), (30, 1));
    }
}
