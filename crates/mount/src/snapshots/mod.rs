//! `.snap` in any directory: what was at that path in each snapshot.
//!
//! No listing has it, and nothing can be given its name here. A real entry of that name, from a mount with `nosnap` or from
//! an import, hides it. All below it is apart from the rest of the mount, with node ids and clients of its own. Nothing there ever
//! changes, so none of the workarounds in [`kernel`](crate::kernel_cache) is needed. The kernel keeps no name, so each caller's
//! permissions are checked at each step, as they were in the snapshot.

mod clients;
mod names;
mod nodes;
mod numbers;
mod reads;
mod succession;
mod top;

use std::sync::Arc;

use parking_lot::Mutex;
use rankfs_client::Client;
use rankfs_fuse::INodeNo;
use rankfs_proto::Errno;

use self::{
    clients::Clients,
    nodes::{Node, Nodes},
    numbers::Numbers,
    reads::Opened,
};
pub use self::{names::Found, nodes::is_past};
use crate::{Options, handles::Handles, serve::Result};

const NAME: &[u8] = b".snap";

pub struct Past {
    is_shown: bool,
    /// The directory of the file system that appears at the mount point.
    pub root: String,
    clients: Arc<Clients>,
    nodes: Mutex<Nodes>,
    numbers: Mutex<Numbers>,
    opened: Handles<Opened>,
}

impl Past {
    pub fn new(present: Client, options: &Options) -> Past {
        Past {
            is_shown: options.snap && !options.sealed && options.snapshot.is_none(),
            root: options.root.clone(),
            clients: Clients::new(present),
            nodes: Mutex::default(),
            numbers: Mutex::default(),
            opened: Handles::new(),
        }
    }

    /// Whether a look-up may lead here.
    pub fn may_have(&self, dir: INodeNo, name: &[u8]) -> bool {
        is_past(dir) || self.is_shown && name == NAME
    }

    /// For a name that is about to be made. Otherwise `mkdir -p .snap/monday` would hide the snapshots, on every node.
    pub fn check_not_reserved(&self, name: &[u8]) -> Result<()> {
        if self.is_shown && name == NAME { Err(Errno::NotPermitted) } else { Ok(()) }
    }

    pub fn forget(&self, id: INodeNo, lookups: u64) {
        if is_past(id) {
            self.nodes.lock().forget(id, lookups);
        }
    }

    pub fn release(&self, opening: rankfs_fuse::FileHandle) -> Result<()> {
        self.opened.remove(opening).map(drop)
    }

    pub async fn close(&self) {
        self.clients.close_all().await
    }

    /// The inode number that programs see.
    fn number_of(&self, node: &Node) -> INodeNo {
        match node {
            Node::Index(index) => numbers::of_index(index.dir),
            Node::Inode(inode) => self.numbers.lock().of(inode.snapshot, inode.attr.handle.ino),
        }
    }

    fn node(&self, id: INodeNo) -> Result<Node> {
        self.nodes.lock().get(id).ok_or(Errno::Stale)
    }
}
