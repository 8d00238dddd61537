//! Keeps a program from being written while another client runs it, and from being started while another writes it.
//! A node's own kernel sees to its own processes.

use std::{
    sync::{Arc, Weak},
    time::Duration,
};

use rankfs_proto::{
    Caller, Errno, Handle, Ino,
    lock::HOLDERS_TIME,
    ops::{ProgramUse, Running},
    time::EVICT_AFTER,
};
use tokio::time::{Instant, sleep};

use super::{Client, Inner};

const FIRST_PAUSE: Duration = Duration::from_millis(1);
const LONGEST_PAUSE: Duration = Duration::from_millis(200);
/// A silent rival is passed over long before this. It is for one that stays in touch and never answers.
const LONGEST_WAIT: Duration = EVICT_AFTER.saturating_mul(2);

/// The file counts as run, or as open for writing, for as long as this is kept.
pub(crate) struct Use {
    client: Weak<Inner>,
    key: (Ino, ProgramUse),
}

impl Client {
    /// Announces a use, without asking for its rivals.
    pub(crate) fn announce_use(&self, file: Ino, how: ProgramUse) -> Result<Use, Errno> {
        self.0.driver.with(|shell, _, out| shell.machine.begin_use((file, how), out))?;
        Ok(Use { client: Arc::downgrade(&self.0), key: (file, how) })
    }

    /// Whether the file runs here, or has lately, and so has no writers elsewhere.
    pub fn has_run_lately(&self, file: Ino) -> bool {
        self.0.driver.with(|shell, _, _| shell.machine.is_unrivalled((file, ProgramUse::Run)))
    }

    /// Fails with `TextBusy` if another client uses the file in the opposite way. `is_script` is awaited only if that seems so.
    pub(crate) async fn begin_use(
        &self,
        caller: &Caller,
        file: Handle,
        how: ProgramUse,
        is_script: impl Future<Output = bool>,
    ) -> Result<Use, Errno> {
        let mut announced = Some(self.announce_use(file.ino, how)?);
        if let Some(run) = announced.take_if(|_| how == ProgramUse::Run && self.has_run_lately(file.ino)) {
            return Ok(run);
        }
        let opposite = if how == ProgramUse::Run { ProgramUse::Write } else { ProgramUse::Run };
        let (mut is_script, mut pause) = (Some(Box::pin(is_script)), FIRST_PAUSE);
        let (mut first_perhaps, mut first_yes) = (None, None);
        let waited = |since: &mut Option<Instant>| since.get_or_insert_with(Instant::now).elapsed();
        loop {
            let mut rival = self.is_used_elsewhere(caller, file, opposite).await?;
            if let Some(is_script) = is_script.take_if(|_| rival != Running::No)
                && is_script.await
            {
                rival = Running::No;
            }
            // The first question made the rank ask the rivals. One that is paused or dead may or may not have ended, so it is
            // waited for. Even a rival that says yes gets a moment, since a mount hears of an end or a `close` after the
            // parent does.
            let is_free = match rival {
                Running::No => true,
                Running::Perhaps if waited(&mut first_perhaps) <= LONGEST_WAIT => false,
                Running::Yes if waited(&mut first_yes) <= HOLDERS_TIME => false,
                _ => return Err(Errno::TextBusy),
            };
            // Only an answer that follows our announcement counts. But while we wait, we must be in nobody's way.
            match (is_free, announced.take()) {
                (true, Some(announced)) => {
                    self.0.driver.with(|shell, _, _| shell.machine.note_unrivalled(announced.key));
                    return Ok(announced);
                }
                (true, None) => announced = Some(self.announce_use(file.ino, how)?),
                (false, announced) => {
                    drop(announced);
                    sleep(pause).await;
                    pause = LONGEST_PAUSE.min(pause * 2);
                }
            }
        }
    }
}

impl Drop for Use {
    fn drop(&mut self) {
        if let Some(client) = self.client.upgrade() {
            client.driver.with(|shell, now, out| shell.machine.end_use(now, self.key, out));
        }
    }
}
