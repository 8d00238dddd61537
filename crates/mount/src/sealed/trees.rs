//! Holding a tree while the kernel has any of it, and letting go once it has been removed.

use std::{
    mem,
    sync::{Arc, Weak},
    time::{Duration, Instant},
};

use futures::{StreamExt, stream};
use parking_lot::Mutex;
use rankfs_client::{Client, Error as ClientError, Held};
use rankfs_fuse::INodeNo;
use rankfs_proto::{Attr, Caller, Core, Counts, Errno, Handle, Ino, seal::Seal};
use rustc_hash::{FxHashMap, FxHashSet};

use super::Sealed;
use crate::succession::Parts;
use crate::{
    Error, Options,
    kernel_cache::{Role, SealedNode, Tree},
    serve::{Call, Result, Shared},
};

/// This decides only how soon a removed tree's space comes back. The client's cache answers most of these checks.
const CHECK_EVERY: Duration = Duration::from_secs(2);
/// Beyond this many, the trees that are still there are asked about again.
const MAX_RULED_OUT: usize = 64 << 10;
const CHECKED_AT_ONCE: usize = 16;

/// Which removed tree the mount's root lies in.
#[derive(Default)]
pub struct AboveRoot {
    outermost: Option<Ino>,
    /// Those that it is known not to lie in.
    others: FxHashSet<Ino>,
    is_asking: bool,
}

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
        let found = find(Caller::anybody()).await;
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
    /// Has the ranks keep whatever the kernel still uses of all that has lost its name.
    pub fn hold_what_the_kernel_has(self: &Arc<Self>, root: Handle) {
        // Nothing is ever purged from a snapshot.
        if self.client.snapshot().is_some() {
            return;
        }
        self.sealed.held_root.get_or_init(|| self.client.hold(root.ino));
        let mount = Arc::downgrade(self);
        tokio::spawn(Shared::check_unopened_after_evictions(mount.clone(), self.client.session_ends()));
        self.client.also_hold(move |candidates| {
            let (mount, inodes) = (mount.upgrade(), candidates.iter().collect());
            async move {
                match mount {
                    Some(mount) if candidates.are_trees => mount.trees_in_use(root, inodes),
                    Some(mount) if candidates.unless_used_since.is_some() => mount.named_in_use(inodes).await,
                    Some(mount) => mount.unlinked_in_use(inodes),
                    None => Vec::new(),
                }
            }
        });
    }

    /// Holds those of these removed trees whose tops the kernel has. Returns those whose tops it may never look up
    /// although it is inside: by the mount's root, or by a directory that another client has moved there.
    fn trees_in_use(self: &Arc<Self>, root: Handle, mut tops: Vec<Ino>) -> Vec<Ino> {
        self.kernel.adopt_tops(&tops, |top| self.tree(top, self.client.hold(top.ino)));
        let trees = tops.iter().filter_map(|top| self.sealed.trees.0.lock().get(top)?.upgrade());
        trees.for_each(|tree| tree.note_removed());

        let mut above = self.sealed.above_root.lock();
        tops.retain(|top| !above.others.contains(top));
        if tops.iter().any(|&top| Some(top) != above.outermost) && !mem::replace(&mut above.is_asking, true) {
            tokio::spawn(self.clone().rule_out(root, tops.clone()));
        }
        tops
    }

    /// Nothing enters or leaves a removed tree, so one answer that is later than its removal settles it.
    async fn rule_out(self: Arc<Self>, root: Handle, removed: Vec<Ino>) {
        let directories = stream::iter(self.kernel.ordinary_directories());
        directories
            .for_each_concurrent(CHECKED_AT_ONCE, async |id| _ = self.adopt_if_inside(id, &removed).await)
            .await;
        let outermost = if root.ino == Ino::ROOT { None } else { self.client.outermost(root).await.ok() };
        let mut above = self.sealed.above_root.lock();
        if above.others.len() >= MAX_RULED_OUT {
            above.others.clear();
        }
        above.others.extend(removed.iter().filter(|&&top| Some(top) != outermost));
        (above.outermost, above.is_asking) = (outermost.filter(|top| removed.contains(top)), false);
    }

    /// Holds the tree for as long as the kernel has this directory, if that is not where the kernel has it but in one of these.
    async fn adopt_if_inside(self: &Arc<Self>, id: INodeNo, removed: &[Ino]) -> Option<()> {
        let position = self.kernel.position(id)?;
        let step = self.client.own_step(self.kernel.handle(position.parent).ok()?, &position.name).await;
        if step.is_ok_and(|step| step.entry.handle.ino == position.ino) {
            return None;
        }
        let top = self.ancestry(self.kernel.handle(id).ok()?, Ino::ROOT).await?.pop();
        let top = top.filter(|top| removed.contains(&top.ino))?;
        let tree = self.tree(top, self.client.hold(top.ino));
        tree.note_removed();
        self.kernel.adopt(id, tree);
        Some(())
    }

    /// Makes the mount's root a node of this tree, which is then held until the mount ends.
    pub async fn seal_root(self: &Arc<Self>, top: Attr) -> Result<()> {
        let role = Role::Fixed { parent: top.handle.ino, is_name_kept: true };
        let tree = self.hold_tree(&Caller::root(), top.handle).await?;
        self.kernel.note_sealed(INodeNo::ROOT, SealedNode::new(tree, top, role, None));
        Ok(())
    }

    pub fn pass_sealed(self: &Arc<Self>, parts: &mut Parts) {
        // The first three are the successor's from its start. It asks the ranks again what is above its root, and
        // a report on a seal that has failed is read at once or never.
        let Sealed {
            kernel_decides: _,
            guards_access: _,
            held_root: _,
            above_root: _,
            attempts: _,
            may_be_a_layer,
            trees,
        } = &self.sealed;
        parts.flag("may be a layer", may_be_a_layer);
        let trees: Vec<_> = trees.0.lock().values().filter_map(Weak::upgrade).collect();
        self.kernel.pass_trees(parts, &trees, |top| self.tree(top, self.client.hold(top.ino)));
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
        Ok(self.tree(top, held))
    }

    fn tree(self: &Arc<Self>, top: Handle, held: Held) -> Arc<Tree> {
        let mut trees = self.sealed.trees.0.lock();
        let known = trees.entry(top.ino).or_default();
        known.upgrade().unwrap_or_else(|| {
            let tree = Arc::new(Tree::new(top, held));
            *known = Arc::downgrade(&tree);
            tokio::spawn(self.clone().watch(top, known.clone()));
            tree
        })
    }

    /// The kernel would keep a removed tree until it was short of memory. Jobs that still use the tree look its
    /// names up again, so they are dropped at every check.
    async fn watch(self: Arc<Self>, top: Handle, tree: Weak<Tree>) {
        let is_own_mount = self.kernel.id(top.ino) == INodeNo::ROOT;
        loop {
            tokio::time::sleep(CHECK_EVERY).await;
            let Some(tree) = tree.upgrade() else { break };
            match self.client.core(&Caller::root(), top).await {
                Ok(core) if core.seal == Seal::Removed && !is_own_mount => {}
                Ok(core) if core.seal.is_top() => continue,
                Ok(_) | Err(ClientError::Errno(Errno::Stale) | ClientError::Restored) => tree.note_lost(),
                // A confined credential cannot see a tree that has left its path, but the census has named it.
                Err(_) if tree.is_removed() && !is_own_mount => {}
                Err(_) => continue,
            }
            let Some(points) = self.mounts_as_of(Instant::now()).await else { continue };
            let mount = self.clone();
            _ = crate::fuse::readers::spawn_blocking(move || mount.kernel.drop_names_of(&tree, &points))
                .await;
        }
        let mut trees = self.sealed.trees.0.lock();
        if trees.get(&top.ino).is_some_and(|known| known.strong_count() == 0) {
            trees.remove(&top.ino);
        }
    }
}
