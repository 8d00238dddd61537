//! Counting what an import has done, and showing it.

use std::{convert::Infallible, fmt, time::Duration};

use indicatif::{HumanBytes, HumanCount, ProgressBar};
use parking_lot::Mutex;
use rankfs_proto::RankId;
use tokio::time::sleep;

const REDRAW_EVERY: Duration = Duration::from_millis(200);
/// Where standard error is no terminal.
const LOG_EVERY: Duration = Duration::from_secs(5);
/// So many have a common cause, such as a full store, and the rest of a large tree would only repeat it.
const MAX_FAILURES: u64 = 10_000;

/// Each name counts once, in `copied`, `updated`, `unchanged`, `kept` or `failed`.
#[derive(Clone, Copy, Default, serde::Serialize)]
pub struct Totals {
    /// That of the top.
    pub rank: RankId,
    /// How many it has made.
    pub inodes: u64,
    /// Of contents, before replication.
    pub stored_bytes: u64,
    pub copied: u64,
    /// Only their attributes differed.
    pub updated: u64,
    pub unchanged: u64,
    /// Users have changed, removed or renamed them, and their sources have not changed. A directory counts for all below it.
    pub kept: u64,
    pub failed: u64,
}

impl fmt::Display for Totals {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [copied, updated, unchanged, failed] =
            [self.copied, self.updated, self.unchanged, self.failed].map(HumanCount);
        let bytes = HumanBytes(self.stored_bytes);
        write!(f, "{copied} copied ({bytes}), {updated} updated, {unchanged} unchanged, {failed} failed")?;
        if self.kept > 0 {
            write!(f, ", {} left as users have changed them", HumanCount(self.kept))?;
        }
        Ok(())
    }
}

#[derive(Clone, Copy)]
pub enum Done {
    Copied,
    /// A further name of an inode.
    Linked,
    Updated,
    Unchanged,
}

impl Done {
    pub fn updated_if(has_changed: bool) -> Done {
        if has_changed { Done::Updated } else { Done::Unchanged }
    }
}

pub struct Tally {
    totals: Mutex<Totals>,
    line: ProgressBar,
}

impl Tally {
    pub fn new(rank: RankId) -> Tally {
        Tally { totals: Totals { rank, ..Totals::default() }.into(), line: ProgressBar::new_spinner() }
    }

    pub fn totals(&self) -> Totals {
        *self.totals.lock()
    }

    pub fn add(&self, count: impl FnOnce(&mut Totals)) {
        count(&mut self.totals.lock());
    }

    pub fn count(&self, done: Done) {
        self.add(|totals| {
            totals.inodes += u64::from(matches!(done, Done::Copied));
            *match done {
                Done::Copied | Done::Linked => &mut totals.copied,
                Done::Updated => &mut totals.updated,
                Done::Unchanged => &mut totals.unchanged,
            } += 1;
        });
    }

    pub fn fail(&self, path: &[u8], error: &anyhow::Error) {
        self.add(|totals| totals.failed += 1);
        self.line.suspend(|| eprintln!("rankfs: \"{}\" was not imported: {error:#}", path.escape_ascii()));
    }

    pub fn keep(&self, path: &[u8], why: &anyhow::Error) {
        self.add(|totals| totals.kept += 1);
        self.line.suspend(|| eprintln!("rankfs: \"{}\" is left alone: {why:#}", path.escape_ascii()));
    }

    pub fn has_given_up(&self) -> bool {
        self.totals().failed >= MAX_FAILURES
    }

    pub async fn show(&self) -> Infallible {
        loop {
            if self.line.is_hidden() {
                sleep(LOG_EVERY).await;
                eprintln!("so far: {}", self.totals());
            } else {
                sleep(REDRAW_EVERY).await;
                self.line.set_message(self.totals().to_string());
            }
        }
    }
}
