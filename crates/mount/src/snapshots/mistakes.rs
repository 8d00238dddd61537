//! `mkdir -p` of a directory that exists under `.snap`.
//!
//! It makes each step before it looks, and nothing tells its `mkdir` of `.snap` from that of `tar`, which must succeed. Only its
//! next step does. So a real `.snap` hides no snapshot's name, and is taken back if its maker goes on to make one.

use std::collections::VecDeque;

use fuser::INodeNo;
use parking_lot::Mutex;
use rankfs_proto::{
    Errno, Name,
    ops::{Change, Expected},
};

use super::{NAME, names::Found};
use crate::{
    callers,
    kernel_cache::Position,
    serve::{Call, Result},
};

const MAX_MAKERS: usize = 256;

/// The threads that have lately been about to make a `.snap`, each with its directory.
#[derive(Default)]
pub struct Makers(Mutex<VecDeque<(u32, INodeNo)>>);

impl Makers {
    pub fn note(&self, thread: u32, dir: INodeNo) {
        let mut makers = self.0.lock();
        makers.push_front((thread, dir));
        makers.truncate(MAX_MAKERS);
    }
}

impl Call {
    /// A look-up in a real `.snap`.
    pub(super) async fn find_in_real(self, dir: INodeNo, name: Name) -> Result<Found> {
        match self.clone().find(dir, name.clone()).await {
            Err(Errno::NotFound) => {}
            real => return Ok(Found::Present(self.pid, real?.into())),
        }
        let Position { parent, ino, .. } = self.mount.kernel.position(dir).ok_or(Errno::NotFound)?;
        let found = self.find_snapshot(dir, &*self.index_in(parent)?, &name).await?;
        let has_made_it = self.mount.past.makers.0.lock().contains(&(self.pid, parent));
        if has_made_it && callers::is_making(self.pid, &name).await {
            let rmdir = Change::Rmdir {
                dir: self.handle(parent)?,
                name: Name::new(NAME),
                expected: Expected::Node(ino, 0),
            };
            // It stays if anybody has put something there since.
            _ = self.mount.client.change_as_found(&self.caller, rmdir).await;
        }
        Ok(found)
    }
}
