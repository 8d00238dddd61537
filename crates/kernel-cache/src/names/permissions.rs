//! The mode and owner by which the kernel judges callers.
//!
//! It asks for them before each check. But it drops the answer if anything has touched the inode meanwhile, and then
//! judges by the old ones. Three things do that.
//!
//! - **An older answer that it takes in late.** Only one can, because it then drops all the rest. So a look-up and
//!   the check that follows it are enough. A check may have no look-up, so it waits until the helper has had the
//!   kernel [keep the new rights](Kernel::make_keep_mode). If the helper cannot get there, the walk is made twice. And the mount
//!   itself refuses a walk that the new rights keep out (bugs C2520 and C2521).
//! - **A write.** Those can come without end, so the [`helper`](crate::helper) touches a file that is open.
//! - **The notice before an [access list](super::acls).** Those pause while there is news, so they count as one late answer.

use std::{
    io::ErrorKind,
    time::{Duration, Instant},
};

use rankfs_client::saving::{ages, is_default};
use rankfs_fuse::INodeNo;
use rankfs_proto::{Attr, Core, Counts, Kind};
use serde::{Deserialize, Serialize};

use super::{
    acls::News,
    links::TAKEN_IN_WITHIN,
    wide_modes::{Keeping, wide_mode},
};
use crate::{HELPER_DIRECTORY, Kernel, Role};

/// A touch needs the file's lock, and may need one that the caller holds.
const TOUCH_PATIENCE: Duration = Duration::from_secs(2);
const ASK_EVERY: Duration = Duration::from_secs(2);
/// The first answer in a directory comes before its read grant, and so cannot be cached. The grant is durable by then.
const FIRST_ASK_AGAIN_AFTER: Duration = Duration::from_millis(30);

#[derive(Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(crate) struct Permissions {
    /// The latest that the kernel has been told, and when.
    #[serde(with = "ages")]
    told: Option<(Rights, Instant)>,
    /// When it was last told others. That also tells one change from the next.
    #[serde(skip_serializing_if = "is_default", with = "ages")]
    told_others_at: Option<Instant>,
    #[serde(skip_serializing_if = "is_default", with = "ages")]
    asked_at: Option<Instant>,
    /// It grows, for a directory that changes too often to be cached.
    #[serde(skip_serializing_if = "is_default")]
    ask_again_after: Duration,
    #[serde(skip_serializing_if = "is_default")]
    pub news: Option<Box<News>>,
    #[serde(skip_serializing_if = "is_default", with = "ages")]
    last_notice: Option<Instant>,
    #[serde(skip_serializing_if = "is_default")]
    has_just_changed: bool,
    /// Every remedy goes by this. Only a `setattr`, or an errand of the helper's that has succeeded, makes it sure.
    pub keeping: Keeping,
    #[serde(skip_serializing_if = "is_default")]
    pub has_been_wide: bool,
}

/// A first list counts too, since a kernel that keeps [no group](super::groupless) would not ask for it.
type Rights = (u16, u16, u32, u32, bool);

fn rights(core: &Core) -> Rights {
    (core.mode, wide_mode(core), core.uid, core.gid, core.acl_in_force().is_some())
}

impl Permissions {
    pub fn new(core: &Core) -> Permissions {
        let mut new = Permissions::default();
        new.set(core);
        new
    }

    /// For an answer that the kernel may drop.
    pub fn offer(&mut self, core: &Core) {
        self.has_been_wide |= wide_mode(core) != core.mode;
        if let Some((old, at)) = self.told.replace((rights(core), Instant::now()))
            && old != rights(core)
        {
            (self.told_others_at, self.has_just_changed) = (Some(at), true);
            (self.news, self.keeping) = (Some(News::new(self.last_notice).into()), Keeping::Unknown);
        }
    }

    /// When the kernel was last told other rights, unless it has surely taken the latest since.
    fn doubt(&self) -> Option<Instant> {
        self.told_others_at.filter(|_| self.keeping != Keeping::Surely)
    }

    /// Whether other rights have been offered since the last call.
    pub fn take_change(&mut self) -> bool {
        std::mem::take(&mut self.has_just_changed)
    }

    /// The latest offer goes to this thread.
    pub fn note_told(&mut self, thread: u32) {
        self.news.iter_mut().for_each(|news| news.note_told(thread));
    }

    fn note_told_again(&mut self) {
        self.told.iter_mut().for_each(|(_, at)| *at = Instant::now());
    }

    /// It can spoil a newer answer, just as one with the old rights can.
    pub fn note_notice(&mut self) {
        let now = Instant::now();
        self.told.iter_mut().for_each(|(_, at)| *at = now);
        self.last_notice = Some(now);
    }

    /// For one that it always keeps.
    pub fn set(&mut self, core: &Core) {
        (self.told, self.told_others_at) = (Some((rights(core), Instant::now())), None);
        (self.news, self.keeping) = (None, Keeping::Surely);
        self.has_been_wide |= wide_mode(core) != core.mode;
    }
}

impl Kernel {
    /// Whether the kernel may have dropped every answer with the latest.
    pub fn has_new_permissions(&self, id: INodeNo) -> bool {
        self.inodes.with(id, |known| known.permissions.doubt().is_some())
    }

    /// For a reader that is still repeating a stored answer.
    pub fn note_repeated_permissions(&self, id: INodeNo) {
        self.inodes.with(id, |known| known.permissions.note_told_again());
    }

    /// Must come before the look-up or the check of an open file is answered. Says whether that took a touch.
    pub async fn renew_permissions(&self, id: INodeNo, core: &Core) -> bool {
        let doubt = self.inodes.with(id, |known| {
            known.permissions.offer(core);
            known.permissions.doubt()
        });
        // If the file's lock is held for that long, no write gets through to spoil this answer. But the doubt stays.
        // Nor does one on a read-only mount, where the touch gets as far as its look-up.
        if doubt.is_some()
            && let Some(touched) = self.helper.within(TOUCH_PATIENCE, self.helper.touch(id)).await
            && touched.err().is_none_or(|error| error.kind() == ErrorKind::ReadOnlyFilesystem)
        {
            self.inodes.with(id, |known| {
                if known.permissions.told_others_at == doubt {
                    known.permissions.keeping = Keeping::Surely;
                }
            });
        }
        doubt.is_some()
    }

    /// Whether the kernel may drop an answer for an older one that has other rights.
    pub fn may_take_old_permissions(&self, id: INodeNo) -> bool {
        self.inodes
            .with(id, |known| known.permissions.doubt())
            .is_some_and(|at| at.elapsed() < TAKEN_IN_WITHIN)
    }

    /// The same though the helper has tried, and that this thread would walk again if it were told ESTALE.
    pub async fn may_judge_by_old_permissions(&self, id: INodeNo, pid: u32) -> bool {
        self.may_take_old_permissions(id) && self.has_a_second_walk(pid).await
    }

    /// The attributes with which to answer a check. It shows them to nobody, so the counts may be old.
    pub fn answer_check(&self, id: INodeNo, pid: u32, core: Core) -> Option<Attr> {
        self.inodes.with(id, |known| {
            known.attr.core = core.clone();
            known.permissions.offer(&core);
            known.permissions.note_told(pid);
            // They may never have been known. The kernel takes no links for a removal, and then refuses a remount.
            let counts = Counts { links: known.attr.counts.links.max(1), ..known.attr.counts };
            Some(Attr { counts, ..known.attr.clone() })
        })
    }

    /// What the kernel was last told of an inode that can change, if it has surely taken that mode and owner in.
    pub fn steady_attributes(&self, id: INodeNo) -> Option<Attr> {
        self.inodes.with(id, |known| {
            let is_settled =
                |at: Instant| known.attr.core.kind == Kind::Directory && at.elapsed() >= TAKEN_IN_WITHIN;
            (id != HELPER_DIRECTORY
                && known.sealed.as_ref().is_none_or(|node| node.role == Role::Top)
                && !matches!(known.permissions.keeping, Keeping::Cleared { .. })
                && known.permissions.news.as_ref().is_none_or(|news| news.is_old())
                && known.permissions.doubt().is_none_or(is_settled))
            .then(|| known.attr.clone())
        })
    }

    /// What the kernel was last told of an inode.
    pub fn last_core(&self, id: INodeNo) -> Option<Core> {
        self.inodes.with(id, |known| Some(known.attr.core.clone()))
    }

    /// The thread is about to be told ESTALE within a walk. The kernel repeats that walk, and can still repeat the call.
    pub async fn note_second_walk(&self, pid: u32) {
        self.told_to_walk.add(pid).await;
    }

    /// A rank has not given a directory's counts in time. The rest of the path must not wait for it again at each step.
    pub fn note_wait_in_vain(&self) {
        *self.waited_in_vain_at.lock() = Some(Instant::now());
    }

    /// Whether to ask the rank for a directory's counts before it is known that anybody will see them.
    pub fn is_time_to_ask(&self, id: INodeNo) -> bool {
        if self.waited_in_vain_at.lock().is_some_and(|at| at.elapsed() < ASK_EVERY) {
            return false;
        }
        self.inodes.with(id, |known| {
            let Permissions { asked_at, ask_again_after, .. } = &mut known.permissions;
            let is_time = asked_at.is_none_or(|at| at.elapsed() >= *ask_again_after);
            if is_time {
                *asked_at = Some(Instant::now());
                *ask_again_after = (*ask_again_after * 2).clamp(FIRST_ASK_AGAIN_AFTER, ASK_EVERY);
            }
            is_time
        })
    }
}

#[tokio::test]
async fn a_thread_that_may_be_walking_again_after_a_failed_move_is_not_told_to_walk_once_more() {
    use rankfs_proto::{Handle, Ino};

    use crate::callers::UNSEEN;
    let kernel = Kernel::new(Handle { ino: Ino::ROOT, rank: 0 }, "/".into());
    // That keeps the doubt alive, however slowly the test runs.
    let told_others_at = Some(Instant::now() + Duration::from_secs(3600));
    kernel.inodes.with(INodeNo::ROOT, |known| {
        (known.permissions.told_others_at, known.permissions.keeping) = (told_others_at, Keeping::OutOfReach);
    });
    assert!(kernel.may_judge_by_old_permissions(INodeNo::ROOT, UNSEEN).await);
    let is_spared = async || {
        kernel.note_attempt(UNSEEN, INodeNo::ROOT).await;
        !kernel.may_judge_by_old_permissions(INodeNo::ROOT, UNSEEN).await
    };
    // The attempt is remembered for only a second, which a busy machine may take between two lines.
    assert!(is_spared().await || is_spared().await);
}

#[test]
fn after_one_check_has_waited_in_vain_the_next_does_not_wait() {
    use rankfs_proto::{Handle, Ino};
    let kernel = || Kernel::new(Handle { ino: Ino::ROOT, rank: 0 }, "/".into());
    assert!(kernel().is_time_to_ask(INodeNo::ROOT));
    let (kernel, began) = (kernel(), Instant::now());
    kernel.note_wait_in_vain();
    assert!(!kernel.is_time_to_ask(INodeNo::ROOT) || began.elapsed() >= ASK_EVERY);
}

#[test]
fn a_check_never_says_that_a_directory_has_no_links() {
    let kernel = Kernel::new(rankfs_proto::Handle::ROOT, "/".into());
    let told = kernel.answer_check(INodeNo::ROOT, 7, Core::new(Kind::Directory, 0o755));
    assert_eq!(told.map(|attr| attr.counts.links), Some(1));
}
