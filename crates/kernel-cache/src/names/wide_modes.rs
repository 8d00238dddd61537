//! The mode that a kernel keeps for an inode with an access list, if it is not told of lists.
//!
//! It judges by that mode alone, and would refuse whoever only the list lets in. So the last three bits also get all that the list
//! gives to anybody it names, and the mount refuses those who gain by that.
//!
//! Programs must see the true mode, and a `stat` asks in the same words as a check. But the kernel shows an answer to its caller
//! even if it does not keep it. So once it surely has the wide mode, each request is answered with the true one, after a notice
//! that has the kernel drop that answer. After a change, the helper first has it take the new wide mode in. See journal 457.

use std::time::{Duration, Instant};

use rankfs_client::saving::ages;
use rankfs_fuse::INodeNo;
use rankfs_proto::{Core, Kind, access::WRITE, attr::STICKY};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::{Kernel, callers, nodes::inodes::Known};

/// The helper may need a lock that the caller holds, or a rank that the caller does not need.
const PATIENCE: Duration = Duration::from_secs(2);

/// Whether the kernel has the latest mode and owner that it was offered.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub enum Keeping {
    Surely,
    #[default]
    Unknown,
    /// It is being made to drop all older answers. So it takes the helper's in, as long as no notice follows.
    Cleared {
        #[serde(with = "ages")]
        at: Instant,
        has_helper_asked: bool,
    },
    /// The helper could not get there. From now on only answers to checks are wide, and are kept.
    OutOfReach,
}

/// The same as the true mode, unless a list gives somebody more than others have.
pub fn wide_mode(core: &Core) -> u16 {
    let gained = core.rights_of_the_named() & !core.mode;
    // Linux follows nobody else's link in a sticky directory that all may write to. The ranks still go by that bit.
    let hidden = if gained & WRITE != 0 && core.kind == Kind::Directory { STICKY } else { 0 };
    (core.mode | gained) & !hidden
}

impl Kernel {
    /// Must come before an answer with the true mode. False, having done nothing, unless the kernel surely keeps the wide one.
    pub fn try_to_show_true_mode(&self, id: INodeNo, thread: u32) -> bool {
        self.inodes.with(id, |known| {
            let is_kept = known.permissions.keeping == Keeping::Surely;
            if is_kept {
                self.forbid_keeping(id, known, thread);
            }
            is_kept
        })
    }

    /// The same whatever it keeps.
    pub fn show_true_mode(&self, id: INodeNo, thread: u32) {
        self.inodes.with(id, |known| self.forbid_keeping(id, known, thread));
    }

    pub fn may_keep_an_old_wide_mode(&self, id: INodeNo) -> bool {
        self.inodes
            .with(id, |known| known.permissions.has_been_wide && known.permissions.keeping != Keeping::Surely)
    }

    /// An overlay copies the kernel's mode once, and goes by that for as long as it has the inode.
    pub fn has_had_a_wide_mode(&self, id: INodeNo) -> bool {
        self.inodes.with(id, |known| known.permissions.has_been_wide)
    }

    /// Has the helper make the kernel take the latest mode in, unless that has failed before. The thread waits for that.
    pub async fn make_keep_mode(&self, id: INodeNo, core: &Core, thread: u32) {
        let began = Instant::now();
        // An older request, or another change, can spoil a try.
        while self.try_to_make_keep_mode(id, core, thread).await && began.elapsed() < PATIENCE {}
    }

    /// False if there was nothing to try.
    async fn try_to_make_keep_mode(&self, id: INodeNo, core: &Core, thread: u32) -> bool {
        let cleared_at = self.inodes.with(id, |known| {
            if known.permissions.keeping == Keeping::Unknown {
                known.permissions.keeping = Keeping::Cleared { at: Instant::now(), has_helper_asked: false };
            }
            let Keeping::Cleared { at, .. } = known.permissions.keeping else { return None };
            Some((at, known.openings > 0))
        });
        let Some((at, is_open)) = cleared_at else { return false };
        // It asks twice. A late answer can spoil the first, but the kernel then drops all older ones. A notice would do that too,
        // and also drop the answers of those who wait, which are all that the kernel gets if the helper fails.
        let asking = async {
            match core.kind {
                Kind::Directory => self.have_checked_twice(id, thread).await,
                // A write would spoil the answer to a look-up.
                _ if is_open => self.helper.touch(id).await.ok(),
                _ => self.helper.links(id).await.and(self.helper.links(id).await).ok().map(drop),
            }
        };
        let has_returned = timeout(PATIENCE, asking).await == Ok(Some(()));
        self.inodes.with(id, |known| {
            if let Keeping::Cleared { at: latest, has_helper_asked } = known.permissions.keeping
                && latest == at
            {
                // A path may lead to another directory, such as one that is mounted on this.
                let is_kept = has_returned && (has_helper_asked || core.kind != Kind::Directory);
                known.permissions.keeping = if is_kept { Keeping::Surely } else { Keeping::OutOfReach };
                known.permissions.news.take_if(|_| is_kept && core.kind == Kind::Directory);
            }
        });
        true
    }

    /// A directory that is covered or detached has no path. But a walk that begins there has a link in `/proc`.
    async fn have_checked_twice(&self, id: INodeNo, thread: u32) -> Option<()> {
        let is_still_to_ask = |known: &mut Known| {
            matches!(known.permissions.keeping, Keeping::Cleared { has_helper_asked: false, .. })
        };
        if let Some(path) = self.directory_path(id)
            && self.walk(path.join("./.")).await.is_ok()
            && !self.inodes.with(id, is_still_to_ask)
        {
            return Some(());
        }
        let (device, number) = (self.device().to_owned(), self.handle(id).ok()?.ino.shown());
        let link =
            callers::spawn_blocking(move || callers::link_to(thread, &device, number)).await.ok()??;
        self.number_at(&link.join("./.")).await.ok().map(drop)
    }

    /// Whether the thread is the helper's, and the kernel is to take that one's answers in.
    pub fn is_keeping_mode_by(&self, id: INodeNo, thread: u32) -> bool {
        self.inodes.with(id, |known| matches!(known.permissions.keeping, Keeping::Cleared { .. }))
            && self.is_the_helper(thread)
    }

    /// For the helper's request, which is about to be answered with the wide form of this mode.
    pub fn note_helpers_check(&self, id: INodeNo, core: &Core) {
        self.inodes.with(id, |known| {
            if let Keeping::Cleared { has_helper_asked, .. } = &mut known.permissions.keeping {
                *has_helper_asked |= known.attr.core == *core;
            }
        });
    }
}

#[test]
fn the_wide_mode_has_what_the_mask_leaves_to_the_named() {
    use rankfs_proto::acl::{Acl, Which, Who::*};
    let wide = |named, mask| {
        let mut core = Core::new(Kind::Directory, STICKY);
        let entries = vec![(Owner, 7), (User(7), named), (OwningGroup, 7), (Mask, mask), (Others, 0)];
        core.set_acl(Which::Access, Some(Acl::new(entries).unwrap()));
        wide_mode(&core)
    };
    assert_eq!([wide(1, 7), wide(7, 5), wide(7, 7), wide(7, 0)], [0o1771, 0o1755, 0o777, 0o1700]);
}
