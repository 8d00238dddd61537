//! Keeps a program that runs with its owner's rights from being given somebody else's code.
//!
//! A local disk refuses to start a program that is open for writing. Here another client may go on to write, which takes
//! the program's privileges. But the kernel would read the new bytes into the process that has them, or would start it by the mode that it last heard of.

use std::sync::{Arc, Weak};

use bytes::Bytes;
use rankfs_fuse::INodeNo;
use rankfs_proto::{
    Core, Errno,
    attr::{SET_GID, SET_UID},
};
use serde::{Deserialize, Serialize};

use crate::Kernel;

/// What a program gains by being run.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Privileges {
    uid: Option<u32>,
    gid: Option<u32>,
    capabilities: Option<Bytes>,
}

/// It runs for as long as this is kept.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PrivilegedProgram {
    pub version: u64,
    pub privileges: Privileges,
}

#[derive(Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(crate) struct Programs {
    /// The kernel has been told of a set-id bit at some time.
    was_set_id: bool,
    /// A successor has these from its open files.
    #[serde(skip)]
    running: Vec<Weak<PrivilegedProgram>>,
}

impl Privileges {
    pub fn new(core: &Core, capabilities: Option<Bytes>) -> Privileges {
        let with = |bit: u16, id| (core.mode & bit != 0).then_some(id);
        Privileges { uid: with(SET_UID, core.uid), gid: with(SET_GID, core.gid), capabilities }
    }
}

impl Programs {
    pub fn is_blank(&self) -> bool {
        !self.was_set_id
    }

    pub fn note_mode(&mut self, mode: u16) {
        self.was_set_id |= mode & (SET_UID | SET_GID) != 0;
    }
}

impl Kernel {
    /// For the opening by which a program is run. None if it has no privileges.
    pub async fn begin_program(
        &self,
        id: INodeNo,
        program: PrivilegedProgram,
    ) -> Result<Option<Arc<PrivilegedProgram>>, Errno> {
        let is_set_id = program.privileges.uid.or(program.privileges.gid).is_some();
        if !is_set_id && self.inodes.with(id, |known| known.programs.was_set_id) {
            self.renew_attributes(id).await.map_err(|_| Errno::Busy)?;
        }
        let program = (program.privileges != Privileges::default()).then(|| Arc::new(program));
        self.inodes.with(id, |known| {
            known.programs.running.retain(|running| running.strong_count() > 0);
            known.programs.running.extend(program.as_ref().map(Arc::downgrade));
        });
        Ok(program)
    }

    pub fn resume_program(&self, id: INodeNo, program: &Arc<PrivilegedProgram>) {
        self.inodes.with(id, |known| known.programs.running.push(Arc::downgrade(program)));
    }

    pub fn privileged_programs(&self, id: INodeNo) -> Vec<Arc<PrivilegedProgram>> {
        self.inodes.with(id, |known| known.programs.running.iter().filter_map(Weak::upgrade).collect())
    }
}
