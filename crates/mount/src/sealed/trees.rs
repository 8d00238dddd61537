//! Holding a tree while the kernel has any of it, and letting go once it has been removed.

use std::{
    sync::{Arc, Weak},
    time::Duration,
};

use fuser::INodeNo;
use parking_lot::Mutex;
use rankfs_client::Client;
use rankfs_proto::{Attr, Caller, Core, Counts, Errno, Handle, Ino, seal::Seal};
use rustc_hash::FxHashMap;

use crate::{
    Error, Options,
    kernel::{Role, SealedNode, Tree},
    serve::{Call, Result, Shared},
};

/// This decides only how soon a removed tree's space comes back. The client's cache answers most of these checks.
const CHECK_EVERY: Duration = Duration::from_secs(2);
/// Somebody who owns nothing.
const STRANGER: u32 = u32::MAX - 1;

#[derive(Default)]
pub struct Trees(Mutex<FxHashMap<Ino, Weak<Tree>>>);

/// Finds the tree for a mount of its own. Whoever can use that mount skips the way to the tree, so they must
/// all have the right to take it.
pub async fn own_mount_top(client: &Client, options: &Options) -> std::result::Result<Attr, Error> {
    let path = || options.root.clone();
    let find = async |caller| client.paths(caller).stat(&options.root).await;
    let top = find(rankfs_client::current_user()).await.map_err(|error| Error::Root(path(), error))?;
    if top.core.seal != Seal::Top {
        return Err(Error::NotSealed(path()));
    }
    if options.allow_other {
        let found = find(Caller::with_unknown_groups(STRANGER, STRANGER)).await;
        if !found.is_ok_and(|found| found.handle.ino == top.handle.ino) {
            return Err(Error::PrivateWay(path()));
        }
    }
    Ok(top)
}

impl Call {
    /// The node for a tree's top on an ordinary mount. The tree is held for as long as the kernel has it.
    pub(super) async fn top_node(&self, handle: Handle, core: Core) -> Result<Arc<SealedNode>> {
        let tree = self.mount.hold_tree(&self.caller, handle).await?;
        Ok(SealedNode::new(tree, Attr { handle, core, counts: Counts::default() }, Role::Top, None))
    }
}

impl Shared {
    /// For an ordinary mount of a subdirectory. That may lie in a sealed tree, now or later, whose top the kernel will
    /// never look up. So the mount holds its root and all above that, as far as its credential may see.
    pub async fn hold_way_to(self: Arc<Self>, root: Handle) {
        let mut dir = Some(root);
        while let Some(below_root) = dir.filter(|dir| dir.ino != Ino::ROOT) {
            self.sealed.way_to_root.lock().push(self.client.hold(below_root.ino));
            dir = self.client.parent(&Caller::root(), below_root).await.ok().map(|parent| parent.handle);
        }
    }

    /// Makes the mount's root a node of this tree, which is then held until the mount ends.
    pub async fn seal_root(self: &Arc<Self>, top: Attr) -> Result<()> {
        let role = Role::Fixed { parent: top.handle.ino, is_name_kept: true };
        let tree = self.hold_tree(&Caller::root(), top.handle).await?;
        self.kernel.note_sealed(INodeNo::ROOT, SealedNode::new(tree, top, role, None));
        Ok(())
    }

    async fn hold_tree(self: &Arc<Self>, caller: &Caller, top: Handle) -> Result<Arc<Tree>> {
        if let Some(tree) = self.sealed.trees.0.lock().get(&top.ino).and_then(Weak::upgrade) {
            return Ok(tree);
        }
        let held = self.client.hold(top.ino);
        // If it has not been removed by now, the hold came in time.
        if self.client.core(caller, top).await?.seal != Seal::Top {
            return Err(Errno::NotFound);
        }
        let mut trees = self.sealed.trees.0.lock();
        let known = trees.entry(top.ino).or_default();
        Ok(known.upgrade().unwrap_or_else(|| {
            let tree = Arc::new(Tree::new(held));
            *known = Arc::downgrade(&tree);
            tokio::spawn(self.clone().watch(top, known.clone()));
            tree
        }))
    }

    /// The kernel would keep a removed tree until it was short of memory. Jobs that still use the tree look its
    /// names up again, so they are dropped at every check.
    async fn watch(self: Arc<Self>, top: Handle, tree: Weak<Tree>) {
        let is_own_mount = self.kernel.id(top.ino) == INodeNo::ROOT;
        loop {
            tokio::time::sleep(CHECK_EVERY).await;
            let Some(tree) = tree.upgrade() else { break };
            match self.client.core(&Caller::root(), top).await.map_err(Errno::from) {
                Ok(core) if core.seal == Seal::Removed && !is_own_mount => {}
                Ok(core) if core.seal.is_top() => continue,
                Ok(_) | Err(Errno::Stale) => tree.note_lost(),
                Err(_) => continue,
            }
            let mount = self.clone();
            _ = crate::readers::spawn_blocking(move || mount.kernel.drop_names_of(&tree)).await;
        }
        let mut trees = self.sealed.trees.0.lock();
        if trees.get(&top.ino).is_some_and(|known| known.strong_count() == 0) {
            trees.remove(&top.ino);
        }
    }
}
