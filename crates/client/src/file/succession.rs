//! [Saving](crate::saving) a client with its open files, and resuming it in another process.
//!
//! The client must be [frozen](crate::Client::freeze) on both sides. The owner resumes each open file and takes its own holds first, and
//! calls [`Files::resume`] last.

use std::{
    future::ready,
    sync::{Arc, Weak, atomic::Ordering::Relaxed},
};

use rankfs_proto::{Caller, Handle, Ino, Timestamp};
use serde::{Deserialize, Serialize};

use super::{
    Access, File, Files,
    inode::Inode,
    locks::{Locker, SavedLocks},
    programs::Run,
};
use crate::{client::SavedClient, contents::SavedOpening, saving::Busy};

const REST_BESIDE_HELD_BYTES: std::time::Duration = std::time::Duration::from_millis(200);

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SavedFiles {
    client: SavedClient,
    locks: Vec<(Ino, SavedLocks)>,
    reads_in_doubt: Vec<(Handle, Timestamp)>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SavedFile {
    opening: SavedOpening,
    locker: u64,
    is_writable: bool,
    run_as: Option<RunAs>,
    is_being_read: bool,
    awaits_read: bool,
}

#[derive(Serialize, Deserialize)]
enum RunAs {
    Program,
    Script,
}

impl File {
    pub fn save(&self) -> SavedFile {
        let File { inode, opening, writing, program, locker: _, caller: _, survey: _, chase: _ } = self;
        SavedFile {
            opening: self.client().contents(|contents| contents.save_opening(*opening)),
            locker: self.flock_owner(),
            is_writable: writing.is_some(),
            run_as: program
                .as_ref()
                .map(|run| if let Run::Script = run { RunAs::Script } else { RunAs::Program }),
            is_being_read: inode.is_being_read.load(Relaxed),
            awaits_read: inode.awaits_read.load(Relaxed),
        }
    }
}

impl Files {
    /// Brings it nearer to rest. That lasts only if no more calls come. Held bytes stay held, and nobody is told of them.
    pub async fn settle(&self) {
        let root = Caller::root();
        let (synced, ()) = tokio::join!(self.sync_as(&root, ready(false)), self.send_last_reads());
        if synced.is_err() && self.0.client.contents(|contents| contents.has_any_backlog()) {
            // Each sync has the store refuse them again.
            tokio::time::sleep(REST_BESIDE_HELD_BYTES).await;
        }
    }

    pub fn check_at_rest(&self) -> Result<(), Busy> {
        self.0.client.check_at_rest()?;
        Busy::unless(!self.has_unsent_reads(), "a rank has yet to store a time of access")?;
        Busy::unless(self.inodes().iter().all(|it| it.locks.is_at_rest()), "a lock is being changed")
    }

    pub fn save(&self) -> SavedFiles {
        let locks = self.inodes().iter().map(|it| (it.handle.ino, it.locks.save())).collect();
        SavedFiles { client: self.0.client.save(), locks, reads_in_doubt: self.reads_in_doubt() }
    }

    pub fn resume_file(&self, saved: SavedFile) -> File {
        let SavedFile { opening, locker, is_writable, run_as, is_being_read, awaits_read } = saved;
        let (client, handle) = (&self.0.client, opening.handle());
        let access = Access { write: is_writable, ..Access::default() };
        let mut file = self.share(opening.opener(), handle, access);
        client.resume_opening(file.opening, opening);
        file.locker = Locker::resumed(locker);
        file.program = run_as.map(|it| match it {
            RunAs::Program => Run::Locked { _held: client.hold_to_run(handle.ino) },
            RunAs::Script => Run::Script,
        });
        file.inode.is_inherited.store(true, Relaxed);
        file.inode.is_being_read.store(is_being_read, Relaxed);
        file.inode.awaits_read.store(awaits_read, Relaxed);
        file
    }

    pub fn resume(&self, SavedFiles { client, locks, reads_in_doubt }: SavedFiles) {
        for (file, locks) in locks {
            let inode = self.0.open.lock().get(&file).and_then(Weak::upgrade);
            if let Some(inode) = inode {
                inode.resume_locks(locks);
            }
        }
        self.resume_reads(reads_in_doubt);
        self.0.client.resume(client);
    }

    fn inodes(&self) -> Vec<Arc<Inode>> {
        self.0.open.lock().values().filter_map(Weak::upgrade).collect()
    }
}
