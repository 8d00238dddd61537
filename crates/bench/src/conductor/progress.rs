//! Live progress on standard error: one line that is redrawn on a terminal, a line now and then in a log.

use std::{
    io::{IsTerminal, stderr},
    time::{Duration, Instant},
};

use indicatif::{HumanCount, ProgressBar};

use crate::{clock, tally::Tally, worker::orders::Levels};

pub struct Progress {
    spinner: ProgressBar,
    began: Instant,
    doing: String,
    shown: Instant,
    operations: u64,
    wrong_answers: u64,
}

impl Progress {
    pub fn new() -> Progress {
        let spinner = ProgressBar::new_spinner();
        spinner.enable_steady_tick(Duration::from_millis(200));
        let now = Instant::now();
        Progress { spinner, began: now, doing: String::new(), shown: now, operations: 0, wrong_answers: 0 }
    }

    /// Says what happens next.
    pub fn announce(&mut self, doing: impl Into<String>) {
        self.doing = doing.into();
        self.print(&self.doing);
        self.spinner.set_message(self.doing.clone());
        (self.shown, self.operations) = (Instant::now(), 0);
    }

    pub fn print(&self, line: &str) {
        self.spinner.suspend(|| eprintln!("[{:6.1} s] {line}", self.began.elapsed().as_secs_f64()));
    }

    pub fn count(&mut self, update: &Tally) {
        self.operations += update.operations();
        self.wrong_answers += update.problems.wrong_answers;
        if self.wrong_answers == update.problems.wrong_answers {
            update
                .problems
                .examples
                .iter()
                .for_each(|example| self.print(&format!("wrong answer: {example}")));
        }
    }

    pub fn show(&mut self, levels: Levels) {
        let (terminal, elapsed) = (stderr().is_terminal(), self.shown.elapsed().as_secs_f64());
        if elapsed < if terminal { 0.5 } else { 5.0 } {
            return;
        }
        let line = format!(
            "{}: {} operations/s, {} clients busy, oldest call {:.1} s, {} behind by up to {:.1} s, {} wrong",
            self.doing,
            HumanCount((self.operations as f64 / elapsed) as u64),
            levels.running,
            levels.oldest_call.map_or(0.0, clock::seconds_since),
            levels.arrears.clients_behind,
            clock::seconds(levels.arrears.longest),
            self.wrong_answers,
        );
        if terminal {
            self.spinner.set_message(line)
        } else {
            self.print(&line)
        }
        (self.shown, self.operations) = (Instant::now(), 0);
    }
}

impl Drop for Progress {
    fn drop(&mut self) {
        self.spinner.finish_and_clear();
    }
}
