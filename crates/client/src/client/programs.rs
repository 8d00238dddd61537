//! Keeps a program from being written while another client runs it. A node's own kernel sees to the programs that run there.

use std::{
    sync::{Arc, Weak},
    time::Duration,
};

use rankfs_proto::{Caller, Core, Errno, Handle, Ino, Kind, lock::HOLDERS_TIME};
use tokio::time::{Instant, sleep};

use super::{Client, Inner};

const FIRST_PAUSE: Duration = Duration::from_millis(1);
const LONGEST_PAUSE: Duration = Duration::from_millis(200);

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
    pub(crate) async fn check_not_running(
        &self,
        caller: &Caller,
        file: Handle,
        core: &Core,
    ) -> Result<(), Errno> {
        if core.kind != Kind::File || core.mode & 0o111 == 0 || core.size == 0 {
            return Ok(());
        }
        // The first question makes the rank ask its runners, whose runs may have ended already.
        let (mut pause, mut deadline) = (FIRST_PAUSE, None);
        while self.is_running_elsewhere(caller, file).await? {
            if Instant::now() > *deadline.get_or_insert(Instant::now() + HOLDERS_TIME) {
                return Err(Errno::TextBusy);
            }
            sleep(pause).await;
            pause = LONGEST_PAUSE.min(pause * 2);
        }
        Ok(())
    }
}

impl Drop for Run {
    fn drop(&mut self) {
        if let Some(client) = self.client.upgrade() {
            client.driver.with(|shell, now, _| shell.machine.end_run(now, self.file));
        }
    }
}
