//! Which openings count as uses of a program, and so take one of its hidden locks.
//!
//! Linux itself runs only ELF files, and hands any other to an interpreter. Such a script counts as running only for a moment
//! at each start, but among many nodes those moments have no gaps. So scripts are not guarded.

use std::num::NonZero;

use lru::LruCache;
use rankfs_net::locks::Mutex;
use rankfs_proto::{
    Caller, Core, Errno, Handle, Ino,
    ops::{ProgramUse, SetAttr},
};

use super::{Access, File, Files, Result};
use crate::Held;

const ELF: &[u8] = b"\x7fELF";
const FILES_REMEMBERED: NonZero<usize> = NonZero::new(4096).unwrap();

/// Whether each of these files is a script, at one version.
pub(super) struct Scripts(Mutex<LruCache<(Ino, u64), bool>>);

impl Default for Scripts {
    fn default() -> Scripts {
        Scripts(Mutex::new(LruCache::new(FILES_REMEMBERED)))
    }
}

/// An opening by which a file is run.
pub(super) enum Run {
    Locked { _held: Held },
    Script,
}

impl Run {
    /// For the file's first bytes. A script has no lock, so it may have become half a program since it was opened.
    pub fn check_start(&self, start: &[u8]) -> Result<()> {
        if matches!(self, Run::Script) && start.starts_with(ELF) { Err(Errno::TextBusy) } else { Ok(()) }
    }
}

impl File {
    pub fn starts_a_script(&self) -> bool {
        matches!(self.program, Some(Run::Script))
    }
}

impl Files {
    /// None in a snapshot: nobody can write to that, and the present file of the same number is another one.
    pub(super) async fn begin_running(
        &self,
        caller: &Caller,
        file: Handle,
        core: &Core,
    ) -> Result<Option<Run>> {
        let client = &self.0.client;
        if client.snapshot().is_some() {
            return Ok(None);
        } else if Box::pin(self.is_script(caller, file, core)).await {
            return Ok(Some(Run::Script));
        }
        let _held = client.hold_to_run(file.ino);
        client.use_program(file, ProgramUse::Run).await?;
        Ok(Some(Run::Locked { _held }))
    }

    /// For a file that has just been opened for writing.
    pub(super) async fn begin_writing(&self, file: Handle, core: &Core) -> Result<()> {
        if core.may_be_running() {
            Box::pin(self.0.client.use_program(file, ProgramUse::Write)).await?;
        }
        Ok(())
    }

    /// Comes before a change of mode, since another node may start the file as soon as that has been made.
    pub(super) async fn begin_chmod(&self, file: Handle, set: &SetAttr) {
        let client = &self.0.client;
        let may_be_run = set.mode_after(0).is_some_and(|mode| mode & 0o111 != 0);
        if may_be_run && client.machine(|machine| machine.is_writing(file.ino)) {
            // It fails beside a run, and the writer's commits are then refused too. A `chmod` is not.
            _ = Box::pin(client.use_program(file, ProgramUse::Write)).await;
        }
    }

    /// One that is still empty, or cannot be read, may be either.
    async fn is_script(&self, caller: &Caller, file: Handle, core: &Core) -> bool {
        let (known, key) = (&self.0.scripts.0, (file.ino, core.version));
        if let Some(&is_script) = known.lock().get(&key) {
            return is_script;
        }
        let start = self.share(caller, file, Access::default()).read(0, ELF.len()).await.unwrap_or_default();
        let is_script = !ELF.starts_with(&start);
        if is_script || start == ELF {
            known.lock().put(key, is_script);
        }
        is_script
    }
}
