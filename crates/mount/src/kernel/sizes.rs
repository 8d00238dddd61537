//! Makes the kernel take a size that another client has given a file.
//!
//! A read ends at the size that the kernel has. The kernel asks us first, but drops the answer if a write, an
//! unlink or another answer overlaps the question. So we track whether it surely has the right size, and if an `open`
//! or a lock finds that it may not, the [helper](super::helper) touches the file.

use std::{io, sync::atomic::Ordering::Relaxed};

use fuser::INodeNo;

use super::Kernel;

/// What is known of the size that the kernel has for one file.
pub(super) struct Size {
    /// Every answer that the kernel may have kept has had this size.
    sure: Option<u64>,
    renewal: Renewal,
    /// How many `open`s with `O_TRUNC` may yet set it to zero. They do that some time after their answer, and
    /// others' writes can come in between.
    emptying: u32,
    is_shared_log: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Renewal {
    Idle,
    Begun,
    /// A touch has been answered, and the kernel may not have taken that in yet.
    Answered,
}

impl Kernel {
    pub fn has_size(&self, id: INodeNo, size: u64) -> bool {
        self.inodes.with(id, |known| known.size.is(size))
    }

    /// Whether every size that the kernel may have is above `offset`, so that a write there is no append.
    pub fn surely_ends_after(&self, id: INodeNo, offset: u64) -> bool {
        self.inodes.with(id, |known| known.size.sure.is_some_and(|size| size > offset && known.size.is(size)))
    }

    /// The caller has the file's [turn](Kernel::turn_to_renew). `size` may be out of date by now: that costs another
    /// renewal at worst.
    pub async fn renew_size(&self, id: INodeNo, size: u64) {
        if self.has_size(id, size) {
            return;
        }
        self.inodes.with(id, |known| known.size.begin_renewal(size));
        let renewed = match self.helper.touch(id).await {
            Err(error) if error.kind() == io::ErrorKind::ReadOnlyFilesystem => self.renew_read_only(id).await,
            touched => touched,
        };
        self.inodes.with(id, |known| known.size.end_renewal(renewed.is_ok()));
        if let Err(error) = renewed {
            tracing::warn!(
                "the kernel may keep a file's old size while it is written here. Has the mount been moved? {error}"
            );
        }
    }

    /// On a read-only mount a touch gets no further than its look-up. But there only one answer can spoil another, so
    /// once the older ones are dropped, the kernel keeps either that look-up's or a later one.
    async fn renew_read_only(&self, id: INodeNo) -> io::Result<()> {
        self.drop_pending_answers(id);
        let touched = self.helper.touch(id).await;
        touched.or_else(
            |error| if error.kind() == io::ErrorKind::ReadOnlyFilesystem { Ok(()) } else { Err(error) },
        )
    }

    /// For the answer to an `open` with `O_TRUNC`.
    pub fn begin_emptying(&self, id: INodeNo) {
        self.inodes.with(id, |known| {
            known.size.set(0);
            known.size.emptying += 1;
        });
    }

    /// Once that `open` has surely returned.
    pub fn end_emptying(&self, id: INodeNo) {
        self.inodes.with(id, |known| {
            known.size.offer(0);
            known.size.emptying = known.size.emptying.saturating_sub(1);
        });
    }

    /// The kernel may take the end of a short read for the end of the file. Returns whether the last size
    /// that it was told is larger.
    pub fn note_short_read(&self, id: INodeNo, end: u64) -> bool {
        self.inodes.with(id, |known| {
            known.size.offer(end);
            known.attr.core.size > end
        })
    }

    /// Whether this mount has appended to the file after another client had resized it. A cached read can show zeros
    /// if another process makes the kernel take a larger size just then, and in such a file that is no rare thing.
    /// It is false on kernels that could not map the file if it were read round their cache.
    pub fn is_shared_log(&self, id: INodeNo) -> bool {
        self.maps_direct_files.load(Relaxed) && self.inodes.with(id, |known| known.size.is_shared_log)
    }

    pub fn note_append(&self, id: INodeNo) {
        self.inodes.with(id, |known| known.size.is_shared_log |= known.size.sure.is_none());
    }

    /// `end` is where the kernel believes that the write ended.
    pub fn note_write(&self, id: INodeNo, pid: u32, end: u64) {
        self.inodes.with(id, |known| {
            known.size.sure = known.size.sure.map(|sure| sure.max(end));
            known.links.note_write(pid);
        });
    }
}

impl Size {
    /// The kernel keeps what it first hears of an inode.
    pub fn new(size: u64) -> Size {
        Size { sure: Some(size), renewal: Renewal::Idle, emptying: 0, is_shared_log: false }
    }

    fn is(&self, size: u64) -> bool {
        self.sure == Some(size) && self.renewal == Renewal::Idle && (self.emptying == 0 || size == 0)
    }

    /// For an answer that the kernel cannot drop.
    pub fn set(&mut self, size: u64) {
        self.sure = Some(size);
    }

    /// For one that it may.
    pub fn offer(&mut self, size: u64) {
        self.sure = self.sure.filter(|&sure| sure == size);
    }

    /// Until a touch is answered, the renewal proves this size only if every answer agrees with it.
    fn begin_renewal(&mut self, size: u64) {
        (self.sure, self.renewal) = (Some(size), Renewal::Begun);
    }

    /// Only the first touch of a renewal is sure to have been taken in when the renewal ends.
    pub fn note_touch(&mut self, size: u64) {
        if self.renewal == Renewal::Begun {
            (self.sure, self.renewal) = (Some(size), Renewal::Answered);
        } else {
            self.offer(size);
        }
    }

    fn end_renewal(&mut self, succeeded: bool) {
        (self.sure, self.renewal) = (self.sure.filter(|_| succeeded), Renewal::Idle);
    }
}

#[test]
fn a_renewal_proves_a_size_only_once_it_has_ended_and_if_the_kernel_can_have_kept_no_other() {
    let after = |before_touch: &[u64], touch: Option<u64>, after_touch: &[u64], succeeded| {
        let mut size = Size::new(1);
        size.begin_renewal(before_touch[0]);
        before_touch.iter().for_each(|&answer| size.offer(answer));
        touch.inspect(|&answer| size.note_touch(answer));
        after_touch.iter().for_each(|&answer| size.offer(answer));
        assert!(!size.is(3));
        size.end_renewal(succeeded);
        size.is(3)
    };
    assert!(after(&[3, 3], None, &[], true));
    assert!(!after(&[3, 3], None, &[], false));
    assert!(!after(&[2, 2, 3], None, &[], true));
    assert!(!after(&[3, 2, 3], None, &[], true));
    assert!(after(&[2, 4], Some(3), &[3], true));
    assert!(!after(&[3], Some(3), &[2, 3], true));
}
