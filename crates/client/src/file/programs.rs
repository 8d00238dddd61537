//! Which openings count as uses of a program.
//!
//! Linux itself runs only ELF files, and hands any other to an interpreter. Such a script counts as running only for a moment
//! at each start, but among many nodes those moments have no gaps. So scripts are not guarded.

use std::{future::ready, num::NonZero};

use lru::LruCache;
use rankfs_net::locks::Mutex;
use rankfs_proto::{Caller, Core, Handle, Ino, Kind, ops::ProgramUse};

use super::{Access, Files, Result};
use crate::client::programs::Use;

const ELF: &[u8] = b"\x7fELF";
const SCRIPTS_REMEMBERED: NonZero<usize> = NonZero::new(1024).unwrap();

/// Files that are known to be scripts, each at one version.
pub(super) struct Scripts(Mutex<LruCache<(Ino, u64), ()>>);

impl Default for Scripts {
    fn default() -> Scripts {
        Scripts(Mutex::new(LruCache::new(SCRIPTS_REMEMBERED)))
    }
}

impl Files {
    pub(super) async fn begin_running(
        &self,
        caller: &Caller,
        file: Handle,
        core: &Core,
    ) -> Result<Option<Use>> {
        // Nobody can write to a snapshot, and the present file of the same number is another one.
        if self.0.client.snapshot().is_some() {
            return Ok(None);
        }
        if !self.0.client.has_run_lately(file.ino) && Box::pin(self.is_script(caller, file, core)).await {
            return Ok(None);
        }
        self.0.client.begin_use(caller, file, ProgramUse::Run, ready(false)).await.map(Some)
    }

    pub(super) async fn begin_writing(
        &self,
        caller: &Caller,
        file: Handle,
        core: &Core,
    ) -> Result<Option<Use>> {
        let client = &self.0.client;
        if core.kind != Kind::File || core.mode & 0o111 == 0 {
            Ok(None)
        } else if core.size == 0 {
            client.announce_use(file.ino, ProgramUse::Write).map(Some)
        } else {
            let is_script = self.is_script(caller, file, core);
            Box::pin(client.begin_use(caller, file, ProgramUse::Write, is_script)).await.map(Some)
        }
    }

    /// One that is still empty, or cannot be read, may be either.
    async fn is_script(&self, caller: &Caller, file: Handle, core: &Core) -> bool {
        let (known, key) = (&self.0.scripts.0, (file.ino, core.version));
        if known.lock().get(&key).is_some() {
            return true;
        }
        let start = self.share(caller, file, Access::default()).read(0, ELF.len()).await;
        let is_script = start.is_ok_and(|start| !ELF.starts_with(&start));
        if is_script {
            known.lock().put(key, ());
        }
        is_script
    }
}
