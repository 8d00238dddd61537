//! Keeps a program from being written while another client runs it. A node's own kernel sees to the programs that run there.

use std::{
    sync::{Arc, Weak},
    time::Duration,
};

use rankfs_proto::{
    Caller, Core, Errno, Handle, Ino, Kind, lock::HOLDERS_TIME, ops::Running, time::EVICT_AFTER,
};
use tokio::time::{Instant, sleep};

use super::{Client, Inner};

const FIRST_PAUSE: Duration = Duration::from_millis(1);
const LONGEST_PAUSE: Duration = Duration::from_millis(200);
/// A silent runner is passed over long before this. It is for one that stays in touch and never answers.
const LONGEST_WAIT: Duration = EVICT_AFTER.saturating_mul(2);

/// The file counts as running for as long as this is kept.
pub(crate) struct Run {
    client: Weak<Inner>,
    file: Ino,
}

impl Client {
    pub(crate) fn begin_run(&self, file: Ino) -> Run {
        self.0.driver.with(|shell, _, out| shell.machine.begin_run(file, out));
        Run { client: Arc::downgrade(&self.0), file }
    }

    /// Fails with `TextBusy` if another client runs the file. It asks only about one that could be run.
    ///
    /// A script counts as running only for a moment at each start, but among many nodes those moments have no gaps.
    /// So scripts are not guarded. `is_script` is awaited only if somebody has run the file lately.
    pub(crate) async fn check_not_running(
        &self,
        caller: &Caller,
        file: Handle,
        core: &Core,
        is_script: impl Future<Output = bool>,
    ) -> Result<(), Errno> {
        if core.kind != Kind::File || core.mode & 0o111 == 0 || core.size == 0 {
            return Ok(());
        }
        if self.is_running_elsewhere(caller, file).await? == Running::No || Box::pin(is_script).await {
            return Ok(());
        }
        // The first question made the rank ask its runners. One that is paused or dead may have ended its run long ago,
        // so it is waited for. Even one that says yes gets a moment, since a mount hears of an end after the parent does.
        let (mut pause, mut first_perhaps, mut first_yes) = (FIRST_PAUSE, None, None);
        loop {
            let (since, patience) = match self.is_running_elsewhere(caller, file).await? {
                Running::No => return Ok(()),
                Running::Perhaps => (&mut first_perhaps, LONGEST_WAIT),
                Running::Yes => (&mut first_yes, HOLDERS_TIME),
            };
            if since.get_or_insert_with(Instant::now).elapsed() > patience {
                return Err(Errno::TextBusy);
            }
            sleep(pause).await;
            pause = LONGEST_PAUSE.min(pause * 2);
        }
    }
}

impl Drop for Run {
    fn drop(&mut self) {
        if let Some(client) = self.client.upgrade() {
            client.driver.with(|shell, now, _| shell.machine.end_run(now, self.file));
        }
    }
}
